"""Agents that are short of CPU. One that sleeps sends no heartbeat, and answers no ping.

Its host and its network may be sound all the while. So a failed ping shows a cut only if the agent
was awake for it, and a silence that the kernel does not share must outlast what agents have lately
slept for, as a rank's stillness must outlast what it needed.

Only sleepers can hide what the job really waits for. So a silence that is the job's only one, and
that the whole job waits for, need outlast no other host's sleep.
"""

from collections.abc import Iterator
from itertools import takewhile
from math import inf

from firstfault.job.spec import STOPPED_FACTOR, Timing

REMEMBERED_S = 120.0
FALSE_ALARMS = 16  # in one heartbeat period; so many show that heartbeats are being held up
MAX_SLACK_S = 8.0
SLACK_HALF_LIFE_S = 5.0
ANY = ""  # in place of a host


class Slack:
    """How much longer to wait for a heartbeat, while overdue hosts keep turning out to be there.

    Probing is work too. Without this, a coordinator that is behind would keep itself behind.
    """

    def __init__(self) -> None:
        self.extra_s = 0.0
        self._alarms = 0
        self._counted_from_s = self._changed_at_s = -inf

    def on_false_alarm(self, period_s: float, now_s: float) -> None:
        if now_s - self._counted_from_s > period_s:
            self._alarms, self._counted_from_s = 0, now_s
        self._alarms += 1
        if self._alarms == FALSE_ALARMS:
            self.extra_s, self._changed_at_s = min(2 * self.extra_s + period_s, MAX_SLACK_S), now_s

    def relax(self, period_s: float, now_s: float) -> None:
        if now_s - self._changed_at_s > SLACK_HALF_LIFE_S:
            self.extra_s, self._changed_at_s = max(0.0, (self.extra_s - period_s) / 2), now_s


class LateAgents:
    def __init__(self) -> None:
        self._woke_at_s: dict[str, float] = {}  # the latest last
        # Each agent's longest sleep of late, and when that ended. Under `ANY`, any agent's.
        self._longest: dict[str, tuple[float, float]] = {}

    def on_gap(self, host: str, slept_s: float, now_s: float) -> None:
        """`slept_s` is 0 if something else is known to have kept its heartbeats away."""
        self._woke_at_s.pop(host, None)
        self._woke_at_s[host] = now_s
        for whose in (host, ANY):
            if slept_s >= self._longest_s(now_s, whose):
                self._longest[whose] = slept_s, now_s

    def woken_since(self, since_s: float) -> Iterator[str]:
        return takewhile(lambda host: self._woke_at_s[host] > since_s, reversed(self._woke_at_s))

    def has_just_woken(self, host: str, timing: Timing, now_s: float) -> bool:
        """Probers take this long to tell that it answers again."""
        return now_s - self._woke_at_s.get(host, -inf) < timing.probe_timeout_s

    def may_be_behind(self, host: str, timing: Timing, now_s: float) -> bool:
        """Whether it may yet have answers to read, and so is no witness."""
        return self.has_just_woken(host, timing, now_s - self._longest_s(now_s))

    def may_sleep_s(self, timing: Timing, now_s: float, whose: str = ANY) -> float:
        return min(STOPPED_FACTOR * self._longest_s(now_s, whose), timing.stall_limit_s)

    def _longest_s(self, now_s: float, whose: str = ANY) -> float:
        slept_s, at_s = self._longest.get(whose, (0.0, -inf))
        return slept_s if now_s - at_s < REMEMBERED_S else 0.0
