"""Says when a gateway that has started holds its share of every acknowledged bulk batch again.

The rule is the ledger's rule for catching up, since a disk cannot show that it is old:

- A life is *repaired* once it has copied the inventories of enough repaired peers to make a
  majority without it, or else of every peer that an operator has not waived. A peer that covers
  for an excused coordinator counts for both, as `firstfault.wire.lives` explains.
- A peer takes its inventory only once it knows of that life. Whatever it acknowledges later
  therefore strikes out the acks of the life before.
- Likewise, a gateway has *settled* under a new list of coordinators once it has copied a majority
  that knew of that list. The list may change again only when a majority has.
"""

from msgspec import Struct
from msgspec.structs import replace

from firstfault.effects import Now, Send
from firstfault.store.core import Effect, EvidenceStore
from firstfault.store.holdings import Inventory
from firstfault.wire.lives import Lives, are_enough, excusal, excused, show_one_moment
from firstfault.wire.members import Members

Worth = tuple[int, bool, int, int]


class Survey(Struct, frozen=True, array_like=True, gc=False, tag="survey"):
    life: int  # the asker's
    content: bool  # it needs no inventory
    holds: Worth | None = None  # of the inventory that it already has from this peer
    members: int = 0  # the number of the asker's list, under which alone it is answered


class Stock(Struct, frozen=True, array_like=True, gc=False, tag="stock"):
    asked_by: int  # the life that asked
    life: int
    repaired: bool
    inventory: Inventory | None
    knew: Lives = {}
    covers: int = 0
    members: int = 0
    settled: bool = False

    @property
    def worth(self) -> Worth:
        """Only ever compared for equality. Ten lives add up to more than a message can carry."""
        return self.life, self.repaired, sum(self.knew.values()) % (1 << 64), self.covers


RepairMessage = Survey | Stock


class Repair:
    def __init__(self, name: str, members: Members, store: EvidenceStore) -> None:
        self._name, self._members, self._store = name, members, store
        self._life = 0  # until the ledger has caught up
        self._waived: tuple[str, ...] = ()
        self._repaired: dict[str, int] = {}  # coordinator -> the life in which it was
        store.is_repaired = lambda: self._is_repaired(name)
        self._start_over()

    def _start_over(self) -> None:
        self._peers = self._members.peers_of(self._name)
        self._settled: set[str] = set()
        self._copying: dict[str, Stock] = {}
        self._copied: dict[str, Stock] = {}
        self._covers = 0
        self._peers_cover: dict[str, tuple[int, int]] = {}  # peer -> its life, and what it covered

    def unrepaired(self) -> tuple[str, ...]:
        """The coordinators, this one included, that are not known to be repaired."""
        return tuple(name for name in (self._name, *self._peers) if not self._is_repaired(name))

    def lacks(self) -> tuple[str, ...]:
        """The peers that it has yet to copy, for as long as it is not repaired."""
        if not self._life or self._is_repaired(self._name):
            return ()
        return tuple(p for p in self._peers if p not in self._copied and p not in self._waived)

    def covered(self) -> str:
        """The excused coordinator, once a majority covers for it. Only then may one restart."""
        covering = 1 + len(self._peers) - len(self._not_covering())
        is_covered = self._is_content() and covering >= self._members.majority
        return excused(self._store.lives, self._members) if is_covered else ""

    def settled(self) -> int | None:
        """The number of the present list, once a majority has settled under it."""
        return self._members.number if len(self._settled) >= self._members.majority else None

    def _not_covering(self) -> list[str]:
        lives = self._store.lives
        life = excusal(lives, self._members)
        return [p for p in self._peers if life and self._peers_cover.get(p) != (lives.get(p), life)]

    def on_grant(
        self, members: Members, lives: Lives, caught_up: bool, waived: tuple[str, ...]
    ) -> None:
        life = lives[self._name] if caught_up else 0
        if (life, members) != (self._life, self._members):
            self._life, self._members = life, members
            self._start_over()
        self._waived = waived

    def tick(self) -> list[Effect]:
        """Call every so often. Lost messages are made up for here."""
        if not self._life:
            return []
        self._judge()
        content = self._is_content()
        holds = {peer: stock.worth for peer, stock in self._copying.items()}
        unknown = {*self.unrepaired(), *self._not_covering()}
        asked = (p for p in self._peers if not content or p in unknown or p not in self._settled)
        number = self._members.number
        return [Send(peer, Survey(self._life, content, holds.get(peer), number)) for peer in asked]

    def on_message(self, peer: str, message: RepairMessage, now: Now) -> list[Effect]:
        if message.members != self._members.number or peer not in self._peers:
            return []
        lives = self._store.lives
        if lives.get(peer) != message.life or self._name not in lives:
            return []  # it is asked, or asks, again once the ledger has heard of its life
        if isinstance(message, Stock):
            return self._on_stock(peer, message, now) if message.asked_by == self._life else []
        stock = Stock(
            message.life, lives[self._name], self._is_repaired(self._name), None, lives,
            self._covers, message.members, self._name in self._settled,
        )  # fmt: skip
        # The first inventory of each worth is kept, or a storm would move the goal for ever.
        if not message.content and message.holds != stock.worth:
            stock = replace(stock, inventory=self._store.inventory())
        return [Send(peer, stock)]

    def _on_stock(self, peer: str, stock: Stock, now: Now) -> list[Effect]:
        if stock.settled:
            self._settled.add(peer)
        if stock.repaired:
            self._repaired[peer], self._peers_cover[peer] = stock.life, (stock.life, stock.covers)
        if self._is_content():
            return []
        first = self._copying.get(peer)
        if stock.inventory is not None and (first is None or first.worth != stock.worth):
            first = self._copying[peer] = stock
        # Judged only on an answer from the same life: a pass over a disk that was emptied
        # meanwhile ends just like one over a disk whose oldest batches have expired.
        if first is None or first.worth != stock.worth or first.inventory is None:
            return []
        if self._store.gaps.chasing:
            return []
        if not self._store.covers(first.inventory):
            return self._store.chase(peer, first.inventory, now)
        self._copied[peer] = self._copying[peer] = replace(first, inventory=None)
        self._judge()
        return []

    def _judge(self) -> None:
        members, lives = self._members, self._store.lives
        current = (stock for peer, stock in self._copied.items() if stock.life == lives.get(peer))
        sound = [stock for stock in current if stock.repaired]
        everyone = all(peer in self._copied or peer in self._waived for peer in self._peers)
        everyone &= show_one_moment({peer: each.knew for peer, each in self._copied.items()}, lives)
        if everyone or are_enough([stock.covers for stock in sound], lives, members):
            self._repaired[self._name] = self._life
        if not self._is_repaired(self._name):
            return
        if members.number == 0 or 1 + len(sound) >= members.majority:
            self._settled.add(self._name)
        informed = sum(excusal(stock.knew, members) == excusal(lives, members) for stock in sound)
        if 1 + informed >= members.majority:
            self._covers = excusal(lives, members)
        if self._is_content():
            self._copying = {}

    def _is_content(self) -> bool:
        """Whether it is repaired and settled, and covers for whoever is excused."""
        covers = excusal(self._store.lives, self._members) in (0, self._covers)
        return covers and self._is_repaired(self._name) and self._name in self._settled

    def _is_repaired(self, name: str) -> bool:
        return self._repaired.get(name) == self._store.lives.get(name, 0)
