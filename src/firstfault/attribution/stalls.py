"""Rules for waiting that ends at one host: it hangs, is cut off, or was."""

import dataclasses

from msgspec.structs import replace

from firstfault.attribution.case import (
    Case,
    Claim,
    Lead,
    count_hosts,
    name_hosts,
    name_op,
    name_ranks,
)
from firstfault.attribution.facts import STOPPED
from firstfault.attribution.recurrence import unless_recurring
from firstfault.attribution.twins import (
    compare_with_twins,
    group_is_alike,
    has_stopped,
    shared_pause_s,
    view_has_settled,
)
from firstfault.attribution.verdict import Link
from firstfault.evidence.positions import Position
from firstfault.job.spec import MAX_STALL_LIMIT_S

MIN_CROWD_HOSTS = 4  # and over a quarter of the job: so many never hang alike by chance
_OUTAGE = {"paused": "was paused", "port_down": "had a port down", "hang": "had a rank hang"}


def port_down(case: Case) -> None:
    """A port that stays down past the stall limit, on a host that is stuck, is no flap."""
    facts = case.facts
    for host, snapshot in facts.snapshots.items():
        down_s = snapshot.port_down_s
        if down_s is None or host in case.blamed or not facts.is_running(host):
            continue
        # A host that only computes for long is not held up by a port.
        waits = any(case.graph.node_of[rank] for rank in facts.ranks_on(host))
        if not (waits or facts.is_healing(host)):
            continue
        if not facts.past_limit(down_s):
            case.leads.append(Lead((host,), "its training port is down", local=True))
            continue
        logged = [e for e in facts.events if e.host == host and e.kind == "port_down"][-1:]
        links = [Link("record", host, event.text, (event.id,)) for event in logged]
        text = f"the port is still down {down_s:.1f} s later"
        case.claim(
            Claim(
                rule="port_down",
                trouble="absent",
                summary=f"{host}'s training port went down and stayed down",
                hosts=(host,),
                links=[*links, Link("absence", host, text, facts.cite(host))],
                sinks=case.sinks_with([host]),
                lasted_s=down_s,
            )
        )


def ended_outage(case: Case) -> None:
    """A host that was out for longer than the time-out broke the job, even if it is back."""
    facts = case.facts
    outages = {
        host: snapshot.outage
        for host, snapshot in facts.snapshots.items()
        if snapshot.outage and snapshot.outage.lasted_s >= facts.timing.collective_timeout_s
    }
    if sum(outage.kind == "hang" for outage in outages.values()) > 1:  # a shared stall, now over
        outages = {host: outage for host, outage in outages.items() if outage.kind != "hang"}
    failed = [p for p in facts.positions if p and p.state == "failed"] if outages else []
    for host, outage in outages.items() if failed else ():
        if outage.kind == "hang":  # another host must have got as far without hanging
            step = min((position.step for position in facts.positions_on(host)), default=0)
            if not any(p.step >= step and facts.host(p.rank) != host for p in failed):
                continue
        if host not in case.blamed and facts.is_running(host):
            text = f"{host} {_OUTAGE[outage.kind]} for {outage.lasted_s:.1f} s"
            case.claim(
                Claim(
                    rule="ended_outage",
                    trouble="stuck" if outage.kind == "hang" else "lost",
                    summary=f"{text}, longer than the job's time-out",
                    hosts=(host,),
                    links=[Link("record", host, text, facts.cite(host))],
                )
            )


def hang(case: Case) -> None:
    """A rank that waits on nobody, where a twin got through, is hung."""
    if not case.graph.is_winding_down():
        _judge_idle(case, [position for position in case.graph.idle if not _loads(case, position)])


def stuck_loading(case: Case) -> None:
    """A rank that loads depends on donors and storage, so it is suspected last."""
    loading = [position for position in case.graph.idle if _loads(case, position)]
    if loading and case.unexplained:
        _judge_idle(case, loading)


