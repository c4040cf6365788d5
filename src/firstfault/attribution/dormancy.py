"""A rank that has hung within an allowance that its script did not declare, or beside a thread.

The library allows a start-up, a warm-up or an export minutes, and the lines after a loop a day. A
rank that works may take that long. One that the kernel has not run for the stall limit is named, if
it alone is so and a twin has got further. The allowance still puts off its plan. Ranks whose
storage has not answered for that long get a verdict too, which names nobody.
"""

from collections.abc import Sequence

from firstfault.attribution.case import MAX_AMBIGUOUS_HOSTS, Case, count_hosts, name_ranks
from firstfault.attribution.results import NOBODY, Draft, Results
from firstfault.attribution.verdict import Link, Proof
from firstfault.evidence.positions import SHARED_WAITS, Position
from firstfault.job import channels
from firstfault.job.spec import MAX_STALL_LIMIT_S


def dormant_ranks(case: Case) -> Results:
    facts, controls = case.facts, case.controls
    ranks = sorted(each.rank for each in facts.unordered if each and each.dormant)
    waiting = [at for rank in ranks if (at := facts.positions[rank]) and _lacks_storage(at)]
    yield from _without_storage(case, waiting)
    ranks = sorted({*ranks} - {each.rank for each in waiting})
    at = facts.positions[ranks[0]] if len(facts.hosts(ranks)) == 1 else None
    if at is None or (host := facts.host(at.rank)) in case.blamed:
        return
    controls.a_peer_may_move(at)  # which asks where they are
    is_elastic, still_s = facts.job.elastic, max(at.still_s, at.main_still_s)
    control = (controls.twin_ahead(at) if is_elastic else None) or _waiter(case, at)
    if not (control or (is_elastic and facts.bundle.has_finishes)):
        return
    how, what = ("not moved", "moving") if at.is_busy else ("neither moved nor run", "running")
    text = f"rank {at.rank} has {how} for {still_s:.1f} s, and waits on nobody"
    events, witness = facts.cite(host), facts.witness(control) if control else None
    absence = Link("absence", host, text, events, at.rank)
    yield Draft(
        rule="hang",
        trouble="starting",
        summary=f"{name_ranks(ranks)} on {host} stopped {what}, in the script's own code",
        hosts=(host,),
        ranks=tuple(ranks),
        proof=Proof("dormant", still_s, MAX_STALL_LIMIT_S, events, control=witness),
        links=[absence, case.got_past(control)] if control else [absence],
        ends=ranks,
        may_resume=is_elastic or not case.timed_out,
    )


def _lacks_storage(at: Position) -> bool:
    return at.blocked_on in SHARED_WAITS


def _without_storage(case: Case, waiting: Sequence[Position]) -> Results:
    facts, circles = case.facts, dict[int, list[Position]]()
    for at in waiting:
        circles.setdefault(facts.circle(at.rank), []).append(at)
    for circle, (first, *others) in circles.items():
        ranks, host = (first.rank, *(each.rank for each in others)), facts.host(first.rank)
        if case.has_a_root(circle):
            continue
        hosts = facts.hosts(ranks)
        text = f"rank {first.rank} waits for {first.blocked_name}, and its storage does not answer"
        yield Draft(
            rule="no_storage",
            outcome="unattributed",
            trouble="blocked",
            summary=f"ranks on {count_hosts(hosts)} cannot go on: {text}",
            ranks=ranks,
            proof=NOBODY,
            links=[Link("absence", host, text, facts.cite(host), first.rank)],
            may_resume=True,
            leads=hosts if len(hosts) <= MAX_AMBIGUOUS_HOSTS else (),
            check="Check the file system's servers, and then the hosts' paths to them.",
        )


def _waiter(case: Case, at: Position) -> Position | None:
    """One whose main thread waits for it. Its own threads may keep that rank from holding still."""
    entered = {op.channel for op in at.pending}
    for each in filter(None, case.facts.positions):
        for op in () if each.in_thread else each.pending[:1]:
            is_owed = op.channel not in entered and at.done.get(op.channel, 0) < op.seq
            is_real = channels.is_within(op.channel, case.facts.job.ranks)
            if is_owed and is_real and at.rank in channels.members(op.channel):
                return each
    return None
