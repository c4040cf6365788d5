"""A slow link makes the traffic that crosses it longer, and changes nothing else."""

from itertools import pairwise
from statistics import median

import pytest

from firstfault.config.loading import validate
from firstfault.sim.rank.costs import SUM_S
from firstfault.sim.scenario import Scenario
from tests.virtual.scenes import outcome_of


def slowed(target, **job):
    fault = {"kind": "slow_link", "target": [target], "at_s": 25.0, "for_s": 40.0}
    tables = {
        "duration_s": 105, "job": {"tp": 1, "pp": 1, "dp": 4, "coordinators": 1} | job,
        "timing": {"step_s": 10.0, "collective_timeout_s": 600.0}, "fault": [fault],
    }  # fmt: skip
    return outcome_of(validate(tables, Scenario))


@pytest.mark.parametrize(
    ("target", "job", "later_s"),
    [
        ("h1", {}, 3 * SUM_S),
        ("rack0", {"hosts_per_rack": 2}, 3 * SUM_S),
        ("rack0", {"hosts_per_rack": 4}, 0.0),  # nothing leaves the rack
        ("spare0", {}, 0.0),
    ],
)
def test_steps_are_longer_only_while_their_sum_crosses_it(target, job, later_s):
    outcome = slowed(target, **job)
    steps_s = [after - before for before, after in pairwise(outcome.steps_at_s)]
    assert median(steps_s[2:5]) - steps_s[0] == pytest.approx(later_s, abs=0.01)
    assert steps_s[-1] == pytest.approx(steps_s[0], abs=0.01)
    assert (outcome.violations, outcome.verdicts, outcome.final.state_ok) == ([], [], True)


@pytest.mark.xfail(strict=True, reason="nothing times operations against their twins'")
def test_the_host_behind_a_slow_port_is_named():
    assert [verdict.hosts for verdict in slowed("h1").verdicts] == [["h1"]]
