"""Pairs of runs in which every agent sees the same, though different hosts are at fault.

Each is the reason for an expected failure: an answer that is exact for one is wrong for the other.
"""

import pytest

from firstfault.sim.virtual.run import play
from tests.virtual.scenes import fault, scene
from tests.virtual.test_innocents import REAL, blind

FLAT = {"tp": 1, "pp": 1}
STEPS = REAL | {"step_s": 5.0}


def seen_by_agents(scenario):
    """As the run ends. Each rank has been still since before the two runs began to differ."""
    world, seen = play(scenario), {}
    for name, host in world.hosts.items():
        if host.agent:
            shot = host.agent.core._reporter.snapshot(host.now())
            ranks = [
                (p.rank, p.step, p.enqueued, p.state, p.pending, p.done, p.blocked_on, round(p.still_s))
                for p in shot.positions
            ]  # fmt: skip
            seen[name] = ranks, {each.host for each in shot.probes if each.result == "silent"}
    assert any(ranks for ranks, _ in seen.values())
    return seen


def hang(host, at_s, **keys):
    return fault("gpu_hang", host, id=f"{host} hangs", at_s=at_s, **keys)


def dead_gpu(host, at_s, **keys):
    return fault("gpu_fatal", host, at_s=at_s, report_delay_s=300, **keys)


EVALUATION = [{"kind": "evaluation", "every_steps": 3, "for_s": 90.0, "declared": True}]
BLIND_OTHERS = [blind(host, 1, 300) for host in ("h0", "h2", "h3")]

# What both runs have, what only one has, what only the other has, and the rest of the scenario.
PAIRS = {
    "a GPU dies as it waits for a hung rank": (
        [hang("h0", 10)], [dead_gpu("h1", 20)], [],
        {"job": {"tp": 2, "pp": 1, "dp": 1, "ranks_per_host": 1}, "timing": STEPS, "duration_s": 81},
    ),
    "a mismatch lies behind a hung stage": (
        [hang("h0", 10)], [fault("collective_mismatch", "h1", at_s=20)], [],
        {"job": {"tp": 1, "pp": 3, "dp": 1}, "timing": STEPS, "duration_s": 81},
    ),
    "a rank hangs in a pause that all share": (
        [], [hang("h1", 15)], [],
        {"job": FLAT | {"dp": 3}, "timing": STEPS, "pause": EVALUATION, "duration_s": 76},
    ),
    "every rank hangs in a pause that is not declared": (
        [], [hang(host, 15) for host in ("h0", "h1", "h2")], [],
        {"job": FLAT | {"dp": 3}, "timing": STEPS, "pause": [EVALUATION[0] | {"declared": False}], "duration_s": 76},
    ),
    "a pass of 55 s hangs, or takes a fifth longer": (
        [fault("straggler", "h1", at_s=109.5, factor=1.2)], [hang("h1", 110.5)], [],
        {"job": {"pp": 1, "dp": 3}, "timing": REAL | {"step_s": 110.0, "pass_s": 55.0}, "duration_s": 171},
    ),
    "a blind stage hangs, or its neighbour's GPU dies": (
        [blind("h1", 0.1, 300)], [hang("h1", 1.1)], [dead_gpu("h2", 1.2)],
        {"job": {"tp": 1, "pp": 4, "dp": 1, "elastic": False}, "timing": {"collective_timeout_s": 600.0}, "duration_s": 66},
    ),
    "a rank hangs in a pause that blind hosts share": (
        BLIND_OTHERS, [hang("h1", 15)], [],
        {"job": FLAT | {"dp": 4}, "timing": STEPS, "pause": [EVALUATION[0] | {"declared": False}], "duration_s": 76},
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", PAIRS)
def test_no_agent_sees_a_difference_within_a_minute(name):
    shared, one, other, tables = PAIRS[name]
    ours, theirs = (seen_by_agents(scene(*shared, *own, **tables)) for own in (one, other))
    assert ours == theirs
