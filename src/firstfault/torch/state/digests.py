"""Equal states have equal digests, in any process and whatever their keys' order."""

from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache
from operator import index
from typing import Any

import msgspec
import torch
import xxhash

from firstfault.torch import skeleton
from firstfault.torch.state import snapshot, threads

Hasher = Callable[[Sequence[torch.Tensor]], list[bytes]]


def of_tree(tree: object, hasher: Hasher | None = None) -> bytes:
    return xxhash.xxh3_128_digest(msgspec.msgpack.encode(sorted(by_path(tree, hasher).items())))


def by_path(tree: object, hasher: Hasher | None = None) -> dict[str, bytes]:
    leaves = dict(skeleton.leaves(tree))
    tensors = snapshot.dense_among(leaves.items())
    known = dict(zip(tensors, (hasher or of_tensors)(list(tensors.values())), strict=True))
    return {path: known.get(path) or _of_leaf(leaf) for path, leaf in leaves.items()}


def of_tensors(tensors: Sequence[torch.Tensor]) -> list[bytes]:
    cut = [
        (each, [each] if snapshot.is_bare(each) else [*snapshot.pieces([each])]) for each in tensors
    ]
    return threads.over_memory(_of_pieces, cut, sum(tensor.nbytes for tensor in tensors))


def _of_pieces(cut: tuple[torch.Tensor, list[torch.Tensor]]) -> bytes:
    tensor, pieces = cut
    hasher = xxhash.xxh3_128(_heading(tensor.dtype, tensor.shape))
    for piece in pieces:
        hasher.update(snapshot.readable(piece))
    return hasher.digest()


@lru_cache(maxsize=1024)
def _heading(dtype: torch.dtype, shape: torch.Size) -> bytes:
    return repr((dtype, tuple(shape))).encode()


def _of_leaf(leaf: Any) -> bytes:
    if isinstance(leaf, torch.Tensor) and skeleton.is_dense(part := skeleton.local(leaf)):
        return of_tensors([part])[0]
    if isinstance(leaf, set | frozenset):  # whose order depends on the process
        return xxhash.xxh3_128_digest(b"".join(sorted(map(_of_leaf, leaf))))
    if isinstance(leaf, Mapping | Sequence) and not leaf:
        return b""
    if isinstance(leaf, int) and type(leaf) is not bool:
        leaf = index(leaf)  # as a copy of `job.step` has it
    if hasattr(leaf, "__dict__") and not (callable(leaf) or isinstance(leaf, torch.Tensor)):
        return of_tree(vars(leaf))
    bones, tensors = skeleton.split(leaf)
    return xxhash.xxh3_128_digest(b"".join([bones, *of_tensors(tensors)]))
