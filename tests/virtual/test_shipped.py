"""Real processes get overtime on a slow machine, so here each shipped scenario keeps its time."""

from pathlib import Path

import pytest

from firstfault.sim import scenario
from firstfault.sim.checker.checks import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.virtual import run as virtual

SCENARIOS = Path(__file__).parents[2] / "scenarios"
SMALL = sorted(path.stem for path in SCENARIOS.glob("*.toml") if "tessellate" not in path.stem)


@pytest.mark.parametrize("name", SMALL)
def test_it_has_recovered_within_its_duration(name):
    shipped = scenario.load(SCENARIOS / f"{name}.toml")
    run = Run(shipped, virtual.run(shipped))
    assert not violations(run)
    *_, last = (step for step in run.steps if step.at_s <= shipped.duration_s)
    assert len(last.members) == shipped.expect.final_replicas
    assert all(made.at_s < last.at_s for made, _ in run.plans)
    assert all(hit.at_s < last.at_s for hit in run.faults.values())
