"""The cost of a restart in a job whose steps no coordinator has timed."""

from msgspec.structs import replace

from firstfault import records
from firstfault.report import goodput
from tests.operator.test_costs import ROOMY, TIMING, Chosen, History, fault, run, scene


def test_a_full_restart_costs_something_though_no_step_has_been_timed():
    """As on real processes: steps are far shorter than configured, and five pass before a stamp."""
    faults = (
        fault("coord_crash", "c0", at_s=7, for_s=70),
        fault("common_cause", "all", mode="raise", at_s=75),
    )
    job, history = ROOMY | {"coordinators": 1}, History()
    observed = run(scene(*faults, job=job, timing=TIMING, duration_s=110))
    for _, value in sorted({each.slot: each.value for each in observed.of(Chosen)}.items()):
        entry = records.decode(value)
        if isinstance(begin := entry.record, records.Begin):
            timing = replace(begin.job.timing, step_s=10 * begin.job.timing.step_s)
            entry = replace(entry, record=replace(begin, job=replace(begin.job, timing=timing)))
        if pace := entry.pace:
            step = pace.step + 5 * pace.lineage
            entry = replace(entry, pace=replace(pace, step=step, step_s=0.0, samples=0))
        history.apply(records.encode(entry))
    assert history.scopes == {"full": 1}
    report = goodput.report(history, None, history.rows[-1].wall_ns, None)
    assert report.lost_s + report.margin_s >= 4
    assert report.brief.startswith("up to ") and report.goodput < 1
