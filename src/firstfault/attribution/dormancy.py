"""A rank that has hung within an allowance that its script did not declare, or beside a thread.

The library allows a start-up, a warm-up or an export minutes, and the lines after a loop a day. A
rank that works may take that long. One that the kernel has not run for the stall limit is named, if
it alone is so and a twin has got further. The allowance still puts off its plan.
"""

from firstfault.attribution.case import Case, name_ranks
from firstfault.attribution.results import Draft, Results
from firstfault.attribution.verdict import Link, Proof
from firstfault.evidence.positions import Position
from firstfault.job import channels
from firstfault.job.spec import MAX_STALL_LIMIT_S


def dormant_ranks(case: Case) -> Results:
    facts, controls = case.facts, case.controls
    ranks = sorted(each.rank for each in facts.unordered if each and each.dormant)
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
