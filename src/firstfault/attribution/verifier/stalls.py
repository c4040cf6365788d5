"""Certificates of ranks that stopped, or that disagree."""

from msgspec.structs import replace

from firstfault.attribution.bundle import PER_VIEW, has_disagreed, rules_out_a_cut
from firstfault.attribution.verdict import (
    FIRST_PROVISIONAL_RULES,
    Finding,
    Proof,
)
from firstfault.attribution.verifier.evidence import (
    Evidence,
    Rejected,
    is_awaited,
    is_in,
    limit_s,
    owes,
    require,
)
from firstfault.evidence.positions import LOOKUP_S, SHARED_WAITS, UNWATCHED_S, Position
from firstfault.job import channels
from firstfault.job.topology import Topology

_EXITED = ("terminated", "finished")


def check_stall(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    reports = {evidence.event(name).host: evidence.report(name) for name in proof.events}
    suspects = set(reports)
    if finding.outcome == "ambiguous" and suspects < set(finding.hosts):  # or the far ends
        suspects |= _far_ends(finding, suspects, evidence)
    require(reports and suspects == set(finding.hosts), "a host has no report")
    for report in reports.values():
        named = [position for position in report.positions if position.rank in finding.ranks]
        allowance = 0.0 if finding.trouble == "starting" or _gave_up(evidence) else 1.0
        if all(p.allowed_s >= UNWATCHED_S for p in named) and _awaited_a_world(proof, evidence):
            allowance = 0.0
        covering = [p for p in named if p.still_s - allowance * p.allowed_s >= proof.window_s]
        require(covering, "no rank was still for the whole window")
        root = max(covering, key=lambda position: position.still_s - position.allowed_s)
        if root.state not in _EXITED:
            waiter = evidence.witness(proof.waiter, "waiter") if proof.waiter else root
            require(proof.limit_s >= limit_s(evidence, waiter), "its limit is too short")
        if root.pending and not _is_left_behind(root, evidence) and root.state not in _EXITED:
            _inside_an_operation(root, proof, evidence)
        else:
            _outside_any_operation(root, proof, evidence)
            is_its_own = report.noted or report.port_down_s is not None or root.suspended
            is_its_own = is_its_own or root.state not in ("running", "loading", "ready")
            is_its_own = is_its_own or _is_stuck_alone(root, evidence)
            require(is_its_own or not _may_wait(root, evidence), "it waits for something shared")
            is_covered = root.still_s - root.excused_s >= proof.window_s
            require(is_its_own or is_covered, "it waited for something shared in that window")


def check_spin(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    own = tuple({evidence.host(rank) for rank in finding.ranks})
    require(finding.outcome == "ambiguous" and {*own} < {*finding.hosts}, "it has no other host")
    check_stall(replace(finding, hosts=own), proof, evidence)
    roots = list(filter(None, map(evidence.position, finding.ranks)))
    require(all(root.is_busy for root in roots), "it does not spin")
    topology, places = Topology(evidence.job), evidence.places
    tied = topology.closure(topology.replica(root.rank) for root in roots)
    for host in finding.hosts if evidence.job.elastic else ():
        is_tied = host in places and not tied.isdisjoint(topology.replicas_at(places[host]))
        require(is_tied, f"it cannot be waiting for {host}")


def _may_wait(root: Position, evidence: Evidence) -> bool:
    """Earlier agents said that a rank polls if it merely did not sleep."""
    polls = root.polls and evidence.bundle.rules_version >= FIRST_PROVISIONAL_RULES
    return polls or root.blocked_on in SHARED_WAITS


def _is_stuck_alone(root: Position, evidence: Evidence) -> bool:
    """Whether storage has long failed to answer for its path there, and has answered others."""
    results = {
        host: each.result
        for host, event in evidence.latest.items()
        for each in (event.snapshot.lookups if event.snapshot else ())
        if each.path == root.blocked_name and each.for_s >= LOOKUP_S
    }
    is_stuck = results.get(evidence.host(root.rank)) == "stuck"
    return is_stuck and sum(each == "answered" for each in results.values()) >= 2


def _is_left_behind(waiter: Position, evidence: Evidence) -> bool:
    """A wait across replicas ends with its view."""
    across = Topology(evidence.job).spans_replicas(waiter.pending[0].channel)
    return across and waiter.view < evidence.view.regroup


def _awaited_a_world(proof: Proof, evidence: Evidence) -> bool:
    """A rank between two worlds has no leave to hold up the second."""
    waiter = evidence.witness(proof.waiter, "waiter") if proof.waiter else None
    return waiter is not None and any(op.name == "init_process_group" for op in waiter.pending)


def _gave_up(evidence: Evidence) -> bool:
    """No allowance excuses a rank once a peer's time-out has run out."""
    shots = (event.snapshot for event in evidence.latest.values() if event.snapshot)
    return not evidence.job.elastic and any(p.state == "failed" for s in shots for p in s.positions)


def _inside_an_operation(root: Position, proof: Proof, evidence: Evidence) -> None:
    """It waits on nobody if every other member has reached the operation, over an open path."""
    op, host = root.pending[0], evidence.host(root.rank)
    for rank in channels.members(op.channel):
        member = evidence.position(rank)
        if member and member.view == root.view and member.state == root.state == "running":
            in_it = is_in(member, op)
            trains = rank == root.rank or _share_a_circle(evidence, rank, root.rank)
            require(in_it or not owes(member, op) or not trains, f"it waits on rank {rank}")
        probe = evidence.probes.get(evidence.host(rank), {}).get(host)
        silence = evidence.silences.get(evidence.host(rank))
        if silence and not (member or proof.control or evidence.bundle.final):
            had_done = any(each.rank == rank and not owes(each, op) for each in silence.last)
            require(
                had_done or not _share_a_circle(evidence, rank, root.rank),
                f"rank {rank} is not seen",
            )
        served = silence and silence.served
        back = evidence.probes.get(host, {}).get(evidence.host(rank))
        shut = probe and probe.result == "silent" and (not back or back.result == "silent")
        require(served or not shut, f"its path to rank {rank} is shut")
        if probe and probe.result != "silent" and evidence.claims:
            open_s = max(each.for_s for each in (probe, back) if each and each.result != "silent")
            is_clear = rules_out_a_cut(open_s, root.still_s - root.usual_s)
            require(is_clear, f"its path to rank {rank} may have been cut before it was probed")
    if proof.control:
        control = evidence.witness(proof.control, "control")
        require(not owes(control, op), "its control is stuck")
        is_stale = channels.label(op.channel) in PER_VIEW and control.view < root.view
        require(not is_stale, "its control finished that in an earlier view")
        if evidence.bundle.rules_version >= FIRST_PROVISIONAL_RULES:
            since = (x.lasted_s for x in control.pauses if (x.ago_s or 0.0) < root.still_s)
            require(root.still_s > sum(since), "its control's pause explains its whole wait")


def _outside_any_operation(root: Position, proof: Proof, evidence: Evidence) -> None:
    control = evidence.witness(proof.control, "control")
    further = (control.step, control.enqueued) > (root.step, root.enqueued)
    has_loaded = root.state == "loading" and (control.state != "loading" or control.pending)
    waits = control.pending and root.rank in channels.members(control.pending[0].channel)
    serves = further or has_loaded or waits or (root.suspended and not control.suspended)
    require(control.rank != root.rank and serves, "its control is behind")
    if proof.waiter or not evidence.job.elastic:  # each step of an elastic job needs every rank
        is_awaited(evidence.witness(proof.waiter, "waiter"), {evidence.host(root.rank)}, evidence)


def check_unseen_stall(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    unseen = {host for host in finding.hosts if host in evidence.silences}
    for host in unseen:
        results = (probe.result for probe in evidence.probes.get(host, {}).values())
        is_up = evidence.silences[host].served or any(each != "silent" for each in results)
        is_up |= evidence.silences[host].kernel_answers
        is_up |= any(probe.kernel_answers for probe in evidence.probes.get(host, {}).values())
        require(is_up, f"nothing shows that {host} is up")
    if proof.waiter is None:
        silences = [evidence.silences.get(host) for host in finding.hosts]
        require(all(each and each.dropped for each in silences), "nothing waits on it")
        covered = all(each and each.idle_s >= proof.window_s for each in silences)
        require(covered, "its last report does not cover the window")
        require(proof.limit_s >= limit_s(evidence), "its limit is too short")
        return
    waiter = evidence.witness(proof.waiter, "waiter")
    is_awaited(waiter, unseen, evidence)
    require(waiter.still_s >= proof.window_s, "its waiter was not still for the whole window")
    long_enough = max(waiter.still_s, waiter.apart_s) >= limit_s(evidence, waiter)
    require(long_enough or waiter.state == "failed", "its waiter has not waited for the limit")


def check_main_stall(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    waiter = evidence.witness(proof.waiter, "waiter")
    require(waiter.state == "failed" and waiter.pending, "nobody gave up")
    require(proof.limit_s >= limit_s(evidence, waiter), "its limit is too short")
    reports = {evidence.event(name).host: evidence.report(name) for name in proof.events}
    require(reports.keys() == set(finding.hosts), "a host has no report")
    op = waiter.pending[0]
    for rank in finding.ranks:
        root = evidence.position(rank)
        if root is None or rank not in channels.members(op.channel):
            raise Rejected(f"its waiter is not waiting on rank {rank}")
        has_entered = any(each.channel == op.channel for each in root.pending)
        require(owes(root, op) and not has_entered, f"rank {rank} has entered that operation")
        require(root.main_still_s >= proof.window_s, "it was not still for the whole window")
        require(2 * root.still_s <= root.main_still_s, "its thread's wait may hold it up")
        require(not _may_wait(root, evidence), "it waits for something shared")


def check_dormant(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    require(proof.limit_s >= evidence.longest_limit_s, "its limit is too short")
    shown = (each for name in proof.events for each in evidence.report(name).positions)
    dormant = (each for each in shown if each.dormant)
    covering = (at.rank for at in dormant if max(at.still_s, at.main_still_s) >= proof.window_s)
    require({*map(evidence.host, covering)} == {*finding.hosts}, "its rank may be working")
    if not evidence.bundle.has_finishes:
        require(not evidence.witness(proof.control, "control").dormant, "its control is stuck")


def check_past_stall(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    outages = {evidence.event(name).host: evidence.report(name).outage for name in proof.events}
    require(outages.keys() == set(finding.hosts), "a host has no report")
    covered = all(outage and outage.lasted_s >= proof.window_s for outage in outages.values())
    require(covered, "no outage covers the window")
    require(proof.limit_s >= evidence.job.timing.collective_timeout_s, "its limit is too short")
    require(evidence.witness(proof.waiter, "waiter").state == "failed", "nobody gave up")


def check_disagreement(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    shown = [p for name in proof.events for p in evidence.report(name).positions if p.pending]
    named = [position for position in shown if position.rank in finding.ranks]
    require(
        {evidence.host(each.rank) for each in named} == set(finding.hosts), "a host is not shown"
    )
    ops = {position.pending[0] for position in shown}
    for position in named:
        own = position.pending[0]
        differs = any(is_in(position, op) and op.name != own.name for op in ops)
        owed = (op for op in ops if not is_in(position, op) and owes(position, op))
        in_a_cycle = any(position.rank in channels.members(op.channel) for op in owed)
        require(differs or in_a_cycle or len(named) > 1, f"rank {position.rank} agrees with all")
        if differs and finding.outcome == "attributed" and evidence.claims:
            require(_is_outvoted(position, evidence), "the other side may be the faulty one")


def _far_ends(finding: Finding, reported: set[str], evidence: Evidence) -> set[str]:
    """The hosts of the operations that its ranks are in.

    Several hosts must be in one operation, of which no counter would show a dropped flow.
    """
    stuck = filter(None, map(evidence.position, finding.ranks))
    ops = {(op.channel, op.seq) for at in stuck for op in at.pending[:1]}
    ends = {evidence.host(rank) for channel, _ in ops for rank in channels.members(channel)}
    if len(reported) > 1:
        require(len(ops) == 1, "a host has no report")
        shots = (evidence.latest[host].snapshot for host in ends if host in evidence.latest)
        require(any(s and s.has_unseen_flows for s in shots), "a counter would show a drop")
        are_twins = Topology(evidence.job).spans_replicas(min(ops)[0])
        require(not are_twins, "its far ends are an elastic job's twins")
    return ends


def _is_outvoted(odd: Position, evidence: Evidence) -> bool:
    """By more than two faults could explain, by members that have done this before, or at home."""
    own, host = odd.pending[0], evidence.host(odd.rank)
    members = filter(None, map(evidence.position, channels.members(own.channel)))
    others = [each for each in members if is_in(each, own) and each.pending[0].name != own.name]
    is_usual = own.seq > 1 if evidence.bundle.final else any(each.familiar for each in others)
    followed = odd.rank if len(others) > 1 else None  # to another host, only against a majority
    is_usual = is_usual or has_disagreed(evidence.bundle, host, followed)
    return len(others) > 2 or is_usual or all(evidence.host(each.rank) == host for each in others)


def _share_a_circle(evidence: Evidence, one: int, other: int) -> bool:
    replicas = {Topology(evidence.job).replica(rank) for rank in (one, other)}
    return len(replicas) == 1 or all(map(evidence.view.trains, replicas))
