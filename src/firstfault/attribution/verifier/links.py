"""The certificate of a slow link."""

from firstfault.attribution.verdict import Finding
from firstfault.attribution.verifier.evidence import Evidence, require
from firstfault.evidence.links import SlowLink, Transfer
from firstfault.job.switches import fabric_of


def check_slow_link(finding: Finding, seen: SlowLink, evidence: Evidence) -> None:
    fabric = fabric_of(evidence.bundle.job.switches)
    behind = {host for each in seen.switches for host in fabric.under(each)} or {*seen.hosts[:1]}
    require(finding.hosts == seen.hosts and behind >= {*seen.hosts}, "it names other hosts")
    require(seen.group.took_s >= 1.4 * seen.group.usual_s, "the job's operations are no slower")

    def hops(transfer: Transfer, outward: bool) -> set[tuple[str, bool]]:
        near, far = (transfer.source, transfer.target)[:: 1 if outward else -1]
        return {(name, outward) for name in (near, *fabric.above(near) - fabric.above(far))}

    for slow in seen.slow:
        inward = slow.target in behind
        require(inward != (slow.source in behind), "a slow transfer did not cross that link")
        require(not slow.is_floor, "a host, and not the network, set a slow transfer's pace")
        quick = (each for each in seen.controls if each.bytes_per_s >= 1.3 * slow.bytes_per_s)
        cleared = {hop for each in quick for hop in hops(each, True) | hops(each, False)}
        uplinks = {name for name, _ in hops(slow, not inward) - cleared} - behind
        is_shared = any(len(fabric.under(name)) > 1 for name in uplinks)
        require(seen.switches or not is_shared, "the switch above that port could be the cause")
        require(hops(slow, inward) <= cleared, "a link beyond it could have slowed a transfer")
    peers = {end for each in seen.slow for end in (each.source, each.target)} - behind
    require(len(seen.slow) >= 3 and len(peers) >= 2, "one path would explain it")
