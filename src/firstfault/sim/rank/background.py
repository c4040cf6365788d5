"""A simulated rank's background thread: it carries out what the driver asks, and watches its waits.

It runs on while the training thread computes, pauses or hangs. A wait across replicas is logged at
the time-out, and never given up, since only the coordinators can tell whether it is in vain.
"""

from math import inf

from firstfault.job.channels import label
from firstfault.job.view import Checkpoint
from firstfault.rank.checkpoints import Learn, Save
from firstfault.rank.driver import effects
from firstfault.rank.driver.core import RESEND_S
from firstfault.rank.routes import informs_store
from firstfault.sim.rank.effects import Post
from firstfault.sim.rank.process import Process
from firstfault.sim.rank.twins import Twins
from firstfault.sim.rank.workload import Workload

_WATCHED = ("dp", "vote")


class Background:
    def __init__(self, process: Process, workload: Workload) -> None:
        self._process, self._driver = process, process.driver
        self.twins = Twins(process, workload)
        self.is_long_wait = False  # it publishes whom it waits for only then, to keep steps cheap
        self._resend_at = self._long_at = self._time_out_at = inf
        self._moves = 0
        self._shown: object = None

    @property
    def wake_at(self) -> float:
        return min(self.twins.wake_at, self._resend_at, self._long_at, self._time_out_at)

    def postpone(self, paused_s: float) -> None:
        self._time_out_at += paused_s

    def advance(self) -> None:
        process, driver, now_s = self._process, self._driver, self._process.now.mono_s
        if now_s >= self._resend_at:
            self._resend_at = inf
            process.asked += driver.resend()
        self.twins.advance()
        while process.asked:
            asked, process.asked = process.asked, []
            for effect in asked:
                self._carry_out(effect)
            self.twins.advance()
        if self._resend_at == inf and driver.unanswered:
            self._resend_at = now_s + min(RESEND_S, process.job.timing.settle_s / 4)
        self._watch(now_s)

    def _carry_out(self, effect: effects.Effect) -> None:
        process, driver = self._process, self._driver
        match effect:
            case effects.Post():
                process.effects.append(Post(effect.to, effect.message))
            case effects.Decided() | effects.Begin() | effects.Again() | effects.Redo():
                process.answer = effect
            case effects.More() | effects.Fill():
                process.answer = effect
            case effects.Left() | effects.Overtaken() | effects.Alone() | effects.Fenced():
                process.answer = effect
            case effects.Foresee():
                has_dealt = process.batches.foresee(effect.members, effect.has_room)
                process.asked += driver.foreseen(effect.view, has_dealt)
            case effects.Learned():
                process.changes += 1
                if informs_store(process.topology, effect.view, process.sender.rank):
                    process.effects.append(Learn(effect.view))
            case effects.Refused():
                process.refused(effect.message, effect.reason)
            case effects.Save():
                checkpoint, data = Checkpoint(driver.view.lineage, effect.step), process.dump()
                writer = process.sender, driver.replica
                process.effects.append(
                    Save(driver.latest, *writer, checkpoint, process.shard, data)
                )
            case effects.Differs():
                process.log(
                    [f"firstfault: replicas {effect.replicas} differ at step {effect.step}"]
                )
                process.has_differed = driver.replica in effect.replicas
                if effect.split:
                    process.log(process.printer.raised("RefusalError: the replicas differ"))
                    process.exit(1)
            case _:
                if (
                    isinstance(effect, effects.Abort)
                    and self.twins.view.number < driver.view.regroup
                ):
                    process.log(process.printer.aborted(process.job.dp), self.twins.view)
                    process.noticed = False
                self.twins.take(effect)

    def _watch(self, now_s: float) -> None:
        process, driver, timing = self._process, self._driver, self._process.job.timing
        if driver.moves != self._moves:
            self._moves, self.is_long_wait = driver.moves, False
            self._long_at = now_s + timing.settle_s / 2
            self._time_out_at = now_s + timing.collective_timeout_s
            process.move()
        if not process.is_parked:
            self._long_at = self._time_out_at = inf
            self.is_long_wait = False
        if now_s >= self._long_at:
            self._long_at, self.is_long_wait = inf, True
        if now_s >= self._time_out_at:
            self._time_out_at = inf
            self._log_time_out()
        if self.is_long_wait or driver.phase != "stepping" or not driver.trained:
            shown = driver.state(process.state), driver.trained, driver.pending(), driver.awaits()
            process.changes += shown != self._shown
            self._shown = shown

    def _log_time_out(self) -> None:
        process, timeout_s = self._process, self._process.job.timing.collective_timeout_s
        for op in self._driver.pending()[:1]:
            if label(op.channel) in _WATCHED and not process.is_warming_up:
                process.log(process.printer.timed_out(op, op.seq, timeout_s, process.now.wall_ns))
                process.noticed = True
                process.changes += 1
