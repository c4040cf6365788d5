"""Folders of `torch.distributed.checkpoint` (DCP): a job may start from one, and export one.

A misfit is a ValueError, or whatever the script's objects raise.
"""

import io
import math
import os
import pickle
import re
import secrets
import shutil
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import msgspec
import torch
import torch.distributed as dist
from msgspec.structs import replace

from firstfault.job.spec import Job
from firstfault.rank.disk import Disk
from firstfault.rank.folder import Turn
from firstfault.torch import skeleton
from firstfault.torch.checkpoints import extras, names
from firstfault.torch.checkpoints.by_name import Load, Named, no_place, outlines_of
from firstfault.torch.loop.bookmark import Bookmark, Lines
from firstfault.torch.loop.course import Course
from firstfault.torch.loop.files import Duty
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import digests
from firstfault.torch.state.tracked import State

METADATA = ".metadata"
_STEP_KEYS = names.STEP, "global_step", "train_state.step"  # the last is torchtitan's
FORMAT = 2  # of an export's keys
_DATA = f"firstfault-{FORMAT}-"  # begins the name of an export's subfolder
_ANY_DATA = re.compile(r"firstfault-(\d+)-")
_BOOKMARK, _OUTLINES, _RANKS = (f"{names.OURS}.{key}" for key in ("bookmark", "outlines", "ranks"))
_LATER = "end-of-phase"  # a file of each rank, with the plain values as that phase ended
_SHAPE = "shape"  # of the replica that has exported it, if its ranks held different things


class StartFrom(NamedTuple):
    """A folder that DCP has saved. docs/checkpoints.md has the rest."""

    folder: str | os.PathLike[str]
    step: int | None = None
    batches: int | None = None
    keys: Mapping[str, str | None] = {}
    next_phase: int | None = None  # from 1, to open that one anew; 0 if it was saved in a loop
    load: Callable[[Path], object] | None = None  # into the tracked objects, in place of `keys`


class Script(Protocol):
    """That exports."""

    def bookmark(self) -> Bookmark: ...
    def after_phase(self, note: Callable[[], None]) -> None: ...


