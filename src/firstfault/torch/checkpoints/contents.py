"""What one shard of a checkpoint holds. Its index says so, and is written last."""

from collections.abc import Iterator
from functools import cache
from typing import Any, BinaryIO, NamedTuple

import msgspec
import torch
from msgspec import Struct

from firstfault.job.rollback import number_of
from firstfault.rank.disk import Disk, Stream
from firstfault.torch import skeleton
from firstfault.torch.checkpoints import names
from firstfault.torch.checkpoints.chunks import Placed
from firstfault.torch.loop.course import Course
from firstfault.torch.state import snapshot
from firstfault.torch.state.objects import LOOSE
from firstfault.torch.state.snapshot import Manifest, Snapshot
from firstfault.torch.state.tracked import State

_IS_AN_INDEX = b"\0"  # earlier shards held the state itself, and began with its format


class Box(Struct, frozen=True, array_like=True):
    """Where a shard's part of a DTensor lies in the whole."""

    offsets: tuple[int, ...]
    whole: tuple[int, ...]
    first: int  # the lowest shard of its mesh
    sharding: str


class Entry(Struct, frozen=True, array_like=True, omit_defaults=True):
    """One key of DCP's."""

    path: names.Path
    slot: int | None = None
    box: Box | None = None
    value: bytes = b""  # the skeleton of what is no tensor


class Index(Struct, frozen=True):
    manifest: Manifest
    placed: list[Placed] = []
    entries: list[Entry] = []
    plain: dict[str, bytes] = {}  # the skeletons of the parts of the state that hold no tensor
    notes: list[bytes] = []  # from each writer
    code: int = 0  # that its first writer ran, as a rollout numbers it

    def writer(self, disk: Disk, folder: str) -> Stream:
        def write(file: BinaryIO) -> None:
            disk.check_holds(folder, {each.file for each in self.placed})
            file.write(_IS_AN_INDEX + msgspec.msgpack.encode(self))

        return write

    @classmethod
    def read(cls, file: BinaryIO) -> "Index | None":
        """None for a shard of an earlier format, which is left where it was."""
        if file.read(1) == _IS_AN_INDEX:
            return msgspec.msgpack.decode(file.read(), type=cls)
        file.seek(-1, 1)
        return None


class Contents(NamedTuple):
    """It refers to the script's own tensors."""

    alike: dict[str, torch.Tensor]  # those that all twins hold, by path
    finite: set[str] = set()  # noqa: RUF012  # the paths of those that must be
    # For the first writer alone.
    head: Index | None = None  # the index, with no chunk placed yet
    tensors: list[torch.Tensor] = []  # noqa: RUF012  # all, by slot


def for_a_slice(state: State) -> Contents:
    return Contents(snapshot.dense(state.without_buffers()), state.must_be_finite())


def whole(state: State, course: Course, tied: int = 1, code: int = 0) -> Contents:
    try:
        own = state.for_a_checkpoint(course)
        tree = own.tree(like=state.tree())
    except skeleton.NotPlainError:
        state.check_plain()  # which names the object
        raise
    part, tensors = for_a_slice(state), snapshot.dense(tree)
    called = [*names.of_objects(state.objects), *list(tree)[len(state.objects) :]]
    parts = dict(zip(called, tree.values(), strict=True))
    split = {name: skeleton.split(each) for name, each in parts.items() if not _has_tensors(each)}
    plain = {name: bones for name, (bones, held) in split.items() if not held}
    batches = number_of(course.batches + len(course.skipped), course.gaps) * tied
    counts = {names.STEP: int(course.step), names.BATCHES: batches}
    entries = list(_entries(counts | named(state, tree), own))
    index = Index(own.manifest, entries=entries, plain=plain, code=code)
    return Contents(
        {path: tensors[path] for path in part.alike if path in tensors},
        part.finite,
        index,
        own.tensors,
    )


def named(state: State, tree: dict[str, Any]) -> dict[str, Any]:
    found = zip(names.of_objects(state.objects), state.objects, tree.values(), strict=False)
    objects = {name: names.renamed(each, part, state.objects) for name, each, part in found}
    return objects | ({names.LOOSE: tree[LOOSE]} if tree[LOOSE] else {})


def box_of(tensor: torch.Tensor) -> Box | None:
    """None for a plain tensor, and for a DTensor whose part is no box of the whole."""
    part = skeleton.local(tensor)
    if part is tensor:
        return None
    return _box(tensor.device_mesh, tensor.placements, tensor.shape, part.shape)


@cache
def _box(mesh: Any, placements: Any, shape: Any, held: Any) -> Box | None:
    from torch.distributed.tensor._utils import compute_local_shape_and_global_offset

    if mesh.get_coordinate() is None or any(each.is_partial() for each in placements):
        return None
    sizes, offsets = compute_local_shape_and_global_offset(shape, mesh, placements)
    if tuple(sizes) != tuple(held):
        return None
    sharding = f"{mesh.mesh_dim_names} {tuple(mesh.shape)} {[str(each) for each in placements]}"
    return Box(tuple(map(int, offsets)), tuple(shape), int(mesh.mesh.min()), sharding)


def _has_tensors(tree: object) -> bool:
    return any(isinstance(leaf, torch.Tensor) for _, leaf in skeleton.leaves(tree))


def _entries(tree: dict[str, Any], own: Snapshot) -> Iterator[Entry]:
    """A sparse tensor, or an object with tensors in it, has none."""
    slots = {id(each): slot for slot, each in enumerate(own.tensors)}
    for path, leaf in names.leaves(tree).items():
        if (slot := slots.get(id(skeleton.local(leaf)))) is not None:
            yield Entry(path, slot, box_of(leaf))
        elif not (split := skeleton.split(leaf))[1]:
            yield Entry(path, value=split[0])
