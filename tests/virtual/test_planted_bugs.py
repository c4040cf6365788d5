"""Each test runs a scenario that passes, plants one bug, and expects the same scenario to fail."""

from functools import partial

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.attribution.rules import conclude
from firstfault.coordinator.core import CoordinatorCore
from firstfault.coordinator.decider.core import Decider
from firstfault.effects import Send
from firstfault.job.channels import label
from firstfault.rank.driver import effects
from firstfault.rank.driver.core import Driver
from firstfault.rank.driver.tree import Reduction
from firstfault.rank.driver.vote import EMPTY
from firstfault.rank.fence import Fence
from firstfault.recovery import incidents, planner
from firstfault.sim.oracle.trace import Trace
from firstfault.sim.virtual.ground import Cores
from firstfault.wire.messages import Ack
from tests.ledger.planted import TrustsItsDisk
from tests.virtual.scenes import fault, outcome_of, scene


def passing(*faults, **tables):
    scenario = scene(*faults, **tables)
    assert outcome_of(scenario).violations == []
    return scenario


def caught(scenario, words, cores=None):
    return any(words in violation for violation in outcome_of(scenario, cores).violations)


@pytest.fixture
def plant_in_rules(monkeypatch):
    """Passes each finding through `bug(finding, events)`."""

    def plant(bug):
        def planted(case):
            if verdict := conclude(case):
                found = tuple(bug(each, case.facts.bundle.events) for each in verdict.findings)
                hosts = tuple(host for each in found for host in each.hosts)
                return replace(verdict, findings=found, hosts=hosts)
            return None

        monkeypatch.setattr(incidents, "conclude", planted)

    return plant


@pytest.mark.parametrize(("policy", "earliest"), [({}, "h2"), ({"sit_out": False}, "h6")])
def test_ordering_by_timestamp(plant_in_rules, policy, earliest):
    # Only while the whole job waits does the host with the slow clock report at all.
    scenario = passing(fault("gpu_hang", "h3"), clock={"pin": {"h6": -900}}, policy=policy)
    plant_in_rules(
        lambda finding, events: replace(finding, hosts=(min(events, key=lambda e: e.wall_ns).host,))
    )
    assert caught(scenario, f"blames {earliest}, which had no fault")


@pytest.mark.parametrize(("policy", "is_false"), [({}, True), ({"sit_out": False}, False)])
def test_calling_a_job_stuck_that_trains_on_beside_a_real_fault(plant_in_rules, policy, is_false):
    scenario = passing(fault("gpu_hang", "h3"), policy=policy)
    stuck = {"outcome": "unattributed", "trouble": "stalled", "summary": "the job is stuck"}
    plant_in_rules(lambda finding, _: replace(finding, hosts=(), **stuck))
    assert caught(scenario, "stuck: verdict 1 calls the job stuck") == is_false


def test_blaming_a_fault_that_came_after_its_symptom(plant_in_rules):
    scenario = passing(
        fault("rank_crash", "h2", id="first"),
        fault("telemetry_lag", "h2", at_s=0, lag_s=1.0),
        fault("gpu_fatal", "h3", on="target_notices", of="first"),
        job={"ranks_per_host": 1, "spares": 4},
        policy={"sit_out": False},  # or the replica leaves before any rank has logged a symptom
    )
    plant_in_rules(
        lambda finding, events: replace(
            finding, explains=tuple(event.id for event in events if event.role == "symptom")
        )
    )
    assert caught(scenario, "which happened before its fault")


def test_a_wait_that_never_was(plant_in_rules):
    def shifted(link):
        return replace(link, op=replace(link.op, seq=link.op.seq + 50)) if link.op else link

    scenario = passing(fault("gpu_hang", "h3"))
    plant_in_rules(lambda finding, _: replace(finding, chain=tuple(map(shifted, finding.chain))))
    assert caught(scenario, "has a false link")


def test_only_a_chain_of_messages_orders_a_symptom_before_a_fault():
    trace = Trace(faults=1)
    relayed, unheard = trace.symptom("a"), trace.symptom("d")
    sent_before_hearing = trace.position()
    trace.message("a", trace.position(), "b")
    trace.message("b", trace.position(), "c")
    trace.message("d", trace.position(), "b")  # too late for what b told c
    trace.message("b", sent_before_hearing, "e")
    assert relayed < trace.past(["c"], trace.position())["a"]
    assert unheard >= trace.past(["c"], trace.position()).get("d", 0)
    assert "a" not in trace.past(["e"], trace.position())


