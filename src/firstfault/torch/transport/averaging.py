"""One step's reduction across twins, which gives what DistributedDataParallel would.

1. Twins merge reports: which gradients each has, its own state, and the metrics that it shares.
2. Each gradient that any twin has is averaged, and a twin without it adds zeros. As a rule,
   `buckets` has begun that during the backward pass.
3. Buffers are taken from the lowest replica, and the script's `sums` are added up.

A twin that is *left out*, as one that repeats another's batch is, adds zeros and is in no mean.

All of that works on copies, so it can be aborted and run again. The script's tensors change only
in `Average.put_back`, once the step is decided, and each gradient then keeps its own layout.
"""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from enum import IntEnum
from typing import NamedTuple

import torch
import xxhash
from msgspec import Struct

from firstfault.torch import skeleton
from firstfault.torch.checks import clipping, same_data
from firstfault.torch.state import snapshot, threads
from firstfault.torch.transport import reports
from firstfault.torch.transport.buckets import (
    Buckets,
    Home,
    Parameters,
    Passes,
    Spare,
    reserve,
    summed_as,
)
from firstfault.torch.transport.reports import Report
from firstfault.torch.transport.totals import flattened
from firstfault.torch.transport.twins import Twins


class Kind(IntEnum):
    """Of a gradient. Where twins' kinds differ, the highest holds."""

    NONE = 0
    SPARSE = 1
    DENSE = 2


class Place(Struct, frozen=True, array_like=True):
    """Where in the script a gradient was computed, and what came before its step."""

    loop: int = 0
    phase: int = 0
    waited: tuple[str, ...] = ()  # the metrics that were shared between steps
    is_left_out: bool = False  # it is of another replica's batch, and its own is dealt again
    is_spoiled: bool = False  # it is of its own, which is skipped
    since: int = 0  # the step from which its process has run them all; 0 if it has missed none
    generation: int = 0  # of that process
    batches: int = 1  # whose sum it is
    weights: dict[str, int] = {}  # of each metric that is a mean over some of those
    gives_buffers: bool = True  # the lowest twin that does so gives them to all
    replica: int = 0

    @property
    def counts(self) -> bool:
        return not (self.is_left_out or self.is_spoiled)


class Offer(NamedTuple):
    parameters: list[torch.Tensor]
    buffers: list[torch.Tensor]
    change: clipping.Change
    own: bytes
    metrics: dict[str, float]
    place: Place = Place()
    unsaved: Mapping[str, tuple[torch.Tensor, bool]] = {}  # as `State.unsaved_buffers`
    is_data_in_doubt: bool = False  # as `SameData` says
    batch: int = 0
    may_skip: bool = False  # the script sees the mean before an optimizer does
    sums: Sequence[torch.Tensor] = ()
    divisor: int = 0  # of the gradients' sum, if not the number of twins that count


def mean_metrics(shared: Iterable[dict[str, float]]) -> dict[str, float]:
    return reports.values(reports.pooled(reports.weighted(each, {}) for each in shared))


class Average(NamedTuple):
    offer: Offer
    report: Report
    gradients: dict[int, torch.Tensor] | None  # by parameter; None if the rank has no twin
    buffers: list[tuple[torch.Tensor, torch.Tensor]]  # each with the lowest replica's
    sums: Sequence[torch.Tensor] = ()

    def metrics(self) -> dict[str, float]:
        """A twin that is left out can still read one that it alone has shared."""
        return reports.values(self.report.other_metrics | self.report.metrics)

    @torch.no_grad()  # type: ignore[untyped-decorator]
    def put_back(self) -> None:
        if self.gradients is None:
            for each in self.offer.parameters if self.offer.divisor > 1 else ():
                if each.grad is not None:
                    skeleton.local(each.grad).div_(self.offer.divisor)
            return
        pairs = []
        for index, parameter in enumerate(self.offer.parameters):
            mean = self.gradients.get(index)
            if mean is None or mean.is_sparse:
                parameter.grad = None if mean is None else mean.to(parameter.device)
                continue
            if parameter.grad is None or parameter.grad.is_sparse:
                parameter.grad = torch.empty_like(parameter, dtype=summed_as(parameter))
            pairs.append((skeleton.local(parameter.grad).detach(), mean))
        size = sum(own.nbytes for own, _ in pairs) * all(own.is_cpu for own, _ in pairs)
        threads.over_memory(lambda pair: pair[0].copy_(pair[1]), pairs, size)
        for buffer, value in self.buffers:
            buffer.copy_(value)
        for own, total in zip(self.offer.sums, self.sums, strict=True):
            own.copy_(total)


