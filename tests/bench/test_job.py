"""A benchmark's run lasts until its last fault has been recovered from, however slow it is."""

from firstfault.config.loading import validate
from firstfault.sim.bench import job as bench
from firstfault.sim.physical.injector import Injector
from firstfault.sim.scenario import Scenario
from tests.virtual.scenes import outcome_of


def drawn():
    return bench.with_faults({}, ["gpu_fatal", "gpu_hang"], 1, "none", seed=1)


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
