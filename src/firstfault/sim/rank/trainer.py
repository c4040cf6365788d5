"""The simulated rank's training script: load, then step until told to stop.

The workload says which passes a step has, how long each takes, and when the script pauses. An
elastic script ends each step by offering its gradient to the driver, and no view interrupts it. An
unchanged script has no driver: it meets the others once, and sums its gradient itself.
"""

from collections.abc import Sequence
from math import ceil, inf

from firstfault.agent.core.contract import METRIC_PREFIX
from firstfault.job.view import Checkpoint
from firstfault.rank.checkpoints import Learn, Load, Reply, Save
from firstfault.rank.driver import effects
from firstfault.rank.driver.group import donors_of
from firstfault.rank.routes import address, members_of
from firstfault.rank.shares import Share
from firstfault.sim.rank.costs import room_at
from firstfault.sim.rank.device import Device, Planned
from firstfault.sim.rank.effects import (
    Applied,
    Computing,
    Extra,
    Reached,
    ResyncBegan,
    Spoiled,
    StepPhase,
)
from firstfault.sim.rank.model import MICROBATCHES, initial_state, mix, reduced, sample, weighted
from firstfault.sim.rank.operations import StepOperations, plan_step
from firstfault.sim.rank.process import CHECKPOINT_STEPS, Process, Work
from firstfault.sim.rank.unchanged import NEWEST, pointed_at
from firstfault.sim.rank.workload import Schedule, Workload
from firstfault.sim.traces import Worker

START_SHARE = 0.2  # of `resync_s` goes on starting the process, before it looks for any state
_OFFERS_AGAIN = effects.Begin, effects.Again, effects.Redo, effects.More, effects.Decided


