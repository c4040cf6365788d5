"""Equal states have equal digests, in any process and whatever their keys' order."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec
import torch
import xxhash

from firstfault.torch import skeleton
from firstfault.torch.state import device_hash, snapshot, threads

MAX_NAMED_PATHS = 3
MAX_CROSSING_BYTES = 64 << 10  # so that a small tensor has one digest, wherever a load has put it

HashEach = Callable[[list[torch.Tensor]], list[bytes]]


def of_tree(tree: object, hash_each: HashEach | None = None) -> bytes:
    return xxhash.xxh3_128_digest(msgspec.msgpack.encode(sorted(by_path(tree, hash_each).items())))


def by_path(tree: object, hash_each: HashEach | None = None) -> dict[str, bytes]:
    tensors = snapshot.dense(tree)
    known = dict(zip(tensors, (hash_each or of_tensors)(list(tensors.values())), strict=True))
    return {path: known.get(path) or _of_leaf(leaf) for path, leaf in skeleton.leaves(tree)}


def differing(states: Sequence[dict[str, bytes]]) -> list[str]:
    paths = dict.fromkeys(path for each in states for path in each)
    return [path for path in paths if len({each.get(path) for each in states}) > 1]


def in_words(paths: Sequence[str], tree: object) -> str:
    """A rate or a count comes first, since that is more often the cause."""
    first = sorted(paths, key=snapshot.dense(tree).__contains__)[:MAX_NAMED_PATHS]
    more = len(paths) - MAX_NAMED_PATHS
    return ", ".join(first + [f"and {more} more"] * (more > 0))


def of_tensors(tensors: Sequence[torch.Tensor]) -> list[bytes]:
    staying = [each for each in tensors if _stays(each)]
    hashed = iter(device_hash.read(device_hash.of_each(staying)))
    cut = [
        (t, next(hashed), []) if _stays(t) else (t, b"", [*snapshot.pieces([t])]) for t in tensors
    ]
    return threads.over_memory(_of_pieces, cut, sum(t.nbytes for t, _, pieces in cut if pieces))


def _stays(tensor: torch.Tensor) -> bool:
    return not tensor.is_cpu and tensor.nbytes > MAX_CROSSING_BYTES


def _of_pieces(cut: tuple[torch.Tensor, bytes, list[torch.Tensor]]) -> bytes:
    tensor, hashed, pieces = cut
    hasher = xxhash.xxh3_128(repr((tensor.dtype, tuple(tensor.shape))).encode() + hashed)
    for piece in pieces:
        hasher.update(snapshot.readable(piece))
    return hasher.digest()


def _of_leaf(leaf: Any) -> bytes:
    if isinstance(leaf, torch.Tensor) and skeleton.is_dense(part := skeleton.local(leaf)):
        return of_tensors([part])[0]
    if isinstance(leaf, set | frozenset):  # whose order depends on the process
        return xxhash.xxh3_128_digest(b"".join(sorted(map(_of_leaf, leaf))))
    if isinstance(leaf, Mapping | Sequence) and not leaf:
        return b""
    if hasattr(leaf, "__dict__") and not (callable(leaf) or isinstance(leaf, torch.Tensor)):
        return of_tree(vars(leaf))
    bones, tensors = skeleton.split(leaf)
    return xxhash.xxh3_128_digest(b"".join([bones, *of_tensors(tensors)]))
