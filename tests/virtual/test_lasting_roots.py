"""Only a root that has lasted is paged, sanctioned or a precedent, and all must be over."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.sim.checker.checks import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.virtual.run import run
from tests.open_bugs import open_bug
from tests.policy import real_timings
from tests.recovery.test_planner import Cluster, verdict
from tests.virtual.scenes import fault, scene

TIMING = real_timings.TIMING | {"step_s": 4.0, "resync_s": 8.0}
LONE = {"tp": 1, "pp": 1, "dp": 3}  # each replica is one host
AT_S = 13.3


def play(*faults, for_s, job=LONE):
    return real_timings.play(*faults, job=job, timing=TIMING, duration_s=AT_S + for_s)


def ledger(*faults, for_s, job=LONE):
    scenario = scene(*faults, job=job, timing=TIMING, duration_s=AT_S + for_s)
    return Run(scenario, run(scenario))


def shrink(at_s):
    return {"kind": "resize", "replicas": 2, "at_s": at_s}


def test_a_hang_that_a_record_explains_is_no_precedent():
    first = fault("gpu_hang", "h1", at_s=AT_S), fault("gpu_fatal", "h1", at_s=AT_S + 16)
    made = ledger(*first, fault("gpu_hang", "spare0", id="later", at_s=AT_S + 44), for_s=60)
    assert [each.verdict.hosts for each in made.judgements] == [("h1",), ("h1",), ("spare0",)]


@pytest.mark.parametrize("kind", ["gpu_hang", "host_freeze"])
def test_a_short_stop_that_another_plan_overtakes_is_not_paged(kind):
    stop = fault(kind, "h3", at_s=AT_S, for_s=25, hides=True)
    crash = fault("rank_crash", "h2", at_s=AT_S + 18)
    job = play(stop, crash, job=LONE | {"pp": 2}, for_s=70)
    assert (job.answers[0], job.paged) == (("attributed", "h3"), [("attributed", "h2")])


@pytest.mark.parametrize(("lasts", "standing"), [(False, "suspect"), (True, "quarantined")])
def test_only_a_root_that_has_lasted_is_a_second_origin(lasts, standing):
    cluster, hang = Cluster(spares=4), verdict("h3", trouble="stuck")
    cluster.fail(verdict("h3", trouble="absent"))
    cluster.heal()
    cluster.apply(records.Return(("h3",)))
    cluster.apply(records.Replan(swap_in_h3(cluster)))
    cluster.heal()
    cluster.apply(records.Ruling(replace(hang, provisional=True), b"", held="it may resume"))
    if lasts:
        cluster.apply(records.Lasted((2,), hosts=("h3",)))
    neighbour = cluster.state.view.holder(cluster.state.job, 2)
    cluster.fail(verdict(neighbour), suspected={"h3"})
    assert cluster.state.aside["h3"].standing == standing


def swap_in_h3(cluster):
    epoch = cluster.state.view.epoch + 1
    return records.Plan(
        epoch=epoch, scope="partial", trigger="refill", reason="", replicas=(1,), moves={3: "h3"}
    )


def test_a_dead_host_that_a_shrink_overtakes_gets_one_incident_and_its_page_at_the_limit():
    made = ledger(fault("host_crash", "h2", at_s=AT_S), shrink(AT_S + 10), for_s=70)
    (incident,) = made.state.incidents
    (at_s,) = (each.at_s for each in made.decisions if isinstance(each.record, records.Lasted))
    assert AT_S + 50 <= at_s <= AT_S + 56
    assert (incident.early, incident.retired, made.state.aside["h2"].standing) == (
        False, True, "absent",
    )  # fmt: skip


def test_a_slow_host_that_a_shrink_retires_is_tested():
    slow = fault("straggler", "h2", at_s=AT_S, factor=3.0)
    made = ledger(slow, shrink(AT_S + 150), job=LONE | {"spares": 0}, for_s=200)
    (incident,) = made.state.incidents
    assert made.state.hosts.diagnoses.latest["h2"].wanted["h2"].incident == incident.number


def test_a_dead_host_is_replaced_though_its_kernel_comes_back_with_no_agent():
    gone = fault("host_freeze", "h1", at_s=AT_S, for_s=20)
    agent = fault("reporter_crash", "h1", at_s=AT_S + 1, for_s=500, stand_in=False)
    made = ledger(gone, agent, for_s=70)
    ((decision, plan),) = made.plans
    assert AT_S + 50 <= decision.at_s <= AT_S + 60 and plan.replicas == (1,)


def test_past_the_stall_limit_a_plan_is_said_to_wait_for_what_it_does():
    job = play(fault("host_crash", "h1", at_s=AT_S), job=LONE | {"spares": 0}, for_s=60)
    (incident,) = job.state.held()
    assert incident.held == "the job may resume until its own time-out"


def test_hosts_that_share_a_verdict_share_its_plan():
    deaths = fault("nic_down", "h0", at_s=AT_S), fault("host_crash", "h1", at_s=AT_S + 1.5)
    job = play(*deaths, job=LONE | {"dp": 5, "spares": 3}, for_s=58)
    assert (len(job.answers), job.plans) == (1, [("partial", 0, 1)])


def test_they_share_their_incident_when_spares_are_short():
    deaths = fault("nic_down", "h0", at_s=AT_S), fault("host_crash", "h1", at_s=AT_S + 1.5)
    assert len(play(*deaths, job=LONE | {"dp": 5, "spares": 1}, for_s=58).paged) == 1


@pytest.mark.parametrize(("pp", "spares"), [(1, 1), (2, 4)])
def test_roots_that_reach_the_limit_one_by_one_get_their_plans_under_one_verdict(pp, spares):
    hosts = [f"h{n * pp}" for n in range(4)]
    deaths = [fault("nic_down", host, id=host, at_s=AT_S + 0.4 * n) for n, host in enumerate(hosts)]
    made = ledger(*deaths, job=LONE | {"dp": 9, "pp": pp, "spares": spares}, for_s=95)
    (incident,) = made.state.incidents
    assert made.plans[0][1].closings[0].rest and violations(made) == []
    if spares >= len(hosts):
        assert sorted(made.state.aside) == hosts and incident.has_recovered
    else:
        assert incident.rest.hosts == tuple(hosts[1:]) and not incident.has_recovered


@pytest.mark.parametrize(("after_s", "spares"), [(20, 5), (58, 1)])
def test_a_fatal_record_on_one_root_has_no_other_named_again(after_s, spares):
    deaths = [fault("nic_down", host, id=host, at_s=AT_S) for host in ("h0", "h1", "h2")]
    record = fault("gpu_fatal", "h1", at_s=AT_S + after_s)
    made = ledger(*deaths, record, job=LONE | {"dp": 9, "spares": spares}, for_s=80)
    assert [each.verdict.hosts for each in made.judgements] == [("h0", "h1", "h2"), ("h1",)]
    assert violations(made) == []
    assert all(each.has_recovered for each in made.state.incidents) == (spares > 2)


@open_bug("the record puts their switch in doubt, and only a new verdict can say so")
def test_nor_are_those_under_a_switch_that_was_named():
    deaths = [fault("nic_down", host, id=host, at_s=AT_S) for host in ("h0", "h1", "h2")]
    record = fault("gpu_fatal", "h1", at_s=AT_S + 20)
    made = ledger(*deaths, record, job=LONE | {"dp": 9, "hosts_per_rack": 3}, for_s=30)
    assert [each.verdict.hosts for each in made.judgements] == [("h0", "h1", "h2"), ("h1",)]


def test_the_incident_is_over_if_the_rest_of_its_roots_come_back():
    first = fault("nic_down", "h0", at_s=AT_S)
    brief = fault("nic_down", "h1", id="brief", at_s=AT_S + 0.6, for_s=65)
    made = ledger(first, brief, job=LONE | {"dp": 5, "spares": 1}, for_s=110)
    (incident,) = made.state.incidents
    assert incident.has_recovered and list(made.state.aside) == ["h0"] and violations(made) == []


def test_an_incident_is_not_over_while_one_of_its_roots_is_out():
    cluster = Cluster(spares=2)
    both = replace(verdict("h1", "h3", trouble="absent"), provisional=True)
    cluster.apply(records.SitOut((0, 1), "they are silent"))
    cluster.apply(records.Ruling(both, b"", held="they may resume"))
    cluster.apply(
        records.Replan(cluster.planner({1: verdict("h1", trouble="absent")}).for_failure())
    )
    for replica, is_over in ((0, False), (1, True)):
        cluster.apply(records.Admit((replica,)))
        cluster.apply(records.Healed((replica,)))
        assert cluster.state.incidents[0].has_recovered == is_over
