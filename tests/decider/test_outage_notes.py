"""A job that nobody heard is charged only for the steps that it lacks."""

import pytest
from msgspec.structs import replace

from firstfault.job.view import View
from firstfault.observe.pace import Pacer
from firstfault.wire.messages import Duty
from tests.decider.site import Site


@pytest.mark.parametrize(("then", "awake_s", "stood_s"), [(6, 46, 40), (46, 46, 0), (6, 6, 0)])
def test_a_job_that_was_suspended_whole_is_charged(then, awake_s, stood_s):
    pacer, beat = Pacer(), Site.training()._beat("h0")
    for step, at_s in [*((n, n) for n in range(1, 6)), (then, 46)]:
        pacer.hear_a_trainer(at_s, awake_s)
        duty = Duty(0, 0, "training", 0, step, took_s=1.0)
        pacer.hear(replace(beat, duties=(duty,)), View(), False, at_s)
    assert pacer.stood_s == stood_s