class Trainer:
    def __init__(self, process: Process, device: Device, workload: Workload) -> None:
        self._process, self._device, self._workload = process, device, workload
        self._driver = process.driver
        self._worker = Worker(process.driver.replica, process.topology.stage(process.sender.rank))
        self._operations: StepOperations | None = None
        self._attempts = 0  # from which sequence numbers count
        self._paused_after = 0  # the latest step whose pauses are over
        self._joined_at = -1  # the latest step that it has begun on a copy
        self._updated_at = -1  # the step whose update a fault has yet to have its chance at
        self._stored: Reply | None = None
        self._began_s = self._due_s = self._computed_before_s = 0.0
        self._pace = 1.0  # the share of their times that its passes take
        self._load = 0.0  # of the rounds that it has timed, as `Batches.load_of` gives it
        self._room_in_s = inf  # of computing, until it comes to its round's spare places
        process.batches.hand.keeps_room = not workload.traced
        self._right = 0  # its own gradient, as a sound GPU computes it
        # Seams for faults.
        self.slowdown = 1.0
        self.raises_at = self.stalls_at = inf
        self.struck_by: list[str] = []  # the mode of each job-wide cause that it has come to

    def run(self) -> Work[None]:
        process = self._process
        if process.shard == 0:
            process.effects.append(Learn(self._driver.latest))
        if self._driver.phase != "ended":
            yield from self._run_elastic() if process.job.elastic else self._run_unchanged()
        yield from process.idle()

    def take(self, reply: Reply) -> None:
        self._stored = reply
        if isinstance(reply.request, Save) and self._process.job.elastic:
            step = reply.request.checkpoint.step
            self._process.asked += self._driver.saved(step, not reply.error)

    def donor(self) -> str:
        """The host that it would copy the first share of its state from."""
        topology, view = self._process.topology, self._driver.latest
        others = [r for r in members_of(topology, view) if r != self._worker.replica]
        donors = donors_of(topology, self._process.sender.rank, others)
        return address(topology, view, donors[0])[0] if donors else ""

    def _run_elastic(self) -> Work[None]:
        process, driver = self._process, self._driver
        restored = yield from self._restore() if driver.restores else self._start_up()
        answer = yield from process.ask(driver.start(restored))
        while isinstance(answer, _OFFERS_AGAIN):
            if isinstance(answer, effects.Decided):
                members, out = answer.members, process.left_out
                members = tuple([r for r in members if r not in out]) if out else members
                batches = self._decided(answer, members)
                yield from self._apply(answer.step, answer.view, members, batches)
                process.asked += driver.applied()
                if answer.stop:
                    break
            if isinstance(answer, effects.More):
                yield from self._do_more(answer.step)
            else:
                if isinstance(answer, effects.Redo):
                    yield from self._repeat(answer)
                else:
                    self._begin_attempt(answer)
                process.gradient = yield from self._attempt(answer.step)
            process.become("running")
            may_grow = bool(process.batches.total) and not process.batches.hand.has_taken
            answer = yield from process.ask(driver.offer(may_grow))
        if isinstance((yield from process.ask(driver.leave(save=True))), effects.Alone):
            yield from self._raise("RuntimeError: this rank left the loop, but others train on")
        process.become("finished")
        process.exit(0)

    def _decided(self, answer: effects.Decided, members: tuple[int, ...]) -> Share | None:
        process = self._process
        process.has_stepped, witnesses = True, process.checks.witnesses if process.checks else ()
        batches = process.batches.decided(
            members, answer.joined, witnesses, answer.leaving, answer.size
        )
        self._driver.seat(process.batches.course.seated)
        if process.checks:
            process.checks.decided()
            process.changes += 1
            if process.checks.is_spoiled:
                process.effects.append(Spoiled(self._driver.view.lineage, answer.step))
        return batches

    def _repeat(self, order: effects.Redo) -> Work[None]:
        process, self._due_s = self._process, self._process.now.mono_s
        for repeat in order.repeats:
            if repeat.of != self._worker.replica:
                yield from self._attempt(order.step, repeat.of)
            elif process.checks and process.batches.is_witness:
                process.checks.drop_own()
                process.batches.stop_witnessing()

    def _do_more(self, step: int) -> Work[None]:
        """The batches that it has been dealt go through the pipeline in a round of their own."""
        process = self._process
        if (dealt := process.batches.take_dealt()) is None:
            return
        (share, adds), self._due_s = dealt, process.now.mono_s
        if share:
            self._tell_of_extra_work(step)
        right = (yield from self._rounds(step, share)) + self._right * adds
        if process.checks:
            process.checks.drop_own()
        process.gradient = self._result(step, self._worker.replica, right, adds)
        yield from process.while_hung()

    def _tell_of_extra_work(self, step: int) -> None:
        if self._process.shard == 0:
            lineage = self._driver.view.lineage
            self._process.effects.append(Extra(self._worker.replica, lineage, step + 1))

    def _begin_attempt(self, answer: effects.Begin | effects.Again | effects.Decided) -> None:
        process, step = self._process, answer.step
        step_s, is_warm_up = process.job.timing.step_s, getattr(answer, "warm_up", False)
        if process.checks:
            process.checks.begin()
        process.batches.open(step, bool(process.checks and process.checks.is_new))
        if process.has_differed:
            process.has_differed, self._joined_at = False, step
        process.is_warming_up, self._due_s = is_warm_up, process.now.mono_s
        if is_warm_up:
            self._paused_after, self._pace = step, self._warm_up_s / step_s
        else:
            self._pace = 1 - self._workload.reduce_s / step_s
            process.become("running")
            if process.batches.load_of(process.batches.share) > 1:
                self._tell_of_extra_work(step)
            if step != self._joined_at:  # or its first copy for this step was in vain
                process.effects.append(Computing(process.sender.rank, step))
            if step == process.copied_step:  # it has missed the pauses that came before this step
                self._paused_after = self._joined_at = step

    def _run_unchanged(self) -> Work[None]:
        process, device, routes = self._process, self._device, self._driver.routes
        step = yield from self._restore()
        device.begin([Planned(routes.regroup, per_step=0, patient=True)], 0)
        yield from device.run(0)  # stands for the rendezvous in `init_process_group`
        if not self._driver.restores:
            return
        device.count_afresh()
        process.become("running")
        self._due_s = process.now.mono_s
        while True:
            process.total = yield from device.run((yield from self._attempt(step)))
            step += 1
            yield from self._apply(step, routes.view.number, routes.members)
            if step % CHECKPOINT_STEPS == 0 and self._worker.replica == routes.members[0]:
                view, sender, replica = routes.view, process.sender, self._worker.replica
                checkpoint = Checkpoint(view.lineage, step)
                save = Save(view, sender, replica, checkpoint, process.shard, process.dump())
                process.effects.append(save)

    @property
    def _warm_up_s(self) -> float:
        """A replacement's last work before it is ready is one step's passes."""
        timing = self._process.job.timing
        return min(timing.step_s, (1 - START_SHARE) * timing.resync_s)

    def _start_up(self) -> Work[None]:
        process, resync_s = self._process, self._process.job.timing.resync_s
        process.become("loading", 2 * resync_s)
        yield from process.sleep_until(process.started_at + START_SHARE * resync_s)
        yield from process.while_stuck()
        sender = process.sender
        process.effects.append(ResyncBegan(sender.rank, sender.generation, self.donor()))
        yield from process.sleep_until(process.started_at + resync_s - self._warm_up_s)
        yield from process.while_stuck()

    def _restore(self) -> Work[int]:
        process, view = self._process, self._driver.view
        resync_s = process.job.timing.resync_s
        process.become("loading", process.start_allowance_s)
        if view.lineage:  # the very first start is instant, to keep runs short
            ready_at = process.now.mono_s + resync_s
            yield from process.sleep_until(process.now.mono_s + START_SHARE * resync_s)
            process.effects.append(ResyncBegan(process.sender.rank, process.sender.generation, ""))
            yield from process.sleep_until(ready_at)
        yield from process.while_stuck()
        step, weights = 0, initial_state(process.shard)
        restore = view.restore
        if view.lineage and not process.job.elastic:
            restore = pointed_at((yield from self._use_store(Load(view, NEWEST, process.shard))))
        if restore:
            reply = yield from self._use_store(Load(view, restore, process.shard))
            if reply.error:
                yield from self._raise(f"RuntimeError: {reply.error}")
            step, weights = restore.step, int(reply.data)
        self._paused_after = step
        process.load(step, weights)
        return step

    def _attempt(self, step: int, of: int | None = None) -> Work[int]:
        """Returns its gradient, for its own batch unless it is of another replica's."""
        process, of = self._process, self._worker.replica if of is None else of
        if step >= self.raises_at:
            self.struck_by.append("raise")
            yield from self._raise("FileNotFoundError: [Errno 2] No such file or directory: "
                                   f"'/mnt/corpus/shard-{step:05d}.idx'")  # fmt: skip
        if step >= self.stalls_at:
            self.struck_by.append("storage_stall")
            process.hung.add("storage")
        is_own = of == self._worker.replica and not process.batches.is_witness
        fills = is_own and not process.is_warming_up
        right = yield from self._rounds(step, self._share_of(of), opens=True, fills=fills)
        gradient = self._result(step, of, right)
        if process.checks and self._updated_at == step:  # by now its checkpoint is saved
            process.weights, self._updated_at = process.checks.updated(process.weights), -1
        if process.holds_at == "allreduce":
            yield from self._hold("allreduce")
        if process.job.elastic:
            yield from process.while_hung()
        return gradient

    def _share_of(self, replica: int) -> Share:
        batches = self._process.batches
        return batches.share if replica == self._worker.replica else batches.share_of(replica)

    def _result(self, step: int, of: int, right: int, adds: bool = False) -> int:
        """What its GPU gives."""
        batches, checks = self._process.batches, self._process.checks
        right = reduced(right) if batches.total else right
        if of == self._worker.replica:
            self._right = right
        if checks is None:
            return right
        return checks.computed(step, of, right, batches.holds_the_odd_one(self._share_of(of)), adds)

    def _rounds(
        self, step: int, share: Share, opens: bool = False, fills: bool = False
    ) -> Work[int]:
        """A larger share has more passes, not longer ones. Returns its gradient."""
        process, batches, gradient = self._process, self._process.batches, 0
        load = 1.0 if process.is_warming_up else batches.load_of(share)
        rounds = max(1, round(load)) if share else 0
        schedule, times_s = self._workload.step(step, self._worker, process.host, batches.principal)
        operations = self._plan(schedule)
        if load != 1:
            times_s = [time_s * load / rounds for time_s in times_s]
        if fills and rounds == 1 and batches.hand.room:
            self._room_in_s = sum(times_s) * room_at(len(share), process.job.pp)
        for number in range(rounds):
            self._device.begin(operations.queue, self._attempts)
            self._attempts += 1
            if opens and not number:
                yield from self._pause(step)
                self._began_s, self._computed_before_s = process.now.mono_s, process.computed_s
                self._load = 0.0
            of = 0 if batches.total else share[0]
            gradient = yield from self._passes(step, of, operations, times_s)
            self._load += load / rounds
            if process.job.elastic and not operations.passes[-1]:
                yield from self._device.run(0)
        process.attempt_s = (process.computed_s - self._computed_before_s) / (self._load or 1)
        share = batches.share if fills else share
        return weighted(gradient, step, share) if batches.total else gradient

    def _plan(self, schedule: Schedule) -> StepOperations:
        process, known = self._process, self._operations
        if known is None or known.schedule is not schedule:
            self._operations = known = plan_step(
                process.routes, process.sender.rank, schedule,
                traced=self._workload.traced, sums=not process.job.elastic,
            )  # fmt: skip
        return known

    def _pause(self, step: int) -> Work[None]:
        process = self._process
        if step <= self._paused_after:
            return
        self._paused_after = step
        for pause, for_s in self._workload.pauses(step, self._worker):
            yield from process.while_hung()
            process.between_steps = True
            process.become("running", pause.for_s if pause.declared else 0.0)
            if pause.declared:
                process.move()
            process.awaits_data = pause.kind == "loader"
            yield from process.sleep_until(process.now.mono_s + for_s)
            process.awaits_data = False
            process.changes += 1
            yield from process.while_hung()
            process.become("running")
            if pause.declared:
                process.move()
            process.between_steps, self._due_s = False, process.now.mono_s
            if process.job.elastic:  # its loop sees the step begin
                process.move()

    def _passes(
        self, step: int, of: int, operations: StepOperations, times_s: Sequence[float]
    ) -> Work[int]:
        """Only the first `MICROBATCHES` microbatches count toward the gradient."""
        process, run, traced = self._process, self._device.run, self._workload.traced
        outputs: list[int] = []
        gradient = 0
        for legs, time_s in zip(operations.passes, times_s, strict=True):
            if not traced:
                yield from self._compute(time_s)
            for leg in legs:
                if leg.receives:
                    signal = yield from run(0)
                elif leg.forward:
                    signal = sample(step, of, leg.microbatch)
                else:
                    signal = outputs[leg.microbatch]
                if traced:
                    yield from self._compute(time_s)
                signal = mix(process.weights, signal) if leg.forward else signal
                total = (yield from run(signal)) if leg.reduces else signal
                if leg.forward:
                    outputs.append(signal := total)
                elif leg.microbatch < MICROBATCHES:
                    signal = mix(signal, outputs[leg.microbatch])
                    gradient += mix(signal, process.weights)
                if leg.sends:
                    yield from run(signal)
        return gradient

    def _compute(self, time_s: float) -> Work[None]:
        process, workload = self._process, self._workload
        if process.holds_at == "compute":
            yield from self._hold("compute")
        yield from process.while_hung() if workload.computes_unseen else self._device.await_cpu()
        # Communication overlaps computing, up to a point, as it does in a real step.
        began_s = max(self._due_s, process.now.mono_s - workload.overlap_s)
        scale, room_in_s = self._pace * self.slowdown, self._room_in_s
        self._room_in_s -= time_s
        if room_in_s < time_s:
            self._room_in_s, self._due_s = inf, began_s + room_in_s * scale
            yield from self._fill(scale)
            began_s = self._due_s - room_in_s * scale
        self._due_s = began_s + time_s * scale
        yield from process.sleep_until(self._due_s)
        process.computed_s += time_s * scale
        if process.job.elastic and not workload.computes_unseen:
            process.move()

    def _fill(self, scale: float) -> Work[None]:
        """As Megatron's adapter does. A batch in a spare place adds only its own passes."""
        process, batches = self._process, self._process.batches
        yield from process.sleep_until(self._due_s)
        yield from process.while_hung()
        answer = yield from process.ask(self._driver.come_to_room())
        before = batches.load_of(batches.share)
        gained = batches.fill(answer.members) if isinstance(answer, effects.Fill) else ()
        self._due_s = max(self._due_s, process.now.mono_s - self._workload.overlap_s)
        self._due_s += (batches.hand.room - len(gained)) * self._workload.costs.empty_s
        if not gained:
            return
        self._tell_of_extra_work(process.step)
        load = batches.load_of(batches.share) - before
        self._load += load
        for _ in range(passes := ceil(load * self._workload.passes)):
            process.move()
            self._due_s += (time_s := load * process.job.timing.step_s * scale / passes)
            yield from process.sleep_until(self._due_s)
            process.computed_s += time_s
        process.move()

    def _apply(
        self, step: int, view: int, members: tuple[int, ...], batches: Share | None = None
    ) -> Work[None]:
        process = self._process
        while process.device_dead:
            yield from process.idle()
        if process.holds_at == "commit" and not process.job.elastic:
            yield from self._hold("commit")
        sender, lineage = process.sender, self._driver.view.lineage
        process.step, process.weights = step, mix(process.weights, process.total)
        self._updated_at = step
        process.stepped_at, took_s = process.now.mono_s, process.now.mono_s - self._began_s
        process.step_computed_s = process.attempt_s
        process.effects.append(
            Applied(
                sender.rank, sender.generation, lineage, step, view, members, process.weights,
                took_s, batches,
            )
        )  # fmt: skip
        if process.gpu == 0:
            process.log([f"{METRIC_PREFIX}step={step} step_s={took_s:.3f}"])

    def _use_store(self, request: Load) -> Work[Reply]:
        self._process.effects.append(request)
        while self._stored is None or self._stored.request != request:
            self._process.wake_at = inf
            yield
        return self._stored

    def _hold(self, phase: StepPhase) -> Work[None]:
        self._process.effects.append(Reached(self._process.sender.rank, phase))
        while self._process.holds_at == phase:
            self._process.wake_at = inf
            yield

    def _raise(self, error: str) -> Work[None]:
        self._process.die_of(error)
        yield from self._process.idle()
