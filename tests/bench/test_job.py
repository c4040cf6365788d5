"""A benchmark's run lasts until its last fault has been recovered from, however slow it is."""

from collections import Counter

from firstfault.config.loading import validate
from firstfault.sim.bench import job as bench
from firstfault.sim.physical.injector import Injector
from firstfault.sim.scenario import Scenario
from tests.virtual.scenes import outcome_of


def drawn():
    return bench.with_faults({}, {"gpu_fatal": 1, "gpu_hang": 1}, "none", seed=1)


def test_steps_that_take_longer_than_planned_cut_off_no_fault():
    tables = drawn()
    tables["fault"] = [each | {"storm": False} for each in tables["fault"]]  # which a run waits for
    outcome = outcome_of(validate(tables | {"timing": {"step_s": 1.5}}, Scenario))
    assert outcome.faults[-1].at_s > tables["duration_s"]
    assert (len(outcome.plans), outcome.final.replicas, outcome.violations) == (2, 4, [])


def test_it_does_not_wait_for_ever_for_a_job_that_has_stopped():
    injector = Injector(validate(drawn(), Scenario), stage=None)
    injector.stepped(1, 0.0)
    assert 10.0 < injector.end_s(10.0) < 200.0


def test_the_mix_has_the_shares_that_fleets_report():
    counts = bench.mix(100)
    assert sum(counts.pop(kind) for kind in bench.DEAD) == 55
    assert counts == {
        "gpu_hang": 10, "slow_link": 10, "maintenance": 10,
        "wrong_numbers": 5, "switch_down": 5, "storage_wait": 5,
    }  # fmt: skip


def test_faults_that_are_dealt_among_runs_lose_coordinators_once():
    parts = [
        bench.with_faults(bench.sized("model"), bench.mix(30), "peak", 1, part=(part, 5))
        for part in range(5)
    ]
    kinds = Counter(fault.kind for part in parts for fault in validate(part, Scenario).faults)
    assert kinds == bench.mix(30) + Counter(["coord_crash"])
