"""Says when an alarm that no record tells of is to be sent, and when its end is.

The ledger numbers each kind's episodes. A note opens one before anything is sent, and others settle
its two hooks. So any coordinator gives an episode the same id, and none that began lacks its end.
"""

from collections.abc import Container, Iterator
from itertools import count
from typing import NamedTuple

from firstfault.report.alarms import SEEN, Alarm, AlarmKind

# Agents take a few seconds to reach a coordinator that has restarted, and a replaced host as long
# to return to the pool. The longer wait for an end keeps a flapping spare from paging each time.
RAISED_AFTER_S = 10.0
OVER_AFTER_S = 60.0


class Notice(NamedTuple):
    id: str
    alarm: Alarm
    is_over: bool = False


def opening(name: str) -> str:
    """The id of the request that records that this episode has begun."""
    return f"alarm/{name}"


class AlarmWatch:
    def __init__(self) -> None:
        self._standing: dict[AlarmKind, Alarm] = {}
        self._changed_at_s: dict[AlarmKind, float] = {}

    def see(self, alarms: list[Alarm], now_s: float, hears_all: bool = True) -> None:
        """Only its writer tells of a checkpoint's failure, and that may be a host not heard."""
        before, self._standing = self._standing, {alarm.kind: alarm for alarm in alarms}
        for kind in SEEN:
            if kind not in self._changed_at_s or (kind in before) != (kind in self._standing):
                self._changed_at_s[kind] = now_s
        if not (hears_all or "checkpoints" in self._standing):
            self._changed_at_s["checkpoints"] = now_s

    def due(self, ledger: int, requests: Container[str], now_s: float) -> Iterator[Notice]:
        for kind, at_s in self._changed_at_s.items():
            episodes = (f"{kind}-{number}-{ledger:x}" for number in count(1))
            name = next(each for each in episodes if f"hook/{each}-over" not in requests)
            was_sent, alarm = f"hook/{name}" in requests, self._standing.get(kind)
            if not was_sent and opening(name) in requests:
                yield Notice(name, alarm or Alarm(kind, f"The alarm {kind} was raised."))
            elif alarm and not was_sent and now_s - at_s >= RAISED_AFTER_S:
                yield Notice(name, alarm)
            elif was_sent and not alarm and now_s - at_s >= OVER_AFTER_S:
                yield Notice(f"{name}-over", Alarm(kind, f"The alarm {kind} is over."), True)
