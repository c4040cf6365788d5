"""Prometheus metrics. Every label's values are fixed here, so no host or log line adds a series.

All but the live gauges are read from the ledger, and so agree between coordinators.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from firstfault.attribution.verdict import Claim, Outcome
from firstfault.coordinator.api.hooks import OUTCOMES
from firstfault.coordinator.api.reports import Reports
from firstfault.evidence.events import Role
from firstfault.report import alarms
from firstfault.report.history import is_broken
from firstfault.report.hosts import ASIDE
from firstfault.report.incidents import STAGES
from firstfault.report.models import Condition

MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8"


def render(reports: Reports, event_counts: Mapping[str, int]) -> bytes:
    return generate_latest(_Collected([*_gauges(reports), *_counters(reports, event_counts)]))


class _Collected(Collector):
    def __init__(self, metrics: list[Metric]) -> None:
        self._metrics = metrics

    def collect(self) -> Iterable[Metric]:
        return self._metrics


def _gauges(reports: Reports) -> Iterator[Metric]:
    status, quorum, state = reports.status(), reports.quorum, reports.history.state
    members, stores = quorum.members if quorum else (), reports.stores
    broken = sum(is_broken(state, host) for host in state.standings.reasons)
    held = len(state.held()) - len(state.early())
    behind_s = reports.live.behind_s if reports.live else 0.0
    for name, about, value in (
        ("quorum", "1 while this coordinator is in a quorum.", bool(quorum and quorum.has_quorum)),
        ("coordinators", "Configured coordinators.", len(members)),
        ("coordinators_voting", "Those that vote.", sum(m.state == "voting" for m in members)),
        ("ledger_slots", "Ledger entries known here.", status.slot),
        ("epoch", "The current failure epoch.", status.epoch),
        ("step", "The highest step that a host has reported.", status.step),
        ("attention", "Matters that need an operator now.", len(status.attention)),
        ("paused", "1 while plans are paused.", status.paused),
        ("incidents_held", "Verdicts whose plan waits, but for provisional ones.", held),
        ("stores_failing", "Stores here that cannot write.", sum(bool(s.trouble) for s in stores)),
        ("store_bytes", "Evidence on this disk.", sum(s.size_bytes for s in stores)),
        ("events_missing", "Held by peers and not yet here; 1 if unknown.", reports.missing),
        ("spares", "Hosts in the spare pool.", len(status.spares)),
        ("spares_ready", "Spares that are heard and healthy.", len(status.ready_spares)),
        ("standbys", "Standby replicas that the running job has.", status.standby * state.running),
        ("standbys_left", "Replicas that can leave at no cost to steps.", status.standbys_left),
        ("hosts_stalled", "Hosts with a rank that holds still.", status.stalled_hosts),
        ("hosts_diagnosing", "Hosts whose tests are running.", len(status.diagnosing)),
        ("hosts_broken", "Hosts that are shown to be broken, and not released.", broken),
        ("hosts_unheard", "Hosts whose heartbeats are overdue here.", len(status.unheard)),
        ("behind_seconds", "How long hosts' messages have waited to be read here.", behind_s),
    ):
        yield GaugeMetricFamily(f"firstfault_{name}", about, float(value))
    holders = len(state.replicas.holders) if state.running else 0
    replicas = {
        "training": status.training,
        "waiting": holders - status.training,
        "healing": status.replicas - holders - len(status.parked) if state.running else 0,
        "parked": len(status.parked),
    }
    yield _family("replicas", "Replicas, by state.", "state", replicas, replicas)
    about = "1 for the job's condition."
    yield _family("job", about, "condition", get_args(Condition), {status.condition: 1})
    standing: dict[str, int] = {each.kind: 1 for each in alarms.standing(state, reports.live)}
    yield _family("alarm", "1 while it stands.", "kind", get_args(alarms.AlarmKind), standing)
    aside = Counter[str](row.standing for row in status.aside)
    yield _family("hosts_aside", "Hosts that may hold no place.", "standing", ASIDE, aside)
    spent_s = state.incidents[-1].spent_s if state.incidents else {}
    spent_s = spent_s | (reports.live.spent_s.get(status.incidents, {}) if reports.live else {})
    report = reports.report()
    yield GaugeMetricFamily("firstfault_goodput", "As in `firstfault report`.", report.goodput)
    # Gauges, because the cost of an incident that is still open can also fall.
    yield GaugeMetricFamily("firstfault_lost_seconds", "Over the whole ledger.", report.lost_s)
    about = "Of the lost seconds, those in which the job may have trained unheard."
    yield GaugeMetricFamily("firstfault_unheard_seconds", about, report.unheard_s)
    dropped = report.replica_steps_dropped
    yield GaugeMetricFamily("firstfault_replica_steps_dropped", "Over the whole ledger.", dropped)
    about = "How long each stage of the response to the latest incident took."
    yield _family("last_incident_seconds", about, "stage", STAGES, spent_s)


def _counters(reports: Reports, event_counts: Mapping[str, int]) -> Iterator[Metric]:
    history = reports.history
    outcomes, closed = history.outcomes, history.closed
    yield _family("verdicts_total", "Committed verdicts.", "outcome", get_args(Outcome), outcomes)
    about = "Verdicts that name hosts, by what they claim of them."
    yield _family("claims_total", about, "claim", get_args(Claim), history.claims)
    about, ends = "Hosts whose diagnosis has ended.", ("passed", "failed", "inconclusive")
    yield _family("diagnoses_total", about, "outcome", ends, history.conclusions)
    ways = ("resumed", "replaced", "confirmed", "ended")
    yield _family("verdicts_closed", "Verdicts, by how they last closed.", "how", ways, closed)
    yield _family("plans_total", "Committed plans.", "scope", ("partial", "full"), history.scopes)
    yield _family("hooks_total", "Finished hooks.", "outcome", OUTCOMES, history.hook_outcomes)
    roles = Counter[str]()
    for kind, count in event_counts.items():
        roles[kind.partition("/")[0]] += count
    # A gauge, because retention lowers it.
    yield _family("events_stored", "Events on this disk.", "role", get_args(Role), roles)
    stored = sum(store.stored_events for store in reports.stores)
    yield CounterMetricFamily("firstfault_events_synced", "Since this process started.", stored)
    refused = reports.live.refused if reports.live else 0
    yield CounterMetricFamily("firstfault_fenced_acts", "Refused acts of fenced ranks.", refused)


def _family(
    name: str, about: str, label: str, values: Iterable[str], found: Mapping[str, float]
) -> Metric:
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = kind(f"firstfault_{name}", about, labels=[label])
    for value in values:
        family.add_metric([value], found.get(value, 0))
    return family
