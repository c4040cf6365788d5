"""Twins write one shard between them, with no message and no wait on a step's path.

1. Each *writer* copies its slice of the tensors that all twins hold. It also hashes the next
   writer's slice where that lies. The first writer takes whatever only it holds as well.
2. Each writes its slice to a file, and then a receipt.
3. The first waits for all receipts. If each slice has the hash that another writer made of its own
   state, it writes the index. Until then the files count for nothing.

So every shared byte of a shard was the same in two replicas.
"""

import time
from collections.abc import Callable, Sequence
from itertools import accumulate

import msgspec
import torch
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from firstfault.rank.disk import Disk
from firstfault.torch import skeleton
from firstfault.torch.checkpoints import chunks
from firstfault.torch.checkpoints.chunks import Chunk, Placed
from firstfault.torch.checkpoints.contents import Contents, Index
from firstfault.torch.checks import checksums
from firstfault.torch.state import memory, snapshot, threads
from firstfault.torch.state.snapshot import Slot

ALIGNMENT = 64
FIRST_LOOK_S, LAST_LOOK_S = 0.002, 0.1
# The first writer waits so long for the others, and so many times as long as it has taken itself.
PATIENCE_S, PATIENCE_TIMES = 10.0, 10


class NotFinite(Exception):
    """Such a state is not saved, so that no sound checkpoint is pruned for it."""


class Incomplete(Exception):
    """A writer was lost, or held another state. A later try may succeed."""


class Receipt(Struct, frozen=True):
    layout: int  # a hash of the loop, the writers, and the shapes of what they share
    placed: list[Placed] = []
    own: int = 0  # a hash of its slice
    following: int = 0  # and of the next writer's
    not_finite: str = ""
    note: bytes = b""


class Buffer:
    """Host memory that is kept from one save to the next, since new pages cost more than a copy."""

    def __init__(self, ranks_per_host: int) -> None:
        self._ranks_per_host = ranks_per_host
        self._memory: torch.Tensor | None = None

    def copies(self, parts: Sequence[torch.Tensor]) -> list[torch.Tensor] | None:
        """None if the host has no room for them."""
        *starts, size = accumulate((len(p) + -len(p) % ALIGNMENT for p in parts), initial=0)
        devices = {each.device for each in parts if each.is_cuda}
        if self._memory is None or len(self._memory) < size:
            self._memory = None
            if not memory.has_room(size, self._ranks_per_host):
                return None
            pinned = bool(devices)
            self._memory = torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=pinned)
        copies = [self._memory[at : at + len(each)] for at, each in zip(starts, parts, strict=True)]
        pairs = list(zip(copies, parts, strict=True))
        for device in devices:  # since each thread has its own current stream
            torch.cuda.synchronize(device)
        threads.over_memory(lambda pair: pair[0].copy_(pair[1], non_blocking=True), pairs, size)
        for device in devices:
            torch.cuda.synchronize(device)
        return copies


