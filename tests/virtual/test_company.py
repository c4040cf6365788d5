"""A note of a shared outage names only hosts that did drop out."""

import pytest

from firstfault.records import Note, SitOut
from firstfault.recovery.laggards import SHARED
from firstfault.sim.checker.run import Run
from firstfault.sim.physical.physics import Physics
from firstfault.sim.virtual.coordinator import CoordinatorProcess
from firstfault.sim.virtual.run import run
from tests.virtual.behind import behind
from tests.virtual.scenes import fault, scene

JOB = {"tp": 1, "pp": 4, "dp": 3, "spares": 4, "hosts_per_rack": 4}
TIMING = {"step_s": 3.0, "collective_timeout_s": 600.0, "resync_s": 15.0}
AT_S = 13.0


def noted(*faults):
    scenario = scene(*faults, job=JOB, timing=TIMING, duration_s=AT_S + 25)
    made = [each.record for each in Run(scenario, run(scenario)).decisions]
    assert any(isinstance(each, SitOut) and each.upset for each in made)
    return [set(x.hosts) for x in made if isinstance(x, Note) and x.topic == SHARED]


def hear_late(monkeypatch, host, late_s):
    """From 2.5 s after the fault."""
    first_step_s = run(scene(job=JOB, timing=TIMING, duration_s=1)).zero_s
    receive = CoordinatorProcess.receive

    def late(process, sender, *message):
        into_s = process.machine.scheduler.now_s - first_step_s - AT_S - 2.5
        if sender == host and 0 <= into_s < late_s:
            return process.after(late_s - into_s, receive, process, sender, *message)
        return receive(process, sender, *message)

    monkeypatch.setattr(CoordinatorProcess, "receive", late)


@pytest.mark.parametrize("late_s", [1.0, 3.0])
@pytest.mark.parametrize("kind", ["host_crash", "nic_down"])
def test_a_neighbour_whose_heartbeats_are_only_late_did_not_drop_out(monkeypatch, kind, late_s):
    hear_late(monkeypatch, "h7", late_s)
    assert noted(fault(kind, "h5", at_s=AT_S)) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a rack that froze")
def test_nor_did_it_beside_a_host_whose_processes_froze(monkeypatch):
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)
    hear_late(monkeypatch, "h7", 3.0)
    assert noted(fault("host_freeze", "h5", at_s=AT_S, for_s=8)) == []


def test_nor_did_one_that_cannot_reach_a_host_that_died_elsewhere():
    elsewhere = fault("host_crash", "h2", id="elsewhere", at_s=AT_S + 2)
    assert noted(fault("host_crash", "h5", at_s=AT_S), elsewhere) == []


@pytest.mark.parametrize("pass_s", [0.0, 2.2, 6.0])
def test_a_dead_racks_note_leaves_out_the_hosts_that_cannot_reach_it(pass_s):
    with behind(pass_s, from_s=5.0):
        notes = noted(fault("switch_down", "rack1", at_s=AT_S))
    assert notes and all(each <= {"h4", "h5", "h6", "h7"} for each in notes)


@pytest.mark.parametrize("kind", ["host_crash", "nic_down"])
def test_a_neighbour_that_went_long_before_did_not_go_with_it(kind):
    """The two are next to each other in the job's list, and in different replicas."""
    earlier = fault(kind, "h3", id="earlier", at_s=1.0)
    assert noted(earlier, fault("host_crash", "h4", at_s=AT_S)) == []
