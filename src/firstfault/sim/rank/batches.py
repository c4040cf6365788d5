"""Which of a step's batches a simulated replica computes, and whether they count.

`firstfault.rank.shares` and `firstfault.rank.seats` have the rules, for real ranks too. Without a
global batch, a share is one number: that of the replica whose batch it is.
"""

from collections.abc import Container, Mapping
from functools import lru_cache
from typing import NamedTuple

import msgspec

from firstfault.job.spec import Job
from firstfault.rank import seats, shares
from firstfault.rank.driver.effects import Reduce
from firstfault.rank.seats import Seated
from firstfault.rank.shares import Share

encode = msgspec.msgpack.encode
_SHARE = msgspec.msgpack.Decoder(Share)
_SHARES = msgspec.msgpack.Decoder(dict[int, Share])

_counted = lru_cache(maxsize=2)(seats.counted)  # the ranks of one process mostly ask the same
_shadows = lru_cache(maxsize=2)(seats.shadows)
_seated_after = lru_cache(maxsize=2)(seats.after)


class Course(NamedTuple):
    """The part of the job's state that says who computes what."""

    members: tuple[int, ...]  # of the last step
    seated: Seated  # empty where seats mean nothing


class Batches:
    def __init__(self, job: Job, replica: int, microbatches: int) -> None:
        """`microbatches` is 0 unless the global batch is fixed."""
        self._job, self._replica, self._usual = job, replica, microbatches
        self.total = microbatches * job.seats
        self.is_plain = not (self.total or job.standby)  # each replica has its own batch, always
        seated = seats.first(job) if seats.matter(job, self.total) else ()
        self.course = Course(_everyone(job.dp), seated)
        self.share: Share = (replica,)  # what its gradient is of
        self._step, self._is_shadow = 0, False
        self.principal = -1  # of a shadow or a witness, for as long as their shares are the same
        self._dealt: Share | None = None  # to take its place, once the driver says so
        self._keeps = False  # its gradient counted when that was dealt
        self._first = -1, -1  # the latest group, and its first step
        self._lent: dict[int, Share] = {}

    def dump(self) -> bytes:
        return encode(self.course)

    def load(self, data: bytes) -> None:
        self.course = msgspec.msgpack.decode(data, type=Course)

    def open(self, step: int, is_new: bool = False) -> None:
        """A replica with no share repeats another's. So does a new process, as a *witness*."""
        job, (members, seated), of = self._job, self.course, self._replica
        if seated:
            of = seats.principal(job, seated, of, step)
        elif (is_new or self.total) and of not in members:
            of = members[0]
        if not self.total:
            self.share = (of,)
        elif seated:
            self.share = seats.opening(seated, job.seats, self.total)[of]
        else:
            self.share = shares.opening(members, job.dp, self.total)[of]
        self._step, self._is_shadow, self._dealt = step, of != self._replica, None
        self.principal = of if self._is_shadow else -1

    @property
    def is_witness(self) -> bool:
        return self._is_shadow and not self.course.seated

    def stop_witnessing(self) -> None:
        """It has been told to run its own batch, since no other replica is left to."""
        self.share, self._is_shadow = () if self.total else (self._replica,), False

    def load_of(self, share: Share) -> float:
        """How long a round of it takes, beside a step with no standby and nobody away."""
        bubble = self._job.pp - 1
        return (len(share) + bubble) / (self._usual + bubble) if self.total and share else 1.0

    def holds_the_odd_one(self, share: Share) -> bool:
        """The batch of this step that a `bad_batch` fault spoils."""
        seated = self.course.seated
        if seated and not self.total:
            return seated[self._step % len(seated)] in share
        return self._step % (self.total or self._job.dp) in share

    def counts(self, present: tuple[int, ...]) -> bool:
        """Whether its gradient belongs in a sum over these replicas."""
        if not self._is_shadow:
            return bool(self.share)
        seated = self.course.seated
        return bool(seated) and self._replica in _counted(self._job, seated, present, self._step)

    def shadows(self, present: tuple[int, ...]) -> bool:
        return self._is_shadow and bool(self.course.seated) and not self.counts(present)

    def is_compared(self, present: tuple[int, ...]) -> bool:
        """Whether it is a shadow, or a shadow or a witness may have computed the same as it."""
        members, seated = self.course
        if not seated:
            return self._replica == members[0]
        pairs = _shadows(self._job, seated, present, self._step)
        return self._replica in pairs or self._replica in pairs.values()

    def decided(
        self,
        members: tuple[int, ...],
        joined: tuple[int, ...],
        witnesses: Container[int] = (),
        leaving: tuple[int, ...] = (),
    ) -> Share | None:
        """Returns whose batches the step has trained, where its members do not say."""
        job, seated = self._job, self.course.seated
        matter = leaving or seats.matter(job, self.total)
        after = _seated_after(job, seated, members, joined, leaving) if matter else ()
        self.course = Course(members, after)
        if self.total or not (seated or witnesses):
            return None
        if not seated:
            return tuple([each for each in members if each not in witnesses])
        return tuple(sorted(_counted(job, seated, members, self._step).values()))

    # Dealing anew, within a step.

    def is_due(self, order: Reduce) -> bool:
        """In a group's later steps, the opening shares are right."""
        if self._first[0] != order.group:
            self._first = order.group, order.step
        return bool(self.total) and (self._first[1] == order.step or bool(order.doubt.left_out))

    def say(self, present: tuple[int, ...]) -> bytes:
        return encode(self.share if self.counts(present) else ())

    def deal(self, said: Mapping[int, bytes], left_out: frozenset[int]) -> bytes:
        """The shares that change. The root of a tree works it out for all."""
        held = {replica: _SHARE.decode(data) for replica, data in said.items()}
        sound = {replica: share for replica, share in held.items() if replica not in left_out}
        dealt = dict.fromkeys(held, ()) | shares.deal(sound, self.total)
        return encode({r: share for r, share in dealt.items() if share != held[r]})

    def hear(self, deal: bytes, present: tuple[int, ...]) -> list[int]:
        """Returns the replicas whose shares change."""
        changes = _SHARES.decode(deal)
        self._dealt = changes.get(self._replica)
        self._keeps = bool(self._dealt) and self.counts(present)
        self.principal = -1 if self.principal in changes else self.principal
        return list(changes)

    def take_dealt(self) -> tuple[Share, bool] | None:
        """What it must now compute, and whether that adds to its gradient or replaces it."""
        before, dealt, self._dealt = self.share, self._dealt, None
        if dealt is None:
            return None
        self.share, self._is_shadow = dealt, False
        adds = self._keeps and dealt[: len(before)] == before
        return dealt[len(before) :] if adds else dealt, adds

    # Repeating a twin's batches.

    @staticmethod
    def lend(said: Mapping[int, bytes]) -> bytes:
        return encode({replica: _SHARE.decode(data) for replica, data in said.items() if data})

    def borrow(self, lent: bytes) -> None:
        self._lent = _SHARES.decode(lent)

    def share_of(self, replica: int) -> Share:
        return (replica,) if self.is_plain else self._lent[replica]


@lru_cache(maxsize=1)
def _everyone(replicas: int) -> tuple[int, ...]:
    return tuple(range(replicas))
