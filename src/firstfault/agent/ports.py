"""Which of the host's network ports are down, going by what it logs."""

from bisect import bisect_right
from math import inf

from firstfault.agent.stillness import PAST_S
from firstfault.job.spec import Timing

MAX_PORTS = 64
# A port that stays down while the host applies this many steps is not one that the job needs.
STEPS_TO_DISMISS = 3


class Ports:
    def __init__(self, down_at_s: dict[str, float], now_s: float) -> None:
        self.down_at_s = {device: min(at_s, now_s) for device, at_s in down_at_s.items()}
        self.changed = False  # since the core last remembered `down_at_s`
        self.wake_at = inf
        self._steps: set[int] = set()  # seen since a port last went down
        self._crossed = 0

    def down_s(self, now_s: float) -> float | None:
        return now_s - min(self.down_at_s.values()) if self.down_at_s else None

    def went_down(self, device: str, now_s: float) -> bool:
        """Whether that is news."""
        if device in self.down_at_s or len(self.down_at_s) >= MAX_PORTS:
            return False
        self.down_at_s[device] = now_s
        self._steps.clear()
        self.changed = True
        return True

    def came_up(self, device: str, now_s: float) -> float | None:
        """How long it was down, if it was. A line that names no device is about any."""
        names = [name for name in self.down_at_s if not device or name in (device, "")]
        if not names:
            return None
        self.changed = True
        return now_s - min([self.down_at_s.pop(name) for name in names])

    def look(self, step: int | None, timing: Timing, now_s: float) -> bool:
        """Whether to report. `step` is the lowest among the host's ranks, if they all train."""
        self.wake_at = inf
        down_s = self.down_s(now_s)
        if down_s is None:
            self._crossed = 0
            return False
        if step is not None:
            self._steps.add(step)
            if len(self._steps) > STEPS_TO_DISMISS:
                self.came_up("", now_s)
                return True
        limits_s = (timing.stall_limit_s, timing.collective_timeout_s)
        before, self._crossed = self._crossed, bisect_right(limits_s, down_s)
        if self._crossed < len(limits_s):
            self.wake_at = now_s + limits_s[self._crossed] - down_s + PAST_S
        return self._crossed > before
