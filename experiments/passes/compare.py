"""Compares two ways to simulate a long step. journal/an-awkward-world.md has the results.

The one that ships ends every pass in real operations. The one that lost keeps four stretches of
communication a step, and has each rank publish a move once a second with no message.

    python experiments/passes/compare.py
"""

import math
import statistics
import time
from unittest.mock import patch

from firstfault.config.loading import validate
from firstfault.sim.rank.process import Work
from firstfault.sim.rank.trainer import Trainer
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import play

HANGS = 10  # spread over a step


class SilentTrainer(Trainer):
    def _compute(self, time_s: float) -> Work[None]:
        moves = math.ceil(time_s)
        for _ in range(moves):
            yield from self._process.while_hung()
            yield from super()._compute(time_s / moves)


def scenario(step_s: float, pass_s: float, **tables: object) -> Scenario:
    timing = {"step_s": step_s, "pass_s": pass_s, "collective_timeout_s": 600}
    return validate({"timing": timing, "policy": {"observe_only": True}, **tables}, Scenario)


def cpu_s(step_s: float, pass_s: float) -> float:
    """For 180 s of a healthy job of 256 ranks."""
    began_s = time.process_time()
    play(scenario(step_s, pass_s, duration_s=180 - step_s, job={"tp": 8, "pp": 8, "dp": 4}))
    return time.process_time() - began_s


def moving_s(step_s: float, pass_s: float, at_s: float) -> float:
    """How long after a hang any rank of its replica still moves."""
    hang = {"kind": "gpu_hang", "target": ["h3"], "at_s": at_s}
    job = {"tp": 2, "pp": 8, "dp": 2}
    world = play(scenario(step_s, pass_s, duration_s=2 * step_s, job=job, fault=[hang]))
    hosts = [world.hosts[f"h{stage}"] for stage in range(8)]
    moves_s = [
        host.booted_s + rank.core.progress().moved_at_s
        for host in hosts
        for rank in host.ranks.values()
    ]
    return max(moves_s) - (world.injector.origin_s or 0.0) - at_s


def main() -> None:
    for step_s in (10.0, 45.0):
        for name, trainer, pass_s in (("real", Trainer, 1), ("silent", SilentTrainer, step_s / 4)):
            with patch("firstfault.sim.rank.core.Trainer", trainer):
                late = [moving_s(step_s, pass_s, step_s * (n + 0.5) / HANGS) for n in range(HANGS)]
                print(
                    f"{step_s:g} s steps, {name} passes: {cpu_s(step_s, pass_s):.1f} s of CPU; the "
                    f"replica moves for {statistics.mean(late):.1f} s after a hang, "
                    f"{max(late):.1f} s at most"
                )


if __name__ == "__main__":
    main()