class Foreign:
    def __init__(self, start: StartFrom, job: Job, shard: int) -> None:
        self._start, self._job, self.next_phase = start, job, start.next_phase
        if not (self.next_phase is None or _is_a_count(self.next_phase)):
            raise ValueError(f"next_phase must be a count, not {self.next_phase!r}")
        self._saved = saved = _opened(Path(start.folder))
        shapes = [_value(saved, key) for key in (_SHAPE, _RANKS) if key in saved.keys]
        self._is_divided_alike, self._shard = (job.tp, job.pp) in shapes, shard
        if self._is_divided_alike:
            saved.prefer(f"shard_{shard}.")
        # A stage's objects hold only that stage's parts.
        self._has_outlines = _RANKS in saved.keys and (
            self._is_divided_alike or shapes[-1][1] == job.pp == 1
        )
        self.bookmark: Bookmark | None = None  # if the job goes on at the step of its own export
        if _BOOKMARK in saved.keys and start.step in (None, _value(saved, names.STEP)):
            self.bookmark = msgspec.msgpack.decode(_value(saved, _BOOKMARK), type=Bookmark)
        self._loaded: set[str] = set()  # the objects that have fitted
        self._taken: set[str] = set()
        self._unplaced: set[str] = set()

    @property
    def identity(self) -> str:
        """Only its step for another program's folder, which a script may convert at each start."""
        saved = self._saved
        if saved.data != Path(self._start.folder) and _ANY_DATA.match(saved.data.name):
            return saved.data.name
        try:
            return str(self._number(_STEP_KEYS))
        except (
            TypeError,
            ValueError,
            OverflowError,
            RuntimeError,
        ):  # no number, so `step` is given
            return "None"

    def course(self) -> Course:
        """At the end of no loop in particular, until `Start` has seen the script's."""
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
        course = Course(step, batches or 0, loop=1, total=step, ending="total", format=1)
        if self.bookmark and start.batches is None:
            course.batches, course.skipped = self.bookmark.batches, [*self.bookmark.skipped]
            course.samplers = self.bookmark.samplers
        return course

    def finish_phase(self) -> bool:
        """Loads are now to give the state as the export's phase ended, if the folder has that."""
        shards = range(math.prod(_value(self._saved, _RANKS)))
        notes = [Disk(self._saved.data).get(f"{_LATER}-{shard}") for shard in shards]
        if note := all(notes) and notes[self._shard * self._is_divided_alike]:
            self._saved.take_later(torch.load(io.BytesIO(note), weights_only=False))
        return bool(note)

    def load(self, state: State, is_final: bool = True, only_misfits: bool = False) -> bool:
        """Returns as `State.read` does. `only_misfits` leaves what an earlier call has loaded."""
        if self._start.load:
            if not (only_misfits and self._loaded):
                self._start.load(Path(self._start.folder))
                self._loaded = set(names.of_objects(state.objects))
            return False
        saved, keys = self._saved, dict(self._start.keys)
        outlines = self._outlines()
        held = (n for n in names.named(state) if saved.under(n) or n in outlines)
        loaded = {name for name in held if keys.get(name, name) == name}
        more = extras.Extras(saved, state, loaded) if self.bookmark and not only_misfits else None
        setup = more.setup() if more else {}
        if more:
            state.setup.note_loaded(setup)
        if more and is_final:
            state.setup.undo_opening()
            state.setup.restore(setup, may_shrink=False)
        if not only_misfits:
            self._loaded, self._taken, self._unplaced = set(), set(), set()
        load = Load(saved, state, outlines)
        is_whole = self._job.pp == 1 and not (self._is_divided_alike and self._job.tp > 1)
        state.take(load.tree(keys | dict.fromkeys(self._loaded), is_whole))
        self._loaded |= load.prefixes.keys()
        self._taken, self._unplaced = self._taken | load.taken, self._unplaced | load.unplaced
        for misfit in load.misfits.values():
            raise misfit
        if more is None:
            return False
        has_more = more.load_the_rest()
        if not is_final:
            state.setup.restore_early(setup)
        counts = setup.get("counts", {}).values()
        return not is_final and any([has_more, setup["requires_grad"], *counts])

    def check_all_is_placed(self) -> None:
        """In every rank of a replica, each of which may take only its own part of an object."""
        both = [(self._unplaced, self._taken)]
        if self._job.tp * self._job.pp > 1:
            both = _gathered(both[0])
        unplaced, taken = (set().union(*each) for each in zip(*both, strict=True))
        if left := unplaced - taken:
            raise no_place(min(left))

    def _outlines(self) -> dict[str, Any]:
        saved = self._saved
        keys = saved.under(_OUTLINES) - saved.apart if self._has_outlines else set()
        found = saved.fetch(dict.fromkeys(keys)).items()
        return {key.removeprefix(f"{_OUTLINES}."): each for key, (each,) in found}

    def _number(self, keys: Sequence[str]) -> int | None:
        """At the top, or in one object there."""
        tops = sorted({key.partition(".")[0] for key in self._saved.keys})
        for wanted in (keys, [f"{top}.{key}" for top in tops for key in keys]):
            found = self._saved.fetch({key: None for key in wanted if key in self._saved.keys})
            if len(numbers := set(map(int, found.values()))) == 1:
                return numbers.pop()
        return None


def export(
    folder: Path,
    state: State,
    course: Course,
    job: Job,
    await_turn: Callable[[Path], Duty | None],
    script: Script,
) -> bool:
    """In every rank of a replica, whose first decides.

    Each export has a subfolder of its own. Only the metadata, which names that, is replaced.
    """
    import torch.distributed.checkpoint as dcp

    shard = dist.group.WORLD.rank()
    first, duty = [("", True)], None if shard else await_turn(folder / METADATA)
    if duty:
        first = [(f"{_DATA}{duty.turn}.{secrets.token_hex(4)}", _may_replace(folder))]
    dist.broadcast_object_list(first, group_src=0)
    name, may_replace = first[0]
    if not may_replace:
        raise RefusalError(f"{folder} is there, and is no export; give the export its own folder")
    if not name:
        return False
    bookmark = _of_all_ranks(script.bookmark())
    tree = _tree(state, course, job, bookmark)
    dcp.save(_kept_apart(tree, job, shard), checkpoint_id=folder / name)
    if bookmark.phase and bookmark.has_ended and bookmark.lines < Lines.ALL:
        now = partial(_tree, state, course, job, bookmark)
        note = folder / name / f"{_LATER}-{shard}"
        script.after_phase(partial(_note_later, note, _digest_of_tensors(tree), now))
    placed = [duty is not None and place(folder / name, duty)]
    dist.broadcast_object_list(placed, group_src=0)
    return placed[0]


