"""A switch is named for its own trouble, and no host is named for a switch's."""

from collections.abc import Iterator

from firstfault.sim import faults
from firstfault.sim.checker.run import Injected, Run

SLOW_FACTOR = 1.5


def is_an_uplinks(run: Run, hit: Injected, host: str) -> bool:
    """Whether it slows that host by a switch that has other hosts too."""
    racks = (run.scenario.racks.get(word, ()) for word in hit.fault.target)
    return isinstance(hit.fault, faults.SlowLink) and any(host in r and r[1:] for r in racks)


def behind_slow_links(run: Run, by_s: float) -> dict[str, set[str]]:
    """Under each kind of trouble, the hosts that a verdict may name for it by then."""
    slowed = [
        (hit, host)
        for hit in run.faults.values()
        if isinstance(hit.fault, faults.SlowLink) and hit.fault.factor >= SLOW_FACTOR
        for host in hit.targets
        if hit.at_s <= by_s
    ]
    ports = {host for hit, host in slowed if not is_an_uplinks(run, hit, host)}
    return {"slow_port": ports, "slow_switch": {host for _, host in slowed}}


def switches_are_named(run: Run) -> Iterator[str]:
    racks = run.scenario.racks
    for judged in run.judgements:
        verdict, hosts = judged.verdict, set(judged.verdict.hosts)
        hits = [hit for hit in run.faults.values() if hit.at_s <= judged.at_s]
        struck = {word for hit in hits for word in hit.fault.target if word in racks}
        holders = judged.before.places(run.job).keys()
        exact = [name for name in struck if holders & racks[name] == hosts and len(hosts) > 1]
        is_a_networks = verdict.findings[0].trouble in ("absent", "slow_switch")
        if exact and is_a_networks and not verdict.switches:
            yield f"verdict {judged.number} names every host of {exact[0]}, and no switch"
        faulty = {host for hit in hits for host in hit.targets}
        for switch in verdict.switches:
            if not hosts & faulty & {*racks[switch]}:
                yield f"verdict {judged.number} names {switch}, under which nothing was wrong"
