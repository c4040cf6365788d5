"""What a script's hooks are given under each adapter, beside what they are given under DDP."""

from collections import defaultdict
from importlib.util import find_spec

import pytest

from tests.integrations.trainers import ends, under_ddp, under_firstfault

pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(
        not (find_spec("lightning") and find_spec("accelerate")), reason="needs both extras"
    ),
]

TEACHER = "the passes change weights"


def draws(folder):
    """All that any process drew at each call of a hook."""
    found = defaultdict(set)
    for path in folder.glob("draws-*"):
        for call, drawn in (line.split("=") for line in path.read_text().splitlines()):
            found[call].add(drawn)
    return found


@pytest.mark.parametrize("script", ["hooks_lightning.py", "hooks_transformers.py"])
def test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart(
    tmp_path, script
):
    """An epoch has four steps. The lead is away within the second and the third."""
    (expected, *_) = ends(under_ddp(tmp_path / "ddp", script))
    cues = "kill:pass:0:5", "await:pass:1:9", "kill 20:pass:*:21"
    ours = under_firstfault(tmp_path / "ours", script, *cues, unverified=TEACHER)
    found, said = ends(ours), (ours / "said").read_text()
    assert len(found) == 3 and "Traceback" not in said and "must start again" not in said
    for end in found:
        assert end["state"] == pytest.approx(expected["state"], abs=1e-12)
        assert [call for call, _ in end["calls"]] == [call for call, _ in expected["calls"]]
        assert [v for _, v in end["calls"]] == pytest.approx([v for _, v in expected["calls"]])
        for epoch in 0, 4:  # a figure that each rank has a part of lacks one that is away
            assert end["figures"][epoch] == pytest.approx(expected["figures"][epoch], abs=1e-5)
        assert end.get("best", "epoch=0").count("epoch=0") and end.get("best") == found[0].get(
            "best"
        )
    assert {len(each) for each in draws(ours).values()} == {1}
    assert len(set().union(*draws(ours).values())) == len(draws(ours))
    assert set((ours / "led").read_text().split()) == {"0", "1"}
