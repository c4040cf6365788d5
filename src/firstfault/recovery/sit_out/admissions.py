"""What came before a replica's admission counts for nothing after it.

Records reach a coordinator ahead of the heartbeats that it has yet to read. So it may know that a
peer has admitted a replica, while all that it has heard is the trouble for which that had left.
"""

from typing import NamedTuple

from firstfault.observe.reach import Reach
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState


class _Admission(NamedTuple):
    view: int
    slot: int
    at_s: float
    told_by_s: float  # when witnesses have had time to say that its hosts answer again


class Admissions:
    def __init__(self, state: JobState, roster: Roster, reach: Reach) -> None:
        self._state, self._roster, self._reach = state, roster, reach
        self._latest: dict[int, _Admission] = {}  # by replica

    def on_record(self, now_s: float) -> None:
        earlier, self._latest = self._latest, {}
        for replica, view in self._state.view.returned.items():
            known = earlier.get(replica)
            is_new = known is None or known.view != view
            self._latest[replica] = self._date(replica, now_s) if is_new else earlier[replica]

    def _date(self, replica: int, now_s: float) -> _Admission:
        state, view = self._state, self._state.view
        hosts = (view.holder(state.job, place) for place in state.topology.places_of(replica))
        is_heard = all(map(self._reach.is_heard, hosts))
        told_by_s = now_s + (0.0 if is_heard else self._roster.timing.probe_timeout_s)
        return _Admission(view.returned[replica], state.slot, now_s, told_by_s)

    def outdate(self, replica: int, host: str, now_s: float) -> bool:
        """Whether what is known against the host may be from before the replica came back."""
        if (admission := self._latest.get(replica)) is None:
            return False
        beat, read_s = self._roster.beats.get(host), min(now_s, self._roster.read_to_s)
        is_own_word = host not in self._reach.cut_off or (beat and beat.unplugged)
        if not is_own_word:
            return read_s < admission.told_by_s
        return read_s < admission.at_s and not (beat and beat.slot >= admission.slot)
