"""Flight Recorder dumps of a model job, made by running its ranks' operations until all block."""

import json
import pickle
import random
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

DESCRIPTIONS = {
    "world": "default_pg",
    "dp": "DATA_PARALLEL_GROUP",
    "tp": "TENSOR_MODEL_PARALLEL_GROUP",
    "pp": "PIPELINE_MODEL_PARALLEL_GROUP",
}
AXES = tuple(DESCRIPTIONS)
STEPS = 5


@dataclass(frozen=True)
class Shape:
    tp: int
    pp: int
    dp: int
    order: str = "tp-pp-dp"

    @property
    def ranks(self) -> int:
        return self.tp * self.pp * self.dp

    def group(self, rank: int, axis: str) -> range:
        if axis == "world":
            return range(self.ranks)
        stride = 1
        for inner in self.order.split("-")[: self.order.split("-").index(axis)]:
            stride *= getattr(self, inner)
        size = getattr(self, axis)
        first = rank - rank // stride % size * stride
        return range(first, first + stride * size, stride)

    def name(self, rank: int, axis: str) -> str:
        """Group names count up in the order that the groups are created."""
        first = self.group(rank, axis).start
        return "0" if axis == "world" else str(AXES.index(axis) * self.ranks + first)


Call = tuple[str, str, int]  # axis, operation, and the peer's stage or -1


@cache
def program(shape: Shape, stage: int) -> list[Call]:
    layer = [("tp", name, -1) for name in ("_all_gather_base", "_reduce_scatter_base")]
    layer = layer if shape.tp > 1 else []
    first, last = stage == 0, stage == shape.pp - 1
    step = [] if first else [("pp", "recv", stage - 1)]
    step += layer + ([] if last else [("pp", "send", stage + 1), ("pp", "recv", stage + 1)])
    step += layer + ([] if first else [("pp", "send", stage - 1)])
    step += [("dp", "all_reduce", -1)] if shape.dp > 1 else []
    return step * STEPS


@dataclass
class Run:
    """`hung` ranks never enqueue that call. `dead` GPUs serve it, but never mark it complete.

    `undelivered` ones mark that send complete, and die before it has left.
    """

    shape: Shape
    hung: dict[int, int] = field(default_factory=dict)
    dead: dict[int, int] = field(default_factory=dict)
    undelivered: dict[int, int] = field(default_factory=dict)

    def __post_init__(self) -> None:
        ranks = range(self.shape.ranks)
        self.stages = [self.shape.group(rank, "pp").index(rank) for rank in ranks]
        self.programs = [program(self.shape, stage) for stage in self.stages]
        self.done = [0] * len(ranks)
        self.culprits: set[int] = set()
        waiting: dict[object, list[int]] = {}
        ready = list(ranks)
        while ready:
            rank = ready.pop()
            if self.done[rank] == self.hung.get(rank):
                self.culprits.add(rank)
            elif self.done[rank] < len(self.programs[rank]):
                members = self._members(rank)
                waiting.setdefault(members, []).append(rank)
                if len(waiting[members]) == len(members):
                    met = waiting.pop(members)
                    lost = [each for each in met if self.done[each] == self.undelivered.get(each)]
                    self.culprits.update(lost)
                    ready += [each for each in lost or met if self._complete(each)]

    def _members(self, rank: int) -> range | frozenset[int]:
        axis, _, peer = self.programs[rank][self.done[rank]]
        group = self.shape.group(rank, axis)
        return group if peer < 0 else frozenset((rank, group[peer]))

    def _complete(self, rank: int) -> bool:
        if self.done[rank] == self.dead.get(rank):
            self.culprits.add(rank)
            return False
        self.done[rank] += 1
        return True

    def dump(self, rank: int, ahead: int, keep: int, world: bool) -> dict[str, Any]:
        """The newest `keep` entries, or only the pending ones if that is 0."""
        shape, done = self.shape, self.done[rank]
        calls = self.programs[rank][: min(done + ahead, self.hung.get(rank, done + ahead))]
        entries, status = [], {}
        for record, (axis, name, peer) in enumerate(calls):
            counts = status.setdefault(axis, {"enqueued": 0, "started": -1, "completed": -1})
            counts["enqueued"] += 1
            if record < done:
                counts["completed"] = counts["enqueued"]
            if peer >= 0:
                name += f" {self.stages[rank]}{'->' if name == 'send' else '<-'}{peer}"
            if record >= (len(calls) - keep if keep else done):
                group = (shape.name(rank, axis), DESCRIPTIONS[axis])
                seq = counts["enqueued"]
                entries.append(_entry(record, axis, group, name, seq, record < done))
        if world:
            status["world"] = {"enqueued": 1, "started": -1, "completed": 1}
        return {
            "version": "2.10",
            "pg_config": {
                shape.name(rank, axis): {
                    "name": shape.name(rank, axis),
                    "desc": DESCRIPTIONS[axis],
                    "ranks": _listed(shape.group(rank, axis)),
                }
                for axis in status
            },
            "pg_status": {
                str(AXES.index(axis)): {f"last_{k}_collective": v for k, v in counts.items()}
                for axis, counts in status.items()
            },
            "entries": entries,
        }

    def write(
        self,
        folder: Path,
        *,
        seed: int = 0,
        max_ahead: int = 1,
        keep: int = 20,
        world: bool = True,
        as_json: bool = False,
    ) -> None:
        rng = random.Random(seed)
        folder.mkdir(parents=True, exist_ok=True)
        for rank in range(self.shape.ranks):
            dump = self.dump(rank, rng.randint(1, max_ahead), keep, world)
            if as_json:
                for counts in dump["pg_status"].values():
                    counts.update({name: str(value) for name, value in counts.items()})
                (folder / f"trace_{rank}.json").write_text(json.dumps(dump))
            else:
                (folder / f"trace_{rank}").write_bytes(pickle.dumps(dump, protocol=2))


@cache
def _listed(ranks: range) -> str:
    return str(list(ranks))


def _entry(
    record: int, axis: str, group: tuple[str, str], name: str, seq: int, finished: bool
) -> dict[str, Any]:
    created_ns = 1_758_610_505_000_000_000 + record * 1_000_000
    return {
        "record_id": record,
        "pg_id": AXES.index(axis),
        "process_group": group,
        "thread_name": "pt_main_thread",
        "thread_id": "23437654648512",
        "collective_seq_id": 0 if axis == "pp" else seq,
        "p2p_seq_id": seq if axis == "pp" else 0,
        "op_id": seq,
        "profiling_name": f"nccl:{name}",
        "time_created_ns": created_ns,
        "input_sizes": [[4096, 5120]],
        "input_dtypes": ["BFloat16"],
        "output_sizes": [[4096, 5120]],
        "output_dtypes": ["BFloat16"],
        "state": "completed" if finished else "scheduled",
        "time_discovered_started_ns": None,
        "time_discovered_completed_ns": created_ns + 500_000 if finished else None,
        "retired": finished,
        "timeout_ms": 600_000,
        "is_p2p": axis == "pp",
    }
