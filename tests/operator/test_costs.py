"""The cost that operators are shown, against what the harness saw the job lose."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.report import goodput, incidents
from firstfault.report.costs import Charge, Costs
from firstfault.report.history import History
from firstfault.sim.checker.run import Run
from firstfault.sim.history import Chosen
from firstfault.sim.outcome import conclude
from firstfault.sim.virtual.run import run
from tests.decider.site import Site
from tests.open_bugs import open_bug
from tests.virtual.scenes import fault, scene

TIMING = {"step_s": 2, "collective_timeout_s": 20, "resync_s": 6}
ROOMY = {"spares": 6}
CASES = {
    "dead GPU": (ROOMY, fault("gpu_fatal", "h3", at_s=13)),
    "dead process": (ROOMY, fault("rank_crash", "h3", at_s=13.7)),
    "hang": (ROOMY, fault("gpu_hang", "h3", at_s=13)),
    "dead host": (ROOMY, fault("host_crash", "h3", at_s=12.3)),
    "dead port": (ROOMY, fault("nic_down", "h3", at_s=13)),
    "dead path": (ROOMY, fault("path_blackhole", "h2", "h3", at_s=13)),
    "short freeze": (ROOMY, fault("host_freeze", "h3", at_s=13, for_s=8)),
    "rollback": (ROOMY, fault("common_cause", "all", mode="raise", at_s=33)),
    "storage stall": (ROOMY, fault("common_cause", "all", mode="storage_stall", at_s=13, for_s=40)),
    "no spare": ({"spares": 0}, fault("gpu_fatal", "h3", at_s=13)),
    "two at once": (ROOMY, fault("gpu_fatal", "h3", at_s=13), fault("host_crash", "h6", at_s=14)),
    "coordinators restart": (
        ROOMY,
        fault("gpu_hang", "h3", at_s=13),
        fault("coord_crash", "c0", at_s=20, for_s=1),
        fault("coord_crash", "c1", at_s=28, for_s=1),
        fault("coord_crash", "c2", at_s=36, for_s=1),
    ),
}


def history_of(observed):
    history = History()
    for _, value in sorted({each.slot: each.value for each in observed.of(Chosen)}.items()):
        history.apply(value)
    return history


def details(*faults, **tables):
    history = history_of(run(scene(*faults, **tables)))
    figures = goodput.Figures(history, None, history.rows[-1].wall_ns)
    numbers = (each.number for each in history.briefs)
    return [incidents.detail(history, None, figures, number, {}) for number in numbers]


def shown_and_seen(job, *faults, seed=0, pause=(), **timing):
    tables = {"job": job, "timing": TIMING | timing, "pause": list(pause)}
    scenario = scene(*faults, **tables, duration_s=110, seed=seed)
    history = history_of(observed := run(scenario))
    report = goodput.report(history, None, history.rows[-1].wall_ns, None)
    return report, conclude(scenario, observed)


@pytest.mark.parametrize("case", CASES)
def test_the_ledger_gives_the_time_that_the_job_lost(case):
    report, outcome = shown_and_seen(*CASES[case])
    assert report.disturbances
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, abs=0.15)
    assert 0 < report.goodput < 1
    if case != "no spare":  # whose replica goes on missing steps after the last entry
        assert all(each.cost.settled for each in report.disturbances)
        assert report.replica_steps_dropped == outcome.cost.replica_steps_dropped


def test_with_uneven_steps_the_margin_nearly_always_covers_the_time_that_the_job_lost():
    covered = 0
    for seed, case in enumerate(["dead GPU", "hang", "rollback"] * 4):
        report, outcome = shown_and_seen(*CASES[case], seed=seed, uneven=0.3)
        # A hang's margin also covers the steps from its sit-out to its plan.
        assert 0 < report.margin_s < (10 if case == "hang" else 5)
        (only,) = (each.cost.brief for each in report.disturbances)
        assert {each.brief for each in (report, *report.causes, *report.offenders)} == {only}
        covered += abs(report.lost_s - outcome.cost.lost_s) <= report.margin_s
    assert covered >= 10  # of 12, where 19 in 20 are expected


def test_an_unchanged_script_is_charged_until_it_moves_again_even_with_no_quorum():
    job = ROOMY | {"elastic": False}
    freeze = fault("common_cause", "all", mode="storage_stall", at_s=13, for_s=19)
    no_quorum = fault("coord_stall", "c1", "c2", what="process", at_s=31.5, for_s=15)
    with_quorum, _ = shown_and_seen(job, freeze, collective_timeout_s=15)
    without, _ = shown_and_seen(job, freeze, no_quorum, collective_timeout_s=15)
    assert with_quorum.lost_s == pytest.approx(19, abs=2)
    assert without.lost_s == pytest.approx(with_quorum.lost_s, abs=1)


def test_a_slow_host_is_charged_for_the_steps_that_it_lengthened():
    report, outcome = shown_and_seen(ROOMY, fault("straggler", "h3", at_s=30, factor=2))
    assert [each.cause for each in report.causes] == ["slow"]
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, rel=0.25)


def test_a_slow_host_that_keeps_its_place_is_charged_for_as_long():
    report, _ = shown_and_seen({"spares": 0}, fault("straggler", "h3", at_s=20, factor=1.6))
    assert report.lost_s == pytest.approx((report.trained_s - 20) * 0.6 / 1.6, rel=0.25)


def test_a_slow_host_that_is_named_soon_is_not_charged_for_whole_steps():
    slow = fault("straggler", "h3", at_s=30.2, factor=4)
    report, outcome = shown_and_seen(ROOMY, slow, step_s=0.5)
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, rel=0.25)


def test_the_stages_of_a_verdict_count_a_wait_for_a_quorum_once():
    outage = fault("coord_crash", "c1", "c2", at_s=10, for_s=22)
    scenario = scene(outage, fault("gpu_fatal", "h3", at_s=15), job=ROOMY, duration_s=50)
    made = (records.decode(each.value).record for each in run(scenario).of(Chosen))
    ruling = next(each for each in made if isinstance(each, records.Ruling))
    assert 10 < sum(ruling.spent_s.values()) < 20


def test_a_job_with_no_fault_loses_nothing():
    report, _ = shown_and_seen(ROOMY)
    assert (report.goodput, report.lost_s, report.hosts) == (1.0, 0.0, ())


def test_the_host_with_most_incidents_is_listed_first():
    report, _ = shown_and_seen(
        {"spares": 0},
        fault("rank_crash", "h0", at_s=9),
        fault("rank_crash", "h5", at_s=40),
        fault("rank_crash", "h5", at_s=80, gpu=1, cause="segfault"),
    )
    assert report.hosts == ("h5", "h0")


def test_a_host_that_is_slow_no_more_is_not_charged_for_an_evaluation():
    costs = Costs(Site.training().state)
    charge = Charge("slow", 0, set(), usual_s=1.0, slow_host="h3", delay_s=1.0)
    costs._pace, costs.open = records.Pace(0, 100, 0, 1.0), [charge]
    (later,) = costs.so_far(records.Pace(0, 150, 70 * 10**9, 1.0), 70 * 10**9)
    assert later.lost_s == 0


def test_a_slow_host_with_no_verdict_is_charged_for_the_time_that_it_costs():
    report, outcome = shown_and_seen({"spares": 0}, fault("straggler", "h3", at_s=20, factor=1.2))
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, rel=0.25)
    assert [(each.cause, each.times) for each in report.causes] == [("slowed", 1)]


def stall(at_s, for_s, **keys):
    return fault("common_cause", "all", mode="storage_stall", at_s=at_s, for_s=for_s, **keys)


PATIENT = {"collective_timeout_s": 600, "step_s": 1}
SMALL = {"tp": 1, "pp": 1, "dp": 3, "spares": 1}
EVALUATION = {"kind": "evaluation", "every_steps": 20, "for_s": 15, "declared": True}
NO_VERDICT = {
    "one stall": (SMALL, stall(10, 30)),
    "two alike, and close together": (SMALL, stall(10, 20), stall(33, 20, id="again")),
    "a short one, just before an incident": (
        SMALL,
        stall(10, 4),
        fault("gpu_fatal", "h1", at_s=16),
    ),
    "a script with no steps": (SMALL | {"elastic": False}, stall(10, 30)),
    "coordinators restart": (SMALL, stall(10, 30), fault("coord_crash", "all", at_s=20, for_s=5)),
    "no quorum": (SMALL, stall(10, 30), fault("coord_crash", "c1", "c2", at_s=20, for_s=40)),
    "the proposer is paused past its end": (
        SMALL,
        stall(10, 10),
        fault("coord_stall", "c0", what="process", at_s=15, for_s=30),
    ),
}


@pytest.mark.parametrize("case", NO_VERDICT)
def test_a_stall_that_ends_with_no_verdict_is_counted_once(case):
    report, outcome = shown_and_seen(*NO_VERDICT[case], **PATIENT)
    assert report.causes[0].cause == "stood"
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, abs=0.4)
    assert report.goodput < 0.97 and not report.unheard_s


def test_a_declared_evaluation_is_no_loss():
    report, _ = shown_and_seen(SMALL, pause=[EVALUATION], **PATIENT)
    assert (report.goodput, report.disturbances) == (1.0, ())


@pytest.mark.parametrize(("for_s", "every_steps"), [(25, 50), (3, 20)])
def test_nor_is_one_that_every_replica_makes_without_declaring_it(for_s, every_steps):
    pause = EVALUATION | {"declared": False, "for_s": for_s, "every_steps": every_steps}
    report, _ = shown_and_seen(SMALL, pause=[pause], **PATIENT | {"step_s": 0.3})
    assert (report.goodput, report.disturbances) == (1.0, ())


def test_a_wait_for_storage_between_steps_is_a_loss():
    pause = EVALUATION | {"declared": False, "every_steps": 1, "for_s": 0.9}
    timing = PATIENT | {"step_s": 0.1}
    report, outcome = shown_and_seen(SMALL, stall(10.5, 30), pause=[pause], **timing)
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, abs=1.0)


STANDBY = {"spares": 8, "standby": 1}


@pytest.mark.parametrize("microbatches", [{}, {"microbatches": 8}], ids=["seats", "shares"])
@pytest.mark.parametrize("case", ["dead GPU", "hang", "dead host", "two at once"])
def test_a_replica_that_a_standby_covers_for_misses_no_more_steps(case, microbatches):
    report, outcome = shown_and_seen(STANDBY | microbatches, *CASES[case][1:])
    assert report.replica_steps_dropped == outcome.cost.replica_steps_dropped
    missed = sum(max(outcome.step_batches) - each for each in outcome.step_batches)
    wasted_s = report.lost_s + missed / max(outcome.step_batches) * TIMING["step_s"]
    assert (1 - report.goodput) * report.trained_s == pytest.approx(wasted_s, abs=0.1)
    assert (report.standby, report.standbys_left) == (1, 1)


def test_an_absence_under_a_global_batch_is_charged_once():
    report, _ = shown_and_seen(ROOMY | {"microbatches": 6}, *CASES["dead host"][1:])
    assert report.replica_steps_dropped > 5
    assert report.goodput == pytest.approx(1 - report.lost_s / report.trained_s, abs=1e-3)


def test_an_evaluation_that_nobody_heard_is_shown_as_unknown():
    cut = fault("mgmt_partition", "all", at_s=17, for_s=22)
    report, _ = shown_and_seen(SMALL, cut, pause=[EVALUATION], **PATIENT)
    assert (report.brief, report.unmeasured) == ("up to 15.0 s", 1)
    assert report.goodput_brief.endswith("and 100.00%")


@pytest.mark.parametrize(
    ("pause", "step_s"),
    [(EVALUATION, 1), ({"kind": "checkpoint", "every_steps": 20, "for_s": 0.9}, 0.44)],
    ids=["declared", "a threefold step that is not"],
)
def test_an_incident_is_not_charged_for_the_scripts_own_pauses(pause, step_s):
    timing, pause = PATIENT | {"step_s": step_s, "resync_s": 20}, {"declared": False} | pause
    report, outcome = shown_and_seen(
        SMALL, fault("host_crash", "h1", at_s=15), pause=[pause], **timing
    )
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, abs=0.15)


def test_a_very_slow_hosts_first_steps_are_not_charged_as_stalls_too():
    report, outcome = shown_and_seen(ROOMY, fault("straggler", "h3", at_s=20, factor=4))
    assert [each.cause for each in report.causes] == ["slow"]
    assert report.lost_s == pytest.approx(outcome.cost.lost_s, rel=0.1)


def test_a_verdicts_time_includes_that_for_which_every_coordinator_was_down():
    down = fault("coord_crash", "all", at_s=10, for_s=20)
    timing = {"step_s": 1, "collective_timeout_s": 10}
    frozen = fault("host_freeze", "h0", at_s=15, for_s=35)
    (found,) = details(down, frozen, job=ROOMY, timing=timing, duration_s=40)
    assert 15 < sum(found.spent_s.values()) < 20 and found.spent_s["decide"] > 12


def test_a_replacement_that_fails_before_it_trains_leaves_the_rest_to_the_next_incident():
    faults = fault("gpu_fatal", "h1", at_s=8), fault("gpu_fatal", "spare0", at_s=12, id="again")
    timing = {"step_s": 1, "collective_timeout_s": 10, "resync_s": 10}
    first, then = details(*faults, job=SMALL | {"spares": 2}, timing=timing, duration_s=35)
    assert (first.incident.superseded_by, then.incident.supersedes) == (2, (1,))
    assert [each.name for each in first.milestones] == ["verdict", "plan"]
    assert then.milestones[-1].after_s > 10
    dropped = [each.incident.cost.replica_steps_dropped for each in (first, then)]
    assert dropped == pytest.approx([4, 11], abs=1)


def test_the_hosts_of_an_ambiguous_verdict_share_its_cost():
    report, _ = shown_and_seen(*CASES["dead path"])
    assert len(report.offenders) == 2
    assert sum(each.lost_s for each in report.offenders) == pytest.approx(report.lost_s, abs=0.01)


@pytest.mark.parametrize("seed", range(4))
def test_the_margin_of_a_hang_in_uneven_steps_is_under_five_seconds_once_steps_are_known(seed):
    report, outcome = shown_and_seen(ROOMY, fault("gpu_hang", "h3", at_s=65), seed=seed, uneven=0.3)
    assert abs(report.lost_s - outcome.cost.lost_s) <= report.margin_s < 5


def test_after_six_uneven_steps_it_is_wider_and_the_report_says_so():
    report, outcome = shown_and_seen(*CASES["hang"], seed=1, uneven=0.3)
    assert abs(report.lost_s - outcome.cost.lost_s) <= report.margin_s
    assert report.margin_s > 5 and report.brief.startswith("under ")


def entries_of_a_restart_after_unheard_steps():
    faults = (
        fault("coord_crash", "c0", at_s=7, for_s=70),
        fault("common_cause", "all", mode="raise", at_s=75),
    )
    observed = run(scene(*faults, job=ROOMY | {"coordinators": 1}, timing=TIMING, duration_s=110))
    values = {each.slot: each.value for each in observed.of(Chosen)}
    return [records.decode(values[slot]) for slot in sorted(values)]


def test_a_full_restart_costs_its_own_time_though_the_steps_before_it_went_unheard():
    """The only step that had been timed was a slow first one."""
    history = History()
    for entry in entries_of_a_restart_after_unheard_steps():
        if (pace := entry.pace) and not pace.lineage:
            entry = replace(entry, pace=replace(pace, step_s=4.0, samples=1))
        history.apply(records.encode(entry))
    assert history.scopes == {"full": 1}
    assert goodput.report(history, None, history.rows[-1].wall_ns, None).lost_s >= 4


@open_bug("short-handed steps are charged again when they are undone")
def test_goodput_after_a_rollback_is_the_share_of_time_that_its_steps_took():
    freeze, back = (
        fault("host_freeze", "h1", at_s=14, for_s=15),
        fault("rollback", step=10, at_s=40),
    )
    job, timing = (
        {"tp": 1, "pp": 1, "dp": 2, "spares": 1},
        {"step_s": 1, "collective_timeout_s": 600},
    )
    scenario = scene(freeze, back, job=job, timing=timing, duration_s=55)
    history = history_of(observed := run(scenario))
    report = goodput.report(history, None, history.rows[-1].wall_ns, None)
    *_, last = (each for each in Run(scenario, observed).steps if each.at_s <= report.trained_s)
    assert report.goodput == pytest.approx(last.step / report.trained_s, abs=0.03)
