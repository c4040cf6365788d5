"""Stalls on a host that is up, and that nobody reports. Like `elimination`, it needs open paths.

A dead or stalled agent is neither a dead host nor an alibi. Nobody saw the last move of its ranks,
so their stall is timed by those that wait on them.
"""

from collections.abc import Iterable, Iterator, Sequence
from math import inf

from firstfault.attribution.bundle import Silence
from firstfault.attribution.case import Case, name_hosts, name_op, name_ranks, outcome_for
from firstfault.attribution.controls import UNEVEN_FACTOR, has_run
from firstfault.attribution.elimination import are_unseen, owed_out_of_sight, paths_are_open
from firstfault.attribution.graph import Node
from firstfault.attribution.results import Draft, Lead, Need, Results
from firstfault.attribution.stalls import TIMED_OUT_SHARE
from firstfault.attribution.verdict import FIRST_PROVISIONAL_RULES, Link, Proof
from firstfault.evidence.positions import Position
from firstfault.job import channels
from firstfault.job.spec import MAX_STALL_LIMIT_S, SETTLED_FACTOR

# A host that nobody reports is named this long after it was last known to move, if it is late.
UNSEEN_DEADLINE_S = MAX_STALL_LIMIT_S + 7.0


def unseen_hosts(case: Case, circle: int) -> Results:
    """All waiting ends at hosts that nobody reports."""
    facts = case.facts
    nodes = owed_out_of_sight(case, circle)
    if not nodes or not are_unseen(case, case.graph.unknown_ends(circle)):
        return
    # An operation that several of them owe is explained by one that is known to be late.
    owing = {node: facts.hosts(node.blockers) for node in nodes}
    late = {host for node in nodes for host in owing[node] if _was_late(case, host, node)}
    late = late or {hosts[0] for hosts in owing.values() if len(hosts) == 1}
    nodes = [node for node in nodes if not late or not late.isdisjoint(owing[node])]
    blockers = {rank for node in nodes for rank in node.blockers}
    ends = sorted(rank for rank in blockers if not late or facts.host(rank) in late)
    hosts = facts.hosts(ends)
    if outcome_for(hosts) == "unattributed":
        return
    yield Need(probers=facts.hosts(_peers(case, ends)), targets=hosts)
    waiters = [waiter for node in nodes for waiter in node.waiters]
    askers = facts.hosts(waiter.rank for waiter in waiters)
    if any(node.waiters[0].state == "loading" and not node.is_check for node in nodes):
        yield Lead(hosts, "its agent is not heard, so its ranks may not have been started")
        return
    lost = [w for w in waiters if w.state == "failed" and len(hosts) == 1]
    overdue = [waiter for waiter in waiters if _has_waited_out(case, waiter, ends)]
    overdue = lost or list(filter(case.reach.vouches_for, overdue))
    if not lost and _may_await_data(case, nodes, ends):
        overdue = []
    if not overdue or not paths_are_open(case, hosts):
        yield Need(ages=askers[:3])
        lasted_s = max(_lasted_s(case, waiter) for waiter in waiters)
        yield Lead(hosts, "all waiting ends there, and its agent is not heard", lasted_s=lasted_s)
        return
    first, unheard = overdue[0], name_hosts(hosts)
    asker, by = facts.host(first.rank), ", ".join(facts.silences[hosts[0]].by)
    others = sorted(set(other_suspects(case, nodes, ends)).difference(hosts))
    hosts = (*hosts, *others)
    if outcome_for(hosts) == "unattributed":
        return
    text = f"rank {first.rank} on {asker} has waited {first.still_s:.1f} s in "
    text += f"{name_op(first.pending[0])}, which all have reached but ranks on {unheard}"
    yield Draft(
        rule="unseen_root",
        outcome=outcome_for(hosts),
        summary=f"all waiting ends at {unheard}, where no agent reports"
        + (f", or at {name_hosts(others)}" if others else ""),
        hosts=hosts,
        proof=Proof("unseen_stall", first.still_s, waiter=facts.witness(first)),
        links=[
            Link("absence", hosts[0], f"{by} do not hear {hosts[0]}'s agent"),
            Link("absence", asker, text, facts.cite(asker), first.rank, first.pending[0]),
        ],
        ends=() if others else ends,  # or the chain would say who waits for whom
        sinks=nodes if others else (),
        may_resume=facts.may_resume(waiters),
        check="" if len(hosts) == 1 else "Start the missing agents, and read the hosts' logs.",
    )


