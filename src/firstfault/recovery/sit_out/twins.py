"""What a late rank's twins say of the point where it stands: have they passed it, and how fast?

Only replicas that have trained in the view count, since one that has just joined skips the step's
pauses. Each shard's twins are gathered once for a look, however many of them are late.
"""

from bisect import bisect_left, bisect_right
from functools import cached_property
from typing import NamedTuple

from firstfault.recovery.sit_out.heard import Heard, Part
from firstfault.recovery.state import JobState
from firstfault.wire.messages import PAST_STEP, Duty, Late

Spot = tuple[int, int]  # a step, and a point in it
MAX_TWINS = 48  # spread evenly over the view, so that a look does not grow with the job


class _Shard(NamedTuple):
    spots: list[Spot]  # in order
    replicas: set[int]
    lulls_s: dict[Spot, float]
    usual_s: float


class Twins:
    def __init__(self, state: JobState, heard: Heard, from_view: int) -> None:
        """A twin has a say once it has acted in that view."""
        self._state, self._heard, self._from_view = state, heard, from_view
        self._shards: dict[int, _Shard] = {}
        self._shared: dict[tuple[int, tuple[int, ...]], _Shard] = {}  # less their spots
        self._parts: dict[int, list[tuple[Duty, int]]] = {}  # by the first shard of their hosts
        self._trails: dict[tuple[int, int, tuple[int, ...]], bool] = {}  # by shard, step and points

    @cached_property
    def _sample(self) -> list[int]:
        members = self._state.view.members(self._state.job)
        return members[:: -(-len(members) // MAX_TWINS) or 1]

    def may_be_behind(self, part: Part) -> bool:
        """Whether any of its ranks may. Twins that stand alike share one answer."""
        duty = part.duty
        key = self._state.topology.shard(duty.first_rank), duty.step, duty.points
        if key not in self._trails:
            ranks = range(duty.first_rank, duty.first_rank + len(duty.points))
            self._trails[key] = not ranks or (
                self._may_be_passed(duty)
                and any(self._is_outnumbered(duty, each) for each in ranks)
            )
        return self._trails[key]

    def _may_be_passed(self, duty: Duty) -> bool:
        """Not if all twins stand just where it does, which spares gathering each of its shards."""
        topology = self._state.topology
        if topology.width % self._state.job.ranks_per_host:  # a twin's ranks may be on other hosts
            return True
        twins = self._twins(self._first_beside(topology.shard(duty.first_rank)))
        return any((twin.step, twin.points) != (duty.step, duty.points) for twin, _ in twins)

    def _first_beside(self, shard: int) -> int:
        """Of the shards that share a host with this one in every replica."""
        size = self._state.job.ranks_per_host
        return shard if self._state.topology.width % size else shard - shard % size

    def _twins(self, shard: int) -> list[tuple[Duty, int]]:
        """Those that are known, each with its rank in this shard."""
        if shard not in self._parts:
            topology = self._state.topology
            ranks = ((replica, topology.rank(replica, shard)) for replica in self._sample)
            parts = ((self._heard.part_at(r, topology.place(rank)), rank) for r, rank in ranks)
            self._parts[shard] = [(part.duty, rank) for part, rank in parts if part]
        return self._parts[shard]

    def is_passed(self, part: Part, late: Late) -> bool:
        spots = self._shard(late.rank).spots
        return bool(spots) and spots[-1] > _spot(part.duty, late.rank)

    def is_behind(self, part: Part, late: Late) -> bool:
        """Whether at least as many replicas have passed its point as stand at it."""
        is_sampled = part.duty.replica in self._shard(late.rank).replicas
        return self._is_outnumbered(part.duty, late.rank, unsampled=not is_sampled)

    def is_awaiting(self, part: Part, late: Late) -> bool:
        """Whether a twin has yet to come to its point, so that none can have got through there."""
        spot, number = _spot(part.duty, late.rank), self._state.topology.shard(late.rank)
        first, said = self._first_beside(number), self._shard(late.rank).replicas
        return any(
            _spot(duty, rank + number - first) < spot
            for duty, rank in self._twins(first)
            if duty.replica in said and not duty.waits_across
        )

    def _is_outnumbered(self, duty: Duty, rank: int, unsampled: bool = False) -> bool:
        spots, spot = self._shard(rank).spots, _spot(duty, rank)
        if not spots or spots[-1] <= spot:
            return False
        end = bisect_right(spots, spot)
        return len(spots) - end >= end - bisect_left(spots, spot) + unsampled

    def needed_s(self, part: Part, late: Late) -> float:
        """By its own history, or by theirs if it has none, or by what they took at this point."""
        shard = self._shard(late.rank)
        if late.needed_s is None:  # they may have no history either, beyond this step's lulls
            return max([shard.usual_s, *shard.lulls_s.values()])
        return max(late.needed_s, shard.lulls_s.get(_spot(part.duty, late.rank), 0.0))

    def usual_s(self, rank: int) -> float:
        """The longest that this rank's twins hold still in a typical step."""
        return self._shard(rank).usual_s

    def unmatched_s(self, part: Part, late: Late) -> float:
        """The longest of their like lulls in this step, but for those that its host has had too.

        Any may be this one, since replicas can count a few operations more or less.
        """
        step, point = _spot(part.duty, late.rank)
        had = {lull.point for lull in part.duty.lulls if lull.step == step}
        return max(
            (
                lasted_s
                for (at_step, at_point), lasted_s in self._shard(late.rank).lulls_s.items()
                if at_step == step and at_point % 2 == point % 2 and at_point not in had
            ),
            default=0.0,
        )

    def _shard(self, rank: int) -> _Shard:
        if (number := self._state.topology.shard(rank)) not in self._shards:
            self._shards[number] = self._gather(number)
        return self._shards[number]

    def _gather(self, number: int) -> _Shard:
        """A host's shards nearly always have the same twins, whose lulls are then read once."""
        first = self._first_beside(number)
        twins = [(duty, rank + number - first) for duty, rank in self._twins(first)]
        twins = [(d, rank) for d, rank in twins if 0 <= rank - d.first_rank < len(d.points)]
        key = first, tuple([duty.replica for duty, _ in twins])
        if (shared := self._shared.get(key)) is None:
            shared = self._shared[key] = _shared(
                [d for d, _ in twins if _has_a_say(self._state, d, self._from_view)]
            )
        spots = [_spot(duty, rank) for duty, rank in twins if duty.replica in shared.replicas]
        return shared._replace(spots=sorted(spots))


def _shared(duties: list[Duty]) -> _Shard:
    lulls_s: dict[Spot, float] = {}
    for lull in (lull for duty in duties for lull in duty.lulls):
        key = lull.step, lull.point
        lulls_s[key] = max(lull.lasted_s, lulls_s.get(key, 0.0))
    usual_s = max([0.0, *(duty.usual_s for duty in duties)])
    return _Shard([], {duty.replica for duty in duties}, lulls_s, usual_s)


def _has_a_say(state: JobState, duty: Duty, from_view: int) -> bool:
    has_joined_late = duty.replica in state.replicas.unproven and state.view.under_way
    return duty.view >= from_view and duty.phase != "down" and not has_joined_late


def _spot(duty: Duty, rank: int) -> Spot:
    index = rank - duty.first_rank
    point = duty.points[index] if 0 <= index < len(duty.points) else 0
    return (duty.step + 1, 0) if point == PAST_STEP else (duty.step, point)