def place(data: Path, duty: Duty) -> bool:
    """Until one rename makes that subfolder the export, the one before stays whole."""
    folder, disk, turn = data.parent, Disk(data.parent.parent), duty.turn
    try:
        # Under PyTorch 2.11, what `dcp.save` returns does not say where the tensors lie.
        metadata = pickle.loads((data / METADATA).read_bytes())
        disk.sync(f"{folder.name}/{data.name}/{METADATA}")
    except FileNotFoundError:  # a later turn has taken it away
        return False
    for each in metadata.storage_data.values():
        each.relative_path = f"{data.name}/{each.relative_path}"
    if not duty.put(partial(pickle.dump, metadata)):
        return False
    disk.sync(f"{folder.name}/{METADATA}")
    for other in [each for each in folder.iterdir() if _ANY_DATA.match(each.name)]:
        its = Turn.parse(_ANY_DATA.sub("", other.stem))
        # A lead that only sits out may still be writing its own.
        if its and its < turn and (its[:2] < turn[:2] or (other / METADATA).exists()):
            shutil.rmtree(other, ignore_errors=True)
    return True


def is_there_already(start: StartFrom | None, folder: Path, step: int) -> bool:
    """A script that goes on from its own export may come to the line that made it."""
    if start is None or Path(start.folder).resolve() != folder.resolve():
        return False
    with suppress(ValueError):
        saved = _opened(folder)
        goes_on = _BOOKMARK in saved.keys and start.step in (None, step)
        if goes_on and _value(saved, names.STEP) == step:
            return True
    raise RefusalError(f"{folder} is start_from; give the export its own folder")


def _may_replace(folder: Path) -> bool:
    """Not another program's checkpoint, which may be the only copy."""
    try:
        held = os.listdir(folder)
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return not held or any(map(_ANY_DATA.match, held))


def _of_all_ranks(own: Bookmark) -> Bookmark:
    return replace(own, lines=max(_gathered(own.lines)))


def _gathered(own: Any) -> list[Any]:
    if (size := dist.group.WORLD.size()) == 1:
        return [own]
    everyone: list[Any] = [None] * size
    dist.all_gather_object(everyone, own)
    return everyone


def _tree(state: State, course: Course, job: Job, bookmark: Bookmark) -> dict[str, Any]:
    unused, objects = course.unused(), names.named(state)
    counts = {names.STEP: int(course.step), names.BATCHES: unused.number(len(unused.skipped))}
    outlines = {key: (each,) for key, each in outlines_of(state, objects).items()}
    ours = {"bookmark": msgspec.msgpack.encode(bookmark), "ranks": (job.tp, job.pp)}
    return counts | objects | {names.OURS: ours | {"outlines": outlines} | extras.of(state)}


def _digest_of_tensors(tree: dict[str, Any]) -> bytes:
    leaves = names.leaves(tree).items()
    return digests.of_tree({path: each for path, each in leaves if torch.is_tensor(each)})


def _note_later(path: Path, tensors: bytes, now: Callable[[], dict[str, Any]]) -> None:
    """The lines after an export often step a scheduler, which the next job has to know."""
    if path.parent.is_dir() and _digest_of_tensors(tree := now()) == tensors:
        leaves = names.leaves(tree).items()
        plain = {names.key_of(at): each for at, each in leaves if not torch.is_tensor(each)}
        torch.save(plain, file := io.BytesIO())
        with suppress(OSError):  # a job that needs it is then refused
            Disk(path.parent).put(path.name, file.getvalue())


def _kept_apart(tree: dict[str, Any], job: Job, shard: int) -> dict[str, Any]:
    """DCP saves one rank's value for a key, unless it is a DTensor. Stages may share their keys."""
    if dist.group.WORLD.size() == 1:
        return tree
    leaves = names.leaves(tree).items()
    plain = {p: v for p, v in leaves if not torch.is_tensor(v) or skeleton.local(v) is v}
    meshes = {p: repr(v.device_mesh.mesh.tolist()).encode() for p, v in leaves if p not in plain}
    own = meshes | {path: digests.of_tree([each]) for path, each in plain.items()}
    everyone = _gathered(own)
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
        saved = Named(folder, dcp.FileSystemReader(folder).read_metadata())
    except OSError:
        raise
    except Exception as error:  # as a pickle may raise any
        raise ValueError(f"its {METADATA} cannot be read: {error!r}") from None
    if (
        saved.data != folder
        and (ours := _ANY_DATA.match(saved.data.name))
        and int(ours[1]) > FORMAT
    ):
        raise ValueError(f"it is an export of format {ours[1]}; upgrade firstfault")
    return saved


def _value(saved: Named, key: str) -> Any:
    return saved.fetch({key: None})[key]


def _is_a_count(value: object) -> bool:
    return type(value) is int and value >= 0
