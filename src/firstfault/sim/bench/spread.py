"""Percentiles, with the count behind them."""

from collections.abc import Sequence
from math import ceil

MIN_SAMPLES_FOR_P99 = 300


def spread_ms(samples_s: Sequence[float]) -> str:
    """A p99 is given only when there are enough samples to mean something."""
    ranked = sorted(samples_s)
    shares = {"p50": 0.5, "p99": 0.99} if len(ranked) >= MIN_SAMPLES_FOR_P99 else {"p50": 0.5}
    parts = [
        f"{label} {1000 * ranked[ceil(share * len(ranked)) - 1]:.1f}"
        for label, share in (shares | {"worst": 1.0}).items()
    ]
    return f"{', '.join(parts)} ms (n={len(ranked):,})"
