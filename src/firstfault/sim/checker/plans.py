"""The promises about plans: one for each epoch, touching only dependents, and by a quorum."""

from collections import Counter
from collections.abc import Iterator
from math import inf
from zlib import crc32

from firstfault import records
from firstfault.sim import faults
from firstfault.sim.checker.planned import evicted, resized
from firstfault.sim.checker.run import Decision, Judgement, Run
from firstfault.sim.checker.verdicts import served
from firstfault.sim.history import Accepted, Chosen, Exited, Started

# A record that was chosen just before the quorum was lost may reach a client this much later.
DELIVERY_S = 1.0


def one_history(run: Run) -> Iterator[str]:
    first: dict[int, Chosen] = {}
    for chosen in run.history.of(Chosen):
        earlier = first.setdefault(chosen.slot, chosen)
        if earlier.value != chosen.value:
            yield f"{earlier.coordinator} and {chosen.coordinator} disagree on slot {chosen.slot}"
    if run.unfoldable:
        yield f"the records make no sense at {run.unfoldable}"


def one_plan_for_each_failure(run: Run) -> Iterator[str]:
    plans: dict[int, list[records.Plan]] = {}
    for value in dict.fromkeys(chosen.value for chosen in run.history.of(Chosen)):
        plan = records.plan_of(records.decode(value).record)
        if plan and plan not in plans.setdefault(plan.epoch, []):
            plans[plan.epoch].append(plan)
    for epoch, rivals in plans.items():
        if len(rivals) > 1:
            yield f"epoch {epoch} has {len(rivals)} plans"
    yield from _each_root_is_answered_once(run)


def _each_root_is_answered_once(run: Run) -> Iterator[str]:
    """A further plan is only for roots that the last one left, and leaves fewer."""
    left: dict[int, set[str]] = {}
    for _, plan in run.plans:
        closings = {each.incident: each for each in plan.closings}
        for number in plan.incidents:
            its = closings.get(number)
            rest, acted_on = (set(its.rest), {*its.aside, *its.struck}) if its else (set(), set())
            if number in left and not (rest < left[number] and acted_on <= left[number]):
                yield f"a root of verdict {number} was answered again in epoch {plan.epoch}"
            if rest & acted_on:
                yield f"epoch {plan.epoch} answers a root of verdict {number}, and leaves it too"
            left[number] = rest


def only_dependents_are_touched(run: Run) -> Iterator[str]:
    for made, plan in run.plans:
        if plan.scope == "full":
            if not plan.escalation or not plan.reason:
                yield f"the full restart of epoch {plan.epoch} has no recorded reason"
            continue
        judged = [each for each in run.judgements if each.number in plan.incidents]
        roots = set().union(*(_failed(run, each) for each in judged))
        findings = (found for each in judged for found in each.verdict.findings)
        if any(found.trouble == "raised" and not found.hosts for found in findings):
            roots |= _dead(run, made)  # an error with no root restarts what it has killed
        if isinstance(made.record, records.Evict):
            roots |= served(run, made.before, made.record.hosts)
        if plan.size:
            roots |= resized(run, made, plan)
        if plan.trigger == "eviction":
            roots |= served(run, made.before, evicted(run, made.slot))
        roots.update(made.before.parked)
        if plan.trigger == "stalled_healing":
            roots.update(made.before.healing)
        if extra := sorted(set(plan.replicas) - run.topology.closure(roots)):
            yield f"epoch {plan.epoch} restarts replicas {extra}, which depend on no root"
        for place in plan.moves:
            if run.topology.replicas_at(place).isdisjoint(plan.replicas):
                yield f"epoch {plan.epoch} moves place {place}, whose replica it does not restart"
    for view in run.views.values():
        holders = [view.holder(run.job, place) for place in range(len(run.job.hosts))]
        for host, places in Counter(filter(None, holders)).items():
            if places > 1:
                yield f"{host} holds {places} places in view {view.number}"


def no_survivor_restarts(run: Run) -> Iterator[str]:
    ordered = {plan.epoch: set(plan.replicas) for _, plan in run.plans}
    ordered[0] = set(range(run.job.dp - run.job.added))
    starts: Counter[tuple[int, int]] = Counter()
    for started in run.history.of(Started):
        generation = started.generation
        for rank in started.ranks:
            starts[rank, generation] += 1
            if run.topology.replica(rank) not in ordered.get(generation, ()):
                yield f"{started.host} started ranks in generation {generation} with no plan for it"
            elif starts[rank, generation] > 1:
                yield f"{started.host} started ranks of generation {generation} a second time"


def nothing_without_a_quorum(run: Run) -> Iterator[str]:
    """A vote for the chosen value counts if it was synced before its coordinator's trouble."""
    everyone = run.scenario.coordinators
    voted_s: dict[tuple[str, int], float] = {}
    chosen = {(each.slot, crc32(each.value)) for each in run.history.of(Chosen)}
    all_votes = sorted(run.history.of(Accepted), key=lambda vote: vote.at_s)
    for vote in all_votes:
        if (vote.slot, vote.checksum) in chosen:
            voted_s.setdefault((vote.coordinator, vote.slot), vote.at_s - run.zero_s)
    for made in run.decisions:
        votes = sum(voted_s.get((name, made.slot), inf) <= made.at_s for name in everyone)
        if all_votes and 2 * votes <= len(everyone):
            yield f"slot {made.slot} was decided with {votes} of {len(everyone)} votes on disk"
        out = {
            name
            for hit in run.faults.values()
            if isinstance(hit.fault, faults.CoordCrash | faults.CoordStall)
            and hit.at_s + DELIVERY_S < made.at_s < hit.until_s
            for name in hit.targets
            if voted_s.get((name, made.slot), inf) > hit.at_s
        }
        if 2 * len(out) >= len(everyone):
            yield f"slot {made.slot} was decided while {', '.join(sorted(out))} could not vote"
        for hit in run.faults.values():
            split = isinstance(hit.fault, faults.CoordPartition) and _is_even(hit.fault, everyone)
            if split and hit.at_s + DELIVERY_S < made.at_s < hit.until_s:
                yield f"slot {made.slot} was decided while no side had a majority"


def _failed(run: Run, judged: Judgement) -> set[int]:
    """The replicas of a verdict's hosts. A recurring error or a wait on storage has only ranks."""
    findings = (f for f in judged.verdict.findings if f.rule in ("recurring_error", "blocked"))
    ranks = (rank for found in findings for rank in found.ranks)
    return served(run, judged.before, judged.verdict.hosts) | set(map(run.topology.replica, ranks))


def _dead(run: Run, made: Decision) -> set[int]:
    """The replicas of which a process had really ended before this record."""
    exits = (each for each in run.history.of(Exited) if each.at_s - run.zero_s < made.at_s)
    ended = ((run.topology.replica(rank), each.generation) for each in exits for rank in each.ranks)
    return {replica for replica, born in ended if born == made.before.generation(replica)}


def _is_even(partition: faults.CoordPartition, everyone: tuple[str, ...]) -> bool:
    """Whether every coordinator is on a side, and no side is a majority."""
    if any("all" in side for side in partition.sides):
        return False
    named = sum(word != "rest" for side in partition.sides for word in side)
    rest = len(everyone) - named
    sizes = [len(side) + (rest - 1 if "rest" in side else 0) for side in partition.sides]
    return sum(sizes) == len(everyone) and 2 * max(sizes) <= len(everyone)
