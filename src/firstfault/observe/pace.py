"""When the job applied its latest steps, going by heartbeats. Nothing is decided on it."""

from collections import deque
from itertools import pairwise
from math import inf
from statistics import fmean, median, stdev

from msgspec import Struct

from firstfault.effects import Now
from firstfault.job.view import View
from firstfault.observe.observed import StepTime
from firstfault.records import Pace
from firstfault.wire.messages import Heartbeat

STEPS_AVERAGED = 32
STEPS_SHOWN = 240
OUTLIER = 2  # times the median: a pause that no record tells of, and so no usual step
STOOD_STILL_S = 2.0  # beyond a script's usual stillness; a heartbeat may be this late
OUTAGE_S = 10.0  # with no host heard; a shorter one is not worth a record


class _Seen(Struct):
    lineage: int
    step: int
    at_s: float
    took_s: float = 0.0  # by a host's own clock, which no backlog of heartbeats distorts


class Pacer:
    def __init__(self) -> None:
        self._seen: deque[_Seen] = deque(maxlen=STEPS_SHOWN + 1)
        self._usual_s: deque[float] = deque(maxlen=STEPS_AVERAGED)
        self._disturbed_s = 0.0  # steps that began before this are not usual ones
        self._resumed_s = 0.0  # when a script with no steps last moved after standing still
        self._moving_at_s = 0.0  # when a host last said that a rank moves, or has leave not to
        self.heard_at_s = 0.0  # a host that trains, whatever it said
        self._unheard_s = 0.0  # the longest that none was, since the latest step
        self.stood_s = 0.0  # lost while none was heard, and in no disturbance. A record clears it

    def hear_a_trainer(self, now_s: float, listened_to_s: float = inf) -> None:
        """A coordinator that was itself paused has seen no silence since `listened_to_s`."""
        self._unheard_s = max(self._unheard_s, min(now_s, listened_to_s) - self.heard_at_s)
        self.heard_at_s = now_s

    def charged_up_to(self, now_s: float) -> None:
        self.stood_s, self._disturbed_s = 0.0, now_s

    def hear(self, beat: Heartbeat, view: View, disturbed: bool, now_s: float) -> None:
        seen = self._seen
        if any(duty.moving for duty in beat.duties):
            self._moving_at_s = now_s
        if disturbed:
            self._disturbed_s = now_s
        for duty in beat.duties:
            if duty.phase != "training" or duty.generation != view.generation(duty.replica):
                continue
            last = seen[-1] if seen else None
            at_s = now_s - (duty.stepped_s if duty.step else duty.least_still_s)
            if last is None or last.lineage != view.lineage or duty.step > last.step:
                self._learn()
                self._resumed_s = at_s
                seen.append(_Seen(view.lineage, duty.step, at_s, duty.took_s))
                self._note_outage()
            elif duty.step == last.step:
                if at_s - last.at_s > duty.usual_s + STOOD_STILL_S:
                    self._resumed_s = at_s
                # Time in transit only ever makes a step look later. With no steps, any move counts.
                last.at_s = min(last.at_s, at_s) if duty.step else max(last.at_s, at_s)
                last.took_s = last.took_s or duty.took_s

    def pace(self, now: Now, heartbeat_s: float = 0.0) -> Pace | None:
        if not self._seen:
            return None
        last, times_s = self._seen[-1], self._usual_s
        limit_s = OUTLIER * median(times_s) if times_s else 0.0
        usual_s = [each for each in times_s if each <= limit_s]
        patience_s, unheard_s = heartbeat_s + STOOD_STILL_S, now.mono_s - self.heard_at_s
        return Pace(
            last.lineage,
            last.step,
            _wall_ns(last.at_s, now),
            step_s=fmean(usual_s or [0.0]),
            spread_s=stdev(usual_s) if len(usual_s) > 1 else 0.0,
            samples=len(usual_s),
            ran_s=0.0 if last.step else last.at_s - self._resumed_s,
            stands=now.mono_s - self._moving_at_s > patience_s,
            unheard_s=unheard_s if unheard_s > patience_s else 0.0,
        )

    def step_times(self, now: Now) -> tuple[StepTime, ...]:
        seen = list(self._seen)
        return tuple(
            StepTime(after.step, _wall_ns(after.at_s, now), _took_s(before, after))
            for before, after in pairwise(seen)
            if after.step
        )

    def _note_outage(self) -> None:
        """A job that trained on while it was not heard has the steps to show for it."""
        unheard_s, self._unheard_s = self._unheard_s, 0.0
        if unheard_s < OUTAGE_S or not self._usual_s:
            return
        before, after = self._seen[-2], self._seen[-1]
        lost_s = after.at_s - before.at_s - (after.step - before.step) * median(self._usual_s)
        is_uncharged = before.lineage == after.lineage and before.at_s > self._disturbed_s
        if is_uncharged and 2 * lost_s > unheard_s:
            self.stood_s += min(lost_s, unheard_s)

    def _learn(self) -> None:
        """The latest step's time is as good as it will get, once the next is heard of."""
        if len(self._seen) > 1:
            before, after = self._seen[-2], self._seen[-1]
            if before.lineage == after.lineage and before.at_s > self._disturbed_s and after.took_s:
                self._usual_s.append(after.took_s)


def _took_s(before: _Seen, after: _Seen) -> float:
    between_s = max(0.0, after.at_s - before.at_s) / max(1, after.step - before.step)
    return after.took_s or between_s


def _wall_ns(at_s: float, now: Now) -> int:
    return now.wall_ns - int((now.mono_s - at_s) * 1e9)
