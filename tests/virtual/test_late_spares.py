"""A spare whose agent is late, as all others are, is as good as ever. One that is lost is not."""

import pytest

from firstfault import records
from tests.virtual.scenes import fault, scene
from tests.virtual.starving import KINDS, played, starved

TIMING = {"step_s": 10.0, "collective_timeout_s": 600.0, "resync_s": 20.0}
JOB = {"tp": 1, "pp": 6, "dp": 2, "ranks_per_host": 1, "spares": 12, "coordinators": 1}


def after_a_crash(*faults, who="agents", longest_s=4.0, seed=0):
    crash = fault("host_crash", "h3", at_s=25)
    scenario = scene(crash, *faults, job=JOB, timing=TIMING, duration_s=135)
    with starved(KINDS[who], longest_s, seed, awake_s=3.0):
        run = played(scenario)
    return [each.record for each in run.decisions], [plan for _, plan in run.plans]


@pytest.mark.parametrize(("who", "seed"), [("agents", 0), ("agents", 1), ("both", 2)])
def test_a_successor_outlasts_late_agents_and_its_whole_replica_moves(who, seed):
    made, (plan,) = after_a_crash(who=who, seed=seed)
    assert not [each for each in made if isinstance(each, records.Unprepare | records.Diagnose)]
    assert (plan.adopted, len(plan.moves)) == ((0,), 6)


@pytest.mark.parametrize(
    "loss",
    [
        fault("host_crash", "spare0", at_s=60, id="spare"),
        fault("reporter_crash", "spare0", at_s=60, for_s=999),
    ],
    ids=["its host dies", "its agent dies"],
)
def test_a_spare_that_is_lost_among_late_ones_gets_no_place(loss):
    _, (plan,) = after_a_crash(loss)
    assert len(plan.moves) == 6 and "spare0" not in plan.moves.values()
