"""What a coordinator may count as silence."""

import pytest

from firstfault.evidence.positions import Probe
from firstfault.job.spec import Timing
from firstfault.observe.roster import RECONNECT_S, Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat, Unheard

BEAT = Heartbeat(1, 1, 1, 0, (), True)
STATE = JobState()


def roster_that_lost_h1(coordinators=1, until_s=10):
    roster = Roster("c0", coordinators, 0.0)
    roster.hear("h1", BEAT, 0, 0.0)
    for tenth in range(10 * until_s + 1):
        roster.hear("h0", BEAT, 0, tenth / 10)
    return roster


def silences(roster, now_s):
    return {each.host: each.for_s for each in roster.silences(roster.unheard_s(now_s), now_s)}


def test_silence_needs_a_majority_and_lasts_as_long_as_they_agree():
    roster = roster_that_lost_h1(coordinators=3)
    assert silences(roster, 10.0) == {}
    roster.hear_peer("c2", Unheard({"h1": 4.0}), 10.0)
    assert silences(roster, 10.0) == {"h1": 4.0}


def test_a_coordinators_own_pause_is_nobodys_silence():
    roster = roster_that_lost_h1(until_s=2)
    assert silences(roster, 60.0) == {}
    roster.hear("h0", BEAT, 0, 60.0)
    assert silences(roster, 60.0) == {"h1": pytest.approx(2.0)}


def listen(roster, from_s, to_s):
    for tenth in range(10 * from_s, 10 * to_s + 1):
        roster.hear("h0", BEAT, 0, tenth / 10)
    return silences(roster, to_s)


def test_a_short_pause_within_a_silence_counts_once_the_host_has_had_time_to_be_heard():
    roster = roster_that_lost_h1()
    assert listen(roster, 12, 13) == {"h1": pytest.approx(11.0)}
    assert listen(roster, 16, 17) == {"h1": pytest.approx(12.0)}
    assert listen(roster, 17, 18) == {"h1": pytest.approx(15.0)}
    assert listen(roster, 18, 20) == {"h1": pytest.approx(20.0)}


def test_but_not_while_its_heartbeat_may_be_in_a_queue():
    roster = roster_that_lost_h1()
    roster.read_to_s = 13.0
    assert listen(roster, 12, 20) == {"h1": pytest.approx(11.0)}


def test_nor_for_a_host_that_fell_silent_during_the_pause_or_after_it():
    roster = roster_that_lost_h1()
    roster.hear("h2", BEAT, 0, 10.0)
    roster.hear("h1", BEAT, 0, 12.0)
    assert listen(roster, 12, 20) == {"h1": pytest.approx(8.0), "h2": pytest.approx(8.0)}


def test_a_pause_just_after_two_hosts_were_lost_does_not_part_them():
    roster = roster_that_lost_h1()
    apart_s = roster.timing.heartbeat_s / 2
    roster.hear("h1", BEAT, 0, 10.0)
    roster.hear("h2", BEAT, 0, 10.0 + apart_s)
    roster.hear("h0", BEAT, 0, 10.0 + roster.patience_s + apart_s / 2)
    found = listen(roster, 14, 25)
    assert found["h1"] - found["h2"] <= 2 * apart_s


def test_nor_does_a_pause_in_which_the_host_could_have_come_and_gone():
    assert listen(roster_that_lost_h1(), 40, 50) == {"h1": pytest.approx(20.0)}


@pytest.mark.parametrize(
    ("missing_s", "paused_s", "may_decide"), [(10, 2, True), (2, 2, False), (10, 30, False)]
)
def test_a_dead_host_does_not_keep_a_coordinator_waiting_after_each_short_pause(
    missing_s, paused_s, may_decide
):
    roster, woke_s = roster_that_lost_h1(until_s=missing_s), missing_s + paused_s
    listen(roster, woke_s, woke_s + 1)
    assert roster.has_heard_enough(["h0", "h1"], woke_s + 1) == may_decide


def test_a_heartbeat_that_may_be_in_a_queue_has_not_been_missed():
    roster = roster_that_lost_h1()
    roster.read_to_s = 0.5
    assert silences(roster, 10.0) == {}
    roster.read_to_s = 7.0
    assert silences(roster, 10.0) == {"h1": 7.0}


def test_a_host_that_was_only_cut_off_is_timed_from_its_last_answer():
    roster = roster_that_lost_h1()
    roster.hear_of(Probe("h1", "answered", 5.0), 6.0)
    assert silences(roster, 10.0) == {"h1": 0.0}
    roster.hear_of(Probe("h1", "silent", 1.0), 10.0)
    assert silences(roster, 10.0) == {"h1": 1.0}


def test_the_first_heartbeats_after_a_cut_may_be_old():
    roster = roster_that_lost_h1()
    roster.hear("h1", BEAT, 0, 10.0)
    assert (roster.may_be_backlog("h1", 10.1), roster.may_be_backlog("h0", 10.1)) == (True, False)
    assert not roster.may_be_backlog("h1", 11.0)


def roster_that_heard_h0_until(until_s, *, from_s=0.0):
    roster = Roster("c0", 1, 0.0)
    roster.set_timing(Timing(step_s=0.5, collective_timeout_s=3.0))
    roster.expect(["h0", "s0"], 0.0)
    if from_s:  # it heard both, and was then cut off or paused
        roster.hear("s0", BEAT, 0, 0.1)
    for tenth in range(round(10 * from_s), round(10 * until_s) + 1):
        roster.hear("h0", BEAT, 0, tenth / 10)
    return roster


@pytest.mark.parametrize("from_s", [0.0, 30.0], ids=["started", "woken"])
def test_a_spare_that_reconnects_in_time_was_not_away(from_s):
    now_s = from_s + 0.95 * RECONNECT_S
    roster = roster_that_heard_h0_until(now_s, from_s=from_s)
    roster.hear("s0", BEAT, 0, now_s)
    assert roster.has_heard_enough(["h0", "s0"], now_s)
    assert roster.is_ready_spare("s0", STATE, STATE.job, now_s)


def test_a_spare_that_took_longer_than_a_reconnection_was_away():
    now_s = 3 * RECONNECT_S
    roster = roster_that_heard_h0_until(now_s)
    roster.hear("s0", BEAT, 0, now_s)
    assert not roster.is_ready_spare("s0", STATE, STATE.job, now_s)


@pytest.mark.parametrize("stays", [True, False])
def test_a_spare_that_is_back_is_ready_only_if_it_stays(stays):
    """One heartbeat vouches for longer than a host may be silent."""
    roster = roster_that_lost_h1(until_s=10)
    ready = []
    for tenth in range(101, 140):
        roster.hear("h0", BEAT, 0, tenth / 10)
        if stays or tenth <= 104:
            roster.hear("h1", BEAT, 0, tenth / 10)
        ready.append(roster.is_ready_spare("h1", STATE, STATE.job, tenth / 10))
    assert any(ready) == ready[-1] == stays
