"""After a regroup, a replica takes its part of a lost share without waiting for its twins.

Who is left is all that it needs to know, so the work can begin while the new group still forms.
Twins compare their shares before they sum in any case, so a wrong guess costs only time.
That can be much, since a share that overlaps another is begun again. So a step is guessed at in one
view only, and twins deal any later losses together.

A replica's ranks must all do more or none. If they can, they agree to do it within their round: see
`room`. Otherwise each is asked at its next offer, and any may decline. A rank that a regroup keeps
from that result catches up by its claim's `attempts`.
"""

from firstfault.rank.driver import effects
from firstfault.rank.driver.regroup import NOTHING, Settlement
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
        self._has_room, self._agreements = False, 0
        self._filling: Reduction | None = None
        self._agreeing: Reduction | None = None

    @property
    def awaited(self) -> Reduction | None:
        return self._filling or self._agreeing

    def open(self, settlement: Settlement, routes: Routes, works: bool) -> None:
        self._is_due, self._has_room = not settlement.has_dealt, settlement.has_room
        if self._is_due and settlement.has_room and works:
            has_room = self._script.room.promise(routes.view.number, routes.members)
            self._filling = self._agree(routes, has_room)

    def is_filling(self, view: int) -> bool:
        """No vote may pass meanwhile, since one that brings a view would drop the result."""
        if self._filling and (result := self._filling.advance(self._exchange)):
            self._filling = None
            self._script.end_promise(view if result == EMPTY else NOTHING)
        return self._filling is not None

    def holds_up(self, routes: Routes) -> bool:
        """For a rank that offers a gradient of the job's step: whether it may not yet sum."""
        script = self._script
        if self._is_due and script.has_a_share:
            self._asked_in = routes.view.number
            foresee = effects.Foresee(self._asked_in, routes.members, self._has_room)
            self._exchange.effects.append(foresee)
        self._is_due = False
        if self._agreeing and (result := self._agreeing.advance(self._exchange)):
            self._agreeing = None
            if result == EMPTY:
                script.begin_again()
                return True
            script.redo = None
        return self._asked_in >= 0 or self._agreeing is not None

    def answer(self, view: int, has_dealt: bool, routes: Routes, step: int) -> None:
        if view == self._asked_in:
            self._script.redo, self._asked_in = effects.More(step) if has_dealt else None, -1
            self._agreeing = self._agree(routes, has_dealt)

    def _agree(self, routes: Routes, agrees: bool) -> Reduction:
        self._agreements += 1
        ballot = EMPTY if agrees else _DECLINES
        return Reduction(routes.view.number, routes.dealing, self._agreements, ballot)
