"""What the parts of one simulated rank share.

The rank's work is written as a generator that reads like a training script. It yields whenever
it has to wait, having set `wake_at`, and is resumed on any input that may end the wait.
"""

from collections.abc import Generator, Iterable
from math import inf
from typing import TypeVar

from firstfault.effects import Now
from firstfault.evidence.positions import RankState
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.fence import Sender
from firstfault.rank.progress import START_ALLOWANCE_S
from firstfault.rank.protocol import StepProtocol
from firstfault.sim.rank.effects import Effect, Exit, Loaded, Log
from firstfault.sim.rank.lines import Printer

T = TypeVar("T")
Work = Generator[None, None, T]


class Process:
    def __init__(self, job: Job, sender: Sender, view: View, host: str, now: Now) -> None:
        self.job, self.sender, self.host, self.now = job, sender, host, now
        self.topology = Topology(job)
        self.protocol = StepProtocol(self.topology, sender, view)
        self.shard = self.topology.shard(sender.rank)
        self.gpu = sender.rank % job.ranks_per_host
        self.printer = Printer(host, sender.rank, self.gpu, pid=1000 + sender.process % 4_000_000)
        self.weights = 0
        self.effects: list[Effect] = []
        self.wake_at = now.mono_s
        self.hung: set[str] = set()  # why the CPU enqueues nothing, and answers nobody
        self.device_dead = False
        self.pausing = False  # in the script's own code, between steps
        self.exited = False
        # Published for the agent.
        self.state: RankState = "loading"
        self.started_at = self.moved_at = self.stepped_at = now.mono_s
        self.start_allowance_s = 2 * job.timing.resync_s + START_ALLOWANCE_S
        self.allowed_s = 0.0
        self.noticed = False
        self.changes = 0

    @property
    def stuck(self) -> bool:
        return bool(self.hung) or self.device_dead

    @property
    def heeds_views(self) -> bool:
        return not self.stuck and not self.pausing

    def move(self) -> None:
        self.moved_at = self.now.mono_s
        self.changes += 1

    def become(self, state: RankState, allowed_s: float = 0.0) -> None:
        self.state, self.allowed_s = state, allowed_s
        self.changes += 1

    def log(self, lines: Iterable[str], view: View | None = None) -> None:
        epoch = (view or self.protocol.view).epoch
        self.effects.extend(Log(line, epoch) for line in lines)

    def load(self, step: int, weights: int) -> None:
        self.weights = weights
        lineage = self.protocol.view.lineage
        self.effects.append(
            Loaded(self.sender.rank, self.sender.generation, lineage, step, weights)
        )

    def exit(self, code: int) -> None:
        self.effects.append(Exit(code))
        self.exited, self.wake_at = True, inf

    def sleep_until(self, mono_s: float) -> Work[None]:
        self.wake_at = mono_s
        while self.now.mono_s < self.wake_at:
            yield

    def while_hung(self) -> Work[None]:
        while self.hung:
            self.wake_at = inf
            yield

    def while_stuck(self) -> Work[None]:
        while self.stuck:
            self.wake_at = inf
            yield

    def idle(self) -> Work[None]:
        """Waits until the work is replaced."""
        while True:
            self.wake_at = inf
            yield
