"""Whether another host's kernel answers on the training network, while coordinators ask.

A ping needs an agent to answer it, so a stalled agent and a dead host look alike. A *knock* is the
opening of a TCP connection, which the kernel accepts or refuses whatever its processes are doing.

- A host is *unanswered* once `MISSES` knocks in a row have had no answer. They are counted and not
  timed, so a delay in this agent cannot add to them.
- That is told only while some other host does answer. Otherwise the fault may be this host's own,
  or a firewall may drop every knock.
"""

from dataclasses import dataclass
from math import inf

from firstfault.agent.core.contract import Effect, Knock
from firstfault.agent.core.probes import MAX_TARGETS
from firstfault.job.spec import Timing

MISSES = 6
KNOCKS_PER_PING = 4  # while it is in doubt; so `MISSES` take 0.75 s at real timings


@dataclass
class _Door:
    asked_at_s: float
    knock_at_s: float
    sent: int = 0  # since its last answer
    has_answered: bool = False

    @property
    def answers(self) -> bool:
        return self.has_answered and self.sent <= 1


class Knocker:
    def __init__(self, out: list[Effect]) -> None:
        self._out = out
        self._doors: dict[str, _Door] = {}
        self.timing = Timing()
        self.wake_at = inf
        self.unanswered: tuple[str, ...] = ()

    @property
    def answered(self) -> tuple[str, ...]:
        return tuple(host for host, door in self._doors.items() if door.answers)

    def ask(self, host: str, now_s: float) -> None:
        if host in self._doors:
            self._doors[host].asked_at_s = now_s
        elif len(self._doors) < MAX_TARGETS:
            self._doors[host], self.wake_at = _Door(now_s, now_s), now_s

    def on_answer(self, host: str, now_s: float) -> None:
        if door := self._doors.get(host):
            door.sent, door.has_answered, door.knock_at_s = 0, True, now_s + self.timing.ping_s
            self._conclude()

    def on_unsent(self, host: str) -> None:
        """A knock that never left this host is no miss."""
        if door := self._doors.get(host):
            door.sent, door.has_answered = 0, False
            self._conclude()

    def tick(self, now_s: float) -> None:
        timing = self.timing
        for host, door in list(self._doors.items()):
            if now_s >= door.asked_at_s + 2 * timing.settle_s:
                del self._doors[host]
            elif now_s >= door.knock_at_s:
                self._out.append(Knock(host))
                door.sent += 1
                is_in_doubt = door.sent <= MISSES
                door.knock_at_s = now_s + timing.ping_s / (KNOCKS_PER_PING if is_in_doubt else 1)
        self._conclude()

    def _conclude(self) -> None:
        """The latest knock on each door may still be answered, so it is no miss yet."""
        doors = self._doors
        knocks_work = any(door.answers for door in doors.values())
        missed = sorted(host for host, door in doors.items() if door.sent > MISSES)
        self.unanswered = tuple(missed) if knocks_work else ()
        self.wake_at = min((door.knock_at_s for door in doors.values()), default=inf)
