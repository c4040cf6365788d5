"""Diagnoses written straight into a test's ledger."""

from firstfault import records
from firstfault.job.diagnosis import Conclusion
from firstfault.report.history import History


def diagnose(cluster, paths=(), **outcomes):
    cluster.apply(records.Diagnose(tuple(outcomes)))
    conclusions = {host: Conclusion(outcome, "") for host, outcome in outcomes.items()}
    failed = (host for host, outcome in outcomes.items() if outcome == "failed")
    aside = {host: records.Aside("quarantined", "it failed") for host in failed}
    number = cluster.state.hosts.diagnoses.count
    cluster.apply(records.Diagnosed(number, conclusions, aside=aside, paths=paths))


def refill(cluster):
    cluster.apply(records.Replan(cluster.planner({}).for_refill()))
    cluster.heal()


def to_be_drained(cluster):
    history = History()
    for value in cluster.values:
        history.apply(value)
    return [each.host for each in history.quarantines]
