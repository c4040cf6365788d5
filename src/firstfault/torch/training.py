"""The script's handle on the job."""

import os
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path

from firstfault import watch
from firstfault.config import CONFIG_VARIABLE
from firstfault.config.cluster import load_config
from firstfault.job.spec import Job
from firstfault.rank.client import RankClient
from firstfault.rank.seat import Seat
from firstfault.rank.transfer import digest
from firstfault.torch import exits, guards
from firstfault.torch.checkpoints import Checkpoints
from firstfault.torch.groups import Group
from firstfault.torch.lanes import Lanes
from firstfault.torch.loop import Loop
from firstfault.torch.refusal import RefusalError, refusal_behind
from firstfault.torch.runtime import Runtime
from firstfault.torch.state import State
from firstfault.torch.step import Step
from firstfault.torch.tracked import Stateful

START_UP_S = 300.0  # for building the model


def join(
    checkpoints: str | os.PathLike[str],
    checkpoint_steps: int = 100,
    keep_checkpoints: int | None = 5,
) -> "Training":
    """Takes the place of `init_process_group`. Every host must be able to reach `checkpoints`."""
    client = RankClient(Seat.from_environment())
    runtime = Runtime(client, load_config(Path(os.environ[CONFIG_VARIABLE])))
    if cause := _unfit(runtime.job, checkpoint_steps, keep_checkpoints):
        runtime.report_refusal(refusal := RefusalError(cause))
        raise refusal
    runtime.advance("loading", START_UP_S)
    root, report = Path(checkpoints).absolute(), runtime.report_checkpoint_trouble
    folder = Checkpoints(root, keep_checkpoints, client, runtime.topology, report)
    runtime.checkpoint_folder = folder.path_hash
    runtime.on_view = lambda view: folder.show(view) if runtime.protocol.trained else None
    runtime.start()
    watch.send_sections_to(runtime.allowing)
    return Training(runtime, folder, checkpoint_steps)


def _unfit(job: Job, checkpoint_steps: int, keep_checkpoints: int | None) -> str:
    if checkpoint_steps < 1:
        return f"checkpoint_steps must be at least 1, not {checkpoint_steps}"
    if keep_checkpoints is not None and keep_checkpoints < 1:
        return f"keep_checkpoints must be at least 1, or None, not {keep_checkpoints}"
    if not job.elastic:
        return "firstfault.torch needs an elastic job: use `firstfault run --elastic`"
    if job.cp > 1 or job.ep > 1 or job.shard > 1 or job.groups:
        return "firstfault.torch supports only tensor, pipeline and data parallelism"
    return ""


class Training:
    """This rank's part in the job."""

    def __init__(self, runtime: Runtime, checkpoints: Checkpoints, checkpoint_steps: int) -> None:
        self._runtime, self._lanes = runtime, Lanes(runtime)
        topology, self.rank = runtime.topology, runtime.sender.rank
        self.replica, self.stage = topology.replica(self.rank), topology.stage(self.rank)
        self.generation = runtime.sender.generation  # 0 unless this process replaced another
        stages = range(topology.shard(self.rank) % topology.width, topology.shards, topology.width)
        pipeline = [topology.rank(self.replica, shard) for shard in stages]
        self.tensor_group = Group(runtime, self._lanes, "tp", topology.tensor_group(self.rank))
        self.pipeline_group = Group(runtime, self._lanes, "pipeline", pipeline)
        self._loop = Loop(runtime, self._lanes, checkpoints, checkpoint_steps, self._connect)
        self._tracked: State | None = None
        exits.at_exit(self._exit)

    @property
    def step(self) -> int:
        """Steps applied."""
        return self._loop.step

    @property
    def batches(self) -> int:
        """Batches used by those steps, over all replicas."""
        return self._state.batches

    def track(self, *state: Stateful) -> None:
        """Names all that a step changes: the model, its optimizer, and any scheduler."""
        if self._loop.has_begun:
            raise RefusalError("call track() once, before steps(), with all that will ever train")
        if self._tracked:
            self._tracked.guards.remove()
        try:
            guards.check_default_group(self._runtime.topology.shards)
            self._tracked, self._loop.refusal = State(state), None
        except RefusalError as refusal:
            self._loop.refusal = refusal  # it stands until the script tracks something sound
            raise
        self._runtime.moved()

    def digest(self) -> str:
        """A SHA-256 of the tracked state, equal for twins at the same step."""
        with self._runtime.copying(self._state.copy_limit_s):
            return digest(self._state.dump())

    def long_section(self, seconds: float) -> AbstractContextManager[None]:
        """Declares that this rank may stand still for so long without being stalled."""
        return self._runtime.allowing(seconds)

    def steps(self, total: int) -> Iterator[Step]:
        """Yields attempts until `total` steps are applied, or an operator stops the job."""
        state, loop = self._state, self._loop
        loop.enter(state)
        try:
            while step := loop.next_step(total):
                yield step
                if not step.ended:
                    raise RefusalError("put the body of the training loop inside `with step:`")
        except GeneratorExit:
            # Otherwise the script's exit, or its next call of `steps`, shows what it meant.
            if exits.loop_was_left_on_purpose():
                loop.leave()
            raise
        finally:
            state.guards.looping = False

    @property
    def _state(self) -> State:
        if self._tracked is None:
            raise RefusalError("call track(model, optimizer) first")
        return self._tracked

    def _connect(self) -> None:
        """Connecting the usual groups side by side is quicker than as the step comes to each."""
        if self.tensor_group.size() > 1:
            self.tensor_group.lane()
        for neighbour in {self.stage - 1, self.stage + 1} & set(range(self.pipeline_group.size())):
            self.pipeline_group.pair_lane(self.stage, neighbour)
            self.pipeline_group.pair_lane(neighbour, self.stage)

    def _exit(self, succeeded: bool, uncaught: BaseException | None) -> None:
        try:
            if succeeded:
                self._loop.exit()
            if refusal := self._loop.refusal or refusal_behind(uncaught):
                self._runtime.report_refusal(refusal)
        finally:
            self._loop.end_threads()
