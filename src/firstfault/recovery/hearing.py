"""What one coordinator has not heard is no evidence.

One that misses holders which another hears proposes only what hosts have told it themselves. It
leaves to its peers whatever it would conclude from a missing report. That takes the word of a peer
that is up to date and misses fewer, so the one that hears best always decides.
"""

from firstfault import records
from firstfault.attribution.verdict import Finding
from firstfault.observe.roster import Roster
from firstfault.records import Record
from firstfault.recovery.sanctions import has_record, is_away
from firstfault.recovery.state import JobState

CATCHING_UP = 2  # times the roster's patience, for a host that is heard again to have told all


def heard_only_elsewhere(state: JobState, roster: Roster, now_s: float) -> set[str]:
    """The holders that this coordinator leaves to a peer that hears more."""

    def is_awaited(host: str) -> bool:
        return host in state.places and state.runs_ranks(host) and not state.has_finished(host)

    if not roster.is_outheard(is_awaited, now_s):
        return set()
    return set(filter(is_awaited, roster.missed_only_here(state, now_s)))


class Hearing:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._missed_at_s: dict[str, float] = {}  # by holder: when it last was, here alone

    def look(self, now_s: float) -> None:
        state, roster = self._state, self._roster
        self._missed_at_s = {
            host: at_s
            for host, at_s in self._missed_at_s.items()
            if roster.is_heard(host, now_s) and now_s - at_s < CATCHING_UP * roster.patience_s
        }
        self._missed_at_s |= dict.fromkeys(heard_only_elsewhere(state, roster, now_s), now_s)

    def objection(self, record: Record) -> str:
        if not self._missed_at_s or self._rests_on_what_was_told(record):
            return ""
        return f"other coordinators hear {min(self._missed_at_s)}, and this one does not"

    def _rests_on_what_was_told(self, record: Record) -> bool:
        state, plan = self._state, records.plan_of(record)
        verdicts = [record.verdict] if isinstance(record, records.Ruling) else []
        if plan and not verdicts and plan.trigger in ("failure", "stalled_healing"):
            verdicts = [state.incidents[number - 1].verdict for number in plan.incidents]
            if not verdicts:
                return state.replicas_on(self._missed_at_s).isdisjoint(plan.replicas)
        return all(self._was_told(each) for verdict in verdicts for each in verdict.findings)

    def _was_told(self, finding: Finding) -> bool:
        is_heard = bool(finding.hosts) and self._missed_at_s.keys().isdisjoint(finding.hosts)
        return has_record(finding) or (is_heard and not is_away(finding))
