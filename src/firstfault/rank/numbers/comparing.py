"""Which of several results for one batch are wrong.

Two gradients *differ* if some tensor is ten times further apart than the *noise*: how far apart
that tensor lately came out of sound ranks, and at least a floor.
"""

from collections.abc import Sequence
from enum import Enum, auto
from itertools import combinations
from typing import NamedTuple

import numpy as np

from firstfault.evidence.comparisons import APART_TIMES
from firstfault.rank.numbers.measures import Array, Measure, distances

# Floors. A new process may choose other kernels than all that were measured, and they round
# differently. That can matter only on a device, or in 16 bits.
EXACT_NOISE, ROUGH_NOISE = 1e-5, 3e-3
MOST_NOISE = 0.05  # in most tensors. With more, a wrong gradient could pass for a sound one


class Result(NamedTuple):
    by: int  # a replica
    measure: Measure


class Outcome(Enum):
    DECIDED = auto()  # some results are taken as right
    UNDECIDED = auto()  # two replicas differ, and each agrees with itself
    UNCLEAR = auto()  # nothing agrees


class Judgement(NamedTuple):
    outcome: Outcome
    right: tuple[int, ...]  # the places of the results that the rest were held against
    wrong: tuple[int, ...]
    noise: Array


def differ(one: Measure, other: Measure, noise: Array) -> bool:
    return bool((distances(one, other) > APART_TIMES * noise).any())


def all_agree(results: Sequence[Result], noise: Array) -> bool:
    return not any(differ(a.measure, b.measure, noise) for a, b in combinations(results, 2))


def is_too_noisy(apart: Array) -> bool:
    return bool(np.isinf(apart).any() or (apart > MOST_NOISE).sum() * 2 > len(apart))


def judge(results: Sequence[Result], noise: Array) -> Judgement:
    """Of three replicas, the closest two are right. Of two, each has computed the batch twice."""
    apart = {
        (a, b): distances(results[a].measure, results[b].measure)
        for a, b in combinations(range(len(results)), 2)
    }
    pairs = sorted(apart, key=lambda pair: (apart[pair] / noise).max(initial=0.0))
    across = [(a, b) for a, b in pairs if results[a].by != results[b].by]
    agreeing = [pair for pair in pairs if (apart[pair] <= APART_TIMES * noise).all()]
    replicas = {each.by for each in results}
    if across and across[0] in agreeing:
        right = across[0]
    elif len(replicas) > 2 and not is_too_noisy(apart[across[0]]):
        right = across[0]  # this batch is noisier than those that were measured
    elif len(replicas) == 2 and len(steady := {results[a].by for a, _ in agreeing}) == 2:
        return Judgement(Outcome.UNDECIDED, (), (), noise)
    elif len(replicas) == 2 and steady and sum(r.by not in steady for r in results) > 1:
        right = agreeing[0]  # the other disagrees with itself
    else:
        return Judgement(Outcome.UNCLEAR, (), (), noise)
    noise = np.maximum(noise, apart[right])
    wrong = tuple(
        place
        for place, each in enumerate(results)
        if all(differ(each.measure, results[other].measure, noise) for other in right)
    )
    return Judgement(Outcome.DECIDED, right, wrong, noise)


def usual_noise(pairs: Sequence[tuple[Measure, Measure]]) -> Array | None:
    """For each tensor, the lower median, so that one broken replica adds nothing."""
    apart = np.sort([distances(*pair) for pair in pairs], axis=0)
    return apart[(len(apart) - 1) // 2] if pairs else None
