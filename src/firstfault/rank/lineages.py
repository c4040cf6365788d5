"""What a checkpoint folder holds, over all the jobs that have used it. Nothing here writes.

    lineage-2/intent           whose lineage this is, and the checkpoint that it starts from
    lineage-2/claim            the same file, once every rank has loaded that and trained with it
    lineage-2/choice           whether that checkpoint stands, or was pruned before it was linked
    lineage-2/void             the intent again, in the second case
    lineage-2/step-20/shard-3
    lineage-2/step-20/slices-3/ what twins wrote of that shard, if its file is only their index
    lineage-2/step-20/by-5-h7  a rank of generation 5 on that host has begun to write a shard
    lineage-2/step-20/shared-3 the means of the metrics that were shared just after that step
    lineage-2/step-20/next-3   the inputs and the sketch of its writer's next gradient
    lineage-2/step-20/late-7-3 what replica 7 had done by then, since its last batch that counted
    lineage-2/cleared-30       the intent again: that save has failed, and must not count any more
    lineage-2/late/7-3/24-5    the same as of now, by generation 5; that batch was in step 24
    lineage-2/parent/shard-3   hard links to that checkpoint's files, which its owner may prune
    lineage-2/views/7          the latest views of the lineage, which fence replaced writers
    exports/9f3c/2-5-20-0      the latest `Turn` at one of the script's own files

Each ledger counts its lineages from 0, so the folder numbers them for itself, and a `Checkpoint`
here has the folder's number. Intents and claims are never removed. Jobs are in the order of their
first intents, and one job's lineages in the order of its ledger. The last that has a claim is the
folder's *head*. A checkpoint is complete when all its shards are there.

Format 1 has no intents, and calls a claim `owner`. Release 0.1.0 made no claims at all, so each of
its lineages counts as a job of its own that follows from the one before.
"""

import re
from collections.abc import Iterator
from itertools import dropwhile
from math import inf

import msgspec
from msgspec import Struct

from firstfault.job.view import Checkpoint, View
from firstfault.rank.disk import Disk, numbered

BY_BREAK = "by-break"  # beside the shards of a checkpoint that ended a loop so
SEEN = "seen"  # and of one that an agent has looked at, for the coordinators


class Unusable(Exception):
    """This job cannot use the folder as it is, from any host."""


class Shape(Struct, frozen=True):
    tp: int
    pp: int

    @property
    def shards(self) -> int:
        return self.tp * self.pp

    def __str__(self) -> str:
        return f"--tp {self.tp} --pp {self.pp}"


class Intent(Struct, frozen=True):
    ledger: int
    lineage: int  # as its ledger counts
    shape: Shape
    origin: Checkpoint | None  # its parent; None is step 0
    first_epoch: int | None = None  # of its job. Format 1 does not say


class Lineage(Struct, frozen=True):
    number: int
    intent: Intent | None  # None if release 0.1.0 wrote it
    claimed: bool
    steps: tuple[int, ...]  # that have a folder, complete or not; the newest first
    has_parent: bool  # it holds links to its parent's shards
    is_void: bool = False  # its parent was pruned before that, so its ranks chose again

    @property
    def folder(self) -> str:
        return f"lineage-{self.number}"

    @property
    def parent(self) -> str:
        return f"{self.folder}/parent"

    @property
    def origin(self) -> Checkpoint | None:
        return self.intent.origin if self.intent else None

    @property
    def epoch(self) -> int:
        """In which it began."""
        return self.intent.lineage if self.intent else self.number

    @property
    def job(self) -> tuple[int, int] | None:
        """Its ledger and first epoch, if they are known."""
        if self.intent is None or self.intent.first_epoch is None:
            return None
        return self.intent.ledger, self.intent.first_epoch


def folder_of(checkpoint: Checkpoint) -> str:
    return f"lineage-{checkpoint.lineage}/step-{checkpoint.step}"


