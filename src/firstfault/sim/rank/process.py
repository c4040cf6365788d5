"""What the parts of one simulated rank share.

The rank's work is written as a generator that reads like a training script. It yields whenever
it has to wait, having set `wake_at`, and is resumed on any input that may end the wait.
"""

from collections.abc import Generator, Iterable
from math import inf
from typing import TypeVar

from firstfault.effects import Now
from firstfault.evidence.positions import RankState
from firstfault.job.channels import label, members
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver import effects as driver_effects
from firstfault.rank.driver.core import Driver
from firstfault.rank.driver.messages import Part, Word
from firstfault.rank.fence import Sender
from firstfault.rank.progress import START_ALLOWANCE_S
from firstfault.rank.routes import address
from firstfault.sim.physical.links import Links
from firstfault.sim.rank.batches import Batches
from firstfault.sim.rank.checks import Checks
from firstfault.sim.rank.effects import Effect, Exit, Loaded, Log, Post, Refused, StepPhase
from firstfault.sim.rank.lines import Printer
from firstfault.sim.rank.messages import Chunk, Message, Reset, own_groups

CHECKPOINT_STEPS = 10

_ACTS = {"regroup": "join", "vote": "commit_step", "dp": "send_gradient", "copy": "serve_state"}

T = TypeVar("T")
Work = Generator[None, None, T]


class Process:
    def __init__(
        self, job: Job, sender: Sender, view: View, host: str, now: Now, cascade_s: float,
        microbatches: int,
    ) -> None:  # fmt: skip
        self.job, self.sender, self.host, self.now = job, sender, host, now
        self.topology = Topology(job)
        self.cascade_s = cascade_s  # until a peer's reset shows
        self.driver = Driver(self.topology, sender, view, host, CHECKPOINT_STEPS)
        self.routes = self.driver.routes  # for its own groups, which no view changes
        self.asked: list[driver_effects.Effect] = []  # by the driver, and not yet carried out
        self.answer: driver_effects.Effect | None = None  # from the driver, for the script
        self.is_parked = self.is_warming_up = False
        self.shard = self.topology.shard(sender.rank)
        self.gpu = sender.rank % job.ranks_per_host
        self.printer = Printer(host, sender.rank, self.gpu, pid=1000 + sender.process % 4_000_000)
        self.step = self.weights = 0
        self.copied_step = -1  # at which it last took its state from twins
        self.gradient = self.total = 0  # its own, and the latest sum over replicas
        self.batches = Batches(job, self.driver.replica, microbatches, view.size)
        self.checks: Checks | None = None
        self.left_out: frozenset[int] = frozenset()  # of that sum
        self.has_stepped = False
        self.has_differed = False  # from its twins, in this step
        self.effects: list[Effect] = []
        self.wake_at = now.mono_s
        self.hung: set[str] = set()  # why the CPU enqueues nothing
        self.device_dead = False
        self.mismatches = False  # the next collective that it enqueues is the wrong one
        self.holds_at: StepPhase | None = None
        self.links: Links | None = None
        self.exited = False
        # Published for the agent.
        self.state: RankState = "loading"
        self.started_at = self.moved_at = self.stepped_at = now.mono_s
        self.start_allowance_s = 2 * job.timing.resync_s + START_ALLOWANCE_S
        self.allowed_s = 0.0
        self.noticed = self.between_steps = self.awaits_data = False
        self.computed_s = self.step_computed_s = self.attempt_s = 0.0
        self.changes = 0

    @property
    def stuck(self) -> bool:
        return bool(self.hung) or self.device_dead

    def slowdown_of(self, channel: str, view: View) -> float:
        """How many times as long that channel's traffic takes, for its slowest link."""
        if not (self.links and self.links.slow):
            return 1.0
        topology, is_across = self.topology, label(channel) == "dp"
        ranks = (r for r in members(channel) if not is_across or view.trains(topology.replica(r)))
        hosts = (address(topology, view, rank)[0] for rank in ranks)
        return self.links.factor((channel, view.number), hosts)

    def move(self) -> None:
        self.moved_at = self.now.mono_s
        self.changes += 1

    def become(self, state: RankState, allowed_s: float = 0.0) -> None:
        self.state, self.allowed_s = state, allowed_s
        self.changes += 1

    def log(self, lines: Iterable[str], view: View | None = None) -> None:
        epoch = (view or self.driver.view).epoch
        self.effects.extend(Log(line, epoch) for line in lines)

    def load(self, step: int, weights: int) -> None:
        self.step, self.weights = step, weights
        self.driver.seat(self.batches.course.seated)
        lineage = self.driver.view.lineage
        self.effects.append(
            Loaded(self.sender.rank, self.sender.generation, lineage, step, weights)
        )

    def dump(self) -> bytes:
        return b"%d" % self.weights

    def dump_rest(self) -> dict[int, bytes] | None:
        """What a joiner needs beside the weights, in a job that deals, seats or checks."""
        if self.batches.is_plain and not self.checks:
            return None
        return {0: self.batches.dump(), 1: self.checks.dump() if self.checks else b""}

    def load_rest(self, rest: dict[int, bytes]) -> None:
        self.batches.load(rest[0])
        if self.checks:
            self.checks.load(rest[1])

    def refused(self, message: Message, reason: str) -> None:
        act = "serve_state" if isinstance(message, Word) else "join"
        if isinstance(message, Part | Chunk):
            act = _ACTS.get(label(message.channel), "send_gradient")
        self.effects.append(Refused(self.sender.rank, message.sender, act, reason))
        self.changes += 1

    def resets(self) -> Post:
        """What its sudden end would show its peers."""
        reset = Reset(self.sender, own_groups(self.sender.generation))
        peers = self.routes.in_replica()
        if self.driver.view.trains(self.driver.replica):
            peers += self.driver.routes.across()
        return Post(tuple(dict.fromkeys(peers)), reset)

    def ask(self, asked: list[driver_effects.Effect]) -> Work[driver_effects.Effect]:
        """Takes what a call of the driver gave, and waits for its answer."""
        self.asked += asked
        self.answer, self.is_parked = None, True
        while self.answer is None:
            self.wake_at = inf
            yield
        self.is_parked = False
        return self.answer

    def die_of(self, error: str) -> None:
        self.log(self.printer.raised(error))
        self.effects.append(self.resets())
        self.exit(1)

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