def _may_await_data(case: Case, nodes: Sequence[Node], ends: Sequence[int]) -> bool:
    """Whether waiting may end at an unseen first stage, and nothing shows that data has come."""
    facts, topology = case.facts, case.facts.topology
    replicas = {topology.replica(rank) for rank in ends}
    first = [r for each in replicas for r in topology.ranks_of(each) if topology.stage(r) == 0]
    if case.timed_out or not any(map(case.reach.is_unseen, facts.hosts(first))):
        return False
    beside = (facts.positions[rank] for each in replicas for rank in topology.ranks_of(each))
    step = min((at.step for at in beside if at), default=0)

    def is_control(at: Position | None) -> bool:
        return bool(at and at.pending and at.state != "loading" and has_run(at, step))

    waiters = [(node, waiter) for node in nodes for waiter in node.waiters if is_control(waiter)]
    return not (
        any(is_control(facts.positions[rank]) for rank in first)
        or any(node.is_collective or case.controls.twin_has_done_more(w) for node, w in waiters)
    )


def other_suspects(case: Case, nodes: Sequence[Node], ends: Sequence[int]) -> Iterator[str]:
    """The hosts whose fault would leave the same waits, with the unseen ranks as its victims."""
    facts, topology = case.facts, case.facts.topology
    uncorroborated = _uncorroborated(case, nodes)
    for node in () if _lost_connections(case, nodes) else nodes:
        alone = facts.hosts(waiter.rank for waiter in node.waiters)
        if len(alone) == 1 and _may_be_at_fault(case, node, node in uncorroborated):
            yield alone[0]
    if not any(facts.silences[host].idle_ranks for host in facts.hosts(ends)):
        replicas = {topology.replica(rank) for rank in ends}
        beside = facts.hosts(rank for replica in replicas for rank in topology.ranks_of(replica))
        yield from filter(case.reach.is_unseen, beside)  # they may wait on it, out of sight


def _lost_connections(case: Case, nodes: Sequence[Node]) -> bool:
    """Whether ranks gave up before any time-out. A process has ended, which no waiter explains."""
    failed = [waiter for node in nodes for waiter in node.waiters if waiter.state == "failed"]
    early = (w.failed_after_s < TIMED_OUT_SHARE * case.facts.timeout_s(w) for w in failed)
    return bool(failed) and all(early)


def _uncorroborated(case: Case, nodes: Sequence[Node]) -> Sequence[Node]:
    """The waits that one dead GPU, the waiter's own, would explain.

    Other replicas wait for whatever stops this one. Ranks that stopped alike bear each other out.
    A wait in another operation does not: the unseen rank may be held up short of it.
    """
    facts = case.facts
    first = [n for n in nodes if len(set(map(facts.topology.replica, n.members))) == 1] or nodes
    alike: dict[tuple[str, int, int], list[Node]] = {}
    for node in first:
        alike.setdefault((node.op.name, node.op.seq, node.lowest - node.blockers[0]), []).append(
            node
        )
    return [node for node, *others in alike.values() if not others and len(node.waiters) == 1]


def _may_be_at_fault(case: Case, node: Node, is_uncorroborated: bool) -> bool:
    """Whether the one host that waits in this operation may be stuck there by a dead GPU."""
    facts, waiter = case.facts, node.waiters[0]
    host = facts.host(waiter.rank)
    if node.is_collective and any(map(_may_be_astray, node.waiters)):
        return True
    if waiter.view < facts.view.regroup and host not in facts.silences:
        return True  # it was told of a view, and has not followed
    if any(host in ruled.hosts for ruled in facts.ruled):
        return True  # nothing has cleared it since
    owing = [facts.silences[each] for each in facts.hosts(node.blockers)]
    if any(_was_behind(case, silence, node) for silence in owing):
        return False
    is_current = facts.bundle.rules_version >= FIRST_PROVISIONAL_RULES
    regroups = is_current and channels.label(node.op.channel) == "regroup"  # as its view asks
    has_followed = (regroups or facts.heals(waiter.rank)) and waiter.view >= facts.view.regroup
    if is_uncorroborated and not has_followed:
        return True  # no view has shown that it is alive
    if any(silence.never_heard or silence.has_a_gap for silence in owing):
        return False  # the silence is older than its count, and may be older than the wait
    # It was stuck already while the others could be seen.
    seen_s = waiter.still_s - max(silence.unheard_s or inf for silence in owing)
    is_inside = facts.topology.replica(node.blockers[0]) == facts.topology.replica(waiter.rank)
    return (
        is_inside
        and seen_s > facts.timing.settled_after_s(waiter.usual_s) + 2 * facts.timing.settle_s
    )


