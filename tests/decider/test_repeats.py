"""Heartbeats that say nothing new are taken in bulk, and nothing that they say is lost."""

from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider.pull import SAMPLE_HOSTS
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