class Slice:
    """One writer's part. Until it has `let_go`, the state must stand still."""

    def __init__(
        self, contents: Contents, replicas: Sequence[int], replica: int, loop: int = 0
    ) -> None:
        objects = list(dict.fromkeys(path.partition("[")[0] for path in contents.alike))
        paths = sorted(contents.alike, key=lambda at: (objects.index(at.partition("[")[0]), at))
        found: dict[tuple[object, ...], tuple[str, torch.Tensor]] = {}
        for path in paths:
            found.setdefault(skeleton.identity(contents.alike[path]), (path, contents.alike[path]))
        self._slots = [Slot.of(*each) for each in found.values()]
        self._tensors = [tensor for _, tensor in found.values()]
        shared = list(chunks.cut(self._slots))
        count = chunks.sharers(sum(each.nbytes for each in shared), len(replicas))
        self.writers, self._replica = tuple(replicas[:count]), replica
        self._runs = [[shared[at] for at in run] for run in chunks.divide(shared, count)]
        self._layout = xxhash.xxh3_64_intdigest(
            msgspec.msgpack.encode((loop, self.writers, self._slots))
        )
        self._finite, self._index, self.note = contents.finite, contents.head, b""
        self._rest: list[Chunk] = []
        self._copies: list[torch.Tensor] | None = None
        self._hashes: dict[int, int] = {}  # of slices, by their writers' places
        if contents.head:
            numbers = {skeleton.identity(each): slot for slot, each in enumerate(contents.tensors)}
            rest = [slot for identity, slot in numbers.items() if identity not in found]
            self._numbers = [*map(numbers.__getitem__, found), *rest]
            self._tensors += [contents.tensors[slot] for slot in rest]
            self._slots += [contents.head.manifest.slots[slot] for slot in rest]
            self._rest = list(chunks.cut(self._slots[len(found) :], len(found)))

    @property
    def place(self) -> int:
        return self.writers.index(self._replica)

    def let_go(self, buffer: Buffer) -> bool:
        """Takes all that it needs of the state, if there is room for that."""
        place = self.place
        self._copies = buffer.copies(parts := list(map(self._live, self._chunks(place))))
        if self._copies is None:
            return False
        self._hash(place + 1)
        if not all(each.is_cpu for each in parts):  # a device has a hash of its own
            self._hash(place)
        self._tensors = []
        return True

    def write(self, disk: Disk, folder: str) -> None:
        """For any writer but the first."""
        receipt = self._write(disk, folder, self.place)
        disk.put(f"{folder}/{self._replica}", msgspec.msgpack.encode(receipt))

    def complete(
        self,
        disk: Disk,
        folder: str,
        is_gone: Callable[[int], bool],
        have_all_begun: Callable[[], bool] = lambda: True,
    ) -> Index:
        """For the first. If it has not let go, it writes whatever another has not."""
        began_s = time.monotonic()
        receipts = [_finite(self._write(disk, folder, 0))]
        patience_s = PATIENCE_S + PATIENCE_TIMES * (time.monotonic() - began_s)
        since_s, pause_s = time.monotonic(), FIRST_LOOK_S
        while (place := len(receipts)) < len(self.writers):
            writer = self.writers[place]
            since_s = since_s if have_all_begun() else time.monotonic()
            is_over = is_gone(writer) or time.monotonic() > since_s + patience_s
            # By a listing, since a network file system remembers that a name was not found.
            if str(writer) in disk.names(folder) and (data := disk.get(f"{folder}/{writer}")):
                receipts.append(msgspec.msgpack.decode(data, type=Receipt))
            elif is_over and self._tensors:
                receipts.append(self._write(disk, folder, place))
            elif is_over:
                raise Incomplete(f"replica {writer} did not write its slice")
            else:
                time.sleep(pause_s := min(2 * pause_s, LAST_LOOK_S))
        if differing := self._differing(receipts):
            if not self._tensors:
                raise Incomplete(f"replicas {differing[0]} and {differing[1]} held other states")
            receipts[1:] = [self._write(disk, folder, at) for at in range(1, len(receipts))]
        placed = [each for receipt in receipts for each in _finite(receipt).placed]
        return self._indexed(placed, [each.note for each in receipts])

    def _indexed(self, placed: list[Placed], notes: list[bytes]) -> Index:
        if self._index is None:
            raise RuntimeError("only a shard's first writer has its index")
        numbered = [
            replace(each, chunk=replace(each.chunk, slot=self._numbers[each.chunk.slot]))
            for each in placed
        ]
        return replace(self._index, placed=numbered, notes=notes)

    def _differing(self, receipts: list[Receipt]) -> list[int]:
        for place, each in enumerate(receipts):
            if each.layout != self._layout or each.own != receipts[place - 1].following:
                return sorted([self.writers[place - 1], self.writers[place]])
        return []

    def _chunks(self, place: int) -> list[Chunk]:
        return self._runs[place] + self._rest * (place == 0)

    def _live(self, chunk: Chunk) -> torch.Tensor:
        return chunks.bytes_of(chunk, self._slots[chunk.slot], self._tensors[chunk.slot])

    def _hash(self, place: int) -> int:
        run = self._runs[place := place % len(self.writers)]
        if place not in self._hashes and len(self.writers) > 1:
            parts = list(map(self._live, run)) if self._tensors else self._copies or []
            self._hashes[place] = checksums.of_all(parts[: len(run)])
        return self._hashes.get(place, 0)

    def _write(self, disk: Disk, folder: str, place: int) -> Receipt:
        receipt = Receipt(self._layout, [], self._hash(place), self._hash(place + 1), "", self.note)
        own = self._chunks(place)
        with disk.new_data_file(folder) as (file, name):
            for chunk, part in zip(own, self._copies or map(self._live, own), strict=True):
                slot, data = self._slots[chunk.slot], snapshot.readable(part)
                is_checked = slot.path in self._finite
                if is_checked and not skeleton.are_finite([chunks.typed(chunk, slot, data)]):
                    file.truncate(0)
                    return replace(receipt, placed=[], not_finite=slot.path)
                receipt.placed.append(chunks.write(file, name, chunk, slot, data))
        return receipt


def _finite(receipt: Receipt) -> Receipt:
    if receipt.not_finite:
        raise NotFinite(f"{receipt.not_finite} is not finite")
    return receipt
