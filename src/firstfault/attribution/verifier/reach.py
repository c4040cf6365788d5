"""Certificates of hosts and paths that are off the network."""

from firstfault.attribution.verdict import (
    Finding,
    Proof,
    Verdict,
)
from firstfault.attribution.verifier.evidence import Evidence, Rejected, limit_s, require
from firstfault.evidence.positions import Probe, Snapshot
from firstfault.job import channels
from firstfault.job.topology import Topology


def check_unreachable(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    require(proof.limit_s >= limit_s(evidence), "its limit is too short")
    reports = {evidence.event(name).host: evidence.report(name) for name in proof.events}
    for host in finding.hosts:
        if host in reports and (reports[host].port_down_s or 0.0) >= proof.window_s:
            continue
        probes, silence = evidence.probes.get(host, {}), evidence.silences.get(host)
        require(all(p.result == "silent" for p in probes.values()), f"{host} answers a probe")
        require(not (silence and silence.served), f"the job went on with {host}")
        if silence and silence.kernel_answers:
            require(_holds_up_the_job(host, evidence), f"only the agent of {host} is missed")
        witnesses = [prober for prober in probes if prober in reports]
        require(witnesses and len(witnesses) + bool(silence) >= 2, "it has too few witnesses")
        shut_s = [_shut_s(reports[prober], probes[prober], evidence) for prober in witnesses]
        longest_s = max(*shut_s, max(silence.for_s, silence.unplugged_s) if silence else 0.0)
        if silence and finding.early and longest_s < proof.window_s:
            awaited_s = _awaited_s(host, evidence) if silence.never_heard else 0.0
            longest_s = max(silence.idle_s, silence.out_s, awaited_s)
        require(longest_s >= proof.window_s, "nothing covers the whole window")


def _awaited_s(host: str, evidence: Evidence) -> float:
    shots = filter(None, (event.snapshot for event in evidence.latest.values()))
    return max(_shut_s(shot, Probe(host, "silent", 0.0), evidence) for shot in shots)


def _holds_up_the_job(host: str, evidence: Evidence) -> bool:
    """Whether the job stands still, a rank waits with this host, or it is a whole replica."""
    topology, place = Topology(evidence.job), evidence.places.get(host)
    if place is None or not evidence.bundle.moving:
        return True
    ranks = {*topology.ranks_at(place)}
    shots = filter(None, (event.snapshot for event in evidence.latest.values()))
    awaited = {op.channel for shot in shots for at in shot.positions for op in at.pending[:1]}
    is_whole = all(len({*topology.places_of(each)}) == 1 for each in topology.replicas_at(place))
    return is_whole or any(not ranks.isdisjoint(channels.members(each)) for each in awaited)


def check_island(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    require(proof.limit_s >= limit_s(evidence), "its limit is too short")
    reports = {evidence.event(name).host: evidence.report(name) for name in proof.events}
    paths = [({by, to}, by, p) for to, each in evidence.probes.items() for by, p in each.items()]
    passing = [ends for ends, _, probe in paths if probe.result != "silent"]
    island: set[str] = set()
    reached = set(finding.hosts)
    while reached - island:
        island |= reached
        reached = {host for ends in passing if ends & island for host in ends}
    leaving = [(ends, by, probe) for ends, by, probe in paths if len(ends & island) == 1]
    for host in sorted(island):
        beyond = {far for ends, _, _ in leaving if host in ends for far in ends - island}
        require(len(beyond) >= 2, f"{host} is not shown to be cut off")
    shut_s = [_shut_s(reports[by], probe, evidence) for _, by, probe in leaving if by in reports]
    require(max(shut_s, default=0.0) >= proof.window_s, "nothing covers the whole window")


def check_switches(verdict: Verdict, evidence: Evidence) -> None:
    fabric, named = Topology(evidence.job).fabric, set(verdict.hosts)
    require(all(each.trouble == "absent" for each in verdict.findings), "its hosts are not away")
    require(verdict.claim == "origin", "it convicts a host")
    behind: set[str] = set()
    for switch in verdict.switches:
        behind |= (under := fabric.under(switch))
        require(len(under & named) > 1, f"{switch} is not over two of its hosts")
    require(named <= behind, "it lists a host that they did not cut off")
    for host in sorted(behind - named):
        probes = evidence.probes.get(host, {}).items()
        is_off = all(p.result == "silent" or by in named for by, p in probes)
        require(is_off, f"{host} answers a probe")
    places = evidence.places
    for host in sorted(places.keys() & behind - named):
        is_idle = Topology(evidence.job).replicas_at(places[host]) <= {*evidence.view.parked}
        report = evidence.latest.get(host)
        is_unplugged = report and report.snapshot and report.snapshot.port_down_s is not None
        is_missed = host in evidence.silences or host in evidence.probes or is_unplugged
        is_named = any(each.away and host in each.hosts for each in evidence.bundle.ruled)
        require(is_idle or is_missed or is_named, f"nothing shows that {host} is away")
    fatal = (event.host for event in evidence.events.values() if event.is_fatal_record)
    require(behind.isdisjoint(fatal), "a host under them has a fatal record")


def check_path(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    require(proof.limit_s >= limit_s(evidence), "its limit is too short")
    require(len(finding.hosts) == 2 and finding.outcome == "ambiguous", "a path has two ends")
    require(len(proof.events) == 1, "it has no prober")
    prober, report = evidence.event(proof.events[0]).host, evidence.report(proof.events[0])
    require(prober in finding.hosts, "its prober is at neither end")
    other = finding.hosts[finding.hosts[0] == prober]
    stuck_s = max((each.stuck_s for each in report.resending if each.host == other), default=0.0)
    if stuck_s and stuck_s >= proof.window_s:
        return
    probe, back = (evidence.probes.get(a, {}).get(b) for a, b in ((other, prober), (prober, other)))
    if not probe or probe.result != "silent" or (back and back.result != "silent"):
        raise Rejected("the path is open")
    require(_shut_s(report, probe, evidence) >= proof.window_s, "nothing covers the whole window")


def check_paths(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    require(proof.limit_s >= limit_s(evidence), "its limit is too short")
    reports = {evidence.event(name).host: evidence.report(name) for name in proof.events}
    stuck = [({host, to.host}, to.stuck_s) for host, r in reports.items() for to in r.resending]
    ours = [(ends, for_s) for ends, for_s in stuck if for_s and ends > set(finding.hosts)]
    require(len({frozenset(ends) for ends, _ in ours}) >= 2, "one dead path would explain it")
    require(max(for_s for _, for_s in ours) >= proof.window_s, "nothing covers the whole window")


def _shut_s(report: Snapshot, probe: Probe, evidence: Evidence) -> float:
    """The longest that a prober can vouch for: its probes, or a wait that is with their target."""
    waits = (p for p in report.positions if p.pending)
    with_it = (p.still_s for p in waits if evidence.includes(p.pending[0].channel, probe.host))
    return max(probe.for_s, *with_it, 0.0)
