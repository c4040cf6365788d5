"""The only two replicas that hold the state enter different operations, beside a joiner."""

import pytest
from msgspec.structs import replace

from firstfault.attribution.facts import Facts
from firstfault.config.loading import validate
from firstfault.sim.checker import violations
from firstfault.sim.checker.run import Run
from firstfault.sim.checker.verdicts import convictions
from firstfault.sim.fuzz import modes
from firstfault.sim.rank.core import Rank
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.run import play
from tests.open_bugs import the_rest_is_an_open_bug
from tests.virtual.scenes import fault, scene
from tests.virtual.test_same_evidence import seen_by_agents


def disagreeing(culprit):
    crash = fault("rank_crash", "h1", id="crash", at_s=6.1)
    wrong = fault("collective_mismatch", culprit, on="plan", of="crash")
    job, timing = {"tp": 1, "pp": 1, "dp": 3, "spares": 4}, {"step_s": 2.0, "resync_s": 5.0}
    return scene(crash, wrong, job=job, timing=timing, policy={"sit_out": False}, duration_s=40)


@pytest.fixture
def h0_is_in_a_new_operation(monkeypatch):
    """Either it has strayed, or the script has one there and h2 has skipped it."""
    plain = Rank.progress

    def progress(rank, *given):
        at = plain(rank, *given)
        if at.epoch != 1 or not at.pending or at.pending[0].channel[:3] != "dp@":
            return at
        is_new = rank._process.sender.rank == 0
        op = replace(at.pending[0], name="all_gather" if is_new else "all_reduce")
        return replace(at, pending=(op,), familiar=not is_new)

    monkeypatch.setattr(Rank, "progress", progress)


@pytest.mark.usefixtures("h0_is_in_a_new_operation")
def test_nothing_says_which_may_train_on_so_both_restart_and_a_diagnosis_finds_the_culprit():
    seen = []
    for culprit in ("h0", "h2"):
        scenario = disagreeing(culprit)
        run = Run(scenario, play(scenario).observer.history)
        last = run.judgements[-1]
        assert (last.verdict.outcome, last.verdict.hosts) == ("ambiguous", ("h0", "h2"))
        assert [plan.scope for _, plan in run.plans] == ["partial", "full"]
        assert {host for _, host in convictions(run)} == {culprit}
        just_before_s = run.zero_s + last.at_s - 0.01
        seen.append(seen_by_agents(scenario, lambda w, s=just_before_s: w.scheduler.now_s > s))
    assert seen[0] == seen[1]


def test_so_it_is_in_the_fuzzers_run_whose_joiner_is_admitted_and_no_step_is_lost(request):
    """The checker knows which of the two is sound, and objects to nothing else."""
    scenario = validate(modes.draw("everything", 12300292).tables, Scenario)
    run = Run(scenario, play(scenario).observer.history)
    last = run.judgements[-1]
    assert (last.verdict.outcome, last.verdict.hosts) == ("ambiguous", ("h2", "h8"))
    joiner = Facts(last.bundle).positions[5]
    assert (joiner.step, joiner.pending) == (0, ())  # so it breaks no tie
    assert {host for _, host in convictions(run)} == {"h2"}
    assert [each.step for each in run.steps] == list(range(1, len(run.steps) + 1))
    objections = list(violations(run))
    assert all(each.endswith("though [2] could train on") for each in objections)
    assert len(objections) <= 1
    the_rest_is_an_open_bug(request, "nothing says which of the two may train on")
    assert not objections
