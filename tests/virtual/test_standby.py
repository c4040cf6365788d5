"""A fault changes neither what is trained nor, with a standby, how fast, past the step in flight."""

from itertools import pairwise

import pytest

from firstfault.agent.core.stillness import Stillness
from firstfault.config.loading import ConfigError
from firstfault.rank import seats, shares
from firstfault.recovery.sit_out.shadows import Shadows
from firstfault.sim.checker.run import Run
from firstfault.sim.fuzz.takeovers import OVERLAPS
from firstfault.sim.fuzz.trial import trial
from firstfault.sim.history import Applied
from firstfault.sim.rank import batches, costs
from firstfault.sim.rank.batches import Batches
from firstfault.sim.rank.trainer import Trainer
from firstfault.sim.virtual.run import run
from tests.policy.real_timings import TIMING, play
from tests.virtual.scenes import fault, outcome_of, scene

JOB = {"tp": 1, "pp": 2, "dp": 4, "spares": 4}
DEATH = fault("gpu_fatal", "h3", at_s=23.0)
LATE_DEATH = fault("gpu_fatal", "h3", at_s=28.0)  # the pipelines have begun to drain
RAISE = {"kind": "common_cause", "mode": "raise"}


def lengths_s(outcome):
    return [round(later - earlier, 1) for earlier, later in pairwise(outcome.steps_at_s)]


def states(scenario):
    return {each.step: sorted(set(each.states)) for each in run(scenario).of(Applied)}


@pytest.mark.parametrize("kind", ["gpu_fatal", "host_crash", "gpu_hang"])
def test_with_a_shadow_only_the_step_in_flight_lacks_a_batch(kind):
    job = JOB | {"standby": 1}
    outcome = play(fault(kind, "h1", at_s=23.0), job=job, duration_s=140).outcome
    assert outcome.step_batches == [4, 4, 4, 3] + [4] * (len(outcome.step_batches) - 4)
    assert set(outcome.step_members) == {4} and outcome.cost.replica_steps_dropped == 0
    assert max(lengths_s(outcome)) <= 10.2 and outcome.final.replicas == 4
    assert outcome.restarts == {0: 1}


def test_a_shadow_covers_for_the_replica_whose_batch_it_was_repeating():
    outcome = play(DEATH, job=JOB | {"dp": 1, "pp": 4, "standby": 1, "spares": 5}, duration_s=80)
    assert set(outcome.outcome.step_batches) == {1} and outcome.plans == [("partial", 0)]


@pytest.mark.parametrize(("death", "in_flight_s"), [(DEATH, 12.4), (LATE_DEATH, 14.9)])
def test_without_a_standby_a_global_batch_makes_each_step_longer_while_a_replica_is_away(
    death, in_flight_s
):
    outcome = play(death, job=JOB | {"microbatches": 3}, duration_s=90).outcome
    # A round of m takes (m + 1) / 4 of the passes. The three lost ones are one more each.
    assert lengths_s(outcome)[1:5] == [10.0, in_flight_s, 12.4, 12.4]
    assert set(outcome.step_batches) == {12} and lengths_s(outcome)[-1] == 10.0


def test_the_wait_for_a_lost_share_is_reported_as_no_stall(monkeypatch):
    stalled, look = set(), Stillness.look

    def watched(self, now_s):
        report = look(self, now_s)
        stalled.update(each.replica for each in self._supervisor.current if each.stall)
        return report

    monkeypatch.setattr(Stillness, "look", watched)
    job = JOB | {"pp": 4, "microbatches": 2, "standby": 1, "spares": 8}
    outcome = play(fault("gpu_fatal", "h5", at_s=33.0), job=job, duration_s=52).outcome
    assert max(lengths_s(outcome)) > 17 and stalled == {1}


@pytest.mark.parametrize(("kind", "most_s"), [("nic_down", 1.3), ("host_crash", 1.7)])
def test_a_host_that_goes_as_the_step_ends_costs_a_regroup_and_little_more(kind, most_s):
    outcome = play(fault(kind, "h1", at_s=29.9), job=JOB | {"standby": 1}, duration_s=45).outcome
    assert 10.9 < max(lengths_s(outcome)) <= 10 + most_s


def test_a_share_that_is_lost_as_the_step_ends_is_computed_while_the_group_forms():
    job = JOB | {"microbatches": 3, "standby": 1}
    early, late = (
        play(fault("gpu_fatal", "h3", at_s=at_s), job=job, duration_s=38).longest_step_s()
        for at_s in (28.0, 29.7)
    )
    assert 14 < early <= late + 0.01 < early + 0.2


