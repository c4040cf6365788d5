"""Faults that wait for a rank: for one to start, or to reach a phase of its step."""

from collections.abc import Iterator

from firstfault.sim import faults
from firstfault.sim.physical.injector import Change
from firstfault.sim.physical.physics import Act, Physics
from firstfault.sim.scenario import Scenario


class PendingFaults:
    def __init__(self, scenario: Scenario, physics: Physics) -> None:
        self._scenario, self._physics = scenario, physics
        self.armed: dict[str, Change] = {}  # faults that wait for a step phase
        self.job_wide: dict[str, tuple[Act, int, int]] = {}  # with its epoch, and its step

    def awaiting(self, host: str, gpu: int, lineage: int) -> Iterator[tuple[Act, int]]:
        """What a rank that starts now will suffer, and from which step.

        Until the next full restart, a job-wide cause meets it at the same step as all the others.
        """
        steps = {}
        for name, (act, epoch, step) in self.job_wide.items():
            if lineage <= epoch:
                steps[name] = step
                if act.what in ("raise", "bad_batch"):
                    yield act, step
        for act in self._physics.standing(host, gpu):
            yield act, steps.get(act.fault.id, 0)

    def armed_on(self, host: str) -> list[faults.Fault]:
        changes = (change for change in self.armed.values() if host in change.targets)
        return [self._scenario.fault(change.fault) for change in changes]
