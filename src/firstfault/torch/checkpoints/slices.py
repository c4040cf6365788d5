"""How twins divide the tensors that they all hold, so that each saves one *slice* of a shard.

Each works the division out for itself, from the state and the last step's replicas. It writes its
slice, and hashes the next one too. A slice's name holds both hashes, so the names alone show that
every byte was the same in two replicas. The shard's own file is then an *index*: it lists those
names, and holds all else that the checkpoint's writer has.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import repeat
from typing import BinaryIO, NamedTuple

import msgspec
import torch
import xxhash
from msgspec import Struct

from firstfault.torch import skeleton
from firstfault.torch.checks import checksums
from firstfault.torch.state import snapshot
from firstfault.torch.state.snapshot import Slot

LEAST_BYTES = 2 << 20  # a smaller slice costs more as a file than it saves
MOST_SLICES = 256  # of one shard. At 44 GB, each then crosses from a GPU in 7 ms
ALIGN_BYTES = 64  # so that no cut falls within an element, or off a kernel's boundary
IS_AN_INDEX = b"\0"  # a whole shard begins with the format of its state


class Differ(Exception):
    """Two replicas held other bytes for one slice."""


class Name(NamedTuple):
    """Of a slice's file."""

    replica: str
    own: str  # a hash of its tensors, made where they lay
    next: str  # and of the next slice's, in the same replica
    digest: str  # of the file

    def __str__(self) -> str:
        return "-".join(self)

    @classmethod
    def parse(cls, text: str) -> "Name | None":
        words = text.split("-")
        return cls(*words) if len(words) == len(cls._fields) and words[0].isdecimal() else None


class Index(Struct, frozen=True):
    slots: list[int]  # of the state's manifest, in the order in which they were cut
    names: list[str]

    def write(self, file: BinaryIO) -> None:
        snapshot.write_head(file, IS_AN_INDEX, self)

    @classmethod
    def read(cls, file: BinaryIO) -> "Index | None":
        """None for a whole shard. Either way the state comes next."""
        if file.read(1) == IS_AN_INDEX:
            return snapshot.read_head(file, cls)
        file.seek(-1, 1)
        return None


class Division(NamedTuple):
    writers: Sequence[int]  # the replicas, in the order of their slices
    slots: list[Slot]

    def places_in(self, manifest: snapshot.Manifest) -> list[int] | None:
        """None if that state lacks one of its tensors."""
        places = {slot: at for at, slot in enumerate(manifest.slots)}
        return [places[each] for each in self.slots] if places.keys() >= {*self.slots} else None

    def missing(self, listed: Iterable[str]) -> list[int]:
        return [each for each, names in self._by_writer(listed).items() if not names]

    def names(self, listed: Iterable[str]) -> list[str]:
        """Once none is missing."""
        found = [min(names) for names in self._by_writer(listed).values()]
        for before, name in zip(found[-1:] + found, found, strict=False):
            if before.next != name.own or not name.own.startswith(self.mark):
                raise Differ(f"replicas {before.replica} and {name.replica} held other values")
        return list(map(str, found))

    @property
    def mark(self) -> str:
        return xxhash.xxh32_hexdigest(msgspec.msgpack.encode(self))

    def _by_writer(self, listed: Iterable[str]) -> dict[int, list[Name]]:
        found: dict[int, list[Name]] = {each: [] for each in self.writers}
        for name in filter(None, map(Name.parse, listed)):
            found.get(int(name.replica), []).append(name)
        return found


class Shared:
    """What twins hold alike. It refers to the script's own tensors."""

    def __init__(
        self, alike: Mapping[str, torch.Tensor], finite: Collection[str], replicas: Sequence[int]
    ) -> None:
        firsts = {skeleton.identity(each): path for path, each in reversed([*alike.items()])}
        paths = sorted(firsts.values())
        self._tensors = [alike[path] for path in paths]
        self.finite = set(finite).intersection(paths)  # the paths of those that must be
        self._paths, size = paths, sum(each.nbytes for each in self._tensors)
        writers = tuple(replicas[: min(size // LEAST_BYTES, MOST_SLICES)])
        self.division = Division(writers, list(map(Slot.of, paths, self._tensors)))

    def all_slices(self) -> list[tuple[list[torch.Tensor], Name]]:
        """As `slice_of` gives each in a twin that holds the same."""
        writers = self.division.writers
        cut = [[*parts(self._tensors, at, len(writers)).values()] for at in range(len(writers))]
        hashes = self._hashes(cut)
        names = map(Name, map(str, writers), hashes, [*hashes[1:], hashes[0]], repeat(""))
        return list(zip(cut, names, strict=True))

    def slice_of(self, replica: int) -> tuple[list[torch.Tensor], Name] | None:
        """Its tensors, and its name but for the digest. None if those are not finite."""
        count, place = len(self.division.writers), self.division.writers.index(replica)
        own, following = (parts(self._tensors, at % count, count) for at in (place, place + 1))
        if not skeleton.are_finite(p for at, p in own.items() if self._paths[at] in self.finite):
            return None
        hashes = self._hashes([[*own.values()], [*following.values()]])
        return [*own.values()], Name(str(replica), hashes[0], hashes[1], "")

    def _hashes(self, cut: Iterable[list[torch.Tensor]]) -> list[str]:
        mark = self.division.mark
        return [f"{mark}{checksums.of_all(each):016x}" for each in cut]


def parts(tensors: Sequence[torch.Tensor], place: int, count: int) -> dict[int, torch.Tensor]:
    """Those of one slice, by their tensors' places. Stored checkpoints depend on this."""
    sizes = [_aligned(each.nbytes) for each in tensors]
    width = _aligned(-(-sum(sizes) // count))
    found, start = {}, place * width  # from the start of each tensor in turn
    for at, (tensor, size) in enumerate(zip(tensors, sizes, strict=True)):
        first, end = max(start, 0), min(start + width, tensor.nbytes)
        if first < end:
            found[at] = snapshot.flat(tensor)[first // tensor.itemsize : end // tensor.itemsize]
        start -= size
    return found


def _aligned(size: int) -> int:
    return -(-size // ALIGN_BYTES) * ALIGN_BYTES
