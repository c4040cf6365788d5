"""Rules for a host's own record of a failure."""

from math import inf

from firstfault.attribution.case import Case, Claim, Lead, count_hosts, name_ranks
from firstfault.attribution.facts import position_in
from firstfault.attribution.recurrence import failure_of
from firstfault.attribution.twins import compare_with_twins, trained_past
from firstfault.attribution.verdict import Link, Trouble
from firstfault.evidence.events import Event

_TROUBLE: dict[str, Trouble] = {
    "device": "broken",
    "killed": "crashed",
    "lost": "lost",
    "exception": "crashed",
}
_SUMMARY = {
    "device": "{host} logged a fatal hardware error ({kind})",
    "killed": "{ranks} on {host} {ended}",
    "lost": "{host} came back without its ranks, so it has rebooted",
    "exception": "{ranks} on {host} failed by its own error, which its twins do not share",
}
_ENDED = {
    "oom_kill": "was killed for want of memory",
    "segfault": "crashed with a segmentation fault",
    "aborted": "aborted",
    "vanished": "ended without a word",
}


def fatal_record(case: Case) -> None:
    """A dead device, or a rank that its own host ended, convicts that host at once."""
    for cause in ("device", "lost", "killed"):  # a dead GPU also kills its rank
        for event in case.open_faults:
            if event.fault and event.fault.cause == cause and event.host not in case.blamed:
                case.claim(record_claim(case, "fatal_record", event, []))


def own_exception(case: Case) -> None:
    """An exception convicts its host only if it is not what the job does at that point."""
    facts = case.facts
    raised = {
        rank: event
        for event in case.open_faults
        if event.fault and event.fault.cause == "exception"
        for rank in event.fault.ranks
        if rank in facts.ranks_on(event.host)
    }
    raisers: dict[str, set[int]] = {}
    for rank, event in raised.items():
        raisers.setdefault(_signature(event), set()).add(rank)
    job_wide: set[str] = set()
    for rank, event in raised.items():
        if event.host in case.blamed or _signature(event) in job_wide:
            continue
        alike = raisers[_signature(event)]
        position = position_in(event, rank)
        twins = compare_with_twins(case, rank, position, alike)
        overdue = any(map(facts.overdue, facts.positions_on(event.host)))
        alone = len(alike) <= facts.job.ranks_per_host and len(facts.hosts(alike)) == 1
        if twins.mostly_alike or (twins.all_blocked and not twins.ahead and not alone):
            job_wide.add(_signature(event))
            case.claim(job_wide_claim(case, event, sorted(alike)))
        elif twins.ahead or twins.as_far:
            case.claim(record_claim(case, "own_exception", event, twins.links))
        elif overdue and position and (links := trained_past(case, rank, position.step + 1)):
            # Its replica is out of the view, and the rest of that has had time to raise too.
            case.claim(record_claim(case, "own_exception", event, links))
        else:
            hopeless = twins.all_blocked and (twins.held_by_it or overdue)
            untried = _untried_claim(event, sorted(alike)) if hopeless else None
            because = f"rank {rank} raised; its twins may too"
            case.leads.append(Lead((event.host,), because, last_resort=untried))


def _signature(event: Event) -> str:
    return event.fault.signature if event.fault else ""


def record_claim(case: Case, rule: str, event: Event, links: list[Link]) -> Claim:
    facts, cause = case.facts, event.fault.cause if event.fault else "device"
    same_host = facts.faulted.get(event.host, [])
    named = {rank for each in same_host if each.fault for rank in each.fault.ranks}
    ranks = [rank for rank in facts.ranks_on(event.host) if rank in named]
    ends = _not_victims(case, event)
    summary = _SUMMARY[cause].format(
        host=event.host,
        kind=event.kind,
        ranks=name_ranks(ranks) if ranks else "a rank",
        ended=_ENDED.get(event.kind, "was killed by a signal"),
    )
    return Claim(
        rule=rule,
        summary=summary,
        hosts=(event.host,),
        ranks=tuple(ranks),
        links=[Link("record", event.host, event.text, (event.id,)), *links],
        ends=ends,
        lasted_s=0.0 if cause == "lost" else inf,  # nothing says when the host went down
        trouble=_TROUBLE[cause],
        failure=failure_of(facts, event),
    )


def _not_victims(case: Case, event: Event) -> list[int]:
    """The host's ranks that nothing else had stopped when the fault was recorded.

    A rank that had already seen a symptom, or was already blocked on someone else, passes that
    earlier trouble on. What waits on it is not this fault's to explain.
    """
    facts, ends = case.facts, []
    for rank in facts.ranks_on(event.host):
        position = position_in(event, rank)
        latest = facts.positions[rank]
        if latest is not None and (latest.state == "failed" or not facts.held(latest)):
            continue  # it still moves, or it has become a waiter itself
        if position is None:
            ends.append(rank)
        elif not position.noticed and position.state != "failed":
            node = case.graph.node_of[rank]
            settled_s = facts.timing.settled_after_s(position.usual_s)
            blocked = position.pending and position.still_s >= settled_s
            if not blocked or (node is not None and not node.blockers):
                ends.append(rank)
    return ends


def _untried_claim(event: Event, ranks: list[int]) -> Claim:
    return Claim(
        rule="untried_exception",
        trouble="raised",
        outcome="unattributed",
        summary=f"{name_ranks(ranks)} on {event.host} raised an error at a point "
        "that no twin has reached",
        links=[Link("record", event.host, event.text, (event.id,))],
        check="The error may be the job's. Check it, and what held the twins up.",
    )


def job_wide_claim(case: Case, event: Event, ranks: list[int]) -> Claim:
    hosts = case.facts.hosts(ranks)
    return Claim(
        rule="shared_exception",
        trouble="raised",
        outcome="unattributed",
        summary=f"{len(ranks):,} ranks on {count_hosts(hosts)} failed with the same error",
        links=[Link("record", event.host, event.text, (event.id,))],
        check="No host is at fault. Check the job's code, configuration and data at this step.",
    )
