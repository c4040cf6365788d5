"""A 64-bit hash of each tensor, made where the tensor lies, so that none crosses to the host.

On a device, each 8-byte word is keyed by its position and mixed before the words are summed. A sum
of the bare words would miss any two that change places, and a division by four of 512 elements.
"""

from collections.abc import Sequence
from itertools import accumulate

import torch
import xxhash

from firstfault.torch.checks import fused
from firstfault.torch.checks.fused import Checksum, Pending
from firstfault.torch.state import digests, snapshot, threads

PIECE_BYTES = 32 << 20  # a device needs three times this while it hashes
WORD_BYTES = 8
LEAST_BYTES = 1 << 16  # a smaller tensor is sooner read by the host than by plain operators
# SplitMix64's increment, and its finalizer's shifts and multipliers, as signed numbers.
_INCREMENT = 0x9E3779B97F4A7C15 - (1 << 64)
_ROUNDS = (30, 0xBF58476D1CE4E5B9 - (1 << 64)), (27, 0x94D049BB133111EB - (1 << 64)), (31, 1)


def begin(parts: Sequence[torch.Tensor]) -> list[Checksum]:
    """Waits for no device."""
    on_devices = {at: part for at, part in enumerate(parts) if not part.is_cpu}
    on_host = [part for at, part in enumerate(parts) if at not in on_devices]
    hashed = iter(threads.over_memory(_on_host, on_host, sum(part.nbytes for part in on_host)))
    found = _as_on_devices(on_devices)
    return [found[at] if at in found else next(hashed) for at in range(len(parts))]


def finish(begun: Sequence[Checksum]) -> list[bytes]:
    """Waits once for all of them."""
    columns = {id(each.column): each.column for each in begun if not isinstance(each, bytes)}
    sums = [*columns.values()]
    values = torch.cat([each.to(sums[0].device) for each in sums]).tolist() if sums else []
    starts = dict(zip(columns, accumulate(map(torch.numel, sums), initial=0), strict=False))
    return [
        each
        if isinstance(each, bytes)
        else values[starts[id(each.column)] + each.row].to_bytes(WORD_BYTES, signed=True)
        for each in begun
    ]


def of_all(parts: Sequence[torch.Tensor]) -> int:
    return xxhash.xxh3_64_intdigest(b"".join(finish(begin(parts))))


def where_they_lie(tensors: Sequence[torch.Tensor]) -> list[bytes]:
    """For the digest of a GPU's state, which twins compare and nothing stores.

    A large tensor has the device's hash in host memory too, since twins may offload differently.
    """
    large = _as_on_devices({at: t for at, t in enumerate(tensors) if t.nbytes >= LEAST_BYTES})
    hashed = dict(zip(large, finish([*large.values()]), strict=True))
    small = iter(digests.of_tensors([each for at, each in enumerate(tensors) if at not in large]))
    return [
        repr((each.dtype, tuple(each.shape))).encode() + hashed[at] if at in large else next(small)
        for at, each in enumerate(tensors)
    ]


def _as_on_devices(parts: fused.Parts) -> fused.Hashes:
    at_once = fused.hashes(parts)
    return at_once | {at: on_device(part) for at, part in parts.items() if at not in at_once}


def _on_host(part: torch.Tensor) -> bytes:
    if snapshot.is_bare(part):
        return xxhash.xxh3_64_digest(snapshot.memory_of(part))
    return digests.of_tensors([part])[0]


def on_device(part: torch.Tensor) -> Checksum:
    flat = part.detach().resolve_conj().contiguous()
    whole = flat.as_strided([flat.numel()], [1]).view(torch.uint8)
    total = torch.zeros(1, dtype=torch.int64, device=part.device)
    for start in range(0, len(whole), PIECE_BYTES):
        words, first = _words(whole[start : start + PIECE_BYTES]), start // WORD_BYTES + 1
        mixed = torch.arange(first, first + len(words), device=part.device).mul_(_INCREMENT)
        mixed ^= words
        for shift, multiplier in _ROUNDS:
            mixed ^= (mixed >> shift).bitwise_and_((1 << 64 - shift) - 1)  # or the sign would fill
            mixed *= multiplier
        total += mixed.sum()
    return Pending(total, 0)


def _words(piece: torch.Tensor) -> torch.Tensor:
    if piece.storage_offset() % WORD_BYTES or len(piece) % WORD_BYTES:
        piece = torch.cat([piece, piece.new_zeros(-len(piece) % WORD_BYTES)])
    return piece.view(torch.int64)
