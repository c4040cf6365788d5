"""A simulated rank, as its shell sees it: inputs and faults in, effects out.

It is a shell of the same driver as a real rank. The trainer is its training thread, and the
background thread does all that concerns other replicas. Every message passes the driver's fence.
"""

from heapq import nlargest
from math import inf
from signal import SIGABRT, SIGKILL, SIGSEGV
from typing import Literal

from msgspec.structs import replace

from firstfault.effects import Now
from firstfault.evidence.positions import RankState
from firstfault.job.channels import label
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank.checkpoints import Learn, Load, Reply
from firstfault.rank.driver.effects import Fenced
from firstfault.rank.driver.messages import News
from firstfault.rank.fence import Sender
from firstfault.rank.progress import Progress
from firstfault.sim.physical.links import Links
from firstfault.sim.rank.background import Background
from firstfault.sim.rank.checks import Checks, Error, Size
from firstfault.sim.rank.device import Device
from firstfault.sim.rank.effects import Effect, Post, StepPhase
from firstfault.sim.rank.messages import Chunk, Message, Reset, own_groups
from firstfault.sim.rank.process import Process
from firstfault.sim.rank.trainer import Trainer
from firstfault.sim.rank.unchanged import KEPT, listed, watched_progress
from firstfault.sim.rank.workload import Workload

Crash = Literal["device", "oom_kill", "segfault", "exception"]
_CRASHES: dict[Crash, tuple[int, str]] = {
    "device": (-SIGABRT, "RuntimeError: CUDA error: unspecified launch failure"),
    "oom_kill": (-SIGKILL, ""),
    "segfault": (-SIGSEGV, ""),
    "exception": (1, "KeyError: 'position_ids'"),
}


