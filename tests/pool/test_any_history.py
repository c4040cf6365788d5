"""Faults, shared outages, slow and failed tests, restarts and operators' commands, in any order.

What must hold is worked out from what the test itself did, and never from the standings.
"""

import random
from contextlib import suppress

import pytest

from firstfault import records
from firstfault.recovery.requests import Refused
from tests.pool.site import PoolSite

MOVES = 30
COMMANDS = [records.QueueDiagnosis] * 3 + [records.Evict, records.RemoveSpares, records.AddSpares]


class Drawn(PoolSite):
    def __init__(self, seed):
        self.draw = draw = random.Random(seed)
        shape = {"spares": draw.randint(0, 3), "pp": draw.choice([1, 2])}
        super().__init__(elastic=draw.random() < 0.7, max_full_restarts=99, **shape)
        self.has_offended, self.posted = set(), set()

    def on_record(self, record):
        super().on_record(record)
        plan = records.plan_of(record)
        placed = self.state.places if isinstance(record, records.Begin) else ()
        assert self.has_failed.isdisjoint(plan.moves.values() if plan else placed), record

    def some(self, count, among=None):
        among = sorted(self.hosts if among is None else among)
        return tuple(self.draw.sample(among, min(count, len(among))))

    def an_origin(self):
        for host in self.some(1, set(filter(self.runs, self.hosts)) - self.has_offended):
            self.has_offended.add(host)
            self.die(host, "device", "NVLink")

    def a_shared_outage(self):
        hosts = self.some(self.draw.randint(2, 3))
        for host in hosts:
            self.lose_agent(host)
        self.wait(6)
        for host in hosts:
            self.boot(host)
            self.wait(self.draw.choice([0.1, 2, 5]))

    def a_gpu_that_will_fail_its_test(self):
        self.failing.update(self.some(1))

    def slow_tests(self):
        self.slow = set(self.some(self.draw.randint(0, 9)))

    def a_reboot_of_an_idle_host(self):
        for host in self.some(1, (host for host in self.hosts if not self.runs(host))):
            self.boot(host)

    def a_command(self):
        idle = [host for host in self.hosts if not self.runs(host)]
        hosts = self.some(self.draw.randint(1, 3), idle or self.hosts)
        self.ask(self.draw.choice(COMMANDS)(hosts))

    def a_look_at_a_host(self):
        for host in self.some(1, self.state.aside):
            self.ask(records.RemoveSpares((host,)))
            self.boot(host)
            self.ask(records.AddSpares((host,)))

    def a_repair(self):
        for host in self.some(1, (host for host in self.state.aside if not self.runs(host))):
            self.boot(host)
            for marked in (self.failing, self.has_failed, self.has_offended):
                marked.discard(host)
            self.ask(records.Release((host,)))

    def a_restart_of_the_coordinator(self):
        self.restart_coordinator()

    def another_job(self):
        self.stop() if self.state.running else self.start()


KINDS = [move for name, move in vars(Drawn).items() if name.startswith(("a_", "an", "slow_"))]


def a_fatal_record(site):
    for host in site.some(1, site.state.known):
        site.post(host)
        site.posted.add(host)
        site.ever_failed.add(host)
        site.wait(5)  # a coordinator that has just started records nothing yet
        site.has_failed.add(host)


def a_killed_rank(site):
    for host in site.some(1, set(filter(site.runs, site.hosts)) - site.has_offended):
        site.has_offended.add(host)
        site.die(host)


def a_command_on_any_host(site):
    site.ask(site.draw.choice(COMMANDS)(site.some(site.draw.randint(1, 2))))


def a_release_with_no_repair(site):
    for host in site.some(1, site.hosts.keys() - site.failing - site.has_failed):
        site.ask(records.Release((host,)))


def a_command_on_the_job(site):
    site.ask(site.draw.choice([records.FullRestart("by hand"), records.Pause(), records.Resume()]))


MORE = [
    a_fatal_record,
    a_killed_rank,
    a_command_on_any_host,
    a_release_with_no_repair,
    a_command_on_the_job,
]


@pytest.mark.parametrize("kinds", [KINDS, KINDS + MORE], ids=["idle hosts", "holders too"])
@pytest.mark.parametrize("seed", range(24))
def test_only_broken_hosts_stay_out_and_none_of_those_is_placed(seed, kinds):
    site = Drawn(seed)
    site.wait(6)
    for _ in range(MOVES):
        with suppress(Refused):
            site.draw.choice(kinds)(site)
        site.wait(site.draw.choice([0.1, 1, 4]))
    site.slow.clear()
    if site.state.paused:
        site.ask(records.Resume())
    site.wait(40)

    state = site.state
    assert set(site.drained) <= site.ever_failed
    held = {host for each in state.held() for host in each.verdict.hosts}
    failed = site.has_failed - (site.posted & held)  # these keep their places until a plan is made
    assert {host for host in failed if state.host_state(host) != "quarantined"} == set()
    out = {host for host in state.known if host in state.aside} - site.has_failed
    assert {h: state.aside[h] for h in out if state.aside[h].standing != "evicted"} == {}