class Averager:
    def __init__(self, sum_dtype: torch.dtype | None = None) -> None:
        self._sum_dtype = sum_dtype
        self._buckets: Buckets | None = None
        self._spare: Spare = defaultdict(list)
        self._warming: threading.Thread | None = None
        self._passes = Passes()

    def warm_up(self, parameters: Sequence[torch.Tensor], home: Home) -> None:
        """Others will wait for a joiner's first step, which must then touch no new memory."""
        needs = self._spare, parameters, home, self._sum_dtype
        self._warming = threading.Thread(target=reserve, args=needs)
        self._warming.start()

    def expect(self, parameters: Sequence[torch.Tensor]) -> None:
        """At the top of an attempt, with the parameters whose gradients may be summed early."""
        self._passes = Passes(parameters)

    def after_backward(self, parameter: torch.Tensor) -> None:
        if self._passes.note(parameter) and self._buckets:
            self._buckets.send_ready(self._passes)

    @torch.no_grad()  # type: ignore[untyped-decorator]
    def average(self, twins: Twins, offer: Offer, meanwhile: Callable[[], object]) -> Average:
        """`meanwhile` is called while the gradients are on the network."""
        if len(twins.group.ranks) == 1:
            return Average(offer, self._report(twins, offer, []), None, [])
        if self._buckets is None or self._buckets.group is not twins.group:
            if self._warming:
                self._warming.join()
            spare = self._buckets.release() if self._buckets else self._spare
            self._buckets = Buckets(twins.group, spare, self._sum_dtype)
        buckets = self._buckets
        own = self._report(twins, offer, buckets.send_planned(offer.parameters))
        if buckets.last_call:
            meanwhile()
        report = _exchange_reports(twins, own)
        twins.wait_for(buckets.last_call)
        by_kind: dict[int, Parameters] = defaultdict(dict)
        for index, kind in enumerate(report.kinds):
            by_kind[kind][index] = offer.parameters[index]
        gradients = buckets.send_rest(by_kind[Kind.DENSE], report.layout, report.changed)
        sums, last_sum = _send_sums(twins, offer)
        meanwhile()
        twins.wait_for(max(buckets.last_call, last_sum))
        buckets.close_round(report.left_alone, self._passes)
        divisor = offer.divisor or report.counted or 1  # if none counts, the step is held anyway
        for mean in gradients.values() if divisor != buckets.divisor else ():
            mean.mul_(buckets.divisor / divisor)
        buckets.divisor = offer.divisor or len(twins.group.ranks)
        sparse = by_kind[Kind.SPARSE] if offer.place.counts else {}
        gradients |= _sparse(twins, sparse, 1 / divisor) if by_kind[Kind.SPARSE] else {}
        buffers = [*offer.buffers, *_changing(offer, report)]
        lowest = zip(
            buffers, _lowest_buffers(twins, buffers, report.gives_buffers[1]), strict=False
        )
        return Average(offer, report, gradients, list(lowest), sums)

    def _report(self, twins: Twins, offer: Offer, changed: list[int]) -> Report:
        tensors = (*map(skeleton.local, offer.parameters), *offer.buffers, *offer.sums)
        shapes = repr([(each.shape, each.dtype) for each in tensors])
        shapes += repr([*map(summed_as, offer.parameters), self._sum_dtype])
        place, kinds = offer.place, bytes(_kind(each.grad) for each in offer.parameters)
        metrics = reports.weighted(offer.metrics, place.weights)
        return Report(
            position=(place.loop, place.phase),
            layout=xxhash.xxh32_intdigest(shapes.encode()),
            kinds=kinds if place.counts else bytes(len(kinds)),
            left_alone=self._passes.left_alone(offer.parameters),
            changed=frozenset(changed),
            change=offer.change,
            gradient=same_data.digest(offer.parameters) if offer.is_data_in_doubt else b"",
            counted=int(place.counts),
            left_out=frozenset([place.replica] * place.is_left_out),
            spoiled=frozenset([place.replica] * place.is_spoiled),
            gives_buffers=(2 * (not place.counts) + (not place.gives_buffers), twins.group.index),
            own={place.replica: offer.own} if offer.own else {},
            since={place.replica: place.since} if place.since else {},
            generation=place.generation,
            waited=frozenset(place.waited),
            metrics=metrics if place.counts else {},
            other_metrics={} if place.counts else metrics,
            unsaved={_key(name, each): changes for name, (each, changes) in offer.unsaved.items()},
        )