def slow_start(case: Case) -> None:
    """A rank may take minutes to load. It is named, with no plan, once most wait for it."""
    facts, graph = case.facts, case.graph
    if facts.view.under_way or not case.unexplained:
        return
    waiters = (w for node in graph.nodes if node.in_view for w in node.waiters[:1])
    control = next((waiter for waiter in waiters if waiter.state == "loading"), None)
    hosts = facts.hosts(graph.unknown_ends()) if control else ()
    if not control or not 0 < len(hosts) <= min(MIN_CROWD_HOSTS, len(facts.places) / 2):
        return
    case.want_ages.update((*hosts, facts.host(control.rank)))
    text = f"rank {control.rank} finished loading {control.still_s:.1f} s ago"
    links = [Link("twin", facts.host(control.rank), text, facts.cite(facts.host(control.rank)))]
    for host in hosts if control.still_s >= MAX_STALL_LIMIT_S else ():
        loading = (p for p in facts.positions_on(host) if _loads(case, p) and not p.pending)
        if late := [position for position in loading if position.still_s >= MAX_STALL_LIMIT_S]:
            claim = _hung(case, host, late, links)
            case.claim(dataclasses.replace(claim, trouble="starting", may_resume=True))


def _loads(case: Case, position: Position) -> bool:
    return position.state == "loading" and position.view >= case.facts.view.regroup


