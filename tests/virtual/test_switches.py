"""Twelve hosts in six racks and three pods. A replica is one rack."""

import pytest

from tests.virtual.scenes import fault, outcome_of, scene

JOB = {"tp": 1, "pp": 2, "dp": 6, "hosts_per_rack": 2, "racks_per_pod": 2, "spares": 6}


def named(*faults, job=(), **tables):
    outcome = outcome_of(scene(*faults, job=JOB | dict(job), **tables))
    assert outcome.violations == []
    return [(each.switches, each.hosts) for each in outcome.verdicts], outcome


@pytest.mark.parametrize("job", [{}, {"elastic": False}, {"standby": 1}])
@pytest.mark.parametrize(("switch", "hosts"), [("rack2", "45"), ("pod1", "4567")])
def test_a_switch_is_named_and_its_hosts_return_unblamed(job, switch, hosts):
    down = fault("switch_down", switch, for_s=8)
    verdicts, outcome = named(down, job=job, duration_s=60)
    assert verdicts == [([switch], [f"h{each}" for each in hosts])]
    assert outcome.verdicts[0].fault_at_s is None and outcome.final.aside == []


def test_so_is_one_that_only_its_hosts_ports_show():
    assert named(fault("nic_down", "h4", "h5"))[0] == [(["rack2"], ["h4", "h5"])]


def test_so_is_a_rack_of_spares_that_the_job_has_taken():
    down = fault("switch_down", "rack6", on="recovered", of="gpu_fatal")
    verdicts, _ = named(fault("gpu_fatal", "h0"), down, duration_s=20)
    assert verdicts[1:] == [(["rack6"], ["spare0", "spare1"])]


def test_none_is_named_while_an_idle_spare_under_it_answers():
    dead = fault("host_crash", "spare0", "spare1", on="recovered", of="gpu_fatal")
    verdicts, _ = named(fault("gpu_fatal", "h0"), dead, job={"hosts_per_rack": 3}, duration_s=20)
    assert verdicts[1:] == [([], ["spare0", "spare1"])]


def test_nor_if_that_spare_was_added_later():
    dead = fault("host_crash", "spare0", "spare1", on="recovered", of="gpu_fatal")
    job = {"hosts_per_rack": 3, "spares": 2, "spare_arrivals": [{"at_s": 1.5, "count": 1}]}
    verdicts, _ = named(fault("gpu_fatal", "h0"), dead, job=job, duration_s=20)
    assert verdicts[1:] == [([], ["spare0", "spare1"])]


def test_nor_for_hosts_of_two_racks():
    assert named(fault("host_crash", "h5", "h6"))[0] == [([], ["h5", "h6"])]


def test_nor_for_a_replica_that_hangs():
    assert not any(switches for switches, _ in named(fault("gpu_hang", "h4", "h5"))[0])


@pytest.mark.parametrize(("kind", "at_s"), [("host_crash", 3.0), ("nic_down", 1.0)])
def test_a_host_that_is_lost_elsewhere_has_its_own_verdict(kind, at_s):
    faults = fault("switch_down", "rack2"), fault(kind, "h9", at_s=at_s)
    verdicts, _ = named(*faults, timing={"collective_timeout_s": 8.0}, duration_s=15)
    assert sorted(verdicts) == [([], ["h9"]), (["rack2"], ["h4", "h5"])]


@pytest.mark.parametrize("kind", ["host_crash", "nic_down"])
def test_but_one_that_leaves_just_as_the_rack_does_shows_a_wider_cause(kind):
    verdicts, _ = named(fault(kind, "h4", "h5", "h9"), timing={"collective_timeout_s": 8.0})
    assert verdicts == [([], ["h4", "h5", "h9"])]
