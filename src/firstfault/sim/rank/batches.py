"""Which of a step's batches a simulated replica computes, and whether they count.

It holds a real rank's `Hand`, but the root of a tree deals for all. Without a global batch, a share
is one number: that of the replica whose batch it is.
"""

from collections.abc import Container, Mapping
from functools import lru_cache
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from firstfault.job.spec import Job
from firstfault.rank import seats
from firstfault.rank.driver.doubt import Doubt
from firstfault.rank.driver.effects import Reduce
from firstfault.rank.hand import Deal, Hand, Said
from firstfault.rank.seats import Seated
from firstfault.rank.shares import Share

encode = msgspec.msgpack.encode
_SHARE = msgspec.msgpack.Decoder(Share)
_SHARES = msgspec.msgpack.Decoder(dict[int, Share])
_SAID, _DEAL = msgspec.msgpack.Decoder(Said), msgspec.msgpack.Decoder(Deal)

_counted = lru_cache(maxsize=2)(seats.counted)  # the ranks of one process mostly ask the same
_shadows = lru_cache(maxsize=2)(seats.shadows)
_seated_after = lru_cache(maxsize=2)(seats.after)


class Course(NamedTuple):
    """The part of the job's state that says who computes what."""

    members: tuple[int, ...]  # of the last step
    seated: Seated  # empty where seats mean nothing
    size: int = 0  # as in the last step's view


class Batches:
    def __init__(self, job: Job, replica: int, microbatches: int, size: int = 0) -> None:
        """`microbatches` is 0 unless the global batch is fixed."""
        job = replace(job, hosts=(), spares=())  # or each look in a cache would hash them all
        self._first_job, self._replica = job, replica
        self.total, job = microbatches * job.seats, job.at_size(size)
        self.hand = Hand(job, replica, self.total)
        self.is_plain = not (self.total or job.standby)  # each replica has its own batch, always
        seated = seats.first(job) if seats.matter(job, self.total) else ()
        self.course = Course(_everyone(job.dp), seated, size)
        self.share: Share = (replica,)  # what its gradient is of
        self._step, self._is_shadow = 0, False
        self.principal = -1  # of a shadow or a witness, for as long as their shares are the same
        self._lent: dict[int, Share] = {}

    @property
    def _job(self) -> Job:
        return self._first_job.at_size(self.course.size)

    def dump(self) -> bytes:
        return encode(self.course)

    def load(self, data: bytes) -> None:
        self.course = msgspec.msgpack.decode(data, type=Course)

    def open(self, step: int, is_new: bool = False) -> None:
        """A replica with no share repeats another's. So does a new process, as a *witness*."""
        job, (members, seated, _), of = self._job, self.course, self._replica
        if seated:
            of = seats.principal(job, seated, of, step)
        elif (is_new or self.total) and of not in members:
            of = members[0]
        if self.total:
            self.hand.job = job
            self.hand.open(step, self.total, members, seated)
        self.share = self.hand.share_of(of) if self.total else (of,)
        self._step, self._is_shadow = step, of != self._replica
        self.principal = of if self._is_shadow else -1

    @property
    def is_witness(self) -> bool:
        return self._is_shadow and not self.course.seated

    def stop_witnessing(self) -> None:
        """It has been told to run its own batch, since no other replica is left to."""
        self.share, self._is_shadow = () if self.total else (self._replica,), False

    def load_of(self, share: Share) -> float:
        """Beside a step of the job's first size."""
        first = replace(self.hand, job=self._first_job) if self.course.size else self.hand
        return first.load_of(len(share)) if self.total and share else 1.0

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
        members, seated, _ = self.course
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
        size: int = 0,
    ) -> Share | None:
        """Returns whose batches the step has trained, where its members do not say."""
        job, seated = self._job, self.course.seated
        sized = self._first_job.at_size(size)
        matter = leaving or seats.matter(sized, self.total)
        after = _seated_after(sized, seated, members, joined, leaving) if matter else ()
        self.course = Course(members, after, size)
        if self.total or not (seated or witnesses):
            return None
        if not seated:
            return tuple([each for each in members if each not in witnesses])
        return _trained(job, seated, members, self._step)

    # Dealing anew, within a step.

    def is_due(self, order: Reduce) -> bool:
        return bool(self.total) and self.hand.is_due(order)

    def say(self, present: tuple[int, ...]) -> Said:
        """A witness is dealt nothing, unless no other replica is left."""
        is_witness = self.is_witness and not set(self.course.members).isdisjoint(present)
        return self.hand.say(is_witness, self.shadows(present))

    def deal(self, said: Mapping[int, bytes], doubt: Doubt) -> bytes:
        hand = self.hand
        return _dealt(hand.job, hand.total, hand.seated, tuple(sorted(said.items())), doubt)

    def hear(self, data: bytes, own: Said) -> Deal:
        self.hand.hear(deal := _DEAL.decode(data), own)
        self.principal = -1 if self.principal in deal.changed else self.principal
        return deal

    def foresee(self, present: tuple[int, ...], has_room: bool) -> bool:
        if deal := None if self.is_witness else self.hand.foresee(present, has_room):
            self.principal = -1 if self.principal in deal.changed else self.principal
        return deal is not None

    def fill(self, present: tuple[int, ...]) -> Share:
        """What it gains within its round."""
        if gained := self.hand.fill(present):
            self.share, self._is_shadow, self.principal = self.hand.share, False, -1
        return gained

    def take_dealt(self) -> tuple[Share, bool] | None:
        """What it must now compute, and whether that adds to its gradient or replaces it."""
        hand, before = self.hand, self.hand.share
        gained = hand.take_dealt()
        if hand.share == before and not hand.is_to_count:
            return None
        adds = gained is not None and self.share == before
        self.share, self._is_shadow = hand.share, False
        return hand.share[len(before) :] if adds else hand.share, adds

    # Repeating a twin's batches.

    @staticmethod
    def lend(said: Mapping[int, bytes]) -> bytes:
        return encode({replica: _SHARE.decode(data) for replica, data in said.items() if data})

    def borrow(self, lent: bytes) -> None:
        self._lent = _SHARES.decode(lent)

    def share_of(self, replica: int) -> Share:
        return (replica,) if self.is_plain else self._lent[replica]


@lru_cache(maxsize=1)  # a host's ranks are each the root of a tree, and hear the same
def _dealt(
    job: Job, total: int, seated: Seated, said: tuple[tuple[int, bytes], ...], doubt: Doubt
) -> bytes:
    hand = Hand(job, said[0][0], total, seated=seated)
    return encode(hand.deal({replica: _SAID.decode(data) for replica, data in said}, doubt))


@lru_cache(maxsize=2)
def _trained(job: Job, seated: Seated, members: tuple[int, ...], step: int) -> Share:
    return tuple(sorted(_counted(job, seated, members, step).values()))


@lru_cache(maxsize=1)
def _everyone(replicas: int) -> tuple[int, ...]:
    return tuple(range(replicas))
