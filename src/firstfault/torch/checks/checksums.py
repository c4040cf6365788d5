"""A 64-bit hash of each tensor, made where the tensor lies, so that none crosses to the host."""

from collections.abc import Sequence
from typing import TypeAlias

import torch
import xxhash

from firstfault.torch.state import device_hash, digests, snapshot, threads

Checksum: TypeAlias = bytes | torch.Tensor


def begin(parts: Sequence[torch.Tensor]) -> list[Checksum]:
    """Waits for no device."""
    on_devices = iter(device_hash.of_each([part for part in parts if not part.is_cpu]))
    on_host = [part for part in parts if part.is_cpu]
    hashed = iter(threads.over_memory(_on_host, on_host, sum(part.nbytes for part in on_host)))
    return [next(hashed) if part.is_cpu else next(on_devices) for part in parts]


def finish(begun: Sequence[Checksum]) -> list[bytes]:
    """Waits once for all of them."""
    read = iter(device_hash.read([each for each in begun if not isinstance(each, bytes)]))
    return [each if isinstance(each, bytes) else next(read) for each in begun]


def of_all(parts: Sequence[torch.Tensor]) -> int:
    return xxhash.xxh3_64_intdigest(b"".join(finish(begin(parts))))


def _on_host(part: torch.Tensor) -> bytes:
    if part.is_contiguous() and part.nbytes and not part.is_conj():  # most, and much cheaper
        return xxhash.xxh3_64_digest(snapshot.readable(part))
    return digests.of_tensors([part])[0]
