"""A replica that sits out saves its state when asked, because those that trained on are lost.

It takes no part in the job's votes, so its own ranks agree on whether the checkpoint is complete.
Nothing waits for this: if a rank has no state, or cannot save, there is just no checkpoint.
"""

from firstfault.rank.driver.script import Script
from firstfault.rank.driver.tree import Exchange, Reduction
from firstfault.rank.driver.vote import Ballot
from firstfault.rank.routes import Routes

SEQ = 2  # in the replica's own tree, after its claims


class Rescue:
    """One rank's part, in one view."""

    def __init__(self, routes: Routes, script: Script, exchange: Exchange) -> None:
        self._routes, self._script, self._exchange = routes, script, exchange
        self._vote: Reduction | None = None
        self._is_over = False

    def advance(self) -> None:
        saves, state, view = self._script.saves, self._script.state, self._routes.view
        # A rank that has applied no step since it last copied the state may hold half of a copy.
        is_whole = state.applied > max(state.since, 0)
        if self._is_over or self._script.waits != "offer" or not is_whole:
            return
        self._exchange.effects += saves.ask(state.applied)
        if self._vote is None and saves.is_answered(state.applied):
            own = Ballot(saved=(saves.written,))
            self._vote = Reduction(view.number, self._routes.regroup, SEQ, own)
        if self._vote and (result := self._vote.advance(self._exchange)):
            self._is_over = True
            saves.note(result, view.lineage)
