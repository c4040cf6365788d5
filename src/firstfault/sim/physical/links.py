"""Slow links: a host's port, or the uplink of a rack or a pod."""

from collections.abc import Hashable, Iterable, Sequence

from firstfault.sim import faults
from firstfault.sim.scenario import Scenario

LINE_BYTES_PER_S = 50e9


class Links:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self.may_slow = any(isinstance(each, faults.SlowLink) for each in scenario.faults)
        self._slow: dict[
            str, tuple[faults.SlowLink, list[set[str]]]
        ] = {}  # with who is behind each
        self._factors: dict[Hashable, float] = {}

    def apply(self, fault: faults.SlowLink, targets: Sequence[str]) -> None:
        """With no `targets`, it has ended."""
        racks, self._factors = self._scenario.racks, {}
        uplinks = [set(racks[word]) for word in fault.target if word in racks]
        ports = [{host} for host in set(targets).difference(*uplinks)]
        self._slow[fault.id] = fault, uplinks + ports
        if not targets:
            del self._slow[fault.id]

    def factor_of(self, group: Hashable, hosts: Iterable[str]) -> float:
        """Remembered, since each of a thousand twins asks at every step."""
        if self._slow and group not in self._factors:
            self._factors[group] = self.factor(hosts)
        return self._factors.get(group, 1.0)

    def factor(self, hosts: Iterable[str], *, in_a_diagnosis: bool = False) -> float:
        """How many times as long traffic among these takes."""
        if not self._slow:
            return 1.0
        ends = set(hosts)
        crossed = (
            fault.factor
            for fault, links in self._slow.values()
            if not (fault.hides and in_a_diagnosis)
            if any(0 < len(ends & behind) < len(ends) for behind in links)
        )
        return max(crossed, default=1.0)
