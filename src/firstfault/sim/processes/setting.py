"""What every process of a share inherits, and what the tenants of one process have in common."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from firstfault.agent.shell.setup import Paths
from firstfault.config.cluster import Config
from firstfault.effects import Now
from firstfault.sim.physical import storm
from firstfault.sim.physical.physics import Physics
from firstfault.sim.processes import control
from firstfault.sim.processes.layout import Layout
from firstfault.sim.processes.recorder import Cues, Recorder
from firstfault.sim.processes.stopwatch import Tally
from firstfault.sim.rank.workload import Workload

GATHER_S = 0.02
# Agents read a board twice a second, so most of what a rank could publish is never seen. One with a
# process of its own may be stopped at any moment, and so may not wait.
PUBLISH_SHARE = 0.005  # of a step


class Setting:
    def __init__(self, layout: Layout, config: Config, folder: Path, memory: Path) -> None:
        self.layout, self.scenario, self.job = layout, layout.scenario, layout.job
        self.config, self.folder, self.memory = config, folder, memory
        self.storm_shares = storm.shares(self.scenario)
        self.publish_s = PUBLISH_SHARE * self.scenario.timing.step_s if layout.packs else 0.0
        self.workload = Workload(self.scenario)
        # Hundreds of ranks in a pack get a vote at once, and real ones would not take turns.
        # So each acts as of when its input came, up to this long ago, and its next pass catches up.
        self.made_up_s = self.workload.overlap_s if layout.packs else 0.0
        self.physics = Physics(self.scenario)  # never changed here, so each child starts afresh

    def paths(self, host: str) -> Paths:
        return Paths(self.folder / "hosts" / host, self.memory / host, self.kernel_log(host))

    def kernel_log(self, host: str) -> Path:
        return self.folder / "hosts" / host / "kernel.log"


class Timers:
    """One of the loop's timers for all that is due in a millisecond. None can be cancelled."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._due: dict[int, list[Callable[[], None]]] = {}

    def add(self, at_s: float, call: Callable[[], None]) -> None:
        if (by_ms := int(1000 * at_s) + 1) in self._due:
            self._due[by_ms].append(call)
        else:
            self._due[by_ms] = [call]
            self._arm(by_ms)

    def _arm(self, by_ms: int) -> None:
        # The loop rounds to the nearest millisecond.
        self._loop.call_later((by_ms + 0.5) / 1000 - time.monotonic(), self._ring, by_ms)

    def _ring(self, by_ms: int) -> None:
        if 1000 * time.monotonic() < by_ms:
            self._arm(by_ms)
            return
        for call in self._due.pop(by_ms):
            call()


@dataclass
class Surroundings:
    """One process's view of the simulated world, and its line to the share."""

    setting: Setting
    send: Callable[[control.FromPack], None]
    draining: bool = False  # the scenario is over, so hosts print nothing new

    @property
    def physics(self) -> Physics:
        return self.setting.physics

    @cached_property
    def recorder(self) -> Recorder:
        return Recorder(lambda observed: self.send(control.Report(observed)), GATHER_S)

    @cached_property
    def timers(self) -> Timers:
        return Timers()

    @cached_property
    def tally(self) -> Tally:
        return Tally(self.recorder)

    @cached_property
    def cues(self) -> Cues:
        return Cues(self.send)


class WallClock:
    """A host's clock: the true time, off by its skew and by any steps."""

    def __init__(self, physics: Physics, host: str) -> None:
        self._physics, self._host = physics, host
        self.adjust()

    def adjust(self) -> None:
        self._offset_ns = self._physics.wall_offset_ns(self._host)

    def wall_ns(self) -> int:
        return time.time_ns() + self._offset_ns

    def at(self, mono_s: float) -> Now:
        return Now(mono_s, time.time_ns() + self._offset_ns)

    def now(self) -> Now:
        return self.at(time.monotonic())
