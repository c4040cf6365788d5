"""What one job's end leaves to the next."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.job.view import Checkpoint
from firstfault.recovery.requests import Refused
from firstfault.wire.messages import Overheard
from tests.decider.site import Site
from tests.recovery.test_planner import Cluster, verdict


def test_a_stop_ends_a_job_that_is_held_and_can_reach_no_vote():
    site = Site.training(spares=0)
    site.stop()
    site.start(min_replicas=3)
    site.load(0, 1, 2)
    site.break_gpu("h2")
    site.ask(records.StopJob())
    assert (site.state.ended, list(site.state.aside)) == ("stopped", ["h2"])


@pytest.mark.parametrize("stop_is_first", [False, True])
@pytest.mark.parametrize(
    ("ranks", "ended"),
    [({}, "stopped"), ({"moving": True}, None), ({"between_steps": True}, None)],
    ids=["hang", "train on", "have left their loop"],
)
def test_a_stop_ends_a_held_job_whose_rank_hangs_on_a_dead_gpu(ranks, ended, stop_is_first):
    site = Site.training(spares=0)
    site.stop()
    site.start(min_replicas=3, timing=replace(site.job.timing, collective_timeout_s=600))
    site.load(0, 1, 2)
    site._duty = lambda *each: replace(
        Site._duty(site, *each), step=40, **{"moving": False} | ranks
    )
    if stop_is_first:
        site.ask(records.StopJob())
    site.post("h2", by_agent=True)
    site.wait(3)
    site.ask(records.StopJob())
    assert site.state.running  # it may be only a slow step
    site.wait(site.state.job.timing.stall_limit_s)
    assert (site.state.ended or None, site.state.checkpoint.step) == (ended, 40)


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_stop_asks_no_replica_to_save_while_a_slow_step_may_yet_end(is_paused):
    site = Site.training(spares=0)
    site.stop()
    site.start(min_replicas=3, timing=replace(site.job.timing, collective_timeout_s=600))
    site.load(0, 1, 2)
    site._duty = lambda *each: replace(Site._duty(site, *each), step=40, moving=False)
    if is_paused:
        site.ask(records.Pause())
    site.post("h2")
    site.wait(3)
    site.ask(records.StopJob())
    assert (site.state.rescue_step, site.state.running) == (0, True)
    site.wait(site.state.job.timing.stall_limit_s)
    assert (site.state.rescue_step, site.state.ended) == (40, "stopped")


@pytest.mark.parametrize("moving", [True, False])
def test_a_stop_kills_no_ranks_that_train_on_under_an_old_record(moving):
    site = Site.training(spares=0)
    site.stop()
    site.start(min_replicas=3, timing=replace(site.job.timing, collective_timeout_s=20))
    site.load(0, 1, 2)
    site._duty = lambda *each: replace(Site._duty(site, *each), step=40, moving=moving)
    site.post("h2")
    site.wait(25)
    site.ask(records.StopJob())
    assert (site.state.running, site.state.rescue_step) == (moving, 0 if moving else 40)


def test_nor_any_that_it_only_cannot_hear():
    site = Site.training(spares=0)
    site.stop()
    site.start(min_replicas=3, timing=replace(site.job.timing, collective_timeout_s=20))
    site.load(0, 1, 2)
    site._duty = lambda *each: replace(Site._duty(site, *each), step=40, moving=True)
    site.post("h2")
    site.wait(4)
    for host in site.job.hosts:
        site.lose_agent(host)
    site.wait(25)
    site.ask(records.StopJob())
    assert site.state.running


def test_a_stop_has_the_survivors_save_though_plans_are_paused():
    site = Site.training(spares=0)
    site.stop()
    site.start(min_replicas=3)
    site.load(0, 1, 2)
    site.steps[0] = 40
    site.ask(records.Pause())
    site.break_gpu("h2")
    assert site.state.checkpoint is None
    site.ask(records.StopJob())
    saved = site.state.checkpoint
    assert (site.state.ended, saved and saved.step) == ("stopped", 40)


@pytest.mark.parametrize("sits_out", [True, False], ids=["too few are left", "none may sit out"])
def test_and_though_a_spare_is_free(sits_out):
    site = Site.training(sit_out=sits_out)
    site.stop()
    site.start(min_replicas=3 if sits_out else 1)
    site.load(0, 1, 2)
    site.steps[0] = 40
    site.ask(records.Pause())
    site.die("h2")
    site.wait(3)
    site.ask(records.StopJob())
    saved = site.state.checkpoint
    assert (site.state.ended, saved and saved.step, site.state.plans) == ("stopped", 40, [])


def paused_at_step_40(**duty):
    site = Site.training()
    site.stop()
    site.start(min_replicas=3)
    site.load(0, 1, 2)
    site._duty = lambda *each: replace(Site._duty(site, *each), step=40, **duty)
    site.ask(records.Pause())
    return site


def test_such_a_stop_cuts_no_lines_after_the_loop():
    site = paused_at_step_40(between_steps=True)
    site.die("h2")
    site.wait(3)
    site.ask(records.StopJob())
    site.wait(30)
    assert (site.state.running, site.state.checkpoint.step) == (True, 40)


def test_nor_does_it_end_a_job_that_could_not_save():
    site = paused_at_step_40()
    site._beat = lambda host: replace(Site._beat(site, host), checkpoint=None)
    site.die("h2")
    site.wait(3)
    site.ask(records.StopJob())
    site.wait(30)
    assert site.state.running


def test_under_a_pause_a_stop_saves_and_ends_a_job_that_has_lost_a_host():
    site = paused_at_step_40(moving=False)
    site.lose_agent("h2")
    site.choose(records.Ruling(verdict("h2", trouble="absent"), b"", held="plans are paused"))
    site.ask(records.StopJob())
    site.wait(site.job.timing.collective_timeout_s + 3)
    assert (site.state.ended, site.state.failure, site.state.checkpoint.step) == ("stopped", "", 40)


def stopping_with_a_slow_save(spares=2, **duty):
    site = Site.training(spares=spares)
    site.stop()
    site.start(min_replicas=3)
    site.load(0, 1, 2)
    site._duty = lambda *each: replace(Site._duty(site, *each), step=40, **duty)
    site._beat = lambda host: replace(Site._beat(site, host), checkpoint=None)
    site.break_gpu("h0")
    site.ask(records.StopJob())
    return site


def test_a_stop_waits_for_a_save_that_outlasts_the_time_out():
    site = stopping_with_a_slow_save(declared=True)
    site.wait(60)
    del site._beat
    site.wait(2)
    assert [plan.restore.step for plan in site.state.plans] == [40]


def test_and_for_a_survivor_whose_agent_is_paused_for_longer():
    site = Site.training(pp=3, spares=6)
    site.stop()
    site.start(min_replicas=2)
    site.load(0, 1)
    site.steps = {0: 40, 1: 40}
    site.ask(records.StopJob())
    site.lose_agent("h5")
    told = (Overheard("h5", (replace(site._duty(1, False), step=40),), 0.0),)  # by its stand-in
    site._beat = lambda host: replace(Site._beat(site, host), overheard=told, checkpoint=None)
    site.wait(2)
    site.break_gpu("h0")
    site.wait(30)
    site._hosts.append("h5")
    site.wait(2)  # in which it begins to save
    del site._beat
    site.wait(2)
    assert [plan.restore and plan.restore.step for plan in site.state.plans] == [40]


def test_a_stop_that_ends_a_held_job_says_which_steps_are_unsaved():
    site = stopping_with_a_slow_save(spares=0)
    site.wait(60)
    assert site.state.ended == "stopped"
    assert site.state.failure == "step 40 was trained, but it saved no checkpoint"


@pytest.mark.parametrize("is_stopping", [False, True])
def test_so_does_a_stop_that_a_schedulers_signal_cuts_short(is_stopping):
    site = Site.training()
    site._duty = lambda *each: replace(Site._duty(site, *each), step=40)
    site._beat = lambda host: replace(Site._beat(site, host), checkpoint=None)
    site.wait(1)
    if is_stopping:
        site.ask(records.StopJob())
    site.signalled.update(site.job.hosts)
    site.wait(2)
    assert site.state.ended == "terminated"
    assert site.state.failure == "step 40 was trained, but it saved no checkpoint" * is_stopping


def test_an_unchanged_script_is_refused_a_fresh_start():
    site = Site.training(elastic=False)
    site.stop()
    with pytest.raises(Refused, match="only it can begin at step 0"):
        site.ask(records.Begin(site.job, fresh=True))


def test_a_stop_says_nothing_of_a_rerun_that_had_only_loaded_that_step():
    site = Site.training(spares=0)
    site.stop()
    site.start(min_replicas=3)
    site._duty = lambda *each: replace(Site._duty(site, *each), step=40)
    site.break_gpu("h0")
    site.ask(records.StopJob())
    site.wait(60)
    assert (site.state.ended, site.state.failure) == ("stopped", "")


def test_a_stop_that_went_back_in_a_restart_says_so_too():
    site = stopping_with_a_slow_save()
    site.wait(60)
    lineage = site.state.plans[-1].epoch
    site._duty = lambda *each: replace(Site._duty(site, *each), step=1, phase="finished")
    site._beat = lambda host: replace(Site._beat(site, host), checkpoint=Checkpoint(lineage, 1))
    site.wait(3)
    assert site.state.failure == "step 40 was trained, but its last checkpoint is of step 1"


@pytest.mark.parametrize("has_left_its_loop", [False, True])
def test_a_stop_just_before_the_verdict_on_a_lost_host_ends_the_job(has_left_its_loop):
    site = Site.training(spares=0)
    site.stop()
    site.start(min_replicas=3)
    site.load(0, 1, 2)
    site._duty = lambda *each: replace(
        Site._duty(site, *each), step=40, moving=False, between_steps=has_left_its_loop
    )
    site.ask(records.StopJob())
    site.lose_agent("h2")
    site.choose(records.Ruling(verdict("h2", trouble="absent"), b"", held="there is no spare"))
    site.wait(2 * site.state.job.timing.stall_limit_s + site.state.job.timing.collective_timeout_s)
    assert (site.state.running, site.state.checkpoint.step) == (has_left_its_loop, 40)


def test_a_host_of_a_job_that_has_ended_can_be_removed():
    site = Site.training()
    site.stop()
    site.ask(records.RemoveSpares(("h1",)))
    site.start()
    assert site.state.view.moved == {1: "spare0"}


@pytest.mark.parametrize("is_released", [False, True])
def test_a_fault_that_was_only_observed_outlasts_its_events(is_released):
    site = Site.training(observe_only=True)
    site.choose(records.Ruling(verdict("h1"), b"", held="observe-only mode"))
    if is_released:
        site.ask(records.Release(("h1",)))
    site.stop()
    site.start(policy=replace(site.job.policy, observe_only=False))
    assert ("h1" in site.state.places) == is_released


def test_an_unchanged_script_is_not_given_an_elastic_jobs_checkpoint():
    site = Site.training()
    site.stop()
    site.ask(records.Begin(replace(site.job, elastic=False), Checkpoint(0, 26)))
    assert site.state.checkpoint is None


def test_an_earlier_jobs_checkpoint_does_not_make_unrelated_faults_repeats():
    cluster = Cluster(spares=8, elastic=False)
    cluster.apply(records.Begin(cluster.job, Checkpoint(0, 26)))
    for host in ("h0", "h1", "h2", "h3", "h4"):
        cluster.apply(records.Healed((0, 1, 2, 3)))
        assert isinstance(cluster.fail(verdict(host), checkpoint=Checkpoint(0, 26)), records.Plan)


def test_a_restored_ledger_still_knows_that_the_folder_held_a_checkpoint():
    cluster = Cluster()
    cluster.apply(records.Checkpointed(Checkpoint(0, 26), folder=7))
    cluster.apply(records.End("failed"), lost=5)
    cluster.apply(records.Begin(cluster.job, cluster.state.checkpoint))
    assert cluster.state.view.restore == Checkpoint(0, 26)
    assert cluster.state.saved_before == {7: Checkpoint(0, 26)}


def test_a_job_is_told_what_each_earlier_one_saved_last_whatever_has_run_since():
    cluster = Cluster()
    for epoch, folder in enumerate([7, 8, 7, 9]):
        cluster.apply(records.Checkpointed(Checkpoint(epoch, 26), folder=folder))
        cluster.apply(records.End("failed"))
        cluster.apply(records.Begin(cluster.job, fresh=True))
    cluster.apply(records.Checkpointed(Checkpoint(4, 26), folder=8))
    told = {folder: each.lineage for folder, each in cluster.state.saved_before.items()}
    assert told == {7: 2, 8: 1, 9: 3}
