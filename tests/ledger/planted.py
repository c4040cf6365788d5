"""Members with one safety rule taken out. Every check of the ledger must catch each of them."""

from firstfault.effects import Send
from firstfault.ledger import messages
from firstfault.ledger.member import Member
from firstfault.wire.lives import EXCUSAL


class TrustsItsDisk(Member):
    """Votes at once after a start, as a Raft member does."""

    def check_caught_up(self) -> None:
        self.caught_up = True
        self.settled.add(self.name)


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
        self.covers = self.excusal if self.caught_up else 0
        super().check_caught_up()


class CountsTheExcusedAsVoting(Member):
    """The other majority is lost: a decision needs only a majority of those that are present."""

    def _voters(self, attempt) -> list[str]:
        return super()._voters(attempt) + ["the excused"] * bool(self.excusal)


class CoversAfterItsReturn(Member):
    """Any cover counts, though the excused is known to be back, or another has been excused."""

    def are_enough(self, covers: list[int]) -> bool:
        return len(covers) + any(covers) >= self.members.majority


class CoversForOneThatIsGone(Member):
    """As last released: an excusal outlives its member's place on the list."""

    def are_enough(self, covers: list[int]) -> bool:
        is_gone = EXCUSAL in self.memory.lives and not self.excusal and self.members.number > 0
        return super().are_enough(covers + covers[:1] * is_gone)


class CountsEveryCover(Member):
    """Keeps no order among excusals, so each member's own latest one counts."""

    def are_enough(self, covers: list[int]) -> bool:
        covered = set(covers) & set(self.memory.lives.values())
        return len(covers) + len(covered) >= self.members.majority


class ExcusesOnAnyPing(Member):
    """Takes a ping for what its sender misses now, however long it lay in a queue."""

    def receive(self, sender: str, envelope: messages.Envelope) -> bool:
        is_heeded, ping = super().receive(sender, envelope), envelope.body
        if isinstance(ping, messages.PeerPing) and not self.excusal:
            for peer in set(ping.misses).intersection(self.misses):
                self.excuse(peer)
        return is_heeded


class IgnoresAllThatTheExcusedSay(Member):
    def receive(self, sender: str, envelope: messages.Envelope) -> bool:
        return self.is_current(sender, envelope.lives[sender]) and super().receive(sender, envelope)


class CopiesAllAtAnyMoments(Member):
    """As released at first: any one report from each peer will do, however far apart they are."""

    def has_copied_all(self, copied: dict) -> bool:
        return len(copied) == len(self.peers)


class CatchesUpFromAnyPeers(Member):
    """Copies of a majority will do, though their members have yet to catch up themselves."""

    def has_copied_all(self, copied: dict) -> bool:
        return len(copied) >= self.members.majority or super().has_copied_all(copied)


class ReturnsThroughOnePeer(Member):
    """An excused member counts its own disk, which is intact, and so needs one peer less."""

    def are_enough(self, covers: list[int]) -> bool:
        is_back = self.name == "c2" and EXCUSAL in self.memory.lives
        return super().are_enough(covers + [0] * is_back)


class ChangesBeforeSettling(Member):
    """One change of members follows another at once, so evidence leaves with the retired."""

    may_change_members = True


class SettlesAlone(Member):
    """Says that it has settled under a new list, with nothing copied."""

    def check_caught_up(self) -> None:
        super().check_caught_up()
        self.settled.update([self.name] if self.caught_up else ())


class WorksWithEarlierLists(Member):
    """Votes for, and catches up from, members that know only an earlier list."""

    def _works_with(self, sender: str, envelope: messages.Envelope) -> bool:
        return self.is_member and sender in self.members.names


class KeepsItsFirstMajority(Member):
    """Needs no more votes under a longer list than it did under the first."""

    def _voters(self, attempt) -> list[str]:
        voters = super()._voters(attempt)
        return voters + ["anyone"] * bool(voters and self.members.number)
