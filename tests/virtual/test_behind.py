"""A coordinator that cannot keep up is late by about as much, says so, and is never wrong."""

import pytest

from firstfault.coordinator.decider.core import Decider
from tests.policy import real_timings
from tests.virtual.behind import behind, trial
from tests.virtual.scenes import fault, outcome_of, scene

JOB = {"tp": 1, "pp": 2, "dp": 4, "spares": 4}
TIMING = {"resync_s": 15.0}
AT_S = 13.0


def test_a_hang_sits_out_after_a_dead_rack_and_two_lost_coordinators():
    """The two take half a minute to hear every host again, so the hang comes before they have."""
    faults = (
        fault("switch_down", "rack1", at_s=AT_S),
        fault("coord_crash", "c0", "c1", at_s=AT_S + 12, for_s=5),
        fault("gpu_hang", "h5", at_s=AT_S + 30),
    )
    job = JOB | {"coordinators": 5, "hosts_per_rack": 2, "spares": 6}
    with behind(2.2, from_s=5.0, greeting_s=30.0):
        played = real_timings.play(*faults, job=job, timing=TIMING, duration_s=150)
    assert played.answers == [("attributed", "h2", "h3"), ("attributed", "h5")]
    assert (played.sit_outs, played.plans) == ([(1,), (2,)], [("partial", 1), ("partial", 2)])
    assert played.longest_step_s() < 15 and played.outcome.final.replicas == 4


@pytest.mark.parametrize("pass_s", [2.2, 6.0])
@pytest.mark.parametrize("kind", ["nic_down", "host_crash"])
def test_a_host_that_is_lost_is_named_late_and_the_job_is_never_called_stuck(kind, pass_s):
    with behind(pass_s, from_s=5.0):
        lost = fault(kind, "h3", at_s=AT_S)
        played = real_timings.play(lost, job=JOB, timing=TIMING, duration_s=110)
    assert (played.answers, played.plans) == ([("attributed", "h3")], [("partial", 1)])
    assert played.outcome.verdicts[0].after_s < 6 + 2 * pass_s


def test_it_says_how_far_behind_it_is_and_takes_no_host_for_unheard(monkeypatch):
    live, said = Decider.live, []
    monkeypatch.setattr(Decider, "live", lambda *both: said.append(live(*both)) or said[-1])
    with behind(6.0, from_s=5.0, until_s=30.0):
        real_timings.play(job=JOB, duration_s=40)
    assert 5 < max(each.behind_s for each in said) < 8 and said[-1].behind_s < 0.1
    assert not any(each.unheard_s or each.moving is False for each in said)


@pytest.mark.parametrize("seed", [8116, 8150])
def test_a_replica_whose_front_is_slow_is_not_taken_for_one_that_its_twins_left_behind(seed):
    assert trial("attribution", seed).endswith("uneven by 10.0 s: 0 []")


def test_a_host_whose_old_report_is_read_beside_its_peers_new_ones_is_not_named():
    assert trial("standby", 91011).endswith("uneven by 3.3 s: 0 []")


def test_a_dead_racks_hosts_share_one_verdict_though_they_were_last_read_seconds_apart():
    job = {"tp": 1, "pp": 4, "dp": 3, "spares": 4, "hosts_per_rack": 4, "coordinators": 3}
    with behind(6.0, from_s=5.0):
        rack = fault("switch_down", "rack1", at_s=AT_S)
        played = real_timings.play(rack, job=job, timing=TIMING, duration_s=130)
    assert played.answers == [("attributed", "h4", "h5", "h6", "h7")]
    assert played.plans == [("partial", 1)]


def far_behind(kind, host):
    """The verdicts of coordinators that stay about 20 s behind, on a fault at 43 s."""
    lost = fault(kind, host, at_s=43.0)
    with behind(6.0, from_s=5.0, uneven_s=15.0):
        return outcome_of(scene(lost, job=JOB, timing=real_timings.TIMING, duration_s=170)).verdicts


def test_one_that_has_yet_to_read_of_a_hosts_death_does_not_say_that_it_has_resumed():
    verdicts = far_behind("host_crash", "h3")
    assert [(each.hosts, each.closed == "resumed") for each in verdicts] == [(["h3"], False)]


@pytest.mark.parametrize("host", ["h3", "h4"])
@pytest.mark.parametrize("kind", ["gpu_hang", "host_crash", "nic_down"])
def test_a_fault_is_named_within_a_minute_by_coordinators_that_stay_far_behind(kind, host):
    verdicts = far_behind(kind, host)
    assert [each.hosts for each in verdicts] == [[host]]
    assert verdicts[0].after_s <= 60


def dies_behind(kind, target, pass_s, until_s):
    job = {"tp": 1, "pp": 4, "dp": 3, "spares": 4, "hosts_per_rack": 4, "coordinators": 3}
    timing = real_timings.TIMING | {"step_s": 3.0, "resync_s": 15.0}
    with behind(pass_s, from_s=5.0, until_s=until_s):
        lost = fault(kind, target, at_s=43.0)
        return outcome_of(scene(lost, job=job, timing=timing, duration_s=85)).verdicts


@pytest.mark.parametrize(
    ("host", "pass_s", "until_s"), [("h3", 30, 62), ("h3", 12, 999), ("h4", 12, 999)]
)
def test_a_dead_hosts_last_heartbeat_is_no_sign_of_its_return_though_it_is_read_late(
    host, pass_s, until_s
):
    """One coordinator keeps up, and names it. The two others read that heartbeat afterwards."""
    verdicts = dies_behind("host_crash", host, lambda c: 0.2 if c == "c2" else pass_s, until_s)
    assert [(each.hosts, each.closed == "resumed") for each in verdicts] == [([host], False)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an early verdict awaits no company")
def test_a_dead_rack_gets_one_verdict_though_probes_show_some_of_it_before_its_silence_is_read():
    verdicts = dies_behind("switch_down", "rack1", 20, 66)
    assert [each.hosts for each in verdicts] == [["h4", "h5", "h6", "h7"]]
