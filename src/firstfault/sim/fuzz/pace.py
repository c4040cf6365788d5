"""Draws how a job spends its time: its steps, passes, pauses, time-out and resync.

Every job drawn here would be healthy under torchrun: no normal wait comes near its time-out. Nor
does a rank hold still, alone, for as long as the stall limit.
"""

import random
from typing import Any

from firstfault.job.spec import CAUTIOUS_TIMING, MAX_STALL_LIMIT_S
from firstfault.sim.checker.verdicts import HEALTHY_SLOWDOWN

Tables = dict[str, Any]

# Pairs of a step and a time-out so short that recoveries overlap often, and runs are cheap.
BRISK = ((0.5, 3.0), (0.5, 2.0), (1.0, 4.0), (2.0, 6.0), (1.0, 10.0))
BRISK_SHARE = 0.3
STEPS_S = (0.2, 0.5, 1.0, 2.0, 5.0, 10.0, 10.0, 15.0, 20.0, 30.0, 45.0)
TIMEOUTS_S = (5.0, 10.0, 30.0, 60.0, 120.0, 300.0, 600.0, 600.0, 600.0, 1800.0)
RESYNCS_S = (1.0, 3.0, 15.0, 30.0, 60.0, 120.0, 240.0, 420.0)
PAUSES_S = (3.0, 10.0, 30.0, 70.0, 200.0)
UNEVEN = (0.1, 0.2, 0.35)  # the last is like the most uneven of the published traces
STEPS_IN_A_TIMEOUT = 3  # at least, so that a host at half speed times nobody out
WITHIN = 0.9  # the share of a limit that something harmless may take up


def draw(rng: random.Random, least_timeout_s: float = 0.0) -> Tables:
    """A scenario's `timing` and `pause` tables."""
    if not least_timeout_s and rng.random() < BRISK_SHARE:
        step_s, timeout_s = rng.choice(BRISK)
        timing = {"step_s": step_s, "collective_timeout_s": timeout_s}
        return {"timing": timing | {"resync_s": rng.choice((1.0, 3.0))}, "pause": []}
    while True:
        step_s, timeout_s = rng.choice(STEPS_S), rng.choice(TIMEOUTS_S)
        timing = {"step_s": step_s, "collective_timeout_s": timeout_s} | passes(rng, step_s)
        slowest = HEALTHY_SLOWDOWN if "uneven" in timing else 1.0
        long_enough = timeout_s >= max(least_timeout_s, STEPS_IN_A_TIMEOUT * slowest * step_s)
        if long_enough and slowest * timing.get("pass_s", 0.0) <= WITHIN * MAX_STALL_LIMIT_S:
            break
    timing["resync_s"] = rng.choice(RESYNCS_S)
    return {"timing": timing, "pause": [pause(rng, timeout_s)] if rng.random() < 0.4 else []}


def guess(rng: random.Random, step_s: float) -> Tables:
    """What the site has said of its step: the truth, nothing, or a figure that is well off."""
    told_s = rng.choice((step_s, step_s, CAUTIOUS_TIMING.step_s, step_s / 3, step_s * 3))
    return {} if told_s == step_s else {"told_step_s": round(told_s, 3)}


def passes(rng: random.Random, step_s: float) -> Tables:
    """With one pass, a script's only visible move is its step."""
    count = rng.choice((None, None, None, 1, 1, 4))
    coarse = {"pass_s": step_s / count} if count else {}
    return coarse | ({"uneven": rng.choice(UNEVEN)} if rng.random() < 0.3 else {})


def pause(rng: random.Random, timeout_s: float) -> Tables:
    """One that all replicas share. Later stages wait out a loader inside a collective."""
    kind = rng.choice(("loader", "evaluation", "checkpoint"))
    declared = kind != "loader" and rng.random() < 0.3
    longest_s = timeout_s * (1.5 if declared else 0.3 if kind == "loader" else 0.5)
    for_s = min(rng.choice(PAUSES_S), longest_s)
    # Replicas leave it at different times, but none is left alone in it for long.
    alone_s = min(rng.choice((0.0, 0.1, 0.3)) * for_s, 0.2 * min(timeout_s, MAX_STALL_LIMIT_S))
    return {
        "kind": kind,
        "every_steps": rng.choice((3, 7, 10, 20)),
        "for_s": round(for_s, 3),
        "spread": round(alone_s / for_s, 3),
        "declared": declared,
    }
