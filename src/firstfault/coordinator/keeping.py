"""The urgent lane's store, as a pure core that a process of its own can run, and the decider's end.

An ack names the lives that the keeper knows, and a new life copies its peers' inventories. So no
inventory may be older than its keeper's knowledge of that life: whatever the keeper acknowledges
after it then strikes out the acks of the life before. Every message to the keeper therefore
carries the ledger's standing, and a report to a new life goes out through the keeper, which puts
the inventory in. To the ledger that is only a slow network. See journal/the-keeper.md.
"""

from collections.abc import Sequence
from functools import lru_cache
from itertools import count

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from firstfault.effects import Now, Send
from firstfault.evidence.batch import Batch
from firstfault.ledger.messages import Envelope
from firstfault.store.core import Effect, EvidenceStore
from firstfault.store.holdings import Holdings, Inventory
from firstfault.store.messages import Confirm, Enquiry, StoreMessage, WantCopies
from firstfault.wire.lives import Lives
from firstfault.wire.members import MAX_COORDINATORS, Members


class Standing(Struct, frozen=True, array_like=True):
    """What the store takes from the ledger."""

    caught_up: bool
    lives: Lives
    members: Members
    peers: tuple[str, ...]


class Seek(Struct, frozen=True, array_like=True, tag="seek"):
    """Copy this inventory of a peer's, and say when it is all synced."""

    ticket: int
    inventory: bytes


class Covered(Struct, frozen=True, array_like=True, tag="covered"):
    ticket: int


Errand = Seek | Envelope | StoreMessage | Batch | Enquiry | Confirm | WantCopies | None


class ToKeeper(Struct, frozen=True, array_like=True):
    standing: Standing
    expiries: int  # how many times the deciding process has been told of expired batches
    party: str  # the peer or the API process that the errand is about
    errand: Errand


class UrgentEvidence:
    """The urgent store, as the ledger sees it while catching up.

    The ledger asks at every message and every sync, and an inventory has a stream for each host.
    So each is unpacked once, and only what it still lacked is looked at again.
    """

    def __init__(self, store: EvidenceStore) -> None:
        self._store = store
        self._sought = lru_cache(2 * MAX_COORDINATORS)(_Sought)

    def inventory(self) -> bytes:
        return msgspec.msgpack.encode(self._store.inventory())

    def covers(self, inventory: bytes) -> bool:
        sought, store = self._sought(inventory), self._store
        if sought.looked_at != store.stored_events:
            sought.looked_at = store.stored_events
            sought.lacking = store.gaps.lacking(sought.lacking).inventory()
        return not sought.lacking.streams or store.gaps.is_exhausted(sought.whole)

    def chase(self, peer: str, inventory: bytes, now: Now) -> list[Effect]:
        """Each call renews the chase, which gives up if its peer is cut off for long."""
        if self.covers(inventory):  # a chase would unpack all of it
            return []
        return self._store.chase(peer, self._sought(inventory).whole, now)


class _Sought:
    def __init__(self, inventory: bytes) -> None:
        self.whole = self.lacking = msgspec.msgpack.decode(inventory, type=Inventory)
        self.looked_at = -1  # how many events had been stored then


class KeeperCore:
    """A `Send` that is not an agent's ack goes out through the deciding process."""

    def __init__(self, held: Holdings) -> None:
        self.store = EvidenceStore("urgent", (), held)
        self._evidence = UrgentEvidence(self.store)
        self._standing: Standing | None = None
        self._seeking: dict[str, Seek] = {}  # by peer

    def follow(self, standing: Standing) -> list[Effect]:
        before, self._standing = self._standing, standing
        if not before or (before.members, before.peers) != (standing.members, standing.peers):
            members = standing.members
            self.store.set_peers(standing.peers, members.number, members.digest)
        if standing.lives != self.store.lives:
            self.store.lives, self._seeking = standing.lives, {}
        return self.store.set_serving(standing.caught_up)

    def on_errand(
        self, party: str, errand: Seek | Envelope | StoreMessage | Batch | Enquiry, now: Now
    ) -> list[Effect]:
        """Call `follow` first."""
        match errand:
            case Seek():
                self._seeking[party] = errand
                return self._evidence.chase(party, errand.inventory, now)
            case Envelope():
                report = replace(errand.body, inventory=self._evidence.inventory())
                return [Send(party, replace(errand, body=report))]
            case Batch():
                return self.store.on_batch(party, errand)
            case Enquiry():
                return self.store.on_enquiry(party, errand)
            case _:
                return self.store.on_message(party, errand, now)

    def covered(self) -> list[Covered]:
        """Call it after anything else. An answer that is lost is asked for again."""
        done = [p for p, seek in self._seeking.items() if self._evidence.covers(seek.inventory)]
        return [Covered(self._seeking.pop(peer).ticket) for peer in done]


class KeeperLink:
    """What the deciding process knows of a store that another process keeps."""

    def __init__(self, seen: Holdings) -> None:
        self._seen = seen  # by the decider
        self._expiries = 0
        self._tickets: dict[bytes, int] = {}  # by inventory, under the present lives
        self._covered: set[int] = set()
        self._numbers = count()

    def errand(self, standing: Standing, party: str = "", errand: Errand = None) -> ToKeeper:
        return ToKeeper(standing, self._expiries, party, errand)

    def unseen(self, batches: Sequence[Batch]) -> list[Batch]:
        """From now on they count as seen."""
        news = [batch for batch in batches if not self._seen.covers(batch)]
        for batch in news:
            self._seen.add(batch)
        return news

    def on_expired(self, expired: Inventory) -> None:
        self._seen.discard(Holdings(expired))
        self._expiries += 1

    def inventory(self) -> bytes:
        return b""  # the keeper puts it in

    def covers(self, inventory: bytes) -> bool:
        return self._tickets.get(inventory) in self._covered

    def seek(self, inventory: bytes, *, again: bool) -> Seek | None:
        if inventory not in self._tickets:
            self._tickets[inventory] = next(self._numbers)
        elif not again or self.covers(inventory):
            return None
        return Seek(self._tickets[inventory], inventory)

    def on_covered(self, answer: Covered) -> None:
        self._covered.add(answer.ticket)

    def on_new_lives(self) -> None:
        """What an earlier life of a peer could not give, a later one may have."""
        self._tickets, self._covered = {}, set()
