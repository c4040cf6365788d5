"""One step's reduction across twins, which gives what DistributedDataParallel would.

1. Twins exchange reports: which gradients each has, its own state, and the metrics that it shares.
2. Each gradient that any twin has is averaged, a bucket at a time. A twin without it adds zeros.
3. Buffers are taken from the lowest replica.

All of that works on copies, so it can be aborted and run again. The script's tensors change only
in `Average.put_back`, once the step is decided, and each gradient then keeps its own layout.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import NamedTuple

import msgspec
import torch
import xxhash
from msgspec import Struct

from firstfault.torch import clipping, skeleton, snapshot
from firstfault.torch.groups import Aborted
from firstfault.torch.refusal import RefusalError
from firstfault.torch.twins import Twins

BUCKET_BYTES = 32 << 20  # a quarter of a second at 1 Gbit/s, and each one is a move

Parameters = dict[int, torch.Tensor]  # by their places in an offer


class Kind(IntEnum):
    """Of a gradient. Where twins' kinds differ, the highest holds."""

    NONE = 0
    SPARSE = 1
    DENSE = 2


class Report(Struct, frozen=True, array_like=True):
    layout: int  # a hash of the parameters' and buffers' shapes
    kinds: bytes
    change: clipping.Change
    own: bytes
    metrics: dict[str, float]


class Offer(NamedTuple):
    parameters: list[torch.Tensor]
    buffers: list[torch.Tensor]
    change: clipping.Change
    own: bytes
    metrics: dict[str, float]


class Average(NamedTuple):
    offer: Offer
    reports: list[Report]  # in the group's order
    gradients: dict[int, torch.Tensor] | None  # by parameter; None if the rank has no twin
    buffers: list[torch.Tensor]

    def metrics(self) -> dict[str, float]:
        given = defaultdict(list)
        for report in self.reports:
            for name, value in report.metrics.items():
                given[name].append(value)
        return {name: sum(values) / len(values) for name, values in given.items()}

    @torch.no_grad()  # type: ignore[untyped-decorator]
    def put_back(self) -> None:
        if self.gradients is None:
            return
        for index, parameter in enumerate(self.offer.parameters):
            mean = self.gradients.get(index)
            if mean is None or mean.is_sparse:
                parameter.grad = None if mean is None else mean.to(parameter.device)
                continue
            if parameter.grad is None or parameter.grad.is_sparse:
                parameter.grad = torch.empty_like(parameter, dtype=mean.dtype)
            skeleton.local(parameter.grad).copy_(mean)
        for buffer, value in zip(self.offer.buffers, self.buffers, strict=False):
            buffer.copy_(value)


class Averager:
    """Keeps its buckets from step to step, since touching new memory costs more than a copy."""

    def __init__(self) -> None:
        self._buckets: dict[tuple[torch.dtype, torch.device], torch.Tensor] = {}

    @torch.no_grad()  # type: ignore[untyped-decorator]
    def average(self, twins: Twins, offer: Offer, meanwhile: Callable[[], object]) -> Average:
        """`meanwhile` is called while the gradients are on the network."""
        reports = _exchange_reports(twins, offer)
        if len(reports) == 1:
            return Average(offer, reports, None, [])
        if clipping.shows_clipping([report.change for report in reports]):
            raise RefusalError(
                "the loop clips each replica's own gradient, where DDP would clip their average; "
                "call step.reduce() after the last backward pass, and clip after that"
            )
        by_kind: dict[int, Parameters] = defaultdict(dict)
        columns = zip(*{report.kinds for report in reports}, strict=True)
        for index, kind in enumerate(map(max, columns)):
            by_kind[kind][index] = offer.parameters[index]
        share = 1 / len(reports)
        try:
            gradients, calls = self._begin_dense(twins, by_kind[Kind.DENSE], share)
            meanwhile()
            for call in calls:
                twins.wait_for(call)
        except Aborted:
            self._buckets = {}  # an abandoned call may go on writing to them
            raise
        gradients |= _sparse(twins, by_kind[Kind.SPARSE], share)
        buffers = _lowest_buffers(twins, offer.buffers)
        return Average(offer, reports, gradients, buffers)

    def _begin_dense(
        self, twins: Twins, parameters: Parameters, share: float
    ) -> tuple[dict[int, torch.Tensor], list[int]]:
        """The next gradient is copied while the last is on the network."""
        group, means, calls = twins.group, {}, []
        for key, alike in _by_type(parameters, twins).items():
            parts = {index: skeleton.local(parameter) for index, parameter in alike.items()}
            flat = self._bucket(*key, sum(part.numel() for part in parts.values()))
            length, filled, sent = BUCKET_BYTES // flat.element_size(), 0, 0
            for index, part in parts.items():
                means[index] = flat[filled : filled + part.numel()].view(part.shape)
                _fill(means[index], alike[index].grad, share)
                filled += part.numel()
                while sent < filled and (filled - sent >= length or filled == len(flat)):
                    piece, sent = flat[sent : sent + length], sent + length
                    real = torch.view_as_real(piece) if piece.is_complex() else piece
                    calls.append(group.reduce(real))
        return means, calls

    def _bucket(self, dtype: torch.dtype, device: torch.device, length: int) -> torch.Tensor:
        if (kept := self._buckets.get((dtype, device))) is None or len(kept) < length:
            pinned = device.type == "cpu" and torch.cuda.is_initialized()
            kept = torch.empty(length, dtype=dtype, device=device, pin_memory=pinned)
            self._buckets[dtype, device] = kept
        return kept[:length]


