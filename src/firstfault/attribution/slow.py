"""Hosts that stay slower than their twins, or that flap or freeze again and again.

Twins run the same stage, so a long last stage is no fault. Uneven sequences make any host slow in
some steps, so a slowdown counts only if it holds in every step of a window, and is far outside what
this job's own unevenness could give. The figures are measured in journal/slow-and-flaky-hosts.md.
"""

from math import log, sqrt
from statistics import median_low
from typing import NamedTuple

from firstfault.evidence.laggards import Sample, Slowness

NAMED_RATIO = 1.4
NOTED_RATIO = 1.05
# Over two steps, or three passes. A healthy host's pass or step can take 3 times its twins'.
GROSS_RATIO = 4.0
GROSS_SPREADS = 4.0
GROSS_EXCESS_S = 1.0  # a busy machine can add less than this to any step
GROSS_STEPS, GROSS_PASSES = 2, 3
WINDOWS = (5, 10, 20)  # steps. A longer one shows a smaller slowdown
MIN_SPREAD = 0.01
SIGNIFICANCE = 9.0  # standard errors. Real steps have long tails, and every host is tested at each
MAX_UPSETS = 3


class Slowdown(NamedTuple):
    ratio: float
    samples: int


def slowdown(seen: Slowness) -> Slowdown | None:
    """How many times slower than its twins the host has lately been, if that is beyond doubt."""
    count = GROSS_PASSES if seen.of_passes else GROSS_STEPS
    latest = seen.samples[-count:]
    if len(latest) == count and all(_is_gross(each, seen.spread) for each in latest):
        return Slowdown(min(each.ratio for each in latest), count)
    found = []
    for count in (each for each in WINDOWS if each <= len(seen.samples) and not seen.of_passes):
        window = seen.samples[-count:]
        beside_twins = [each.ratio for each in window], seen.spread
        beside_peers = [each.own_ratio(seen.spread) for each in window], seen.own_spread
        for ratios, spread in (beside_twins, beside_peers):
            if median_low(ratios) >= NOTED_RATIO and _stands_out(list(map(log, ratios)), spread):
                found.append(Slowdown(median_low(ratios), count))
    return max(found, default=None)


def _stands_out(logs: list[float], spread: float) -> bool:
    typical, spread = median_low(logs), max(spread, MIN_SPREAD)
    # One that began lately, or has ended, has steps that are far quicker than the rest.
    holds = min(logs) >= min(typical / 2, typical - 3 * spread)
    return holds and typical >= SIGNIFICANCE * spread / sqrt(len(logs))


def _is_gross(sample: Sample, spread: float) -> bool:
    is_large = sample.ratio >= GROSS_RATIO and log(sample.ratio) >= GROSS_SPREADS * spread
    return is_large and sample.own_s - sample.twins_s >= GROSS_EXCESS_S