@pytest.mark.parametrize(("kind", "at_s"), [("gpu_fatal", 29.0), ("nic_down", 29.9)])
def test_a_shadow_takes_a_part_of_a_share_that_is_lost_too_late_for_the_spare_places(kind, at_s):
    """Each then has a round of one. Without it, one would have a round of two, of 5.9 s."""
    job = JOB | {"microbatches": 4, "standby": 1}
    outcome = play(fault(kind, "h3", at_s=at_s), job=job, duration_s=40).outcome
    assert 13.9 <= max(lengths_s(outcome)) < 15


def test_a_standby_that_shares_makes_steps_shorter_until_it_is_needed():
    job = JOB | {"microbatches": 5, "standby": 1}
    outcome = play(DEATH, job=job, duration_s=90).outcome
    assert lengths_s(outcome)[:4] == [8.4, 8.4, 10.0, 10.0] and lengths_s(outcome)[-1] == 8.4
    assert set(outcome.step_batches) == {20}


@pytest.mark.parametrize(("death", "in_flight_s"), [(DEATH, 12.4), (LATE_DEATH, 14.9)])
def test_with_one_only_the_step_in_flight_is_longer(death, in_flight_s):
    job = JOB | {"microbatches": 3, "standby": 1}
    outcome = play(death, job=job, duration_s=90).outcome
    assert [each for each in lengths_s(outcome) if each > 10.2] == [in_flight_s]
    assert set(outcome.step_batches) == {12} and set(outcome.step_members) == {4}


@pytest.mark.parametrize(
    "job",
    [
        {},
        {"standby": 1},
        {"standby": 1, "microbatches": 5},
        {"standby": 1, "microbatches": 1},
        {"dp": 9, "pp": 1},
    ],
    ids=str,
)
def test_faults_and_a_full_restart_leave_the_states_of_a_run_with_none(job):
    job = JOB | {"microbatches": 3, "spares": 6} | job
    faults = (
        fault("gpu_fatal", "h3"),
        fault("host_freeze", "h0", at_s=4.0, for_s=1.5),
        RAISE | {"at_s": 9.0},
    )
    hit = scene(*faults, job=job, duration_s=22)
    calm, broken = states(scene(job=job, duration_s=24)), states(hit)
    assert len(broken) > 25 and all(set(broken[s]) <= set(calm[s]) for s in broken)
    assert [plan.scope for plan in outcome_of(hit).plans] == ["partial", "full"]


def test_with_no_standby_left_all_is_as_without_one_until_spares_come():
    job = JOB | {"spares": 2, "standby": 1, "spare_arrivals": [{"at_s": 6.0, "count": 2}]}
    faults = fault("gpu_fatal", "h1"), fault("gpu_fatal", "h3", at_s=3.0)
    scenario = scene(*faults, job=job, duration_s=12)
    outcome, played = outcome_of(scenario), Run(scenario, run(scenario))
    rows = zip(outcome.steps_at_s, outcome.step_members, outcome.step_batches, strict=True)
    assert {row[1:] for row in rows if 4 < row[0] < 6} == {(3, 3)}
    assert outcome.violations == [] and played.final_replicas == [0, 1, 2, 3, 4]


def test_standbys_count_toward_min_replicas():
    played = play(DEATH, job=JOB | {"standby": 1, "min_replicas": 4}, duration_s=40)
    assert played.plans == [("partial", 1)]


def test_the_coordinators_count_on_any_replica_that_may_be_the_lowest_with_a_seat():
    """That one writes the checkpoints, which a full restart must not pass over."""
    scenario = scene(job=JOB | {"pp": 1, "standby": 2}, duration_s=2)
    assert sorted(Run(scenario, run(scenario)).state.writers) == ["h0", "h1", "h2"]


@pytest.mark.parametrize("layout", ["replica_major", "stage_major"])
def test_hosts_keep_their_replicas_and_the_standby_has_the_first_spares(layout):
    death = fault("gpu_fatal", "h6"), fault("gpu_fatal", "holder:spare1", at_s=5.0)
    outcome = outcome_of(scene(*death, job=JOB | {"layout": layout, "standby": 1, "spares": 6}))
    assert [plan.replicas for plan in outcome.plans] == [[3 if "replica" in layout else 2], [4]]
    assert outcome.violations == []


@pytest.mark.parametrize(
    ("job", "words"),
    [({"standby": 3}, "takes 6 of the spares"), ({"microbatches": 0}, "job.microbatches")],
)
def test_what_cannot_be_is_refused(job, words):
    with pytest.raises(ConfigError, match=words):
        scene(job=JOB | job)


@pytest.mark.parametrize("seed", range(2 * len(OVERLAPS)))
def test_a_fixed_batch_of_overlaps_keeps_every_promise(seed):
    assert trial("standby", seed).violations == []


