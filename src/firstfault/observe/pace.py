"""When the job applied its latest steps, going by heartbeats. Nothing is decided on it."""

from collections import deque
from itertools import pairwise
from math import inf
from statistics import fmean, median, stdev

from msgspec import Struct

from firstfault.effects import Now
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.observe.delays import JITTER_S, STOOD_STILL_S, Delays, Wait
from firstfault.observe.observed import SlowHost, StepTime
from firstfault.records import Pace
from firstfault.wire.messages import Heartbeat

STEPS_AVERAGED = 32
STEPS_SHOWN = 240
OUTLIER = 2  # times the median: a pause that no record tells of, and so no usual step


class _Seen(Struct):
    lineage: int
    step: int
    at_s: float
    took_s: float = 0.0  # by a host's own clock, which no backlog of heartbeats distorts
    view: int = 0
    members: int = 0  # how many replicas trained in it
    is_long: bool = False  # it held a stall or a pause


class Pacer:
    def __init__(self) -> None:
        self._seen: deque[_Seen] = deque(maxlen=STEPS_SHOWN + 1)
        self._usual_s: deque[float] = deque(maxlen=STEPS_AVERAGED)
        self._disturbed_s = 0.0  # steps that began before this are not usual ones
        self._resumed_s = 0.0  # when a script with no steps last moved after standing still
        self._moving_at_s = 0.0  # when a host last said that a rank moves, or has leave not to
        self.heard_at_s = 0.0  # a host that trains, whatever it said
        self._wait, self.delays = Wait(), Delays()
        self.job = Job(hosts=())
        self.recorded_step_s = 0.0  # the usual step as the ledger has it, until one is seen here
        self._keeps_batch, self._standing_by = False, set[int]()

    def hear_a_trainer(self, now_s: float, listened_to_s: float = inf) -> None:
        """A coordinator that was itself paused has seen no silence since `listened_to_s`."""
        silent_s = min(now_s, listened_to_s) - self.heard_at_s
        self._wait.unheard_s, self.heard_at_s = max(self._wait.unheard_s, silent_s), now_s

    def charged_up_to(self, told_to: tuple[int, int], now_s: float) -> None:
        self._disturbed_s = now_s
        self.delays.told_up_to(told_to)

    def note_slow(self, slow: SlowHost | None, now_s: float) -> None:
        if self._seen:
            self.delays.note_slow(slow, self._seen[-1].lineage, self._seen[-1].step, now_s)

    def hear(self, beat: Heartbeat, view: View, disturbed: bool, now_s: float) -> None:
        seen = self._seen
        if any(duty.moving for duty in beat.duties):
            self._moving_at_s = now_s
        if disturbed:
            self._disturbed_s = now_s
        for duty in beat.duties:
            if duty.phase != "training" or duty.generation != view.generation(duty.replica):
                continue
            if view.trains(duty.replica) and duty.step:
                self._keeps_batch = beat.keeps_batch
                if duty.replica in beat.standing_by:
                    self._standing_by.add(duty.replica)
                else:
                    self._standing_by.discard(duty.replica)
            last = seen[-1] if seen else None
            at_s = now_s - (duty.stepped_s if duty.step else duty.least_still_s)
            if last is None or last.lineage != view.lineage or duty.step > last.step:
                self._learn()
                self._resumed_s = at_s
                members = len(view.members(self.job))
                seen.append(_Seen(view.lineage, duty.step, at_s, duty.took_s, view.number, members))
                if last and last.step and last.lineage == view.lineage:
                    self._explain(last, seen[-1])
                self._wait = Wait()
            elif duty.step == last.step:
                if at_s - last.at_s > duty.usual_s + STOOD_STILL_S:
                    self._resumed_s = at_s
                if not duty.step and at_s > last.at_s + self.job.timing.heartbeat_s / 4:
                    self._explain_stillness(last, at_s - last.at_s - duty.usual_s, at_s)
                # Time in transit only ever makes a step look later. With no steps, any move counts.
                last.at_s = min(last.at_s, at_s) if duty.step else max(last.at_s, at_s)
                last.took_s = last.took_s or duty.took_s
            if duty.step == seen[-1].step and view.trains(duty.replica):
                self._wait.hear(duty, self.job.timing.heartbeat_s, now_s)

    def pace(self, now: Now, heartbeat_s: float = 0.0) -> Pace | None:
        if not self._seen:
            return None
        last, usual_s = self._seen[-1], self._usual_but_pauses_s()
        patience_s, unheard_s = heartbeat_s + STOOD_STILL_S, now.mono_s - self.heard_at_s
        pace = Pace(
            last.lineage,
            last.step,
            _wall_ns(last.at_s, now),
            step_s=fmean(usual_s or [0.0]),
            spread_s=stdev(usual_s) if len(usual_s) > 1 else 0.0,
            samples=len(usual_s),
            ran_s=0.0 if last.step else last.at_s - self._resumed_s,
            stands=now.mono_s - self._moving_at_s > patience_s,
            unheard_s=unheard_s if unheard_s > patience_s else 0.0,
            keeps_batch=self._keeps_batch,
            standing_by=tuple(sorted(each for each in self._standing_by if each < self.job.dp)),
        )
        return self.delays.stamp(pace)

    def step_times(self, now: Now) -> tuple[StepTime, ...]:
        seen = list(self._seen)
        return tuple(
            StepTime(after.step, _wall_ns(after.at_s, now), _took_s(before, after))
            for before, after in pairwise(seen)
            if after.step
        )

    def _usual_but_pauses_s(self) -> list[float]:
        limit_s = OUTLIER * median(self._usual_s) if self._usual_s else 0.0
        return [each for each in self._usual_s if each <= limit_s]

    def _explain(self, before: _Seen, after: _Seen) -> None:
        """A job that trained on while it was not heard has the steps to show for it."""
        wait, usual_s = self._wait, self._usual_but_pauses_s()
        if not (step_s := fmean(usual_s) if usual_s else self.recorded_step_s):
            return
        gap_s = max(after.at_s - before.at_s, wait.lasted_s)
        late_s = gap_s - (after.step - before.step) * step_s
        if late_s <= JITTER_S:
            return
        since, paused_s = (before.lineage, before.step), wait.paused_s(late_s)
        stood_s = wait.stood_s(late_s, stdev(usual_s) if len(usual_s) > 1 else 0.0)
        is_outlier = late_s > (OUTLIER - 1) * step_s
        after.is_long = is_outlier or bool(stood_s or paused_s)
        earlier = self._seen[max(-3, -len(self._seen))]  # a new view can lengthen two steps
        if stood_s:
            self.delays.note_stall(since, stood_s, wait, after.at_s)
        elif is_outlier and not (before.is_long or paused_s):
            if before.at_s > self._disturbed_s:
                self.delays.learn_pause(late_s)
            elif self.delays.is_usual_pause(late_s) and earlier.view == after.view:
                paused_s = late_s
        if paused_s and earlier.members >= after.members:  # a joiner's copy is declared too
            self.delays.note_pause(since, paused_s, after.at_s)

    def _explain_stillness(self, last: _Seen, late_s: float, at_s: float) -> None:
        """Of a script with no steps, which has just moved."""
        wait, self._wait = self._wait, Wait()
        is_uncharged = last.at_s > self._disturbed_s and not self.job.elastic
        if is_uncharged and (stood_s := wait.stood_s(late_s)):
            self.delays.note_stall((last.lineage, 0), stood_s, wait, at_s)

    def _learn(self) -> None:
        """The latest step's time is as good as it will get, once the next is heard of."""
        if len(self._seen) > 1:
            before, after = self._seen[-2], self._seen[-1]
            # A host gives the mean of the steps between two looks, which may hide a pause.
            is_mixed = after.is_long and after.step > before.step + 1
            is_usual = before.at_s > self._disturbed_s and not is_mixed
            if before.lineage == after.lineage and is_usual and after.took_s:
                self._usual_s.append(after.took_s)


def _took_s(before: _Seen, after: _Seen) -> float:
    between_s = max(0.0, after.at_s - before.at_s) / max(1, after.step - before.step)
    return after.took_s or between_s


def _wall_ns(at_s: float, now: Now) -> int:
    return now.wall_ns - int((now.mono_s - at_s) * 1e9)
