"""DCP's view of a checkpoint, made from the indices of its shards.

A DTensor's parts make one tensor. Anything else that several shards hold under one key keeps that
key if they all hold the same. Otherwise each goes under `shard_N`, as the stages of a pipeline do
if they name their layers alike.
"""

import importlib
import pickle
from collections import defaultdict
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch

from firstfault.rank.disk import Disk
from firstfault.rank.lineages import METADATA
from firstfault.torch import skeleton
from firstfault.torch.checkpoints import chunks, names
from firstfault.torch.checkpoints.chunks import Placed
from firstfault.torch.checkpoints.contents import Index

Offsets = tuple[int, ...]


class Item(NamedTuple):
    """What lies under one key."""

    value: bytes  # as in `Entry`. The rest is of a tensor
    dtype: str = ""
    size: tuple[int, ...] = ()
    parts: dict[Offsets, tuple[list[int], Placed]] = {}  # noqa: RUF012  # each with its sizes

    @property
    def content(self) -> object:
        return *self[:3], [(at, placed.digest) for at, (_, placed) in sorted(self.parts.items())]


def import_library() -> None:
    """It takes up to a second, and is safe neither in a second thread nor at the script's exit."""
    importlib.import_module("torch.distributed.checkpoint")


def merged(indices: Mapping[int, Index]) -> dict[names.Path, Item]:
    """`indices` is by shard."""
    held: dict[names.Path, dict[int, Item]] = defaultdict(dict)
    for shard, index in indices.items():
        by_slot = defaultdict(list)
        for placed in index.placed:
            by_slot[placed.chunk.slot].append(placed)
        for entry in index.entries:
            if entry.slot is None:
                held[entry.path][shard] = Item(entry.value)
                continue
            slot, box = index.manifest.slots[entry.slot], entry.box
            new = Item(b"", slot.dtype, box.whole if box else slot.shape, {})
            item = held[entry.path].setdefault(box.first if box else shard, new)
            for placed in by_slot[entry.slot]:
                offsets, sizes = chunks.box_of(placed.chunk, slot)
                if box:
                    offsets = [a + b for a, b in zip(offsets, box.offsets, strict=True)]
                item.parts.setdefault(tuple(offsets), (sizes, placed))
    items = {}
    for path, by_shard in held.items():
        first, *others = by_shard.values()
        if all(each.content == first.content for each in others):
            items[path] = first
        else:
            items |= {(f"shard_{shard}", *path): each for shard, each in by_shard.items()}
    return items


def for_tensors(items: Mapping[names.Path, Item]) -> Any:
    from torch.distributed.checkpoint import filesystem, metadata

    found = metadata.Metadata({}, planner_data={}, storage_data={})
    for path, item in items.items():
        if item.value or (key := names.key_of(path)) in found.planner_data:
            continue
        boxes: list[Any] = []
        for offsets, (sizes, placed) in item.parts.items():
            where = filesystem._StorageInfo(placed.file, placed.archive_at, placed.archive_bytes)
            found.storage_data[metadata.MetadataIndex(key, offsets, len(boxes))] = where
            boxes.append(metadata.ChunkStorageMetadata(torch.Size(offsets), torch.Size(sizes)))
        properties = metadata.TensorProperties(getattr(torch, item.dtype))
        whole = metadata.TensorStorageMetadata(properties, torch.Size(item.size), boxes)
        found.state_dict_metadata[key], found.planner_data[key] = whole, path
    return found


def write(disk: Disk, folder: str, shards: int) -> None:
    """For a complete checkpoint. Any rank may, and the first to finish counts."""
    from torch.distributed.checkpoint import filesystem, metadata

    if METADATA in disk.names(folder):
        return
    indices = {}
    for shard in range(shards):
        with disk.opened(f"{folder}/shard-{shard}") as file:
            if (index := Index.read(file)) is None:
                return
        indices[shard] = index
    found = for_tensors(items := merged(indices))
    with disk.new_data_file(f"{folder}/values") as (file, name):
        for path, item in items.items():
            if item.value and (key := names.key_of(path)) not in found.planner_data:
                start = file.tell()
                chunks.save(skeleton.rebuild(item.value, []), file)
                where = filesystem._StorageInfo(name, start, file.tell() - start)
                found.storage_data[metadata.MetadataIndex(key)] = where
                found.state_dict_metadata[key] = metadata.BytesStorageMetadata()
                found.planner_data[key] = path
    named = {each.relative_path for each in found.storage_data.values()}
    disk.put_bare(f"{folder}/{METADATA}", pickle.dumps(found), named)
