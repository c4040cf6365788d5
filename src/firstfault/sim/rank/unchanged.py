"""What is different about a rank whose script knows nothing of firstfault.

It publishes only what `rank.watch` could see of it: operations, counted from the process's
start, in groups whose purpose is unknown. It has its own checkpoints, of which firstfault is never
told, and resumes from the newest that is complete.
"""

from collections import defaultdict
from functools import lru_cache
from heapq import nlargest

from msgspec.structs import replace

from firstfault.evidence.positions import Op
from firstfault.job.channels import group_channel
from firstfault.job.view import Checkpoint, View
from firstfault.rank.checkpoints import CheckpointStore, Load, Reply, Request, Save
from firstfault.rank.progress import Progress
from firstfault.sim.rank.device import Device
from firstfault.sim.rank.process import Process

# A `Load` of this reads the script's own pointer to its newest complete checkpoint.
NEWEST = Checkpoint(-1, -1)
KEPT = 5  # checkpoints, as a real job keeps by default

# torch.distributed numbers its groups, and pipeline schedules send in the default one.
_GROUP_NAMES = {"pp": "pg0", "tp": "pg1", "dp": "pg2"}
_OPERATOR_NAMES = {"all_reduce": "allreduce", "all_gather": "allgather"}


def watched_progress(process: Process, device: Device) -> Progress:
    view, generation = process.driver.latest, process.sender.generation
    if process.state == "loading" or not device.enqueued_ever:
        # Before the first operation, only the wait in `init_process_group` is seen.
        join = Op(group_channel("join", range(process.job.ranks)), 1, "init")
        pending, joined = (join,) if device.pending() else (), process.state != "loading"
        return Progress(
            view.number, 0, 0, "loading", () if joined else pending,
            {join.channel: 1} if joined else {}, process.moved_at, process.start_allowance_s,
            epoch=generation,
        )  # fmt: skip
    return Progress(
        view=view.number,
        step=0,
        enqueued=device.enqueued_ever,
        state=process.state,
        pending=tuple(
            Op(_anonymous(op.channel), op.seq, _OPERATOR_NAMES.get(op.name, op.name))
            for op in device.pending()
        ),
        done={_anonymous(channel): seq for channel, seq in device.done.items()},
        moved_at_s=process.moved_at,
        allowed_s=process.allowed_s,
        noticed=process.state == "failed",
        epoch=generation,
        regroup=view.regroup,
        trained=bool(device.done),
        familiar=device.familiar(),
        computed_s=process.computed_s,
    )


@lru_cache(maxsize=1 << 17)
def _anonymous(channel: str) -> str:
    purpose, _, members = channel.partition("@")
    return f"{_GROUP_NAMES[purpose]}@{members}"


class JobStorage:
    """A checkpoint store, and beside it the pointer that an unchanged script keeps.

    It answers a `Learn` or a `Save` with what a real rank would then find by listing its folder.
    """

    def __init__(self, store: CheckpointStore, shards: int) -> None:
        self._store, self._shards = store, shards
        self._saved: dict[Checkpoint, set[int]] = defaultdict(set)
        self._newest = Checkpoint(0, 0)  # step 0 needs no data
        # A script's first rank reads the pointer and tells the others, so all get one answer.
        self._resumed_from: dict[int, Checkpoint] = {}  # by lineage
        self._histories: dict[int, dict[int, Checkpoint]] = {}  # complete ones, by lineage and step

    def handle(self, request: Request) -> Reply:
        if isinstance(request, Load) and request.checkpoint == NEWEST:
            found = self._resumed_from.setdefault(request.view.lineage, self._newest)
            return Reply(request, b"%d %d" % (found.lineage, found.step))
        if isinstance(request, Load):  # a rollback may name a step that an earlier lineage saved
            named = request.checkpoint
            found = self._histories.get(named.lineage, {}).get(named.step, named)
            return replace(self._store.handle(replace(request, checkpoint=found)), request=request)
        if (reply := self._store.handle(request)).error:
            return reply
        history = self._history(request.view)
        if isinstance(request, Save):
            self._saved[request.checkpoint].add(request.shard)
            if len(self._saved[request.checkpoint]) == self._shards:
                self._newest = max(self._newest, request.checkpoint)
                history[request.checkpoint.step] = request.checkpoint
        return Reply(request, b" ".join(b"%d" % step for step in nlargest(KEPT, history)))

    def _history(self, view: View) -> dict[int, Checkpoint]:
        if view.lineage not in self._histories:
            origin = view.restore or Checkpoint(view.lineage, 0)
            earlier = self._histories.get(origin.lineage, {}).values()
            self._histories[view.lineage] = {
                at.step: at for at in earlier if at.step <= origin.step
            }
        return self._histories[view.lineage]


def listed(reply: Reply) -> set[int]:
    """Reads the answer to a `Learn` or a `Save`."""
    return set(map(int, reply.data.split()))


def pointed_at(reply: Reply) -> Checkpoint | None:
    """Reads the answer to a `Load` of `NEWEST`. None means that the script starts afresh."""
    found = Checkpoint(*map(int, reply.data.split()))
    return found if found.step else None
