"""Puts into the ledger the fatal records that get no verdict, so that each one keeps its host out.

| The record | Becomes |
|---|---|
| Is only noted, as no rank is known to depend on it | A note: its host is given no new place |
| Is of a host that is out already | One more reason, which confirms a verdict that replaced it |
| Is of a host that the job does not list, or no job runs | A quarantine, so that it is drained |
| Is of a host whose verdict for a lesser device error is held | Likewise |
| Is the same, but under observe-only | A reason that keeps its host out, and drains nothing |
| Is of a link, and came as another host's GPU died | An *echo*, which counts for nothing |
| Was in the backlog of an agent that was down at its release | A suspicion, until a test passes |
| Is from around a reboot, and cannot be dated | Likewise |
| May have been in a part of a log that was never read | A test, once its host is idle |

Every other fatal record gets a verdict, whose closing sets the host aside. If no plan can be made
there is no closing, and the host is set aside without one.
"""

from collections import deque
from collections.abc import Callable
from math import inf

from firstfault import records
from firstfault.attribution.records import LINK_MOMENT_S
from firstfault.attribution.verdict import claim_of
from firstfault.effects import Now
from firstfault.evidence.events import COVERED, LINK_ERROR, LOG_GAP, UNDATED, Event
from firstfault.evidence.positions import NotedRecord
from firstfault.job.spec import Job
from firstfault.pool.breaker import Breaker
from firstfault.recovery.sanctions import Sanctions, confirmation
from firstfault.recovery.state import JobState

MAX_QUOTED_CHARS = 300
ECHO_NS = 2 * 10**9  # by two hosts' clocks, as they read or as their heartbeats line them up
MAX_ROOTS = 64
IN_A_BACKLOG = "it logged a fatal line while its agent was down, maybe after its release"

_WHY_TESTED = {
    UNDATED: "its log has a fatal line that cannot be dated, and may be from after its repair",
    LOG_GAP: "a part of its log was never read, and may have held a fatal line",
}
_OF_A_DEAD_GPU = ("gpu_off_bus", "gsp_", "ecc_uncorrectable", "ecc_uncontained")


