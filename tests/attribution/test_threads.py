"""Two threads of a script keep no order of operations."""

import pytest
from msgspec.structs import replace

from firstfault.evidence.positions import Op
from tests.attribution.scene import Scene

TRAINING, SAVING = Op("pg0@0:6:1", 9, "all_reduce"), Op("pg1@0:6:1", 1, "barrier")


@pytest.mark.parametrize(("in_thread", "convicts"), [(False, True), (True, False)])
def test_a_rank_whose_peers_wait_in_another_thread_is_not_the_odd_one(in_thread, convicts):
    scene = Scene()
    scene.report(1, TRAINING)
    for rank in (0, 2, 3, 4, 5):
        shot = (event := scene.report(rank, SAVING)).snapshot
        positions = (replace(shot.positions[0], in_thread=in_thread),)
        scene.events[-1] = replace(event, snapshot=replace(shot, positions=positions))
    verdict = scene.verdict()
    assert (verdict.outcome == "attributed") == convicts and "h1" in verdict.hosts
