"""Shares the deciding process's time among the rules, the looks for stopped replicas, and the rest.

Both kinds of work grow with a stall, and the shell says how long each piece took. Each kind then
rests for a multiple of its own time, and never of the other's: looks come so often in a stall that
the rules would never get a turn. See journal/a-sit-out-that-never-came.md.
"""

from math import inf
from typing import Literal

RULES_FACTOR, LOOK_FACTOR = 3, 2  # each rests this many times as long as it took
SHORT_LOOK_FACTOR, SHORT_REST_S = 9, 0.1  # or this many, as far as that delays a sit-out little
BEHIND_FACTOR, BEHIND_REST_S = 9, 1.0  # the rules, while what they would need has yet to be read
BEHIND_S = 0.25  # with so much to read, a record does not end their rest
LONG_S = 0.04  # half of what a proposer may be quiet for before it is outbid
BUSY_FOR_S = 3.0  # after a long piece of work, the next is expected to be long too


class Rests:
    def __init__(self, now_s: float) -> None:
        self.doing: Literal["", "rules", "look"] = ""  # since the shell last timed anything
        self.rules_from_s = self.look_from_s = now_s
        self.rules_are_slow = False
        self._least_rules_from_s = now_s
        self._long_at_s = -inf

    def took(self, worked_s: float, now_s: float, is_behind: bool = False) -> None:
        if self.doing == "rules":
            unread_s = min(BEHIND_FACTOR * worked_s, BEHIND_REST_S) if is_behind else 0.0
            self.rules_from_s = now_s + max(RULES_FACTOR * worked_s, unread_s)
            self._least_rules_from_s = now_s + max(worked_s, unread_s)
            self.rules_are_slow = worked_s > LONG_S
        elif self.doing == "look":
            short_s = min(SHORT_LOOK_FACTOR * worked_s, SHORT_REST_S)
            self.look_from_s = now_s + max(LOOK_FACTOR * worked_s, short_s)
        if worked_s > LONG_S:
            self._long_at_s = now_s
        self.doing = ""

    def shorten(self) -> None:
        """A report may settle the case, so the rules rest only as long as they ran."""
        self.rules_from_s = min(self.rules_from_s, self._least_rules_from_s)

    def end(self, now_s: float) -> None:
        self.rules_from_s = now_s

    def after_a_record(self, now_s: float, behind_s: float, has_overtaken_a_sit_out: bool) -> None:
        """Records come in runs, in which neither reading nor a sit-out may starve."""
        if behind_s > BEHIND_S and not has_overtaken_a_sit_out:
            self.shorten()
        else:
            self.end(now_s)
        if has_overtaken_a_sit_out:
            self.look_from_s = now_s

    def is_busy(self, now_s: float) -> bool:
        return now_s - self._long_at_s < BUSY_FOR_S
