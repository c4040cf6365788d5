"""One connection between sound twins is reset, and every rank of their group knows it at once."""

from collections import Counter
from itertools import pairwise

import pytest

from firstfault.sim.rank.twins import Twins
from tests.virtual.scenes import outcome_of, scene
from tests.virtual.test_innocents import REAL


def after_resets(monkeypatch, times):
    receive, failed = Twins._receive, Counter()

    def resetting(self, group, key, twins):
        rank, twins = self._process.sender.rank, tuple(twins)
        if twins and self._driver.decided >= 20 and failed[rank] < times:
            failed[rank] += 1
            yield from self._fail(group, twins[0])
        return (yield from receive(self, group, key, twins))

    monkeypatch.setattr(Twins, "_receive", resetting)
    job, timing = {"tp": 1, "pp": 1, "dp": 3, "ranks_per_host": 1}, REAL | {"step_s": 1.0}
    found = outcome_of(scene(job=job, timing=timing, duration_s=100))
    if len(failed) < 3:
        raise RuntimeError("no link was reset")
    return found


@pytest.fixture
def outcome(monkeypatch):
    return after_resets(monkeypatch, 1)


def test_the_job_trains_on_and_no_host_is_named(outcome):
    assert outcome.steps_at_s[-1] > 95 and outcome.final.state_ok
    assert not outcome.plans and not any(each.hosts for each in outcome.verdicts)


def test_its_group_forms_again_well_before_the_stall_limit(outcome):
    assert max(later - earlier for earlier, later in pairwise(outcome.steps_at_s)) < 5


def test_a_group_that_fails_again_in_that_step_still_gets_its_try_at_the_stall_limit(monkeypatch):
    outcome = after_resets(monkeypatch, 2)
    assert outcome.steps_at_s[-1] > 95 and not outcome.plans and not outcome.verdicts
