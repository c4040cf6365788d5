"""Says when a gateway that has started holds its share of every acknowledged bulk batch again.

The rule is the ledger's rule for catching up, since a disk cannot show that it is old:

- A life is *repaired* once it has copied the inventories of enough repaired peers to make a
  majority without it, or else of every peer that an operator has not waived. A peer that covers
  for an excused coordinator counts for both, as `firstfault.wire.lives` explains.
- A peer takes its inventory only once it knows of that life. Whatever it acknowledges later
  therefore strikes out the acks of the life before.
"""

from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

from firstfault.effects import Now, Send
from firstfault.store.core import Effect, EvidenceStore
from firstfault.store.holdings import Inventory
from firstfault.wire.lives import Lives, are_enough, excusal, excused, show_one_moment

Worth = tuple[int, bool, int, int]


class Survey(Struct, frozen=True, array_like=True, gc=False, tag="survey"):
    life: int  # the asker's
    content: bool  # it needs no inventory
    holds: Worth | None = None  # of the inventory that it already has from this peer


class Stock(Struct, frozen=True, array_like=True, gc=False, tag="stock"):
    asked_by: int  # the life that asked
    life: int
    repaired: bool
    inventory: Inventory | None
    knew: Lives = {}
    covers: int = 0

    @property
    def worth(self) -> Worth:
        return self.life, self.repaired, sum(self.knew.values()), self.covers


RepairMessage = Survey | Stock


class Repair:
    def __init__(self, name: str, peers: tuple[str, ...], store: EvidenceStore) -> None:
        self._name, self._peers, self._store = name, peers, store
        self._life = 0  # until the ledger has caught up
        self._waived: tuple[str, ...] = ()
        self._repaired: dict[str, int] = {}  # coordinator -> the life in which it was
        self._copying: dict[str, Stock] = {}
        self._copied: dict[str, Stock] = {}
        self._covers = 0
        self._peers_cover: dict[str, tuple[int, int]] = {}  # peer -> its life, and what it covered

    def unrepaired(self) -> tuple[str, ...]:
        """The coordinators, this one included, that are not known to be repaired."""
        return tuple(name for name in (self._name, *self._peers) if not self._is_repaired(name))

    def covered(self) -> str:
        """The excused coordinator, once a majority covers for it. Only then may one restart."""
        lives = self._store.lives
        covering = 1 + len(self._peers) - len(self._not_covering())
        is_covered = self._is_content() and 2 * covering > 1 + len(self._peers)
        return excused(lives) if is_covered else ""

    def _not_covering(self) -> list[str]:
        lives = self._store.lives
        life = excusal(lives)
        return [p for p in self._peers if life and self._peers_cover.get(p) != (lives.get(p), life)]

    def on_grant(self, lives: Mapping[str, int], caught_up: bool, waived: tuple[str, ...]) -> None:
        life = lives[self._name] if caught_up else 0
        if life != self._life:
            self._life, self._copying, self._copied, self._covers = life, {}, {}, 0
        self._waived = waived

    def tick(self) -> list[Effect]:
        """Call every so often. Lost messages are made up for here."""
        if not self._life:
            return []
        self._judge()
        content = self._is_content()
        holds = {peer: stock.worth for peer, stock in self._copying.items()}
        asked = (
            dict.fromkeys([*self.unrepaired(), *self._not_covering()]) if content else self._peers
        )
        return [Send(peer, Survey(self._life, content, holds.get(peer))) for peer in asked]

    def on_message(self, peer: str, message: RepairMessage, now: Now) -> list[Effect]:
        if isinstance(message, Stock):
            return self._on_stock(peer, message, now) if message.asked_by == self._life else []
        lives = self._store.lives
        if lives.get(peer) != message.life:
            return []
        repaired = self._is_repaired(self._name)
        stock = Stock(message.life, lives[self._name], repaired, None, lives, self._covers)
        # The first inventory of each worth is kept, or a storm would move the goal for ever.
        if not message.content and message.holds != stock.worth:
            stock = replace(stock, inventory=self._store.inventory())
        return [Send(peer, stock)]

    def _on_stock(self, peer: str, stock: Stock, now: Now) -> list[Effect]:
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
        majority, lives = (len(self._peers) + 1) // 2 + 1, self._store.lives
        current = (stock for peer, stock in self._copied.items() if stock.life == lives.get(peer))
        sound = [stock for stock in current if stock.repaired]
        everyone = all(peer in self._copied or peer in self._waived for peer in self._peers)
        everyone &= show_one_moment({peer: each.knew for peer, each in self._copied.items()}, lives)
        if everyone or are_enough([stock.covers for stock in sound], lives, majority):
            self._repaired[self._name] = self._life
        informed = sum(excusal(stock.knew) == excusal(lives) for stock in sound)
        if self._is_repaired(self._name) and 1 + informed >= majority:
            self._covers = excusal(lives)
        if self._is_content():
            self._copying = {}

    def _is_content(self) -> bool:
        """Whether it is repaired, and covers for whoever is excused."""
        return self._is_repaired(self._name) and excusal(self._store.lives) in (0, self._covers)

    def _is_repaired(self, name: str) -> bool:
        return self._repaired.get(name) == self._store.lives.get(name, 0)
