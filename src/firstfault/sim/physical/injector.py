"""Decides when each fault begins and ends, and whom it hits. Both harnesses drive it.

A harness reports what it observes, on its own monotonic clock, and carries out what `due`
returns. A target is resolved once, when its fault fires or is armed. A job-wide cause is
always resolved when it fires, so it takes in the spares that came meanwhile. Only the first
observation of a moment counts, and only one made after the fault that it is about has begun.
"""

import math
from collections.abc import Sequence
from functools import cached_property
from itertools import islice
from typing import Literal, Protocol

from msgspec import Struct

from firstfault.attribution.verdict import Verdict
from firstfault.evidence.batch import Batch
from firstfault.job.topology import Topology
from firstfault.records import Plan, Record, Ruling, plan_of
from firstfault.sim import targets
from firstfault.sim.faults import (
    CoordPartition,
    Fault,
    Moment,
    ReporterCrash,
    Trigger,
    is_job_wide,
)
from firstfault.sim.scenario import Scenario

AGENT_RESTART_S = 1.0  # how soon a crashed agent is back, if the scenario does not say
CALM_STEPS = 3  # after the last recovery that a run waits for
GRACE_S = 120.0  # beyond the job's own times, for a step or a recovery that a run waits for


class Stage(Protocol):
    """What only a running harness knows about targets."""

    def donor(self, place: int) -> str:
        """The host that is sending state to this place, or "" if none is."""

    def live_coordinators(self) -> Sequence[str]:
        """In the order in which they would propose."""


class Change(Struct, frozen=True, tag=True):
    """A turn in one fault's life. "arm" holds it until a target reaches its step phase."""

    fault: str
    stage: Literal["arm", "begin", "end", "storm"]
    targets: tuple[str, ...]
    sides: tuple[tuple[str, ...], ...] = ()
    epoch: int = 0  # in which the fault began


class Arrival(Struct, frozen=True, tag=True):
    hosts: tuple[str, ...]


class Course(Struct):
    """What has become of a fault since it fired."""

    targets: tuple[str, ...]
    at_s: float  # on the harness's clock, as `ended_s` is
    epoch: int
    replicas: frozenset[int]  # that its targets served when it began
    ended_s: float | None = None
    incident: int | None = None
    plan: Plan | None = None


def holds_hardware_record(batch: Batch) -> bool:
    """Whether the acknowledgement of this batch is one for `Injector.acked`."""
    return batch.lane == "urgent" and any(kind.startswith("hardware/") for kind in batch.kinds)


