"""What `run` says of a hold that ends it."""

from firstfault.cli.run.session import _ADVICE_TO_RESUME


def test_advice_to_resume_is_left_out_whole():
    text = "no restart is allowed; run `firstfault resume`, or set policy.max_full_restarts = 3."
    assert _ADVICE_TO_RESUME.sub("", text) == "no restart is allowed."
