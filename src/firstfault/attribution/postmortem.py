"""How evidence that was collected after the job died is judged.

Records, deaths, stalls and disagreements are found by the live rules. A live job would also ask
questions, which nobody now can, and this file finds the same shapes of proof without them. The
ranks' own link errors take the place of probes, a log that stops takes that of lost heartbeats, and
a rank with no last words is named only when nothing else can be the cause. Every draft carries a
certificate for the verifier.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import replace

from firstfault.attribution import disagreements, elimination, records, stalls
from firstfault.attribution.bundle import UNTIMED_S
from firstfault.attribution.case import (
    MAX_AMBIGUOUS_HOSTS,
    Case,
    Rule,
    count_hosts,
    name_hosts,
    name_op,
    name_ranks,
    outcome_for,
)
from firstfault.attribution.facts import TRAINING
from firstfault.attribution.reach import WITNESSES_NEEDED
from firstfault.attribution.results import NOBODY, Draft, Results
from firstfault.attribution.verdict import Link, Proof, Witness
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Op
from firstfault.job import channels

# One member can finish these before another has begun.
_ONE_SIDED = frozenset(("broadcast", "reduce", "gather", "scatter", "coalesced", "operation"))
_UNNAMED_WAITS = frozenset(("operation", "shutdown"))  # in whatever it may have been
_ROLL_CALLS = ("peer_lost", "stall_warning")
_GAPS = ("missing", "stops", "unread", "unexplained")
_COLLECT = "Collect the missing logs, or Flight Recorder dumps."
_FIND_CAUSE = "Read its last lines. If it had waited, dumps would show for whom."
_CHECK_PATHS = "Check their GPUs and the paths between them, and compare their code."
_CHECK_SHARED = "Nothing singles out a host. Check the job's code, configuration, data and storage."
ALIKE, UNALIKE = "alike", "unalike"  # the signatures of errors that came together on several hosts


def needs_every_member(name: str) -> bool:
    """Whether one member's completing this collective proves that all of them took part."""
    return name.strip("_").removesuffix("_oop") not in _ONE_SIDED


def deaths(case: Case) -> Results:
    """As in a live job, but errors that may share a cause convict no host."""
    together = [event for event in case.open_faults if _came_with_others(event)]
    case.open_faults = [event for event in case.open_faults if not _came_with_others(event)]
    yield from records.deaths(case)
    if together:
        yield _failed_together(case, together)
    case.drafts[:] = [
        replace(draft, check=_CHECK_SHARED) if draft.rule == "shared_exception" else draft
        for draft in case.drafts
    ]


def _came_with_others(event: Event) -> bool:
    return event.fault is not None and event.fault.signature in (ALIKE, UNALIKE)


