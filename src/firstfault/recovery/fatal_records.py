"""Puts into the ledger the fatal records that get no verdict, so that each one keeps its host out.

| The record | Becomes |
|---|---|
| Is only noted, as no rank is known to depend on it | A note: its host is given no new place |
| Is of a host that is out already | One more reason, which confirms a verdict that replaced it |
| Is of a host that the job does not list, or no job runs | A quarantine, so that it is drained |
| Is the same, but under observe-only | A reason that keeps its host out, and drains nothing |

Every other fatal record gets a verdict, whose closing sets the host aside.
"""

from firstfault.evidence.events import Event
from firstfault.evidence.positions import NotedRecord
from firstfault.recovery import records
from firstfault.recovery.sanctions import Sanctions, confirmation
from firstfault.recovery.state import JobState

MAX_QUOTED_CHARS = 300


class FatalRecords:
    def __init__(self, state: JobState) -> None:
        self._state = state
        # Each host's latest event of either kind, until the ledger has it or a release voids it.
        self._convicting: dict[str, Event] = {}
        self._noting: dict[str, Event] = {}

    def add(self, event: Event) -> None:
        if event.is_fatal_record:
            _keep_latest(self._convicting, event)
        elif event.snapshot and event.snapshot.noted:
            _keep_latest(self._noting, event)

    def next_record(self, wall_ns: int) -> records.SetAside | None:
        """It goes before any verdict, which might clear the host's other reasons and place it."""
        state, standings = self._state, self._state.standings
        self._convicting = {h: e for h, e in self._convicting.items() if self._is_news(e)}
        self._noting = {
            host: event
            for host, event in self._noting.items()
            if self._is_news(event) and host not in standings.noted
        }
        fatal = {
            host: _words(host, event)
            for host, event in self._convicting.items()
            if event.slot <= state.slot and self._gets_no_verdict(host)
        }
        if state.job.policy.observe_only:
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
            Sanctions(state, wall_ns).for_records(fatal),
            closings=tuple({each.incident: each for each in closings if each}.values()),
        )

    def next_note(self) -> records.SetAside | None:
        """Call it after `next_record`. No verdict waits for this."""
        noted = {
            host: _words(host, event.snapshot.noted)
            for host, event in self._noting.items()
            if event.slot <= self._state.slot and event.snapshot and event.snapshot.noted
        }
        return records.SetAside(noted=noted) if noted else None

    def _gets_no_verdict(self, host: str) -> bool:
        state = self._state
        return not state.running or host not in state.known or state.standings.is_condemned(host)

    def _is_news(self, event: Event) -> bool:
        state, host = self._state, event.host
        if event.slot > state.slot:
            return True  # its host knows of records that have yet to get here
        released = event.slot < state.released.get(host, 0)
        return not released and not state.standings.has(host, "record")


def _keep_latest(events: dict[str, Event], event: Event) -> None:
    if event.host not in events or event.slot > events[event.host].slot:
        events[event.host] = event


def _words(host: str, record: Event | NotedRecord) -> str:
    return f"{host} logged a fatal hardware error ({record.kind}): {record.text[:MAX_QUOTED_CHARS]}"
