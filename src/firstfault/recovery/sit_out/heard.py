"""Each host's latest word on its part in each replica, for as long as that word still holds.

Taking a heartbeat costs constant time. Parts that are down or have a late rank are kept apart, so
that a look at a healthy job costs nothing.
"""

from collections.abc import Callable, Iterator
from math import inf
from typing import NamedTuple

from firstfault.observe.reach import Reach
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Doing, Duty, Late


class Part(NamedTuple):
    host: str
    duty: Duty
    heard_at_s: float


class Trouble:
    """What is amiss in one replica."""

    def __init__(self) -> None:
        self.down: list[Part] = []
        self._parts: dict[Doing, list[Part]] = {}

    def add(self, part: Part, doings: set[Doing]) -> None:
        if part.duty.phase == "down":
            self.down.append(part)
        for doing in doings:
            self._parts.setdefault(doing, []).append(part)

    def late(
        self, doing: Doing, only: Callable[[Part], bool] | None = None
    ) -> Iterator[tuple[Part, Late]]:
        for part in filter(only, self._parts.get(doing, ())):
            yield from ((part, late) for late in part.duty.late if late.doing == doing)

    def first_late(self, doing: Doing) -> Iterator[tuple[Part, Late]]:
        """One rank from each host."""
        for part in self._parts.get(doing, ()):
            yield part, next(late for late in part.duty.late if late.doing == doing)


class Heard:
    def __init__(self, state: JobState, roster: Roster, reach: Reach) -> None:
        self._state, self._roster, self._reach = state, roster, reach
        self._parts: dict[tuple[int, str], Part] = {}  # by replica and host
        self._troubled: dict[tuple[int, str], tuple[Part, set[Doing]]] = {}
        self._regroup = (-1, -inf)  # the latest view that took effect at once, and when
        # When members first acted in each later view, by the view and the shards that did.
        self._entered_at_s: dict[tuple[int, range], float] = {}
        self._now_s = -inf
        self._kept_parts = 0

    def __len__(self) -> int:
        """How many parts are troubled."""
        return len(self._troubled)

    def take(self, host: str, duties: tuple[Duty, ...], at_s: float) -> bool:
        """Returns whether a member of the view has trouble there, or has just got over it."""
        view, is_news = self._state.view, False
        for duty in duties:
            if duty.generation != view.generation(duty.replica):
                continue
            key = duty.replica, host
            part = self._parts[key] = Part(host, duty, at_s)
            # A queued heartbeat may tell of a stillness that ended long ago.
            if duty.phase == "down" or (duty.late and not self._roster.may_be_backlog(host, at_s)):
                self._troubled[key] = part, {late.doing for late in duty.late}
                is_news |= view.trains(duty.replica)
            elif key in self._troubled:
                del self._troubled[key]
                is_news = True
            if duty.phase == "training" and duty.view > view.regroup:
                first = self._state.topology.shard(duty.first_rank)
                shards = range(first, first + len(duty.points))
                self._entered_at_s.setdefault((duty.view, shards), at_s)
        return is_news

    def on_record(self, now_s: float) -> None:
        if (regroup := self._state.view.regroup) != self._regroup[0]:
            self._regroup, self._entered_at_s = (regroup, now_s), {}
        if len(self._parts) > 2 * self._kept_parts:  # seldom, since it is a walk over the job
            self._parts = {key: part for key, part in self._parts.items() if self._is_current(part)}
            self._kept_parts = len(self._parts)

    def troubles(self, now_s: float) -> dict[int, Trouble]:
        """Of the view's members, by replica. It begins a look."""
        self._now_s, found = now_s, dict[int, Trouble]()
        out = {*self._state.view.healing, *self._state.view.parked}
        for (replica, host), (part, doings) in list(self._troubled.items()):
            if not self._is_current(part):
                del self._troubled[replica, host]
            elif replica not in out and self._is_fresh(part) and not self._is_outrun(part):
                if replica not in found:
                    found[replica] = Trouble()
                found[replica].add(part, doings)
        return found

    def part_at(self, replica: int, place: int) -> Part | None:
        part = self._latest(replica, place)
        return part if part and self._is_fresh(part) and self._is_current(part) else None

    def parts_of(self, replica: int) -> Iterator[Part]:
        places = self._state.topology.places_of(replica)
        return filter(None, (self.part_at(replica, place) for place in places))

    def unseen_s(self, replica: int, place: int) -> float:
        """For how long nothing has been known of this part."""
        part = self._latest(replica, place)
        if part is None or not self._is_current(part):
            return inf
        return 0.0 if self._is_fresh(part) else self._now_s - part.heard_at_s

    def still_s(self, part: Part, late: Late) -> float:
        """A wait across replicas starts afresh in each view, and a joiner's as its twin enters."""
        state, (regroup, since_s), replica = self._state, self._regroup, part.duty.replica
        if replica in state.replicas.unproven:
            if (admitted := state.replicas.since(replica)) > regroup:
                shard, times = state.topology.shard(late.rank), self._entered_at_s.items()
                entered = (s for (view, shards), s in times if view >= admitted and shard in shards)
                since_s = min(entered, default=inf)
        elif late.doing != "across":
            return late.for_s
        return min(late.for_s, part.heard_at_s - since_s)

    def _latest(self, replica: int, place: int) -> Part | None:
        """Most calm heartbeats reach only the roster."""
        host, roster = self._state.view.holder(self._state.job, place), self._roster
        part, beat = self._parts.get((replica, host)), roster.beats.get(host)
        if not (beat and beat.calm and beat.ledger == self._state.ledger):
            return part
        at_s = roster.heard_at_s(host)
        if part and part.heard_at_s >= at_s:
            return part
        current = replica, self._state.view.generation(replica)
        duties = (duty for duty in beat.duties if (duty.replica, duty.generation) == current)
        return next((Part(host, duty, at_s) for duty in duties), part)

    def _is_current(self, part: Part) -> bool:
        return part.duty.generation == self._state.view.generation(part.duty.replica)

    def _is_fresh(self, part: Part) -> bool:
        """An unheard host that answers probes is known at second hand."""
        if self._reach.is_heard(part.host):
            return True
        age_s = self._now_s - part.heard_at_s
        return part.host in self._reach.reached and age_s <= self._roster.timing.settle_s

    def _is_outrun(self, part: Part) -> bool:
        """Whether the job has since taken a step that needed this part, so that it has moved."""
        is_needed = part.duty.replica not in self._state.replicas.unproven
        return is_needed and self._roster.step > part.duty.step + 1
