"""Why the job's steps came later than its usual pace, going by heartbeats.

Each entry's stamp takes the delays that no earlier stamp has told of, so the ledger counts each of
them once, whoever proposes. Nothing is decided on them. See journal/lost-time-with-no-verdict.md.

| A step is late, and | That time is |
|---|---|
| A rank was in a declared section | A pause: the script's own |
| Nearly all ranks computed or slept between steps | A pause, as for an evaluation |
| A host said that its ranks had stalled | Stood |
| No host that trains was heard | Stood, and unheard: the script may have paused |
| It is a single long step, such as the undisturbed job has had | A pause, as for a checkpoint |
| A host is slower than its twins | Slow |
"""

from collections import deque
from math import inf

from msgspec import Struct
from msgspec.structs import replace

from firstfault.observe.observed import SlowHost
from firstfault.records import Pace
from firstfault.wire.messages import Duty

STOOD_STILL_S = 2.0  # beyond a script's usual stillness; a heartbeat may be this late
OUTAGE_S = 10.0  # with no host heard. A shorter silence may be this coordinator's own
JITTER_S = 0.3  # in the time of a step, as heartbeats tell it
STALL_SPREADS = 3  # steps that are merely uneven lose nothing
LIKE_A_PAUSE = 1.5  # times the longest that the undisturbed job has lately had
PAUSING_SHARE = 2 / 3  # an evaluation also waits for its data now and then
PAUSES_KEPT = 8
MAX_UNTOLD = 4096
# A record is made for so much stood time at once, and for any delay once it is so old.
DUE_S, DUE_AGE_S = 5.0, 60.0


class Wait(Struct):
    """What was heard since the latest step or, for a script with no steps, the latest move."""

    lasted_s: float = 0.0  # at least, by a host's own clock, which no backlog distorts
    unheard_s: float = 0.0  # the longest that no host that trains was heard
    stalls: int = 0  # how often a host said that its ranks had stalled
    pauses: int = 0  # of those, in the script's own code
    declared_from_s: float = inf
    declared_to_s: float = -inf

    def hear(self, duty: Duty, heartbeat_s: float, now_s: float) -> None:
        self.lasted_s = max(self.lasted_s, duty.stepped_s if duty.step else duty.least_still_s)
        if duty.has_stopped or not duty.moving:
            self.stalls, self.pauses = self.stalls + 1, self.pauses + duty.pauses
        if duty.declared and duty.moving:
            self.declared_from_s = min(self.declared_from_s, now_s - heartbeat_s)
            self.declared_to_s = now_s + heartbeat_s

    def paused_s(self, late_s: float) -> float:
        if self.pauses > PAUSING_SHARE * self.stalls and self.unheard_s < OUTAGE_S:
            return late_s
        return max(0.0, min(late_s, self.declared_to_s - self.declared_from_s))

    def stood_s(self, late_s: float, spread_s: float = 0.0) -> float:
        """A coordinator that was paused hears of a step late, so it claims only what it saw."""
        seen_s = self.lasted_s + self.unheard_s + STOOD_STILL_S
        stood_s = min(late_s, seen_s) - self.paused_s(late_s)
        is_silence = self.unheard_s >= OUTAGE_S or self.lasted_s > self.unheard_s > STOOD_STILL_S
        is_told = self.stalls > 0 and self.lasted_s > JITTER_S
        is_shown = is_told or (is_silence and 2 * stood_s > self.unheard_s)
        is_long = stood_s >= max(STOOD_STILL_S, STALL_SPREADS * spread_s)
        return stood_s if is_shown and is_long else 0.0


class _Delay(Struct, frozen=True):
    after: tuple[int, int]  # the lineage and step that it followed
    at_s: float  # when it ended
    paused_s: float = 0.0
    stood_s: float = 0.0
    unheard_s: float = 0.0
    slow_s: float = 0.0


class Delays:
    def __init__(self) -> None:
        self._untold: deque[_Delay] = deque(maxlen=MAX_UNTOLD)
        self._told_to = self._slow_to = (0, 0)  # a lineage and a step
        self._pauses_s: deque[float] = deque(maxlen=PAUSES_KEPT)
        self._slow_host = ""  # of the latest slow step
        self._is_slow = False

    def note_stall(self, after: tuple[int, int], stood_s: float, wait: Wait, at_s: float) -> None:
        unheard_s = min(stood_s, wait.unheard_s) if wait.unheard_s > STOOD_STILL_S else 0.0
        self._add(_Delay(after, at_s, stood_s=stood_s, unheard_s=unheard_s))
        self._slow_to = after[0], after[1] + 1

    def note_pause(self, after: tuple[int, int], paused_s: float, at_s: float) -> None:
        self._add(_Delay(after, at_s, paused_s=paused_s))

    def learn_pause(self, late_s: float) -> None:
        self._pauses_s.append(late_s)

    def is_usual_pause(self, late_s: float) -> bool:
        return late_s <= LIKE_A_PAUSE * max(self._pauses_s, default=0.0)

    def note_slow(self, slow: SlowHost | None, lineage: int, step: int, at_s: float) -> None:
        """A host is noted only after some steps, which it has slowed too."""
        self._is_slow = slow is not None
        from_lineage, from_step = max(self._told_to, self._slow_to)
        steps = step - from_step if from_lineage == lineage else step
        if slow and steps > 0:
            slow_s = min(steps, slow.steps) * slow.delay_s
            self._add(_Delay((lineage, step - 1), at_s, slow_s=slow_s))
            self._slow_host, self._slow_to = slow.host, (lineage, step)

    def stamp(self, pace: Pace) -> Pace:
        slow_s = sum((each.slow_s for each in self._untold), 0.0)
        return replace(
            pace,
            paused_s=sum((each.paused_s for each in self._untold), 0.0),
            stood_s=sum((each.stood_s for each in self._untold), 0.0),
            stood_unheard_s=sum((each.unheard_s for each in self._untold), 0.0),
            slow_host=self._slow_host if slow_s or self._is_slow else "",
            slow_s=slow_s,
        )

    def told_up_to(self, told_to: tuple[int, int]) -> None:
        self._told_to = told_to
        later = [each for each in self._untold if each.after[1] and each.after >= self._told_to]
        self._untold = deque(later, maxlen=MAX_UNTOLD)

    def is_due(self, now_s: float) -> bool:
        losses = [each for each in self._untold if each.stood_s or each.slow_s]
        is_old = bool(losses) and now_s - losses[0].at_s >= DUE_AGE_S
        return is_old or sum(each.stood_s for each in losses) >= DUE_S

    def _add(self, delay: _Delay) -> None:
        if delay.after >= self._told_to:
            self._untold.append(delay)
