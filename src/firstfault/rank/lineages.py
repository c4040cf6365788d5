"""What a checkpoint folder holds, over all the jobs that have used it. Nothing here writes.

    lineage-2/intent           whose lineage this is, and the checkpoint that it starts from
    lineage-2/claim            the same file, once every rank has loaded that and trained with it
    lineage-2/choice           whether that checkpoint stands, or was pruned before it was linked
    lineage-2/void             the intent again, in the second case
    lineage-2/unread           likewise: that checkpoint was damaged, so these links do not count
    lineage-2/back-7-0-10      likewise: in epoch 7 its job was rolled back to lineage-0/step-10
    lineage-2/back-7           likewise: its job began in epoch 7 with `--fresh`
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
folder's *head*. A `Decision` counts in its place, from when it is marked until a lineage of that
epoch or a later one has a claim. A checkpoint is complete when all its shards are there.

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


class Decision(Struct, frozen=True):
    """An operator's, to go back. It is only a name, so a full disk has room for it as a rule."""

    epoch: int
    checkpoint: Checkpoint | None  # None is step 0

    def __str__(self) -> str:
        at = self.checkpoint
        return f"back-{self.epoch}-{at.lineage}-{at.step}" if at else f"back-{self.epoch}"

    @classmethod
    def parse(cls, name: str) -> "Decision | None":
        if not (found := re.fullmatch(r"back-(\d+)(?:-(\d+)-(\d+))?", name)):
            return None
        return cls(int(found[1]), Checkpoint(int(found[2]), int(found[3])) if found[2] else None)


