"""The checks for harm. Each passes a sound run, and catches a lie in it or a planted bug."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider.core import Decider
from firstfault.recovery.holds import Holds
from firstfault.recovery.state import Aside, JobState
from firstfault.sim import history as seen
from firstfault.sim import outcome
from firstfault.sim.checker import check
from firstfault.sim.checker.deadline import late_verdicts
from firstfault.sim.checker.run import Run
from firstfault.sim.checker.swaps import swaps_come_in_time
from firstfault.sim.fuzz.harm import harm_done
from firstfault.sim.virtual import inspector
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene

REAL = {"step_s": 10.0, "collective_timeout_s": 600.0, "resync_s": 30.0}
SMALL = {"tp": 1, "pp": 2, "dp": 3, "coordinators": 1}


def failed(scenario, history=None):
    history = run(scenario) if history is None else seen.History(history)
    return {line.partition(":")[0] for line in check(scenario, history)}


def harm(scenario):
    return list(harm_done(Run(scenario, run(scenario))))


@pytest.fixture
def decide_once(monkeypatch):
    """Makes the coordinators commit this record once the job has reached a step."""

    def plant(record, step=4):
        proposal, slots = Decider.proposal, []

        def planted(self, now, turn):
            due = self.live(now).step >= step and not self.state.job.policy.observe_only
            if due and slots in ([], [self.state.slot]):
                slots[:] = [self.state.slot]
                return records.encode(records.Entry(record=record, by="c0", wall_ns=0))
            return proposal(self, now, turn)

        monkeypatch.setattr(Decider, "proposal", planted)

    return plant


SIT_OUT = records.SitOut(replicas=(1,), reason="planted", bundle=b"")
RESTART = records.Plan(epoch=1, scope="partial", trigger="failure", reason="planted", replicas=(1,))
ROLL_BACK = replace(RESTART, scope="full", escalation="no_root", replicas=(0, 1, 2))


@pytest.mark.parametrize(
    "world",
    [
        {},
        {"fault": [fault("straggler", "h2", factor=2.0, at_s=0.5)]},
        {"fault": [fault("reporter_crash", "h2", at_s=0.5, for_s=3)]},
        {"fault": [fault("mgmt_partition", "h2", at_s=0.5, for_s=3)]},
        {"fault": [fault("nic_down", "h2", at_s=0.1, for_s=0.1)]},
        {"pause": [{"kind": "evaluation", "every_steps": 4, "for_s": 2.0}]},
    ],
    ids=["no fault", "slow", "no agent", "no management", "long over", "a shared pause"],
)
def test_sitting_out_a_replica_that_had_not_stopped(world, decide_once):
    scenario = scene(job=SMALL, **world)
    assert failed(scenario) == set()
    decide_once(SIT_OUT)
    history = run(scenario)
    assert "dropped" in failed(scenario, history)
    assert outcome.conclude(scenario, history).cost.needless_sit_outs >= 1


@pytest.mark.parametrize(
    "world",
    [
        {"fault": [fault("host_freeze", "h2", at_s=1.6, for_s=2.5)]},
        {"fault": [fault("gpu_hang", "h0", at_s=1.6, for_s=2.5)], "job": {"dp": 4, "ep": 2}},
        {"pause": [{"kind": "loader", "every_steps": 7, "for_s": 2.5, "replica": 1}]},
    ],
    ids=["frozen", "tied to a hung one", "paused alone"],
)
def test_a_replica_that_stopped_may_sit_out(world):
    scenario = scene(**world | {"job": SMALL | world.get("job", {})})
    history = run(scenario)
    assert any(1 not in step.members for step in Run(scenario, history).steps)
    assert failed(scenario, history) == set()


def test_a_rank_that_its_machine_did_not_run_has_stopped(decide_once):
    scenario = scene(job=SMALL)
    decide_once(SIT_OUT)
    history = run(scenario)
    at_s = history.zero_s + 1.6
    assert failed(scenario, [*history, seen.Starved(at_s, (2,), 1.0)]) == set()
    assert failed(scenario, [*history, seen.Starved(at_s, (0,), 1.0)]) == {"dropped"}


@pytest.mark.parametrize("plan", [RESTART, ROLL_BACK], ids=["one replica", "the job"])
def test_restarting_what_had_not_stopped(plan, decide_once):
    """The dead agent then holds up the restart, which is no excuse for the restart itself."""
    decide_once(records.Replan(plan))
    assert "dropped" in failed(scene(fault("reporter_crash", "h2", for_s=3), job=SMALL))


@pytest.mark.parametrize(
    ("trouble", "sound"),
    [
        (fault("benign_error", "h3"), True),
        (fault("rank_crash", "h3"), True),
        (fault("nic_down", "h3", for_s=5), True),
        (fault("nic_down", "h3"), False),
        (fault("gpu_hang", "h3", for_s=5), False),
    ],
    ids=["never at fault", "one crash", "back from an outage", "still out", "it hung"],
)
def test_a_sound_host_left_in_quarantine(trouble, sound, monkeypatch):
    scenario = scene(trouble, job=SMALL, timing={"step_s": 1.0}, duration_s=70)
    history = run(scenario)
    assert failed(scenario, history) == set()
    apply = JobState.apply

    def never_lets_go(self, entry):
        apply(self, entry)
        self.aside["h3"] = Aside("quarantined", "planted")

    monkeypatch.setattr(JobState, "apply", never_lets_go)
    assert failed(scenario, history) == ({"aside"} if sound else set())


@pytest.mark.parametrize("condition", ["training", "stalled"])
def test_a_status_that_never_changes(condition, monkeypatch):
    stall = fault("common_cause", "all", mode="storage_stall", at_s=15, for_s=60)
    scenario = scene(stall, job=SMALL, timing=REAL, duration_s=150)
    assert failed(scenario) == set()
    status = inspector.status
    monkeypatch.setattr(inspector, "status", lambda *of: replace(status(*of), condition=condition))
    assert failed(scenario) == {"status"}


def test_a_verdict_that_takes_over_a_minute():
    job = SMALL | {"elastic": False}  # whose hang is named only at the stall limit
    scenario = scene(fault("gpu_hang", "h3", at_s=12), job=job, timing=REAL, duration_s=100)
    history = run(scenario)
    assert not list(late_verdicts(Run(scenario, history)))
    sooner = [replace(e, at_s=e.at_s - 12.5) if isinstance(e, seen.Fired) else e for e in history]
    assert list(late_verdicts(Run(scenario, seen.History(sooner))))


def test_one_step_that_differs_from_a_job_left_alone(decide_once):
    scenario = scene(job=SMALL)
    assert not harm(scenario)
    decide_once(SIT_OUT)
    assert "is not as it is under observe_only" in harm(scenario)[0]


def test_an_answer_that_costs_more_than_the_fault_and_one_recovery(decide_once):
    scenario = scene(fault("nic_down", "h2", for_s=2), job=SMALL | {"spares": 0}, duration_s=40)
    assert not harm(scenario)
    park = replace(RESTART, parked=(1,), moves={2: ""})
    decide_once(records.Evict(hosts=("h2",), plan=park))
    assert "recoveries account for only" in harm(scenario)[0]


def test_a_sit_out_that_costs_more_than_waiting_would_have():
    """Had the survivors to redo their step, each short freeze would cost them about a step."""
    freezes = [fault("host_freeze", "h2", id=f"f{n}", at_s=25 + 50 * n, for_s=4) for n in range(2)]
    scenario = scene(*freezes, job=SMALL, timing=REAL, duration_s=110)
    history = run(scenario)
    assert not list(harm_done(Run(scenario, history)))
    drops_s = [d.at_s for d in Run(scenario, history).decisions if type(d.record) is type(SIT_OUT)]
    redone = seen.History(
        replace(each, at_s=each.at_s + 8 * sum(s < each.at_s - history.zero_s for s in drops_s))
        if isinstance(each, seen.Applied)
        else each
        for each in history
    )
    assert "later than under observe_only" in next(harm_done(Run(scenario, redone)))


def test_a_swap_that_is_put_off(monkeypatch):
    scenario = scene(fault("gpu_hang", "h3", at_s=12), job=SMALL, timing=REAL, duration_s=190)
    assert not list(swaps_come_in_time(Run(scenario, run(scenario))))
    monkeypatch.setattr(Holds, "why_wait", lambda *_: "planted")
    monkeypatch.setattr(Holds, "is_hopeless", lambda self, n, *of: self._held_s(n, of[-1]) > 100)
    assert "with its spares idle" in next(swaps_come_in_time(Run(scenario, run(scenario))))