class FatalRecords:
    def __init__(
        self,
        state: JobState,
        first_job: Job | None = None,
        skew_ns: Callable[[str, str], int] = lambda _host, _other: 0,
    ) -> None:
        self._state, self._first_job, self._skew_ns = state, first_job, skew_ns
        # Each host's latest event of either kind, until the ledger has it or a release voids it.
        self._convicting: dict[str, Event] = {}
        self._noting: dict[str, Event] = {}
        self._of_links: dict[str, Event] = {}
        self._covered: dict[str, Event] = {}
        self._in_doubt: dict[str, Event] = {}  # by id, until a diagnosis is queued for it
        self._roots: deque[Event] = deque(maxlen=MAX_ROOTS)  # the latest of dead GPUs
        self._linked_at_s = -inf  # when a link's error was last news

    def add(self, event: Event, now_s: float) -> None:
        if event.kind == COVERED:
            _keep_latest(self._covered, event)
        elif event.kind in _WHY_TESTED:
            self._in_doubt[event.id] = event
        elif event.is_link_record:
            _keep_latest(self._of_links, event)
            self._linked_at_s = now_s
            if (noted := self._noting.get(event.host)) and _notes_a_link(noted):
                del self._noting[event.host]
        elif event.is_fatal_record:
            _keep_latest(self._convicting, event)
            # Only an agent's record, which has a snapshot, is stamped as it happens.
            if event.snapshot and event.kind.startswith(_OF_A_DEAD_GPU):
                self._roots.append(event)
        elif event.snapshot and event.snapshot.noted:
            known = self._noting.get(event.host)
            if _notes_a_link(event) and not (known and _link_ns(known) == _link_ns(event)):
                self._linked_at_s = now_s
            _keep_latest(self._noting, event)

    def keep(self, is_kept: Callable[[Event], bool]) -> None:
        for events in (self._convicting, self._noting, self._of_links, self._covered):
            for host in [host for host, event in events.items() if not is_kept(event)]:
                del events[host]

    def next_record(self, now: Now) -> records.SetAside | records.QueueDiagnosis | None:
        """It goes before any verdict, which might clear the host's other reasons and place it."""
        state, standings = self._state, self._state.standings
        self._convicting = {h: e for h, e in self._convicting.items() if self._is_news(e)}
        self._noting = {
            host: event
            for host, event in self._noting.items()
            if self._is_news(event) and host not in standings.noted
            if not 0 < _link_ns(event) <= state.echoed.get(host, 0)
        }
        self._of_links = {h: e for h, e in self._of_links.items() if self._is_news(e)}
        if record := self._echoes() or self._doubts() or self._test_for(UNDATED):
            return record
        of_links = self._of_links if self._links_have_settled(now.mono_s) else {}
        fatal = {
            host: _words(host, event)
            for host, event in (of_links | self._convicting).items()
            if event.slot <= state.slot and self._gets_no_verdict(event)
        }
        job = state.job if state.begun else self._first_job
        if job and job.policy.observe_only:
            return records.SetAside(observed=fatal) if fatal else None
        if not state.running:
            notes = standings.noted.items()
            fatal |= {host: note.text for host, note in notes if not standings.has(host, "record")}
        if not fatal:
            return None
        closings = (
            confirmation(state, host, "its host has since logged a fatal record") for host in fatal
        )
        return records.SetAside(
            Sanctions(state, now.wall_ns).for_records(fatal),
            closings=tuple({each.incident: each for each in closings if each}.values()),
        )

    def next_note(self, now_s: float) -> records.SetAside | records.QueueDiagnosis | None:
        """Call it after `next_record`. No verdict waits for this."""
        noted = {
            host: _words(host, event.snapshot.noted)
            for host, event in self._noting.items()
            if event.slot <= self._state.slot and event.snapshot and event.snapshot.noted
            if self._links_have_settled(now_s) or not _notes_a_link(event)
        }
        return records.SetAside(noted=noted) if noted else self._test_for(LOG_GAP)

    def of_held_verdicts(self, wall_ns: int) -> records.SetAside | None:
        """For when their plan is blocked. By then any replica that had to save has done so."""
        state = self._state
        breaker = Breaker(state.standings, state.job, wall_ns)
        aside = {
            host: breaker.quarantine(host, finding.summary, incident.number)
            for incident in state.held()
            for finding in incident.verdict.findings
            if claim_of(finding) == "fault"
            for host in finding.hosts
            if state.released.get(host, 0) <= incident.slot
            if not state.standings.has(host, "record")
        }
        return records.SetAside(aside) if aside else None

    def _echoes(self) -> records.SetAside | None:
        found = [
            (host, root.host, at_ns)
            for host, event in (*self._noting.items(), *self._of_links.items())
            if event.slot <= self._state.slot and host not in self._convicting
            if (at_ns := _link_ns(event))
            for root in self._roots
            if root.host != host and self._came_with(root, host, at_ns)
        ]
        if not found:
            return None
        last_ns = max(at_ns for _, _, at_ns in found)
        return records.SetAside(echoes={h: root for h, root, _ in found}, echoes_to_ns=last_ns)

    def _came_with(self, root: Event, host: str, at_ns: int) -> bool:
        """Heartbeats that are held up can make a right clock look wrong."""
        gap_ns = at_ns - root.wall_ns
        return min(abs(gap_ns), abs(gap_ns - self._skew_ns(host, root.host))) <= ECHO_NS

    def _doubts(self) -> records.QueueDiagnosis | None:
        """Once for each release."""
        state = self._state
        self._covered = {
            host: event
            for host, event in self._covered.items()
            if event.slot > state.slot
            or (host in state.hosts.lately_released and event.slot >= state.released[host])
        }
        due = tuple(host for host, event in self._covered.items() if event.slot <= state.slot)
        if not due or state.job.policy.observe_only:
            return None
        return records.QueueDiagnosis(due, IN_A_BACKLOG, fenced=True)

    def _test_for(self, kind: str) -> records.QueueDiagnosis | None:
        """A gap says nothing against its host, and may be in every host's log. It fences none."""
        state, known = self._state, self._in_doubt.items()
        self._in_doubt = {key: event for key, event in known if key not in state.hosts.answered}
        due = {key: event.host for key, event in self._in_doubt.items() if event.kind == kind}
        if not due:
            return None
        job = state.job if state.begun else self._first_job or state.job
        is_fenced = kind == UNDATED and not job.policy.observe_only
        hosts = tuple(dict.fromkeys(due.values()))
        return records.QueueDiagnosis(hosts, _WHY_TESTED[kind], is_fenced, tuple(due))

    def _links_have_settled(self, now_s: float) -> bool:
        return now_s - self._linked_at_s >= LINK_MOMENT_S

    def _gets_no_verdict(self, event: Event) -> bool:
        state, host = self._state, event.host
        held = (each for incident in state.held() for each in incident.verdict.findings)
        origins = (each for each in held if each.trouble == "broken" and claim_of(each) == "origin")
        if not event.is_link_record and any(each.hosts == (host,) for each in origins):
            return True
        return not state.running or host not in state.known or state.standings.is_condemned(host)

    def _is_news(self, event: Event) -> bool:
        state, host = self._state, event.host
        if event.slot > state.slot:
            return True  # its host knows of records that have yet to get here
        return not state.is_void(event) and not state.standings.has(host, "record")


def _notes_a_link(event: Event) -> bool:
    noted = event.snapshot.noted if event.snapshot else None
    return noted is not None and noted.kind == LINK_ERROR


def _link_ns(event: Event) -> int:
    """When its host logged the link's error that it is or notes; 0 if there is none."""
    if event.is_link_record:
        return event.wall_ns
    noted = event.snapshot.noted if event.snapshot else None
    return noted.wall_ns if noted and noted.kind == LINK_ERROR else 0


def _keep_latest(events: dict[str, Event], event: Event) -> None:
    known = events.get(event.host)
    if known is None or (event.slot, event.wall_ns) > (known.slot, known.wall_ns):
        events[event.host] = event


def _words(host: str, record: Event | NotedRecord) -> str:
    return f"{host} logged a fatal hardware error ({record.kind}): {record.text[:MAX_QUOTED_CHARS]}"