def _failed_together(case: Case, events: list[Event]) -> Draft:
    firsts = {event.host: event for event in reversed(events)}
    hosts = tuple(sorted(firsts))
    links = [Link("record", e.host, e.text, (e.id,)) for e in map(firsts.__getitem__, hosts[:3])]
    alike = any(event.fault and event.fault.signature == ALIKE for event in events)
    few = len(hosts) <= min(MAX_AMBIGUOUS_HOSTS, len(case.facts.job.hosts) // 2)
    if alike or not few:
        ranks = {rank for event in events if event.fault for rank in event.fault.ranks}
        who = f"{len(ranks):,} ranks" if len(ranks) >= len(hosts) > 1 else "several ranks"
        where = f" on {count_hosts(hosts)}" if len(hosts) > 1 else ""
        how = "with the same error" if alike else "together, by errors of their own"
        return Draft(
            rule="shared_exception",
            trouble="raised",
            outcome="unattributed",
            summary=f"{who}{where} failed {how}",
            proof=NOBODY,
            links=links,
        )
    return Draft(
        rule="failed_together",
        trouble="raised",
        outcome="ambiguous",
        summary=f"{name_hosts(hosts)} failed together, by errors that may have one cause",
        hosts=hosts,
        proof=Proof("record", events=tuple(firsts[host].id for host in hosts)),
        links=links,
        check="Compare their errors, and check what they share before the hosts themselves.",
    )


def silent_host(case: Case) -> Results:
    """Its logs stop at the last step, and others waited for it until they gave up."""
    facts = case.facts
    awaited = [
        host
        for host in facts.silences
        if host not in case.blamed and not case.graph.blocking.isdisjoint(facts.ranks_on(host))
    ]
    accused = {
        e.peer for e in _link_errors(case) if e.peer and case.blamed.isdisjoint((e.host, e.peer))
    }
    # If paths failed and none leads to it, a cut log is likelier than a second fault.
    if not awaited or _is_shared(case) or (accused and accused.isdisjoint(facts.silences)):
        return
    # Only the nearest stage waits on a host, so hosts that stopped together share the verdict.
    hosts = tuple(host for host in facts.silences if host not in case.blamed)
    # Unless peers failed to reach only some. That comes early, so the rest may still have waited.
    is_mixed = 0 < len(accused.intersection(hosts)) < len(hosts)
    hosts = tuple(sorted(hosts, key=lambda host: host not in accused))
    ranks = [rank for host in hosts for rank in facts.ranks_on(host)]
    text = f"the logs of {name_hosts(hosts)} stop at the last step, with no error and no exit"
    yield Draft(
        rule="silent_host",
        outcome="ambiguous" if is_mixed else "attributed",
        check=f"Test {hosts[0]} first, which its peers failed to reach." if is_mixed else "",
        summary=f"{name_hosts(hosts)} went silent",
        hosts=hosts,
        links=[Link("absence", hosts[0], text, facts.cite(hosts[0]))],
        proof=Proof("unseen_stall", waiter=_waiter(case, ranks)),
        ends=ranks,
    )


def left_behind(case: Case) -> Results:
    """A peer completed an operation that this rank has pending, so its device stopped.

    Nobody need be waiting on it yet: its CPU may have enqueued all that the others have.
    """
    facts = case.facts
    completed: dict[str, tuple[int, int]] = {}  # channel -> the highest seq done, and by whom
    for position in filter(None, facts.positions):
        for channel, seq in position.done.items():
            if channel not in completed or seq > completed[channel][0]:
                completed[channel] = seq, position.rank
    dead = {host for draft in case.drafts if draft.rule != "hang" for host in draft.hosts}
    if _link_errors(case):
        return  # a path that fails half-way through an operation leaves healthy members behind
    for node in case.graph.nodes:
        behind = {
            waiter.rank: op
            for waiter in node.waiters
            for op in reversed(waiter.pending)
            if 0 < op.seq <= completed.get(op.channel, (0, 0))[0] and needs_every_member(op.name)
        }
        # So does a member that dies half-way.
        if behind and dead.isdisjoint(case.hosts_in(node)):
            op = next(iter(behind.values()))
            yield _left_behind(case, sorted(behind), op, completed[op.channel][1])


def failed_link(case: Case) -> Results:
    """Either end of a failed path may be at fault, unless several hosts fail to reach one."""
    errors = _link_errors(case)
    if not errors:
        return
    paths = {(event.host, event.peer or event.host): event for event in errors}
    accused = Counter(peer for host, peer in paths if peer != host)
    common = [host for host in accused if all(host in path for path in paths)]
    unreachable = [host for host in common if accused[host] >= WITNESSES_NEEDED]
    mutual = [path for path in paths if path[::-1] in paths and path[0] != path[1]]
    # A host that dies of its own failed path is then accused by the next one along.
    first = [path for path in paths if path[1] not in {host for host, _ in paths}]
    ends = unreachable or {host for path in mutual or first or paths for host in path}
    hosts, cited = tuple(sorted(ends)), tuple(event.id for event in paths.values())
    if unreachable:
        summary = f"{accused[hosts[0]]} hosts failed to reach {hosts[0]}"
    elif len(hosts) > 2:
        summary = f"network paths failed among {name_hosts(hosts)}"
    else:
        other = hosts[1] if len(hosts) == 2 else "a peer whose address no log ties to a host"
        summary = f"the path between {hosts[0]} and {other} failed"
    yield from _draft_unless_it_gave_up(
        case,
        Draft(
            rule="unreachable_host" if unreachable else "dead_path",
            outcome="attributed" if unreachable else "ambiguous",
            summary=summary,
            hosts=hosts,
            proof=Proof("unreachable" if unreachable else "path", events=cited),
            links=[Link("record", e.host, e.text, (e.id,)) for e in list(paths.values())[:3]],
            ends=[rank for host in hosts for rank in case.facts.ranks_on(host)],
            check="" if unreachable else "No end logs a fault. Check the cables and switches.",
        ),
    )


def lost_peer(case: Case) -> Results:
    """Several hosts first lost their connections to one, which itself noticed nothing."""
    symptoms = case.facts.symptoms
    noticed = {event.host for event in symptoms}
    losses = [event for event in symptoms if event.peer and event.peer not in noticed]
    witnesses = {event.host for event in losses}
    # A framework's own coordinator needs no second witness.
    enough = len(witnesses) >= WITNESSES_NEEDED or any(e.kind in _ROLL_CALLS for e in losses)
    hosts = tuple(sorted({event.peer for event in losses}))
    if not enough or len(hosts) > 1:
        return
    gaps = [e for e in _gaps(case).values() if e.host == hosts[0] and e.kind == "unread"]
    if gaps:  # it may have given up on another, and said so
        return
    awaited = sorted(case.graph.blocking.intersection(case.facts.ranks_on(hosts[0])))
    stopped = {each.rank for each in case.facts.positions_on(hosts[0]) if each.pending}
    yield from _draft_unless_it_gave_up(
        case,
        Draft(
            rule="lost_peer",
            summary=f"its peers lost {hosts[0]}, which logged no trouble of its own",
            hosts=hosts,
            ranks=tuple(rank for rank in awaited if rank not in stopped),
            proof=Proof("unseen_stall", events=tuple(event.id for event in losses[:3])),
            links=[Link("record", event.host, event.text, (event.id,)) for event in losses[:3]],
            ends=case.facts.ranks_on(hosts[0]),
        ),
    )


def _draft_unless_it_gave_up(case: Case, draft: Draft) -> Results:
    """Peers lose the first host to give up a wait, just as they lose a broken one."""
    gaps = [e for e in _gaps(case).values() if e.host in draft.hosts and e.kind == "unexplained"]
    if gaps and draft.outcome == "attributed":
        link = Link("absence", gaps[0].host, gaps[0].text, (gaps[0].id,))
        draft = replace(draft, outcome="ambiguous", links=[*draft.links, link], check=_FIND_CAUSE)
    yield draft


def no_last_words(case: Case) -> Results:
    """All waiting ends at ranks that left no word of how they ended, or no file at all."""
    facts = case.facts
    ranks = [
        rank
        for rank in sorted(case.graph.blocking)
        if (position := facts.positions[rank]) is None
        or (position.state == "failed" and not position.pending)
    ]
    if not ranks:
        return
    # When one rank gives up, its launcher stops the others on that host before they can speak.
    gave_up = {event.host for event in facts.symptoms}
    ranks = [rank for rank in ranks if facts.host(rank) not in gave_up] or ranks
    hosts, leads = facts.hosts(ranks), _leads(case)
    candidates = tuple(dict.fromkeys((*hosts, *leads)))
    outcome = "unattributed" if 1 < len(hosts) == len(facts.job.hosts) else outcome_for(candidates)
    if 2 * sum(facts.positions[rank] is None for rank in ranks) >= facts.job.ranks:
        outcome = "ambiguous" if len(hosts) == 1 else "unattributed"  # few files were collected
    gaps = [gap for gap in map(_gaps(case).get, ranks) if gap]
    if len(gaps) == len(ranks):  # nothing shows that they did not wait like the rest
        if all(gap.kind == "unread" for gap in gaps):
            yield _unread(ranks, gaps[0])
            return
        outcome = "ambiguous" if outcome == "attributed" else outcome
    named = outcome != "unattributed"
    check = _FIND_CAUSE if any(gap.kind == "unexplained" for gap in gaps) else _COLLECT
    proof = Proof("unseen_stall", events=_cited(leads.values()), waiter=_waiter(case, ranks))
    text = f"rank {ranks[0]} shows no error and no pending operation"
    if len(gaps) == len(ranks):
        text = gaps[0].text
    elif facts.positions[ranks[0]] is None:
        text = f"rank {ranks[0]} left no log or dump"
    yield Draft(
        rule="no_last_words",
        outcome=outcome,
        summary=f"all waiting ends at {name_ranks(ranks)} on {name_hosts(hosts)}",
        hosts=candidates if named else (),
        ranks=tuple(ranks) if named else (),
        proof=proof if named else NOBODY,
        links=[
            Link("absence", hosts[0], text, facts.cite(hosts[0]), ranks[0]),
            *leads.values(),
        ],
        ends=ranks if named else (),
        check="" if outcome == "attributed" else check,
    )


def unproven_record(case: Case) -> Results:
    """Nothing else explains the failure, but nothing ties these records to it either."""
    leads = _leads(case)
    if not 0 < len(leads) <= MAX_AMBIGUOUS_HOSTS:
        return
    yield Draft(
        rule="unproven_record",
        outcome="ambiguous",
        summary=f"{name_hosts(tuple(leads))} logged an error that may not be the cause",
        hosts=tuple(leads),
        ranks=tuple(sorted({link.rank for link in leads.values() if link.rank is not None})),
        proof=Proof("record", events=_cited(leads.values())),
        links=list(leads.values()),
        check="Check when it happened, if the job went on after it, and if it ended a wait.",
    )


def stuck_in_operation(case: Case) -> Results:
    """As in a live job, except that a list of every host, or of very many, names nobody."""
    hosts = {case.facts.host(waiter.rank) for sink in case.graph.sinks for waiter in sink.waiters}
    everyone = len(hosts) == len(case.facts.job.hosts)
    if len(hosts) <= MAX_AMBIGUOUS_HOSTS and not everyone:
        yield from elimination.inside_operations(case, TRAINING)


def cycles(case: Case) -> Results:
    """As in a live job, if the files name each operation. A closed connection shows no order."""
    names = {node.op.name for node in case.graph.cycles}
    if _UNNAMED_WAITS.isdisjoint(names):
        yield from disagreements.cycles(case, TRAINING)
    # A transfer that one end has finished and the other has not looks just like a wrong order.
    if "transfer" in names or names <= {"send", "recv"}:
        for at, draft in enumerate(case.drafts):
            who = name_hosts(draft.hosts) if "transfer" in names else name_ranks(draft.ranks)
            if draft.outcome == "ambiguous":
                summary = f"{who} waited on each other"
                case.drafts[at] = replace(draft, summary=summary, check=_CHECK_PATHS)


def no_root(case: Case) -> Results:
    waiting = sum(len(node.waiters) for node in case.graph.nodes)
    yield Draft(
        rule="no_root",
        outcome="unattributed",
        summary=f"{waiting:,} ranks were waiting, and the evidence points at no host"
        if waiting
        else "the files show no rank that failed by itself, and none that others waited for",
        proof=NOBODY,
        check="Check what all hosts share: the fabric, storage, the code and the scheduler.",
    )


def _is_shared(case: Case) -> bool:
    return any(draft.outcome == "unattributed" for draft in case.drafts)


def _leads(case: Case) -> dict[str, Link]:
    """For each host, a record that the files could not show to be a fault of this job."""
    return {
        e.host: Link("record", e.host, e.text, (e.id,), e.rank if e.rank >= 0 else None)
        for e in case.facts.events
        if e.role in ("hardware", "software") and e.fault is None
    }


def _gaps(case: Case) -> dict[int, Event]:
    """By rank: why the files would not hold its last words."""
    return {e.rank: e for e in case.facts.events if e.kind in _GAPS}


def _unread(ranks: list[int], gap: Event) -> Draft:
    return Draft(
        rule="no_root",
        outcome="unattributed",
        summary=f"nothing shows how {name_ranks(ranks)} ended: {gap.text}",
        proof=NOBODY,
        check="Collect its log whole and as plain text, or its dump, and analyze again.",
    )


def _link_errors(case: Case) -> list[Event]:
    return [event for event in case.facts.events if event.role == "link"]


def _left_behind(case: Case, ranks: list[int], op: Op, peer: int) -> Draft:
    facts = case.facts
    hosts, peer_host = facts.hosts(ranks), facts.host(peer)
    control = Witness(peer, facts.reports[peer_host].id)
    # Where most members are stuck, the few that finished may only have been lucky.
    few = len(ranks) <= max(2, len(channels.members(op.channel)) // 2) or len(hosts) == 1
    stuck = f"rank {ranks[0]} on {hosts[0]} never finished {name_op(op)}"
    finished = f"rank {peer} on {peer_host} completed it"
    return Draft(
        rule="stuck_in_operation",
        outcome="attributed" if few else "ambiguous",
        summary=f"{name_ranks(ranks)} on {name_hosts(hosts)} never finished {name_op(op)}, "
        "which its peers completed",
        hosts=hosts,
        ranks=tuple(ranks),
        proof=Proof("stall", UNTIMED_S, UNTIMED_S, facts.cite(*hosts), None, control),
        links=[
            Link("absence", hosts[0], stuck, facts.cite(hosts[0]), ranks[0], op),
            Link("twin", peer_host, finished, facts.cite(peer_host), peer, op),
        ],
        ends=ranks,
        check="" if few else "Test their GPUs, and the paths between them.",
    )


def _waiter(case: Case, ranks: Iterable[int]) -> Witness | None:
    waiter = next(filter(None, map(case.controls.waiter, ranks)), None)
    return case.facts.witness(waiter) if waiter else None


def _cited(leads: Iterable[Link]) -> tuple[str, ...]:
    return tuple(name for link in leads for name in link.events)


def _eliminate(case: Case) -> Results:
    """Other trouble could look like any of these, so only the first that finds a draft counts."""
    rules: tuple[Rule, ...] = (
        *(failed_link, lost_peer, no_last_words, stuck_in_operation),
        *(cycles, unproven_record, no_root),
    )
    for rule in rules:
        if not case.drafts:
            yield from rule(case)


RULES: tuple[Rule, ...] = (
    records.fatal_records,
    deaths,
    silent_host,
    stalls.idle_ranks,
    disagreements.mismatches,
    left_behind,
    _eliminate,
)