def _exchange_reports(twins: Twins, own: Report) -> Report:
    report = reports.decode(twins.combine(own.encode(), reports.merge))
    report.check()
    return report


def _key(name: str, buffer: torch.Tensor) -> int:
    return xxhash.xxh64_intdigest(repr((name, buffer.shape, buffer.dtype)).encode())


def _changing(offer: Offer, report: Report) -> list[torch.Tensor]:
    """The buffers in no `state_dict` that some replica changes, less caches of differing sizes."""
    ours = {_key(name, each): each for name, (each, _) in offer.unsaved.items()}
    return [ours[key] for key, changes in sorted(report.unsaved.items()) if changes]


def _kind(gradient: torch.Tensor | None) -> Kind:
    return Kind.NONE if gradient is None else Kind.SPARSE if gradient.is_sparse else Kind.DENSE


def _sparse(twins: Twins, parameters: Parameters, share: float) -> dict[int, torch.Tensor]:
    own = {
        index: (parameter.grad.coalesce() * share).cpu()
        for index, parameter in parameters.items()
        if parameter.grad is not None
    }
    means: dict[int, torch.Tensor] = {}
    for theirs in map(snapshot.unpack, twins.exchange(snapshot.pack(own))):
        for index, gradient in theirs.items():
            means[index] = means[index] + gradient if index in means else gradient
    return {index: mean.coalesce() for index, mean in means.items()}


def _send_sums(twins: Twins, offer: Offer) -> tuple[list[torch.Tensor], int]:
    """Returns where the totals will be, and after which call."""
    if not offer.sums:
        return [], 0
    flat, totals = flattened(offer.sums)
    return totals, twins.group.reduce(flat if offer.place.counts else flat.zero_())


def _lowest_buffers(twins: Twins, buffers: Sequence[torch.Tensor], root: int) -> list[torch.Tensor]:
    """All go in one operation. Empty for the lowest replica itself."""
    if not any(buffer.numel() for buffer in buffers):
        return []
    group = twins.group
    home = group.backend.home(buffers[0].device)
    ordered = [buffer.contiguous() for buffer in buffers]
    flat = torch.cat([piece.to(home) for piece in snapshot.pieces(ordered)])
    twins.wait_for(group.broadcast(flat, root))
    pieces = flat.split([buffer.nbytes for buffer in buffers]) if group.index != root else ()
    return [
        piece.clone().view(buffer.dtype).view(buffer.shape)  # a clone is aligned for any type
        for piece, buffer in zip(pieces, buffers, strict=False)
    ]
