"""Rules for a host whose agent is dead or stalled. That is neither a dead host nor an alibi.

Nobody reports its ranks, so it is named only when the other hosts' facts leave nothing else.
"""

from firstfault.attribution.case import Case, Claim, Lead, name_op
from firstfault.attribution.graph import Node
from firstfault.attribution.network import ask_members_to_probe, is_up, paths_answer
from firstfault.attribution.twins import trained_past
from firstfault.attribution.verdict import Link


def unseen_root(case: Case) -> None:
    """All waiting ends at the one host that nobody reports, over paths that are sound."""
    facts, graph = case.facts, case.graph
    if not case.unexplained or not facts.silences:
        return
    ends = graph.unknown_ends()
    hosts = facts.hosts(ends)
    if len(hosts) != 1 or hosts[0] not in facts.silences or not is_up(case, host := hosts[0]):
        return
    nearest = [n for n in graph.nodes if n.in_view and n.blockers and ends.issuperset(n.blockers)]
    for node in nearest:
        ask_members_to_probe(case, node)
    # An operation that some finished, or that all reached, is not held up by this host's absence.
    elsewhere = [node for node in nearest if node.finished] + graph.sinks + graph.cycles()
    waiters = [waiter for node in nearest for waiter in node.waiters]
    askers = facts.hosts(waiter.rank for waiter in waiters)
    overdue = [waiter for waiter in waiters if facts.overdue(waiter)]
    sound = all(paths_answer(case, asker) for asker in askers)
    if not overdue or not sound or not all(map(_was_given_up, elsewhere)):
        case.leads.append(Lead((host,), "all waiting ends there, and its agent is not heard"))
        return
    first, silence = overdue[0], facts.silences[host]
    asker = facts.host(first.rank)
    text = f"rank {first.rank} on {asker} has waited {first.still_s:.1f} s in "
    text += f"{name_op(first.pending[0])}, which every member but {host}'s has reached"
    case.claim(
        Claim(
            rule="unseen_root",
            summary=f"all waiting ends at {host}, whose agent is down",
            hosts=hosts,
            links=[
                Link("absence", host, f"{', '.join(silence.by)} do not hear {host}'s agent"),
                Link("absence", asker, text, facts.cite(asker), first.rank, first.pending[0]),
            ],
            ends=sorted(ends),
            lasted_s=first.still_s,
            may_resume=not case.timed_out,
        )
    )


def _was_given_up(node: Node) -> bool:
    """A crash resets connections, which fails operations far from it."""
    return all(waiter.state == "failed" for waiter in node.unordered)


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
