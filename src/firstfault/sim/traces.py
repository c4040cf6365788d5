"""Reads a trace: the time of every forward and backward pass in some steps of a real job.

A trace is a CSV file, which may be gzipped. A *worker* is one stage of one replica, and its rows
are in the order in which it ran them. Its k-th backward pass is taken to belong to its k-th
forward pass, so the `microbatch` column is not needed.
"""

import csv
import gzip
import zlib
from collections import defaultdict
from itertools import pairwise, product
from pathlib import Path
from statistics import median_low
from typing import Annotated, Literal, NamedTuple

import msgspec

from firstfault.config.job import MAX_SECONDS

Direction = Literal["forward", "backward"]
_Index = Annotated[int, msgspec.Meta(ge=0)]


class TraceError(ValueError):
    """The file cannot be used as a trace. The message says why."""


class Worker(NamedTuple):
    replica: int
    stage: int


class _Row(msgspec.Struct, gc=False):
    step: _Index
    replica: _Index
    stage: _Index
    op: Direction
    duration_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_SECONDS)]


class Passes(NamedTuple):
    """What one worker did in one step."""

    order: tuple[Direction, ...]
    forward_s: tuple[float, ...]
    backward_s: tuple[float, ...]


class Recording:
    def __init__(self, passes: dict[tuple[int, Worker], Passes]) -> None:
        self._passes = passes
        self.steps = 1 + max(step for step, _ in passes)
        self.replicas = 1 + max(worker.replica for _, worker in passes)
        self.stages = 1 + max(worker.stage for _, worker in passes)
        self._total_s: dict[Worker, float] = defaultdict(float)
        for (_, worker), done in passes.items():
            self._total_s[worker] += sum(done.forward_s) + sum(done.backward_s)
        self._check()

    def passes(self, step: int, worker: Worker) -> Passes:
        """The trace repeats when it ends."""
        return self._passes[step % self.steps, worker]

    def slowness(self, worker: Worker) -> float:
        """How many times longer it takes over the whole trace than its stage's median worker."""
        stage = (Worker(replica, worker.stage) for replica in range(self.replicas))
        return self._total_s[worker] / median_low(self._total_s[each] for each in stage)

    def typical_twin(self, worker: Worker) -> Worker:
        """The median of the same stage's other workers, if there are any."""
        twins = [Worker(r, worker.stage) for r in range(self.replicas) if r != worker.replica]
        twins.sort(key=self._total_s.__getitem__)
        return twins[(len(twins) - 1) // 2] if twins else worker

    def _check(self) -> None:
        microbatches = len(next(iter(self._passes.values())).forward_s)
        for step in range(self.steps):
            for replica in range(self.replicas):
                self._check_pipeline(step, replica, microbatches)
        for replica, stage in product(range(self.replicas), range(self.stages)):
            if not self._total_s[Worker(replica, stage)]:
                raise TraceError(f"no pass of replica {replica}, stage {stage} takes any time")

    def _check_pipeline(self, step: int, replica: int, microbatches: int) -> None:
        where, leads = f"step {step}, replica {replica}", []
        for stage in range(self.stages):
            done = self._passes.get((step, Worker(replica, stage)))
            if done is None:
                raise TraceError(f"there are no rows for {where}, stage {stage}")
            counts = len(done.forward_s), len(done.backward_s)
            if counts != (microbatches, microbatches):
                raise TraceError(
                    f"{where}, stage {stage} has {counts[0]} forward and {counts[1]} backward "
                    f"passes; every worker needs {microbatches} of each in every step"
                )
            leads.append([at for at, op in enumerate(done.order) if op == "backward"])
        # A backward pass needs the same pass of the next stage, and at last its own forward pass.
        # So no stage can come to it earlier in its order than the next stage does.
        leads.append([2 * number + 1 for number in range(microbatches)])
        for stage, (own, following) in enumerate(pairwise(leads)):
            if any(mine < theirs for mine, theirs in zip(own, following, strict=True)):
                raise TraceError(
                    f"{where}, stage {stage} runs a backward pass before the forward passes that "
                    "it depends on; rows must be in each worker's order of execution"
                )


def read(path: Path) -> Recording:
    """Raises TraceError."""
    rows: dict[tuple[int, Worker], list[_Row]] = defaultdict(list)
    for row in _rows(path):
        rows[row.step, Worker(row.replica, row.stage)].append(row)
    if not rows:
        raise TraceError("it has no rows")
    return Recording({key: _passes(own) for key, own in rows.items()})


def _passes(rows: list[_Row]) -> Passes:
    return Passes(
        tuple(row.op for row in rows),
        tuple(row.duration_s for row in rows if row.op == "forward"),
        tuple(row.duration_s for row in rows if row.op == "backward"),
    )


def _rows(path: Path) -> list[_Row]:
    opener = gzip.open if path.suffix.lower() == ".gz" else open
    try:
        with opener(path, "rt", encoding="utf-8-sig", newline="") as file:
            reader = csv.DictReader(file, restkey="", restval="", skipinitialspace=True)
            columns = reader.fieldnames or ()
            if missing := [name for name in _Row.__struct_fields__ if name not in columns]:
                raise TraceError(f"its first line does not name the columns {', '.join(missing)}")
            return [_row(cells, reader.line_num) for cells in reader if any(cells.values())]
    except UnicodeDecodeError:
        raise TraceError("it is not UTF-8 text; a gzipped trace's name must end in .gz") from None
    except (OSError, EOFError, zlib.error, csv.Error) as error:
        reason = error.strerror if isinstance(error, OSError) and error.strerror else error
        raise TraceError(f"it cannot be read: {reason}") from None


def _row(cells: dict[str, str], line: int) -> _Row:
    try:
        return msgspec.convert(cells, _Row, strict=False)
    except msgspec.ValidationError as error:
        problem, _, column = str(error).removesuffix("`").partition(" - at `$.")
        raise TraceError(f"line {line} has {cells[column]!r} as its {column}: {problem}") from None
