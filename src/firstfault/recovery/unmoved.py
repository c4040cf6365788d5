"""A hang that was named early, and that the rules cannot find again for want of reports.

They need the root's report and a twin's, both current and of this view. Reports that come late,
amid regroups, may never be that. But the verdict has shown that a twin got past the point, so all
that is left to show is that the rank has not moved since. Its heartbeats say so.
"""

from dataclasses import dataclass

from firstfault.attribution.case import Case
from firstfault.attribution.verdict import Finding, Verdict
from firstfault.observe.roster import Roster
from firstfault.recovery.holds import CALM_SETTLES
from firstfault.recovery.state import JobState


@dataclass
class _Watch:
    since_s: float
    judged_at_s: float  # when the rules last had enough to time one of its roots themselves


class Unmoved:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._watches: dict[int, _Watch] = {}  # by incident

    def look(self, case: Case | None, now_s: float) -> None:
        held = [each for each in self._state.held() if all(map(_is_hang, each.verdict.findings))]
        known = self._watches
        self._watches = {x.number: known.get(x.number, _Watch(now_s, now_s)) for x in held}
        judged = _judged(case) if case and held else set()
        for incident in held:
            if not judged.isdisjoint(incident.verdict.hosts):
                self._watches[incident.number].judged_at_s = now_s

    def stands(self, number: int, verdict: Verdict, now_s: float) -> bool:
        watch, timing = self._watches.get(number), self._roster.timing
        if watch is None or now_s - watch.judged_at_s < CALM_SETTLES * timing.settle_s:
            return False
        roots = ((host, finding) for finding in verdict.findings for host in finding.hosts)
        return all(self._has_lasted(*each, watch.since_s, now_s) for each in roots)

    def _has_lasted(self, host: str, finding: Finding, since_s: float, now_s: float) -> bool:
        state, roster = self._state, self._roster
        if not roster.is_heard(host, now_s) or roster.may_be_backlog(host, now_s):
            return False
        watched_s = min(roster.heard_at_s(host), roster.read_s(now_s)) - since_s
        proved_s = watched_s + (finding.proof.window_s if finding.proof else 0.0)
        return any(
            late.for_s >= watched_s
            and min(late.for_s, proved_s) >= roster.timing.overdue_after_s(duty.usual_s)
            for duty in roster.beats[host].duties
            if duty.generation == state.view.generation(duty.replica)
            and duty.replica in state.replicas.sitting
            and not state.view.trains(duty.replica)
            for late in duty.late
            if late.rank in finding.ranks and late.doing in ("idle", "suspended")
        )


def _is_hang(finding: Finding) -> bool:
    is_named_early = finding.early and finding.outcome == "attributed"
    return is_named_early and (finding.rule, finding.trouble) == ("hang", "stuck")


def _judged(case: Case) -> set[str]:
    timed = ((*lead.hosts, *lead.among) for lead in case.leads if lead.lasted_s)
    drafted = ((*draft.hosts, *case.facts.hosts(draft.ranks)) for draft in case.drafts)
    return {host for hosts in (*timed, *drafted) for host in hosts}