def _exchange_reports(twins: Twins, offer: Offer) -> list[Report]:
    tensors = (*map(skeleton.local, offer.parameters), *offer.buffers)
    layout = xxhash.xxh32_intdigest(repr([(each.shape, each.dtype) for each in tensors]).encode())
    kinds = bytes(_kind(parameter.grad) for parameter in offer.parameters)
    own = Report(layout, kinds, offer.change, offer.own, offer.metrics)
    sent = twins.exchange(msgspec.msgpack.encode(own))
    reports = [msgspec.msgpack.decode(data, type=Report) for data in sent]
    if any(report.layout != layout for report in reports):
        raise RefusalError(
            "the tracked parameters or buffers differ in number, shape or type between replicas; "
            "build the same model in each"
        )
    return reports


def _kind(gradient: torch.Tensor | None) -> Kind:
    return Kind.NONE if gradient is None else Kind.SPARSE if gradient.is_sparse else Kind.DENSE


def _by_type(
    parameters: Parameters, twins: Twins
) -> dict[tuple[torch.dtype, torch.device], Parameters]:
    found: dict[tuple[torch.dtype, torch.device], Parameters] = defaultdict(dict)
    for index, parameter in parameters.items():
        dtype = getattr(parameter, "grad_dtype", None) or parameter.dtype
        found[dtype, twins.group.backend.home(parameter.device)][index] = parameter
    return found


def _fill(place: torch.Tensor, gradient: torch.Tensor | None, share: float) -> None:
    """Divides before the sum, as DDP does, so that half precision cannot overflow in it."""
    if gradient is None:
        place.zero_()
        return
    part = gradient.to_dense() if gradient.is_sparse else skeleton.local(gradient)
    if part.device == place.device:
        torch.mul(part, share, out=place)
    else:
        place.copy_(part * share)


def _sparse(twins: Twins, parameters: Parameters, share: float) -> dict[int, torch.Tensor]:
    if not parameters:
        return {}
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


def _lowest_buffers(twins: Twins, buffers: Sequence[torch.Tensor]) -> list[torch.Tensor]:
    """All go in one operation. Empty for the lowest replica itself."""
    if not any(buffer.numel() for buffer in buffers):
        return []
    group = twins.group
    home = group.backend.home(buffers[0].device)
    ordered = [buffer.contiguous() for buffer in buffers]
    flat = torch.cat([piece.to(home) for piece in snapshot.pieces(ordered)])
    twins.wait_for(group.broadcast(flat, 0))
    pieces = flat.split([buffer.nbytes for buffer in buffers]) if group.index else ()
    return [
        piece.clone().view(buffer.dtype).view(buffer.shape)  # a clone is aligned for any type
        for piece, buffer in zip(pieces, buffers, strict=False)
    ]
