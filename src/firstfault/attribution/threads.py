"""A rank whose main thread has hung, while another of its threads keeps communicating.

Such a rank never holds still, and a script may depend on a thread in ways that cannot be seen. So
it is named only once the job is lost anyway: others have given up on an operation that it alone
never entered. Its thread must have kept moving meanwhile, or the main one may be waiting for that.
"""

from firstfault.attribution.case import Case, name_op, name_ranks
from firstfault.attribution.facts import Facts, waits_beyond_its_host
from firstfault.attribution.graph import Node
from firstfault.attribution.results import Draft, Need, Results
from firstfault.attribution.verdict import Link, Proof
from firstfault.evidence.positions import Position
from firstfault.job.spec import MAX_STALL_LIMIT_S


def hung_main_threads(case: Case) -> Results:
    facts = case.facts
    for node in case.graph.nodes:
        waiter = next((each for each in node.unordered if each.state == "failed"), None)
        is_one_hosts = waiter and len(facts.hosts(node.blockers)) == 1
        if is_one_hosts and not case.has_a_root(facts.circle(node.lowest)):
            yield Need(reports=facts.hosts(node.blockers))
            if draft := _hung(facts, node):
                yield draft
                return


def _hung(facts: Facts, node: Node) -> Draft | None:
    waiter = next(each for each in node.waiters if each.state == "failed")
    limit_s = min(facts.timeout_s(waiter), MAX_STALL_LIMIT_S)
    seen = (facts.positions[rank] for rank in node.blockers)
    hung = [each for each in seen if each and _has_hung(each, node, limit_s)]
    if not hung:
        return None
    ranks, host = tuple(each.rank for each in hung), facts.host(hung[0].rank)
    window_s, events = min(each.main_still_s for each in hung), facts.cite(host)
    text = f"rank {ranks[0]}'s main thread has not moved for {window_s:.1f} s, though another has"
    return Draft(
        rule="hang",
        summary=f"{name_ranks(ranks)} on {host} never entered {name_op(node.op)}",
        hosts=(host,),
        ranks=ranks,
        proof=Proof("main_stall", window_s, limit_s, events, facts.witness(waiter)),
        links=[Link("absence", host, text, events, ranks[0], node.op)],
        ends=ranks,
    )


def _has_hung(at: Position, node: Node, limit_s: float) -> bool:
    has_entered = any(op.channel == node.op.channel for op in at.pending)
    is_its_own = not waits_beyond_its_host(at)
    return at.main_still_s >= max(limit_s, 2 * at.still_s) and is_its_own and not has_entered
