"""Ranks of a whole job die together, and their records take a while to read."""

import sys

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.attribution import bundle as bundles
from firstfault.attribution.rules import attribute, examine
from firstfault.coordinator.backlog import MAX_BATCH_BYTES, Backlog
from firstfault.coordinator.decider.investigation import Investigation
from firstfault.evidence.batch import Batch, seal
from firstfault.job.spec import Job
from firstfault.wire.messages import Heartbeat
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


@pytest.mark.parametrize("role", ["software", "hardware"])
def test_an_unlike_fault_takes_its_turn_with_the_crowd_that_fills_a_front(role):
    backlog = Backlog()
    for n in range(100):
        backlog.add(f"h{n}", fault(f"h{n}", role), pressing=True)
    backlog.add("odd", replace(fault("odd"), kinds={f"{role}/unlike": 1}), pressing=True)
    assert [host for host, _ in backlog.take(3).messages] == ["h0", "odd", "h1"]


def test_a_crowd_of_deaths_leaves_room_for_a_heartbeat_in_each_run():
    backlog = Backlog()
    for n in range(100):
        backlog.add(f"h{n}", fault(f"h{n}"), pressing=True)
        backlog.add(f"h{n}", Heartbeat(1, 0, 0, 0, (), True))
    for _ in range(3):
        kinds = [type(message) for _, message in backlog.take(8).messages]
        assert kinds == [Batch] * 7 + [Heartbeat]


class Crowded(Site):
    def __init__(self, **options):
        super().__init__(**options)
        self.records, chosen = [], self._decider.on_chosen
        self._decider.on_chosen = lambda value, now: (
            self.records.append(records.decode(value).record) or chosen(value, now)
        )

    def of(self, kind):
        return [each for each in self.records if isinstance(each, kind)]

    @property
    def rules(self):
        return [f.rule for each in self.state.incidents for f in each.verdict.findings]

    @property
    def scopes(self):
        return [plan.scope for plan in self.state.plans]


DEATHS = {
    "one error": lambda host: ("exception", ERROR),
    "a signal": lambda host: ("killed", "signal 9"),
    "their devices' errors": lambda host: ("device", ""),
    "words of their own": lambda host: ("exception", f"KeyError: {host}"),
}


@pytest.mark.parametrize("death", DEATHS)
def test_a_bundle_holds_no_more_records_as_the_job_grows_and_its_verdict_counts_them_all(death):
    counts = []
    for hosts in (300, 600):
        site = Crowded.training(hosts=hosts)
        for host in site.job.hosts:
            site.die(host, *DEATHS[death](host))
        site.wait(2)
        (ruling,) = site.of(records.Ruling)
        bundle = bundles.decode(ruling.bundle)
        assert (ruling.verdict.hosts, site.scopes) == ((), ["full"])
        assert f"{hosts} ranks on {hosts} hosts" in ruling.verdict.summary
        assert attribute(bundle) == ruling.verdict
        counts.append(len(bundle.events))
    assert counts[0] == counts[1]


@pytest.mark.parametrize("death", ["one error", "a signal"])
def test_a_third_of_a_large_job_is_restarted_whole_and_once_with_no_host_named(death):
    site = Crowded.training(hosts=600)
    for host in site.job.hosts[:200:2]:
        site.die(host, *DEATHS[death](host))
    site.wait(10)
    assert site.rules == ["shared_exception"]
    assert [plan.replicas for plan in site.state.plans] == [tuple(range(100))]


@pytest.mark.parametrize("hosts", [6, 200])
@pytest.mark.parametrize("odd", [0, -1])
def test_a_host_that_ran_out_of_memory_among_the_errors_is_named_before_the_restart(hosts, odd):
    site = Crowded.training(hosts=hosts)
    for host in site.job.hosts:
        site.die(
            host, *(("killed", "oom") if host == site.job.hosts[odd] else ("exception", ERROR))
        )
    site.wait(3)
    assert [x.verdict.hosts for x in site.state.incidents] == [(), (site.job.hosts[odd],)]
    assert site.scopes == ["full"]


def test_a_fatal_record_of_a_host_that_a_crowd_stands_for_is_named_at_once():
    site = Crowded.training(hosts=200)
    raises(site, *site.job.hosts[:150])
    site.wait(0.5)
    site.post("h149")
    site.wait(0.25)
    assert site.state.incidents[-1].verdict.hosts == ("h149",)


@pytest.mark.parametrize("hosts", [12, 200])
def test_an_unlike_error_whose_twins_have_all_died_does_not_hold_the_restart_up(hosts):
    site = Crowded.training(hosts=hosts)
    raises(site, *site.job.hosts[2:6])
    site.die("h0", "exception", "ValueError: other")
    site.wait(0.25)
    raises(site, *site.job.hosts[6:])
    site.wait(0.5)
    assert (site.rules, site.scopes) == (["shared_exception"], ["full"])


def test_a_restart_waits_for_a_rank_that_is_still_exiting_though_its_record_is_left_out():
    site = Crowded.training(hosts=200)
    raises(site, *site.job.hosts[:-1])
    event = site._scene.fault(199, "exception", signature=ERROR)
    (position,) = event.snapshot.positions
    shot = replace(event.snapshot, positions=(replace(position, exiting=True),))
    site._decider.on_batch(seal([replace(event, snapshot=shot)]), site._now())
    site.wait(1)
    assert "still exiting" in site.waiting_for and not site.scopes


def test_replicas_that_die_in_a_crowd_sit_out_together_once_it_is_over():
    site = Crowded.training(hosts=600)
    for first in range(0, 400, 40):
        raises(site, *site.job.hosts[first : first + 40])
        site.wait(0.2)
    site.wait(0.5)
    assert [len(each.replicas) for each in site.of(records.SitOut)] == [20, 180]
