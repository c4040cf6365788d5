"""A replica saves its state when asked, because a full restart would otherwise go back past it.

No vote of the job's may come, so its own ranks agree on whether the checkpoint is complete. Nothing
waits for this: if a rank has no state, or cannot save, there is just no checkpoint.

The replica may still be in the view. If the job moves, its ranks may be asked a step apart, so each
saves a few steps until one is complete. If the job stands, a rank may be held in a sum with a twin
that is lost, and has to give that up before it can save.
"""

from firstfault.job.spec import Timing
from firstfault.job.view import View
from firstfault.rank.driver.script import Script
from firstfault.rank.driver.tree import Exchange, Reduction
from firstfault.rank.driver.vote import Ballot
from firstfault.rank.routes import Route

MAX_SAVES = 3


class Rescue:
    """One rank's part, under the view that asks for it."""

    def __init__(self, view: View, route: Route, script: Script, exchange: Exchange) -> None:
        self._view, self._route, self._script, self._exchange = view, route, script, exchange
        self._votes: dict[int, Reduction | None] = {}  # by step, once that save is answered
        self._asked: set[int] = set()
        self._first_step = script.state.applied
        self._is_over = self._is_free = False
        self._held_s = 0.0

    @property
    def may_be_held(self) -> bool:
        """Whether the training thread has yet to show that it can get to a save."""
        return not (self._is_free or self._script.state.applied != self._first_step)

    def gives_up_its_sum(self, period_s: float, timing: Timing) -> bool:
        """Call it once in each period. True once, if the thread may have been held for a step."""
        if not self.may_be_held:
            return False
        self._is_free = self._held_s >= min(timing.step_s, timing.stall_limit_s / 4)
        self._held_s += period_s
        return self._is_free

    def advance(self, is_in_a_sum: bool) -> None:
        saves, state = self._script.saves, self._script.state
        # A rank that has applied no step since it last copied the state may hold half of a copy.
        is_whole = state.applied > max(state.since, 0)
        is_due = state.applied not in self._asked and len(self._asked) < MAX_SAVES
        if is_due and is_whole and self._script.can_save and not self._is_over:
            self._asked.add(state.applied)
            self._votes[state.applied], saves.cleared = None, state.applied
            self._is_free |= not is_in_a_sum
            self._exchange.effects += saves.ask(state.applied)
        for step in list(filter(saves.is_answered, self._votes)):
            own, self._is_free = Ballot(saved=(saves.written,)), True
            vote = self._votes[step] or Reduction(self._view.number, self._route, step, own)
            self._votes[step] = vote
            if result := vote.advance(self._exchange):
                del self._votes[step]
                self._is_over |= len(result.saved) == 1
                saves.note(result, self._view.lineage)
