"""A *mute* host's kernel answers, and neither its agent nor a stand-in does.

All its processes may be stopped. Or only those two may be short of CPU, while its ranks train or
wait for another host. So its silence is no evidence. Only ranks that are heard can show that its
own have stopped, by waiting for them, and only while nothing else could explain that wait.

If that cannot be shown, and it keeps a replica out of the view, it is replaced without being named.
"""

from math import inf

from firstfault.attribution.case import Case, name_hosts, outcome_for
from firstfault.attribution.facts import TRAINING
from firstfault.attribution.graph import Node
from firstfault.attribution.results import NOBODY, Draft, Lead, Need, Results
from firstfault.attribution.unseen import other_suspects
from firstfault.attribution.verdict import Link, Proof
from firstfault.evidence.positions import Position


def kernel_answers(case: Case, host: str) -> bool:
    probes = case.reach.probes.get(host, {}).values()
    return case.facts.silences[host].kernel_answers or any(each.kernel_answers for each in probes)


def missed_s(case: Case, host: str) -> tuple[float, list[int]]:
    """For how long the job has waited for its ranks, and the rank whose report times that."""
    facts, replicas = case.facts, case.facts.replicas_at(case.facts.places[host])
    if not facts.circles([host]).isdisjoint(facts.circles(_in_trouble(case))):
        return 0.0, []
    pausing = [each.rank for each in case.graph.idle if _pauses(case, each)]
    if not replicas.isdisjoint(map(facts.topology.replica, pausing)):
        return 0.0, []  # it may itself be waiting for that rank
    is_whole = all(len(facts.topology.places_of_world(each)) == 1 for each in replicas)
    if is_whole and facts.is_healing(host):  # the others have gone on, so no rank is left to wait
        out_s = facts.silences[host].missed_s
        return inf if out_s is None else out_s, []
    waiters = [node.waiters[0] for node in _owed(case, host)]
    others_run = any(each and each.state == "running" for each in facts.unordered)
    if not (facts.bundle.moving or others_run or facts.is_healing(host)):
        waiters += [each for each in case.graph.idle if each.state == "ready"]  # for their donor
    if not (longest := max(waiters, key=_waited_s, default=None)):
        return 0.0, []
    return _waited_s(longest), [longest.rank]


def one_of_several(case: Case, host: str) -> Draft | Lead | None:
    """Its ranks may be the victims of another host that is out of sight, or of their one waiter."""
    facts, nodes = case.facts, _owed(case, host)
    if not kernel_answers(case, host):
        return None
    suspects = other_suspects(case, nodes, facts.ranks_on(host)) if nodes else ()
    if not (others := sorted({*suspects, *_mute_beside(case, host)} - {host})):
        return None
    is_too_soon = not facts.past_limit(silent_s(case, host) / 2) and _a_view_may_tell(case, others)
    if is_too_soon or not nodes or outcome_for((host, *others)) != "ambiguous":
        return Lead((host,), "its kernel answers, and other hosts' agents are not heard either")
    waiter = max((each for node in nodes for each in node.waiters), key=lambda each: each.still_s)
    return Draft(
        rule="unseen_root",
        outcome="ambiguous",
        summary=f"all waiting ends at {host}, where no agent answers, or at {name_hosts(others)}",
        hosts=(host, *others),
        proof=Proof("unseen_stall", waiter.still_s, waiter=facts.witness(waiter)),
        links=[
            Link("absence", host, f"the kernel of {host} answers, and its agent does not"),
            case.entered(waiter, "waits in"),
        ],
        sinks=nodes,
        may_resume=facts.may_resume([waiter]),
        check="Restart the stalled agent, and read the hosts' logs.",
    )


def _a_view_may_tell(case: Case, suspects: list[str]) -> bool:
    """Whether some of these could train on once the mute sit out, which would clear them."""
    facts, job = case.facts, case.facts.job
    rest = {*facts.view.members(job)} - _replicas_on(case, _mute(case))
    acts = job.elastic and job.policy.sit_out and not job.policy.observe_only
    acts = acts and len(_mute(case)) > 1  # one alone would have sat out by now
    return acts and len(rest) >= job.min_replicas and bool(rest & _replicas_on(case, suspects))


