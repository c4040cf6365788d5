"""Rules for waiting that ends inside an operation, or nowhere.

All but `mismatch` are rules of last resort. A crash elsewhere can leave a healthy rank stuck
in an operation that its peers completed, so they apply only when nothing else can be the cause.
"""

from collections import Counter
from collections.abc import Sequence

from firstfault.attribution.case import Case, Claim, Lead, name_hosts, name_op, name_ranks
from firstfault.attribution.graph import Node
from firstfault.attribution.network import paths_answer
from firstfault.attribution.twins import has_stopped
from firstfault.attribution.verdict import Link
from firstfault.evidence.positions import Position

MAX_ASKED_HOSTS = 128  # when more have not reported, their reports are merely late
MAX_CYCLE_HOSTS = 8  # a larger cycle says nothing about any one host
MAX_AMBIGUOUS_HOSTS = 16  # nor does a larger operation, and none is set aside for it
LOST = ("crashed", "failed", "terminated")  # an unchanged script cannot go on without such a rank
PATIENCE_TIMEOUTS = 3  # how long the job may be stuck before it is given up on without a root
MAX_WAIT_S = 55.0  # but operators hear of it within a minute


def mismatch(case: Case) -> None:
    """Members that entered different operations will never finish. The odd one out is at fault."""
    facts = case.facts
    for node in case.graph.nodes:
        if not node.mixed or ">" in node.op.channel:
            continue
        usual, count = Counter(w.pending[0].name for w in node.waiters).most_common(1)[0]
        majority = 2 * count > len(node.members)
        if node.blockers and not majority:
            case.leads.append(Lead(case.hosts_in(node), "they entered different operations"))
            continue
        majority = majority and not _is_in_doubt(case, node, usual)
        odd = [w for w in node.waiters if not majority or w.pending[0].name != usual]
        ranks = [waiter.rank for waiter in odd]
        hosts = facts.hosts(ranks)
        if not case.blamed.isdisjoint(hosts):
            continue
        decided = majority or len(hosts) == 1
        case.claim(
            Claim(
                rule="mismatch",
                outcome="attributed" if decided else "ambiguous",
                summary=f"{name_ranks(ranks)} on {name_hosts(hosts)} entered a different "
                f"operation from {f'its peers ({usual})' if majority else 'each other'}",
                hosts=hosts,
                ranks=tuple(ranks),
                links=[_entered(case, waiter, "entered") for waiter in odd[:2]],
                sinks=[node],
                check="" if decided else "No majority says which is right. Compare their code.",
            )
        )


def _is_in_doubt(case: Case, node: Node, usual: str) -> bool:
    """Two faults can outvote a sound member, so a bare majority must not look like the faulty side.

    It does if its operation is new to it, and either the others' is not, or it is all one host.
    """
    most = [w for w in node.waiters if w.pending[0].name == usual]
    if 2 * len(most) > len(node.members) + 1 or any(waiter.familiar for waiter in most):
        return False
    one_host = len(case.facts.hosts(waiter.rank for waiter in most)) == 1
    return one_host or any(waiter.familiar for waiter in node.waiters)


def missing_reports(case: Case) -> None:
    """A rank that others wait on and that has not reported may be the cause of anything."""
    facts = case.facts
    ranks = set() if case.claims else case.graph.unknown_ends()
    if not ranks:
        return
    hosts = facts.hosts(ranks)
    if len(hosts) <= MAX_ASKED_HOSTS:
        awaiting = [node for node in case.graph.nodes if not ranks.isdisjoint(node.blockers)]
        if all(facts.overdue(waiter) for node in awaiting for waiter in node.waiters):
            case.want_report.update(hosts)
            case.want_ages.update(hosts if case.timed_out else ())
    suspected = {host for lead in case.leads for host in lead.hosts}
    if unheard := [host for host in hosts if host in facts.silences and host not in suspected]:
        case.leads.append(Lead((), f"no agent reports the ranks on {name_hosts(unheard)}"))
    elif not case.leads:
        case.leads.append(Lead((), f"{name_hosts(hosts)} may still be moving"))


def stuck_in_operation(case: Case) -> None:
    """Every member reached the operation, the network is sound, and some did not finish."""
    facts = case.facts
    if not case.unexplained:
        return
    gave_up = [w for sink in case.graph.sinks for w in sink.waiters if w.state == "failed"]
    if gave_up and not facts.bundle.final:
        _gave_up(case, gave_up)
        return
    for sink in case.graph.sinks:
        stuck = facts.hosts(waiter.rank for waiter in sink.waiters)
        if not case.blamed.isdisjoint(stuck):
            continue
        peers = [facts.positions[rank] for rank in sink.finished]
        peers_held = all(peer and facts.held(peer) for peer in peers)
        paths_sound = peers_held and all(paths_answer(case, host) for host in stuck)
        if paths_sound and all(map(facts.overdue, sink.waiters)):
            case.claim(stuck_claim(case, sink, stuck))
        else:
            alone = paths_sound and len(stuck) == 1
            case.want_ages.update(stuck if alone else ())
            local = alone and all(has_stopped(case, waiter) for waiter in sink.waiters)
            case.leads.append(Lead(stuck, f"stuck in {name_op(sink.op)}", local))


