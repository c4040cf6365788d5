"""An operator's `resize`: which sizes a job may have, and the one plan that gives it another.

The `Resize` record only says what is wanted. Its plan comes once the job can take it, and is an
ordinary partial one. Growing starts the added replicas on spares, and they join as replacements do.
Shrinking *retires* the highest: they are parked for good, and the batches that they had begun are
dealt again. So no rank's number changes, and old evidence never names a rank that the job lacks.
"""

from firstfault.effects import Now
from firstfault.job.spec import MAX_RANKS, Data, joint_data
from firstfault.job.topology import Topology
from firstfault.observe.roster import Roster
from firstfault.observe.supply import Supply
from firstfault.records import Plan, Replan, Resize
from firstfault.recovery import rolling
from firstfault.recovery.placement import places_of
from firstfault.recovery.planner import Planner
from firstfault.recovery.replicas import BEFORE_A_STEP, State
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies

LATE_SPARE_S = 10.0

_CANNOT_BE_DEALT: dict[Data, str] = {
    "own": "each replica has its own place in its own data, by a stream or an object in own=",
    "unnumbered": "the script does not ask for step.batch",
}


def why_not(size: int, state: JobState, roster: Roster, now_s: float) -> str:
    """Empty if the job may have that size. Its present one calls off a resize that waits."""
    if not state.job.elastic:
        return "an unchanged script cannot regroup, so stop it, and start it with another size"
    if state.view.stopping:
        return "the job is stopping"
    if size == state.size:
        return ""
    return (
        _why_no_shape(size, state)
        or _why_no_deal(size, state, _data(state, roster))
        or _why_no_hosts(size, state, roster, now_s)
    )


def _why_no_shape(size: int, state: JobState) -> str:
    job, topology = state.job, state.topology
    if size < job.min_replicas:
        return f"the job's min_replicas is {job.min_replicas}"
    if size % topology.tied:
        return f"shard and ep tie the replicas in groups of {topology.tied}, so give a multiple"
    if size * topology.shards > MAX_RANKS:
        return f"that would pass the limit of {MAX_RANKS:,} ranks"
    if state.codes.new and not rolling.is_possible(size, state):
        return "a rollout is under way, and could not go on with so few; finish or undo it first"
    if job.groups:
        return "job.groups ties replicas together by their ranks, so their number is fixed"
    if size > job.dp and job.layout == "stage_major" and job.pp > 1:
        return f"in the stage_major layout, more than {job.dp} replicas would renumber the ranks"
    return ""


def _why_no_deal(size: int, state: JobState, data: Data) -> str:
    if data == "capped" and size > (most := state.first_job.dp):
        return f"the script, or its framework, has work for only the {most} that it began with"
    if why := _CANNOT_BE_DEALT.get(data):
        return (
            f"the job's data cannot be dealt anew, since {why}, so samples would be skipped or "
            "trained twice; read them by step.batch or step.work"
        )
    return ""


def _why_no_hosts(size: int, state: JobState, roster: Roster, now_s: float) -> str:
    """Parked replicas have the first claim."""
    if size < state.size:
        return ""
    places = places_of(Topology(state.job.with_replicas(size)), range(size))
    needed = len(set(places).difference(state.places.values()))
    free = sum(_may_be_ready(host, state, roster, now_s) for host in state.pool())
    if free >= needed:
        return ""
    return (
        f"there are too few hosts for {size} replicas: the pool has {free} sound spares, of the "
        f"{needed} needed; run `firstfault spares add`, or `firstfault release` a repaired host"
    )


def _may_be_ready(spare: str, state: JobState, roster: Roster, now_s: float) -> bool:
    """Soon, as when it is still ending its ranks, or its heartbeat is late."""
    if roster.is_ready_spare(spare, state.job.code, now_s):
        return True
    if (beat := roster.beats.get(spare)) is None:
        return not roster.has_heard_enough([spare], now_s)
    return not beat.broken and roster.silent_s(spare, now_s) < LATE_SPARE_S


def _data(state: JobState, roster: Roster) -> Data:
    """By the replicas of which every host has told."""
    told = {host: beat.data for host in state.places if (beat := roster.beats.get(host))}
    places = map(state.topology.places_of, state.replicas.that_are(State.TRAINING))
    each = ([told.get(state.view.holder(state.job, p), "") for p in own] for own in places)
    return joint_data(data for own in each if all(own) for data in own)


class Resizing:
    def __init__(self, state: JobState, roster: Roster, supplies: Supplies) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies
        self._first_seen = -1, 0  # the latest regroup, and the job's step when it was seen here

    def next_record(self, now: Now) -> Replan | Resize | Hold | None:
        state, size = self._state, self._state.wanted_size
        if size == state.size:
            self._first_seen = -1, 0
            return None
        if not (state.has_trained and (data := _data(state, self._roster))):
            return Hold("the job has yet to take a step")
        if why := _why_no_deal(size, state, data):
            return Resize(state.size, why)
        supply = self._supplies.at(now)
        if size < state.size and (hold := self._why_not_shrink(size, supply)):
            return hold
        plan = Planner(state, supply, {}).for_resize(size)
        return Replan(plan) if isinstance(plan, Plan) else plan

    def _why_not_shrink(self, size: int, supply: Supply) -> Hold | None:
        """A job that stands may be exporting, or waiting for a replica that is to stay."""
        state, step, replicas = self._state, self._roster.step, self._state.replicas
        if self._first_seen[0] != state.view.regroup:
            self._first_seen = state.view.regroup, step
        staying = set(range(size)).difference(supply.dead)
        if len(staying & replicas.that_are(State.TRAINING)) < state.job.min_replicas:
            return Hold("too few of the replicas that stay hold the state")
        if not any(map(state.view.trains, range(size, state.size))):
            return None
        if step <= self._first_seen[1] or staying & replicas.that_are(*BEFORE_A_STEP):
            return Hold("the job has yet to finish a step with all that stay")
        return None
