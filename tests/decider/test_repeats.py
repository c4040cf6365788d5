"""Heartbeats that say nothing new are taken in bulk, and nothing that they say is lost."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider import pull, repeats
from firstfault.coordinator.decider.pull import SAMPLE_HOSTS
from firstfault.evidence.batch import seal
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Snapshot
from firstfault.wire.arrivals import Arrival
from tests.decider.repeating import HOSTS, Repeating


def test_in_a_stall_a_round_of_heartbeats_costs_one_and_every_host_is_still_heard():
    site = Repeating()
    site.settle(lambda host: site.beat(host, "across"))
    site.round(lambda host: site.beat(host, "across"))
    assert len(site.one_by_one) == 1 and site.decider.live(site.now).moving is False
    assert {site.roster.silent_s(host, site.now_s) for host in HOSTS} == {0.0}
    assert {site.roster.beats[host].duties[0].late[0].for_s for host in HOSTS} == {site.now_s}


def test_one_host_that_moves_among_many_that_wait_is_seen_to():
    site = Repeating()
    site.settle(lambda host: host != "h100" and site.beat(host, "across"))
    assert site.roster.motion.moving_at_s == site.now_s


def test_a_rank_that_has_only_gone_on_holding_still_sits_out_once_that_is_too_long():
    site = Repeating()

    def beats(host):
        hangs = host in ("h100", "h101")
        return (
            site.beat(host, "idle", point=4, needed_s=3.0) if hangs else site.beat(host, "across")
        )

    while not isinstance(record := site.round(beats), records.SitOut) and site.now_s < 20:
        pass
    assert (record.replicas, site.now_s) == ((100, 101), 12.0)


def test_a_host_that_falls_silent_among_repeats_is_probed_and_its_return_is_noted():
    site = Repeating()
    site.settle()
    for _ in range(4):
        site.round(hosts=[host for host in HOSTS if host != "h100"])
    assert list(site.decider.live(site.now).unheard_s) == ["h100"]
    assert {target for each in site.asked for target in each.message.check} == {"h100"}
    site.round()
    assert "h100" in site.one_by_one and site.roster.may_be_backlog("h100", site.now_s)


def test_the_loudest_host_is_known_from_repeats():
    site = Repeating()
    site.settle()
    site.round(lambda host: replace(site.beat(host), errors=900 if host == "h100" else 7))
    assert "h100" not in site.one_by_one and site.roster.loudest() == ("h100", 900)


def test_what_was_queued_while_the_process_was_paused_is_not_taken_as_repeats():
    site = Repeating()
    site.settle()
    site.now_s += 3.0
    site.round()
    assert sorted(site.one_by_one) == sorted(HOSTS) and not site.roster.is_moving(site.now_s)


def test_hosts_that_wait_to_be_greeted_are_not_unheard_until_no_more_come():
    site = Repeating()
    for heard in range(32, len(HOSTS) - 31, 32):
        site.round(hosts=HOSTS[:heard])
    assert (site.decider.live(site.now).unheard_s, site.now_s) == ({}, 3.5)
    assert not site.roster.has_heard_enough(HOSTS, site.now_s)
    for _ in range(3):
        site.round(hosts=HOSTS[:-32])
    assert tuple(site.decider.live(site.now).unheard_s) == HOSTS[-32:]
    assert site.roster.has_heard_enough(HOSTS, site.now_s)


def test_one_that_is_behind_asks_no_more_than_a_sample_to_report_a_stall():
    asked = {}
    for behind_s in (0.0, 3.0):
        site = Repeating()
        site.settle()
        for _ in range(12):
            site.decider.has_read_to(site.now_s + 0.5 - behind_s)
            site.round(lambda host, site=site: replace(site.beat(host, "across"), untold="waits"))
        asked[behind_s] = len({each.to for each in site.asked if each.message.watch})
    assert asked == {0.0: len(HOSTS), 3.0: SAMPLE_HOSTS}


@pytest.fixture
def crowd(monkeypatch):
    monkeypatch.setattr(repeats, "CROWD_HOSTS", 0)
    site = Repeating()
    site.settle()
    return site


def test_a_wait_that_the_whole_job_begins_and_ends_costs_one_heartbeat_each_time(crowd):
    crowd.round(lambda host: replace(crowd.beat(host, "across"), untold="waits"))
    assert len(crowd.one_by_one) == 1 and len(crowd.decider._sit_outs._heard) == len(HOSTS)
    assert sorted(crowd.decider.live(crowd.now).stalled) == sorted(HOSTS)
    crowd.round(lambda host: replace(crowd.beat(host), calm=3))
    assert len(crowd.one_by_one) == 2 and len(crowd.decider._sit_outs._heard) == 0
    assert crowd.decider.live(crowd.now).stalled == ()


def test_ranks_that_stop_sit_out_as_soon_though_their_heartbeats_are_taken_in_bulk(crowd):
    hung, from_s = ("h101", "h102", "h103"), crowd.now_s

    def beats(host):
        doing, point = ("idle", 4) if host in hung else ("across", 9)
        return crowd.beat(host, doing, from_s, point, needed_s=3.0)

    while not isinstance(record := crowd.round(beats), records.SitOut) and crowd.now_s < 30:
        pass
    assert (record.replicas, crowd.now_s - from_s) == ((101, 102, 103), 12.0)
    assert "h101" not in crowd.one_by_one


def test_news_of_a_hosts_own_is_never_taken_in_bulk(crowd):
    crowd.round(lambda host: replace(crowd.beat(host), calm=3, leaving=host == "h100"))
    assert crowd.roster.leaving == {"h100"} and len(crowd.one_by_one) == 2


def sit_out(site):
    entry = records.Entry(record=records.SitOut((7,), "a test"), by="c0", wall_ns=2)
    site.decider.on_chosen(records.encode(entry), site.now)


def test_a_crowd_that_has_missed_its_orders_is_sent_them_in_bulk(crowd):
    sit_out(crowd)
    crowd.round()
    assert sorted(host for host, _ in crowd.told) == sorted(HOSTS) and len(crowd.one_by_one) <= 2


def test_one_that_is_behind_sends_no_orders_again_for_heartbeats_from_before_them(crowd):
    crowd.decider.has_read_to(crowd.now_s - 0.1)
    sit_out(crowd)
    crowd.round()
    assert crowd.told == []


def test_one_that_is_far_behind_goes_on_deciding_through_a_short_pause_and_says_how_far():
    site = Repeating()
    for _ in range(5):
        site.settle()
    site.decider.has_read_to(site.now_s - 10.0)
    site.now_s += 1.5
    site.round()
    assert site.roster.has_heard_enough(HOSTS, site.now_s)
    assert site.decider.live(site.now).behind_s == 12.0


@pytest.mark.parametrize("is_prompt", [True, False])
def test_a_bundle_has_the_reports_that_held_when_all_hosts_had_been_read(crowd, is_prompt):
    """A waiter's old report beside its peer's new one would show a wait that the peer had ended."""
    decider, now_s = crowd.decider, crowd.now_s
    decider.has_read_to(now_s - 4.0)
    for host, seq, ago_s in (("h1", 1, 5.0), ("h2", 1, 5.0), ("h2", 2, 1.0), ("h3", 1, 1.0)):
        head = host, 1, "urgent", seq, seq, seq, seq, 0, 2, "report", "stall", ""
        report = seal([Event(*head, snapshot=Snapshot(0, 9.0, ()))])
        decider.on_batch(report, crowd.now, Arrival(now_s - ago_s, is_prompt))

    def held():
        return [(each.host, each.seq) for each in decider._open_evidence.events(now_s)]

    assert held() == [("h1", 1), ("h2", 1)][: 1 + is_prompt]
    decider.has_read_to(now_s - 1.0)
    assert held() == [("h1", 1), ("h2", 2), ("h3", 1)]


def test_the_larger_the_job_the_longer_a_wait_lasts_before_all_are_asked_to_report(monkeypatch):
    monkeypatch.setattr(pull, "MAX_ASKED_HOSTS", len(HOSTS) // 8)
    site = Repeating()
    site.settle()
    from_s = site.now_s
    while len({each.to for each in site.asked if each.message.watch}) <= SAMPLE_HOSTS:
        site.round(lambda host: replace(site.beat(host, "across"), untold="waits"))
        for each in site.asked:  # they have answered
            site.decider._investigation._pull.hear(each.to, "")
        site.decider._open_evidence.stalled = dict.fromkeys(each.to for each in site.asked)
    assert site.now_s - from_s == 16.5