def test_a_bad_batch_is_as_bad_in_a_joiner_that_started_after_it_was_drawn():
    assert trial("standby", 4007).violations == []


@pytest.mark.parametrize("host", ["h2", "spare0"], ids=["seated", "the shadow"])
@pytest.mark.parametrize("job", [{}, {"microbatches": 1}], ids=str)
def test_a_shadow_shows_a_quiet_error_long_before_a_patrol_would(host, job):
    wrong = fault("wrong_numbers", host, size="quiet")
    outcome = outcome_of(scene(wrong, job=JOB | job | {"pp": 1, "standby": 1}, duration_s=25))
    assert [each.hosts for each in outcome.verdicts] == [[host]] and outcome.violations == []
    assert outcome.cost.wrong_steps <= (4 if host == "h2" else 0)
    assert outcome.cost.step_parts_s["repeats"] == 0


def test_a_slow_shadow_holds_up_at_most_one_step():
    slow = fault("straggler", "spare0", at_s=25.0)
    outcome = play(slow, job=JOB | {"pp": 1, "standby": 1}, duration_s=90).outcome
    assert sum(each > 11 for each in lengths_s(outcome)) <= 1


SHADOW = {"job": JOB | {"pp": 1, "standby": 1}, "timing": {"step_s": 4.0, "resync_s": 10.0}}


def test_one_that_hangs_in_its_update_holds_up_a_step_no_longer(monkeypatch):
    def apply(trainer, step, *rest, plain=Trainer._apply):
        trainer._process.device_dead |= (trainer._worker.replica, step) == (4, 6)
        return plain(trainer, step, *rest)

    monkeypatch.setattr(Trainer, "_apply", apply)
    timing = TIMING | {"step_s": 6.0, "pass_s": 6.0}
    outcome = outcome_of(scene(duration_s=70, job=SHADOW["job"], timing=timing))
    assert outcome.steps_at_s[-1] > 60 and 6.5 < max(lengths_s(outcome)) < 6 + 3


def test_it_is_named_for_its_trials_and_swapped_while_nobody_waits():
    job = play(fault("straggler", "spare0", at_s=13.0), duration_s=100, **SHADOW)
    assert job.answers == [("attributed", "spare0")] and job.plans == [("partial", 4)]
    assert "sits out" in job.state.incidents[0].verdict.summary
    assert sorted(lengths_s(job.outcome))[-2] <= 4.1 and set(job.outcome.step_batches) == {4}
    assert job.state.replicas.holders == {0, 1, 2, 3, 4}


def test_one_that_is_up_to_speed_again_stays_and_is_not_named():
    job = play(fault("straggler", "spare0", at_s=13.0, for_s=15), duration_s=56, **SHADOW)
    assert job.sit_outs and not job.answers and job.state.replicas.holders == {0, 1, 2, 3, 4}


def test_it_is_waited_for_once_a_seat_is_vacant():
    faults = fault("straggler", "spare0", at_s=13.0), fault("host_crash", "h1", at_s=23.0)
    job = play(*faults, duration_s=70, **SHADOW)
    assert job.outcome.step_batches[-3:] == [4] * 3 and lengths_s(job.outcome)[-1] > 7


def test_its_trials_do_not_hold_a_step_that_has_lost_a_seated_replica():
    slow = fault("straggler", "spare2", at_s=4.47, factor=1.5)
    job = JOB | {"dp": 3, "standby": 2, "coordinators": 1, "microbatches": 1}
    tables = SHADOW | {"job": job, "seed": 44}
    played = play(slow, fault("host_crash", "h2", at_s=29.25), duration_s=50, **tables)
    assert played.outcome.steps_at_s[-1] > 44 and len(played.sit_outs) < 10


def test_nor_is_it_dropped_while_it_may_cover_for_one():
    slow = fault("straggler", "spare0", at_s=9.85, factor=1.5)
    tables = SHADOW | {"job": JOB | {"pp": 1, "dp": 2, "standby": 2}}
    played = play(slow, fault("host_freeze", "h0", at_s=12.6, for_s=5.3), duration_s=23, **tables)
    assert played.sit_outs == [(0,)]


def test_a_slow_replica_that_has_a_seat_is_waited_for():
    assert not play(fault("straggler", "h1", at_s=13.0), duration_s=40, **SHADOW).sit_outs


@pytest.mark.parametrize(
    "tables",
    [
        {"timing": {"uneven": 0.5, "pass_s": 10.0}},
        {"pause": [{"kind": "loader", "every_steps": 2, "for_s": 8.0, "spread": 0.7}]},
    ],
    ids=["uneven batches", "a pause that each takes its own time over"],
)
def test_a_sound_shadow_does_not_sit_out_for(tables):
    job = JOB | {"dp": 2, "pp": 1, "standby": 1}
    assert not play(job=job, duration_s=300, **tables).sit_outs


