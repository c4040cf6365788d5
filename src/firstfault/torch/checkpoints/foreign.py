"""Folders of `torch.distributed.checkpoint` (DCP): a job may start from one, and export one.

A misfit is a ValueError, or whatever the script's objects raise.
"""

import os
import pickle
import re
import secrets
import shutil
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from firstfault.job.spec import Job
from firstfault.rank.disk import Disk
from firstfault.rank.folder import Turn
from firstfault.torch import skeleton
from firstfault.torch.checkpoints import names
from firstfault.torch.checkpoints.by_name import Load, Named
from firstfault.torch.loop.course import Course
from firstfault.torch.loop.files import Exports
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import digests
from firstfault.torch.state.tracked import State

METADATA = ".metadata"
_STEP_KEYS = names.STEP, "global_step", "train_state.step"  # the last is torchtitan's
FORMAT = 1  # of an export's keys
_DATA = f"firstfault-{FORMAT}-"  # begins the name of an export's subfolder
_SHAPE = "shape"  # of the replica that has exported it, if its ranks held different things


class StartFrom(NamedTuple):
    """A folder that DCP has saved. docs/checkpoints.md has the rest."""

    folder: str | os.PathLike[str]
    step: int | None = None
    batches: int | None = None
    keys: Mapping[str, str | None] = {}
    next_phase: int | None = None  # from 1, if it was saved between two; 0 if in a loop
    load: Callable[[Path], object] | None = None  # into the tracked objects, in place of `keys`


class Foreign:
    def __init__(self, start: StartFrom, job: Job, shard: int) -> None:
        self._start, self._job, self.next_phase = start, job, start.next_phase
        if not (self.next_phase is None or _is_a_count(self.next_phase)):
            raise ValueError(f"next_phase must be a count, not {self.next_phase!r}")
        self._saved = _opened(Path(start.folder))
        if _SHAPE in self._saved.keys and _value(self._saved, _SHAPE) == (job.tp, job.pp):
            self._saved.prefer(f"shard_{shard}.")

    def course(self) -> Course:
        """As a checkpoint of the first format gives it, which knows no loop either."""
        start = self._start
        step = self._number(_STEP_KEYS) if start.step is None else start.step
        if step is None and (named := re.fullmatch(r"step[-_](\d+)", Path(start.folder).name)):
            step = int(named[1])
        if step is None:
            raise ValueError("it does not say at which step it was saved; give StartFrom step=")
        batches = self._number([names.BATCHES]) if start.batches is None else start.batches
        if not (_is_a_count(step) and _is_a_count(batches or 0)):
            raise ValueError(f"step and batches must be counts, not {step!r} and {batches!r}")
        if batches is None and step:
            raise ValueError(
                "it does not say how many batches it has trained on; give StartFrom batches=, "
                "which under DDP is the step times the replicas that saved it"
            )
        loop = self.next_phase - 1 if self.next_phase else 1
        return Course(step, batches or 0, loop=loop, total=step, ending="total", format=1)

    def load(self, state: State) -> bool:
        """Returns as `State.read` does."""
        if self._start.load:
            self._start.load(Path(self._start.folder))
        else:
            state.take(Load(self._saved, state, self._job.pp == 1).tree(self._start.keys))
        return False

    def _number(self, keys: Sequence[str]) -> int | None:
        """At the top, or in one object there."""
        tops = sorted({key.partition(".")[0] for key in self._saved.keys})
        for wanted in (keys, [f"{top}.{key}" for top in tops for key in keys]):
            found = self._saved.fetch({key: None for key in wanted if key in self._saved.keys})
            if len(numbers := set(map(int, found.values()))) == 1:
                return numbers.pop()
        return None


