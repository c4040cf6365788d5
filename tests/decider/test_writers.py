"""After a reboot, a full restart may load what a writer saved only if that had ended by the plan."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.effects import Broadcast
from firstfault.job.view import UNSEEN, Checkpoint
from firstfault.recovery import rollbacks
from firstfault.wire.messages import Ask, Duty
from tests.decider.site import Site


class Outage(Site):
    """Six replicas of one host each, which are all needed. h0 writes the checkpoints."""

    def __init__(self, pp=1):
        super().__init__(pp=pp, max_full_restarts=3)
        self.job = replace(self.job, min_replicas=6)

    def _beat(self, host):
        beat = super()._beat(host)
        duties = tuple(replace(d, has_ended=d.phase == "down") for d in beat.duties)
        return replace(beat, duties=duties, ledger=self.state.ledger)


def outage(writer_is_heard=False):
    site = Outage()
    site.wait(4)
    site.stop()
    site.start()
    site.load(*range(6))
    if not writer_is_heard:
        site.lose_agent("h0")
    site.wait(4)
    site.die("h3", cause="lost", signature="")
    site.wait(5)
    return site


def test_it_waits_for_a_writer_that_boots_later():
    site = outage()
    assert not site.state.plans and "h0 may have saved a later checkpoint" in site.waiting_for
    site._hosts.append("h0")
    site.die("h0", cause="lost", signature="")
    site.wait(5)
    (plan,) = site.state.plans
    assert (plan.scope, plan.ended) == ("full", {"h0": plan.epoch})


@pytest.mark.parametrize("writer_is_heard", [False, True])
def test_it_loads_nothing_later_of_a_writer_that_may_run_on(writer_is_heard):
    site = outage(writer_is_heard)
    site.wait(0 if writer_is_heard else site.job.policy.join_timeout_s)
    plan = site.state.plans[0]
    assert (plan.scope, plan.or_later) == ("full", False)
    assert plan.ended == ({} if writer_is_heard else {"h0": UNSEEN})


def test_the_wait_goes_on_though_every_replica_has_lost_a_rank():
    site = Outage(pp=2)
    site.wait(4)
    site.load(0, 1, 2)
    site.lose_agent("h1")
    site.wait(4)
    site._duty = lambda *each: replace(Site._duty(site, *each), step=1000)
    for host in ("h0", "h2", "h4"):
        site.die(host, cause="lost", signature="")
    site.wait(100)
    assert not site.state.plans and "h1 may have saved" in site.waiting_for


def test_an_entry_has_the_step_of_ranks_that_were_only_heard_to_have_finished():
    site = Outage()
    site._duty = lambda r, _: Duty(r, 0, "finished" if r else "loading", 0, 20 if r else 0)
    site.wait(4)
    site.ask(records.Evict(("h0",)))
    assert site.state.replicas.departures[0].step == 20


class WithAFolder(Site):
    """Two replicas. A host that is asked to look in their folder finds what it then holds."""

    def __init__(self):
        super().__init__(pp=3, spares=6)
        self.saved, self.found, tick = None, {}, self._decider.tick
        self.listing_s, self.looks = 0.0, {}  # by host: since when, and what it will find
        self.looked = {}  # when each host's latest look that has ended began

        def look(now):
            for each in tick(now):
                if isinstance(each.message, Ask) and each.message.look_in == b"/run-7":
                    self.looks.setdefault(each.to, (now.mono_s, self.saved))

        self._decider.tick = look

    def _beat(self, host):
        beat = super()._beat(host)
        if host in self.looks and self._now_s - self.looks[host][0] >= self.listing_s:
            self.looked[host], self.found[host] = self.looks.pop(host)
        if host in self.looked:
            beat = replace(beat, looked_s=self._now_s - self.looked[host])
        path = b"/run-7" if beat.duties else b""
        return replace(beat, checkpoint_path=path, checkpoint=self.found.get(host))


@pytest.mark.parametrize("after_s", [3, 0.2, 0])
def test_a_checkpoint_from_before_the_plan_is_loaded_though_its_writers_never_return(after_s):
    site = WithAFolder.training()
    site.saved = Checkpoint(0, 5)
    site.lose_agent("h0")
    site.wait(after_s)
    site.break_gpu("h1", "h3")
    assert site.state.plans[-1].restore == site.saved


def test_nobody_looks_in_the_folder_while_its_writers_are_heard():
    site = WithAFolder.training()
    site.lose_agent("h3")
    site.wait(3)
    assert site.found == {}


@pytest.mark.parametrize("listing_s", [20, 1000])
def test_the_plan_waits_for_a_folder_that_is_slow_to_list_but_not_for_ever(listing_s):
    site = WithAFolder.training()
    site.saved, site.listing_s = Checkpoint(0, 5), listing_s
    site.lose_agent("h0")
    site.break_gpu("h1", "h3")
    site.wait(min(listing_s, site.job.policy.join_timeout_s))
    assert site.state.plans[0].restore == (site.saved if listing_s == 20 else None)


def never_heard_to_join(checkpoints=""):
    site = WithAFolder()
    site._beat = lambda host: replace(WithAFolder._beat(site, host), checkpoint_path=b"")
    site.wait(4)
    site.stop()
    site.start(checkpoints=checkpoints)
    return site


def lose_all_replicas(site):
    site.lose_agent("h0")
    site.wait(3)
    site.break_gpu("h1", "h3")
    return site.state.plans[-1]


@pytest.mark.parametrize("is_told", [True, False], ids=["by its ranks", "by its file"])
def test_a_checkpoint_is_loaded_though_the_jobs_first_step_was_never_heard_of(is_told):
    site = WithAFolder() if is_told else never_heard_to_join("/run-7")
    site.wait(4)
    site.saved = Checkpoint(site.state.view.lineage, 5)
    assert lose_all_replicas(site).restore == site.saved


@pytest.mark.parametrize("look", ["it ends", "it never ends", "nobody knows where"])
def test_a_plan_names_a_silent_writer_whose_folder_nobody_has_seen(look):
    site = never_heard_to_join("" if look == "nobody knows where" else "/run-7")
    site.listing_s = 1e9 if look == "it never ends" else 0
    site.lose_agent("h0")
    site.wait(3)
    site.break_gpu("h1", "h3")
    site.wait(site.job.policy.join_timeout_s * (look == "it never ends"))
    plan = site.state.plans[0]
    assert (plan.ended, plan.or_later) == ({} if look == "it ends" else {"h0": UNSEEN}, False)


def test_in_a_folder_that_nobody_has_named_one_from_before_the_plan_looks_like_one_from_after():
    before, after = never_heard_to_join(), never_heard_to_join()
    before.saved = Checkpoint(before.state.view.lineage, 5)
    plans = [lose_all_replicas(before), lose_all_replicas(after)]
    after.saved = before.saved  # by ranks that the plan has replaced, and that did not hear of it
    assert plans[0] == plans[1] and (plans[0].restore, plans[0].or_later) == (None, False)


@pytest.mark.parametrize("request_", [records.FullRestart("asked"), records.Evict(("h1", "h3"))])
@pytest.mark.parametrize("silent", ["all", "h0"])
def test_an_operators_plan_waits_to_hear_what_was_saved(request_, silent):
    site = WithAFolder.training()
    hosts = list(site._hosts)
    site._hosts = [] if silent == "all" else hosts[1:]
    site.wait(10 if silent == "all" else 0.1)
    site.saved = Checkpoint(0, 50)  # and no replica holds a later step
    site.ask(request_)
    if silent == "all":
        site._hosts, site.found["h0"] = hosts, site.saved
    site.wait(5)
    assert site.state.plans[0].restore == site.saved


def test_so_does_a_verdicts_plan_at_a_coordinator_that_hears_no_host():
    site = WithAFolder.training()
    site.operator("pause")
    site.break_gpu("h1", "h3")
    hosts, site._hosts = site._hosts, []
    site.wait(10)
    site.operator("resume")
    site._hosts, site.found["h0"] = hosts, Checkpoint(0, 5)
    site.wait(5)
    assert site.state.plans[0].restore == Checkpoint(0, 5)


def test_the_checkpoint_of_a_replica_that_was_asked_to_save_is_looked_for_too():
    site = WithAFolder.training()
    site.stop()
    site.start(min_replicas=2)
    site.load(0, 1)
    site.wait(20)
    site._beat = lambda h: replace(WithAFolder._beat(site, h), checkpoint=site.found.get(h))
    site.break_gpu("h0")
    assert site.state.view.rescuer == 1
    site.saved = Checkpoint(site.state.view.lineage, site.state.rescue_step)
    site.lose_agent("h3")
    site.wait(10)
    assert site.state.plans[0].restore == site.saved


class Telling(WithAFolder):
    """Each host adds the fields in `tells` to its heartbeats."""

    def __init__(self):
        super().__init__()
        self.tells = {}

    def _beat(self, host):
        return replace(super()._beat(host), **self.tells.get(host, {}))


@pytest.mark.parametrize("cause", ["an operator", "a verdict"])
@pytest.mark.parametrize("listing_s", [5, 1000])
def test_no_plan_names_what_a_deaf_writer_may_thin_until_a_look_has_marked_it(cause, listing_s):
    site = Telling.training()
    site.saved, site.listing_s = Checkpoint(0, 500), listing_s
    site.tells["h0"] = {"checkpoint": site.saved, "may_thin": True}
    site.wait(1)
    if cause == "an operator":
        site.ask(records.FullRestart("asked"))
    else:
        site.break_gpu("h1", "h3")
    assert site.looks and not site.looked and not site.state.plans
    site.wait(min(listing_s, site.job.policy.join_timeout_s) + 1)
    if listing_s > site.job.policy.join_timeout_s:
        assert not site.state.plans
        site.listing_s = 0
        site.wait(3)
    assert site.state.plans[0].restore == site.saved


@pytest.mark.parametrize("step", [10, 20])
def test_a_rollback_waits_for_a_list_that_is_as_new_as_the_ledgers_checkpoint(step):
    """Its writer prunes by that checkpoint, of which another host may have told first."""
    site = Telling.training()
    site.tells = {"h0": {"kept": (30, 20, 10)}, "h3": {"checkpoint": Checkpoint(0, 40)}}
    site.wait(3)
    site.ask(records.FullRestart("a spike", step))
    assert not site.state.plans
    site.tells["h0"] = {"kept": (40, 30, 20)}
    site.wait(2)
    assert [plan.restore for plan in site.state.plans] == [Checkpoint(0, 20)] * (step == 20)


@pytest.mark.parametrize("standby", [0, 1, 2])
def test_each_replica_that_may_be_the_writer_hears_that_a_checkpoint_is_recorded(standby):
    site = Site.training()
    site.stop()
    site.start(standby=standby)
    site.load(0, 1, 2)
    effects = site.choose(records.Checkpointed(saved := Checkpoint(site.state.view.lineage, 5)))
    (told,) = (each for each in effects if isinstance(each, Broadcast))
    assert told.message.view.recorded == saved
    assert set(told.to) >= {f"h{2 * replica}" for replica in range(standby + 1)}
    assert len(told.to) <= 4


def rolled_back():
    site = Telling.training()
    site.tells = {"h0": {"kept": (30, 20, 10), "checkpoint": Checkpoint(0, 30)}}
    site.wait(3)
    site.ask(records.FullRestart("a spike", 20))
    site.tells = {}
    return site


def test_agents_are_sent_to_the_folder_until_a_job_that_was_rolled_back_has_trained():
    site = rolled_back()
    site.wait(2)
    assert site.looked
    site.load(0, 1)
    site.wait(3)
    looked = dict(site.looked)
    site.wait(3)
    assert site.looked == looked


@pytest.mark.parametrize("has_saved", [False, True])
def test_the_next_job_is_told_of_a_rollback_until_a_later_checkpoint_shows_it(has_saved):
    site = rolled_back()
    if has_saved:
        site.choose(records.Checkpointed(Checkpoint(1, 30)))
    for _ in range(2):
        site.stop()
        site.choose(records.Begin(site.job, site.state.checkpoint))
        assert site.state.view.rollback == (not has_saved)


@pytest.mark.parametrize("what", ["the same", "another", "it has trained"])
def test_a_fresh_start_that_never_trained_is_owed_to_the_same_job(what):
    site = Site.training()
    site.stop()
    site.choose(records.Begin(site.job, fresh=True))
    if what == "it has trained":
        site.load(0, 1, 2)
    site.stop()
    job = replace(site.job, name="another") if what == "another" else site.job
    assert rollbacks.is_still_fresh(site.state, job, "") == (what == "the same")
