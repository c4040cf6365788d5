"""The holders that keep a job from its first step, by starting no rank.

Every rank waits for them, and no rule names a host that is up and runs nothing. Either its agent
says why it starts none, or a majority has not heard that agent for `policy.join_timeout_s`.
"""

from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import has_begun, is_unfit, owes_ranks


class Unstarted:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._since = (-1, 0.0)  # a lineage, and when this coordinator first looked at it

    def hosts(self, now_s: float) -> list[str]:
        state, roster, view = self._state, self._roster, self._state.view
        if has_begun(state, roster) or roster.is_deaf(now_s):
            return []
        if self._since[0] != view.lineage:
            self._since = view.lineage, now_s
        limit_s = state.job.policy.join_timeout_s
        is_due = now_s - self._since[1] >= limit_s
        unheard_s = roster.agreed_unheard_s(state.places, now_s) if is_due else {}
        return [
            host
            for host in state.places
            if (
                unheard_s.get(host, 0.0) >= limit_s
                or is_unfit(host, state.job, state, roster, now_s)
            )
            and owes_ranks(host, state, roster)
        ]