class Lineage(Struct, frozen=True):
    number: int
    intent: Intent | None  # None if release 0.1.0 wrote it
    claimed: bool
    steps: tuple[int, ...]  # that have a folder, complete or not; the newest first
    has_parent: bool  # it holds links to its parent's shards
    is_void: bool = False  # its parent was pruned before that, so its ranks chose again
    is_unread: bool = False  # its parent was damaged, and an operator was told to remove that
    decisions: tuple[Decision, ...] = ()  # of its job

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

    def of_ledger(self, ledger: int, epoch: int) -> Lineage | None:
        """In whichever of its jobs."""
        ours = (at for at in self.by_number.values() if at.job and at.job[0] == ledger)
        return next((at for at in ours if at.epoch == epoch and not at.is_void), None)

    def head(self) -> Lineage | None:
        claimed = (lineage for lineage in self.by_number.values() if lineage.claimed)
        return max(claimed, key=self.order, default=None)

    def decision(self) -> Decision | None:
        """The latest, if no lineage has trained since."""
        head, made = self.head(), self._decisions()
        if not made:
            return None
        order, _, decision = made[-1]
        return decision if head is None or order > self.order(head) else None

    def _decisions(self) -> list[tuple[tuple[int, int], Lineage, Decision]]:
        """In order, each with the lineage that holds it."""
        made = (
            ((self.order(lineage)[0], each.epoch), lineage, each)
            for lineage in self.by_number.values()
            for each in lineage.decisions
        )
        return sorted(made, key=lambda each: each[0])

    def has_gone_on_from(self, checkpoint: Checkpoint) -> bool:
        """Whether a rollback chose it from a history in which its own job had trained past it."""
        asked = (at for _, at, each in self._decisions() if each.checkpoint == checkpoint)
        lineage, owner = next(asked, None), self.by_number.get(checkpoint.lineage)
        while lineage and lineage is not owner and lineage.origin not in (None, checkpoint):
            lineage = self.by_number.get(lineage.origin.lineage) if lineage.origin else None
        if not (lineage and owner and lineage.job == owner.job):
            return False
        siblings = (each for each in self.by_number.values() if each.job == owner.job)
        return any(step > checkpoint.step for each in siblings for step in each.steps)

    def order(self, lineage: Lineage) -> tuple[int, int]:
        siblings = (n for n, other in self.by_number.items() if other.job == lineage.job)
        return min(siblings) if lineage.job else lineage.number, lineage.epoch

    def history(self, lineage: Lineage | None) -> Iterator[Checkpoint]:
        """A lineage's checkpoints, then those that led to it. Some may be incomplete, or gone."""
        below = inf
        while lineage:
            number = lineage.number
            steps = sorted({*lineage.steps, *self._steps_that_children_hold(number)}, reverse=True)
            yield from (Checkpoint(number, step) for step in steps if step < below)
            if lineage.intent is None:
                earlier = (other for n, other in self.by_number.items() if n < number)
                lineage, below = next(earlier, None), inf
            elif origin := lineage.origin:
                yield origin
                lineage, below = self.by_number.get(origin.lineage), origin.step
            else:
                return

    def history_of(self, checkpoint: Checkpoint | None) -> Iterator[Checkpoint]:
        """That one, then those that led to it."""
        if checkpoint:
            yield checkpoint
            earlier = self.history(self.by_number.get(checkpoint.lineage))
            yield from (each for each in earlier if each.step < checkpoint.step)

    def at_step(self, lineage: Lineage, step: int) -> Checkpoint | None:
        """The one of that step in its history that can be loaded. Other folders have late files."""
        shards = [f"shard-{shard}" for shard in range(self._shape.shards)]
        for each in (each for each in self.history(lineage) if each.step == step):
            copies = self.copies(each, lineage)
            if all(any(self._disk.has(f"{copy}/{name}") for copy in copies) for name in shards):
                return each
        return None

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
        decision = self.decision()
        history = self.history_of(decision.checkpoint) if decision else self.history(self.head())
        for checkpoint in history:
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
        if decision and decision.checkpoint:
            gone = self._disk.root / folder_of(decision.checkpoint)
            raise Unusable(
                f"the last job was rolled back to {gone}, which is gone, with all before it; "
                f"delete the file lineage-*/{decision} to resume from what it had left behind, or "
                "give this job a new folder"
            )
        return None

    def copies(self, checkpoint: Checkpoint, reader: Lineage | None = None) -> list[str]:
        """The folders that may hold its shards: its own, and then those of its children.

        A child that has not trained may have been refused, and that checkpoint removed for it. So
        it counts only for its own job, unless the parent lineage has none left.
        """
        owner = self.by_number.get(checkpoint.lineage)
        trusted = (
            child.parent
            for child in self.by_number.values()
            if child.has_parent and child.origin == checkpoint
            if child.claimed
            or (reader and child.job == reader.job)
            or (owner and not child.is_unread and self._has_none_left(owner))
        )
        return [folder_of(checkpoint), *trusted]

    def holds_parent(self, lineage: Lineage) -> bool:
        return len(self._shards_in(lineage.parent)) == self._shape.shards

    def _has_none_left(self, lineage: Lineage) -> bool:
        return not any(self.is_complete(Checkpoint(lineage.number, at)) for at in lineage.steps)

    def is_complete(self, checkpoint: Checkpoint) -> bool:
        return len(self._shards_in(folder_of(checkpoint))) == self._shape.shards

    def writers(self, checkpoint: Checkpoint) -> list[tuple[str, int]]:
        """The host and generation of each process that has begun to write a shard of it."""
        names = self._disk.names(folder_of(checkpoint))
        found = (re.fullmatch(r"by-(\d+)-(.+)", name) for name in names)
        return [(each[2], int(each[1])) for each in found if each]

    def _is_by_break(self, checkpoint: Checkpoint) -> bool:
        return self.is_complete(checkpoint) and BY_BREAK in self._disk.names(folder_of(checkpoint))

    def _steps_that_children_hold(self, number: int) -> set[int]:
        origins = {each.origin for each in self.by_number.values() if each.has_parent}
        return {at.step for at in origins if at and at.lineage == number}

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
            number,
            intent,
            claimed=files != ["intent"],
            steps=steps,
            has_parent="parent" in names,
            is_void="void" in names,
            is_unread="unread" in names,
            decisions=tuple(filter(None, map(Decision.parse, names))),
        )

    def _other_shape(self, fact: str) -> Unusable:
        return Unusable(
            f"the checkpoint in {self._disk.root} {fact}, and this job has {self._shape}; "
            "run with the shape that wrote it, or give this job a new folder"
        )
