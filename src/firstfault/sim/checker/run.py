"""A history, digested into the facts that the checks and outcome.json share.

Every time here is on the scenario's clock: seconds since the first committed step.
"""

import dataclasses
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Sized
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate

from msgspec.structs import replace

from firstfault import records
from firstfault.attribution import bundle
from firstfault.attribution.verdict import Verdict
from firstfault.evidence.events import Event
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.recovery.state import JobState
from firstfault.sim import history as seen
from firstfault.sim.faults import Fault
from firstfault.sim.rank import model
from firstfault.sim.scenario import Pause, Scenario


@dataclass(frozen=True)
class Injected:
    fault: Fault
    targets: tuple[str, ...]
    at_s: float
    until_s: float  # infinite for one that was never lifted


@dataclass(frozen=True)
class Paused:
    """One occurrence of a script's pause. `until_s` is the latest that it can have ended."""

    pause: Pause
    at_s: float
    until_s: float


@dataclass(frozen=True)
class Decision:
    """One ledger record, as clients first saw it."""

    slot: int
    at_s: float
    record: records.Record
    before: View


@dataclass(frozen=True)
class Judgement:
    number: int
    at_s: float
    epoch: int  # that its plan opened; without one, the epoch in which it was decided
    verdict: Verdict
    packed: bytes
    before: View

    @cached_property
    def bundle(self) -> bundle.Bundle:
        return bundle.decode(self.packed)

    @cached_property
    def events(self) -> list[Event]:
        return list(self.bundle.contents().values())


@dataclass(frozen=True)
class Step:
    """A step that at least one rank applied."""

    lineage: int
    step: int
    at_s: float
    members: tuple[int, ...]
    view: int
    batches: tuple[int, ...]  # the replicas whose batches it trained, unless the batch is global


