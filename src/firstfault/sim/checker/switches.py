"""A switch is named for its own trouble, and no host is named for a switch's."""

from collections.abc import Iterator

from firstfault.sim import faults
from firstfault.sim.checker.run import Judgement, Run

_LEAVES = faults.SwitchDown | faults.NicDown | faults.HostCrash | faults.HostFreeze


def switches_are_named(run: Run) -> Iterator[str]:
    for judged in run.judgements:
        yield from (f"verdict {judged.number} {why}" for why in _wrong(run, judged))


def _wrong(run: Run, judged: Judgement) -> Iterator[str]:
    verdict, racks, hosts = judged.verdict, run.scenario.racks, set(judged.verdict.hosts)
    hits = [hit for hit in run.faults.values() if hit.at_s <= judged.at_s]
    places = judged.before.places(run.job)
    idle = set(judged.before.parked)
    holders = {h for h, place in places.items() if run.topology.replicas_at(place) - idle}
    left = {host for hit in hits if isinstance(hit.fault, _LEAVES) for host in hit.targets}
    for switch in verdict.switches:
        if reached := sorted(holders.intersection(racks[switch]) - left - run.disturbed):
            yield f"names {switch}, though {reached[0]} never left the network"
    if verdict.switches and not hosts <= {h for each in verdict.switches for h in racks[each]}:
        yield "lists a host that its switches did not cut off"
    fatal = {h for hit in hits if isinstance(hit.fault, faults.GpuFatal) for h in hit.targets}
    lasting = (hit for hit in hits if judged.at_s < hit.until_s)
    down = (
        x for hit in lasting if isinstance(hit.fault, faults.SwitchDown) for x in hit.fault.target
    )
    for switch in (word for word in down if word in racks and fatal.isdisjoint(racks[word])):
        is_exact = holders.intersection(racks[switch]) == hosts and len(hosts) > 1
        if is_exact and verdict.findings[0].trouble == "absent" and not verdict.switches:
            yield f"names every host of {switch}, and no switch"