def _was_behind(case: Case, silence: Silence, node: Node) -> bool:
    """Whether its last report was of a stall, short of this operation."""
    short = any(each.rank in node.blockers and not node.holds(each) for each in silence.last)
    return bool(silence.idle_ranks) or (short and any(map(case.facts.held, silence.last)))


def _was_late(case: Case, host: str, node: Node) -> bool:
    """Whether its last report showed it holding up this same wait."""
    silence = case.facts.silences[host]
    was_owed = node.longest_s >= silence.unheard_s - 2 * case.facts.timing.settle_s
    return was_owed and not set(silence.idle_ranks).isdisjoint(node.blockers)


def dropped_hosts(case: Case) -> Results:
    """A rank had stalled and been dropped when its agent went. The survivors still wait for it."""
    facts, limit_s = case.facts, case.facts.timing.stall_limit_s
    for host, silence in facts.silences.items():
        if not (silence.dropped and silence.idle_ranks and case.reach.is_unseen(host)):
            continue
        if not case.troubled.keys().isdisjoint(map(facts.circle, silence.idle_ranks)):
            continue
        if silence.idle_s < limit_s:
            yield Lead(
                (host,), "it had stalled when its agent was last heard", lasted_s=silence.idle_s
            )
            continue
        text = f"{host}'s last report showed the stall, which began {silence.idle_s:.1f} s ago"
        yield Draft(
            rule="unseen_root",
            summary=f"{name_ranks(silence.idle_ranks)} on {host} stopped, with no agent",
            hosts=(host,),
            ranks=silence.idle_ranks,
            proof=Proof("unseen_stall", silence.idle_s, limit_s),
            links=[Link("absence", host, text)],
            ends=silence.idle_ranks,
            may_resume=silence.idle_s < facts.timing.collective_timeout_s,
        )


def _peers(case: Case, ranks: Iterable[int]) -> set[int]:
    """All that these ranks may be waiting on: their replicas, and their twins."""
    topology = case.facts.topology
    replicas = {topology.replica(rank) for rank in ranks}
    peers = {peer for replica in replicas for peer in topology.ranks_of(replica)}
    return peers.union(*map(case.controls.twins, ranks))


def _has_waited_out(case: Case, waiter: Position, ends: Sequence[int]) -> bool:
    """Whether its wait, less the pauses of others that went into it, is far past the usual."""
    facts, timing = case.facts, case.facts.timing
    limit_s = timing.overdue_after_s(waiter.usual_s, waiter.timeout_s)
    if max(waiter.still_s, waiter.apart_s) - waiter.allowed_s < limit_s:
        return False
    peers = filter(None, map(facts.positions.__getitem__, _peers(case, ends)))
    ours = {facts.topology.replica(rank) for rank in ends}  # other replicas' waits were for them
    pauses_s = (_paused_s(each, facts.topology.replica(each.rank) in ours) for each in peers)
    paused_s = max(pauses_s, default=0.0) - _paused_s(waiter, with_waits=True)
    excused_s = waiter.allowed_s + max(0.0, paused_s - waiter.usual_s)
    apart_s = max(waiter.still_s, waiter.apart_s) - excused_s
    factor = SETTLED_FACTOR if case.timed_out else UNEVEN_FACTOR
    if apart_s < factor * _round_s(waiter) + timing.settle_s:
        return False  # a sound host can take so long, and nobody sees that it works
    return waiter.still_s - excused_s >= limit_s or apart_s >= max(limit_s, UNSEEN_DEADLINE_S)


def _round_s(waiter: Position) -> float:
    """How often it meets those that it waits for."""
    return waiter.apart_s - waiter.still_s + waiter.usual_s


def _lasted_s(case: Case, waiter: Position) -> float:
    """Its stall, on a clock by which a host that has yet to miss a whole round is not due."""
    due_s = SETTLED_FACTOR * _round_s(waiter) + case.facts.timing.settle_s
    early_s = max(0.0, due_s - max(waiter.still_s, waiter.apart_s))
    lasted_s = case.facts.lasted_s(waiter)
    return max(0.0, min(lasted_s, MAX_STALL_LIMIT_S - early_s)) if early_s else lasted_s


def _paused_s(position: Position, with_waits: bool) -> float:
    pauses = (pause for pause in position.pauses if pause.step == position.step)
    return max((each.lasted_s for each in pauses if with_waits or not each.waiting), default=0.0)


def _may_be_astray(waiter: Position) -> bool:
    """Whether its operation is not what it has done there before, or nothing has been done yet."""
    has_a_past = waiter.pending[0].channel in waiter.done or not waiter.step
    return has_a_past and not waiter.familiar and waiter.state != "loading"
