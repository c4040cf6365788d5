"""Sketches what crosses a rank's operations in one attempt, by way of the watcher's hooks.

A tensor is sent when its operation is issued, and received when the script has waited for that. If
no such wait is seen, the script may have read the result at any time after the issue.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from firstfault.job.topology import Topology
from firstfault.rank.numbers.measures import Measure
from firstfault.rank.numbers.onsets import Crossing, Trace
from firstfault.rank.watch.cpu import work_in
from firstfault.rank.watch.groups import PAIRED
from firstfault.rank.watch.publisher import publisher
from firstfault.torch import skeleton
from firstfault.torch.checks.sketches import measure

MAX_CROSSINGS = 1 << 15  # 9 MB


class _Open(NamedTuple):
    at: int  # the crossings before its issue
    operation: str
    work: Any  # None until a coalesced call ends
    outputs: list[torch.Tensor]


class Crossings:
    """A `Tap`."""

    def __init__(self, topology: Topology, rank: int) -> None:
        self._topology, self._stages = topology, {topology.stage(rank)}
        self._seen: list[tuple[Crossing, bytes]] = []
        self._open: dict[object, _Open] = {}  # other threads wait too
        self._coalescing = 0

    def operate(
        self, name: str, group: Any, given: Mapping[str, Any], run: Callable[[], Any]
    ) -> Any:
        sent, received = _ways(name, group, given)
        self._note_stages(group, given.get("dst", given.get("src")) if name in PAIRED else None)
        self._note("sent", name, sent)
        returned = run()
        work = None if self._coalescing else work_in(returned)
        self._open[object()] = _Open(len(self._seen), name, work, received)
        if not self._coalescing:
            self.waited(None)  # a backend that has waited already gives no Work
        return returned

    def start_coalescing(self) -> None:
        self._coalescing += 1

    def end_coalescing(self, work: Any) -> None:
        self._coalescing = max(self._coalescing - 1, 0)
        self._open = {key: o._replace(work=o.work or work) for key, o in self._open.items()}
        self.waited(None)

    def waited(self, awaited: Any) -> None:
        """For a Work, or for the output of a functional collective."""
        for key, each in list(self._open.items()):
            if _is_for(each, awaited) and self._open.pop(key, None) is not None:
                self._note("received", each.operation, each.outputs)

    def replayed(self) -> None:
        self._lose_sight(len(self._seen), "a CUDA graph")

    def end(self, of: int, gradient: Measure) -> Trace:
        for each in reversed(list(self._open.values())):
            if each.outputs:
                self._lose_sight(each.at, each.operation)
        if len(self._stages) == 1 < self._topology.job.pp:
            self._lose_sight(0, "stages that talk by other means")
        crossings, rows = [each for each, _ in self._seen], (row for _, row in self._seen)
        return Trace(of, tuple(crossings), b"".join(rows), gradient.encode())

    def _lose_sight(self, at: int, why: str) -> None:
        self._seen.insert(at, (Crossing("unseen", why), measure([None]).encode()))

    def _note(self, way: Any, operation: str, tensors: list[torch.Tensor]) -> None:
        for tensor in tensors if len(self._seen) <= MAX_CROSSINGS else ():
            if len(self._seen) >= MAX_CROSSINGS or not skeleton.is_dense(tensor):
                return self._lose_sight(len(self._seen), operation)
            with torch.autocast(tensor.device.type, enabled=False):
                values = tensor.detach() if tensor.is_complex() else tensor.detach().float()
                spoiled = int(values.isfinite().logical_not_().sum())
                found = measure([values.nan_to_num(0.0, 0.0, 0.0) if spoiled else values])
            self._seen.append((Crossing(way, operation, tensor.numel(), spoiled), found.encode()))
        return None

    def _note_stages(self, group: Any, peer: int | None) -> None:
        try:
            ranks = [publisher().world[each] for each in dist.get_process_group_ranks(group)]
        except (LookupError, ValueError):  # a group made behind torch.distributed's back
            return
        self._stages.update(map(self._topology.stage, ranks if peer is None else [ranks[peer]]))


def _ways(
    name: str, group: Any, given: Mapping[str, Any]
) -> tuple[list[torch.Tensor], list[torch.Tensor]]:
    """What it sends, and what it receives. An operator has its outputs first, or works in place."""
    first, *rest = (
        list(_tensors(given[key])) for key in [*given][: [*given].index("process_group")]
    )
    is_root = given.get("root_rank") == group.rank()
    if rest:
        return rest[0], first
    if "barrier" in name:
        return [], []
    sends = not name.startswith("recv") and (name != "broadcast" or is_root)
    receives = {"send": False, "broadcast": not is_root, "reduce": is_root}.get(name, True)
    return first * sends, first * receives


def _tensors(given: Any) -> Iterator[torch.Tensor]:
    if isinstance(given, torch.Tensor):
        yield given
    else:
        yield from (each for part in given for each in _tensors(part))


def _is_for(opened: _Open, awaited: Any) -> bool:
    if not isinstance(awaited, torch.Tensor):
        return opened.work is awaited
    return any(torch._C._is_alias_of(each, awaited) for each in opened.outputs)
