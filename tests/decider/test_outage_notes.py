"""A job that nobody heard is charged only for the steps that it lacks."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider.bookkeeper import Bookkeeper
from firstfault.effects import Now
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.observe.pace import Pacer
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Duty
from tests.decider.site import Site


@pytest.mark.parametrize(("then", "awake_s", "stood_s"), [(6, 46, 40), (46, 46, 0), (6, 6, 0)])
def test_a_job_that_was_suspended_whole_is_charged(then, awake_s, stood_s):
    pacer, beat = Pacer(), Site.training()._beat("h0")
    for step, at_s in [*((n, n) for n in range(1, 6)), (then, 46)]:
        pacer.hear_a_trainer(at_s, awake_s)
        duty = Duty(0, 0, "training", 0, step, took_s=1.0)
        pacer.hear(replace(beat, duties=(duty,)), View(), False, at_s)
    assert pacer.pace(Now(46, 0)).stood_s == stood_s


@pytest.mark.parametrize(("is_awake", "stood_s"), [(True, 40), (False, 0)])
def test_a_coordinator_does_not_charge_the_job_for_its_own_pause(is_awake, stood_s):
    state, beat = JobState(), Site.training()._beat("h0")
    state.apply(records.Entry(record=records.Begin(Job(hosts=("h0",))), by="c0", wall_ns=0))
    keeper, steps = Bookkeeper(state), {n: n for n in range(1, 6)} | {46: 6}
    for at_s in range(1, 47) if is_awake else steps:
        keeper.next_record(Now(at_s, at_s * 10**9))
        if at_s in steps:
            duty = Duty(0, 0, "training", 0, steps[at_s], took_s=1.0)
            keeper.hear(replace(beat, duties=(duty,)), at_s)
    assert keeper.pace(Now(46, 0)).stood_s == stood_s
