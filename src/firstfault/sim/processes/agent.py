"""The real agent on a simulated host: faults in its seams, and the host's noise in its logs."""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from firstfault.agent.core import contract
from firstfault.agent.diagnosis.runner import Report
from firstfault.agent.shell.host import HostAgent, Input
from firstfault.agent.shell.launch import OnExit
from firstfault.agent.shell.setup import Seams
from firstfault.coordinator.machine import Alarm
from firstfault.evidence.batch import Batch
from firstfault.job.diagnosis import Test
from firstfault.rank.run_folder import Assignment
from firstfault.sim import history as seen
from firstfault.sim.physical import diagnosis
from firstfault.sim.physical.adapters import Adapters
from firstfault.sim.physical.injector import holds_hardware_record
from firstfault.sim.physical.physics import Physics
from firstfault.sim.physical.storm import Noise
from firstfault.sim.processes import control
from firstfault.sim.processes.setting import Surroundings, WallClock
from firstfault.sim.processes.stopwatch import AgentWatch
from firstfault.sim.scenario import STORM_S
from firstfault.wire.peers import Peer

NOISE_GAP_S = 0.1  # noise is printed in lumps at most this often
# What is left of a storm at the scenario's end is printed at about this rate, if that is faster.
DRAIN_LINES_PER_S = 100_000
MAX_DRAIN_SPEED = 60.0
MAX_QUEUED_INPUTS = 10_000  # while paused, as its sockets' buffers would hold them

_OBSERVED = contract.Spool, contract.Acknowledged, contract.Announce


class _KernelLauncher:
    """Asks the share, which plays the kernel, to start and kill this host's ranks."""

    def __init__(self, around: Surroundings, alive: tuple[tuple[int, int], ...]) -> None:
        self._send = around.send
        self._running: dict[tuple[int, int], OnExit | None] = dict.fromkeys(alive)

    def start(self, assignment: Assignment, on_exit: OnExit) -> None:
        self._running[assignment.rank, assignment.generation] = on_exit
        self._send(control.Want("start", assignment))

    def adopt(self, assignment: Assignment, on_exit: OnExit) -> bool:
        if alive := (assignment.rank, assignment.generation) in self._running:
            self._running[assignment.rank, assignment.generation] = on_exit
        return alive

    def stop(self, assignment: Assignment) -> None:
        self._send(control.Want("stop", assignment))

    def close(self) -> None:
        self._running.clear()

    def ended(self, news: control.RankEnded) -> None:
        if on_exit := self._running.pop((news.rank, news.generation), None):
            on_exit(news.code)


class _SimulatedTests:
    def __init__(self, host: str, physics: Physics) -> None:
        self._host, self._physics = host, physics
        self._timer: asyncio.TimerHandle | None = None

    def start(self, test: Test, report: Report) -> None:
        self._timer = asyncio.get_running_loop().call_later(
            diagnosis.TEST_S, lambda: report(diagnosis.result_of(test, self._host, self._physics))
        )

    def stop(self) -> None:
        if self._timer:
            self._timer.cancel()


