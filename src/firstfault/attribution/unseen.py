"""Rules for a host whose agent is dead or stalled. That is neither a dead host nor an alibi.

Nobody reports its ranks, so it is named only when the other hosts' facts leave nothing else.
"""

from dataclasses import replace

from firstfault.attribution import bundle as bundles
from firstfault.attribution.case import Case, Claim, Lead, name_hosts, name_op
from firstfault.attribution.collectives import MAX_AMBIGUOUS_HOSTS, stuck_claim
from firstfault.attribution.graph import Node
from firstfault.attribution.network import ask_members_to_probe, paths_answer
from firstfault.attribution.twins import trained_past
from firstfault.attribution.verdict import Link
from firstfault.evidence.positions import Position


def unseen_root(case: Case) -> None:
    """All waiting ends at hosts that nobody reports, over paths that are sound."""
    facts, graph = case.facts, case.graph
    if not case.unexplained or not facts.silences:
        return
    ends = graph.unknown_ends()
    hosts = facts.hosts(ends)
    if not 0 < len(hosts) <= MAX_AMBIGUOUS_HOSTS or not all(map(facts.agent_is_down, hosts)):
        return
    nearest = [n for n in graph.nodes if n.in_view and n.blockers and ends.issuperset(n.blockers)]
    if any(waiter.state == "loading" for node in nearest for waiter in node.unordered):
        return  # an agent that has had no orders has started no ranks, which is not a hang
    for node in nearest:
        ask_members_to_probe(case, node)
    # An operation that some finished, or that all reached, is not held up by this host's absence.
    elsewhere = [node for node in nearest if node.finished] + graph.sinks + graph.cycles()
    waiters = [waiter for node in nearest for waiter in node.waiters]
    askers = facts.hosts(waiter.rank for waiter in waiters)
    # A lost connection needs no more waiting, unless that may yet tell several hosts apart.
    overdue = [w for w in waiters if facts.overdue(w) or (w.state == "failed" and len(hosts) == 1)]
    sound = all(paths_answer(case, asker) for asker in askers)
    if not overdue or not sound or not all(map(_was_given_up, elsewhere)):
        case.leads.append(Lead(hosts, "all waiting ends there, and its agent is not heard"))
        return
    first, by = overdue[0], ", ".join(facts.silences[hosts[0]].by)
    asker, unheard = facts.host(first.rank), name_hosts(hosts)
    if len(askers) == 1 and any(map(_may_be_astray, waiters)):
        hosts += askers
    text = f"rank {first.rank} on {asker} has waited {first.still_s:.1f} s in "
    text += f"{name_op(first.pending[0])}, which all have reached but ranks on {unheard}"
    case.claim(
        Claim(
            rule="unseen_root",
            outcome="attributed" if len(hosts) == 1 else "ambiguous",
            summary=f"all waiting ends at {unheard}, where no agent reports",
            hosts=hosts,
            links=[
                Link("absence", hosts[0], f"{by} do not hear {hosts[0]}'s agent"),
                Link("absence", asker, text, facts.cite(asker), first.rank, first.pending[0]),
            ],
            ends=sorted(ends),
            lasted_s=first.still_s,
            may_resume=not case.timed_out,
            check="" if len(hosts) == 1 else "Start their agents, and read their logs.",
        )
    )


def _may_be_astray(waiter: Position) -> bool:
    """Whether its operation is not what it has done there before, or nothing has been done yet."""
    has_a_past = waiter.pending[0].channel in waiter.done or not (waiter.step or waiter.done)
    return has_a_past and not waiter.familiar and waiter.state != "failed"


def _was_given_up(node: Node) -> bool:
    """A crash resets connections, which fails operations far from it."""
    return all(waiter.state == "failed" for waiter in node.unordered)


def stuck_out_of_touch(case: Case) -> None:
    """A rank that sits out, and is cut off from the coordinators, may never hear of the new view.

    So its wait in the old one shows nothing, unless it alone was stuck there when it was dropped.
    """
    facts = case.facts
    relayed = facts.silences.keys() & facts.snapshots.keys()
    for host in sorted(relayed - case.blamed - facts.faulted.keys()):
        snapshot = facts.snapshots[host]
        waiting = [p for p in snapshot.positions if p.pending and facts.overdue(p)]
        if snapshot.view >= facts.view.regroup or not waiting or not facts.is_healing(host):
            continue
        spots = {(each.rank, each.generation, each.pending[0]) for each in waiting}
        for pinned in facts.bundle.pinned:
            then = Case(bundles.decode(pinned))
            for sink in then.graph.sinks:
                if {(w.rank, w.generation, w.pending[0]) for w in sink.waiters} <= spots:
                    claim = stuck_claim(then, sink, (host,))
                    case.claim(replace(claim, sinks=(), may_resume=facts.may_resume(waiting)))


def unanswered_check(case: Case) -> None:
    """With its agent dead, a hung rank still shows: it leaves a peer's check unanswered."""
    facts = case.facts
    for waiter, rank in case.graph.checks():
        asker, host = facts.host(waiter.rank), facts.host(rank)
        probe = facts.probes.get(host, {}).get(asker)
        # A refusal shows that the host is up, and that the path to it is sound.
        if not probe or probe.result != "refused" or not facts.past_limit(probe.for_s):
            continue
        unseen = host in facts.silences and host not in facts.snapshots
        if not (unseen and facts.overdue(waiter)) or host in case.blamed or host in facts.faulted:
            continue
        if twin_links := trained_past(case, rank, waiter.step + 1):
            text = f"rank {rank} has not answered rank {waiter.rank} for {probe.for_s:.1f} s, "
            text += f"though {asker} reaches its host"
            case.claim(
                Claim(
                    rule="hang",
                    summary=f"rank {rank} on {host} stopped responding, and its agent is down",
                    hosts=(host,),
                    ranks=(rank,),
                    links=[
                        Link("probe", asker, text, facts.cite(asker), on_host=host),
                        *twin_links,
                    ],
                    ends=(rank,),
                    lasted_s=waiter.still_s,
                    may_resume=facts.may_resume([waiter]),
                )
            )
