"""Hands the decider each chosen value once, in slot order, but for those that a snapshot covers."""

from collections.abc import Callable, Iterator
from contextlib import suppress

import msgspec

from firstfault.coordinator.decider.core import Decider, Effects
from firstfault.effects import Now
from firstfault.ledger.chosen import ChosenValues, Item, SlotMark
from firstfault.ledger.snapshot import StateSnapshot
from firstfault.recovery import snapshots

Archived = Callable[[int, int], Iterator[Item]]  # the values from one slot up to another


class LedgerReplay:
    def __init__(self, chosen: ChosenValues, decider: Decider) -> None:
        self._chosen, self._decider = chosen, decider
        self._last: Item = b""  # the latest that the decider has had
        self.resumed_at = 0  # the slot of the snapshot that this start used

    def resume(self, snapshot: StateSnapshot | None, archived: Archived, now: Now) -> None:
        """At a start: catches the decider up with the volumes, from the snapshot if that fits."""
        chosen = self._chosen
        if snapshot and snapshot.slot <= len(chosen):
            slot = snapshot.slot - 1
            last = chosen[slot] if slot >= chosen.first else next(archived(slot, slot + 1))
            if snapshot.ends_with(last):
                with suppress(msgspec.DecodeError):  # a field's type has changed
                    self._decider.restore(snapshot.data, now)
                    self._last, self.resumed_at = last, snapshot.slot
        for item in archived(self.resumed_at, chosen.first):
            self._hand_over(item, now)

    def advance(self, now: Now) -> Effects:
        """Call whenever the ledger may have learned a value, since it may soon trim it."""
        chosen, decider = self._chosen, self._decider
        effects: Effects = []
        while decider.state.slot < len(chosen):
            effects += self._hand_over(chosen[decider.state.slot], now)
        return effects

    def _hand_over(self, item: Item, now: Now) -> Effects:
        self._last = item
        if isinstance(item, SlotMark):
            self._decider.state.skip_to(item.slot)
            return []
        return self._decider.on_chosen(item, now)

    def snapshot(self) -> StateSnapshot | None:
        """None at the end of a gap."""
        if isinstance(self._last, SlotMark):
            return None
        return StateSnapshot.after(
            self._decider.state.slot, self._last, snapshots.FORMAT, self._decider.snapshot()
        )
