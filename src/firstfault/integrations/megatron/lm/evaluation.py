"""Divides each evaluated batch among the replicas of the latest step.

No collective may span them, so each leaves its losses in a file. One that does not come in time is
computed by all the others. The losses are only logged, so replicas need not agree on who did what.
"""

import secrets
import shutil
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import torch
import torch.distributed as dist
import xxhash
from megatron.core import parallel_state
from megatron.core.pipeline_parallel import get_forward_backward_func

from firstfault.integrations.megatron.lm import reading
from firstfault.integrations.megatron.lm.replica import found_by_first_rank
from firstfault.integrations.together import LONG_S, Together

POLL_S = 0.02
SLACK_S = 1.0  # beyond a step's length, for which a part is awaited

Reports = list[dict[str, list[float]]]  # of each microbatch


class Evaluation:
    def __init__(self, together: Together, args: Any, group: int) -> None:
        self._together, self._args, self._group = together, args, group
        self._root = together.placed(together.folder / "evaluated")
        self._members: tuple[int, ...] = ()  # with none, it evaluates alone
        self._missed: set[int] = set()
        self._patience_s = SLACK_S
        self._tested = 0  # samples

    def note_step(self, members: Sequence[int], length_s: float) -> None:
        self._members, self._missed = tuple(sorted(members)), set()
        self._patience_s = length_s + SLACK_S

    def run(
        self, is_test: bool, data_iterator: Any, num_microbatches: int, **options: Any
    ) -> list[dict[str, torch.Tensor]]:
        """Returns the reports of all the job's microbatches, in each rank of the last stage."""
        inner, size = parallel_state.get_data_parallel_group(), options["micro_batch_size"]
        stride = num_microbatches * inner.size()
        first = (self._tested if is_test else self._args.consumed_valid_samples) // size
        self._tested += is_test * stride * size
        numbers = range(first + inner.rank(), first + stride, inner.size())

        def compute(parts: Sequence[int], total: int) -> Reports:
            # An interleaved schedule takes whole groups, and any remainder after the last.
            last = max(num_microbatches // self._group - 1, 0)
            places = enumerate(numbers)
            own = [n for at, n in places if min(at // self._group, last) % total in parts]
            if not own:
                return []
            iterators = reading.read(data_iterator, own, stride)
            data = iterators if iterators[1:] else iterators[0]
            schedule = get_forward_backward_func()
            return _gathered(schedule(data_iterator=data, num_microbatches=len(own), **options))

        members, replica = self._members, self._together.job.replica
        parts = [members.index(replica)] if replica in members else []
        reports = compute(parts, len(members)) if members else compute([0], 1)
        if members:
            with self._together.job.long_section(LONG_S):  # a hang in a pass gets no such time
                others, missing = found_by_first_rank(partial(self._swap, reports))
            reports = reports + others + compute(missing, len(members))
        device = torch.cuda.current_device()
        rows = {n: torch.tensor([r[n] for r in reports], device=device) for n in reports[0]}
        return [{name: each[at] for name, each in rows.items()} for at in range(len(reports))]

    def _swap(self, own: Reports) -> tuple[Reports, list[int]]:
        """Returns the others' reports, and the parts that are missing."""
        job, members = self._together.job, self._members
        folder = self._root / f"{self._together.lineage}-{int(job.step)}"
        key = xxhash.xxh3_64_hexdigest(repr((self._args.consumed_valid_samples, members)).encode())
        if job.replica in members:
            _leave(folder / f"{key}-{job.replica}", own)
        for old in list(self._root.glob("*")) if job.leads else ():
            if old != folder:  # a zombie that takes a newer one costs only time
                shutil.rmtree(old, ignore_errors=True)
        found, missing, end_s = [], [], time.monotonic() + self._patience_s
        for part, member in enumerate(members):
            if member == job.replica:
                continue
            theirs = _await(folder / f"{key}-{member}", 0 if member in self._missed else end_s)
            if theirs is None:
                self._missed.add(member)
                missing.append(part)
            found += theirs or []
        return found, missing


def _gathered(reports: Sequence[dict[str, Any]]) -> Reports:
    """The whole replica's, in each of its ranks."""
    own = reports if parallel_state.get_tensor_model_parallel_rank() == 0 else ()
    plain = [{name: value.view(-1).tolist() for name, value in each.items()} for each in own]
    found: list[Reports] = [[]] * dist.get_world_size()
    dist.all_gather_object(found, plain)
    return [each for of_rank in found for each in of_rank]


def _leave(path: Path, reports: Reports) -> None:
    with suppress(OSError):  # the others then compute it
        path.parent.mkdir(parents=True, exist_ok=True)
        (draft := path.with_name(secrets.token_hex(8))).write_bytes(msgspec.msgpack.encode(reports))
        draft.replace(path)


def _await(path: Path, end_s: float) -> Reports | None:
    while True:
        with suppress(OSError, msgspec.DecodeError):
            return msgspec.msgpack.decode(path.read_bytes(), type=Reports)
        if time.monotonic() > end_s:
            return None
        time.sleep(POLL_S)
