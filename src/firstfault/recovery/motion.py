"""Whether the job moves, going by heartbeats. Progress is any rank's move, and never only a step.

An unchanged script has no steps. A rank also counts as moving while its stillness is usual for it,
or was declared. Ranks that heal do not count: they move for as long as they ask for state.
An unchanged script cannot get over the loss of a rank, so after that nothing counts.
"""

from collections import deque
from math import inf
from statistics import median_low

from firstfault.job.spec import Job, Timing
from firstfault.job.view import View
from firstfault.wire.messages import Heartbeat

STEPS_KEPT = 9


class Motion:
    def __init__(self) -> None:
        self.moving_at_s = -inf  # when a rank was last known to be moving
        self.moved_at_s = -inf  # when one last really moved
        self._is_over = False
        self._steps: deque[tuple[int, float]] = deque(maxlen=STEPS_KEPT)  # each, and when seen

    def hear(self, beat: Heartbeat, job: Job, view: View, now_s: float) -> None:
        for duty in beat.duties:
            if duty.generation != view.generation(duty.replica) or not view.trains(duty.replica):
                continue
            self._is_over |= duty.phase == "down" and not job.elastic
            if self._is_over:
                return
            stepped = not self._steps or duty.step > self._steps[-1][0]
            if duty.view > view.number and not stepped:
                continue  # it may only have entered a view that this coordinator has yet to learn
            if duty.phase == "training" or (duty.phase == "loading" and not view.under_way):
                # Each new view starts a wait across replicas afresh, which ends no stall.
                # A coordinator that has just started may have started during one.
                was_stalled = now_s - self.moving_at_s > job.timing.settle_s
                seen_to_step = stepped and bool(self._steps)
                if duty.moving and (seen_to_step or not (was_stalled and duty.waits_across)):
                    self.moving_at_s = now_s
                if now_s - duty.least_still_s > self.moved_at_s:
                    self.moved_at_s = now_s - duty.least_still_s
                if stepped:
                    self._steps.append((duty.step, now_s))

    def begin_lineage(self) -> None:
        """Its ranks count their steps again from a checkpoint."""
        self._is_over = False
        self._steps.clear()

    def step_s(self, timing: Timing) -> float:
        """How long a step has lately taken. The configured figure is only a guess."""
        pairs = zip(self._steps, list(self._steps)[1:], strict=False)
        times_s = [(end_s - at_s) / (last - step) for (step, at_s), (last, end_s) in pairs]
        return median_low(times_s) if times_s else timing.step_s

    def quiet_s(self, timing: Timing, now_s: float) -> float:
        """Since any rank really moved, once that is well over a step; otherwise 0."""
        still_s = now_s - self.moved_at_s
        return still_s if inf > still_s > 2 * (self.step_s(timing) + timing.settle_s) else 0.0

    def went_on_after(self, at_s: float, timing: Timing, has_steps: bool) -> bool:
        """Whether the job has since done work that needed every rank of the view."""
        if has_steps:  # one step may have been all but decided then
            return len(self._steps) > 2 and self._steps[-2][1] > at_s + timing.settle_s
        # Ranks can run on for a step and a pause, but this must be known before a verdict is due.
        ran_on_s = max(timing.step_s + timing.settle_s, timing.stall_limit_s - 2 * timing.settle_s)
        return self.moved_at_s > at_s + ran_on_s