class Lineages:
    """One listing of the folder, for a job of some shape. `intents` saves reading those again."""

    def __init__(self, disk: Disk, shape: Shape, intents: dict[int, Intent]) -> None:
        self._disk, self._shape, self._intents = disk, shape, intents
        # Highest first. A number is taken only once all below it are, so this misses none of them.
        found = map(self._read, numbered(disk.names(""), "lineage-"))
        self.by_number = {lineage.number: lineage for lineage in found if lineage}

    @property
    def next_number(self) -> int:
        return max(self.by_number, default=-1) + 1

    def of_job(self, view: View) -> list[Lineage]:
        """In the ledger's order."""
        job = view.ledger, view.first_epoch
        ours = (lineage for lineage in self.by_number.values() if lineage.job == job)
        return sorted(ours, key=lambda lineage: lineage.epoch)

    def begun_in(self, epoch: int, view: View) -> Lineage | None:
        return next((at for at in self.of_job(view) if at.epoch == epoch and not at.is_void), None)

    def head(self) -> Lineage | None:
        claimed = (lineage for lineage in self.by_number.values() if lineage.claimed)
        return max(claimed, key=self.order, default=None)

    def order(self, lineage: Lineage) -> tuple[int, int]:
        siblings = (n for n, other in self.by_number.items() if other.job == lineage.job)
        return min(siblings) if lineage.job else lineage.number, lineage.epoch

    def history(self, lineage: Lineage | None) -> Iterator[Checkpoint]:
        """A lineage's checkpoints, then those that led to it. Some may be incomplete, or gone."""
        below = inf
        while lineage:
            number = lineage.number
            steps = lineage.steps or self._steps_that_children_hold(number)
            yield from (Checkpoint(number, step) for step in steps if step < below)
            if lineage.intent is None:
                earlier = (other for n, other in self.by_number.items() if n < number)
                lineage, below = next(earlier, None), inf
            elif origin := lineage.origin:
                yield origin
                lineage, below = self.by_number.get(origin.lineage), origin.step
            else:
                return

    def before_any_break(self, checkpoint: Checkpoint) -> Checkpoint | None:
        """What its own job restarts from in its place. None is step 0."""
        lineage = self.by_number[checkpoint.lineage]
        if not self._is_by_break(checkpoint):
            return checkpoint
        for each in dropwhile(checkpoint.__ne__, self.history(lineage)):
            owner = self.by_number.get(each.lineage)
            if owner is None or owner.job != lineage.job:  # what the job began from
                return each
            if self.is_complete(each) and not self._is_by_break(each):
                return each
        return None

    def latest(self) -> Checkpoint | None:
        """What a new job resumes from."""
        most_shards = 0  # of a checkpoint whose shape is not known
        for checkpoint in self.history(self.head()):
            lineage = self.by_number.get(checkpoint.lineage)
            shards = max(len(self._shards_in(copy)) for copy in self.copies(checkpoint))
            if lineage and lineage.intent:
                if shards < lineage.intent.shape.shards:
                    continue
                if lineage.intent.shape != self._shape:
                    raise self._other_shape(f"was written with {lineage.intent.shape}")
            if shards > self._shape.shards:
                raise self._other_shape(f"has {shards} shards")
            if shards == self._shape.shards:
                return checkpoint
            most_shards = max(most_shards, shards)
        if most_shards:  # with no claim, a smaller shape looks like a save that was cut short
            raise self._other_shape(f"has only {most_shards} of {self._shape.shards} shards")
        return None

    def copies(self, checkpoint: Checkpoint, reader: Lineage | None = None) -> list[str]:
        """The folders that may hold its shards: its own, and then those of its children.

        A child that has not trained may have been refused, and that checkpoint removed for it. So
        it counts only for its own job, unless all of the parent lineage's have been deleted.
        """
        owner = self.by_number.get(checkpoint.lineage)
        is_cleared = owner is not None and not owner.steps
        trusted = (
            c
            for c in self.by_number.values()
            if c.claimed or is_cleared or (reader and c.job == reader.job)
        )
        children = (c for c in trusted if c.origin == checkpoint)
        return [folder_of(checkpoint), *(child.parent for child in children if child.has_parent)]

    def is_complete(self, checkpoint: Checkpoint) -> bool:
        return len(self._shards_in(folder_of(checkpoint))) == self._shape.shards

    def writers(self, checkpoint: Checkpoint) -> list[tuple[str, int]]:
        """The host and generation of each process that has begun to write a shard of it."""
        names = self._disk.names(folder_of(checkpoint))
        found = (re.fullmatch(r"by-(\d+)-(.+)", name) for name in names)
        return [(each[2], int(each[1])) for each in found if each]

    def _is_by_break(self, checkpoint: Checkpoint) -> bool:
        return self.is_complete(checkpoint) and BY_BREAK in self._disk.names(folder_of(checkpoint))

    def _steps_that_children_hold(self, number: int) -> list[int]:
        origins = {each.origin for each in self.by_number.values() if each.has_parent}
        return sorted((at.step for at in origins if at and at.lineage == number), reverse=True)

    def _shards_in(self, folder: str) -> list[int]:
        try:
            return numbered(self._disk.names(folder), "shard-")
        except NotADirectoryError:
            return []

    def _read(self, number: int) -> Lineage | None:
        """None for a folder that is still empty, since its intent is just being written."""
        names = self._disk.names(f"lineage-{number}")
        steps = tuple(numbered(names, "step-"))
        files = [name for name in ("claim", "owner", "intent") if name in names]
        if files and number not in self._intents:
            data = self._disk.get(path := f"lineage-{number}/{files[0]}")
            if data is None:
                raise Unusable(f"{self._disk.root / path} is damaged, or from a later release")
            self._intents[number] = msgspec.msgpack.decode(data, type=Intent)
        if not files and not steps:
            return None
        intent = self._intents[number] if files else None
        return Lineage(
            number, intent, files != ["intent"], steps, "parent" in names, "void" in names
        )

    def _other_shape(self, fact: str) -> Unusable:
        return Unusable(
            f"the checkpoint in {self._disk.root} {fact}, and this job has {self._shape}; "
            "run with the shape that wrote it, or give this job a new folder"
        )
