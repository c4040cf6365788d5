"""Hugging Face's Trainer, against its own DDP run and against a run with no fault."""

from importlib.util import find_spec

import pytest

from tests.integrations.trainers import ends, gap, names, under_ddp, under_firstfault

pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not find_spec("accelerate"), reason="needs the transformers extra"),
]

SCRIPT = "with_transformers.py"


def untimed(entry):
    return {name: v for name, v in entry.items() if not name.endswith(("runtime", "per_second"))}


def compare(ours, theirs, error):
    from safetensors.torch import load_file

    expected = ends(theirs)[0]
    assert expected["log"][-1]["step"] < 12 * 7  # it has stopped early
    for end in ends(ours):
        assert (end["events"], end["best"]) == (expected["events"], expected["best"])
        for entry, wanted in zip(end["log"], expected["log"], strict=True):
            assert untimed(entry) == pytest.approx(untimed(wanted), rel=1e-5)
    assert names(ours / "out") == names(theirs / "out")
    for saved in "final", *(f"out/{name}" for name in names(theirs / "out")):
        assert gap(*(load_file(f / saved / "model.safetensors") for f in (ours, theirs))) < error


def test_it_trains_logs_and_saves_as_under_ddp(tmp_path):
    ours = under_firstfault(tmp_path / "ours", SCRIPT)
    compare(ours, under_ddp(tmp_path / "ddp", SCRIPT), 1e-5)  # the loss is in float32


def test_faults_change_none_of_that(tmp_path):
    cues = "kill:save:0:5", "pause:evaluate:0:35", "kill:pass:*:47", "kill:pass:1:68"
    cues += "await:pass:1:29", "await:pass:1:43"
    ours = under_firstfault(tmp_path / "faults", SCRIPT, "dropout", "workers", *cues)
    compare(ours, under_firstfault(tmp_path / "none", SCRIPT, "dropout"), 1e-12)
