"""One host is read seconds after its neighbours, just as a long wait of theirs ends."""

import pytest

from firstfault.attribution import overlap
from firstfault.sim.virtual.coordinator import CoordinatorProcess
from firstfault.sim.virtual.rank import RankProcess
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


def finish_apart(monkeypatch, late_s):
    """Once a rank's wait for storage ends, the other ranks of its host get their messages late."""
    suffer, receive, mended = RankProcess.suffer, RankProcess.receive, []

    def noting(process, act, next_step):
        mended.extend([process] * (act.do == "rank_heal"))
        suffer(process, act, next_step)

    def late(process, message, now):
        if not any(each is not process and each.machine is process.machine for each in mended):
            return receive(process, message, now)
        return process.after(late_s, lambda: receive(process, message, process.machine.now()))

    monkeypatch.setattr(RankProcess, "suffer", noting)
    monkeypatch.setattr(RankProcess, "receive", late)


@pytest.mark.parametrize("is_planted", [False, True])
def test_the_checker_objects_if_a_storage_waits_own_host_is_called_stuck_as_it_ends(
    monkeypatch, is_planted
):
    """The wait is in a step's last pass, so one report has its rank ready, and the rest waiting."""
    finish_apart(monkeypatch, 1.5)
    if is_planted:
        monkeypatch.setattr(overlap, "stayed_as_peers_finished", lambda *_: True)
    waits = fault("storage_wait", "h0", at_s=18.2, for_s=60)
    job = {"tp": 4, "pp": 1, "dp": 2, "ranks_per_host": 4}
    outcome = outcome_of(scene(waits, job=job, timing=TIMING, duration_s=90))
    assert [each.hosts for each in outcome.verdicts if each.hosts] == [["h0"]] * is_planted
    assert outcome.violations == ["blame: verdict 2 blames h0, which had no fault"] * is_planted
