"""Hosts that have not been heard since a plan ended their ranks for another host's fault.

They hold nobody up any longer, so no wait leads to them. Each is followed until it is heard or
named, or until its verdict would be long overdue.

A coordinator that has started since cannot tell such a host from a spare that was switched off
later. So it follows only those that the ledger says were missed.
"""

from firstfault.attribution.bundle import Silence
from firstfault.coordinator.decider.dates import FOLLOWED_FOR_S, Dates, ended_by
from firstfault.effects import Now
from firstfault.job.view import View
from firstfault.observe.roster import Roster
from firstfault.records import Plan
from firstfault.recovery.state import JobState


class Leavers:
    def __init__(self, state: JobState, roster: Roster, dates: Dates) -> None:
        self._state, self._roster, self._dates = state, roster, dates
        self._left_at_s: dict[str, float] = {}
        self._silent: tuple[Silence, ...] = ()

    def __contains__(self, host: str) -> bool:
        return host in self._left_at_s

    def on_plan(self, plan: Plan, before: View, served: set[str], now_s: float) -> None:
        """The job went on with hosts that are `served`, so only their agents had stalled."""
        idle = self._dates.idle(self._state)
        for host in ended_by(plan, self._state, before):
            if host in idle and host not in served:
                self._left_at_s[host] = now_s

    def describe(self, unheard_s: dict[str, float], now: Now) -> tuple[Silence, ...]:
        now_s, roster, left_ns = now.mono_s, self._roster, self._dates.idle(self._state)
        told = (*self._dates.outlived.items(), *roster.outlived.items())
        outlived = {host: ns for host, ns in told if left_ns.get(host) == ns}
        for host in sorted(h for h in left_ns if h not in roster.beats):  # before it was heard
            if host in outlived:  # by another coordinator's word
                self._left_at_s.pop(host, None)
            elif self._is_recorded(host):
                self._left_at_s.setdefault(host, now_s - max(0, now.wall_ns - left_ns[host]) / 1e9)
        self._left_at_s = {
            host: at_s for host, at_s in self._left_at_s.items() if self._is_open(host, at_s, now_s)
        }
        heard = (host for host in left_ns if host in roster.beats and host not in self)
        roster.outlived = outlived | {host: left_ns[host] for host in heard}
        ours = {host: unheard_s[host] for host in self._left_at_s if host in unheard_s}
        silences = roster.silences(ours, now_s)
        # A host whose kernel answers may have only a stalled agent.
        gone = (s for s in silences if s.for_s and not roster.kernel_answers(s.host, now_s))
        self._silent = tuple(gone)
        return self._silent

    def unrecorded(self) -> tuple[str, ...]:
        """Those that a majority misses, of which a later coordinator would know nothing."""
        return tuple(each.host for each in self._silent if not self._is_recorded(each.host))

    def _is_recorded(self, host: str) -> bool:
        return self._dates.missed.get(host) == self._dates.left_ns.get(host)

    def _is_open(self, host: str, left_at_s: float, now_s: float) -> bool:
        state = self._state
        runs = not state.replicas_on([host]) <= set(state.view.parked)
        is_told = host in state.aside or host not in state.known or not state.running
        is_heard = host in self._roster.beats and self._roster.heard_at_s(host) > left_at_s
        return not (runs or is_told or is_heard) and now_s - left_at_s < FOLLOWED_FOR_S
