"""A 64-bit hash of each tensor, made where the tensor lies, so that none crosses to the host.

On a device, each 8-byte word is keyed by its position and mixed before the words are summed. A sum
of the bare words would miss any two that change places, and a division by four of 512 elements.
"""

from collections.abc import Sequence
from typing import TypeAlias

import torch
import xxhash

from firstfault.torch.checks import fused
from firstfault.torch.state import digests, snapshot, threads

PIECE_BYTES = 32 << 20  # a device needs three times this while it hashes
WORD_BYTES = 8
LEAST_BYTES = 1 << 16  # a smaller tensor is sooner read by the host than by plain operators
# SplitMix64's increment, and its finalizer's shifts and multipliers, as signed numbers.
_INCREMENT = 0x9E3779B97F4A7C15 - (1 << 64)
_ROUNDS = (30, 0xBF58476D1CE4E5B9 - (1 << 64)), (27, 0x94D049BB133111EB - (1 << 64)), (31, 1)

Checksum: TypeAlias = bytes | torch.Tensor


def begin(parts: Sequence[torch.Tensor]) -> list[Checksum]:
    """Waits for no device."""
    on_host = [part for part in parts if part.is_cpu]
    hashed = iter(threads.over_memory(_on_host, on_host, sum(part.nbytes for part in on_host)))
    on_devices = ((at, part) for at, part in enumerate(parts) if not part.is_cpu)
    at_once = fused.hashes({at: part for at, part in on_devices if fused.takes(part)})
    return [
        at_once[at] if at in at_once else next(hashed) if part.is_cpu else on_device(part)
        for at, part in enumerate(parts)
    ]


def finish(begun: Sequence[Checksum]) -> list[bytes]:
    """Waits once for all of them."""
    sums = [each for each in begun if not isinstance(each, bytes)]
    values = iter(torch.stack([each.to(sums[0].device) for each in sums]).tolist() if sums else ())
    return [
        each if isinstance(each, bytes) else next(values).to_bytes(WORD_BYTES, signed=True)
        for each in begun
    ]


def of_all(parts: Sequence[torch.Tensor]) -> int:
    return xxhash.xxh3_64_intdigest(b"".join(finish(begin(parts))))


def where_they_lie(tensors: Sequence[torch.Tensor]) -> list[bytes]:
    """For the digest of a GPU's state, which twins compare and nothing stores.

    A large tensor has the device's hash in host memory too, since twins may offload differently.
    """
    at_once = fused.hashes({at: each for at, each in enumerate(tensors) if _is_taken(each)})
    large = {
        at: at_once[at] if at in at_once else on_device(each)
        for at, each in enumerate(tensors)
        if each.nbytes >= LEAST_BYTES
    }
    hashed = dict(zip(large, finish([*large.values()]), strict=True))
    small = iter(digests.of_tensors([each for at, each in enumerate(tensors) if at not in large]))
    return [
        repr((each.dtype, tuple(each.shape))).encode() + hashed[at] if at in large else next(small)
        for at, each in enumerate(tensors)
    ]


def _is_taken(tensor: torch.Tensor) -> bool:
    return tensor.nbytes >= LEAST_BYTES and fused.takes(tensor)


def _on_host(part: torch.Tensor) -> bytes:
    if part.is_contiguous() and part.nbytes and not part.is_conj():  # most, and much cheaper
        return xxhash.xxh3_64_digest(snapshot.readable(part))
    return digests.of_tensors([part])[0]


def on_device(part: torch.Tensor) -> torch.Tensor:
    flat = part.detach().resolve_conj().contiguous()
    whole = flat.as_strided([flat.numel()], [1]).view(torch.uint8)
    total = torch.zeros((), dtype=torch.int64, device=part.device)
    for start in range(0, len(whole), PIECE_BYTES):
        words, first = _words(whole[start : start + PIECE_BYTES]), start // WORD_BYTES + 1
        mixed = torch.arange(first, first + len(words), device=part.device).mul_(_INCREMENT)
        mixed ^= words
        for shift, multiplier in _ROUNDS:
            mixed ^= (mixed >> shift).bitwise_and_((1 << 64 - shift) - 1)  # or the sign would fill
            mixed *= multiplier
        total += mixed.sum()
    return total


def _words(piece: torch.Tensor) -> torch.Tensor:
    if piece.storage_offset() % WORD_BYTES or len(piece) % WORD_BYTES:
        piece = torch.cat([piece, piece.new_zeros(-len(piece) % WORD_BYTES)])
    return piece.view(torch.int64)