class Injector:
    def __init__(self, scenario: Scenario, stage: Stage) -> None:
        self.scenario = scenario
        self.origin_s: float | None = None  # the first committed step: the scenario's time 0
        self.fired: dict[str, Course] = {}
        self._stage = stage
        self._topology = Topology(scenario.spec())
        self._holders = list(self._topology.job.hosts)
        self._present = [*scenario.hosts, *scenario.spares]
        self._arrivals = scenario.arrivals()
        self._away: set[int] = set()  # replicas that a plan has restarted, until they recover
        self._epoch = 0
        self._incidents = 0
        self._moments: dict[tuple[Moment, str | None], float] = {}
        self._noticed: dict[tuple[str, str | None], float] = {}  # (fault, of) -> when
        self._resolved: dict[str, Change] = {}  # faults that are armed, or have begun
        self._reached: dict[str, float] = {}
        self._stormed: set[str] = set()
        self._stepped_at_s: dict[int, float] = {}

    def launched(self, now_s: float) -> None:
        self._moments.setdefault(("launch", None), now_s)

    def stepped(self, step: int, now_s: float) -> None:
        self._stepped_at_s.setdefault(step, now_s)
        if self.origin_s is None:
            self.origin_s = now_s

    def symptom(self, host: str, now_s: float, epoch: int | None = None) -> None:
        """A rank logged a symptom. One from an earlier epoch cannot be of a later fault."""
        for name, fired in self.fired.items():
            if epoch is None or epoch >= fired.epoch:
                self._notice(host, name, now_s)

    def told(self, host: str, now_s: float) -> None:
        """The host was told to stop its ranks, or to regroup.

        That counts as a symptom: real ranks log their teardown, though killed ones here do not.
        """
        for name, fired in self.fired.items():
            if fired.plan or self._epoch == fired.epoch:
                self._notice(host, name, now_s)

    def acked(self, host: str, now_s: float) -> None:
        """A hardware record of this host was acknowledged to it."""
        for name, fired in self.fired.items():
            if host in fired.targets:
                self._moments.setdefault(("root_acked", name), now_s)

    def chosen(self, record: Record, now_s: float) -> None:
        """Call once for each record, in ledger order."""
        if isinstance(record, Ruling):
            self.verdict(record.verdict, now_s)
        if plan := plan_of(record):
            self.plan(plan, now_s)

    def verdict(self, verdict: Verdict, now_s: float) -> None:
        self._incidents += 1
        for name, fired in self.fired.items():
            named = not verdict.hosts or not set(verdict.hosts).isdisjoint(fired.targets)
            if named and fired.incident is None:
                fired.incident = self._incidents
                self._moments["verdict", name] = now_s

    def plan(self, plan: Plan, now_s: float) -> None:
        self._epoch = plan.epoch
        self._away.update(plan.replicas)
        self._topology.grow(self._topology.job.at_size(plan.size).dp)
        self._holders += self._topology.job.hosts[len(self._holders) :]
        for place, host in plan.moves.items():
            self._holders[place] = host
        for name, fired in self.fired.items():
            hit = plan.trigger != "refill" and not fired.replicas.isdisjoint(plan.replicas)
            asked = "resize" if plan.size else "rollback" if plan.is_rollback else ""
            hit |= self.scenario.fault(name).kind == asked
            if fired.plan is None and (fired.incident in plan.incidents or hit):
                fired.plan = plan
                self._moments["plan", name] = now_s

    def resync(self, replica: int, generation: int, now_s: float) -> None:
        self._recovery("resync", replica, generation, now_s)

    def recovered(self, replica: int, generation: int, now_s: float) -> None:
        self._away.discard(replica)
        self._recovery("recovered", replica, generation, now_s)

    def reached(self, fault_id: str, now_s: float) -> None:
        """A target of this armed fault has reached its step phase."""
        self._reached.setdefault(fault_id, now_s)

    @property
    def wake_at(self) -> float:
        times = (self._next_s(fault) for fault in self.scenario.faults)
        return min(self._next_arrival_s(), min(times, default=math.inf))

    def end_s(self, duration_s: float) -> float:
        """When the run is over, as far as is known yet. Call it after the first step.

        Steps take longer on a slow machine. So a run waits for each fault that is timed by them to
        fire and be recovered from, but not for a job that has stopped or that does not recover.
        """
        end_s, steps_s = (self.origin_s or 0.0) + duration_s, self._stepped_at_s.values()
        timing = self.scenario.timing.spec()
        patience_s = timing.stall_limit_s + timing.resync_s + 2 * timing.step_s + GRACE_S
        next_step_s = max(steps_s, default=-math.inf) + patience_s
        for fault in self.scenario.faults:
            if not fault.after_step or fault.hits != "hosts":
                continue
            fired, back_s = self.fired.get(fault.id), self._moments.get(("recovered", fault.id))
            if not fired:
                end_s = max(end_s, next_step_s)
            elif back_s is None:
                end_s = max(end_s, fired.at_s + patience_s)
            else:
                calm_s = list(islice((at_s for at_s in steps_s if at_s > back_s), CALM_STEPS))
                end_s = max(end_s, calm_s[-1] if len(calm_s) == CALM_STEPS else next_step_s)
        return end_s

    def due(self, now_s: float) -> list[Change | Arrival]:
        changes: list[Change | Arrival] = []
        while (soonest_s := self.wake_at) <= now_s:
            if self._next_arrival_s() == soonest_s:
                hosts = self._arrivals.pop(0)[1]
                self._present.extend(hosts)
                changes.append(Arrival(hosts))
            else:
                changes.append(self._advance(min(self.scenario.faults, key=self._next_s), now_s))
        return changes

    def _notice(self, host: str, of: str, now_s: float) -> None:
        """Every host comes here for every fault so far, so it must be quick when it is no news."""
        struck, is_first = self.fired[of].targets, ("first_symptom", of) not in self._moments
        if is_first and (host not in struck or len(struck) >= len(self._holders)):
            self._moments["first_symptom", of] = now_s
        for fault in self._awaiting_notice.get(of, ()):
            if (fault.id, of) not in self._noticed and host in self._resolve(fault).targets:
                self._noticed[fault.id, of] = now_s

    @cached_property
    def _awaiting_notice(self) -> dict[str | None, list[Fault]]:
        """For each fault, those that begin or end when one of their targets notices it."""
        awaiting: dict[str | None, list[Fault]] = {}
        for fault in self.scenario.faults:
            for trigger in (fault, fault.until):
                if trigger and trigger.on == "target_notices":
                    awaiting.setdefault(trigger.of, []).append(fault)
        return awaiting

    def _recovery(self, moment: Moment, replica: int, generation: int, now_s: float) -> None:
        for name, fired in self.fired.items():
            if fired.plan and generation >= fired.plan.epoch:
                own = fired.replicas.intersection(fired.plan.replicas) or fired.plan.replicas
                if replica in own:
                    self._moments.setdefault((moment, name), now_s)

    def _next_arrival_s(self) -> float:
        if self.origin_s is None or not self._arrivals:
            return math.inf
        return self.origin_s + self._arrivals[0][0]

    def _next_s(self, fault: Fault) -> float:
        if fired := self.fired.get(fault.id):
            end_s = self._end_s(fault) if fired.ended_s is None else math.inf
            return min(self._storm_s(fault), end_s)
        if fault.id in self._resolved:
            return self._reached.get(fault.id, math.inf)
        if fault.at_s is not None:
            return math.inf if self.origin_s is None else self.origin_s + fault.at_s
        if fault.after_step:
            return self._stepped_at_s.get(fault.after_step, math.inf) + fault.delay_s
        return self._when(fault, fault.on, fault.of) + fault.delay_s

    def _when(self, fault: Fault, moment: Moment | None, of: str | None) -> float:
        if moment == "target_notices":
            return self._noticed.get((fault.id, of), math.inf)
        return self._moments.get((moment, of), math.inf) if moment else math.inf

    def _storm_s(self, fault: Fault) -> float:
        if not fault.storm or fault.id in self._stormed:
            return math.inf
        return self._when(fault, "first_symptom", fault.id)

    def _end_s(self, fault: Fault) -> float:
        lasts_s = math.inf if fault.for_s is None else fault.for_s
        if isinstance(fault, ReporterCrash) and fault.for_s is None and not fault.until:
            lasts_s = AGENT_RESTART_S
        until: Trigger | None = fault.until
        sooner_s = self._when(fault, until.on, until.of) + until.delay_s if until else math.inf
        return min(self.fired[fault.id].at_s + lasts_s, sooner_s)

    def _advance(self, fault: Fault, now_s: float) -> Change:
        armed = fault.id in self._resolved
        change = self._resolved[fault.id] = self._resolve(fault)
        stage: Literal["arm", "begin", "end", "storm"]
        if fired := self.fired.get(fault.id):
            if self._storm_s(fault) <= now_s:
                self._stormed.add(fault.id)
                stage = "storm"
            else:
                fired.ended_s, stage = now_s, "end"
            return Change(fault.id, stage, change.targets, change.sides, fired.epoch)
        stage = "arm" if fault.step_phase and not armed else "begin"
        if stage == "begin":
            at_s = self._moments["injected", fault.id] = self._reached.get(fault.id, now_s)
            served = self._replicas_of(change.targets)
            self.fired[fault.id] = Course(change.targets, at_s, self._epoch, served)
        return Change(fault.id, stage, change.targets, change.sides, self._epoch)

    def _replicas_of(self, hosts: Sequence[str]) -> frozenset[int]:
        wanted = set(hosts)
        places = (place for place, host in enumerate(self._holders) if host in wanted)
        return frozenset().union(*map(self._topology.replicas_at, places))

    def _resolve(self, fault: Fault) -> Change:
        if fault.id in self._resolved and not is_job_wide(fault):
            return self._resolved[fault.id]
        if isinstance(fault, CoordPartition):
            sides = self._coordinators(fault.sides)
            return Change(fault.id, "begin", sum(sides, ()), sides)
        roles = [word for word in fault.target if targets.names_coordinators(word, fault)]
        hosts = [host for word in fault.target if word not in roles for host in self._hosts(word)]
        chosen = dict.fromkeys([*hosts, *self._coordinators([roles])[0]])
        return Change(fault.id, "begin", tuple(name for name in chosen if name))

    def _coordinators(self, sides: list[list[str]]) -> tuple[tuple[str, ...], ...]:
        troubled = {
            name for fired in self.fired.values() if fired.ended_s is None for name in fired.targets
        }
        live = self._stage.live_coordinators()
        return targets.coordinators(sides, self.scenario.coordinators, live, troubled)

    def _hosts(self, word: str) -> list[str]:
        if word == "all":
            return self._present
        role, _, first_holder = word.rpartition(":")
        hosts = targets.hosts(first_holder, self.scenario.racks)
        if not role:
            return [host for host in hosts if host in self._present]
        place = self._topology.job.hosts.index(hosts[0])
        if role == "holder":
            return [self._holders[place]]
        return [self._stage.donor(place) or self._lowest_healthy_twin(place)]

    def _lowest_healthy_twin(self, place: int) -> str:
        topology = self._topology
        twins = topology.twins(topology.ranks_at(place)[0])
        twins.sort(key=lambda twin: topology.replica(twin) in self._away)
        return self._holders[topology.place(twins[0])] if twins else ""
