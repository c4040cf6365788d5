"""Which code each replica runs, and how far a rollout has got. It is part of the fold.

A replica's code changes only with a plan that starts it anew:

| The plan | Its replicas get |
|---|---|
| Adopts successors | What those were prepared with |
| Is the rollout's own | The new code |
| Comes once the new code has failed | The old |
| Comes after the canary has passed, unless the rollout is paused | The new |
| Is any other full restart | The old, since all must load a checkpoint with one code |
| Is any other | What they had |

An undo swaps the two codes, and is then a rollout like any other, with no canary.
"""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from firstfault.job.code import NEW_CODE, Code
from firstfault.job.view import View
from firstfault.records import Plan, Rollout
from firstfault.recovery.replicas import Replicas

MAX_CANARY_FAILURES = 2  # the first may be its host's


class Codes(Struct, eq=False):
    code: Code = Code()
    previous: Code | None = None  # before the latest rollout that was done
    new: Code | None = None
    updated: frozenset[int] = frozenset()
    is_accepted: bool = False
    has_passed: bool = False
    is_undo: bool = False
    paused: str = ""  # why, if it is
    has_failed: bool = False  # it was paused for the new code's doing
    _failures: int = 0

    def _begin(self, new: Code | None, updated: Collection[int] = ()) -> None:
        self.new, self.updated = new, frozenset(updated)
        self.is_accepted = self.has_passed = self.is_undo = False
        self.paused, self.has_failed, self._failures = "", False, 0

    @property
    def wanted(self) -> Code:
        return self.new or self.code

    @property
    def is_going(self) -> bool:
        return self.new is not None and not self.paused

    @property
    def for_all(self) -> Code:
        """What a start of the whole job gets."""
        is_due = self.has_passed and (self.is_undo or not self.paused) and not self.has_failed
        return self.wanted if is_due else self.code

    def shown_in(self, view: View) -> View:
        shown = replace(view, new_code=self.new, updated=tuple(sorted(self.updated)))
        shown = replace(shown, is_accepted=self.is_accepted)
        return shown if shown.code == self.code else replace(shown, code=self.code)

    def turn(self, record: Rollout, slot: int, running: Collection[int]) -> None:
        match record.turn:
            case "begin":
                self._begin(replace(record.code, number=slot))
            case "pause":
                self.paused = record.reason
            case "resume" | "accept":
                self.is_accepted |= record.turn == "accept"
                self.paused, self.has_failed, self._failures = "", False, 0
            case "undo":
                back, have_it = self.previous, set[int]()
                if self.new:
                    back, have_it, self.code = self.code, set(running) - self.updated, self.new
                self._begin(back, have_it)
                self.is_accepted = self.has_passed = self.is_undo = True

    def go_further(self) -> None:
        """A second replica is moved only once the canary has passed."""
        self.has_passed |= bool(self.updated)

    def fail(self, reason: str) -> None:
        self.paused, self.has_failed = reason, True

    def carry_out(self, plan: Plan, view: View) -> None:
        if self.new is None:
            return
        is_a_failure = plan.trigger in ("failure", "stalled_healing") and not self.has_passed
        if plan.trigger == "script" and NEW_CODE in plan.reason:
            self.fail(plan.reason[plan.reason.index(NEW_CODE) :])
        elif is_a_failure and not self.updated.isdisjoint(plan.replicas):
            self._failures += 1
            if self._failures >= MAX_CANARY_FAILURES:
                self.fail(f"the canary has failed {self._failures} times: {plan.reason}")
        elif plan.trigger == "rollout":
            self.go_further()
        started = set(plan.replicas).difference(plan.adopted)
        if plan.trigger == "rollout" or self.for_all == self.new:
            self.updated |= started
        elif self.has_failed or plan.scope == "full":
            self.updated -= started
        prepared = {r for each in view.prepared if each.is_updated for r in each.replicas}
        self.updated = self.updated.union(prepared & {*plan.adopted}).difference(plan.parked)

    def follow(self, replicas: Replicas, running: Collection[int]) -> None:
        """After each record. A rollout is over once every replica has trained on the new code."""
        if self.new and self.updated.issuperset(running) and not self.updated & replicas.untrained:
            self.previous, self.code = None if self.is_undo else self.code, self.new
            self._begin(None)
