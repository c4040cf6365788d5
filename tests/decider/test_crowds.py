"""Ranks of a whole job die together, and their records take a while to read."""

import sys

import pytest
from msgspec.structs import replace

from firstfault.attribution.rules import examine
from firstfault.coordinator.backlog import MAX_BATCH_BYTES, Backlog
from firstfault.coordinator.decider.investigation import Investigation
from firstfault.job.spec import Job
from tests.attribution.scene import Scene
from tests.decider.site import Site
from tests.store.batches import batch

ERROR = "KeyError: shard"


def raises(site, *hosts):
    for host in hosts:
        site.die(host, "exception", ERROR)


def has_read_faults(site):
    site._decider.has_read_faults_to(site._now_s, site._now())


def test_a_death_is_not_called_alone_while_other_deaths_wait_to_be_read():
    site = Site.training()
    has_read_faults(site)
    site.die("h0")
    site.wait(10)
    assert not site.state.incidents
    for host in site.job.hosts[1:]:
        site.die(host)
    has_read_faults(site)
    site.wait(3)
    assert [each.verdict.findings[0].rule for each in site.state.incidents] == ["shared_exception"]
    assert [plan.scope for plan in site.state.plans] == ["full"]


@pytest.mark.parametrize(("is_fatal", "looks"), [(False, False), (True, True)])
def test_slow_rules_rest_until_the_deaths_are_read_but_not_for_a_fatal_record(
    monkeypatch, is_fatal, looks
):
    site, looked, look = Site.training(), [], Investigation.look
    has_read_faults(site)
    raises(site, "h0")
    site.wait(0.5)
    site._decider._rests.doing = "rules"
    site._decider.rest(10.0, site._now())
    monkeypatch.setattr(Investigation, "look", lambda *a: looked.append(a) or look(*a))
    site.post("h5") if is_fatal else raises(site, "h1")
    site.wait(0.5)
    assert bool(looked) == looks
    looked.clear()
    has_read_faults(site)
    site.wait(0.5)
    assert looked


def test_no_replica_is_restarted_alone_while_word_of_the_others_waits_to_be_read(monkeypatch):
    site = Site.training(pp=1)
    raises(site, "h0", "h1", "h2", "h3")
    monkeypatch.setattr(site._decider, "has_read_to", lambda at_s: None)
    site.wait(10)
    assert site.state.incidents and not site.state.plans


def crowd(replicas, dead, **position):
    scene = Scene()
    hosts = tuple(f"h{n}" for n in range(2 * replicas))
    scene.job = Job(pp=2, dp=replicas, ranks_per_host=1, hosts=hosts, timing=scene.job.timing)
    for rank in range(dead):
        scene.fault(rank, "exception", signature=ERROR, **position)
    return scene


def calls_of_one_look(replicas):
    """Its deaths are as yet too few, and too unlike, to be the job's."""
    scene, calls = crowd(replicas, replicas // 2), []
    scene.events = [replace(e, fault=replace(e.fault, signature=e.host)) for e in scene.events]
    bundle = scene.bundle(ended_s={event.host: 0.1 for event in scene.events})
    sys.setprofile(lambda *_: calls.append(None))
    try:
        examine(bundle)
    finally:
        sys.setprofile(None)
    return len(calls)


def test_a_look_at_four_times_the_deaths_is_about_four_times_the_work():
    assert calls_of_one_look(512) < 5 * calls_of_one_look(128)


@pytest.mark.parametrize(("dead", "named"), [(1, ("h0",)), (4, ()), (8, ())])
def test_one_error_on_several_hosts_names_none_of_them_though_most_twins_got_past(dead, named):
    scene = crowd(12, dead)
    for rank in range(dead, 24):
        scene.report(rank, still_s=0.1, step=9)
    assert scene.verdict().hosts == named


def fault(host, role="software", **more):
    return batch(host=host, lane="urgent", role=role, **more)


def test_a_front_keeps_one_copy_of_a_fault_and_says_when_all_have_been_passed_on():
    backlog = Backlog()
    backlog.has_read_to(5.0)
    for host in ("h0", "h1", "h0", "h0"):
        backlog.add(host, fault(host), pressing=True)
    runs = [backlog.take(1) for _ in range(2)]
    assert [(run.messages[0][0], run.faults_to_s) for run in runs] == [("h0", 0.0), ("h1", 5.0)]
    assert not backlog and backlog.add("h0", fault("h0"), pressing=True)


def test_a_record_of_hardware_passes_the_deaths_that_fill_a_front():
    backlog, large = Backlog(), replace(fault("h0"), payload=bytes(MAX_BATCH_BYTES))
    assert backlog.add("h0", large, pressing=True)
    assert not backlog.add("h1", fault("h1"), pressing=True)
    assert backlog.add("h2", fault("h2", "hardware"), pressing=True)
    assert [host for host, _ in backlog.take(2).messages] == ["h2", "h0"]
