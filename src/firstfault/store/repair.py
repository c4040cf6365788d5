"""Says when a gateway that has started holds its share of every acknowledged bulk batch again.

The rule is the ledger's rule for catching up, since a disk cannot show that it is old:

- A life is *repaired* once it has copied the inventories of enough repaired peers to make a
  majority without it, or else of every peer that an operator has not waived.
- A peer takes its inventory only once it knows of that life. Whatever it acknowledges later
  therefore strikes out the acks of the life before.
"""

from collections.abc import Mapping

from msgspec import Struct

from firstfault.effects import Now, Send
from firstfault.store.core import Effect, EvidenceStore
from firstfault.store.holdings import Inventory


class Survey(Struct, frozen=True, array_like=True, gc=False, tag="survey"):
    life: int  # the asker's
    repaired: bool  # if so it needs no inventory


class Stock(Struct, frozen=True, array_like=True, gc=False, tag="stock"):
    asked_by: int  # the life that asked
    life: int
    repaired: bool
    inventory: Inventory | None


RepairMessage = Survey | Stock


class Repair:
    def __init__(self, name: str, peers: tuple[str, ...], store: EvidenceStore) -> None:
        self._name, self._peers, self._store = name, peers, store
        self._life = 0  # until the ledger has caught up
        self._waived: tuple[str, ...] = ()
        self._repaired: dict[str, int] = {}  # coordinator -> the life in which it was
        self._copying: dict[str, Stock] = {}
        self._copied: dict[str, bool] = {}  # peer -> whether it was repaired itself

    def unrepaired(self) -> tuple[str, ...]:
        """The coordinators, this one included, that are not known to be repaired."""
        return tuple(name for name in (self._name, *self._peers) if not self._is_repaired(name))

    def on_grant(self, lives: Mapping[str, int], caught_up: bool, waived: tuple[str, ...]) -> None:
        life = lives[self._name] if caught_up else 0
        if life != self._life:
            self._life, self._copying, self._copied = life, {}, {}
        self._waived = waived

    def tick(self) -> list[Effect]:
        """Call every so often. Lost messages are made up for here."""
        if not self._life:
            return []
        self._judge()
        survey = Survey(self._life, self._is_repaired(self._name))
        asked = self.unrepaired() if survey.repaired else self._peers
        return [Send(peer, survey) for peer in asked]

    def on_message(self, peer: str, message: RepairMessage, now: Now) -> list[Effect]:
        if isinstance(message, Stock):
            return self._on_stock(peer, message, now) if message.asked_by == self._life else []
        lives = self._store.lives
        if lives.get(peer) != message.life:
            return []
        inventory = None if message.repaired else self._store.inventory()
        repaired = self._is_repaired(self._name)
        return [Send(peer, Stock(message.life, lives[self._name], repaired, inventory))]

    def _on_stock(self, peer: str, stock: Stock, now: Now) -> list[Effect]:
        if stock.repaired:
            self._repaired[peer] = stock.life
        # The first inventory is kept, or a storm would move the goal for ever.
        first = self._copying.get(peer)
        if first is None or (first.life, first.repaired) != (stock.life, stock.repaired):
            first = self._copying[peer] = stock
        if first.inventory is None or self._is_repaired(self._name):
            return []
        # Judged only on an answer from the same life: a pass over a disk that was emptied
        # meanwhile ends just like one over a disk whose oldest batches have expired.
        if self._store.covers(first.inventory):
            self._copied[peer] = first.repaired or self._copied.get(peer, False)
            self._judge()
            return []
        return [] if self._store.gaps.busy else self._store.chase(peer, first.inventory, now)

    def _judge(self) -> None:
        majority = (len(self._peers) + 1) // 2 + 1
        everyone = all(peer in self._copied or peer in self._waived for peer in self._peers)
        if everyone or sum(self._copied.values()) >= majority:
            self._repaired[self._name], self._copying = self._life, {}

    def _is_repaired(self, name: str) -> bool:
        return self._repaired.get(name) == self._store.lives.get(name, 0)
