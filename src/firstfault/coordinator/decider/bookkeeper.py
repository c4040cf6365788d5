"""Sees to it that the ledger holds what its readers need to work out each incident's cost."""

from firstfault.effects import Now
from firstfault.recovery import records
from firstfault.recovery.costs import Costs
from firstfault.recovery.pace import Pacer
from firstfault.recovery.records import Entry, Record
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat


class Bookkeeper:
    def __init__(self, state: JobState) -> None:
        self._state, self.costs = state, Costs(state)
        self.pacer = Pacer()

    def hear(self, beat: Heartbeat, now_s: float) -> None:
        self.pacer.hear(beat, self._state.view, self.costs.disturbed, now_s)

    def apply(self, entry: Entry) -> None:
        self.costs.apply(entry)
        self.costs.forget_settled()
        if isinstance(entry.record, records.Begin):
            self.pacer = Pacer()

    def next_record(self, now: Now) -> Record | None:
        """A rejoin has a record of its own. Other disturbances end with a step, which has none."""
        if self.costs.disturbed and self.costs.is_due(self.pacer.pace(now)):
            return records.Note("pace", "the job is moving again")
        return None
