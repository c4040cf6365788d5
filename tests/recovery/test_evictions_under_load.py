"""One coordinator's trouble in hearing its hosts does not turn a planned move into a restart."""

import pytest

from firstfault import records
from firstfault.observe.roster import Roster
from firstfault.observe.supply import Supply
from firstfault.recovery.evictions import may_train_on
from firstfault.recovery.planner import Planner
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat, Unheard
from tests.virtual.scenes import scene

BEAT = Heartbeat(1, 0, 0, 0, (), True)
NOW_S = 8.0


def trains_on(read_to_s, moving_at_s, missed_by_a_peer=False):
    state, job = JobState(), scene(timing={"step_s": 10, "collective_timeout_s": 600}).spec()
    for record in (records.Begin(job=job), records.Healed(tuple(range(job.dp)))):
        state.apply(records.Entry(record=record, by="test", wall_ns=0))
    roster = Roster("c0", 3, 0.0)
    roster.set_timing(job.timing)
    roster.hear("h3", BEAT, 0, 0.0)
    for now_s in range(1, int(NOW_S) + 1):
        roster.hear("h0", BEAT, 0, now_s)
    roster.has_read_to(read_to_s)
    roster.motion.moving_at_s = moving_at_s
    roster.hear_peer("c1", Unheard({"h3": NOW_S} if missed_by_a_peer else {}), NOW_S)
    planner = Planner(state, Supply(list(job.spares)), {})
    return may_train_on(state, roster, planner, ["h3"], NOW_S) == ["h3"]


@pytest.mark.parametrize("heard_to_s", [0.5, NOW_S], ids=["it is behind", "its link is slow"])
def test_a_host_that_only_this_coordinator_misses_gets_a_successor(heard_to_s):
    assert trains_on(read_to_s=heard_to_s, moving_at_s=heard_to_s)


def test_a_host_that_a_majority_misses_leaves_at_once():
    assert not trains_on(NOW_S, NOW_S, missed_by_a_peer=True)


def test_so_does_one_of_a_job_that_has_stopped():
    assert not trains_on(read_to_s=NOW_S, moving_at_s=0.5)
