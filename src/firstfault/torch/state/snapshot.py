"""One moment of a shard's state, in the form in which it is saved and sent.

A snapshot refers to the script's own tensors, and a load goes straight into them, so the state is
never in memory twice. As a stream it is a format byte, the manifest's length, the manifest, and
then each tensor's bytes in the order in which they lie in memory.
"""

import ctypes
import io
import struct
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, BinaryIO, NamedTuple, TypeVar

import msgspec
import torch
from msgspec import Struct

from firstfault.torch import skeleton

FORMAT = 7  # formats 2 and 3 differ in their headers, and have no streams. 4 has no trails in those
OLDEST_FORMAT = 2
PIECE_BYTES = 4 << 20  # small enough to stay in a core's cache between two passes over it

_LENGTH = struct.Struct("<Q")

T = TypeVar("T")


class Slot(Struct, frozen=True, array_like=True):
    """A tensor without its bytes."""

    path: str
    dtype: str
    shape: tuple[int, ...]
    order: tuple[int, ...]  # its dimensions, from the largest stride to the smallest
    device: str

    @classmethod
    def of(cls, path: str, tensor: torch.Tensor) -> "Slot":
        dtype = str(tensor.dtype).removeprefix("torch.")
        return cls(path, dtype, tuple(tensor.shape), order_of(tensor), tensor.device.type)

    def empty(self) -> torch.Tensor:
        dtype = vars(torch).get(self.dtype)
        if not isinstance(dtype, torch.dtype):
            raise ValueError(f"{self.path} has the unknown type {self.dtype!a}")
        device = self.device if torch.cuda.is_available() else "cpu"
        return torch.empty_permuted(self.shape, self.order, dtype=dtype, device=device)


class Manifest(Struct, frozen=True):
    header: bytes  # for the caller, who can read it without the rest
    skeleton: bytes
    slots: tuple[Slot, ...]

    def allocate(self, reusable: Mapping[str, torch.Tensor]) -> list[torch.Tensor]:
        """Tensors to read into: the one at the same path where that fits, or else a new one."""
        tensors, taken = [], set()
        for slot in self.slots:
            own = reusable.get(slot.path)
            if own is not None and _fits(own, slot) and own.data_ptr() not in taken:
                taken.add(own.data_ptr())
                tensors.append(own.detach())
            else:
                tensors.append(slot.empty())
        return tensors


class Snapshot(NamedTuple):
    manifest: Manifest
    tensors: list[torch.Tensor]

    @classmethod
    def of(cls, tree: object, header: bytes = b"") -> "Snapshot":
        bones, tensors = skeleton.split(tree)
        paths = {skeleton.identity(each): path for path, each in reversed(dense(tree).items())}
        slots = (Slot.of(paths.get(skeleton.identity(each), ""), each) for each in tensors)
        return cls(Manifest(header, bones, tuple(slots)), tensors)

    def tree(self, like: object = None) -> Any:
        return skeleton.rebuild(self.manifest.skeleton, self.tensors, like)

    def write(self, file: BinaryIO) -> None:
        write_head(file, bytes([FORMAT]), self.manifest)
        for piece in pieces(self.tensors):
            file.write(readable(piece))


class Parted(io.RawIOBase):
    """A stream whose tensors lie in several files."""

    def fill(self, tensors: Sequence[torch.Tensor]) -> None:
        raise NotImplementedError


def write_head(file: BinaryIO, mark: bytes, head: Struct) -> None:
    data = msgspec.msgpack.encode(head)
    file.write(mark + _LENGTH.pack(len(data)) + data)


def read_head(file: BinaryIO, kind: type[T]) -> T:
    """After its mark."""
    (length,) = _LENGTH.unpack(file.read(_LENGTH.size))
    return msgspec.msgpack.decode(file.read(length), type=kind)


