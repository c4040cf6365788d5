"""Percentiles, with the count behind them."""

from collections.abc import Mapping, Sequence
from math import ceil, log2

MIN_SAMPLES_FOR_P99 = 300
BUCKETS_PER_DOUBLING = 4
SHORTEST_S = 0.001


def bucket(seconds: float) -> int:
    return ceil(BUCKETS_PER_DOUBLING * log2(seconds / SHORTEST_S)) if seconds > SHORTEST_S else 0


def quantile_of_buckets(counts: Mapping[int, int], share: float) -> float:
    """The top of the bucket in which it lies, so up to 19% too much."""
    left = share * sum(counts.values())
    for number in sorted(counts):
        if (left := left - counts[number]) <= 0:
            break
    return float(SHORTEST_S * 2 ** (number / BUCKETS_PER_DOUBLING))


def quantile(ranked: Sequence[float], share: float) -> float:
    return ranked[ceil(share * len(ranked)) - 1]


def spread_ms(samples_s: Sequence[float]) -> str:
    """A p99 is given only when there are enough samples to mean something."""
    ranked = sorted(samples_s)
    shares = {"p50": 0.5, "p99": 0.99} if len(ranked) >= MIN_SAMPLES_FOR_P99 else {"p50": 0.5}
    parts = [
        f"{label} {1000 * quantile(ranked, share):.1f}"
        for label, share in (shares | {"worst": 1.0}).items()
    ]
    return f"{', '.join(parts)} ms (n={len(ranked):,})"
