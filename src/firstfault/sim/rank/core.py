"""A simulated rank, as its shell sees it: inputs and faults in, effects out.

Every message passes the fence before it has any effect. One from a view that the rank has not
heard of yet waits, since only that view can say whether its sender may act.
"""

from math import inf
from signal import SIGABRT, SIGKILL, SIGSEGV
from typing import Literal

from firstfault.effects import Now
from firstfault.evidence.positions import RankState
from firstfault.job.channels import label
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank.checkpoints import Learn, Reply
from firstfault.rank.fence import Sender
from firstfault.rank.messages import Answer, News, Part
from firstfault.rank.progress import Progress
from firstfault.rank.routes import informs_store
from firstfault.sim.rank.device import Device
from firstfault.sim.rank.effects import Effect, Post, Refused, StepPhase
from firstfault.sim.rank.messages import Message, Reset
from firstfault.sim.rank.process import Process
from firstfault.sim.rank.trainer import Trainer
from firstfault.sim.rank.unchanged import watched_progress
from firstfault.sim.rank.workload import Workload

MAX_EARLY_PARTS = 1024

Crash = Literal["device", "oom_kill", "segfault", "exception"]
_CRASHES: dict[Crash, tuple[int, str]] = {
    "device": (-SIGABRT, "RuntimeError: CUDA error: unspecified launch failure"),
    "oom_kill": (-SIGKILL, ""),
    "segfault": (-SIGSEGV, ""),
    "exception": (1, "KeyError: 'position_ids'"),
}
_ACTS = {"regroup": "join", "vote": "commit_step", "Follow": "join", "Piece": "serve_state"}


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
        self._process = Process(job, self.sender, view, host, now)
        self._protocol = self._process.protocol
        self._device = Device(self._process, cascade_s)
        self._trainer = Trainer(self._process, self._device, workload)
        self._resync = self._trainer.resync
        self._work = self._trainer.run()
        self._early: list[Part] = []
        self._known = view  # the latest for which the early parts have been looked at
        self._deferred = view  # the latest that arrived while the rank was stuck or pausing

    @property
    def wake_at(self) -> float:
        return self._process.wake_at

    @property
    def changes(self) -> int:
        """Rises whenever `progress` would give something new."""
        return self._process.changes

    @property
    def state(self) -> RankState:
        return self._process.state

    @property
    def step(self) -> int:
        return max(self._protocol.step, 0)

    @property
    def trained(self) -> bool:
        return self._protocol.trained

    @property
    def latest(self) -> View:
        return self._protocol.latest

    @property
    def donor(self) -> str:
        donor = self._resync.follower.donor
        return donor[0] if donor and self._protocol.phase == "healing" else ""

    def progress(self) -> Progress:
        process, protocol, device = self._process, self._protocol, self._device
        if not process.job.elastic:
            return watched_progress(process, device)
        healing = protocol.phase == "healing"
        view = protocol.latest if healing else protocol.view
        return Progress(
            view.number,
            self.step,
            0 if healing or protocol.phase == "regrouping" else device.enqueued,
            process.state,
            self._resync.follower.pending() if healing else device.pending(),
            dict(device.done),
            process.moved_at,
            process.allowed_s,
            process.noticed,
            view.epoch,
            view.regroup,
            protocol.trained,
            protocol.checkpoint,
            protocol.fence.refused,
            device.awaits(),
            device.familiar(),
            stepped_at_s=process.stepped_at,
        )

    def resets(self) -> Post:
        """What this process's sudden end would show its peers."""
        return self._device.resets()

    def tick(self, now: Now) -> list[Effect]:
        return self._resume(now) if now.mono_s >= self._process.wake_at else []

    def resumed(self, paused_s: float, now: Now) -> list[Effect]:
        """The process was paused, which does not count toward its time-outs."""
        self._process.wake_at += paused_s
        self._device.deadline_s += paused_s
        return self.tick(now)

    def on_view(self, view: View, now: Now) -> list[Effect]:
        return self._learn(view, now, told_host=self._process.host)

    def on_stored(self, reply: Reply, now: Now) -> list[Effect]:
        if isinstance(reply.request, Learn):
            return []
        self._trainer.take(reply)
        return self._resume(now)

    def on_reset(self, peer: int, now: Now) -> list[Effect]:
        self._process.now = now
        self._device.reset_by(peer)
        return self._resume(now)

    def on_message(self, message: Message, now: Now) -> list[Effect]:
        if isinstance(message, Part):
            return self._resume(now) if self._take(message) else self._flush()
        if isinstance(message, News):
            return self._learn(message.view, now, told_host="")
        if isinstance(message, Reset):
            current = message.view >= self._protocol.view.regroup
            return self.on_reset(message.sender.rank, now) if current else []
        if self._refuse(message):
            return self._flush()
        if isinstance(message, Answer):
            self._resync.follower.receive(message)
        else:
            self._resync.answer(message)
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

    def hang(self, now: Now) -> list[Effect]:
        self._process.hung.add("hang")
        return self._resume(now)

    def mismatch(self, now: Now) -> list[Effect]:
        self._device.mismatches = True
        return self._resume(now)

    def slow(self, factor: float, now: Now) -> list[Effect]:
        self._trainer.slowdown = factor
        return self._resume(now)

    def raise_at(self, step: int, now: Now) -> list[Effect]:
        self._trainer.raises_at = min(step, self._trainer.raises_at)
        return self._resume(now)

    def stall_storage_at(self, step: int, now: Now) -> list[Effect]:
        self._trainer.stalls_at = min(step, self._trainer.stalls_at)
        return self._resume(now)

    def mend(self, kind: Literal["hang", "mismatch", "slow", "storage"], now: Now) -> list[Effect]:
        if kind == "slow":
            return self.slow(1.0, now)
        if kind == "mismatch":
            self._device.mismatches = False
        if kind == "storage":
            self._trainer.stalls_at = inf
        self._process.hung.discard(kind)
        self._resync.serve()
        return self.on_view(self._deferred, now) + self._resume(now)

    def hold(self, phase: StepPhase, now: Now) -> list[Effect]:
        self._trainer.holds_at = phase
        return self._resume(now)

    def release(self, now: Now) -> list[Effect]:
        self._trainer.holds_at = None
        return self._resume(now)

    def _resume(self, now: Now) -> list[Effect]:
        process = self._process
        process.now = now
        while not process.exited:
            next(self._work)
            if self._known is self._protocol.latest:
                break
            self._known, early, self._early = self._protocol.latest, self._early, []
            for part in early:
                self._take(part)
        if self._deferred.number > self._protocol.latest.number and process.heeds_views:
            return self.on_view(self._deferred, now)
        return self._flush()

    def _flush(self) -> list[Effect]:
        effects, self._process.effects = self._process.effects, []
        return effects

    def _take(self, part: Part) -> bool:
        protocol = self._protocol
        if part.view > protocol.latest.number:
            if len(self._early) < MAX_EARLY_PARTS:
                self._early.append(part)
            return False
        if self._refuse(part) or part.view < protocol.view.number:
            return False
        return self._device.deliver(part)

    def _refuse(self, message: Message) -> bool:
        if reason := self._protocol.fence.refuse(message.sender):
            kind = label(message.channel) if isinstance(message, Part) else type(message).__name__
            act = _ACTS.get(kind, "send_gradient")
            self._process.effects.append(Refused(self.sender.rank, message.sender, act, reason))
            self._process.changes += 1
        return bool(reason)

    def _learn(self, view: View, now: Now, told_host: str) -> list[Effect]:
        process, protocol = self._process, self._protocol
        if view.number <= protocol.latest.number or process.exited or not process.job.elastic:
            return self._flush()
        if not process.heeds_views:
            self._deferred = max(view, self._deferred, key=lambda known: known.number)
            return self._flush()
        process.now = now
        process.changes += 1
        left = protocol.view
        interrupted = protocol.learn(view)
        if informs_store(process.topology, view, self.sender.rank):
            process.effects.append(Learn(view))
        if not interrupted:
            return self._resume(now)
        self._leave(left)
        effects = self._resume(now)
        routes = self._device.routes
        if protocol.phase == "regrouping" and routes and (peers := routes.gossips_to(told_host)):
            effects.insert(0, Post(peers, News(self.sender, view)))
        return effects

    def _leave(self, left: View) -> None:
        process, device = self._process, self._device
        if device.routes:
            process.log(process.printer.aborted(process.job.ranks), left)
        if self._protocol.phase == "fenced":  # it keeps its position, which may be evidence
            self._work = process.idle()
            return
        self._resync.follower.left(left, device.missing())
        device.abort()
        process.noticed = False
        self._work = self._trainer.run()