class Run:
    def __init__(self, scenario: Scenario, history: seen.History) -> None:
        self.scenario, self.history = scenario, history
        self.job = scenario.spec()
        self.topology = Topology(self.job)
        self.zero_s = history.zero_s
        self.global_batches = (scenario.job.microbatches or 0) * self.job.seats * self.job.elastic
        lifted = {end.fault: end.at_s - self.zero_s for end in history.of(seen.Lifted)}
        self.faults = {
            fired.fault: Injected(
                scenario.fault(fired.fault),
                fired.targets,
                fired.at_s - self.zero_s,
                lifted.get(fired.fault, math.inf),
            )
            for fired in reversed(history.of(seen.Fired))  # so that the first report wins
        }
        ends = history.of(seen.Finished)
        self.virtual = bool(ends) and ends[0].mode == "virtual"
        self.state = JobState()  # after the last of `decisions`
        self.decisions: list[Decision] = []
        self.views = {0: View()}
        self.view = View()
        self._places: dict[tuple[tuple[int, str], ...], dict[str, int]] = {}
        self.unfoldable = ""  # why the records after `decisions` make no sense, if they do not
        self._fold()
        if self.view.span > self.job.dp:
            self._grow(self.view.span)

    def _grow(self, span: int) -> None:
        """The job has all its replicas from the start, and each is parked until it is added."""

        def widened(view: View) -> View:
            return replace(view, parked=(*view.parked, *range(view.span or self.job.dp, span)))

        self.views = {number: widened(view) for number, view in self.views.items()}
        self.decisions = [dataclasses.replace(d, before=widened(d.before)) for d in self.decisions]
        self.topology.grow(span)
        self.job = self.topology.job

    def sized(self, step: Step | None) -> Job:
        """As that step's view had it, which is how the next is dealt."""
        view = self.views.get(step.view) if step else None
        return self.job.at_size(view.size if view else 0)

    def _fold(self) -> None:
        first: dict[int, seen.Chosen] = {}
        for chosen in self.history.of(seen.Chosen):
            first.setdefault(chosen.slot, chosen)
        state = self.state
        while state.slot in first:
            chosen = first[state.slot]
            try:
                entry = records.decode(chosen.value)
                at_s = chosen.at_s - self.zero_s
                self.decisions.append(Decision(chosen.slot, at_s, entry.record, state.view))
                state.apply(entry)
            except (ValueError, IndexError) as error:
                self.unfoldable = f"slot {chosen.slot}: {error}"
                return
            self.view = self.views[state.view.number] = state.view

    @cached_property
    def end_s(self) -> float:
        """When ranks were last watched. Real processes take a while to wind up after that."""
        last_s = self.steps[-1].at_s if self.steps else 0.0
        ends = [end.at_s - self.zero_s for end in self.history.of(seen.Finished)]
        return max(last_s, min([*ends, self.scenario.duration_s]))

    @cached_property
    def pauses(self) -> list[Paused]:
        """Pauses that fall on one step follow one another, so each may end as late as the last."""
        found = []
        for step in self.steps:
            due = [pause for pause in self.scenario.pauses if step.step % pause.every_steps == 0]
            until_s = step.at_s + sum(pause.for_s for pause in due)
            found += [Paused(pause, step.at_s, until_s) for pause in due]
        return found

    def pauses_at(self, at_s: float) -> list[Paused]:
        """Those that had begun, and that the job had not been seen to get past."""
        return [
            paused
            for paused in self.pauses
            if paused.at_s <= at_s
            and not any(paused.until_s < step.at_s < at_s for step in self.steps)
        ]

    def places(self, view: View) -> dict[str, int]:
        """Each holder's place. It goes through every host, so it is kept for each set of moves."""
        if (moves := tuple(view.moved.items())) not in self._places:
            self._places[moves] = view.places(self.job)
        return self._places[moves]

    def noticed_s(self, event: Event, by_s: float) -> float:
        """When that event's rank had last noticed trouble in that epoch. Infinite if never."""
        times_s = (
            each.at_s - self.zero_s
            for each in self._noticed.get(event.host, ())
            if (each.rank, each.epoch) == (event.rank, event.epoch)
        )
        return max((at_s for at_s in times_s if at_s <= by_s), default=math.inf)

    @cached_property
    def _noticed(self) -> dict[str, list[seen.Noticed]]:
        by_host = defaultdict(list)
        for noticed in self.history.of(seen.Noticed):
            by_host[noticed.host].append(noticed)
        return by_host

    @cached_property
    def disturbed(self) -> set[str]:
        """Hosts whose real machine failed, outside the scenario."""
        return {host for outside in self.history.of(seen.Disturbed) for host in outside.hosts}

    @cached_property
    def admitted_s(self) -> dict[int, list[float]]:
        """When each replica was let in again."""
        times_s = defaultdict(list)
        for made in self.decisions:
            for replica in made.record.replicas if isinstance(made.record, records.Admit) else ():
                times_s[replica].append(made.at_s)
        return dict(times_s)

    def starved(self, by_s: float) -> dict[int, tuple[float, float]]:
        """For each replica, the start and end of the starvation that had begun and ends last."""
        return {
            replica: latest[begun - 1]
            for replica, (starts_s, latest) in self._starvations.items()
            if (begun := bisect_right(starts_s, by_s))
        }

    @cached_property
    def _starvations(self) -> dict[int, tuple[list[float], list[tuple[float, float]]]]:
        spans = defaultdict(list)
        for starved in self.history.of(seen.Starved):
            until_s = starved.at_s - self.zero_s
            for rank in starved.ranks:
                spans[self.topology.replica(rank)].append((until_s - starved.for_s, until_s))
        return {
            replica: ([at_s for at_s, _ in ordered], list(accumulate(ordered, _later_to_end)))
            for replica, ordered in zip(spans, map(sorted, spans.values()), strict=True)
        }

    def hosts_of(self, replica: int, view: View) -> set[str]:
        return {view.holder(self.job, place) for place in self.topology.places_of(replica)}

    @cached_property
    def plans(self) -> list[tuple[Decision, records.Plan]]:
        return [(made, plan) for made in self.decisions if (plan := records.plan_of(made.record))]

    @cached_property
    def judgements(self) -> list[Judgement]:
        epochs = {number: plan.epoch for _, plan in self.plans for number in plan.incidents}
        judged: list[Judgement] = []
        for made in self.decisions:
            if isinstance(ruling := made.record, records.Ruling):
                number = len(judged) + 1
                epoch = epochs.get(number, made.before.epoch)
                judged.append(
                    Judgement(number, made.at_s, epoch, ruling.verdict, ruling.bundle, made.before)
                )
        return judged

    @cached_property
    def recomputed(self) -> dict[tuple[int, int], list[int]]:
        """Every shard's state after each (lineage, step), from the steps' batches alone."""
        restores = {view.lineage: view.restore for view in self.views.values()}
        states: dict[tuple[int, int], list[int]] = {}
        reached: dict[int, list[int]] = {}  # by step, in any lineage so far
        for lineage, restore in sorted(restores.items()):
            if restore is None:
                states[lineage, 0] = model.initial_states(self.job)
            else:
                owner = restore.lineage  # a rollback may name a step that led to that lineage
                while (origin := restores.get(owner)) and restore.step < origin.step:
                    owner = origin.lineage
                if (owner, restore.step) in states:
                    states[lineage, restore.step] = states[owner, restore.step]
            steps = sorted((s.step, s.batches) for s in self.steps if s.lineage == lineage)
            if steps and not self.job.elastic and (resumed := steps[0][0] - 1) in reached:
                # An unchanged script resumes from a checkpoint of its own, which no record names.
                states[lineage, resumed] = reached[resumed]
            for step, batches in steps:
                if before := states.get((lineage, step - 1)):
                    states[lineage, step] = reached[step] = self._next(before, step - 1, batches)
        return states

    def _next(self, states: list[int], step: int, batches: tuple[int, ...]) -> list[int]:
        if self.global_batches:
            return model.reference_global_step(self.job, states, step, self.global_batches)
        return model.reference_step(self.job, states, step, batches)

    def strength(self, members: Sized, step: Step | None = None) -> int:
        """How many replicas, up to the seats that the job has at that step, or in the end."""
        seats = (self.sized(step) if step else self.job.at_size(self.view.size)).seats
        return min(len(members), seats)

    def dropped(self, steps: Iterable[Step]) -> int:
        return sum(self.sized(step).seats - self.strength(step.members, step) for step in steps)

    def batches_in(self, step: Step) -> int:
        """Or microbatches, if the scenario counts those. Right states are the proof of it."""
        return self.global_batches or len(step.batches) * (self.scenario.job.microbatches or 1)

    @cached_property
    def steps(self) -> list[Step]:
        """In the order in which they were first applied."""
        steps: dict[tuple[int, int], Step] = {}
        for applied in self.history.of(seen.Applied):
            key = applied.lineage, applied.step
            if key not in steps:
                at_s, members = applied.at_s - self.zero_s, applied.members
                batches = members if applied.batches is None else applied.batches
                steps[key] = Step(*key, at_s, members, applied.view, batches)
        return list(steps.values())

    @cached_property
    def restarts(self) -> dict[int, int]:
        """How often each replica's processes were seen to start again under partial plans."""
        full = {0, *(plan.epoch for _, plan in self.plans if plan.scope == "full")}
        generations: dict[int, set[int]] = defaultdict(set)
        for started in self.history.of(seen.Started):
            if started.generation not in full:
                for rank in started.ranks:
                    generations[self.topology.replica(rank)].add(started.generation)
        return {replica: len(generations[replica]) for replica in sorted(generations)}

    @cached_property
    def holders(self) -> dict[int, str]:
        """Each rank that has a live process of its current generation at the end, and where."""
        gone = {
            (exited.host, rank, exited.generation)
            for exited in self.history.of(seen.Exited)
            for rank in exited.ranks
        }
        return {
            rank: started.host
            for started in self.history.of(seen.Started)
            for rank in started.ranks
            if started.generation == self.view.generation(self.topology.replica(rank))
            and (started.host, rank, started.generation) not in gone
        }

    @cached_property
    def final_replicas(self) -> list[int]:
        """Those that took part in the last step, and still have every process that did."""
        steps = [step for step in self.steps if step.lineage == self.view.lineage]
        members = max(steps, key=lambda step: step.step).members if steps else ()
        return [
            replica
            for replica in members
            if self.view.trains(replica)
            and all(rank in self.holders for rank in self.topology.ranks_of(replica))
        ]

    @cached_property
    def acknowledged(self) -> set[seen.Receipt]:
        return {batch for acked in self.history.of(seen.Acked) for batch in acked.batches}

    @cached_property
    def lost(self) -> set[seen.Receipt]:
        stores = self.history.of(seen.ReadBack)
        return self.acknowledged.difference(*(store.batches for store in stores))

    @cached_property
    def printed(self) -> int:
        return sum(offered.lines for offered in self.history.of(seen.Offered))

    @cached_property
    def acknowledged_events(self) -> int:
        return count(self.acknowledged)

    @cached_property
    def offered(self) -> int:
        """Events that hosts produced. A line that an agent never got to read still counts."""
        spooled = sum(spooled.events for spooled in self.history.of(seen.Spooled))
        return max(spooled, self.printed, self.acknowledged_events)


def _later_to_end(one: tuple[float, float], other: tuple[float, float]) -> tuple[float, float]:
    return other if other[1] > one[1] else one


def count(batches: set[seen.Receipt]) -> int:
    return sum(batch.count for batch in batches)