def test_acknowledging_before_the_sync():
    class Hasty(CoordinatorCore):
        def post(self, sender, batch, *times):
            ack = Ack(batch.incarnation, batch.lane, (batch.first,), self.lives)
            return [*super().post(sender, batch, *times), Send(sender, ack)]

    scenario = passing(
        fault("log_flood", "h1", per_s=100),
        fault("coord_stall", "all", what="disk", at_s=2, for_s=1),
        fault("coord_crash", "all", power_loss=True, at_s=2.5, for_s=1),
    )
    assert caught(scenario, "could not be read back", Cores(coordinator=Hasty))


def test_no_fence(monkeypatch):
    scenario = passing(
        fault("gpu_fatal", "h3"),
        fault("stale_rejoin", "h3", on="recovered", of="gpu_fatal", actions=["send_gradient"]),
    )
    monkeypatch.setattr(Fence, "refuse", lambda self, sender: "")
    assert caught(scenario, "state:")


def test_voting_from_an_old_disk():
    scenario = passing(
        fault("coord_crash", "c2", id="absent", at_s=0.5, for_s=2),
        fault("gpu_fatal", "h3"),
        fault("coord_crash", "c0", id="down", at_s=2, for_s=8),
        fault("coord_crash", "c1", id="wiped", at_s=2, for_s=0.5, disk="empty"),
        fault("mgmt_partition", "all", at_s=2, for_s=8),  # or the agents would give it away
        job={"spare_arrivals": [{"at_s": 3}]},
        duration_s=20,
    )
    cores = Cores(coordinator=partial(CoordinatorCore, member=TrustsItsDisk))
    assert caught(scenario, "disagree on slot", cores)


def test_no_step_vote(monkeypatch):
    """One stage applies a step that the other never gets, so no replica is whole any more."""
    crash = fault("rank_crash", "h2", step_phase="allreduce")
    scenario = passing(crash, expect={"full_restarts": [0, 0], "final_replicas": 4})
    advance = Reduction.advance

    def unvoted(self, *rest):
        return EMPTY if label(self.op.channel) == "vote" else advance(self, *rest)

    monkeypatch.setattr(Reduction, "advance", unvoted)
    assert caught(scenario, "expect:")


def test_survivors_that_redo_their_step(monkeypatch):
    scenario = passing(fault("gpu_fatal", "h3", step_phase="allreduce"))
    regroup = Driver._regroup

    def redoing(self, stepping):
        if self._script.waits == "offer":
            self._script.answer(effects.Again(self.step))
        regroup(self, stepping)

    monkeypatch.setattr(Driver, "_regroup", redoing)
    assert caught(scenario, "repeated the passes")


def test_a_second_plan_for_an_epoch(monkeypatch):
    scenario = passing(fault("gpu_fatal", "h3"))
    proposal = Decider.proposal

    def again(self, now, turn):
        if not self.state.plans:
            return proposal(self, now, turn)
        rival = records.Replan(replace(self.state.plans[0], reason="once more"))
        return records.encode(records.Entry(record=rival, by="c0", wall_ns=0))

    monkeypatch.setattr(Decider, "proposal", again)
    assert caught(scenario, "a plan for epoch 1 follows epoch 1")


def test_a_rollback_for_one_replicas_fault(monkeypatch):
    scenario = passing(fault("gpu_fatal", "h3"))
    monkeypatch.setattr(planner.Planner, "_escalation", lambda *_: "no_live_holder")
    assert caught(scenario, "though [0, 2, 3] could train on")


def test_a_plan_for_an_error_with_no_root_that_takes_a_live_replica_too(monkeypatch):
    hosts = "h1", "h3", "h5", "h7"
    crashes = [fault("rank_crash", host, id=host, cause="exception") for host in hosts]
    scenario = passing(*crashes, job={"dp": 6}, duration_s=20)
    assert outcome_of(scenario).verdicts[0].hosts == []
    raised = planner.replicas_that_raised
    monkeypatch.setattr(planner, "replicas_that_raised", lambda *given: raised(*given) | {4})
    assert caught(scenario, "restarts replicas [4], which depend on no root")
