"""The operator of a scenario's planned work. Both harnesses put these requests to the coordinators.

Each is repeated under one id until the ledger holds it, as a command's would be.
"""

from collections.abc import Container
from typing import NamedTuple

from firstfault import records
from firstfault.sim import faults
from firstfault.sim.physical.injector import Change
from firstfault.sim.scenario import Scenario

REPEAT_S = 0.5
REASON = "maintenance"


class Errand(NamedTuple):
    verb: str
    change: Change
    request: records.Request
    fields: dict[str, object]  # the same, for the API
    refusals: int = 0  # an id that has been refused stays so

    @property
    def request_id(self) -> str:
        first = f"{self.change.fault}-{self.change.stage}"
        return f"{first}-{self.refusals}" if self.refusals else first

    @property
    def recorded_as(self) -> str:
        return f"{self.verb}/{self.request_id}"


def _errand(fault: faults.Fault, change: Change) -> Errand | None:
    hosts = change.targets
    match fault, change.stage:
        case faults.Maintenance(), "begin" if hosts:
            return Errand("evict", change, records.Evict(hosts, REASON), {"hosts": hosts})
        case faults.Maintenance(), "end" if hosts:
            return Errand("release", change, records.Release(hosts), {"hosts": hosts})
        case faults.Resize(replicas=size), "begin":
            return Errand("resize", change, records.Resize(size, REASON), {"replicas": size})
        case faults.Rollback(step=step), "begin":
            return Errand("rollback", change, records.FullRestart(REASON, step), {"step": step})
    return None


class Operator:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._errands: dict[str, list[Errand]] = {}  # by fault, in order

    def hear(self, change: Change) -> bool:
        """Returns whether it calls for a request."""
        if errand := _errand(self._scenario.fault(change.fault), change):
            self._errands.setdefault(change.fault, []).append(errand)
        return errand is not None

    def due(self, recorded: Container[str]) -> list[Errand]:
        for errands in self._errands.values():
            errands[:] = [each for each in errands if each.recorded_as not in recorded]
        return [errands[0] for errands in self._errands.values() if errands]

    def refused(self, errand: Errand) -> None:
        """Only an eviction is tried again, for as long as its maintenance lasts."""
        errands = self._errands[errand.change.fault]
        if any(each.verb != "evict" for each in errands):
            errands.clear()
        errands[:] = [each._replace(refusals=each.refusals + 1) for each in errands]
