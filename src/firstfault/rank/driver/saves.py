"""Which checkpoints this rank has written, and which the votes have shown to be complete."""

from firstfault.job.view import Checkpoint
from firstfault.rank.driver.effects import Effect, Save
from firstfault.rank.driver.regroup import NOTHING
from firstfault.rank.driver.vote import Ballot


class Saves:
    def __init__(self) -> None:
        self.complete: Checkpoint | None = None
        self.written = NOTHING  # the latest step of which this rank's shard is durable
        # The latest step whose state a vote has passed, or that no twin is left to check.
        self.cleared = NOTHING
        self._asked = self._answered = NOTHING

    def ask(self, step: int) -> list[Effect]:
        """Once for each step."""
        asked, self._asked = self._asked, step
        return [Save(step)] if asked != step else []

    def put_off(self, step: int) -> None:
        if self._asked == step:
            self._asked = NOTHING

    def is_answered(self, step: int) -> bool:
        return self._answered >= step

    def answer(self, step: int, durable: bool) -> None:
        self._answered = max(step, self._answered)
        if durable:
            self.written = max(step, self.written)

    def allow_retry(self) -> None:
        """A save that failed may be asked for again."""
        if self._answered == self._asked != self.written:
            self._asked = self._answered = self.written

    def note(self, result: Ballot, lineage: int) -> None:
        if len(result.saved) == 1 and result.saved[0] != NOTHING:
            self.learn(Checkpoint(lineage, result.saved[0]))

    def learn(self, complete: Checkpoint | None) -> None:
        if complete:
            self.complete = max(complete, self.complete or complete)
