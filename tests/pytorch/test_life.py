"""What the table of a process's stages must keep true."""

import pytest

pytest.importorskip("torch")

from firstfault.torch.loop.life import MOVES, OUT_OF_STEP, Event, Stage, after


def reached(start):
    found = [start]
    for stage in found:
        found += set(MOVES[stage].values()).difference(found)
    return set(found)


def test_each_stage_can_be_reached():
    assert reached(Stage.STARTING) == set(Stage)


@pytest.mark.parametrize("stage", [Stage.ALONE, Stage.CUT_SHORT])
def test_a_process_that_has_parted_or_was_stopped_never_trains_or_exports_again(stage):
    assert reached(stage) <= set(OUT_OF_STEP)
    with pytest.raises(RuntimeError, match="ENTERS"):
        after(stage, Event.ENTERS)


def test_no_process_starts_twice():
    assert reached(Stage.BETWEEN).isdisjoint({Stage.STARTING, Stage.BEHIND, Stage.FIRST_LOOP})