def read_manifest(file: BinaryIO) -> Manifest:
    if not OLDEST_FORMAT <= (found := file.read(1)[0]) <= FORMAT:
        raise ValueError(f"this state has format {found}, and this release reads up to {FORMAT}")
    return read_head(file, Manifest)


def read_tensors(file: Any, tensors: Sequence[torch.Tensor]) -> None:
    if isinstance(file, Parted):
        return file.fill(tensors)
    for piece in pieces(tensors):
        with writable(piece) as memory:
            if file.readinto(memory) != len(memory):
                raise ValueError("the state ends in the middle of a tensor")
    return None


def pack(tree: object) -> bytes:
    """For a small tree."""
    Snapshot.of(tree).write(file := io.BytesIO())
    return file.getvalue()


def unpack(data: bytes) -> Any:
    manifest = read_manifest(file := io.BytesIO(data))
    read_tensors(file, tensors := manifest.allocate({}))
    return Snapshot(manifest, tensors).tree()


def dense(tree: object) -> dict[str, torch.Tensor]:
    """This rank's dense tensors in a tree, by path."""
    return dense_among(skeleton.leaves(tree))


def dense_among(leaves: Iterable[tuple[str, object]]) -> dict[str, torch.Tensor]:
    found = (
        (path, skeleton.local(leaf)) for path, leaf in leaves if isinstance(leaf, torch.Tensor)
    )
    return {path: tensor for path, tensor in found if skeleton.is_dense(tensor)}


def is_bare(tensor: torch.Tensor) -> bool:
    """Its bytes are in host memory, in their order. Most are, and need no operator to be read."""
    return bool(tensor.is_cpu and tensor.is_contiguous() and tensor.nbytes and not tensor.is_conj())


def elements(tree: object) -> int:
    return sum(tensor.numel() for tensor in dense(tree).values())


def pieces(tensors: Sequence[torch.Tensor]) -> Iterator[torch.Tensor]:
    """Bytes, which are views of each tensor unless its elements have gaps or overlap."""
    for tensor in tensors:
        if tensor.numel():
            whole = flat(tensor).view(torch.uint8)
            yield from whole.split(PIECE_BYTES) if whole.nbytes > PIECE_BYTES else [whole]


def flat(tensor: torch.Tensor) -> torch.Tensor:
    """Its elements in the order in which they lie, likewise."""
    whole = tensor.detach()
    if whole.is_conj() or not whole.is_contiguous():
        whole = whole.resolve_conj().permute(order_of(tensor)).contiguous()
    return whole.as_strided([whole.numel()], [1])


def readable(piece: torch.Tensor) -> memoryview:
    """Not through `Tensor.numpy`, after which the script could never resize that tensor.

    In host memory it calls no operator. Each hands over the interpreter's lock, and threads that
    do so for every piece run no faster than one.
    """
    return memory_of(piece if piece.is_cpu else _pinned_like(piece).copy_(piece))


def memory_of(on_host: torch.Tensor) -> memoryview:
    memory = (ctypes.c_ubyte * on_host.nbytes).from_address(on_host.data_ptr())
    vars(memory)["owner"] = on_host
    return memoryview(memory).cast("B")


@contextmanager
def writable(piece: torch.Tensor) -> Iterator[memoryview]:
    on_host = piece if piece.is_cpu else _pinned_like(piece)
    yield readable(on_host)
    if on_host is not piece:
        piece.copy_(on_host)


def _pinned_like(piece: torch.Tensor) -> torch.Tensor:
    return torch.empty_like(piece, device="cpu", pin_memory=True)


def order_of(tensor: torch.Tensor) -> tuple[int, ...]:
    strides = tensor.stride()
    return tuple(sorted(range(tensor.dim()), key=lambda dimension: -strides[dimension]))


def _fits(tensor: torch.Tensor, slot: Slot) -> bool:
    return Slot.of(slot.path, tensor) == slot and tensor.permute(slot.order).is_contiguous()