class SimulatedAgent(HostAgent):
    def __init__(
        self, boot: control.Boot, around: Surroundings, on_exit: Callable[[int], None]
    ) -> None:
        setting, host = around.setting, boot.host
        self.launcher = _KernelLauncher(around, boot.alive)
        self._around, self._physics, self._exit = around, around.physics, on_exit
        self._clock = WallClock(around.physics, host)
        tests = _SimulatedTests(host, around.physics)
        seams = Seams(
            self._clock.wall_ns,
            self._gate,
            self._observe,
            self._carry,
            tests=tests,
            inventory=Adapters(lambda: around.physics.storage_answers(host)),
        )
        spare = host in setting.scenario.all_spares[setting.scenario.job.standby_hosts :]
        super().__init__(
            setting.config, host, setting.paths(host), self.launcher, spare=spare, seams=seams
        )
        share = setting.storm_shares.get(host, 0)
        self._noise = Noise(setting.scenario, host, share, boot.began_s)
        self._unread_s = boot.unread_s
        self._printer = Alarm(self._print)
        self._drained_from_s = math.inf
        speed = DRAIN_LINES_PER_S * STORM_S / max(setting.scenario.storm.events, 1)
        self._drain_speed = min(max(speed, 1.0), MAX_DRAIN_SPEED)
        self._queued: deque[Input] | None = None
        self._draw = random.Random(f"{setting.scenario.seed}/{host}/lag")
        self._watch = AgentWatch(host, around.recorder, around.tally)
        self._regroup = 0
        self._running = False

    async def run(self) -> None:
        await self.start()
        self._running = True
        while self._noise.due(self._unread_s):
            pass  # an earlier agent read these, or the host was off
        self._print()

    @property
    def drained(self) -> bool:
        """Whether it has nothing more to say, or cannot say it."""
        cut_off = not self._physics.management_open(self.host)
        if cut_off or self._queued is not None or not self._running:
            return True
        self.apply(self._core.flush)
        return not self._noise.storming and not self.unacknowledged

    def turn(self, turn: control.Turn) -> None:
        self._clock.adjust()
        self._noise.apply(turn.change, turn.at_s)
        if self._running:
            self._printer.no_later_than(self._noise.wake_at)

    def signal(self, name: control.Signal) -> None:
        if name == "kill":
            self._running, self._open = False, False
            self._cleanup.close()  # with no last flush, as under SIGKILL
            self._exit(-9)
        elif name == "stop" and self._queued is None:
            self._queued = deque(maxlen=MAX_QUEUED_INPUTS)
        elif name == "continue" and self._queued is not None:
            queued, self._queued = self._queued, None
            for step in (self._core.tick, *queued):
                self.apply(step)
            self._print()

    def apply(self, step: Input) -> None:
        if self._queued is None:
            super().apply(step)
        else:
            self._queued.append(step)

    def _wake(self) -> None:
        if self._queued is None:
            self._watch.woke("agent_late", self._timer_at_s)
        super()._wake()

    def _print(self) -> None:
        if self._queued is not None or not self._running:
            return
        now_s = due_s = time.monotonic()
        if self._around.draining:
            if not self._noise.storming:
                return
            self._drained_from_s = min(self._drained_from_s, now_s)
            due_s += (now_s - self._drained_from_s) * (self._drain_speed - 1)
        for printed in self._noise.due(due_s):
            self._around.recorder.add(seen.Offered(now_s, len(printed.lines)))
            if printed.ends is not None:
                self._watch.storm_ends(printed.ends)
            self.feed(printed.lines, printed.epoch)
        soonest_s = -math.inf if self._around.draining else self._noise.wake_at
        self._printer.no_later_than(max(soonest_s, now_s + NOISE_GAP_S))

    def hurry(self) -> None:
        self._printer.no_later_than(time.monotonic())

    def _gate(self, peer: Peer, outbound: bool) -> bool:
        if peer.role == "coordinator":
            return self._physics.management_open(self.host)
        ends = (self.host, peer.name) if outbound else (peer.name, self.host)
        # A power loss only stops a host's processes, and this machine's kernel would answer for it.
        return self._physics.training_open(*ends) and self._physics.kernel_runs(peer.name)

    def _carry(self, batch: Batch, send: Callable[[], None]) -> None:
        if (lag := self._physics.lag(self.host)) is None:
            send()
            return
        for _ in range(1 + (self._draw.random() < lag.duplicate)):
            delay_s = lag.lag_s * (self._draw.uniform(0.5, 1.0) if lag.reorder else 1.0)
            asyncio.get_running_loop().call_later(delay_s, send)

    def _observe(self, effect: contract.Effect) -> None:
        if type(effect) not in _OBSERVED:
            return
        record, cue = self._around.recorder.add, partial(control.Cue, host=self.host)
        match effect:
            case contract.Spool():
                record(seen.Spooled(time.monotonic(), effect.batch.count))
                self._watch.sealed(effect.batch)
            case contract.Acknowledged(batch=batch):
                record(seen.Acked(time.monotonic(), (seen.receipt(batch),)))
                self._watch.acknowledged(batch)
                if holds_hardware_record(batch):
                    self._around.cues.give(cue("acked", time.monotonic()))
                if not self._around.setting.layout.packs:
                    self._around.recorder.flush()  # this process may be killed at any moment
            case contract.Announce(view=view):
                self._watch.told(view)
                if view.regroup > self._regroup:
                    self._regroup = view.regroup
                    self._around.cues.give(cue("told", time.monotonic(), view=view.regroup))
