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
from firstfault.wire.messages import Duty, Heartbeat

STEPS_KEPT = 9
STEP_NEWS_S = 3.0  # for so long after a step, an operator is told that the job moves
UNCOUNTED_PAUSE_S = 3.0  # the longest stillness that is shown as training, if no steps are told


def is_in_the_view(duty: Duty, view: View) -> bool:
    """Whether its ranks' moves are the job's."""
    is_current = duty.generation == view.generation(duty.replica) and view.trains(duty.replica)
    starts = duty.phase == "loading" and not view.under_way
    return is_current and (duty.phase == "training" or starts)


class Motion:
    def __init__(self) -> None:
        self.moving_at_s = -inf  # when a rank was last known to be moving
        self.moved_at_s = -inf  # when one last really moved
        self._stepped_at_s = self._declared_at_s = -inf
        self._latest_step_at_s = inf  # in this lineage
        self._busy_at_s = -inf  # when an unchanged script's rank was last outside any operation
        self._is_over = False
        self._took_s: deque[float] = deque(maxlen=STEPS_KEPT)  # by the hosts' own clocks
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
            if is_in_the_view(duty, view):
                # Each new view starts a wait across replicas afresh, which ends no stall.
                # A coordinator that has just started may have started during one.
                was_stalled = now_s - self.moving_at_s > job.timing.settle_s
                seen_to_step = stepped and bool(self._steps)
                if duty.moving and (seen_to_step or not (was_stalled and duty.waits_across)):
                    self.moving_at_s = now_s
                if now_s - duty.least_still_s > self.moved_at_s:
                    self.moved_at_s = now_s - duty.least_still_s
                if not (job.elastic or duty.only_waits):
                    self._busy_at_s = now_s
                if duty.declared:
                    self._declared_at_s = now_s
                if seen_to_step:
                    self._stepped_at_s = now_s - duty.stepped_s
                if stepped and duty.took_s:
                    self._took_s.append(duty.took_s)
                if stepped:
                    self._steps.append((duty.step, now_s))
                    self._latest_step_at_s = now_s - duty.stepped_s if duty.step else inf

    def begin_lineage(self) -> None:
        """Its ranks count their steps again from a checkpoint."""
        self._is_over = False
        self._steps.clear()
        self._latest_step_at_s = inf

    def step_s(self, timing: Timing) -> float:
        """How long a step has lately taken. The configured figure is only a guess."""
        return median_low(self._took_s) if self._took_s else timing.step_s

    def has_just_stepped(self, now_s: float) -> bool:
        """A few quick steps between two pauses can be over before any heartbeat shows a move."""
        return now_s - self._stepped_at_s <= STEP_NEWS_S

    def quiet_s(self, timing: Timing, now_s: float) -> float:
        """Since the latest move or else step, once no step can account for that; otherwise 0.

        It goes by the quickest of the latest steps, since most of them may have held a pause.
        Where no steps are told, nothing shows that a stillness outside operations is part of one.
        """
        still_s, step_s = now_s - self.moved_at_s, min(self._took_s, default=timing.step_s)
        if now_s - self._declared_at_s <= timing.settle_s:
            step_s = 0.0
        limit_s = 2 * (step_s + timing.settle_s)
        if now_s - self._busy_at_s <= timing.settle_s and not self._took_s:
            limit_s = min(limit_s, max(UNCOUNTED_PAUSE_S, timing.settle_s))
        if inf > still_s > limit_s:
            return still_s
        step_age_s = now_s - self._latest_step_at_s  # ranks can stir, and yet finish no step
        is_overdue = self._took_s and step_age_s > 2 * (self.step_s(timing) + timing.settle_s)
        return step_age_s if is_overdue else 0.0

    def went_on_after(self, at_s: float, timing: Timing, has_steps: bool) -> bool:
        """Whether the job has since done work that needed every rank of the view."""
        if has_steps:  # one step may have been all but decided then
            return len(self._steps) > 2 and self._steps[-2][1] > at_s + timing.settle_s
        # Ranks can run on for a step and a pause, but this must be known before a verdict is due.
        ran_on_s = max(timing.step_s + timing.settle_s, timing.stall_limit_s - 2 * timing.settle_s)
        return self.moved_at_s > at_s + ran_on_s
