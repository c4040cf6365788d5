"""Holds each verdict of a virtual run against the truth.

- Every event in its bundle is one that the named host's agent really made.
- No root is offered for a symptom that happened before each of that root's faults.
- Every link of its chain is real.
- Its bundle gives the same bytes when the events come shuffled and repeated.

That no innocent host is blamed needs no trace, so the checker holds every run to it.
"""

import random
from collections.abc import Iterator

from msgspec.structs import replace

from firstfault.attribution.rules import attribute
from firstfault.attribution.verdict import Finding, Link, to_json
from firstfault.evidence.batch import unseal
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Op
from firstfault.job import channels
from firstfault.records import Ruling
from firstfault.sim.checker.run import Judgement, Run
from firstfault.sim.checker.verdicts import causes
from firstfault.sim.history import History
from firstfault.sim.oracle.trace import Trace, Truth, Truths
from firstfault.sim.scenario import Scenario


def objections(scenario: Scenario, history: History, trace: Trace) -> Iterator[str]:
    run = Run(scenario, history)
    urgent = (batch for _, batch in trace.sealed if batch.lane == "urgent")
    made = {event.id: event for batch in urgent for event in unseal(batch)} if trace.truths else {}
    slots = [each.slot for each in run.decisions if isinstance(each.record, Ruling)]
    for judged, slot in zip(run.judgements, slots, strict=True):
        truths = [truth for at, truth in trace.truths.items() if at <= slot]
        lifts = trace.lifts.get(slot, [])
        for objection in _against(run, judged, trace, truths, lifts, made):
            yield f"verdict {judged.number} {objection}"


def _against(
    run: Run,
    judged: Judgement,
    trace: Trace,
    truths: list[Truths],
    lifts: list[Truths],
    made: dict[str, Event],
) -> Iterator[str]:
    events = judged.bundle.contents()
    for event in events.values():
        original = made.get(event.id)
        if not original or replace(original, relayed=()) != replace(event, relayed=()):
            yield f"rests on event {event.id}, which no agent made"
    for finding in judged.verdict.findings:
        yield from _cause_after_symptom(run, judged, finding, trace, events)
        for link in finding.chain:
            if missing := [cited for cited in link.events if cited not in events]:
                yield f"cites event {missing[0]}, which is not in its bundle"
            elif (flaw := _flaw(link, events, truths)) and not _gave_up_waiting(link, lifts):
                yield f"has a false link, {link.text!r}: {flaw}"
    if not _replays_in_any_order(judged, random.Random(run.scenario.seed)):
        yield "changes when its events are shuffled and repeated"


def _cause_after_symptom(
    run: Run, judged: Judgement, finding: Finding, trace: Trace, events: dict[str, Event]
) -> Iterator[str]:
    if finding.outcome != "attributed":
        return
    onsets = [trace.onsets[hit.fault.id] for hit in causes(run, judged.at_s)]
    pasts = [
        trace.past(onset.processes[host], onset.position)
        for onset in onsets
        for host in finding.hosts
        if host in onset.processes
    ]
    for name in finding.explains:
        event = events.get(name)
        if event is None:
            yield f"explains event {name}, which is not in its bundle"
            continue
        # Storm lines are not in the trace. Two ranks of a host may print one line at one time.
        prints = trace.symptoms.get((event.host, event.wall_ns, event.text), [])
        if pasts and prints and all(at < past.get(by, 0) for by, at in prints for past in pasts):
            yield f"offers {', '.join(finding.hosts)} for {name}, which happened before its fault"


def _flaw(link: Link, events: dict[str, Event], truths: list[Truths]) -> str:
    if link.kind == "record" and not any(events[name].host == link.host for name in link.events):
        return "it cites no event of that host"
    if link.kind == "waits":
        return _false_wait(link, truths)
    ran = link.rank is None or any((link.host, link.rank) in truth for truth in truths)
    return "" if ran else f"rank {link.rank} never ran on {link.host}"


def _false_wait(link: Link, truths: list[Truths]) -> str:
    """A chain may rest on evidence from an earlier view, so the wait may be in any of `truths`."""
    op, rank = link.op, link.rank
    if op is None or rank is None:
        return "it does not say who waits, or in what"
    on_rank = rank if link.on_rank is None else link.on_rank  # it may not claim to know for whom
    if not {rank, on_rank} <= set(channels.members(op.channel)):
        return "they do not share that operation"
    flaw = f"rank {rank} never entered it on {link.host}"
    for truth in truths:
        if (link.host, rank) not in truth:
            continue
        waiter, awaited = truth[link.host, rank].progress, truth.get((link.on_host or "", on_rank))
        if op in waiter.pending:
            if not awaited or not awaited.heard or awaited.progress.view != waiter.view:
                return ""
            if awaited.progress.done.get(op.channel, 0) < op.seq:
                return ""
            flaw = f"rank {on_rank} had completed it"
        elif truth is truths[-1] and _has_ended(op, on_rank, truth[link.host, rank]):
            return ""  # the wait ended while the verdict was on its way
    return flaw


def _has_ended(op: Op, on_rank: int, waiter: Truth) -> bool:
    if channels.label(op.channel) == "check":
        return on_rank in waiter.checked_by
    return waiter.progress.done.get(op.channel, 0) >= op.seq


def _gave_up_waiting(link: Link, lifts: list[Truths]) -> bool:
    """Whether the wait was real, and already given up, when a fault ended just before the verdict.

    The awaited rank may then complete the operation, though the waiter never will.
    """
    return link.kind == "waits" and any(
        (waiter := truth.get((link.host, link.rank or 0)))
        and waiter.progress.state == "failed"
        and link.op in waiter.progress.pending
        and not _false_wait(link, [truth])
        for truth in lifts
    )


def _replays_in_any_order(judged: Judgement, rng: random.Random) -> bool:
    bundle = judged.bundle
    events = [*bundle.events, *(event for event in bundle.events if rng.random() < 0.3)]
    silences = list(bundle.silences)
    rng.shuffle(events)
    rng.shuffle(silences)
    verdict = attribute(replace(bundle, events=tuple(events), silences=tuple(silences)))
    return verdict is not None and to_json(verdict) == to_json(judged.verdict)
