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
    needed_s: float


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
        return Comparison(len(shard.spots) - end, alike, max(own_s, _lull_s(shard, duty, spot)))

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
    return is_listed and duty.phase != "down" and not has_joined_late


def _spot(duty: Duty, rank: int) -> Spot:
    index = rank - duty.first_rank
    point = duty.points[index] if 0 <= index < len(duty.points) else 0
    return (duty.step + 1, 0) if point == PAST_STEP else (duty.step, point)


def _lull_s(shard: _Shard, duty: Duty, spot: Spot) -> float:
    """How long twins paused here.

    Replicas may count a few operations more or less, as when only one of them logs. So unless this
    host has had a pause of its own in this step, any like pause of theirs in it may be this one.
    """
    step, point = spot
    if any(lull.step == step and lull.point != point for lull in duty.lulls):
        return shard.lulls_s.get(spot, 0.0)
    alike = (each for each in shard.lulls_s if each[0] == step and each[1] % 2 == point % 2)
    return max((shard.lulls_s[each] for each in alike), default=0.0)
