"""A shadow that holds the others up is dropped first, and tested afterwards.

1. It has its principal's batch, so no work makes it later than all of its twins. It sits out once
   those have all waited for it about as long as a regroup takes.
2. It finishes its passes while it is out, and they are timed.
3. If they were slow, it is admitted only on *trial*: once it has the state and has begun the step,
   it sits out again. The others regroup behind their passes, and it is timed once more.
4. If they were not, it stays. If they keep being slow, `laggards` names its host.

While a seat is vacant it may cover for that, and is waited for as any replica is.
"""

from collections.abc import Iterator
from math import inf

from firstfault.job.spec import STOPPED_FACTOR
from firstfault.observe.roster import Roster
from firstfault.recovery.sit_out.heard import Heard, Part
from firstfault.recovery.sit_out.limits import LATE_FACTOR, Limits
from firstfault.recovery.state import JobState

LAGS = "it is slower than its twins"
A_SHADOW = ", and it is only a shadow"  # ends the reason for which one that is late sits out


def has_lagged(state: JobState, replica: int) -> bool:
    """Whether it sat out as a late shadow, and has not trained since."""
    sat_out = state.replicas.sitting.get(replica)
    return sat_out is not None and sat_out.reason.endswith(A_SHADOW)


class Shadows:
    def __init__(self, state: JobState, roster: Roster, heard: Heard) -> None:
        self._state, self._roster, self._heard = state, roster, heard
        # Admitted after they lagged, and not yet seen to have decided a step. The ledger may
        # long have called them healed, which says only that they hold the state.
        self.on_trial: set[int] = set()
        self._dropped_in: dict[int, tuple[int, int]] = {}  # by replica: that view, and the step
        self._listed, self._listed_at_s = set[int](), -inf  # whom to look at. It walks the job

    def on_record(self) -> None:
        state = self._state
        lagged = [replica for replica in state.replicas.sitting if has_lagged(state, replica)]
        for replica in (each for each in lagged if not state.view.trains(each)):
            if (view := state.replicas.since(replica)) != self._dropped_in.get(replica, (0,))[0]:
                self._dropped_in[replica] = view, self._roster.step
        self.on_trial = set(filter(state.view.trains, self.on_trial.union(lagged)))
        self.on_trial &= state.view.returned.keys()

    def lagging(self, limits: Limits, now_s: float) -> dict[int, str]:
        """Those that are to sit out, each with a host that shows why."""
        state = self._state
        self.on_trial = {replica for replica in self.on_trial if not self._has_stepped(replica)}
        has_one = len(state.replicas.holders) > state.sized.seats or self.on_trial
        if not (state.job.standby and has_one) or state.view.stopping:
            return {}
        # Each drop makes the group form again, so a second in one step could hold that for ever.
        step = self._roster.step
        due = (r for r in self.on_trial if self._dropped_in.get(r, (0, -1))[1] != step)
        found = {r: part for r in due if (part := self._slow_in_its_last_try(r, limits))}
        is_anyone_late = self._heard.longest_late_s() >= limits.lull_s
        if is_anyone_late and now_s - self._listed_at_s >= self._roster.timing.settle_s:
            self._listed, self._listed_at_s = self._unseated(), now_s
        unseated = set(filter(state.view.trains, self._listed)) if is_anyone_late else set()
        settled = filter(self._has_stepped, unseated)
        found |= {r: part for r in settled if (part := self._awaited(r, unseated, limits, now_s))}
        if not found:
            return {}
        unseated = self._unseated()
        is_whole = len(state.replicas.holders - unseated) >= state.sized.seats
        is_free = is_whole and state.topology.closure(found) <= unseated
        return {replica: part.host for replica, part in found.items()} if is_free else {}

    def _has_stepped(self, replica: int) -> bool:
        """Since it was admitted. A joiner tells of no points, and is late by its copy."""
        replicas, parts = self._state.replicas, self._heard.parts_of(replica)
        duties = (part.duty for part in parts if part.duty.view >= replicas.since(replica))
        return replica not in replicas.unproven and any(duty.points for duty in duties)

    def _unseated(self) -> set[int]:
        state, beats = self._state, self._roster.beats.standing
        members = state.view.members(state.job)
        hosts = (state.view.holder(state.job, state.topology.places_of(r)[0]) for r in members)
        told = (beat.standing_by for beat in map(beats.get, hosts) if beat)
        return set(members).intersection(replica for each in told for replica in each)

    def _shadowing(self, replica: int, may_update: bool = False) -> list[Part]:
        """Its parts, if each is known to be in the job's step, with nothing else to do in it.

        With `may_update`, it may still be in the update of the step before.
        """
        parts, since = list(self._heard.parts_of(replica)), self._state.replicas.since(replica)
        is_whole = len(parts) == len(self._state.topology.places_of(replica))
        duties = (part.duty for part in parts)
        steps = self._roster.step, self._roster.step - may_update
        shadows = all(d.shadows and d.view >= since and d.step in steps for d in duties)
        return parts if is_whole and shadows else []

    def _twins(self, part: Part, less: set[int]) -> Iterator[Part | None]:
        state, topology = self._state, self._state.topology
        shard = topology.shard(part.duty.first_rank)
        for twin in state.replicas.holders - less:
            yield self._heard.part_at(twin, topology.place(topology.rank(twin, shard)))

    def _slow_in_its_last_try(self, replica: int, limits: Limits) -> Part | None:
        for part in self._shadowing(replica):
            within_s = part.duty.attempt_s - limits.lull_s
            if all(
                twin.duty.computed_s <= within_s for twin in self._twins(part, {replica}) if twin
            ):
                return part
        return None

    def _awaited(
        self, replica: int, unseated: set[int], limits: Limits, now_s: float
    ) -> Part | None:
        roster = self._roster
        for part in self._shadowing(replica, may_update=True):
            duty = part.duty
            if duty.waits_across or duty.declared or roster.may_be_backlog(part.host, now_s):
                continue
            at_s, pause_s = min(part.heard_at_s, roster.read_s(now_s)), 0.0
            waited_s = inf  # by the last of them to arrive, as of its own latest word
            for twin in self._twins(part, unseated):
                if twin is None or not (twin.duty.waits_across and twin.duty.late):
                    return None
                still_s = min(self._heard.still_s(twin, late) for late in twin.duty.late)
                waited_s = min(waited_s, still_s + min(0.0, at_s - twin.heard_at_s))
                pause_s = max(pause_s, _pause_s(twin))
            if inf > waited_s >= limits.lull_s / 2 + (STOPPED_FACTOR - 1) * pause_s:
                return part
        return None


def _pause_s(part: Part) -> float:
    """Its longest in this step. Each replica may take its own time over a shared one."""
    duty = part.duty
    lulls_s = (lull.lasted_s for lull in duty.lulls if lull.step == duty.step)
    return max((each for each in lulls_s if each > LATE_FACTOR * duty.usual_s), default=0.0)
