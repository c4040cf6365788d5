"""What a lineage starts from: a checkpoint of any format and sharding, or a folder of DCP's.

Each kind gives the job's course, and loads the state as often as it is asked to. `load` returns
what `State.take` does. A misfit is a ValueError, or whatever the script's objects raise.
"""

import os
import re
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path
from typing import BinaryIO, NamedTuple, Protocol

import torch
from msgspec.structs import replace

from firstfault.job.rollback import merged, number_of
from firstfault.rank.disk import Disk, Unreadable
from firstfault.rank.lineages import METADATA, Shape
from firstfault.torch import skeleton
from firstfault.torch.checkpoints import chunks, contents, metadata, names
from firstfault.torch.checkpoints.by_name import Load, Named, OtherModel
from firstfault.torch.checkpoints.chunks import Placed
from firstfault.torch.checkpoints.contents import Index
from firstfault.torch.checkpoints.gathering import Read
from firstfault.torch.loop.course import Course
from firstfault.torch.state.snapshot import Snapshot
from firstfault.torch.state.tracked import BESIDE_A_CHECKPOINT, SETUP, State, read_course

MAX_HELD_FILES = 64
_STEP_KEYS = names.STEP, "global_step", "train_state.step"  # the last is torchtitan's

Fill = Callable[[int, Index, Sequence[torch.Tensor], Read], None]  # as `Ring.fill`


class StartFrom(NamedTuple):
    """A folder that `torch.distributed.checkpoint` has saved. docs/checkpoints.md has the rest."""

    folder: str | os.PathLike[str]
    step: int | None = None
    batches: int | None = None
    keys: Mapping[str, str | None] = {}
    next_phase: int | None = None  # from 1, if it was saved between two; 0 if in a loop


class Origin(Protocol):
    def course(self) -> Course: ...
    def load(self, state: State, is_final: bool) -> bool: ...


class Files:
    """A checkpoint's, in any of the folders that hold them. Any call may raise `Unreadable`."""

    def __init__(self, disk: Disk, copies: Sequence[str], held: ExitStack) -> None:
        self._disk, self._copies, self._held = disk, copies, held
        self._open: dict[str, BinaryIO] = {}

    def opened(self, name: str) -> Index | BinaryIO:
        for copy in self._copies:
            with suppress(Unreadable), ExitStack() as stack:
                file = stack.enter_context(self._disk.opened(f"{copy}/{name}"))
                if index := Index.read(file):
                    return index
                self._held.enter_context(stack.pop_all())
                return file
        raise Unreadable(name)

    def index(self, name: str) -> Index:
        if not isinstance(found := self.opened(name), Index):
            raise Unreadable(name)
        return found

    def hold(self, index: Index) -> None:
        """Twins may train on, and prune its files, while this rank is paused."""
        for name in sorted({each.file for each in index.placed})[:MAX_HELD_FILES]:
            self._open[name] = self._held.enter_context(self._data(name))

    def read(self, placed: Placed, into: torch.Tensor) -> None:
        with ExitStack() as stack:
            file = self._open.get(placed.file) or stack.enter_context(self._data(placed.file))
            if not chunks.read(file.fileno(), placed, into):
                raise Unreadable(placed.file)

    def folder_with(self, name: str) -> Path:
        for folder in (self._disk.root / copy for copy in reversed(self._copies)):
            if (folder / name).exists():
                return folder
        raise Unreadable(name)

    def _data(self, name: str) -> BinaryIO:
        return (self.folder_with(name) / name).open("rb", buffering=0)


class Streamed:
    """A shard of format 1 or 2, which is one file."""

    def __init__(self, file: BinaryIO, step: int) -> None:
        self._file, self._start, self._step = file, file.tell(), step

    def course(self) -> Course:
        self._file.seek(self._start)
        return read_course(self._file, self._step)

    def load(self, state: State, is_final: bool) -> bool:
        self._file.seek(self._start)
        return state.read(self._file, is_final)


class Sliced:
    def __init__(self, files: Files, index: Index, fill: Fill, resharded: Callable[[], Origin]):
        self._files, self._index, self._fill, self._resharded = files, index, fill, resharded
        self._laps = count()
        files.hold(index)

    def course(self) -> Course:
        return Course.decode(self._index.manifest.header)

    def load(self, state: State, is_final: bool) -> bool:
        if self._is_sharded_otherwise(state):
            try:
                return self._resharded().load(state, is_final)
            except OtherModel as error:  # the script may yet shard it as it was
                raise ValueError(error) from None
        tensors = self._index.manifest.allocate(state.reusable())
        self._fill(next(self._laps), self._index, tensors, self._files.read)
        return state.take(Snapshot(self._index.manifest, tensors).tree(state.tree()), is_final)

    def _is_sharded_otherwise(self, state: State) -> bool:
        ours = names.leaves(contents.named(state, state.tree()))
        tensors = ((each, ours.get(each.path)) for each in self._index.entries if not each.value)
        return any(torch.is_tensor(own) and contents.box_of(own) != of.box for of, own in tensors)


