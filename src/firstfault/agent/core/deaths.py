"""Gathers the like deaths of a host's ranks, so that a large job has one record a host, or two.

The first waits a moment for the others, and a little longer for any that has raised already. Those
that come later add nothing that a decision needs, since their replica is dead and their host has a
record in the same words. So they go on the host's turn. In a small job nothing waits (see `pace`).
"""

from math import inf

from msgspec import Struct

from firstfault.agent.core.exits import Ending
from firstfault.agent.core.pace import Pace
from firstfault.evidence.events import Fault, Role

GATHER_S = 0.03
RAISED_S = 0.2  # for a script that has raised to exit
LATER_S = 1.0


class Death(Struct):
    """Of one or more ranks, in the words of the first."""

    ending: Ending
    ranks: list[int]
    at_s: float
    is_first: bool
    due_s: float = inf

    @property
    def role(self) -> Role:
        return "hardware" if self.ending.cause == "device" else "software"

    @property
    def fault(self) -> Fault:
        return Fault(self.ending.cause or "exception", tuple(self.ranks), self.ending.signature)


class Deaths:
    def __init__(self, pace: Pace) -> None:
        self._pace = pace
        self._untold: dict[object, Death] = {}
        self._known: set[object] = set()
        self.wake_at = inf

    @property
    def unrecorded(self) -> set[int]:
        """The ranks whose deaths no record stands for yet."""
        return {rank for each in self._untold.values() if each.is_first for rank in each.ranks}

    def add(
        self,
        rank: int,
        part: tuple[int, int],
        ending: Ending,
        living: int,
        raised: int,
        now_s: float,
    ) -> None:
        """`part` is its replica and generation. Of the `living` ranks there, some have `raised`."""
        key = part, ending.cause, ending.kind, ending.signature
        death = self._untold.setdefault(key, Death(ending, [], now_s, key not in self._known))
        death.ranks.append(rank)
        self._known.add(key)
        if self._pace.pushes or ending.cause == "device":
            death.due_s = now_s
        elif death.is_first:
            death.due_s = death.at_s + (RAISED_S if raised else GATHER_S) if living else now_s
        else:
            turn_s = self._pace.bulk_turn_s(death.at_s + LATER_S if living else now_s)
            death.due_s = min(death.due_s, turn_s)
        self.wake_at = min(each.due_s for each in self._untold.values())

    def take(self, by_s: float) -> list[Death]:
        """Those that are due, for the caller to record."""
        due = [key for key, each in self._untold.items() if each.due_s <= by_s]
        taken = [self._untold.pop(key) for key in due]
        self.wake_at = min((each.due_s for each in self._untold.values()), default=inf)
        return taken

    def take_all(self) -> list[Death]:
        """Before their processes are forgotten, which a record's snapshot must show."""
        self._known.clear()
        return self.take(inf)