def wait_cycle(case: Case) -> None:
    """Ranks wait on each other. One that is alone in its operation took a wrong turn."""
    facts = case.facts
    cycle = case.graph.cycles() if case.unexplained else []
    waiters = [waiter for node in cycle for waiter in node.waiters]
    if not waiters or not all(map(facts.overdue, waiters)):
        return
    outnumbered = [
        w for node in cycle if len(node.waiters) < len(node.blockers) for w in node.waiters
    ]
    decided = len(facts.hosts(waiter.rank for waiter in outnumbered)) == 1
    named = outnumbered if decided else waiters
    ranks = sorted(waiter.rank for waiter in named)
    hosts = facts.hosts(ranks)
    few = len(hosts) <= MAX_CYCLE_HOSTS
    case.claim(
        Claim(
            rule="wait_cycle",
            outcome="attributed" if len(hosts) == 1 else "ambiguous" if few else "unattributed",
            summary=f"{name_ranks(ranks)} on {name_hosts(hosts)} entered operations out of order",
            hosts=hosts if few else (),
            ranks=tuple(ranks) if few else (),
            links=[_entered(case, waiter, "waits in") for waiter in named[:3]],
            check="" if len(hosts) == 1 else "They wait on each other. Compare their call order.",
        )
    )


def dead_ends(case: Case) -> None:
    """Leads that only other trouble could still have cleared up, when there is none."""
    claims = [lead.last_resort for lead in case.leads]
    if claims and claims[0] and all(claims) and not case.claims:
        case.claim(claims[0])


def no_root(case: Case) -> None:
    """The job has been stuck for several time-outs, and the evidence has not settled."""
    facts, timing = case.facts, case.facts.timing
    stalled_s = facts.bundle.stalled_s
    if case.claims or not stalled_s or case.graph.is_winding_down():
        return
    waiters = (waiter for node in case.graph.nodes for waiter in node.unordered)
    timeout_s = min(map(facts.timeout_s, waiters), default=timing.collective_timeout_s)
    patience_s = PATIENCE_TIMEOUTS * timeout_s + timing.step_s
    # Operators have an answer already if a root is named, though its evidence may be out of sight.
    answered = facts.recovering or any(ruled.hosts for ruled in facts.bundle.ruled)
    if stalled_s < (patience_s if answered else min(patience_s, MAX_WAIT_S)):
        return
    lost_a_rank = not facts.job.elastic and any(p and p.state in LOST for p in facts.unordered)
    open_leads = "; ".join(
        f"{name_hosts(lead.hosts)}: {lead.because}" if lead.hosts else lead.because
        for lead in case.leads[:3]
    )
    case.claim(
        Claim(
            rule="no_root",
            outcome="unattributed",
            summary="the job is stuck, and the evidence points at no host",
            trouble="stalled",
            links=[Link("record", e.host, e.text, (e.id,)) for e in facts.faults[:1]],
            may_resume=not (case.timed_out or lost_a_rank) and stalled_s < patience_s,
            check=f"Still open: {open_leads}."
            if open_leads
            else "No rank reports what it waits on.",
        )
    )


def _gave_up(case: Case, failed: Sequence[Position]) -> None:
    hosts = case.facts.hosts(position.rank for position in failed)
    paths_sound = all(paths_answer(case, host) for host in hosts)
    if not (paths_sound and any(map(case.facts.overdue, failed))):
        case.leads.append(Lead((), "ranks gave up on an operation that every member reached"))
        return
    case.claim(
        Claim(
            rule="gave_up",
            trouble="passed",
            outcome="unattributed",
            summary="ranks gave up on an operation, and whatever delayed it has passed",
            links=[_entered(case, waiter, "gave up on") for waiter in failed[:2]],
            check="Check for disturbances that together outlasted the job's time-out.",
        )
    )


def stuck_claim(case: Case, sink: Node, hosts: tuple[str, ...]) -> Claim:
    facts = case.facts
    ranks = [waiter.rank for waiter in sink.waiters]
    links = [_entered(case, sink.waiters[0], "never finished")]
    if sink.finished:
        peer = facts.host(sink.finished[0])
        text = f"rank {sink.finished[0]} on {peer} completed it"
        links.append(Link("twin", peer, text, facts.cite(peer), sink.finished[0], sink.op))
    how = "which its peers completed" if sink.finished else "which every member entered"
    few = len(hosts) <= MAX_AMBIGUOUS_HOSTS
    return Claim(
        rule="stuck_in_operation",
        trouble="stuck" if few else "stalled",
        outcome="attributed" if len(hosts) == 1 else "ambiguous" if few else "unattributed",
        summary=f"{name_ranks(ranks)} on {name_hosts(hosts)} never finished "
        f"{name_op(sink.op)}, {how}",
        hosts=hosts if few else (),
        ranks=tuple(ranks) if few else (),
        links=links,
        sinks=[sink] if few else (),
        may_resume=facts.may_resume(sink.waiters),
        check="" if len(hosts) == 1 else "No port or probe singles one out. Test their GPUs.",
    )


def _entered(case: Case, waiter: Position, verb: str) -> Link:
    host, op = case.facts.host(waiter.rank), waiter.pending[0]
    text = f"rank {waiter.rank} on {host} {verb} {name_op(op)}"
    return Link("absence", host, text, case.facts.cite(host), waiter.rank, op)
