"""Which of several results for one batch are wrong.

Two gradients *differ* if some tensor is ten times further apart than the *noise*: how far apart
that tensor lately came out of sound ranks, and at least a floor. That only opens a dispute, in
which *shakes* show how far rounding alone moves the very batch.
"""

from collections.abc import Callable, Collection, Sequence
from enum import Enum, auto
from itertools import combinations
from typing import NamedTuple

import numpy as np

from firstfault.evidence.comparisons import APART_TIMES
from firstfault.rank.numbers.measures import Array, Measure, distance, distances

EXACT_NOISE, ROUGH_NOISE = 1e-5, 3e-3  # floors: in 32 bits on a host, and on a device or in 16 bits
MOST_NOISE = 0.05  # in most tensors. With more, a wrong gradient could pass for a sound one
REACH_TIMES = 3.0  # what shakes have moved a tensor by. Sound kernels were up to once that apart
FAR = 0.7  # of a whole gradient's norm, which is beyond rounding
EXACT_FAR = 0.03  # the same in 32 bits on a host, where no tensor was seen over 0.018 apart
GROSS = 3.0  # and this is beyond most other batches too


class Result(NamedTuple):
    by: int  # a replica
    measure: Measure


class Outcome(Enum):
    DECIDED = auto()  # two replicas agree, or one agrees with itself and the rest do not
    LIKELY = auto()  # one replica's results count, for another reason than a second's agreement
    UNDECIDED = auto()  # others have as much for them


class Judgement(NamedTuple):
    outcome: Outcome
    right: tuple[int, ...]  # the places of results. The rest were held against the first
    wrong: tuple[int, ...]


def differ(one: Measure, other: Measure, noise: Array) -> bool:
    return bool((distances(one, other) > APART_TIMES * noise).any()) or differ_grossly(one, other)


def differ_grossly(one: Measure, other: Measure) -> bool:
    return distance(one, other) > GROSS


def is_too_noisy(apart: Array) -> bool:
    return bool(np.isinf(apart).any() or (apart > MOST_NOISE).sum() * 2 > len(apart))


def judge(
    results: Sequence[Result],
    differs: Callable[[Measure, Measure], bool],
    new: Collection[int] = (),
    convicted: Collection[int] = (),
) -> Judgement:
    """A convicted replica, a result that is not finite and a new process each outvote nobody."""
    places = range(len(results))
    near = [{at} for at in places]
    for a, b in combinations(places, 2):
        if not differs(results[a].measure, results[b].measure):
            near[a].add(b)
            near[b].add(a)
    backers = [{results[each].by for each in near[at]}.difference(convicted) for at in places]

    def is_steady(at: int) -> bool:
        own = {each for each in places if results[each].by == results[at].by}
        return len(own) > 1 and own <= near[at]

    def weight(at: int) -> tuple[int, ...]:
        own, is_finite = backers[at], results[at].measure.is_finite
        return bool(own), is_finite, len(own.difference(new)), len(own), is_steady(at)

    best = max(places, key=lambda at: (weight(at), len(near[at])))
    wrong = tuple(at for at in places if near[at].isdisjoint(near[best]))
    if any(weight(at) == weight(best) for at in wrong):
        outcome = Outcome.UNDECIDED
    elif len(backers[best]) > 1 or (is_steady(best) and not any(map(is_steady, wrong))):
        outcome = Outcome.DECIDED
    else:
        outcome = Outcome.LIKELY
    return Judgement(outcome, (best, *sorted(near[best] - {best})), wrong)


def usual_noise(pairs: Sequence[tuple[Measure, Measure]]) -> Array:
    """For each tensor, the lower median, so that one broken replica adds nothing."""
    apart = np.sort([distances(*pair) for pair in pairs], axis=0)
    return np.asarray(apart[(len(apart) - 1) // 2])


def shaken_noise(plain: Sequence[Result], shaken: Sequence[Result]) -> Array | float:
    """The noise that shakes stand for, each held against its own replica's nearest result."""
    moves = []
    for by, moved in shaken:
        own = [each for other, each in plain if other == by and not differ_grossly(each, moved)]
        moves += sorted((distances(each, moved) for each in own), key=np.sum)[:1]
    if not np.any(moves):
        return 0.0
    reach = np.max(moves, axis=0)
    # A few shakes may happen to flip nothing in one tensor.
    return np.asarray(np.maximum(reach, np.median(reach[reach > 0])) * REACH_TIMES / APART_TIMES)