def kept_out(case: Case) -> Results:
    """No replica can be admitted without its agents, whatever its ranks are doing."""
    facts, by_circle = case.facts, dict[int, list[str]]()
    for host in _mute(case):
        if (circle := min(facts.circles([host]))) != TRAINING and not case.reach.is_up(host):
            by_circle.setdefault(circle, []).append(host)
    for circle, hosts in sorted(by_circle.items()):
        window_s = max(silent_s(case, host) for host in hosts) - facts.timing.unseen_s
        if (awaited_s := facts.silences[hosts[0]].awaited_s) is not None:
            window_s = min(window_s, awaited_s)
        replicas = _replicas_on(case, hosts)
        ours = facts.hosts(rank for each in replicas for rank in facts.topology.ranks_of(each))
        untold = [host for host in ours if host not in hosts and not _has_told(case, host)]
        untimed = (host for host in hosts if facts.silences[host].never_heard)
        yield Need(untold, [by for host in untimed for by in case.reach.witnesses_against(host)])
        if untold or not facts.past_limit(window_s) or _may_be_named(case, circle, hosts):
            continue
        text = f"the kernel of {hosts[0]} answers, and its agent does not"
        yield Draft(
            rule="mute_host",
            outcome="unattributed",
            trouble="healing",
            summary=f"replica {circle} cannot come back, since no agent answers on "
            f"{name_hosts(hosts)}, whose ranks may be sound",
            ranks=tuple(sorted(rank for host in hosts for rank in facts.ranks_on(host))),
            proof=NOBODY,
            links=[Link("absence", hosts[0], text)],
            may_resume=window_s < facts.timing.collective_timeout_s,
            check="Its kernel answers. Check whether its processes are frozen, or short of CPU.",
            leads=tuple(hosts),
        )


def silent_s(case: Case, host: str) -> float:
    """Probes time the part of a silence that came before this coordinator's start."""
    silence, failed = case.facts.silences[host], case.reach.witnesses_against(host).values()
    return max([silence.for_s, *(each.for_s for each in failed if silence.never_heard)])


def _has_told(case: Case, host: str) -> bool:
    """Whether it is known what its ranks wait for in this view, or never will be."""
    facts, report = case.facts, case.facts.snapshots.get(host)
    if not report or report.view < facts.view.regroup:
        return case.reach.is_blind(host)
    running = (each for each in facts.positions_on(host) if each.state == "running")
    return report.view_age_s >= facts.timing.settle_s and all(map(facts.held, running))


def _may_be_named(case: Case, circle: int, mute: list[str]) -> bool:
    """Whether a host of this circle has a verdict, or is on its way to one."""
    facts = case.facts
    named = {host for lead in case.leads for host in lead.hosts if host not in mute}
    named.update(facts.faulted, *(x.hosts for x in case.drafts), *(x.hosts for x in facts.ruled))
    doubts = (one_of_several(case, host) for host in mute if missed_s(case, host)[0] > 0)
    return circle in facts.circles(named) or not all(isinstance(each, Lead) for each in doubts)


def _mute(case: Case) -> list[str]:
    silent = filter(case.facts.is_running, case.facts.silences)
    return [host for host in silent if kernel_answers(case, host) and not case.reach.responds(host)]


def _replicas_on(case: Case, hosts: list[str]) -> set[int]:
    return {each for host in hosts for each in case.facts.replicas_at(case.facts.places[host])}


def _mute_beside(case: Case, host: str) -> list[str]:
    """The mute hosts that its ranks could be waiting for."""
    circles = case.facts.circles([host])
    return [each for each in _mute(case) if not circles.isdisjoint(case.facts.circles([each]))]


def _owed(case: Case, host: str) -> list[Node]:
    """The operations that its ranks owe, and that all who are in sight have reached.

    Ranks that load do not count. They may wait for ranks that its agent has yet to start.
    """
    facts, ranks = case.facts, {*case.facts.ranks_on(host)}
    return [
        node
        for node in case.open_ended_by_host.get(host, ())
        if not ranks.isdisjoint(node.blockers) and node.waiters[0].state != "loading"
        if facts.silences.keys() >= {*facts.hosts(node.blockers)}
        if not any(facts.positions[rank] for rank in node.blockers if rank not in ranks)
    ]


def _waited_s(waiter: Position) -> float:
    return max(waiter.still_s, waiter.apart_s) - waiter.allowed_s


def _pauses(case: Case, idle: Position) -> bool:
    """A joiner is in no operation either, but it waits for those that train."""
    joins = idle.joining or idle.state == "ready"
    return not joins and case.facts.circle(idle.rank) == TRAINING


def _in_trouble(case: Case) -> set[str]:
    """Hosts with more against them than a stalled agent would explain."""
    facts, reach = case.facts, case.reach
    found = {host for hosts, _ in case.open_ends() for host in hosts}
    found.update(facts.faulted, *(each.hosts for each in facts.ruled))
    mixed = (node for node in case.graph.nodes if node.mixed and node.is_collective)
    found.update(facts.hosts(waiter.rank for node in mixed for waiter in node.unordered))
    for host, results in reach.probes.items():
        is_gone = host in facts.silences and not reach.is_up(host)
        probers = () if host in facts.silences else results
        if is_gone or not all(reach.is_open(prober, host) for prober in probers):
            found.add(host)
    return found - {host for host in facts.silences if kernel_answers(case, host)}
