"""Agents that get no orders yet: the ledger has to greet them, or to plan their ranks anew.

See `pool.greetings`. A blank agent's ranks that have trained, or that a coordinator heard run, are
lost, and it is told so. Any others may never have started, so their restart blames nobody.
"""

from firstfault.observe.roster import RECONNECT_S, Roster
from firstfault.pool.greetings import is_blank
from firstfault.records import Begin, Record
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat


def needs_a_greeting(host: str, beat: Heartbeat, state: JobState) -> bool:
    greetings = state.hosts.greetings
    if is_blank(beat, state.ledger):
        return not greetings.has_greeted(host, beat.incarnation)
    return state.running and beat.begun < state.begun and not greetings.has_greeted(host)


def may_have_started(host: str, beat: Heartbeat, state: JobState) -> set[int]:
    """The untrained replicas whose ranks an earlier agent may have started, unknown to this one."""
    if not (state.runs_ranks(host) and is_blank(beat, state.ledger)):
        return set()
    view, greetings = state.view, state.hosts.greetings
    untrained = (state.replicas_on([host]) & state.replicas.untrained).difference(view.parked)
    return {each for each in untrained if greetings.may_have_started(host, view.generation(each))}


class Newcomers:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._since_s: dict[str, float | None] = {}  # of those that lack the job: when in doubt

    def hear(self, host: str, beat: Heartbeat) -> None:
        if is_blank(beat, self._state.ledger) or beat.begun < self._state.begun:
            self._since_s.setdefault(host)
        elif self._since_s:
            self._since_s.pop(host, None)

    def greets(self, record: Record | None, now_s: float) -> dict[str, int]:
        """For the entry of this record. A job's first greets every agent that is heard."""
        state, roster, is_first = self._state, self._roster, isinstance(record, Begin)
        if not (is_first or state.begun or state.ended):
            return {}
        return {
            host: beat.incarnation
            for host in (roster.beats if is_first else self._since_s)
            if roster.is_heard(host, now_s) and not state.contradicts(beat := roster.beats[host])
            if is_first or needs_a_greeting(host, beat, state)
        }

    def in_doubt(self, now_s: float) -> dict[str, set[int]]:
        """With their replicas. Any coordinator that heard those run has had time to say so."""
        state, roster, due = self._state, self._roster, {}
        for host, since_s in self._since_s.items():
            beat = roster.beats[host]
            is_waiting = roster.is_heard(host, now_s) and not needs_a_greeting(host, beat, state)
            if not (is_waiting and (replicas := may_have_started(host, beat, state))):
                self._since_s[host] = None
            elif since_s is None:
                self._since_s[host] = now_s
            elif now_s - since_s >= RECONNECT_S + roster.patience_s:
                due[host] = replicas
        return due
