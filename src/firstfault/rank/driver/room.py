"""Spare places at the end of a replica's round, which a part of a lost share can fill.

A pipeline takes one more batch in that batch's time, if it knows before its first stage has come
to the place. Later, the batch needs a round of its own, through the whole pipeline.

Ranks come to the place at different moments, and all must fill it or none. So after a regroup, each
that has yet to come there *promises* to wait there until its replica has agreed. Any other declines
at once. A step with no regroup sends nothing. A rank that a further regroup keeps from the result
catches up by its claim's `granted_in`.
"""

from typing import Literal

from firstfault.rank.driver.regroup import NOTHING


class Room:
    def __init__(self) -> None:
        # It is `ahead` from a decided step until the script comes to it, if the last step had one.
        self.stands: Literal["none", "ahead", "passed"] = "none"
        self.promised: tuple[int, tuple[int, ...]] | None = None  # a view, and its members
        self.granted_in = NOTHING  # the latest view in which its replica has agreed
        self.members: tuple[int, ...] = ()  # of that view, if it was in this step

    def begin_step(self) -> None:
        self.stands, self.members = "none" if self.stands == "none" else "ahead", ()

    def go_by(self) -> None:
        """The script's passes have ended, or it leaves its loop."""
        self.stands = "none" if self.stands == "ahead" else self.stands

    def promise(self, view: int, members: tuple[int, ...]) -> bool:
        self.promised = (view, members) if self.stands == "ahead" else None
        return self.promised is not None

    def resolve(self, granted_in: int) -> None:
        if self.promised and self.promised[0] == granted_in:
            self.granted_in, self.members = self.promised
        self.promised = None

    def take(self) -> tuple[int, ...]:
        """The members among which the step is to be dealt, if any."""
        members = self.members if self.stands == "ahead" else ()
        self.stands = "passed"
        return members
