"""When replicas left the view, since only from then on could others be given their batches."""

from collections import deque
from typing import NamedTuple

from msgspec.structs import replace

from firstfault.attribution.bundle import Precedent
from firstfault.effects import Now
from firstfault.job.view import View
from firstfault.observe.roster import Roster
from firstfault.recovery.placement import places_of
from firstfault.recovery.state import JobState

MAX_KEPT = 256


class _Departure(NamedTuple):
    slot: int  # of its record
    replicas: set[int]
    lineage: int
    is_dealt_again: bool  # whether their batches may be, within the step
    at: Now  # when this coordinator learned of it, and when its proposer stamped it


class Departures:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._latest: deque[_Departure] = deque(maxlen=MAX_KEPT)

    def on_record(self, before: View, at: Now) -> None:
        state, view = self._state, self._state.view
        if view.lineage != before.lineage or view.regroup == before.regroup:
            return
        left = set(filter(before.trains, (*view.healing, *view.parked)))
        hosts = (before.holder(state.job, place) for place in places_of(state.topology, left))
        beats = map(self._roster.beats.standing.get, hosts)
        is_dealt_again = bool(state.job.standby) or any(not x or x.keeps_batch for x in beats)
        self._latest.append(_Departure(state.slot - 1, left, view.lineage, is_dealt_again, at))

    def dated(self, precedent: Precedent, now: Now) -> Precedent:
        """A record may be learned late, or stamped by a fast clock, so the older age counts."""
        state = self._state
        slot, replica = state.slot_of(precedent.incident), state.topology.replica
        for each in reversed(self._latest) if precedent.this_job else ():
            if each.slot <= slot and replica(precedent.failure.rank) in each.replicas:
                ages_s = now.mono_s - each.at.mono_s, (now.wall_ns - each.at.wall_ns) / 1e9
                is_over = each.lineage == state.view.lineage and not each.is_dealt_again
                is_over &= not precedent.failure.healing  # a joiner repeats a twin's batch
                return replace(precedent, left_s=max(ages_s), step_is_over=is_over)
        return precedent
