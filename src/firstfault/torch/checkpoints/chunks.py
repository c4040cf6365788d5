"""Tensors are cut into chunks, which lie one after another in files.

Each chunk is an archive of `torch.save`, as DCP expects. That is a ZIP file with no compression, so
a rank that knows where the bytes lie can read them straight into its own tensor.
"""

import math
import os
import struct
import zipfile
from collections.abc import Iterator, Sequence
from typing import BinaryIO

import torch
import xxhash
from msgspec import Struct

from firstfault.torch.state import snapshot
from firstfault.torch.state.snapshot import Slot

# Small chunks divide evenly among twins, and large ones keep the indices short.
SMALL_BYTES, LARGE_BYTES, IN_A_TENSOR = 2 << 20, 32 << 20, 8
_ZIP_HEADER = struct.Struct("<26xHH")  # it ends with the lengths of two fields that follow it


class Chunk(Struct, frozen=True, array_like=True):
    """Rows of a tensor, along the dimension that is outermost in memory."""

    slot: int
    start: int
    rows: int
    nbytes: int


class Placed(Struct, frozen=True, array_like=True):
    chunk: Chunk
    file: str
    archive_at: int
    archive_bytes: int
    at: int  # of the tensor's own bytes
    digest: int  # of those
    frame_digest: int  # of the rest of the archive


def axis_of(slot: Slot) -> int | None:
    return next((each for each in slot.order if slot.shape[each] > 1), None)


def cut(slots: Sequence[Slot], first: int = 0) -> Iterator[Chunk]:
    for number, slot in enumerate(slots, first):
        if size := math.prod(slot.shape) * getattr(torch, slot.dtype).itemsize:
            rows = 1 if (axis := axis_of(slot)) is None else slot.shape[axis]
            wanted = min(max(size // IN_A_TENSOR, SMALL_BYTES), LARGE_BYTES)
            most = math.ceil(wanted * rows / size)
            for start in range(0, rows, most):
                count = min(most, rows - start)
                yield Chunk(number, start, count, size // rows * count)


def sharers(size_bytes: int, at_most: int) -> int:
    return max(1, min(at_most, size_bytes // SMALL_BYTES))


def divide(chunks: Sequence[Chunk], ways: int) -> list[list[int]]:
    """Their places, in runs of about equal size."""
    runs: list[list[int]] = [[] for _ in range(ways)]
    total, before = sum(each.nbytes for each in chunks), 0
    for place, each in enumerate(chunks):
        runs[(before + each.nbytes // 2) * ways // total].append(place)
        before += each.nbytes
    return runs


def box_of(chunk: Chunk, slot: Slot) -> tuple[list[int], list[int]]:
    """Its offsets and sizes in that tensor."""
    offsets, sizes = [0] * len(slot.shape), list(slot.shape)
    if (axis := axis_of(slot)) is not None:
        offsets[axis], sizes[axis] = chunk.start, chunk.rows
    return offsets, sizes


def bytes_of(chunk: Chunk, slot: Slot, tensor: torch.Tensor) -> torch.Tensor:
    """A view, unless the tensor's elements have gaps or overlap."""
    part = tensor.detach()
    if chunk.nbytes < part.nbytes:
        part = part.narrow(axis_of(slot), chunk.start, chunk.rows)
    return snapshot.bytes_of(part)


def typed(chunk: Chunk, slot: Slot, memory: memoryview) -> torch.Tensor:
    """With a storage of just that memory, since `torch.save` writes a storage whole."""
    sizes = box_of(chunk, slot)[1]
    flat = torch.frombuffer(memory, dtype=getattr(torch, slot.dtype))
    in_memory = flat.view([sizes[each] for each in slot.order])
    return in_memory.permute([slot.order.index(each) for each in range(len(sizes))])


class _Sink:
    """Keeps a file's errors from `torch.save`, which would turn them into others."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self.error: OSError | None = None

    def write(self, data: memoryview) -> int:
        try:
            if self.error is None:
                self._file.write(data)
        except OSError as error:
            self.error = error
        return len(data)

    def flush(self) -> None:
        pass


def save(value: object, file: BinaryIO) -> None:
    torch.save(value, sink := _Sink(file))
    if sink.error:
        raise sink.error
    file.flush()


def write(file: BinaryIO, name: str, chunk: Chunk, slot: Slot, memory: memoryview) -> Placed:
    start = file.tell()
    save(typed(chunk, slot, memory), file)
    end = file.tell()
    try:
        with zipfile.ZipFile(file) as archive:  # which finds the file's last
            (data,) = (each for each in archive.infolist() if each.filename.endswith("/data/0"))
    except zipfile.BadZipFile as error:
        raise OSError(f"{name} cannot be read back: {error.__context__ or error}") from None
    header = os.pread(file.fileno(), _ZIP_HEADER.size, data.header_offset)
    at = data.header_offset + _ZIP_HEADER.size + sum(_ZIP_HEADER.unpack(header))
    frame = _frame_digest(file.fileno(), start, at, at + chunk.nbytes, end)
    file.seek(end)
    return Placed(chunk, name, start, end - start, at, xxhash.xxh3_64_intdigest(memory), frame)


def read(descriptor: int, placed: Placed, into: torch.Tensor) -> bool:
    """Returns whether it is sound."""
    with snapshot.writable(into) as memory:
        done = 0
        while done < len(memory):
            if not (count := os.preadv(descriptor, [memory[done:]], placed.at + done)):
                return False
            done += count
        digest = xxhash.xxh3_64_intdigest(memory)
    start, at = placed.archive_at, placed.at
    frame = _frame_digest(descriptor, start, at, at + done, start + placed.archive_bytes)
    return (digest, frame) == (placed.digest, placed.frame_digest)


def _frame_digest(descriptor: int, start: int, data_at: int, data_end: int, end: int) -> int:
    before = os.pread(descriptor, data_at - start, start)
    return xxhash.xxh3_64_intdigest(before + os.pread(descriptor, end - data_end, data_end))
