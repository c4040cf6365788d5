"""Ranks that have all come to an operation, some of them much later than the others."""

import pytest
from msgspec.structs import replace

from firstfault.evidence.positions import Op
from tests.attribution.scene import Scene

PROBES = {f"h{rank}": ("answered", 60.0) for rank in range(6)}


def wait(scene, replica, label, name, waits_s, **position):
    op = Op(f"{label}@{2 * replica}:{2 * replica + 2}:1", 1, name)
    for rank, still_s in enumerate(waits_s, 2 * replica):
        scene.report(rank, op, still_s=still_s, step=0, enqueued=1, probes=PROBES, **position)


def meet(scene, replica, waits_s, **position):
    wait(scene, replica, "join", "init_process_group", waits_s, state="loading", **position)


@pytest.fixture
def scene():
    scene = Scene(timeout_s=4)
    scene.job = replace(scene.job, elastic=True)
    return scene


@pytest.mark.parametrize(
    ("waits_s", "answer"),
    [((5.0, 1.5), None), ((12.0, 12.0), None), ((51.0, 51.0), ("unattributed",))],
)
def test_a_short_time_out_does_not_bound_the_replicas_start_up(scene, waits_s, answer):
    for replica in range(3):
        meet(scene, replica, waits_s)
    assert scene.answer() == answer


@pytest.mark.parametrize(("still_s", "named"), [(12.0, ()), (51.0, ("h2", "h3"))])
def test_nor_that_of_the_last_replica_to_meet(scene, still_s, named):
    meet(scene, 1, (still_s, still_s))
    for rank in (0, 1, 4, 5):
        regroup = Op("regroup@0:6:1", 1, "all_reduce")
        scene.report(rank, regroup, still_s=still_s, step=0, enqueued=1, probes=PROBES)
    verdict = scene.verdict()
    assert (verdict.hosts if verdict else ()) == named


def test_ranks_that_are_suspended_as_they_meet_get_no_more_than_the_time_out(scene):
    for replica in range(3):
        meet(scene, replica, (12.0, 12.0), suspended=True)
    assert scene.answer() is not None


@pytest.mark.parametrize(("last_s", "answer"), [(1.5, None), (4.1, ("unattributed",))])
def test_an_operation_is_stuck_only_from_when_its_last_member_came(scene, last_s, answer):
    for replica in range(3):
        wait(scene, replica, "pg0", "all_reduce", (9.0, last_s))
    assert scene.answer() == answer
