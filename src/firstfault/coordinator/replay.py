"""Hands the decider each chosen value once, in slot order, but for those that a snapshot covers."""

from firstfault.coordinator.decider.core import Decider, Effects
from firstfault.effects import Now
from firstfault.ledger.chosen import Archived, ChosenValues
from firstfault.ledger.snapshot import StateSnapshot


class LedgerReplay:
    def __init__(self, chosen: ChosenValues, decider: Decider) -> None:
        self._chosen, self._decider = chosen, decider
        self._last = b""  # the latest value that the decider has had
        self.resumed_at = 0  # the slot of the snapshot that this start used

    def resume(self, snapshot: StateSnapshot | None, archived: Archived, now: Now) -> None:
        """At a start: catches the decider up with the volumes, from the snapshot if that fits."""
        chosen = self._chosen
        if snapshot and snapshot.slot <= len(chosen):
            slot = snapshot.slot - 1
            last = chosen[slot] if slot >= chosen.first else next(archived(slot, slot + 1))
            if snapshot.ends_with(last):
                self._decider.restore(snapshot.data, now)
                self._last, self.resumed_at = last, snapshot.slot
        for value in archived(self.resumed_at, chosen.first):
            self._decider.on_chosen(value, now)
            self._last = value

    def advance(self, now: Now) -> Effects:
        """Call whenever the ledger may have learned a value, since it may soon trim it."""
        chosen, decider = self._chosen, self._decider
        effects: Effects = []
        while decider.state.slot < len(chosen):
            self._last = chosen[decider.state.slot]
            effects += decider.on_chosen(self._last, now)
        return effects

    def snapshot(self, code: str) -> StateSnapshot:
        return StateSnapshot.after(
            self._decider.state.slot, self._last, code, self._decider.snapshot()
        )
