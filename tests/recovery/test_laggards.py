"""Slow hosts, as two coordinators see them. Both hold the same ledger."""

from firstfault.effects import Now
from firstfault.job.spec import Job, Policy
from firstfault.recovery import records
from firstfault.recovery.laggards import Laggards
from firstfault.recovery.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Duty, Heartbeat

HOSTS = ("h0", "h1", "h2", "h3")


class Site:
    def __init__(self, spares=()):
        self.state, self.now_s, self.step = JobState(), 0.0, 0
        self.rosters = {name: Roster(name, 3, 0.0) for name in ("c0", "c1")}
        self.laggards = {name: Laggards(self.state, each) for name, each in self.rosters.items()}
        self.slow, self.deaf = set(), set()
        job = Job(dp=4, ranks_per_host=1, hosts=HOSTS, spares=spares, policy=Policy(swap="root"))
        for roster in self.rosters.values():
            roster.set_timing(job.timing)
        self.choose(records.Begin(job), records.Healed((0, 1, 2, 3)))

    def choose(self, *chosen):
        for record in chosen:
            entry = records.Entry(record=record, by="c1", wall_ns=int(self.now_s * 1e9))
            self.state.apply(entry)
            for each in self.laggards.values():
                each.apply(entry)

    def train(self, steps):
        for tick in range(8 * steps):
            self.now_s, self.step = self.now_s + 0.25, self.step + (tick % 8 == 0)
            for name, roster in self.rosters.items():
                for host in self.state.known if name not in self.deaf else ():
                    roster.hear(host, self._beat(host), 0, self.now_s)
                self.laggards[name].look(self.now_s)
                now = Now(self.now_s, int(self.now_s * 1e9))
                if record := self.laggards[name].next_record(now):
                    self.choose(record)
            if healing := self.state.view.healing:
                self.choose(records.Admit(healing), records.Healed(healing))

    def _beat(self, host):
        view, duties = self.state.view, ()
        if (place := self.state.places.get(host)) is not None:
            duty = Duty(
                place, view.generation(place), "training", view.number, self.step,
                first_rank=place, computed_s=1.5 if host in self.slow else 0.5,
            )  # fmt: skip
            duties = (duty,)
        return Heartbeat(1, self.state.slot, 1, 0, duties, True)

    @property
    def incidents(self):
        found = self.state.incidents
        return [(*each.verdict.hosts, each.closing and each.closing.how) for each in found]


def named_h1(**options):
    site = Site(**options)
    site.train(10)
    site.slow.add("h1")
    return site


def test_a_coordinator_that_hears_nobody_does_not_dismiss_a_slow_host():
    site = named_h1()
    site.deaf.add("c0")
    site.train(30)
    assert site.incidents == [("h1", None)]


def test_a_coordinator_that_hears_nobody_does_not_name_a_host_again():
    site = named_h1()
    site.train(15)
    site.deaf, site.slow = {"c0"}, set()
    site.train(30)
    assert site.incidents == [("h1", "resumed")]


def test_a_slow_host_that_is_evicted_has_not_resumed():
    site = named_h1()
    site.train(15)
    plan = records.Plan(
        epoch=1, scope="partial", trigger="eviction", reason="", replicas=(1,), parked=(1,), moves={1: ""}
    )  # fmt: skip
    site.choose(records.Evict(("h1",), "slow", plan))
    site.train(1)
    assert site.incidents == [("h1", "replaced")]


def test_a_slow_hosts_verdict_ends_with_its_job():
    site = named_h1()
    site.train(15)
    site.choose(records.End("stopped"))
    assert site.incidents == [("h1", "ended")]


def test_a_successor_that_kept_up_is_named_when_it_turns_slow():
    site = named_h1(spares=("s0", "s1"))
    site.train(40)
    site.slow.add("s0")
    site.train(15)
    assert [host for host, _ in site.incidents] == ["h1", "s0"]
    assert set(site.state.aside) == {"h1", "s0"}
