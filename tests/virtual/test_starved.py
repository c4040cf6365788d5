"""Starving agents or coordinators may cost time, but never a wrong name or a needless sit-out."""

import pytest
from msgspec.structs import replace

from firstfault.agent.core.contract import Handshake
from firstfault.agent.core.probes import Prober
from firstfault.agent.core.stillness import Pauses
from firstfault.job.spec import CAUTIOUS_TIMING
from firstfault.observe.late_agents import FALSE_ALARMS, Slack
from tests.decider.site import Site
from tests.virtual.scenes import fault, scene
from tests.virtual.starving import KINDS, starved, trial, wrong_answers

TIMING = {"step_s": 2.0, "collective_timeout_s": 600.0, "resync_s": 30.0}


@pytest.mark.parametrize(("who", "seed"), [("agents", 0), ("agents", 1), ("both", 2)])
@pytest.mark.parametrize("kind", ["gpu_hang", "host_freeze"])
def test_a_late_agent_is_not_taken_for_the_host_that_the_job_waits_on(kind, who, seed):
    scenario = scene(fault(kind, "h3", at_s=20), timing=TIMING, duration_s=40)
    with starved(KINDS[who], 6.0, seed):
        assert wrong_answers(scenario) == []


def test_nor_for_one_side_of_a_cut():
    lag = {"for_s": 57.693, "lag_s": 23.848, "duplicate": 0.3, "reorder": True}
    faults = (
        fault("path_blackhole", "h1", "h2", at_s=0.18, step_phase="commit"),
        fault("telemetry_lag", "h1", at_s=12.3, **lag),
    )
    job = {
        "tp": 1,
        "pp": 4,
        "dp": 4,
        "ranks_per_host": 4,
        "hosts_per_rack": 2,
        "layout": "stage_major",
        "coordinators": 5,
        "elastic": True,
        "spares": 4,
    }
    pause = [
        {"kind": "evaluation", "every_steps": 3, "for_s": 70.0, "spread": 0.1, "declared": True}
    ]
    timing = {"step_s": 0.5, "collective_timeout_s": 600.0, "pass_s": 0.5, "resync_s": 60.0}
    scenario = scene(*faults, seed=24, job=job, timing=timing, pause=pause, duration_s=100)
    with starved(KINDS["both"], 10.0, 24, share=0.3):
        assert wrong_answers(scenario) == []


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(3089, id="it has yet to start its ranks"),
        pytest.param(3072, id="nor is its replica dropped for that at once"),
        pytest.param(3092, id="the job waits for another that is unseen"),
        pytest.param(3069, id="its ranks wait behind a dead path"),
        pytest.param(3066, id="joiners wait, and its replica trains"),
        pytest.param(3052, id="it wakes as ranks give up on a dead port"),
        pytest.param(5011, id="its replica is no later than another"),
        pytest.param(5032, id="it wakes after its ranks have given up"),
        pytest.param(3091, id="two wake as ranks give up on a dead GPU"),
    ],
)
def test_an_agent_that_sleeps_past_the_time_out_costs_only_time(seed):
    assert trial("attribution", seed, is_long=True).endswith(": 0 []")


def test_nor_is_its_host_named_for_an_operation_that_a_heard_host_owes_too():
    assert trial("everything", 4056, is_long=True).endswith(": 0 []")


def test_nor_is_it_named_or_dropped_for_one_on_which_the_others_disagree():
    assert trial("attribution", 7028, is_long=True).endswith(": 0 []")


def test_a_dead_path_between_two_sleepers_does_not_restart_the_job():
    assert trial("everything", 2039).endswith(": 0 []")


def test_the_slack_stays_while_heartbeats_need_it():
    slack = Slack()
    for tick in range(FALSE_ALARMS):
        slack.on_false_alarm(0.5, tick / 4)
    for now_s in range(5, 60):
        for _ in range(FALSE_ALARMS * (now_s < 40)):
            slack.on_late(0.4, 0.5, now_s)
        slack.relax(0.5, now_s)
        assert slack.extra_s == (0.5 if now_s < 44 else 0.0)


def test_orders_go_ever_less_often_to_an_agent_that_does_not_read_them():
    site = Site.training()
    site.wait(1)
    beat, catch_up = replace(site._beat("h0"), slot=0), site._decider._dispatcher.catch_up
    sent = [tick for tick in range(16) if catch_up("h0", beat, int(site._now_s) + 1 + tick / 4)]
    assert sent == [0, 1, 2, 4, 8]


def probed(missed_until_s, kernel_runs_until_s):
    """The results after 5 s of probing a host whose agent answers nothing."""
    out = []
    prober = Prober(Pauses(), out)
    prober.timing = CAUTIOUS_TIMING
    for now_s in (tick / 8 for tick in range(40)):
        prober.ask("h1", now_s, relay=now_s < missed_until_s)
        prober.tick(now_s)
        if Handshake("h1") in out and now_s < kernel_runs_until_s:
            prober.on_kernel_answer("h1", now_s)
        out.clear()
    return prober.results(5.0)


@pytest.mark.parametrize(
    ("is_missed", "kernel_runs_until_s", "results"),
    [
        (False, 9.0, []),
        (False, 0.0, [("silent", False)]),
        (True, 9.0, [("silent", True)]),
        (True, 2.0, [("silent", False)]),
    ],
)
def test_a_probe_fails_only_if_the_kernel_is_silent_too(is_missed, kernel_runs_until_s, results):
    probes = probed(9.0 * is_missed, kernel_runs_until_s)
    assert [(probe.result, probe.kernel_answers) for probe in probes] == results


def test_a_frozen_hosts_silence_keeps_its_age_while_the_coordinators_are_away():
    assert [(probe.for_s, probe.kernel_answers) for probe in probed(0.2, 9.0)] == [(5.0, True)]