def export(
    folder: Path, state: State, course: Course, job: Job, exports: Exports, leads: bool
) -> bool:
    """In every rank of a replica, whose first decides.

    Each export has a subfolder of its own. Only the metadata, which names that, is replaced.
    """
    import torch.distributed.checkpoint as dcp

    shard = dist.group.WORLD.rank()
    turn = exports.next_turn(folder / METADATA, course.step, 2 * course.loop + bool(course.ending))
    name = f"{_DATA}{turn}.{secrets.token_hex(4)}"
    first = [(name, _may_replace(folder)) if leads and not shard else ("", True)]
    dist.broadcast_object_list(first, group_src=0)
    name, may_replace = first[0]
    if not may_replace:
        raise RefusalError(f"{folder} is there, and is no export; give the export its own folder")
    if not name:
        return False
    unused = course.unused()
    counts = {names.STEP: int(course.step), names.BATCHES: unused.number(len(unused.skipped))}
    tree = counts | _kept_apart(names.named(state), job, shard)
    dcp.save(tree, checkpoint_id=folder / name)
    placed = [not shard and place(folder / name, turn, exports)]
    dist.broadcast_object_list(placed, group_src=0)
    return placed[0]


def place(data: Path, turn: Turn, exports: Exports) -> bool:
    """Until one rename makes that subfolder the export, the one before stays whole."""
    folder, disk = data.parent, Disk(data.parent.parent)
    try:
        # Under PyTorch 2.11, what `dcp.save` returns does not say where the tensors lie.
        metadata = pickle.loads((data / METADATA).read_bytes())
        disk.sync(f"{folder.name}/{data.name}/{METADATA}")
    except FileNotFoundError:  # a later turn has taken it away
        return False
    for each in metadata.storage_data.values():
        each.relative_path = f"{data.name}/{each.relative_path}"
    if not exports.write(folder / METADATA, turn, partial(pickle.dump, metadata)):
        return False
    disk.sync(f"{folder.name}/{METADATA}")
    for other in list(folder.glob(f"{_DATA}*")):
        its = Turn.parse(other.stem.removeprefix(_DATA))
        # A lead that only sits out may still be writing its own.
        if its and its < turn and (its[:2] < turn[:2] or (other / METADATA).exists()):
            shutil.rmtree(other, ignore_errors=True)
    return True


def _may_replace(folder: Path) -> bool:
    """Not another program's checkpoint, which may be the only copy."""
    try:
        held = os.listdir(folder)
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return not held or any(each.startswith(_DATA) for each in held)


def _kept_apart(tree: dict[str, Any], job: Job, shard: int) -> dict[str, Any]:
    """DCP saves one rank's value for a key, unless it is a DTensor. Stages may share their keys."""
    if dist.group.WORLD.size() == 1:
        return tree
    leaves = names.leaves(tree).items()
    plain = {p: v for p, v in leaves if not torch.is_tensor(v) or skeleton.local(v) is v}
    meshes = {p: repr(v.device_mesh.mesh.tolist()).encode() for p, v in leaves if p not in plain}
    own = meshes | {path: digests.of_tree([each]) for path, each in plain.items()}
    everyone: list[Any] = [None] * dist.group.WORLD.size()
    dist.all_gather_object(everyone, own)
    apart = {path for path in own if any(of.get(path, own[path]) != own[path] for of in everyone)}
    return names.mapped(tree, (), lambda path, each: None if path in apart else each) | {  # type: ignore[no-any-return]
        _SHAPE: (job.tp, job.pp),
        f"shard_{shard}": {names.key_of(path): each for path, each in leaves if path in apart},
    }


def _opened(folder: Path) -> Named:
    import torch.distributed.checkpoint as dcp

    if not (folder / METADATA).is_file():
        raise ValueError(f"it has no file {METADATA}, so it is no whole checkpoint of DCP's")
    try:
        return Named(folder, dcp.FileSystemReader(folder).read_metadata())
    except OSError:
        raise
    except Exception as error:  # as a pickle may raise any
        raise ValueError(f"its {METADATA} cannot be read: {error!r}") from None


def _value(saved: Named, key: str) -> Any:
    return saved.fetch({key: None})[key]


def _is_a_count(value: object) -> bool:
    return type(value) is int and value >= 0
