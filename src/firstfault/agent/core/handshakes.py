"""Whether another host's kernel answers on the training network, while coordinators ask.

A ping needs an agent to answer it, so a stalled agent and a dead host look alike. But the kernel
accepts or refuses a TCP handshake whatever its processes are doing.

- A host is *unanswered* once `MISSES` handshakes in a row have had no answer. They are counted and
  not timed, so a delay in this agent cannot add to them.
- That is told only while some other host does answer. Otherwise the fault may be this host's own,
  or a firewall may drop every handshake.
"""

from dataclasses import dataclass
from math import inf

from firstfault.agent.core.contract import Effect, Handshake
from firstfault.agent.core.probes import MAX_TARGETS
from firstfault.job.spec import Timing

MISSES = 6
HANDSHAKES_PER_PING = 4  # while it is in doubt; so `MISSES` take 0.75 s at real timings
# In a job with a standby, where a replica that sits out in vain costs little, they take 0.375 s.
HURRIED_GAP_S = 1 / 16


@dataclass
class _Target:
    asked_at_s: float
    handshake_at_s: float
    sent: int = 0  # since its last answer
    has_answered: bool = False

    @property
    def answers(self) -> bool:
        return self.has_answered and self.sent <= 1


class Handshaker:
    def __init__(self, out: list[Effect]) -> None:
        self._out = out
        self._targets: dict[str, _Target] = {}
        self.timing, self.is_hurried = Timing(), False
        self.wake_at = inf
        self.unanswered: tuple[str, ...] = ()

    @property
    def answered(self) -> tuple[str, ...]:
        return tuple(host for host, target in self._targets.items() if target.answers)

    def ask(self, host: str, now_s: float) -> None:
        if host in self._targets:
            self._targets[host].asked_at_s = now_s
        elif len(self._targets) < MAX_TARGETS:
            self._targets[host], self.wake_at = _Target(now_s, now_s), now_s

    def on_answer(self, host: str, now_s: float) -> None:
        if target := self._targets.get(host):
            target.sent, target.has_answered, target.handshake_at_s = (
                0,
                True,
                now_s + self.timing.ping_s,
            )
            self._conclude()

    def on_unsent(self, host: str) -> None:
        """A handshake that never left this host is no miss."""
        if target := self._targets.get(host):
            target.sent, target.has_answered = 0, False
            self._conclude()

    def tick(self, now_s: float) -> None:
        timing = self.timing
        gap_s = timing.ping_s / HANDSHAKES_PER_PING
        gap_s = min(gap_s, timing.slack * HURRIED_GAP_S) if self.is_hurried else gap_s
        for host, target in list(self._targets.items()):
            if now_s >= target.asked_at_s + 2 * timing.settle_s:
                del self._targets[host]
            elif now_s >= target.handshake_at_s:
                self._out.append(Handshake(host))
                target.sent += 1
                target.handshake_at_s = now_s + (gap_s if target.sent <= MISSES else timing.ping_s)
        self._conclude()

    def _conclude(self) -> None:
        """The latest handshake with each may still be answered, so it is no miss yet."""
        targets = self._targets
        handshakes_work = any(target.answers for target in targets.values())
        missed = sorted(host for host, target in targets.items() if target.sent > MISSES)
        self.unanswered = tuple(missed) if handshakes_work else ()
        self.wake_at = min((target.handshake_at_s for target in targets.values()), default=inf)
