"""`status` goes by the age of the job's last step or move."""

from firstfault.sim.checker.run import Run
from firstfault.sim.history import Reported
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene
from tests.virtual.test_innocents import REAL


def test_status_does_not_say_training_two_steps_into_a_hang_in_the_first_round():
    timing = REAL | {"step_s": 2.0, "told_step_s": 20.0}
    job = {"tp": 1, "pp": 1, "dp": 3, "elastic": False}
    scenario = scene(fault("gpu_hang", "h1", at_s=0.1), job=job, timing=timing, duration_s=12)
    seen = Run(scenario, run(scenario))
    late = {each.condition for each in seen.history.of(Reported) if each.at_s - seen.zero_s > 5}
    assert late and "training" not in late
