"""One connection between sound twins is reset, and every rank of their group knows it at once."""

from itertools import pairwise

import pytest

from firstfault.sim.rank.twins import Twins
from tests.virtual.scenes import outcome_of, scene
from tests.virtual.test_innocents import REAL


@pytest.fixture
def outcome(monkeypatch):
    receive, failed = Twins._receive, set()

    def resetting(self, group, key, twins):
        rank, twins = self._process.sender.rank, tuple(twins)
        if twins and self._driver.decided >= 20 and rank not in failed:
            failed.add(rank)
            yield from self._fail(group, twins[0])
        return (yield from receive(self, group, key, twins))

    monkeypatch.setattr(Twins, "_receive", resetting)
    job, timing = {"tp": 1, "pp": 1, "dp": 3, "ranks_per_host": 1}, REAL | {"step_s": 1.0}
    found = outcome_of(scene(job=job, timing=timing, duration_s=100))
    if len(failed) < 3:
        raise RuntimeError("no link was reset")
    return found


def test_the_job_trains_on_and_no_host_is_named(outcome):
    assert outcome.steps_at_s[-1] > 95 and outcome.final.state_ok
    assert not outcome.plans and not any(each.hosts for each in outcome.verdicts)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_its_group_forms_again_well_before_the_stall_limit(outcome):
    assert max(later - earlier for earlier, later in pairwise(outcome.steps_at_s)) < 15
