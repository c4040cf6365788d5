"""After a regroup, a replica takes its part of a lost share without waiting for its twins.

Who is left is all that it needs to know, so the work can begin while the new group still forms.
Twins compare their shares before they sum in any case, so a wrong guess costs only time.

A replica's ranks must all do more or none, so each is asked at its next offer, and any may decline.
A rank that a regroup keeps from the result catches up by its claim's `attempts`.
"""

from firstfault.rank.driver import effects
from firstfault.rank.driver.script import Script
from firstfault.rank.driver.tree import Exchange, Reduction
from firstfault.rank.driver.vote import EMPTY, Ballot
from firstfault.rank.routes import Routes

_DECLINES = Ballot(flags=1)


class Redeal:
    """Of one regroup."""

    def __init__(self, script: Script, exchange: Exchange) -> None:
        self._script, self._exchange = script, exchange
        self._is_due, self._asked_in = True, -1  # a view
        self.agreeing: Reduction | None = None

    def holds_up(self, routes: Routes) -> bool:
        """For a rank that offers a gradient of the job's step: whether it may not yet sum."""
        script = self._script
        if self._is_due and script.has_a_share:
            self._asked_in = routes.view.number
            self._exchange.effects.append(effects.Foresee(self._asked_in, routes.members))
        self._is_due = False
        if self.agreeing and (result := self.agreeing.advance(self._exchange)):
            self.agreeing = None
            if result == EMPTY:
                script.begin_again()
                return True
            script.redo = None
        return self._asked_in >= 0 or self.agreeing is not None

    def answer(self, view: int, has_dealt: bool, routes: Routes, step: int) -> None:
        if view == self._asked_in:
            self._script.redo, self._asked_in = effects.More(step) if has_dealt else None, -1
            self.agreeing = Reduction(view, routes.dealing, 1, EMPTY if has_dealt else _DECLINES)
