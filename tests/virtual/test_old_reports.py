"""One host is read seconds after its neighbours, just as a long wait of theirs ends."""

import pytest

from firstfault.sim.virtual.coordinator import CoordinatorProcess
from tests.virtual.scenes import fault, outcome_of, scene

TIMING = {"step_s": 10.0, "collective_timeout_s": 600.0, "resync_s": 15.0}


def read_late(monkeypatch, host, late_s):
    """It falls behind gradually, so that it never seems silent."""
    receive = CoordinatorProcess.receive

    def late(process, sender, *message):
        if sender != host:
            return receive(process, sender, *message)
        by_s = min(late_s, process.machine.scheduler.now_s / 5)
        return process.after(by_s, receive, process, sender, *message)

    monkeypatch.setattr(CoordinatorProcess, "receive", late)


def named(*faults, **tables):
    scenario = scene(*faults, job={"tp": 1, "pp": 3, "dp": 2}, timing=TIMING, **tables)
    return [each.hosts for each in outcome_of(scenario).verdicts if each.hosts]


@pytest.mark.parametrize("host", ["h4", "h5"])
@pytest.mark.parametrize("at_s", [13.0, 17.0])
def test_a_waiter_is_not_named_on_a_report_from_before_its_peer_went_on(monkeypatch, host, at_s):
    read_late(monkeypatch, host, 15.0)
    assert named(fault("storage_wait", "h3", at_s=at_s, for_s=60), duration_s=100) == []


def test_one_whose_gpu_died_as_it_waited_still_is(monkeypatch):
    read_late(monkeypatch, "h4", 15.0)
    dies = fault("gpu_fatal", "h4", at_s=30.0, report_delay_s=300)
    assert named(fault("storage_wait", "h3", at_s=13.0, for_s=60), dies, duration_s=110) == [["h4"]]
