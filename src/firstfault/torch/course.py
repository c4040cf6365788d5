"""How far the job has come through its script and its data. It is part of the shared state."""

from bisect import bisect_left
from collections.abc import Collection, Sequence

import msgspec
from msgspec import Struct

FIRST_CHECKS = 3  # twins compare digests in so many steps of each loop
CHECK_STEPS = 100  # and at least this often
CHECKS_AFTER_A_JOIN = 2


class Course(Struct):
    """Only what the driver has decided changes it, so twins keep it equal with no message."""

    step: int = 0  # steps applied
    batches: int = 0  # used by those steps
    skipped: list[int] = []  # unused, though a later batch has been used
    dealt: tuple[int, ...] = ()  # the replicas of the last step, in order
    lead: int = 0  # the replica that does what is to be done once
    # The states of each replica's own objects, before and after its latest batch.
    own: dict[int, tuple[bytes, bytes]] = {}
    # The latest call of `steps`.
    total: int = 0
    phase: int = 0  # how many ends of a phase of `Training.phases` the script had passed
    ended: bool = False
    left_early: list[int] = []  # the totals of calls that ended short of them
    check_until: int = 0  # twins compare digests in each step before this one
    # For each replica: the last step at which it differed, and how often in a row it had.
    differed: dict[int, tuple[int, int]] = {}

    def deputy(self, present: Collection[int]) -> int | None:
        """The replica that stands in if the lead dies.

        One that was in the last step comes first. The rest run the same lines only if they joined
        as a loop ended.
        """
        others = set(present) - {self.lead}
        return min(others.intersection(self.dealt) or others, default=None)

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @classmethod
    def decode(cls, data: bytes) -> "Course":
        return msgspec.msgpack.decode(data, type=cls)

    def deal(self, replicas: Collection[int]) -> dict[int, int]:
        """The lowest unused numbers go to those that were in the last step, and then to the rest.

        So a replica's number does not depend on which others join in the same step.
        """
        places = {replica: place for place, replica in enumerate(self.dealt)}
        for replica in set(replicas) - places.keys():
            places[replica] = len(self.dealt) + replica - bisect_left(self.dealt, replica)
        fresh = self.batches + len(self.skipped)
        unused = [*self.skipped, *range(fresh, fresh + max(places.values()) + 1)]
        return {replica: unused[places[replica]] for replica in sorted(replicas)}

    def use(self, members: Sequence[int], joined: Collection[int]) -> dict[int, int]:
        """A step is decided. Returns the batches that went into it; the rest are dealt again."""
        used = self.deal(members)
        spent = set(used.values())
        passed = range(self.batches + len(self.skipped), max(spent))
        self.skipped = [batch for batch in (*self.skipped, *passed) if batch not in spent]
        self.batches += len(used)
        self.dealt, self.lead = tuple(used), min(set(members).difference(joined))
        if joined:
            self.check_until = max(self.check_until, self.step + 1 + CHECKS_AFTER_A_JOIN)
        return used

    def enter(self, total: int, phase: int) -> None:
        self.total, self.phase, self.ended = total, phase, False
        self.check_until = self.step + FIRST_CHECKS

    def leave(self) -> None:
        self.ended = True
        if self.step < self.total and self.total not in self.left_early:
            self.left_early = [*self.left_early, self.total]

    def is_check_due(self, checkpoint_steps: int) -> bool:
        """Also in the step that a checkpoint follows, so that twins which differ save nothing."""
        applied = self.step + 1
        return self.step < self.check_until or 0 in (
            applied % CHECK_STEPS,
            applied % checkpoint_steps,
        )

    def note_differing(self, replicas: Sequence[int]) -> int:
        """Returns the most times in a row that one of them has now differed."""
        for replica in replicas:
            step, times = self.differed.get(replica, (self.step, 0))
            is_just_healed = self.step <= step + 1 + CHECKS_AFTER_A_JOIN  # it joins a step later
            self.differed[replica] = self.step, times + 1 if is_just_healed else 1
        return max(self.differed[replica][1] for replica in replicas)

    def is_past(self, total: int) -> bool:
        """Whether `steps(total)` is an earlier call than the latest."""
        if total == self.total:
            return False
        return total < self.step or total in self.left_early or total == self.step < self.total
