"""The cost of a restart in a job whose steps no coordinator has timed."""

from msgspec.structs import replace

from firstfault import records
from firstfault.report import goodput
from tests.operator.test_costs import History, entries_of_a_restart_after_unheard_steps


def test_a_full_restart_costs_something_though_no_step_has_been_timed():
    """As on real processes: steps are far shorter than configured, and five pass before a stamp."""
    history = History()
    for entry in entries_of_a_restart_after_unheard_steps():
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
