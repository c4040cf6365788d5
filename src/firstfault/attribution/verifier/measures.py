"""Certificates of a host's own records, and of figures that compare it with its twins."""

from firstfault.attribution.verdict import (
    Finding,
    Proof,
)
from firstfault.attribution.verifier.evidence import Evidence, Rejected, require
from firstfault.attribution.verifier.links import check_slow_link
from firstfault.evidence.comparisons import APART_TIMES, MATCH_TIMES
from firstfault.evidence.events import LINK_ERROR
from firstfault.evidence.laggards import Losses, Upsets
from firstfault.evidence.links import SlowLink
from firstfault.job.topology import Topology


def no_sound_host_could(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    """A rank can print anything, and a sound GPU logs the loss of the one that it is linked to."""
    require(finding.outcome == "attributed", "it claims a fault, and does not say whose")
    if proof.shape == "comparison":
        return _is_isolated(finding, evidence)
    cited = list(map(evidence.event, proof.events))
    broken = {each.host for each in cited if each.shows_a_fault}
    notes = ((each.host, each.snapshot.noted) for each in cited if each.snapshot)
    broken.update(host for host, noted in notes if noted and noted.kind != LINK_ERROR)
    require(broken.issuperset(finding.hosts), "a sound host could have left this evidence")


def check_record(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    records = [evidence.event(name) for name in proof.events]
    require({each.host for each in records} == set(finding.hosts), "a host has no record")
    for record in records:
        require(record.fault, f"{record.id} is no record of a fault")
        if record.fault and record.fault.cause == "exception" and record.snapshot:
            control = evidence.witness(proof.control, "control")
            require(control.state != "crashed", "its control crashed too")


def check_laggard(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    if isinstance(seen := evidence.bundle.laggard, SlowLink):
        return check_slow_link(finding, seen, evidence)
    require(seen and finding.hosts == (seen.host,), "its evidence is of another host")
    if isinstance(seen, Upsets):
        require(len(set(seen.slots)) >= 4, "it has dropped out fewer than four times")
    elif isinstance(seen, Losses):
        peers = [peer for each in seen.spells for peer in set(each.peers) - {seen.host}]
        require(len(seen.spells) >= 4, "it has lost packets fewer than four times")
        require(len({p for p in peers if peers.count(p) > 1}) > 1, "one path would explain it")
    elif seen:
        timed = (each for each in seen.samples if each.twins_s > 0)
        ratios = [each.own_s / each.twins_s / min(1.0, each.peers_ratio) for each in timed]
        windows = (sorted(ratios[-count:]) for count in range(5, len(ratios) + 1))
        stays = any(window[len(window) // 2] >= 1.4 for window in windows)
        require(stays or (len(ratios) >= 2 and min(ratios[-2:]) >= 4), "it has not stayed slow")


def check_comparison(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    lost, topology = evidence.bundle.lost, Topology(evidence.job)
    if lost is None:
        raise Rejected("the bundle holds no comparison")
    shown, ranks = lost.comparisons, topology.ranks_of_world(lost.replica)
    speakers = {each.rank for each in shown} | {o.rank for each in shown for o in each.onsets}
    require(speakers.issubset(ranks) and speakers.issuperset(finding.ranks), "a rank is another's")
    own = set(map(evidence.host, ranks))
    ties = [each for each in shown if each.kind == "tied"]
    tied = {topology.replica(result.rank) for each in ties for result in each.results}
    both = {evidence.host(rank) for each in tied for rank in topology.ranks_of_world(each)}
    if finding.outcome == "ambiguous" and len(tied) > 1 and set(finding.hosts) == both:
        return
    require(own >= set(finding.hosts) >= set(map(evidence.host, finding.ranks)), "wrong hosts")
    twice = any(each.wrong_results > 1 for each in shown)
    require(twice or len({(each.step, each.batch) for each in shown}) > 1, "it has lost only once")
    updated = {evidence.host(each.rank) for each in shown if each.kind == "weights"}
    if set(finding.hosts) not in (own, updated):
        _began_there(finding, evidence, ("outvoted", "undecided"))


def _began_there(finding: Finding, evidence: Evidence, kinds: tuple[str, ...]) -> None:
    """Activations carry an error to every rank of a replica, so a wrong gradient shows no host."""
    lost = evidence.bundle.lost.comparisons if evidence.bundle.lost else ()
    by_kind = ([o for each in lost if each.kind == kind for o in each.onsets] for kind in kinds)
    hosts = set(finding.hosts)
    onsets = next((own for own in by_kind if {evidence.host(o.rank) for o in own} == hosts), [])
    require(onsets, "another host may have begun it")
    for onset in onsets:
        require(onset.apart > APART_TIMES * onset.noise, "its output did not differ")
        require(onset.noise >= onset.twins_apart, "its twins differed as much")
        require(onset.inputs_apart <= MATCH_TIMES * onset.twins_apart, "its inputs differed")


def _is_isolated(finding: Finding, evidence: Evidence) -> None:
    lost, topology = evidence.bundle.lost, Topology(evidence.job)
    ranks = topology.ranks_of_world(lost.replica) if lost else ()
    require(len(finding.hosts) == 1, "another host may have begun it")
    if len({evidence.host(rank) for rank in ranks}) != 1:
        _began_there(finding, evidence, ("outvoted",))
    wrong = 0
    for each in lost.comparisons if lost else ():
        right = [r for r in each.results if r.apart <= APART_TIMES * each.noise]
        is_outvoted = len(right) > 1 and any(r.rank != each.rank for r in right)
        # State that a script does not track is alike only in processes that have missed no step.
        is_whole = not any(r.since for r in each.results if r.rank == each.rank)
        is_alike = is_whole and any(r.rank != each.rank and not r.since for r in right)
        is_erratic = each.own_apart > APART_TIMES * each.noise
        is_the_hosts = is_erratic or (is_alike and not each.may_be_meant)
        wrong += each.wrong_results * (each.kind == "outvoted" and is_outvoted and is_the_hosts)
    require(wrong > 1, "a sound host could have left this evidence")
