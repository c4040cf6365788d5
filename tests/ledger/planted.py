"""Members with one safety rule taken out. Every check of the ledger must catch each of them."""

from firstfault.effects import Send
from firstfault.ledger import messages
from firstfault.ledger.member import Member
from firstfault.wire.lives import excusal


class TrustsItsDisk(Member):
    """Votes at once after a start, as a Raft member does."""

    def check_caught_up(self) -> None:
        self.caught_up = True


class RepliesBeforeSync(Member):
    def vouch(self, to: str, body: messages.Body) -> None:
        self.write_ahead.ready.append(Send(to, self._seal(body)))


class NoCrashVector(Member):
    """Counts a vote from a life that is over."""

    def is_current(self, name: str, life: int) -> bool:
        return True


class CoversWithoutCopying(Member):
    """The voters simply shrink: what only the absent and one other held is never copied."""

    def check_caught_up(self) -> None:
        self.covers = excusal(self.memory.lives) if self.caught_up else 0
        super().check_caught_up()


class CoversAfterItsReturn(Member):
    """Any cover counts, though the excused is known to be back, or another has been excused."""

    def are_enough(self, covers: list[int]) -> bool:
        return len(covers) + any(covers) >= self.majority


class CountsEveryCover(Member):
    """Keeps no order among excusals, so each member's own latest one counts."""

    def are_enough(self, covers: list[int]) -> bool:
        covered = set(covers) & set(self.memory.lives.values())
        return len(covers) + len(covered) >= self.majority


class CopiesAllAtAnyMoments(Member):
    """As released at first: any one report from each peer will do, however far apart they are."""

    def has_copied_all(self, copied: dict) -> bool:
        return len(copied) == len(self.peers)
