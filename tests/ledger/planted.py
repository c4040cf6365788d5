"""Members with one safety rule taken out. Every check of the ledger must catch each of them."""

from firstfault.effects import Send
from firstfault.ledger import messages
from firstfault.ledger.member import Member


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