class Rank:
    def __init__(
        self,
        job: Job,
        rank: int,
        view: View,
        *,
        generation: int,
        process: int,
        host: str,
        now: Now,
        workload: Workload,
        cascade_s: float = 0.005,
    ) -> None:
        self.sender = Sender(rank, generation, process)
        self._process = Process(job, self.sender, view, host, now, cascade_s, workload.microbatches)
        self._driver = self._process.driver
        if workload.checks_numbers:
            self._process.checks = Checks(self._process.topology, self.sender)
        self._device = Device(self._process, workload.costs.traffic_s)
        self._kept: set[int] = set()  # the steps that it has found saved, or seen saved
        self._background = Background(self._process, workload)
        self._trainer = Trainer(self._process, self._device, workload)
        self._work = self._trainer.run()
        self.gpu = ""  # the address that it publishes

    @property
    def wake_at(self) -> float:
        process = self._process
        return inf if process.exited else min(process.wake_at, self._background.wake_at)

    @property
    def changes(self) -> int:
        """Rises whenever `progress` would give something new."""
        return self._process.changes

    @property
    def state(self) -> RankState:
        process = self._process
        return self._driver.state(process.state) if process.job.elastic else process.state

    @property
    def step(self) -> int:
        return self._process.step

    @property
    def trained(self) -> bool:
        return self._driver.trained if self._process.job.elastic else bool(self._device.done)

    @property
    def is_mismatched(self) -> bool:
        return self._device.is_mismatched or self._background.twins.is_mismatched

    @property
    def struck_by(self) -> list[str]:
        return self._trainer.struck_by

    @property
    def latest(self) -> View:
        return self._driver.latest

    @property
    def formed_in(self) -> int:
        return self._background.twins.formed_in

    @property
    def activity(self) -> str:
        """What its training thread does, or waits for."""
        if not self._process.is_parked:
            return "pipeline" if self._device.missing() else "computing"
        waits_in = next((label(op.channel) for op in self._driver.pending()), "view")
        return "sending" if waits_in == "dp" and self._background.twins.wake_at < inf else waits_in

    @property
    def donor(self) -> str:
        lacks_state = self._process.job.elastic and not self.trained and not self._driver.restores
        return self._trainer.donor() if lacks_state else ""

    def progress(self) -> Progress:
        """With what its host's kernel would show of a wait outside any operation."""
        process, progress, gpu = self._process, self._progress(), self.gpu
        if progress.pending:
            return replace(progress, gpu=gpu)
        if process.awaits_data:
            return replace(progress, gpu=gpu, blocked_on="loader")
        if "hang" in process.hung or not process.hung:  # a hung device looks like a busy one
            return replace(progress, gpu=gpu, blocked_on="device")
        return replace(progress, gpu=gpu, blocked_on="file", blocked_name="/mnt/corpus/index")

    def _progress(self) -> Progress:
        process, device, background = self._process, self._device, self._background
        if not process.job.elastic:
            return watched_progress(process, device)
        own = Progress(
            0, 0, device.enqueued, process.state, device.pending(), device.done, process.moved_at,
            process.allowed_s, process.noticed or device.has_timed_out, awaits=device.awaits(),
            familiar=device.familiar(), between_steps=process.between_steps,
            stepped_at_s=process.stepped_at, computed_s=process.computed_s,
            step_computed_s=process.step_computed_s, keeps_batch=bool(process.batches.total),
            by_batch=True,
            comparisons=process.checks.losses.latest if process.checks else (),
            awaited_load=process.batches.hand.awaited_load, attempt_s=process.attempt_s,
        )  # fmt: skip
        progress = self._driver.progress(own)
        if (saved := progress.checkpoint) and self._driver.writes_checkpoints:
            if saved.lineage == self._driver.view.lineage:
                self._kept.add(saved.step)
            progress = replace(progress, kept=tuple(nlargest(KEPT, self._kept)))
        if process.checks and process.checks.is_on_trial:
            progress = replace(progress, trained=False)
        if progress.awaits and process.is_parked and not background.is_long_wait:
            progress = replace(progress, awaits=())
        if background.twins.is_mismatched and progress.pending:
            wrong = replace(progress.pending[0], name="all_gather")
            progress = replace(progress, pending=(wrong,), familiar=False)
        return progress

    def resets(self) -> Post:
        """What this process's sudden end would show its peers."""
        return self._process.resets()

    def tick(self, now: Now) -> list[Effect]:
        return self._resume(now) if now.mono_s >= self.wake_at else []

    def resumed(self, paused_s: float, now: Now) -> list[Effect]:
        """The process was paused, which does not count toward its time-outs."""
        self._process.wake_at += paused_s
        self._device.deadline_s += paused_s
        self._background.postpone(paused_s)
        return self.tick(now)

    def on_view(self, view: View, now: Now) -> list[Effect]:
        return self._learn(view, now, told_host=self._process.host)

    def on_stored(self, reply: Reply, now: Now) -> list[Effect]:
        if not (isinstance(reply.request, Load) or reply.error):
            self._kept = listed(reply)
        if isinstance(reply.request, Learn):
            return []
        self._trainer.take(reply)
        return self._resume(now)

    def sets_aside(self, message: Message) -> bool:
        """Takes a chunk that changes nothing yet, as most do. Any other needs `on_message`."""
        device = self._device
        return (
            type(message) is Chunk
            and message.group == device.groups
            and self._driver.fence.knows(message.sender)
            and not device.deliver(message)
        )

    def on_message(self, message: Message, now: Now) -> list[Effect]:
        process = self._process
        process.now = now
        if isinstance(message, Chunk):
            if not self._take(message):
                return self._flush()
        elif isinstance(message, Reset):
            self._reset(message)
        elif isinstance(message, News):
            return self._learn(message.view, now, told_host="")
        elif process.job.elastic and not process.exited:
            process.asked += self._driver.receive(message)
        return self._resume(now)

    # Seams for faults.

    def crash(self, cause: Crash, now: Now) -> list[Effect]:
        process = self._process
        if not process.exited:
            code, error = _CRASHES[cause]
            process.log(process.printer.raised(error) if error else ())
            process.effects.append(self.resets())
            process.exit(code)
        return self._flush()

    def kill_device(self, now: Now) -> list[Effect]:
        """The device still does its part in one operation, but never marks it complete."""
        self._process.device_dead = True
        return self._resume(now)

    def hang(self, now: Now, kind: Literal["hang", "read"] = "hang") -> list[Effect]:
        self._process.hung.add(kind)
        return self._resume(now)

    def mismatch(self, now: Now) -> list[Effect]:
        self._process.mismatches = True
        return self._resume(now)

    def slow(self, factor: float, now: Now) -> list[Effect]:
        self._trainer.slowdown = factor
        return self._resume(now)

    def use_links(self, links: Links) -> None:
        self._process.links = links

    def miscalculate(self, error: Error | None) -> None:
        if self._process.checks:
            self._process.checks.error = error

    def read_bad_batch_at(self, step: int, size: Size) -> None:
        if self._process.checks:
            self._process.checks.bad_batches[step] = size

    def raise_at(self, step: int, now: Now) -> list[Effect]:
        self._trainer.raises_at = min(step, self._trainer.raises_at)
        return self._resume(now)

    def stall_storage_at(self, step: int, now: Now) -> list[Effect]:
        self._trainer.stalls_at = min(step, self._trainer.stalls_at)
        return self._resume(now)

    def mend(
        self, kind: Literal["hang", "read", "mismatch", "slow", "storage"], now: Now
    ) -> list[Effect]:
        if kind == "slow":
            return self.slow(1.0, now)
        if kind == "mismatch":
            self._process.mismatches = False
        if kind == "storage":
            self._trainer.stalls_at = inf
        self._process.hung.discard(kind)
        return self._resume(now)

    def hold(self, phase: StepPhase, now: Now) -> list[Effect]:
        self._process.holds_at = phase
        return self._resume(now)

    def release(self, now: Now) -> list[Effect]:
        self._process.holds_at = None
        return self._resume(now)

    def _resume(self, now: Now) -> list[Effect]:
        process, background = self._process, self._background
        process.now = now
        while not process.exited:
            if process.asked or process.is_parked or now.mono_s >= background.wake_at:
                background.advance()
            if isinstance(process.answer, Fenced):  # it keeps its position, which may be evidence
                process.answer, self._work = None, process.idle()
                process.log(process.printer.aborted(process.job.dp))
            was_parked = process.is_parked and process.answer is None
            next(self._work)
            if not process.asked and was_parked == process.is_parked:
                break
        return self._flush()

    def _flush(self) -> list[Effect]:
        effects, self._process.effects = self._process.effects, []
        return effects

    def _take(self, chunk: Chunk) -> bool:
        """Whether it may end a wait."""
        if reason := self._driver.fence.refuse(chunk.sender):
            self._process.refused(chunk, reason)
        elif chunk.group == self._device.groups:
            return self._device.deliver(chunk)
        else:
            self._background.twins.deliver(chunk)
            return chunk.group == self._background.twins.number
        return False

    def _reset(self, reset: Reset) -> None:
        twins, peer = self._background.twins, reset.sender
        if reset.group == self._device.groups:
            self._device.reset_by(peer.rank)
        generation = twins.view.generation(self._process.topology.replica(peer.rank))
        if reset.group in (twins.number, own_groups(generation)):
            twins.reset_by(peer.rank)

    def _learn(self, view: View, now: Now, told_host: str) -> list[Effect]:
        process = self._process
        # A dead device cannot abort its operations, so its rank never gets into another view.
        if process.job.elastic and not process.exited and not process.device_dead:
            process.asked += self._driver.learn(view, told_host)
        return self._resume(now)
