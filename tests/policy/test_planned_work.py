"""`resize`, `rollout` and `rollback` in virtual time: four replicas of two hosts each."""

import pytest

from firstfault.recovery.rolling import Rolling
from firstfault.recovery.successors import Successors
from firstfault.sim.fuzz.trial import trial
from tests.policy.real_timings import play
from tests.virtual.scenes import fault

TIMING = {"step_s": 2.0, "resync_s": 4.0}
ROLLOUT = {"kind": "rollout", "at_s": 3}


def resize(replicas, at_s):
    return {"id": f"to-{replicas}", "kind": "resize", "replicas": replicas, "at_s": at_s}


def done(*faults, duration_s=30, **job):
    played = play(*faults, duration_s=duration_s, timing=TIMING, job={"spares": 4} | job)
    assert not (played.state.operations.open or played.state.successors.open)
    return played


def outcomes(played):
    return [each.outcome for each in played.state.operations.ended]


def test_a_job_shrinks_and_grows_onto_the_hosts_that_it_freed():
    played = done(resize(2, 3), resize(5, 10), spares=2)
    assert (outcomes(played), played.answers) == (["done", "done"], [])
    assert list(dict.fromkeys(played.outcome.step_members)) == [4, 2, 5]
    assert played.longest_step_s() < 2 * TIMING["step_s"]


def test_a_host_that_also_serves_a_replica_that_stays_is_not_freed():
    played = done(resize(3, 3), tp=1, pp=1, ranks_per_host=2, duration_s=10)
    assert (played.outcome.step_members[-1], sorted(played.state.places)) == (3, ["h0", "h1"])


@pytest.mark.parametrize(
    ("replicas", "job"),
    [(7, {}), (3, {"shard": 2}), (2, {"min_replicas": 3}), (5, {"layout": "stage_major"})],
)
def test_a_size_that_the_job_cannot_have_is_refused(replicas, job):
    played = done(resize(replicas, 1), duration_s=6, **job)
    assert (outcomes(played), played.plans) == ([], [])


def test_a_hang_in_an_added_replica_is_named():
    hang = fault("gpu_hang", "spare1", at_s=16)
    played = done(resize(5, 3), fault("coord_crash", "leader", at_s=3.2), hang, duration_s=85)
    assert played.answers == [("attributed", "spare1")]
    assert played.outcome.step_members[-1] == 5


def test_a_shrinking_waits_until_a_replica_that_stays_holds_the_state():
    played = done(fault("gpu_fatal", "h0", at_s=3), resize(1, 3.5))
    assert played.plans == [("partial", 0), ("partial", 1, 2, 3)]


@pytest.mark.parametrize("replicas", [2, 6])
def test_a_rollback_across_a_resize_keeps_the_size(replicas):
    played = done(resize(replicas, 36), {"kind": "rollback", "step": 10, "at_s": 48}, duration_s=62)
    assert (outcomes(played), played.outcome.step_members[-1]) == (["done", "done"], replicas)


def test_a_rollout_moves_a_canary_and_then_as_many_as_there_are_spares(monkeypatch):
    at_once, plain = {}, Successors.prepare

    def prepare(self, record, *rest):
        plain(self, record, *rest)
        at_once[record.replicas] = [each.replicas for each in self.open]

    monkeypatch.setattr(Successors, "prepare", prepare)
    played = done(ROLLOUT, fault("coord_crash", "leader", at_s=12), duration_s=45)
    assert (at_once[2,], at_once[1,]) == ([(2,)], [(2,), (1,)])
    switched = [replica for plan in played.whole_plans for replica in reversed(plan.switched)]
    assert switched == [3, 2, 1, 0]
    assert played.outcome.cost.replica_steps_dropped == 0


def test_with_no_spares_a_rollout_restarts_one_replica_at_a_time():
    played = done(ROLLOUT, spares=0, duration_s=50)
    assert played.plans == [("partial", replica) for replica in (3, 2, 1, 0)]
    assert min(played.outcome.step_members) == 3


def test_no_shrinking_leaves_too_few_replicas_for_a_rollout_under_way():
    assert outcomes(done(ROLLOUT, resize(1, 5), dp=2, duration_s=35)) == ["done"]


def test_the_checker_catches_a_rollout_with_no_canary(monkeypatch):
    monkeypatch.setattr(Rolling, "_has_canary_passed", lambda _: True)
    with pytest.raises(AssertionError, match="the rollout restarted replicas"):
        done(ROLLOUT, duration_s=14)


def test_an_undo_moves_back_only_what_has_moved():
    played = done(ROLLOUT | {"for_s": 10})
    assert (outcomes(played), played.plans) == (["withdrawn", "done"], [("partial", 3)] * 2)
    assert not played.state.view.code.file


def test_a_canary_that_raises_twice_pauses_the_rollout_and_blames_nobody():
    crashes = [fault("rank_crash", "holder:h6", at_s=at, cause="exception") for at in (11, 14)]
    played = done(ROLLOUT, *crashes)
    assert (outcomes(played), played.answers, played.state.view.updated) == (["paused"], [], ())
    assert played.outcome.step_members[-1] == 4


def test_drawn_requests_among_faults_keep_every_promise():
    assert trial("operations", 1).violations == []
