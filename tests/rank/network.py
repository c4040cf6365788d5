"""Simulated ranks on an in-memory network, with the test playing agents and coordinators."""

import heapq
import itertools
import random
from math import inf

from firstfault import records
from firstfault.config.loading import validate
from firstfault.effects import Now
from firstfault.job.spec import Job, Timing
from firstfault.rank.checkpoints import Learn, Load, MemoryStore, Save
from firstfault.recovery.state import JobState
from firstfault.sim.rank import messages, model
from firstfault.sim.rank.core import Rank
from firstfault.sim.rank.effects import Applied, Computing, Exit, Loaded, Post
from firstfault.sim.rank.unchanged import JobStorage
from firstfault.sim.rank.workload import Workload
from firstfault.sim.scenario import Scenario


def make_job(tp=2, pp=2, dp=3, ranks_per_host=2, **rest):
    hosts = -(-tp * rest.get("cp", 1) * pp * dp // ranks_per_host)
    rest.setdefault("timing", Timing(step_s=0.5, collective_timeout_s=3.0, resync_s=2.0))
    names = tuple(f"h{place}" for place in range(hosts))
    return Job(tp=tp, pp=pp, dp=dp, ranks_per_host=ranks_per_host, hosts=names, **rest)


class Network:
    def __init__(self, job, seed=0, latency_s=0.002, pauses=(), **pace):
        tables = {"timing": {"step_s": job.timing.step_s, **pace}, "pause": list(pauses)}
        self.workload = Workload(validate(tables, Scenario))
        self.job, self.latency_s, self.random = job, latency_s, random.Random(seed)
        self.state, self.store = JobState(), MemoryStore()
        self._storage = JobStorage(self.store, job.tp * job.cp * job.pp)
        self.time_s = 0.0
        self.ranks = {}
        self.seen = []  # (time, rank, effect), for all but posts
        self._computed, self._repeated = set(), []
        self.blocked = set()  # (host, host) pairs whose messages are held
        self.deaf = set()  # hosts whose agents hear no coordinator
        self._queue, self._order, self._armed, self._last, self._held = (
            [],
            itertools.count(),
            {},
            {},
            [],
        )
        self.record(records.Begin(job=job))
        self.start(range(job.dp))

    @property
    def now(self):
        return Now(self.time_s, int(self.time_s * 1e9))

    def host(self, rank):
        return self.job.hosts[self.state.topology.place(rank)]

    def at(self, time_s, action):
        heapq.heappush(self._queue, (time_s, next(self._order), action))

    def run(self, for_s):
        end_s = self.time_s + for_s
        while self._queue and self._queue[0][0] <= end_s:
            self.time_s, _, action = heapq.heappop(self._queue)
            action()
        self.time_s = end_s

    def start(self, replicas):
        view = self.state.view
        for replica in replicas:
            for number in self.state.topology.ranks_of(replica):
                self.ranks[number] = rank = Rank(
                    self.job, number, view, generation=view.generation(replica),
                    process=self.random.getrandbits(60), host=self.host(number), now=self.now,
                    workload=self.workload,
                )  # fmt: skip
                self._armed.pop(number, None)
                self.carry_out(rank, [])

    def call(self, number, method, *arguments):
        if rank := self.ranks.get(number):
            self.carry_out(rank, getattr(rank, method)(*arguments, self.now))

    def record(self, record, spread_s=0.01):
        self.state.apply(records.Entry(record=record, by="test", wall_ns=0))
        view = self.state.view
        delays = {host: self.random.uniform(0, spread_s) for host in self.job.hosts}
        for number in self.ranks:
            if self.host(number) not in self.deaf:
                at_s = self.time_s + delays[self.host(number)]
                self.at(at_s, lambda number=number: self.call(number, "on_view", view))

    def plan(self, replicas, scope="partial", restore=None):
        return records.Plan(
            epoch=self.state.view.epoch + 1, scope=scope, trigger="failure", reason="test",
            replicas=tuple(replicas), restore=restore,
        )  # fmt: skip

    def restart(self, replicas, scope="partial", restore=None, **options):
        self.record(records.Replan(plan=self.plan(replicas, scope, restore)), **options)
        self.start(replicas)

    def of(self, replica):
        return [self.ranks[number] for number in self.state.topology.ranks_of(replica)]

    def unblock(self):
        held, self._held, self.blocked = self._held, [], set()
        for sender, to, message in held:
            self._send(sender, to, message)

    def carry_out(self, rank, effects):
        number = rank.sender.rank
        for effect in effects:
            if isinstance(effect, Post):
                message = messages.decode(messages.encode(effect.message))
                for _, to in effect.to:
                    self._send(number, to, message)
                continue
            self.seen.append((self.time_s, number, effect))
            if isinstance(effect, Computing):
                if (rank.sender, effect.step) in self._computed:
                    self._repeated.append(effect)
                self._computed.add((rank.sender, effect.step))
            elif isinstance(effect, Exit):
                del self.ranks[number]
            elif isinstance(effect, Save | Load | Learn):
                reply = self._storage.handle(effect)
                self.at(self.time_s, lambda reply=reply: self.call(number, "on_stored", reply))
        if self.ranks.get(number) is rank and rank.wake_at < self._armed.get(number, inf):
            self._armed[number] = rank.wake_at
            self.at(
                max(rank.wake_at, self.time_s), lambda at_s=rank.wake_at: self._wake(number, at_s)
            )

    def _wake(self, number, at_s):
        if self._armed.get(number) == at_s:
            del self._armed[number]
            self.call(number, "tick")

    def _send(self, sender, to, message):
        if (self.host(sender), self.host(to)) in self.blocked:
            self._held.append((sender, to, message))
            return
        at_s = self.time_s + self.random.uniform(0, self.latency_s)
        self._last[sender, to] = at_s = max(at_s, self._last.get((sender, to), 0))
        self.at(at_s, lambda: self.call(to, "on_message", message))

    def effects(self, kind):
        return [effect for _, _, effect in self.seen if isinstance(effect, kind)]

    def commits_s(self, rank=0):
        return [
            at_s for at_s, who, effect in self.seen if who == rank and isinstance(effect, Applied)
        ]

    def check_states(self):
        """Every state that any rank ever held equals the recomputation from the committed steps."""
        states, members = {}, {}
        starts = {0: None} | {p.epoch: p.restore for p in self.state.plans if p.scope == "full"}
        for lineage, restore in starts.items():
            start = (
                states[restore.lineage, restore.step] if restore else model.initial_states(self.job)
            )
            states[lineage, restore.step if restore else 0] = start
            for effect in self.effects(Applied | Loaded):
                key = (effect.lineage, effect.step)
                if effect.lineage != lineage:
                    continue
                if isinstance(effect, Applied):
                    assert members.setdefault(key, effect.members) == effect.members, (
                        f"fork at {key}"
                    )
                    if key not in states:
                        before = states[lineage, effect.step - 1]
                        states[key] = model.reference_step(
                            self.job, before, effect.step - 1, effect.members
                        )
                assert effect.state == states[key][self.state.topology.shard(effect.rank)], effect
        assert not self._repeated
        return members
