"""Proof by disagreement: ranks have entered operations that can never all finish."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from itertools import islice
from operator import attrgetter

from msgspec import structs

from firstfault.attribution import overlap
from firstfault.attribution.bundle import MISMATCH, has_disagreed
from firstfault.attribution.case import Case, name_hosts, name_ranks, outcome_for
from firstfault.attribution.graph import Node
from firstfault.attribution.recurrence import unless_recurring
from firstfault.attribution.results import NOBODY, Draft, Lead, Need, Results
from firstfault.attribution.verdict import FIRST_PROVISIONAL_RULES, Proof
from firstfault.evidence.positions import Position


def mismatches(case: Case) -> Results:
    """Members entered different operations under one number. The odd one out is at fault."""
    facts = case.facts
    for node in case.graph.nodes:
        if not (node.mixed and node.is_collective):
            continue
        usual, count = Counter(w.pending[0].name for w in node.waiters).most_common(1)[0]
        unseen = [rank for rank in node.blockers if case.reach.is_blind(facts.host(rank))]
        majority = 2 * count > len(node.members) - len(unseen)
        if not majority and len(unseen) < len(node.blockers):
            yield Lead(case.hosts_in(node), "they entered different operations")
            continue
        majority = majority and not _is_in_doubt(case, node, usual)
        odd = [w for w in node.waiters if not majority or w.pending[0].name != usual]
        hosts = facts.hosts(waiter.rank for waiter in odd)
        if case.blamed.isdisjoint(hosts):
            others = f"its peers, which entered {usual}" if majority else "each other"
            what = f"entered a different operation from {others}"
            draft = _draft(case, "mismatch", what, odd, [node], majority)
            peers = islice((waiter for waiter in node.waiters if waiter not in odd), 1)
            shown = [structs.replace(case.entered(peer, "entered"), kind="twin") for peer in peers]
            yield from _draft_unless_recurring(
                case, replace(draft, links=[*draft.links, *shown]), odd
            )


def _is_in_doubt(case: Case, node: Node, usual: str) -> bool:
    """Two faults can outvote a sound member, so a bare majority must have done this before.

    A restart wipes that out, so it also serves if the odd one has already been found so.
    """
    ranks = [w.rank for w in node.waiters if w.pending[0].name != usual]
    odd = case.facts.hosts(ranks)
    if len(odd) == 1 and has_disagreed(case.facts.bundle, odd[0], ranks[0]):
        return False
    most = [w for w in node.waiters if w.pending[0].name == usual]
    is_usual = node.op.seq > 1 if case.facts.bundle.final else any(each.familiar for each in most)
    return 2 * len(most) <= len(node.members) + 1 and not is_usual


def cycles(case: Case, circle: int) -> Results:
    """Ranks wait on each other. One that is alone in its operation took a wrong turn."""
    facts = case.facts
    cycle = [node for node in case.graph.cycles if facts.circle(node.lowest) == circle]
    waiters = [waiter for node in cycle for waiter in node.waiters]
    if not waiters:
        return
    if not (all(map(facts.overdue, waiters)) and overlap.are_later(facts, waiters, ())):
        hosts, lasted_s = facts.hosts(w.rank for w in waiters), min(map(facts.lasted_s, waiters))
        yield Need(ages=hosts)
        yield Lead((), "ranks wait on each other", hosts, lasted_s)
        return
    has_a_thread = any(waiter.in_thread for waiter in waiters)
    if has_a_thread and facts.bundle.rules_version >= FIRST_PROVISIONAL_RULES:
        yield _through_a_thread(case, waiters)
        return
    outnumbered = [w for n in cycle if len(n.waiters) < len(n.blockers) for w in n.waiters]
    decided = len(facts.hosts(waiter.rank for waiter in outnumbered)) == 1 and not has_a_thread
    named = outnumbered if decided else waiters
    draft = _draft(case, "wait_cycle", "entered operations out of order", named, cycle, decided)
    yield from _draft_unless_recurring(case, draft, named)


def _through_a_thread(case: Case, waiters: Sequence[Position]) -> Draft:
    """Two threads keep no order, so this may be no cycle: a peer's thread may only be slow."""
    ranks = tuple(sorted(waiter.rank for waiter in waiters))
    shown = {waiter.in_thread: waiter for waiter in reversed(waiters)}
    return Draft(
        rule="blocked",
        trouble="blocked",
        outcome="unattributed",
        summary=f"{name_ranks(ranks)} on {name_hosts(case.facts.hosts(ranks))} wait on each "
        f"other, and rank {shown[True].rank} does so in a second thread",
        ranks=ranks,
        proof=NOBODY,
        links=[case.entered(waiter, "waits in") for waiter in shown.values()],
        may_resume=case.facts.may_resume(waiters),
        check="A main thread may have hung, or a peer's thread may be slow. Read their stacks.",
    )


def _draft_unless_recurring(case: Case, draft: Draft, odd: list[Position]) -> Results:
    """A rank that is the odd one on host after host follows its code, or was right all along."""
    if draft.outcome == "attributed" and len(draft.hosts) == 1 and not case.facts.bundle.final:
        draft = unless_recurring(case.facts, draft, min(odd, key=attrgetter("rank")), MISMATCH)
    yield draft


def _draft(
    case: Case, rule: str, what: str, odd: list[Position], nodes: Sequence[Node], decided: bool
) -> Draft:
    facts = case.facts
    ranks = tuple(sorted(waiter.rank for waiter in odd))
    hosts = facts.hosts(ranks)
    outcome = "attributed" if decided else outcome_for(hosts)
    named = outcome != "unattributed"
    sides = {w.pending[0]: facts.host(w.rank) for node in nodes for w in reversed(node.waiters)}
    events = facts.cite(*dict.fromkeys((*hosts, *sides.values())))
    return Draft(
        rule=rule,
        outcome=outcome,
        summary=f"{name_ranks(ranks)} on {name_hosts(hosts)} {what}",
        hosts=hosts if named else (),
        ranks=ranks if named else (),
        proof=Proof("disagreement", min(w.still_s for w in odd), 0.0, events) if named else NOBODY,
        links=[case.entered(waiter, "entered") for waiter in odd[:3]],
        sinks=nodes if named else (),
        check="" if outcome == "attributed" else "Nothing says which is right. Compare their code.",
    )
