"""Slow links: a host's port, or the uplink of a rack. Traffic is as slow as its slowest link."""

from collections.abc import Hashable, Iterable, Sequence

from firstfault.sim import faults
from firstfault.sim.scenario import Scenario


class Links:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        # By fault: its factor, and the hosts behind each of its links.
        self.slow: dict[str, tuple[float, list[set[str]]]] = {}
        self._factors: dict[Hashable, float] = {}

    def begin(self, fault: faults.SlowLink, targets: Sequence[str]) -> None:
        racks = self._scenario.racks
        uplinks = [set(racks[word]) for word in fault.target if word in racks]
        ports = [{host} for host in set(targets).difference(*uplinks)]
        self.slow[fault.id], self._factors = (fault.factor, uplinks + ports), {}

    def end(self, fault: faults.SlowLink) -> None:
        self.slow.pop(fault.id, None)
        self._factors = {}

    def factor(self, group: Hashable, hosts: Iterable[str]) -> float:
        """How many times as long their traffic takes. Kept, since a thousand twins ask alike."""
        if group not in self._factors:
            ends = set(hosts)
            crossed = (
                factor
                for factor, links in self.slow.values()
                if any(0 < len(ends & behind) < len(ends) for behind in links)
            )
            self._factors[group] = max(crossed, default=1.0)
        return self._factors[group]
