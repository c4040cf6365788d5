"""Splits an incident's lost time into its stages, for operators. Nothing is decided on it."""

from firstfault.attribution.case import Case
from firstfault.attribution.verdict import Verdict
from firstfault.effects import Now
from firstfault.evidence.events import Event
from firstfault.records import Entry
from firstfault.wire.messages import Heartbeat

MAX_INCIDENTS = 1000


class Stopwatch:
    def __init__(self) -> None:
        self.spent_s: dict[int, dict[str, float]] = {}
        self.running = False
        self._arrivals: dict[str, tuple[float, float]] = {}  # host -> when, and its time in transit
        self._current: dict[str, float] = {}
        self._started_s, self._slot, self._view, self._step = 0.0, 0, 0, 0

    def on_event(self, event: Event, now: Now) -> None:
        # Two wall clocks are compared here, so this stage is only as good as their agreement.
        self._arrivals[event.host] = now.mono_s, max(0.0, (now.wall_ns - event.wall_ns) / 1e9)

    def until_decided(self, case: Case, verdict: Verdict, now_s: float) -> dict[str, float]:
        facts = case.facts
        silent = [facts.silences[host].for_s for host in verdict.hosts if host in facts.silences]
        if silent:
            return {"notice": max(silent), "acknowledge": 0.0, "decide": 0.0}
        still = [p.still_s for rank in verdict.ranks if (p := facts.positions[rank])]
        down = [
            facts.snapshots[h].port_down_s or 0.0 for h in verdict.hosts if h in facts.snapshots
        ]
        hosts = verdict.hosts or self._arrivals
        arrivals = [self._arrivals[host] for host in hosts if host in self._arrivals]
        at_s, transit_s = max(arrivals, default=(now_s, 0.0))
        windows_s = [each.proof.window_s for each in verdict.findings if each.proof]
        notice_s = max([0.0, *still, *down, *windows_s]) or facts.bundle.stalled_s
        # Those ages ran on while the evidence waited here, as it does with no quorum.
        decide_s = now_s - at_s
        return {
            "notice": max(0.0, notice_s - decide_s),
            "acknowledge": transit_s,
            "decide": decide_s,
        }

    def on_plan(
        self, incidents: tuple[int, ...], entry: Entry, slot: int, view: int, step: int, now: Now
    ) -> None:
        commit_s = max(0.0, (now.wall_ns - entry.wall_ns) / 1e9)
        self._current = {"commit": commit_s, "deliver": 0.0}
        self.spent_s.update(dict.fromkeys(incidents, self._current))
        while len(self.spent_s) > MAX_INCIDENTS:
            del self.spent_s[next(iter(self.spent_s))]
        self._started_s, self._slot, self._view, self._step = now.mono_s, slot, view, step
        self.running = True

    def on_heartbeat(self, beat: Heartbeat, now_s: float) -> None:
        """Heartbeats sample the hosts, so the more hosts there are, the finer these figures."""
        elapsed_s = now_s - self._started_s
        if beat.slot < self._slot:
            self._current["deliver"] = elapsed_s
        elif any(duty.view >= self._view and duty.step > self._step for duty in beat.duties):
            self._current["regroup"] = elapsed_s - self._current["deliver"]
            self.running = False
