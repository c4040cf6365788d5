"""What a late rank's twins say of the point where it stands: have they passed it, and how fast?

Only replicas that have trained in the view count, since one that has just joined skips the step's
pauses. Each shard's twins are gathered once for a look, however many of them are late.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable
from typing import NamedTuple

from firstfault.recovery.state import JobState
from firstfault.wire.messages import PAST_STEP, Duty, Late

Spot = tuple[int, int]  # a step, and a point in it


class Part(NamedTuple):
    """A host's latest word on its part in one replica."""

    host: str
    duty: Duty
    heard_at_s: float


class Comparison(NamedTuple):
    past: int  # twins that have got further
    alike: int  # twins that stand at the same point
    needed_s: float  # by its own history, or by theirs at this very point
    unmatched_s: float  # the longest that one of them took at any point that may be this one

    @property
    def is_behind(self) -> bool:
        """Whether at least as many replicas have passed this point as stand at it."""
        return self.past > self.alike


class _Shard(NamedTuple):
    spots: list[Spot]  # in order
    replicas: set[int]
    lulls_s: dict[Spot, float]
    usual_s: float


class Twins:
    def __init__(self, state: JobState, part_at: Callable[[int, int], Part | None]) -> None:
        self._state, self._part_at = state, part_at
        self._shards: dict[int, _Shard] = {}

    def compare(self, part: Part, late: Late) -> Comparison:
        duty, number = part.duty, self._state.topology.shard(late.rank)
        if number not in self._shards:
            self._shards[number] = self._gather(number)
        shard, spot = self._shards[number], _spot(duty, late.rank)
        end = bisect_right(shard.spots, spot)
        alike = end - bisect_left(shard.spots, spot) - (duty.replica in shard.replicas)
        own_s = shard.usual_s if late.needed_s is None else late.needed_s
        needed_s = max(own_s, shard.lulls_s.get(spot, 0.0))
        return Comparison(len(shard.spots) - end, alike, needed_s, _unmatched_s(shard, duty, spot))

    def _gather(self, number: int) -> _Shard:
        state, topology = self._state, self._state.topology
        spots, replicas, usual_s = [], set(), 0.0
        lulls_s: dict[Spot, float] = {}
        for replica in state.view.members(state.job):
            rank = topology.rank(replica, number)
            part = self._part_at(replica, topology.place(rank))
            if part is None or not _has_a_say(state, part.duty, rank):
                continue
            spots.append(_spot(part.duty, rank))
            replicas.add(replica)
            usual_s = max(usual_s, part.duty.usual_s)
            for lull in part.duty.lulls:
                key = lull.step, lull.point
                lulls_s[key] = max(lull.lasted_s, lulls_s.get(key, 0.0))
        return _Shard(sorted(spots), replicas, lulls_s, usual_s)


def _has_a_say(state: JobState, duty: Duty, rank: int) -> bool:
    has_joined_late = duty.replica in state.unproven and state.view.under_way
    is_listed = 0 <= rank - duty.first_rank < len(duty.points)
    is_current = duty.view >= state.view.regroup
    return is_listed and is_current and duty.phase != "down" and not has_joined_late


def _spot(duty: Duty, rank: int) -> Spot:
    index = rank - duty.first_rank
    point = duty.points[index] if 0 <= index < len(duty.points) else 0
    return (duty.step + 1, 0) if point == PAST_STEP else (duty.step, point)


def _unmatched_s(shard: _Shard, duty: Duty, spot: Spot) -> float:
    """Replicas may count a few operations more or less, as when only one of them logs.

    So any like lull of theirs in this step may be this one, unless this host has had it already.
    """
    step, point = spot
    had = {lull.point for lull in duty.lulls if lull.step == step}
    return max(
        (
            lasted_s
            for (at_step, at_point), lasted_s in shard.lulls_s.items()
            if at_step == step and at_point % 2 == point % 2 and at_point not in had
        ),
        default=0.0,
    )
