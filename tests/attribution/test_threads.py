"""Two threads of a script keep no order of operations."""

import pytest
from msgspec.structs import replace

from firstfault.evidence.positions import Op
from tests.attribution.scene import LONG, SHORT, Scene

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
    assert verdict.hosts == ("h1",) * convicts
    assert convicts or (verdict.outcome, len(verdict.leads)) == ("unattributed", 6)


def test_such_a_wait_gets_the_jobs_own_time_out_since_the_peers_thread_may_only_be_slow():
    scene = Scene(timeout_s=600)
    for rank in range(6):
        shot = (event := scene.report(rank, SAVING if rank else TRAINING, still_s=51)).snapshot
        positions = (replace(shot.positions[0], in_thread=bool(rank)),)
        scene.events[-1] = replace(event, snapshot=replace(shot, positions=positions))
    (finding,) = scene.verdict().findings
    assert (finding.hosts, finding.trouble, finding.may_resume) == ((), "blocked", True)


@pytest.mark.parametrize(
    ("peers", "changes", "is_named"),
    [
        ("failed", {}, True),
        ("running", {}, False),
        ("failed", {"main_still_s": 0.0}, False),
        ("failed", {"main_still_s": SHORT}, False),
        ("failed", {"still_s": LONG}, False),
        ("failed", {"blocked_on": "file"}, False),
    ],
    ids=[
        "hung", "nobody has given up", "it waits for its thread", "not for the limit",
        "its thread has waited as long", "it waits for a file",
    ],
)  # fmt: skip
def test_a_main_thread_that_hangs_beside_a_busy_one_is_named(peers, changes, is_named):
    scene = Scene()
    scene.job = replace(scene.job, elastic=False)
    for rank in (0, 2, 3, 4, 5):
        scene.report(rank, TRAINING, state=peers, still_s=0.1)
    shot = (event := scene.report(1, SAVING, state=peers, still_s=0.1)).snapshot
    position = replace(shot.positions[0], **{"in_thread": True, "main_still_s": LONG} | changes)
    scene.events[-1] = replace(event, snapshot=replace(shot, positions=(position,)))
    assert (scene.answer() == ("attributed", "h1")) == is_named
