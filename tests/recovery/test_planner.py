import pytest
from hypothesis import given
from hypothesis import strategies as st

from firstfault import records
from firstfault.attribution.verdict import Finding, Verdict
from firstfault.job.spec import Job, Policy
from firstfault.job.topology import Topology
from firstfault.job.view import Checkpoint
from firstfault.observe.supply import Supply
from firstfault.recovery.placement import begin
from firstfault.recovery.planner import Planner
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState


def verdict(*hosts, outcome="attributed", sound=False, trouble="broken"):
    trouble = "crashed" if sound else trouble
    finding = Finding("rule", outcome, hosts, (), "summary", (), trouble=trouble)
    return Verdict(outcome, hosts, (), "summary", (finding,), (), 1)


class Cluster:
    def __init__(self, spares=0, tp=2, pp=2, dp=4, ranks_per_host=2, **job):
        hosts = tuple(f"h{n}" for n in range(-(-tp * pp * dp // ranks_per_host)))
        pool = tuple(f"spare{n}" for n in range(spares))
        self.job = Job(
            tp=tp, pp=pp, dp=dp, ranks_per_host=ranks_per_host, hosts=hosts, spares=pool, **job
        )
        self.state, self.wall_ns, self.values = JobState(), 0, []
        self.apply(records.Begin(self.job))
        self.apply(records.Healed(tuple(range(dp))))

    def apply(self, record, **entry):
        entry = records.Entry(record=record, by="c0", wall_ns=self.wall_ns, **entry)
        self.values.append(records.encode(entry))
        self.state.apply(records.decode(self.values[-1]))

    def planner(self, verdicts, **supply):
        supply = Supply(self.state.pool(), timed_out=set(verdicts), wall_ns=self.wall_ns, **supply)
        return Planner(self.state, supply, verdicts)

    def fail(self, verdict, **supply):
        plan = self.planner({len(self.state.incidents) + 1: verdict}, **supply).for_failure()
        if isinstance(plan, records.Plan):
            self.apply(records.Ruling(verdict, b"", plan))
        return plan

    def heal(self):
        self.apply(records.Admit(healing := self.state.view.healing))
        self.apply(records.Healed(healing))


@pytest.mark.parametrize(
    ("trouble", "told", "ended"),
    [("lost", {"h0": 1, "h1": 0}, {"h0": 1}), ("lost", {}, {}), ("broken", {"h0": 1}, {})],
)
def test_a_later_checkpoint_may_be_loaded_only_after_a_reboot_and_of_writers_that_have_ended(
    trouble, told, ended
):
    cluster = Cluster(spares=4, dp=2, elastic=True, policy=Policy(max_full_restarts=3))
    plan = cluster.fail(verdict("h0", "h2", trouble=trouble), dead=(0, 1), ended=told)
    assert (plan.scope, plan.or_later, cluster.state.view.ended) == ("full", bool(ended), ended)


def test_a_silence_and_the_reboot_that_ends_it_give_one_strike():
    cluster = Cluster(spares=4)
    both = {1: verdict("h0", trouble="absent"), 2: verdict("h0", trouble="lost")}
    assert [each.struck for each in cluster.planner(both).closings()] == [("h0",), ()]


def test_so_may_it_if_the_reboot_had_only_a_partial_plan():
    cluster = Cluster(spares=4, dp=2, elastic=True, policy=Policy(max_full_restarts=3))
    assert cluster.fail(verdict("h0", trouble="lost"), dead=(0,)).scope == "partial"
    plan = cluster.fail(verdict("h2", trouble="absent"), ended={"h0": 2})
    assert (plan.scope, plan.ended) == ("full", {"h0": 2})


@pytest.mark.parametrize("known", [Checkpoint(0, 10), Checkpoint(1, 30)])
def test_the_next_restart_may_load_the_same_until_the_ledger_has_been_told(known):
    cluster = Cluster(spares=4, dp=2, elastic=True, policy=Policy(max_full_restarts=3))
    cluster.fail(verdict("h0", "h2", trouble="lost"), dead=(0, 1), ended={"h0": 1})
    plan = cluster.planner({}, checkpoint=known, ended={"h0": 2}).for_operator("again")
    assert plan.ended == ({} if known.lineage else {"h0": 1})


def test_it_loads_no_unseen_checkpoint_of_hosts_that_never_return():
    """They may be running still, so it may be from after the plan."""
    cluster = Cluster(spares=4, dp=2, elastic=True, policy=Policy(max_full_restarts=3))
    gone = ("h0", "h1", "h2", "h3")
    plan = cluster.fail(verdict(*gone, trouble="absent"), unreachable=gone)
    assert (plan.scope, plan.or_later, plan.ended) == ("full", False, {})


def test_enough_spares_move_the_whole_replica_and_only_the_root_is_quarantined():
    cluster = Cluster(spares=2)
    plan = cluster.fail(verdict("h3"))
    assert (plan.scope, plan.replicas, plan.moves) == ("partial", (1,), {2: "spare0", 3: "spare1"})
    assert (list(cluster.state.aside), cluster.state.pool()) == (["h3"], ["h2"])


def test_too_few_spares_replace_the_root_and_then_the_unreachable():
    assert Cluster(spares=1).fail(verdict("h3")).moves == {3: "spare0"}
    plan = Cluster(spares=2, pp=4).fail(verdict("h3"), unreachable={"h0", "h5"})
    assert plan.moves == {3: "spare0", 0: "spare1"}


def test_swapping_only_the_root_is_a_setting():
    assert Cluster(spares=4, policy=Policy(swap="root")).fail(verdict("h3")).moves == {3: "spare0"}


def test_no_spare_parks_the_replica_until_one_arrives():
    cluster = Cluster()
    assert cluster.fail(verdict("h3")).parked == (1,)
    assert cluster.planner({}).for_refill() is None
    cluster.apply(records.AddSpares(("new",)))
    refill = cluster.planner({}).for_refill()
    assert (refill.epoch, refill.replicas, refill.moves) == (2, (1,), {3: "new"})


def test_sound_hardware_gets_strikes_and_then_quarantine():
    cluster = Cluster()
    for _ in range(2):
        assert cluster.fail(verdict("h3", sound=True)).parked == ()
        cluster.heal()
    assert cluster.fail(verdict("h3", sound=True)).parked == (1,)
    assert cluster.state.aside["h3"].standing == "quarantined"


def test_an_ambiguous_verdict_restarts_both_ends_and_sets_them_aside_as_suspects():
    cluster = Cluster(spares=4)
    assert cluster.fail(verdict("h1", "h3", outcome="ambiguous")).replicas == (0, 1)
    assert {aside.standing for aside in cluster.state.aside.values()} == {"suspect"}


def test_a_host_that_serves_a_healthy_replica_stays():
    plan = Cluster(spares=4, tp=1, pp=3).fail(verdict("h0"))
    assert (plan.replicas, plan.moves) == ((0,), {0: "spare0"})


@pytest.mark.parametrize(
    ("job", "replicas"),
    [
        ({"layout": "stage_major"}, (3,)),
        ({"ep": 2}, (0, 1)),
        ({"groups": ((5, 9), (8, 12))}, (1, 2, 3)),
        ({"tp": 1, "pp": 3}, (2,)),
        ({"tp": 1, "pp": 1, "dp": 8}, (6, 7)),
    ],
)
def test_the_restart_set_is_the_closure_over_rigid_groups(job, replicas):
    assert Cluster(spares=8, **job).fail(verdict("h3")).replicas == replicas


@pytest.mark.parametrize(
    ("job", "failed", "escalation"),
    [
        ({"shard": 4}, verdict("h3"), "closure_is_whole_job"),
        ({"elastic": False}, verdict("h3"), "closure_is_whole_job"),
        ({"min_replicas": 4}, verdict("h3"), "below_min_replicas"),
        ({}, verdict(outcome="unattributed"), "no_root"),
    ],
)
def test_a_full_restart_names_its_reason_and_checkpoint(job, failed, escalation):
    plan = Cluster(spares=1, **job).fail(failed, checkpoint=Checkpoint(0, 40))
    assert (plan.scope, plan.escalation, plan.restore) == ("full", escalation, Checkpoint(0, 40))


def test_an_admitted_replica_holds_no_state_until_it_has_trained():
    cluster = Cluster(spares=4, dp=2)
    cluster.fail(verdict("h0"))
    cluster.apply(records.Admit((0,)))
    assert cluster.fail(verdict("h3")).escalation == "no_live_holder"


def test_a_full_restart_packs_the_sound_hosts_of_broken_replicas_together():
    cluster = Cluster(min_replicas=3)
    cluster.fail(verdict("h0"))
    plan = cluster.fail(verdict("h3"))
    assert (plan.scope, len(plan.parked), len(cluster.state.places)) == ("full", 1, 6)


def test_full_restarts_that_make_no_progress_are_held_until_an_operator_resumes():
    cluster, stuck = Cluster(), verdict(outcome="unattributed")
    assert [isinstance(cluster.fail(stuck), Hold) for _ in range(4)] == [False, False, False, True]
    cluster.apply(records.Resume())
    assert cluster.fail(stuck).scope == "full"


def test_a_resubmitted_job_keeps_the_quarantine_and_raises_the_epoch():
    cluster = Cluster(spares=2)
    cluster.fail(verdict("h3"))
    cluster.apply(records.End("finished"))
    cluster.apply(begin(cluster.job, None, cluster.state.aside, cluster.job.spares))
    assert (cluster.state.view.epoch, cluster.state.view.moved) == (2, {3: "spare0"})


@given(st.data())
def test_any_run_of_failures_leaves_each_running_place_one_sound_holder(data):
    sizes = {
        name: data.draw(st.integers(1, 4)) for name in ("tp", "pp", "ranks_per_host", "spares")
    }
    layout = data.draw(st.sampled_from(["replica_major", "stage_major"]))
    cluster = Cluster(
        **sizes,
        layout=layout,
        ep=data.draw(st.integers(1, 2)),
        min_replicas=data.draw(st.integers(1, 3)),
    )
    state, topology = cluster.state, Topology(cluster.job)
    for turn in range(5):
        root = data.draw(st.sampled_from(sorted(state.places)))
        depends = topology.closure(topology.replicas_at(state.places[root]))
        plan = cluster.fail(verdict(root, sound=data.draw(st.booleans())))
        if isinstance(plan, records.Plan) and plan.scope == "partial":
            assert set(plan.replicas) <= depends
        if data.draw(st.booleans()):
            cluster.apply(records.AddSpares((f"new{turn}",)))
            if refill := cluster.planner({}).for_refill():
                cluster.apply(records.Replan(refill))
            cluster.heal()
        holders = [state.view.holder(cluster.job, place) for place in range(len(cluster.job.hosts))]
        assert len(list(filter(None, holders))) == len(state.places)
        for replica in set(range(4)) - set(state.view.parked):
            assert all(
                holders[p] and holders[p] not in state.aside for p in topology.places_of(replica)
            )


def test_a_job_that_cannot_run_without_a_hung_host_gives_it_strikes_instead():
    cluster = Cluster(elastic=False)
    hang = verdict("h3", trouble="stuck")
    assert [isinstance(cluster.fail(hang), Hold) for _ in range(3)] == [False, False, True]
    assert (cluster.state.aside, cluster.state.strikes) == ({}, {"h3": 2})


def test_evicting_a_quarantined_host_leaves_it_quarantined():
    cluster = Cluster(spares=2)
    cluster.fail(verdict("h3"))
    cluster.apply(records.Evict(("h3",), "for repair"))
    assert cluster.state.aside["h3"].standing == "quarantined"


def test_a_few_hosts_that_stay_stuck_alike_move_to_spares_with_no_blame():
    cluster = Cluster(spares=2)
    finding = Finding("stuck_alike", "unattributed", (), (0, 4), "summary", ())
    stuck = Verdict("unattributed", (), (0, 4), "summary", (finding,), (), 1)
    first, second = cluster.fail(stuck), cluster.fail(stuck)
    assert (first.escalation, first.moves) == ("no_root", {})
    assert (second.escalation, second.moves) == ("no_root", {0: "spare0", 2: "spare1"})
    assert not cluster.state.aside and not cluster.state.strikes


def test_a_job_that_cannot_do_without_a_hung_host_is_not_restarted_on_it_as_it_is_evicted():
    cluster = Cluster(elastic=False)
    planner = cluster.planner({1: verdict("h1", trouble="stuck")})
    assert isinstance(planner.for_eviction(["h1"], "by hand"), Hold)


def test_failures_that_get_no_verdict_use_up_the_full_restarts():
    cluster = Cluster(elastic=False, policy=Policy(max_full_restarts=2))
    for _ in range(2):
        cluster.apply(records.Replan(cluster.planner({}).for_failed_life("a rank has failed")))
        cluster.apply(records.Healed((0, 1, 2, 3)))
    assert isinstance(cluster.planner({}).for_failed_life("a rank has failed"), Hold)


def test_saving_a_step_again_after_going_back_past_it_is_no_progress():
    cluster = Cluster(elastic=True)
    for lineage in range(3):
        for step in (10, 20):
            cluster.apply(records.Checkpointed(Checkpoint(lineage, step)))
        cluster.apply(records.Replan(cluster.planner({}).for_failed_life("a rank has failed")))
    assert cluster.state.full_restarts == 3
