"""Equal states have equal digests, in any process and whatever their keys' order."""

import threading
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import msgspec
import torch
import xxhash

from firstfault.torch import skeleton, snapshot

THREADS = 4
BYTES_WORTH_THREADS = 8 << 20


def of_tree(tree: object) -> bytes:
    return xxhash.xxh3_128_digest(msgspec.msgpack.encode(sorted(by_path(tree).items())))


def by_path(tree: object) -> dict[str, bytes]:
    tensors, known = snapshot.dense(tree), {}
    if sum(tensor.nbytes for tensor in tensors.values()) > BYTES_WORTH_THREADS:

        def work(left: Iterator[tuple[str, torch.Tensor]]) -> None:
            for path, tensor in left:
                known[path] = _of_tensor(tensor)

        # Not an executor's threads, which take no work once the script has ended.
        left = iter(tensors.items())
        threads = [threading.Thread(target=work, args=[left]) for _ in range(THREADS)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    return {path: known.get(path) or _of_leaf(leaf) for path, leaf in skeleton.leaves(tree)}


def _of_tensor(tensor: torch.Tensor) -> bytes:
    hasher = xxhash.xxh3_128(repr((tensor.dtype, tuple(tensor.shape))).encode())
    for piece in snapshot.pieces([tensor]):
        hasher.update(snapshot.readable(piece))
    return hasher.digest()


def _of_leaf(leaf: Any) -> bytes:
    if isinstance(leaf, torch.Tensor) and skeleton.is_dense(part := skeleton.local(leaf)):
        return _of_tensor(part)
    if isinstance(leaf, set | frozenset):  # whose order depends on the process
        return xxhash.xxh3_128_digest(b"".join(sorted(map(_of_leaf, leaf))))
    if isinstance(leaf, Mapping | Sequence) and not leaf:
        return b""
    if hasattr(leaf, "__dict__") and not (callable(leaf) or isinstance(leaf, torch.Tensor)):
        return of_tree(vars(leaf))
    bones, tensors = skeleton.split(leaf)
    return xxhash.xxh3_128_digest(b"".join([bones, *map(_of_tensor, tensors)]))
