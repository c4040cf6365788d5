"""A stall keeps its age while coordinators and agents restart, and an outage keeps its scope."""

import pytest

from firstfault.sim.physical.physics import Physics
from tests.virtual.scenes import fault, scene
from tests.virtual.test_innocents import answers
from tests.virtual.test_stall_clock import play


def in_turn(from_s):
    coordinators = (
        fault("coord_crash", f"c{n}", id=f"c{n}", at_s=from_s + 6 * n, for_s=1.0) for n in range(3)
    )
    agents = fault("reporter_crash", "h0", "h1", "h2", "spare0", "spare1", stand_in=False)
    return *coordinators, agents | {"at_s": from_s + 20, "for_s": 1.0}


def named_at_s(outcome, host):
    return next(each.at_s for each in outcome.verdicts if host in each.hosts)


@pytest.mark.parametrize("elastic", [True, False])
@pytest.mark.parametrize("kind", ["host_crash", "host_freeze", "gpu_hang", "nic_down", "path"])
def test_restarts_in_turn_do_not_put_off_the_naming(kind, elastic):
    stop = fault(*("path_blackhole", "h2") if kind == "path" else (kind,), "h3", at_s=5.0)
    outcome = play(stop, *in_turn(25.0), duration_s=110, elastic=elastic, spares=2)
    assert named_at_s(outcome, "h3") <= 5 + 60
    assert all(plan.at_s >= 5 + 49 for plan in outcome.plans)


@pytest.mark.parametrize("kind", ["coord_crash", "coord_stall"])
def test_a_silence_that_was_not_all_counted_does_not_make_its_waiter_a_suspect(kind, monkeypatch):
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)  # only its processes are frozen
    scenario = scene(
        fault("host_freeze", "h2", at_s=2.2),
        fault(kind, "all", at_s=5.0, for_s=5.0),
        job={"tp": 1, "pp": 2, "dp": 2, "ranks_per_host": 1},
        timing={"collective_timeout_s": 10.0},
        duration_s=20,
    )
    assert answers(scenario) == [("attributed", "h2")]


def test_a_dead_host_that_another_faults_plan_replaced_is_named_by_new_coordinators():
    faults = fault("host_crash", "h3", at_s=5.0), fault("gpu_fatal", "h2", at_s=8.0)
    restart = fault("coord_crash", "all", at_s=12.0, for_s=1.0)
    assert named_at_s(play(*faults, restart, duration_s=80, spares=2), "h3") <= 5 + 60


@pytest.mark.parametrize("dies_at_s", [4.0, 9.0])
def test_new_coordinators_name_a_host_that_left_only_if_it_was_not_heard_since(dies_at_s):
    faults = fault("gpu_fatal", "h2", at_s=5.0), fault("host_crash", "h3", at_s=dies_at_s)
    outcome = play(*faults, *in_turn(12.0)[:3], duration_s=85, spares=2)
    assert [each.hosts for each in outcome.verdicts] == [["h2"], ["h3"]][: 1 + (dies_at_s < 5)]


@pytest.mark.parametrize(("last_s", "plans"), [(75, 0), (200, 1)])
def test_the_last_port_to_return_from_a_whole_outage_gets_the_stall_limit_again(last_s, plans):
    rest = fault("nic_down", "h0..h4", "spare0", "spare1", at_s=5.0, for_s=55)
    last = fault("nic_down", "h5", id="last", at_s=5.0, for_s=last_s)
    outcome = play(rest, last, duration_s=125, dp=3, spares=2)
    assert [plan.at_s >= 5 + 55 + 50 for plan in outcome.plans] == [True] * plans


def test_a_spare_that_is_switched_off_is_not_named_though_all_coordinators_restart():
    faults = fault("gpu_fatal", "h2", at_s=5.0), fault("host_crash", "h3", at_s=9.0)
    restart = fault("coord_crash", "all", at_s=12.0, for_s=1.0)
    assert len(play(*faults, restart, duration_s=80, spares=2).verdicts) == 1


def test_nor_is_one_that_is_switched_off_just_as_they_do():
    faults = fault("gpu_fatal", "h2", at_s=5.0), fault("host_crash", "h3", at_s=9.0)
    restart = fault("coord_crash", "all", at_s=9.0, for_s=1.0)
    assert len(play(*faults, restart, duration_s=80, spares=2).verdicts) == 1
