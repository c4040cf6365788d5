"""A rank that has hung within an allowance that its script did not declare.

The library allows a start-up, a warm-up or an export minutes, and the lines after a loop a day. A
rank that works may take that long. One that the kernel has not run for the stall limit is named, if
it alone is so and a twin has got further. The allowance still puts off its plan.
"""

from firstfault.attribution.case import Case, name_ranks
from firstfault.attribution.results import Draft, Results
from firstfault.attribution.verdict import Link, Proof
from firstfault.job.spec import MAX_STALL_LIMIT_S


def dormant_ranks(case: Case) -> Results:
    facts, controls = case.facts, case.controls
    ranks = sorted(each.rank for each in facts.unordered if each and each.dormant)
    at = facts.positions[ranks[0]] if len(facts.hosts(ranks)) == 1 else None
    if at is None or (host := facts.host(at.rank)) in case.blamed:
        return
    controls.ask(controls.twins(at.rank))
    control = controls.twin_ahead(at) or controls.waiter(at.rank)
    if not (control or facts.bundle.has_finishes):
        return
    text = f"rank {at.rank} has neither moved nor run for {at.still_s:.1f} s, and waits on nobody"
    events, witness = facts.cite(host), facts.witness(control) if control else None
    absence = Link("absence", host, text, events, at.rank)
    yield Draft(
        rule="hang",
        trouble="starting",
        summary=f"{name_ranks(ranks)} on {host} stopped running, outside any step",
        hosts=(host,),
        ranks=tuple(ranks),
        proof=Proof("dormant", at.still_s, MAX_STALL_LIMIT_S, events, control=witness),
        links=[absence, case.got_past(control)] if control else [absence],
        ends=ranks,
        may_resume=True,
    )
