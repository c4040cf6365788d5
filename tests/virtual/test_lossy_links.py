"""Under an unchanged script, a link that keeps losing packets shows in the job's connections."""

import pytest

from tests.virtual.scenes import fault, outcome_of, scene
from tests.virtual.test_innocents import REAL

JOB = {"tp": 1, "pp": 1, "dp": 3, "elastic": False}


def outcome_after(faults, duration_s=26):
    timing = REAL | {"step_s": 0.5}
    return outcome_of(scene(*faults, job=JOB, timing=timing, duration_s=duration_s))


def drops(times_s, peers=("h0", "h2"), for_s=2.0):
    return [
        fault("path_blackhole", "h1", peer, id=f"{peer}-{at_s}", at_s=at_s, for_s=for_s)
        for at_s in times_s
        for peer in peers
    ]


@pytest.mark.parametrize(
    "faults",
    [drops(range(1, 24, 3)), drops(range(1, 24, 6), ["h0"]) + drops(range(4, 24, 6), ["h2"])],
    ids=["together", "in turn"],
)
def test_a_link_that_keeps_failing_under_an_unchanged_script_is_named(faults):
    outcome = outcome_after(faults)
    named = [(each.outcome, *each.hosts) for each in outcome.verdicts]
    assert named == [("attributed", "h1")]
    assert not outcome.plans
    # The checker sees only brief dead paths, and is not told that they are all h1's link.
    assert outcome.violations == ["blame: verdict 1 blames h1, which had no fault"]


@pytest.mark.parametrize(
    "faults",
    [
        drops([1, 4, 7]),
        drops([1], for_s=20.0),
        drops(range(1, 24, 3), peers=["h0"]),
        [
            fault("nic_down", "h0", "h2", id=f"{at_s}", at_s=at_s, for_s=2.0)
            for at_s in range(1, 24, 3)
        ],
    ],
    ids=["three times", "one long cut", "one path", "both of its peers' ports"],
)
def test_nobody_is_named_for_less(faults):
    assert outcome_after(faults).verdicts == []
