"""A coordinator that reads late has the latest records and old heartbeats, which drop nobody."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.wire.messages import Unheard
from tests.policy import real_timings
from tests.recovery.test_sit_out import HERE, Site, all_wait_for_the_path
from tests.virtual.behind import behind
from tests.virtual.scenes import fault


def gone(site):
    del site.beats["h2"]
    for witness in ("h4", "h6"):
        site.says(witness, unanswered=("h2",))


def unplugged(site):
    site.says("h2", unplugged=True)
    site.rank(3, HERE, "inside", for_s=5.0)


def dead_path(site):
    all_wait_for_the_path(site, "h2", "h0")


def stopped(site):
    site.rank(2, HERE, "idle", for_s=5.0)


def suspended(site):
    site.rank(2, HERE, "suspended", for_s=5.0)


def readmitted(trouble):
    """Its peers have taken the replica back, and it has read nothing since the trouble."""
    site = Site()
    trouble(site)
    assert site.after(3.0) == (1,)
    site.roster.has_read_to(site.now_s)
    site.record(site.model.next_record())
    site.after(5.0)
    site.record(records.Admit((1,)))
    site.record(records.Healed((1,)))
    for twin in (0, 1, 4, 5, 6, 7):  # these are at a front that keeps up
        (duty,) = site.beats[f"h{twin}"].duties
        site.says(f"h{twin}", duties=(replace(duty, view=site.state.view.number),))
    return site


@pytest.mark.parametrize("trouble", [gone, unplugged, dead_path, stopped, suspended])
def test_what_came_before_an_admission_counts_for_nothing_after_it(trouble):
    site = readmitted(trouble)
    assert site.after(5.0) == ()
    site.roster.has_read_to(site.now_s + 0.5)  # and all of it is still so
    assert site.after() == (1,)


@pytest.mark.parametrize("trouble", [unplugged, stopped, suspended])
def test_a_hosts_own_word_from_after_its_admission_counts_however_much_else_is_unread(trouble):
    site = readmitted(trouble)
    site.says("h2", slot=site.state.slot)
    assert site.after() == (1,)


def test_a_process_that_has_ended_stays_so():
    site = readmitted(stopped)
    site.rank(2, HERE, phase="down")
    assert site.after() == (1,)


def test_witnesses_get_time_to_find_a_host_back_that_has_yet_to_reconnect_here():
    site = Site()
    gone(site)
    site.after(3.0)
    site.record(site.model.next_record())
    site.record(records.Admit((1,)))
    assert (site.after(), site.after()) == ((), (1,))


@pytest.mark.parametrize(("theirs", "out"), [({}, ()), ({"h2": 3.0}, (1,))])
def test_it_leaves_a_host_that_it_alone_misses_to_a_peer_that_hears_more(theirs, out):
    site = Site()
    site.roster.count_coordinators(3)
    gone(site)
    site.after(4.0)
    site.roster.hear_peer("c1", Unheard(theirs, hears_more=True), site.now_s)
    assert site.after() == out


def test_a_rack_that_has_returned_stays_in_though_two_coordinators_have_yet_to_read_that():
    job = {"tp": 1, "pp": 2, "dp": 6, "hosts_per_rack": 4, "coordinators": 5}
    dark = fault("switch_down", "rack1", at_s=23.0, for_s=20)
    with behind(lambda name: 80.0 if name in ("c0", "c1") else 0.1, from_s=42.0):
        timing = {"step_s": 4.0, "resync_s": 8.0}
        played = real_timings.play(dark, job=job, timing=timing, duration_s=80)
    assert sorted(replica for each in played.sit_outs for replica in each) == [2, 3]
    assert (played.plans, played.outcome.final.replicas) == ([], 6)


@pytest.mark.parametrize(("kind", "target"), [("switch_down", "rack1"), ("gpu_hang", "h5")])
def test_a_short_outage_whose_end_has_yet_to_be_read_is_not_said_to_have_lasted(kind, target):
    job = {"tp": 1, "pp": 2, "dp": 6, "spares": 6, "hosts_per_rack": 4, "coordinators": 5}
    with behind(30.0, from_s=42.0):
        timing = {"step_s": 4.0, "resync_s": 8.0}
        short = fault(kind, target, at_s=23.0, for_s=20)
        played = real_timings.play(short, job=job, timing=timing, duration_s=130)
    assert (len(played.answers), played.paged, played.plans) == (1, [], [])