@pytest.mark.parametrize(
    ("job", "host", "most_s"),
    [({}, "h1", 31), ({"microbatches": 1}, "spare0", 13)],
    ids=["a seated replica", "the shadow of a global batch"],
)
def test_with_a_standby_a_hang_in_one_long_pass_sits_out_sooner(job, host, most_s):
    job, timing = JOB | job | {"pp": 1, "standby": 1}, {"pass_s": 10.0}
    played = play(fault("gpu_hang", host, at_s=49.0), job=job, timing=timing, duration_s=90)
    assert len(played.sit_outs) == 1 and played.longest_step_s() <= most_s


# Planted bugs.


def found(**job):
    scenario = scene(fault("gpu_fatal", "h1"), job=JOB | job, duration_s=4)
    return {violation.partition(":")[0] for violation in outcome_of(scenario).violations}


@pytest.mark.parametrize("more", [(), (1,)], ids=["a lost share is dropped", "a batch comes twice"])
def test_the_checker_sees_a_batch_that_is_not_trained_once(monkeypatch, more):
    deal = shares.deal

    def wrong(held, total):
        dealt = deal(held, total)
        if dealt == held or not more:
            return dict(held)
        monkeypatch.setattr(Batches, "is_due", lambda *_: False)
        return dealt | {3: dealt[3] + more}

    monkeypatch.setattr(shares, "deal", wrong)
    try:
        assert "state" in found(microbatches=3)
    finally:
        shares.opening.cache_clear()


def test_and_a_standby_that_never_takes_a_seat(monkeypatch):
    monkeypatch.setattr(batches, "_seated_after", lambda job, *_: seats.first(job))
    assert found(standby=1) == {"batches"}


def test_and_a_slow_replica_that_is_dropped_as_a_shadow_though_it_has_a_seat(monkeypatch):
    monkeypatch.setattr(Shadows, "_unseated", lambda _: {1})
    monkeypatch.setattr(Shadows, "_shadowing", lambda it, of, **_: list(it._heard.parts_of(of)))
    with pytest.raises(AssertionError, match=r"replica 1 sat out .* though it had not stopped"):
        play(fault("straggler", "h1", at_s=13.0), duration_s=40, **SHADOW)


def test_and_a_lost_share_that_is_dealt_anew_in_every_step(monkeypatch):
    monkeypatch.setattr(Batches, "is_due", lambda *_: True)
    monkeypatch.setattr(Batches, "decided", lambda *_: None)
    assert found(standby=1, microbatches=3) == {"batches"}


# Goodput.


def test_a_calm_job_pays_for_its_checks_patrols_and_checkpoints():
    cost = play(job=JOB, duration_s=50).outcome.cost
    parts = cost.step_parts_s
    assert parts["checks"] == round(costs.CHECKS_S, 6) and 0 < parts["vote"] < 0.01
    assert parts["plain"] == pytest.approx(10 - costs.CHECKS_S, abs=0.01)
    assert cost.goodput == pytest.approx(parts["plain"] / sum(parts.values()), abs=1e-4)
    assert 0 < 1 - cost.goodput - cost.overhead < 0.001 < parts["repeats"]  # that part is the saves


def test_an_unchanged_script_pays_nothing():
    cost = outcome_of(scene(job=JOB | {"elastic": False})).cost
    assert (cost.goodput, cost.overhead) == (pytest.approx(1, abs=1e-3), 0)


@pytest.mark.parametrize("job", [{}, {"standby": 1}, {"microbatches": 3}], ids=str)
def test_goodput_falls_by_the_batches_and_the_time_that_a_fault_costs(job):
    calm, hit = (play(*f, job=JOB | job, duration_s=100).outcome for f in ((), (DEATH,)))
    whole, steps = calm.step_batches[0], len(hit.steps_at_s) - 1
    witness = not job
    kept = (sum(hit.step_batches[1:]) - witness) / (whole * steps)
    in_time = steps * calm.cost.normal_step_s / (hit.steps_at_s[-1] + 7 * costs.WEIGHTS_S)
    assert kept * in_time < 0.98
    assert hit.cost.goodput == pytest.approx(calm.cost.goodput * kept * in_time, abs=0.005)


def test_steps_that_a_rollback_discards_do_not_count():
    outcome = outcome_of(scene(RAISE | {"at_s": 4.0}, job=JOB))
    assert len(outcome.steps_at_s) * 0.5 > 7.5 and outcome.cost.goodput < 0.5
