"""What twins make of a patrol, for which each computes a *common* batch before its own.

One of them lends the inputs for that at the end of the step before.
So no step is held, and no replica computes its own batch twice, unless some result differs.
"""

from collections.abc import Sequence
from itertools import combinations

from firstfault.rank.numbers import comparing
from firstfault.rank.numbers.comparing import Result
from firstfault.rank.numbers.measures import Array

MAX_TRIED = 8  # results, among which to look for two that agree


def odd_ones(results: Sequence[Result], noise: Array) -> list[list[Result]] | None:
    """Each that most differ from, with two of those. None if the results show nothing.

    The eldest come first.
    """
    pairs = combinations(results[:MAX_TRIED], 2)
    right = next((pair for pair in pairs if comparing.all_agree(pair, noise)), None)
    if right is None or not (right[0].measure.is_finite and right[0].measure.norm):
        return None
    odd = [
        [each, *right]
        for each in results
        if comparing.differ(each.measure, right[0].measure, noise)
        and comparing.judge([each, *right], noise).wrong == (0,)
    ]
    return odd if 2 * len(odd) < len(results) else None
