"""The simulated rank's training script: load, regroup, heal, then step until told to stop.

The workload says which passes a step has, how long each takes, and when the script pauses. An
unchanged script runs the same loop with no vote, and its one regroup stands for the rendezvous in
`init_process_group`.
"""

from collections.abc import Sequence
from math import inf
from operator import add, or_

from firstfault.agent.core.contract import METRIC_PREFIX
from firstfault.job.view import Checkpoint
from firstfault.rank.agreement import NOTHING, Ballot
from firstfault.rank.checkpoints import Learn, Load, Reply, Save
from firstfault.rank.routes import Routes
from firstfault.sim.rank.device import Device, Planned
from firstfault.sim.rank.effects import Applied, Reached, ResyncBegan, StepPhase
from firstfault.sim.rank.model import MICROBATCHES, initial_state, mix, sample
from firstfault.sim.rank.operations import StepOperations, plan_step
from firstfault.sim.rank.process import Process, Work
from firstfault.sim.rank.resync import START_SHARE, Resync
from firstfault.sim.rank.unchanged import NEWEST, pointed_at
from firstfault.sim.rank.workload import Schedule, Workload
from firstfault.sim.traces import Worker

CHECKPOINT_STEPS = 10


class Trainer:
    def __init__(self, process: Process, device: Device, workload: Workload) -> None:
        self._process, self._device, self._workload = process, device, workload
        self._worker = Worker(process.protocol.replica, process.topology.stage(process.sender.rank))
        self._operations: StepOperations | None = None
        self._first_step = 0  # from which sequence numbers count
        self._paused_after = 0  # the latest step whose pauses are over; a redone step has none
        self.resync = Resync(process)
        self._stored: Reply | None = None
        self._gradient = 0  # the prepared buffer
        self._members: tuple[int, ...] = ()  # whose gradients it holds
        self._began_s = self._due_s = 0.0
        # Seams for faults.
        self.slowdown = 1.0
        self.raises_at = self.stalls_at = inf
        self.holds_at: StepPhase | None = None

    def run(self) -> Work[None]:
        """Takes over from whichever phase the protocol is in."""
        process, protocol = self._process, self._process.protocol
        if protocol.step == NOTHING and process.shard == 0:
            process.effects.append(Learn(protocol.latest))
        if protocol.phase == "loading":
            yield from self._restore()
        if protocol.phase == "regrouping":
            yield from self._regroup()
        if protocol.phase == "healing":
            yield from self.resync.heal()
        if protocol.phase == "stepping":
            process.become("running")
            self._due_s = process.now.mono_s
            self.resync.serve()
        while protocol.phase == "stepping":
            yield from self._step()
        if protocol.phase == "closing":
            self._device.begin([Planned(self._routes().vote)], protocol.step)
            protocol.close((yield from self._device.run(protocol.last_ballot(), Ballot.merge)))
            process.become("finished")
            process.exit(0)
        yield from process.idle()

    def take(self, reply: Reply) -> None:
        self._stored = reply
        if isinstance(reply.request, Save) and not reply.error:
            self._process.protocol.saved(reply.request.checkpoint.step)

    def _routes(self) -> Routes:
        process, routes = self._process, self._device.routes
        if routes is None or routes.view is not process.protocol.view:
            routes = Routes(process.topology, process.protocol.view, process.sender.rank)
            self._device.routes = routes
        return routes

    def _plan(self, schedule: Schedule) -> StepOperations:
        process, routes, known = self._process, self._routes(), self._operations
        if known is None or known.routes is not routes or known.schedule is not schedule:
            self._operations = known = plan_step(
                routes, process.sender.rank, schedule,
                traced=self._workload.traced, votes=process.job.elastic,
            )  # fmt: skip
        return known

    def _restore(self) -> Work[None]:
        process, view = self._process, self._process.protocol.view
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
        process.protocol.restored(step)

    def _regroup(self) -> Work[None]:
        process, protocol = self._process, self._process.protocol
        if process.state != "loading":
            process.become("running")
        route = self._routes().regroup
        self._device.begin([Planned(route, per_step=0, patient=True)], 0)
        claims = yield from self._device.run(protocol.claims(), or_)
        if not process.job.elastic:
            self._device.count_afresh()
            self._first_step = protocol.step
        if protocol.open(claims):
            yield from self._apply()

    def _step(self) -> Work[None]:
        process, protocol, device = self._process, self._process.protocol, self._device
        if protocol.step >= self.raises_at:
            yield from self._raise("FileNotFoundError: [Errno 2] No such file or directory: "
                                   f"'/mnt/corpus/shard-{protocol.step:05d}.idx'")  # fmt: skip
        if protocol.step >= self.stalls_at:
            process.hung.add("storage")
        schedule, times_s = self._workload.step(protocol.step, self._worker, process.host)
        operations = self._plan(schedule)
        device.begin(operations.queue, protocol.step - self._first_step)
        yield from self._pause()
        self._began_s = process.now.mono_s
        gradient = yield from self._passes(operations, times_s)
        if self.holds_at == "allreduce":
            yield from self._hold("allreduce")
        self._gradient = yield from device.run(gradient, add)
        self._members = operations.routes.members
        ballot = protocol.prepare()
        if self.holds_at == "commit":
            yield from self._hold("commit")
        if process.job.elastic:
            protocol.commit((yield from device.run(ballot, Ballot.merge)))
        else:
            protocol.commit(Ballot())
        yield from self._apply()

    def _pause(self) -> Work[None]:
        process, step = self._process, self._process.protocol.step
        if step <= self._paused_after:
            return
        self._paused_after = step
        for pause, for_s in self._workload.pauses(step, self._worker):
            yield from process.while_hung()
            process.pausing = True
            if pause.declared:
                process.become("running", pause.for_s)
                process.move()
            yield from process.sleep_until(process.now.mono_s + for_s)
            yield from process.while_hung()
            if pause.declared:
                process.become("running")
                process.move()
            process.pausing, self._due_s = False, process.now.mono_s

    def _passes(self, operations: StepOperations, times_s: Sequence[float]) -> Work[int]:
        """Only the first `MICROBATCHES` microbatches count toward the gradient."""
        process, run, traced = self._process, self._device.run, self._workload.traced
        outputs: list[int] = []
        gradient = 0
        for legs, time_s in zip(operations.passes, times_s, strict=True):
            if not traced:
                yield from self._compute(time_s)
            for leg in legs:
                if leg.receives:
                    signal = yield from run(0, add)
                elif leg.forward:
                    signal = sample(process.protocol.step, self._worker.replica, leg.microbatch)
                else:
                    signal = outputs[leg.microbatch]
                if traced:
                    yield from self._compute(time_s)
                signal = mix(process.weights, signal) if leg.forward else signal
                total = (yield from run(signal, add)) if leg.reduces else signal
                if leg.forward:
                    outputs.append(signal := total)
                elif leg.microbatch < MICROBATCHES:
                    signal = mix(signal, outputs[leg.microbatch])
                    gradient += mix(signal, process.weights)
                if leg.sends:
                    yield from run(signal, add)
        return gradient

    def _compute(self, time_s: float) -> Work[None]:
        process, workload = self._process, self._workload
        if self.holds_at == "compute":
            yield from self._hold("compute")
        yield from process.while_hung() if workload.computes_unseen else self._device.await_cpu()
        # Communication overlaps computing, up to a point, as it does in a real step.
        began_s = max(self._due_s, process.now.mono_s - workload.overlap_s)
        self._due_s = began_s + time_s * self.slowdown
        yield from process.sleep_until(self._due_s)
        if process.job.elastic and not workload.computes_unseen:
            process.move()

    def _apply(self) -> Work[None]:
        process, protocol = self._process, self._process.protocol
        sender, lineage, step = process.sender, protocol.view.lineage, protocol.step
        process.weights = weights = mix(process.weights, self._gradient)
        process.stepped_at, took_s = process.now.mono_s, process.now.mono_s - self._began_s
        process.effects.append(
            Applied(
                sender.rank, sender.generation, lineage, step, protocol.tag, self._members,
                weights, took_s,
            )
        )  # fmt: skip
        if process.gpu == 0:
            process.log([f"{METRIC_PREFIX}step={step} step_s={took_s:.3f}"])
        self.resync.donor.applied(len(self._members), lambda: b"%d" % self._gradient)
        self.resync.serve()
        due = step % CHECKPOINT_STEPS == 0 or protocol.phase == "closing"
        if due and protocol.writes_checkpoints:
            checkpoint, data = Checkpoint(lineage, step), b"%d" % weights
            save = Save(protocol.latest, sender, protocol.replica, checkpoint, process.shard, data)
            if protocol.phase == "closing":
                yield from self._use_store(save)
            else:  # in the background: a later vote shows it complete
                process.effects.append(save)

    def _use_store(self, request: Save | Load) -> Work[Reply]:
        self._process.effects.append(request)
        while self._stored is None or self._stored.request != request:
            self._process.wake_at = inf
            yield
        return self._stored

    def _hold(self, phase: StepPhase) -> Work[None]:
        self._process.effects.append(Reached(self._process.sender.rank, phase))
        while self.holds_at == phase:
            self._process.wake_at = inf
            yield

    def _raise(self, error: str) -> Work[None]:
        process = self._process
        process.log(process.printer.raised(error))
        process.effects.append(self._device.resets())
        process.exit(1)
        yield from process.idle()
