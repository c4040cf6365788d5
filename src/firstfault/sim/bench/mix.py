"""A fleet's mix of faults, and the goodput that a run's measured costs give at a fleet's rate.

A run has a fault every few steps, or it would take hours. So its own goodput says little. Here
each kind's mean cost is weighed by its share of the mix, and charged to the run's calm step five
times an hour. journal/goodput-at-five-faults-an-hour.md says what that leaves out.
"""

from collections.abc import Mapping, Sequence
from statistics import fmean
from typing import NamedTuple

from firstfault.sim.goodput import StepTime

FAULTS_AN_HOUR = 5
HOUR_S = 3600.0

# Of every 20 faults: 55% dead GPUs, processes and hosts, among which a dead port counts, 10% each
# hangs, slow links and planned moves, and 5% each wrong numbers, switches and storage.
SHARES = {
    "gpu_fatal": 4, "rank_crash": 2, "host_crash": 3, "nic_down": 2, "gpu_hang": 2, "slow_link": 2,
    "maintenance": 2, "wrong_numbers": 1, "switch_down": 1, "storage_wait": 1,
}  # fmt: skip
# Nothing finds these, so they cost for as long as a site leaves them.
UNANSWERED = ("slow_link",)


def deal(faults: int, kinds: Sequence[str] = tuple(SHARES)) -> list[str]:
    """So many faults of these kinds, as near to their shares as can be."""
    deck = [kind for kind in SHARES if kind in kinds for _ in range(SHARES[kind])]
    if not deck:
        raise ValueError(f"the mix has only {', '.join(SHARES)}")
    return [deck[(2 * turn + 1) * len(deck) // (2 * faults)] for turn in range(faults)]


class Estimate(NamedTuple):
    fault_s: float  # the mean cost of one
    goodput: float
    without_lateness: float  # the same, if a calm step took only as long as in virtual time
    left_out: list[str]  # kinds of the mix, whose turns are charged the others' mean


def estimate(step: StepTime, costs_s: Mapping[str, Sequence[float]]) -> Estimate | None:
    """There is none without the cost of some kind of the mix."""
    kinds = [kind for kind in SHARES if costs_s.get(kind) and kind not in UNANSWERED]
    if not kinds:
        return None
    fault_s = fmean([fmean(costs_s[kind]) for kind in kinds], [SHARES[kind] for kind in kinds])
    trained_s = step.plain_s * max(0.0, 1 - FAULTS_AN_HOUR * fault_s / HOUR_S)
    punctual_s = sum(step) - max(0.0, step.unexplained_s)
    left_out = [kind for kind in SHARES if kind not in kinds]
    return Estimate(fault_s, trained_s / sum(step), trained_s / punctual_s, left_out)
