"""Which hosts get a place, and which ranks they may start there."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider.core import Refused
from firstfault.job.view import Checkpoint
from firstfault.observe.supply import Supply
from firstfault.recovery.planner import Planner
from tests.decider.site import Site
from tests.recovery.test_any_order import finding, verdict_of


def test_a_host_that_lost_its_disk_may_not_start_a_replica_that_sits_out():
    site = Site.training()
    site.choose(records.SitOut((1,), "it is silent"))
    site.lose_agent("h2")
    site.wait(1)
    site._decider._dispatcher._ran.clear()  # as in a coordinator that never heard that host
    assert 1 not in site.first_orders("h2").unproven


def test_a_host_that_lost_its_disk_may_not_start_again_a_rank_that_was_still_loading():
    site = Site(unheard=["h5"], spares=0, join_timeout_s=1, elastic=False)
    site.wait(5)
    assert site.first_orders("h2").unproven == (0, 2)
    assert site.first_orders("h5").unproven == (0, 1, 2)


def test_a_fatal_record_of_a_host_that_the_job_does_not_list_keeps_it_out_of_the_next():
    site = Site.training()
    site.post("x0")
    site.wait(1)
    site.stop()
    site.start(hosts=("x0", *site.job.hosts[1:]))
    assert site.state.running and "x0" not in site.state.places


def test_a_fatal_record_of_a_removed_spare_still_stands_once_it_is_added():
    site = Site.training()
    site.ask(records.RemoveSpares(("spare0",)))
    site.post("spare0")
    site.wait(1)
    site.ask(records.AddSpares(("spare0",)))
    assert site.state.pool() == ["spare1"] and not site.state.incidents


def test_a_removed_host_gets_no_place_in_the_next_job():
    site = Site.training(spares=3)
    site.operator("evict", "h1")
    site.operator("release", "h1")
    site.ask(records.RemoveSpares(("h1", "spare1")))
    site.stop()
    site.start()
    assert site.state.running and site.state.known.keys().isdisjoint({"h1", "spare1"})
    assert site.state.view.moved == {1: "spare0"}


def test_a_held_verdict_does_not_hide_a_later_fatal_record_of_its_host():
    site = Site.training(elastic=False, spares=0, max_full_restarts=0)
    site.die("h1")
    site.wait(3)
    site.post("h1")
    site.wait(1)
    assert [each.verdict.findings[0].trouble for each in site.state.held()] == ["crashed", "broken"]
    site.operator("resume")
    assert site.state.view.epoch == 0


def test_a_record_that_comes_after_a_release_is_not_hidden_by_the_one_before_it():
    site = Site.training(elastic=False, spares=0)
    site.post("h1")
    site.wait(1)
    site.operator("pause")
    site.operator("release", "h1")
    site.post("h1")
    site.wait(5)
    site.operator("resume")
    assert (len(site.state.incidents), site.state.view.epoch) == (2, 0)


def test_an_automatic_release_voids_no_record_that_comes_late():
    site = Site.training()
    before = site.state.slot
    site.choose(records.Release(("spare0",), automatic=True))
    site.post("spare0", slot=before)
    site.wait(1)
    assert site.state.aside["spare0"].standing == "quarantined"


@pytest.mark.parametrize("released", [False, True])
def test_a_record_of_an_observed_job_counts_once_and_stands_until_a_release(released):
    site = Site.training(observe_only=True)
    site.post("h0")
    site.wait(1)
    site.stop()
    assert not site.state.aside
    if released:
        site.ask(records.Release(("h0",)))
    site.start()
    site.wait(2)
    assert (len(site.state.incidents), "h0" in site.state.places) == (1, released)


def test_a_listed_host_that_fails_its_health_check_gets_no_place():
    site = Site.training()
    site.stop()
    site.sick.add("h1")
    site.wait(1)
    site.start()
    assert site.state.view.moved == {1: "spare0"} and not site.state.plans


def test_a_job_starts_again_without_a_host_whose_check_fails_after_it_has_begun():
    site = Site()
    site.wait(4)
    site.sick.add("h1")
    site.wait(2)
    assert [plan.moves for plan in site.state.plans] == [{1: "spare0"}]


@pytest.mark.parametrize("trouble", ["sick", "unheard"])
def test_a_full_restart_moves_no_unsound_host_of_a_parked_replica_into_a_place(trouble):
    site = Site.training(spares=0)
    site.break_gpu("h0", "h2")
    for host in ("h1", "h3", "h5"):
        site.sick.add(host) if trouble == "sick" else site.lose_agent(host)
    site.wait(2)
    site.break_gpu("h4")
    assert len(site.state.plans) == 1 and site.state.held()


def test_a_parked_replica_is_not_refilled_onto_its_own_host_that_fails_its_check():
    site = Site.training(spares=0)
    site.break_gpu("h0")
    site.sick.add("h1")
    site._hosts.append("new")
    site.ask(records.AddSpares(("new",)))
    assert site.state.view.parked == (0,)


def test_the_first_job_begins_without_a_host_whose_agent_never_appears():
    site = Site(unheard=["h1"], join_timeout_s=3)
    site.wait(5)
    assert site.state.view.moved == {1: "spare0"} and not site.state.plans


def test_a_later_job_waits_only_so_long_for_an_agent():
    site = Site.training(join_timeout_s=4)
    site.stop()
    site.lose_agent("h1")
    site.start()
    assert not site.state.plans
    site.wait(3)
    assert [plan.moves for plan in site.state.plans] == [{1: "spare0"}]


def test_a_full_restart_parks_the_replica_of_a_host_that_would_start_no_rank():
    site = Site.training(spares=0)
    site.lose_agent("h2")
    site.wait(2)
    site.operator("restart")
    assert site.state.view.parked == (1,) and not site.state.aside


def test_evicting_a_spare_carries_out_no_plan_that_is_paused():
    site = Site.training(elastic=False)
    site.operator("pause")
    site.die("h1")
    site.wait(3)
    site.operator("evict", "spare1")
    assert (list(site.state.aside), site.state.view.epoch) == (["spare1"], 0)


def test_evicting_a_holder_under_a_pause_restarts_only_its_own_replica():
    site = Site.training()
    site.operator("pause")
    site.break_gpu("h0")
    site.operator("evict", "h5")
    assert [plan.replicas for plan in site.state.plans] == [(2,)]


def test_resume_allows_one_eviction_from_a_job_that_is_allowed_no_restart():
    site = Site.training(elastic=False, max_full_restarts=0)
    with pytest.raises(Refused, match="firstfault resume"):
        site.ask(records.Evict(("h1",)))
    site.operator("resume")
    site.ask(records.Evict(("h1",)))
    assert "h1" not in site.state.places
    with pytest.raises(Refused):
        site.ask(records.Evict(("h2",)))


def test_many_spent_faults_of_a_host_do_not_keep_its_latest_out():
    site = Site.training()
    site.post("h0")
    site.wait(1)
    site.operator("release", "h0")
    for _ in range(70):  # as a coordinator reads them again at its start
        site.post("h0", slot=1)
    site.post("h0")
    site.wait(1)
    assert len(site.state.incidents) == 2


def test_a_restart_from_a_checkpoint_waits_only_so_long_for_an_agent():
    site = Site.training(join_timeout_s=4)
    site.choose(records.Checkpointed(Checkpoint(0, 5)))
    site.lose_agent("h1")
    site.steps = dict.fromkeys(range(3), 5)  # ranks that have loaded report the checkpoint's step
    site.operator("restart")
    site.wait(4)
    assert [plan.moves for plan in site.state.plans] == [{}, {1: "spare0"}]


def test_a_spare_that_fails_its_check_as_it_gets_a_place_is_replaced_at_once():
    site = Site.training(spares=3, pp=1)
    site.die("h2")
    while not site.state.plans:
        site.wait(0.1)
    site.sick.add("spare0")
    site.wait(1)
    assert [plan.moves for plan in site.state.plans] == [{2: "spare0"}, {2: "spare1"}]


def test_a_start_that_is_short_of_spares_names_the_ready_ones_that_it_does_not_list():
    site = Site.training(elastic=False, spares=1)
    site.stop()
    site.post("h1")
    site.wait(1)
    with pytest.raises(Refused, match="add spare0, which is ready, to the job's `spares`"):
        site.start(spares=())


def test_an_operators_spares_outlast_a_jobs_file_until_they_are_removed_or_made_its_hosts():
    site = Site.training(spares=1)
    site.ask(records.AddSpares(("a", "b", "c")))
    site.choose(records.AddSpares(("volunteer",)))
    site.stop()
    assert site.state.with_added_spares(site.job).spares == ("spare0", "a", "b", "c")
    site.ask(records.RemoveSpares(("a",)))
    site.choose(records.Begin(replace(site.job, hosts=("b", *site.job.hosts[1:]))))
    assert site.state.with_added_spares(site.job).spares == ("spare0", "c")


@pytest.mark.parametrize("observe_only", [False, True])
def test_a_record_before_the_first_job_begins_is_taken_under_that_jobs_policy(observe_only):
    site = Site(unheard=["h1"], observe_only=observe_only)
    site.wait(4)
    site.post("spare0")
    site.wait(1)
    assert not site.state.begun and site.state.standings.has("spare0", "record")
    assert ("spare0" in site.state.aside) != observe_only


def test_an_unchanged_script_starts_again_without_a_dead_host_though_a_verdict_names_it():
    site = Site.training(elastic=False, max_full_restarts=0, join_timeout_s=10.0)
    site.stop()
    site.lose_agent("h1")
    site.start()
    site.choose(records.Ruling(verdict_of(finding("h1", "absent")), b"", held="no restart"))
    site.wait(12)
    assert [plan.moves for plan in site.state.plans] == [{1: "spare0"}]
    assert site.state.aside["h1"].standing == "absent" and not site.state.held()


def test_a_job_that_began_on_a_dead_host_is_at_no_time_held_beside_a_ready_spare():
    site = Site.training(elastic=False, max_full_restarts=0, join_timeout_s=600.0)
    site.stop()
    site.lose_agent("h1")
    site.start()
    site.choose(records.Ruling(verdict_of(finding("h1", "absent")), b"", held="it may resume"))
    for _ in range(90):
        site.wait(1)
        assert not site._decider.live(site._now()).blocked
    assert [plan.moves for plan in site.state.plans] == [{1: "spare0"}]


def test_the_record_of_a_host_whose_rank_was_just_replaced_refines_that_verdict():
    site = Site.training()
    killed = verdict_of(finding("h2", "crashed"))
    plan = Planner(site.state, Supply(["spare0"], {"h2"}), {1: killed}).for_failure()
    site.post("h2")  # which is still on its way
    site.choose(records.Ruling(killed, b"", plan))
    site.wait(1)
    assert [each.verdict.refines for each in site.state.incidents] == [None, 1]


def test_the_record_of_a_host_that_was_replaced_unseen_refines_that_verdict():
    site = Site.training()
    unseen = verdict_of(finding("h2", "stuck"))
    plan = Planner(site.state, Supply(["spare0"], {"h2"}), {1: unseen}).for_failure()
    site.choose(records.Ruling(unseen, b"", plan))
    site.post("h2")
    site.wait(1)
    assert [each.verdict.refines for each in site.state.incidents] == [None, 1]
    assert site.state.aside["h2"].standing == "quarantined"