def _judge_idle(case: Case, ranks: list[Position]) -> None:
    facts = case.facts
    by_host: dict[str, list[Position]] = {}
    by_point: dict[tuple[object, ...], set[int]] = {}
    for position in ranks:
        if position.state != "finished" or position.rank in case.graph.blocking:
            by_host.setdefault(facts.host(position.rank), []).append(position)
        by_point.setdefault(_point(position), set()).add(position.rank)
    crowd = max(MIN_CROWD_HOSTS, len(facts.places) // 4 + 1)
    widespread = {point for point, same in by_point.items() if len(facts.hosts(same)) >= crowd}
    alike: list[Position] = []
    for host, idle in by_host.items():
        if host in case.blamed or host in facts.faulted:
            continue
        first = max(idle, key=lambda position: position.still_s - position.allowed_s)
        if first.state == "crashed":
            case.leads.append(Lead((host,), f"rank {first.rank} crashed; its record is on its way"))
            continue
        same_point = by_point[_point(first)]
        if _point(first) in widespread or group_is_alike(case, first, same_point):
            alike.append(first)
            continue
        twins = compare_with_twins(case, first.rank, first, same_point)
        left_behind = first.view < facts.view.regroup and facts.heals(first.rank)
        exited = first.state in ("terminated", "finished")
        if twins.mostly_alike:
            alike.append(first)
        elif not (twins.ahead or left_behind or (twins.all_held and exited)):
            if twins.all_held:
                alike.append(first)
            else:
                case.leads.append(Lead((host,), f"rank {first.rank} is still; its twins may be"))
        elif _left_for_good(case, first):
            case.claim(_hung(case, host, [first], twins.links))
        elif _hung_for_limit(case, first) and (twins.settled or left_behind or not twins.ahead):
            hung = [position for position in idle if position is first or facts.overdue(position)]
            case.claim(unless_recurring(facts, _hung(case, host, hung, twins.links), first))
        else:
            case.want_ages.add(host)
            because = f"rank {first.rank} waits on nobody"
            case.leads.append(Lead((host,), because, left_behind or has_stopped(case, first)))
    if alike:
        _stuck_alike(case, alike, crowd)


def _left_for_good(case: Case, idle: Position) -> bool:
    """Whether it exited with status 0, and a rank has failed for want of it."""
    failed = (waiter.state == "failed" for waiter in case.graph.waiters_on(idle.rank))
    return idle.state == "finished" and any(failed)


def _hung_for_limit(case: Case, idle: Position) -> bool:
    """Whether it is overdue by a report that is current, and by no delay that others shared."""
    facts, host = case.facts, case.facts.host(idle.rank)
    timeout_s = min(map(facts.timeout_s, case.graph.waiters_on(idle.rank)), default=0.0)
    beyond_usual_s = shared_pause_s(case, idle) - max(idle.usual_s, facts.timing.step_s)
    own_s = idle.still_s - idle.allowed_s - max(0.0, beyond_usual_s)
    if own_s < facts.timing.overdue_after_s(idle.usual_s, timeout_s) and not facts.bundle.final:
        return False
    return facts.snapshots[host].view >= facts.view.regroup or view_has_settled(case, idle.rank)


def _point(position: Position) -> tuple[object, ...]:
    return position.state, position.step, position.enqueued


def _hung(case: Case, host: str, hung: list[Position], twin_links: list[Link]) -> Claim:
    facts, first = case.facts, hung[0]
    ranks = [position.rank for position in hung]
    waiting = (node for node in case.graph.nodes if node.in_view)
    missed = next((node.op for node in waiting if first.rank in node.blockers), None)
    exited = first.state in ("terminated", "finished")
    if exited:
        what = "was terminated" if first.state == "terminated" else "exited early"
    elif first.state == "loading":
        what = "never finished loading"
    elif missed:
        what = f"never entered {name_op(missed)}"
    else:
        what = "stopped responding"
    between_steps = not exited and all(position.between_steps for position in hung)
    if between_steps:
        what = f"is still in the script's own code, after step {first.step}"
    text = f"rank {first.rank} has not moved for {first.still_s:.1f} s, and waits on nobody"
    return Claim(
        rule="hang",
        summary=f"{name_ranks(ranks)} on {host} {what}",
        hosts=(host,),
        ranks=tuple(ranks),
        links=[Link("absence", host, text, facts.cite(host), first.rank, missed), *twin_links],
        ends=ranks,
        lasted_s=first.still_s,
        trouble="crashed" if exited else "between_steps" if between_steps else "stuck",
        may_resume=not exited and _may_resume(case, hung),
    )


def _may_resume(case: Case, idle: list[Position]) -> bool:
    """A time-out runs for those who wait on it.

    With nobody waiting, an elastic job applies its own. An unchanged script that has begun to
    train has none, as under torchrun: all its ranks may be evaluating.
    """
    facts = case.facts
    timed = facts.job.elastic or any(each.state == "loading" for each in idle)
    if timed and case.graph.blocking_view.isdisjoint(each.rank for each in idle):
        return facts.may_resume(idle)
    return not case.timed_out and all(each.state not in STOPPED for each in idle)


def _stuck_alike(case: Case, stuck: list[Position], crowd: int) -> None:
    facts = case.facts
    hosts = facts.hosts(position.rank for position in stuck)
    waited_s = [facts.timeout_s(w) for node in case.graph.nodes for w in node.unordered]
    timeout_s = min(waited_s, default=0.0)
    overdue = [
        p
        for p in stuck
        if p.state not in ("terminated", "finished")
        and facts.overdue(replace(p, timeout_s=timeout_s))
    ]
    if not overdue or not case.unexplained:
        case.want_ages.update(hosts[:1])
        case.leads.append(Lead((), f"ranks on {name_hosts(hosts)} are still, as their twins are"))
        return
    first, host = overdue[0], facts.host(overdue[0].rank)
    text = f"rank {first.rank} waits on nobody at step {first.step}, and no twin got further"
    healing_only = all(facts.heals(position.rank) for position in stuck)
    if healing_only and (len(hosts) == 1 or _others_healed(case, stuck, hosts)):
        for each in facts.hosts(position.rank for position in overdue):
            case.claim(_hung(case, each, [p for p in overdue if facts.host(p.rank) == each], []))
        return
    listed = healing_only or len(hosts) < crowd  # so few may be separate faults after all
    case.claim(
        Claim(
            rule="healing_stalled" if healing_only else "stuck_alike",
            outcome="unattributed",
            summary=f"ranks on {count_hosts(hosts)} stopped at the same point, with no error",
            ranks=tuple(position.rank for position in stuck) if listed else (),
            links=[Link("absence", host, text, facts.cite(host), first.rank)],
            trouble="healing" if healing_only else "stalled",
            may_resume=_may_resume(case, overdue),
            check="No host stands out. Check what they share: storage, the data loader, the code.",
        )
    )


def _others_healed(case: Case, stuck: list[Position], hosts: tuple[str, ...]) -> bool:
    """Whether few hosts are stuck, and each one's replica has another host that is ready."""
    facts, topology = case.facts, case.facts.topology
    return len(hosts) < MIN_CROWD_HOSTS and all(
        any(
            (peer := facts.positions[rank]) and peer.state == "ready"
            for rank in topology.ranks_of(replica)
            if facts.host(rank) not in hosts
        )
        for replica in {topology.replica(position.rank) for position in stuck}
    )
