"""An allowance for starting is for work. Storage that does not answer gets its verdict in time."""

from firstfault.sim.fuzz.trial import trial
from tests.virtual.scenes import fault, outcome_of, scene
from tests.virtual.test_innocents import REAL


def after_a_restart(for_s, duration_s):
    stall = {"mode": "storage_stall", "on": "plan", "of": "gpu_fatal", "for_s": for_s}
    scenario = scene(
        fault("gpu_fatal", "h1"),
        fault("common_cause", "spare0", **stall),
        job={"tp": 1, "pp": 1, "dp": 3},
        timing=REAL | {"step_s": 10.0, "resync_s": 60.0, "collective_timeout_s": 200.0},
        duration_s=duration_s,
    )
    outcome = outcome_of(scenario)
    assert outcome.violations == []
    return outcome


def test_storage_that_stalls_as_an_unchanged_script_starts_has_its_verdict_within_a_minute():
    assert not trial("everything", 12300001).late


def test_a_joiner_gets_one_that_names_nobody_and_keeps_its_place_if_storage_returns():
    outcome = after_a_restart(for_s=200, duration_s=240)
    assert [(each.hosts, each.closed) for each in outcome.verdicts[1:]] == [([], "resumed")]
    assert outcome.verdicts[1].at_s < 110 and len(outcome.plans) == 1


def test_and_is_moved_only_once_its_allowance_and_the_time_out_have_passed():
    outcome = after_a_restart(for_s=900, duration_s=400)
    assert not any(each.hosts or each.closed == "resumed" for each in outcome.verdicts[1:])
    assert outcome.plans[1].at_s > 200