class Resharded:
    """The shards of this rank's stage, which had another number of them, or another mesh."""

    def __init__(self, files: Files, theirs: Shape, ours: Shape, shard: int) -> None:
        self._files, self._theirs, self._ours = files, theirs, ours
        stage, self._place = divmod(shard, ours.tp * ours.tied)
        shards = range(stage * (width := theirs.tp * theirs.tied), (stage + 1) * width)
        self._indices = {each: files.index(f"shard-{each}") for each in shards}

    def course(self) -> Course:
        """It counts tied replicas as one, and their batches too."""
        old, new = self._theirs, self._ours
        courses = [Course.decode(each.manifest.header) for each in self._indices.values()]
        (tie, position), first = divmod(self._place, new.tp), courses[0]
        course = replace(first, own={}, own_patches={}, own_loop={}, last_batch={}, checks=b"")
        course.replicas, rest = divmod(replicas := first.replicas * old.tied, new.tied)
        if rest and first.own:
            raise ValueError(f"it holds the own= state of {replicas} replicas")
        for world in range(course.replicas):
            was, old_tie = divmod(world * new.tied + tie, old.tied)
            owns = [each.own_of(was) for each in courses[old_tie * old.tp :][: old.tp]]
            if old.tp != new.tp and len({after for _, after in owns}) > 1:
                raise ValueError("the ranks of a replica each had other own= state")
            if any(own := owns[position % old.tp]):
                course.own[world], course.own_loop[world] = own, first.own_loop.get(was, 0)
            if last := first.last_batch.get(was):
                course.last_batch[world] = last[0], last[1] * old.tied // new.tied
        if old.tied != new.tied:
            fresh = number_of(first.batches + len(first.skipped), first.gaps)
            course.batches, course.skipped = -(-fresh * old.tied // new.tied), []
            course.gaps = merged(
                (
                    max(a * old.tied // new.tied, course.batches),
                    ((b + 1) * old.tied - 1) // new.tied,
                )
                for a, b in first.gaps
            )
        return course

    def load(self, state: State, is_final: bool) -> bool:
        indices, width = list(self._indices.values()), self._ours.tp * self._ours.tied
        for placed in (each for index in indices[self._place :: width] for each in index.placed):
            scratch = torch.empty(placed.chunk.nbytes, dtype=torch.uint8, device="cpu")
            self._files.read(placed, scratch)  # since DCP checks nothing
        items, plain = metadata.merged(self._indices), indices[0].plain
        values = {
            names.key_of(path): skeleton.rebuild(item.value, [])
            for path, item in items.items()
            if item.value
        }
        differing = {str(path[1]) for path in items if str(path[0]).startswith("shard_")}
        exact = {name: skeleton.rebuild(plain[name], []) for name in plain.keys() - differing}
        if held := [name for name in BESIDE_A_CHECKPOINT if name not in exact]:
            raise ValueError(f"it holds {held[0]}, which cannot be sharded anew")
        folder = self._files.folder_with(f"shard-{max(self._indices)}")
        load = Load(Named(folder, metadata.for_tensors(items), values), state, takes_all=True)
        if is_final:
            state.setup.restore(exact[SETUP], may_shrink=False)
        ours = contents.named(state, state.tree())
        tree = load.tree({name: name for name in ours}, exact)
        theirs = {each.path[0] for each in indices[0].entries} - {names.STEP, names.BATCHES}
        if untracked := sorted(theirs - ours.keys()):
            raise ValueError(f"it holds {untracked[0]}, which track() was not given")
        return state.take(tree | {name: exact[name] for name in BESIDE_A_CHECKPOINT}, is_final)


class Foreign:
    def __init__(self, start: StartFrom, shape: Shape, replicas: int) -> None:
        import torch.distributed.checkpoint as dcp

        self._start, self._shape, self._replicas = start, shape, replicas
        self.next_phase = phase = start.next_phase
        if not (phase is None or (type(phase) is int and phase >= 0)):
            raise ValueError(f"next_phase must be a count, not {phase!r}")
        if not Path(start.folder, METADATA).is_file():
            raise ValueError(f"it has no file {METADATA}, so it is no whole checkpoint of DCP's")
        try:
            self._saved = Named(
                start.folder, dcp.FileSystemReader(start.folder).read_metadata(), {}
            )
        except OSError:
            raise
        except Exception as error:  # as a pickle may raise any
            raise ValueError(f"its {METADATA} cannot be read: {error!r}") from None

    def course(self) -> Course:
        start = self._start
        step = self._number(_STEP_KEYS) if start.step is None else start.step
        if step is None and (named := re.fullmatch(r"step[-_](\d+)", Path(start.folder).name)):
            step = int(named[1])
        if step is None:
            raise ValueError("it does not say at which step it was saved; give StartFrom step=")
        batches = self._number([names.BATCHES]) if start.batches is None else start.batches
        if not all(type(each) is int and each >= 0 for each in (step, batches or 0)):
            raise ValueError(f"step and batches must be counts, not {step!r} and {batches!r}")
        used = step * self._replicas if batches is None else -(-batches // self._shape.tied)
        loop = self.next_phase - 1 if self.next_phase else 1
        return Course(step, used, loop=loop, total=step, ending="total", format=1)

    def load(self, state: State, is_final: bool) -> bool:
        load = Load(self._saved, state, takes_all=self._shape.pp == 1)
        return state.take(load.tree(self._start.keys, {}), is_final)

    def _number(self, keys: Sequence[str]) -> int | None:
        """At the top, or in one object there."""
        tops = sorted({key.partition(".")[0] for key in self._saved.keys})
        for wanted in (keys, [f"{top}.{key}" for top in tops for key in keys]):
            found = self._saved.fetch({key: None for key in wanted if key in self._saved.keys})
            if len(numbers := set(map(int, found.values()))) == 1:
                return numbers.pop()
        return None
