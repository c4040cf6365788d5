"""Certificates of a host's own records, and of figures that compare it with its twins."""

from firstfault.attribution.verdict import (
    FIRST_PROVISIONAL_RULES,
    Finding,
    Proof,
)
from firstfault.attribution.verifier.evidence import Evidence, Rejected, require
from firstfault.evidence.comparisons import APART_TIMES
from firstfault.evidence.events import LINK_ERROR
from firstfault.evidence.laggards import Losses, Upsets
from firstfault.job.topology import Topology

_OF_A_SOUND_HOST = "a sound host could have left this evidence"


def no_sound_host_could(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    """A rank can print anything, and a sound GPU logs the loss of the one that it is linked to."""
    require(finding.outcome == "attributed", "it claims a fault, and does not say whose")
    if proof.shape == "comparison":  # older rules claimed a fault, and their verdicts are kept
        return require(evidence.bundle.rules_version < FIRST_PROVISIONAL_RULES, _OF_A_SOUND_HOST)
    cited = list(map(evidence.event, proof.events))
    broken = {each.host for each in cited if each.is_fatal_record and each.kind != LINK_ERROR}
    notes = ((each.host, each.snapshot.noted) for each in cited if each.snapshot)
    broken.update(host for host, noted in notes if noted and noted.kind != LINK_ERROR)
    require(broken.issuperset(finding.hosts), _OF_A_SOUND_HOST)


def check_record(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    records = [evidence.event(name) for name in proof.events]
    require({each.host for each in records} == set(finding.hosts), "a host has no record")
    for record in records:
        require(record.fault, f"{record.id} is no record of a fault")
        if record.fault and record.fault.cause == "exception" and record.snapshot:
            control = evidence.witness(proof.control, "control")
            require(control.state != "crashed", "its control crashed too")


def check_laggard(finding: Finding, proof: Proof, evidence: Evidence) -> None:
    seen = evidence.bundle.laggard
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
    shown = [each for each in lost.comparisons if each.rank in finding.ranks]
    own = {evidence.host(rank) for rank in topology.ranks_of(lost.replica)}
    require(
        all(topology.replica(each.rank) == lost.replica for each in shown), "a rank is another's"
    )
    require(
        own >= set(finding.hosts) >= {evidence.host(each.rank) for each in shown}, "wrong hosts"
    )
    twice = any(each.wrong_results > 1 for each in shown)
    require(twice or len({(each.step, each.batch) for each in shown}) > 1, "it has lost only once")
    if finding.outcome == "attributed":
        _is_isolated(evidence)


def _is_isolated(evidence: Evidence) -> None:
    """Activations carry an error to every rank of a replica, so only its one host can be shown."""
    lost, topology = evidence.bundle.lost, Topology(evidence.job)
    ranks = topology.ranks_of(lost.replica) if lost else ()
    require(len({evidence.host(rank) for rank in ranks}) == 1, "another host may have begun it")
    wrong = 0
    for each in lost.comparisons if lost else ():
        right = [r for r in each.results if r.apart <= APART_TIMES * each.noise]
        is_outvoted = len(right) > 1 and any(r.rank != each.rank for r in right)
        wrong += each.wrong_results * (each.kind == "outvoted" and is_outvoted)
    require(wrong > 1, "it has not been outvoted twice")
