"""An operator's `resize`: which sizes a job may have, and when it gets the plan for another.

The `Resize` record only says what is wanted. Its plan comes once the job can take it, and is an
ordinary partial one. Growing starts the added replicas on spares, and they join as replacements do.
Shrinking *retires* the highest: they are parked for good, and the batches that they had begun are
dealt again. So no rank's number changes, and old evidence never names a rank that the job lacks.
"""

from math import lcm

from firstfault.effects import Now
from firstfault.job.spec import MAX_RANKS
from firstfault.job.topology import Topology
from firstfault.observe.roster import Roster
from firstfault.records import Replan, Resize
from firstfault.recovery.evictions import waiting_hosts
from firstfault.recovery.placement import places_of
from firstfault.recovery.planner import Planner
from firstfault.recovery.replicas import BEFORE_A_STEP, WITHDRAWN, State
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies

STEPS_TO_TELL = 8  # by then its replicas have been compared on one batch, and have said so

_OWN_DATA = (
    "nothing shows that any replica can train any batch, so samples might be skipped or trained "
    "twice; use global_batches, or read data only by step.batch, with no place in the data in own="
)


def is_shrinking(state: JobState) -> bool:
    return state.is_resizing and state.wanted_size < state.sized.seats


def why_not(size: int, state: JobState, roster: Roster, now_s: float) -> str:
    """Empty if the job may have that size. Its present one calls off a resize that waits."""
    if not state.job.elastic:
        return "an unchanged script cannot regroup, so stop it, and start it with another size"
    if state.view.stopping:
        return "the job is stopping"
    if size == state.sized.seats:
        return ""
    if state.paused:
        return "plans are paused; run `firstfault resume` first"
    return _why_no_shape(size, state) or _why_no_hosts(size, state, roster, now_s)


def _why_no_shape(size: int, state: JobState) -> str:
    job, dp = state.job, state.job.at_size(size).dp
    if size < job.min_replicas:
        return f"the job's min_replicas is {job.min_replicas}"
    if size % (tied := lcm(job.ep, job.shard)):
        return f"shard and ep tie the replicas in groups of {tied}, so give a multiple"
    if dp * state.topology.shards > MAX_RANKS:
        return f"that would pass the limit of {MAX_RANKS:,} ranks"
    if job.groups:
        return "job.groups ties replicas together by their ranks, so their number is fixed"
    if job.dp == 1:
        return "a job of one replica has set up no checks of twins; stop it, and start it with more"
    if dp > job.dp and job.layout == "stage_major" and job.pp > 1:
        return f"in the stage_major layout, more than {job.seats} replicas would renumber the ranks"
    return ""


def _why_no_hosts(size: int, state: JobState, roster: Roster, now_s: float) -> str:
    """Parked replicas and evictions have the first claim. A spare need not be ready yet."""
    if (dp := state.job.at_size(size).dp) < state.sized.dp:
        return _why_too_few_stay(size, state)
    places = places_of(Topology(state.job.grown(dp)), range(dp))
    needed = len(set(places).difference(state.places.values())) + len(waiting_hosts(state))
    unheard = roster.agreed_unheard_s(state.known, now_s)
    beats, sound = roster.beats, (host for host in state.pool() if host not in unheard)
    if (free := sum(host in beats and not beats[host].broken for host in sound)) >= needed:
        return ""
    return (
        f"there are too few hosts for {size} replicas: the pool has {free} sound spares, of the "
        f"{needed} needed; run `firstfault spares add`, or `firstfault release` a repaired host"
    )


def _why_too_few_stay(size: int, state: JobState) -> str:
    staying = set(range(state.job.at_size(size).dp))
    if len(staying.difference(state.view.parked)) >= state.job.min_replicas:
        return ""
    return (
        f"replica {min(staying.intersection(state.view.parked))} would stay and has no ranks, "
        "which leaves fewer than min_replicas; resize once it trains again"
    )


class Resizing:
    def __init__(self, state: JobState, roster: Roster, supplies: Supplies) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies
        self._regrouped = -1, 0  # the latest regroup, and the job's step when it was seen here

    def next_record(self, now: Now) -> Replan | Resize | Hold | None:
        state = self._state
        if not state.is_resizing:
            self._regrouped = -1, 0
            return None
        if not (state.has_trained and self._roster.step):
            return Hold("the job has yet to take a step")
        if self._regrouped[0] != state.view.regroup:
            self._regrouped = state.view.regroup, self._roster.step
        steps = self._roster.step - self._regrouped[1]
        if not self._can_be_dealt_anew():
            is_sure = steps > STEPS_TO_TELL
            return Resize(state.sized.seats, _OWN_DATA) if is_sure else Hold(_OWN_DATA)
        supply, has_begun = self._supplies.at(now), self._has_withdrawn()
        # A job that takes no step may be ending, or its lead may be exporting the model.
        if not (steps or has_begun):
            return Hold("the job has yet to finish another step")
        staying = set(range(state.job.at_size(state.wanted_size).dp))
        if is_shrinking(state):
            why = _why_too_few_stay(state.wanted_size, state)
            if why and not Planner(state, supply, {}).for_refill():
                return Resize(state.sized.seats, why)
            holding = staying.difference(supply.dead) & state.replicas.that_are(State.TRAINING)
            if len(holding) < state.job.min_replicas:
                return Hold("too few of the replicas that stay hold the state")
        joining = state.replicas.that_are(*BEFORE_A_STEP) & staying
        if joining and not has_begun:  # a regroup would set it back
            return Hold(f"replica {min(joining)} is joining")
        return Replan(Planner(state, supply, {}).for_resize(state.wanted_size))

    def _has_withdrawn(self) -> bool:
        """Whether the replicas that are to retire have left the view, by a regroup of its own."""
        state = self._state
        retiring = range(state.job.at_size(state.wanted_size).dp, state.sized.dp)
        out = state.replicas.that_are(State.OUT).intersection(retiring)
        return any(state.replicas.sitting[each].reason == WITHDRAWN for each in out)

    def _can_be_dealt_anew(self) -> bool:
        """As the ranks have found in the loop that runs. They refuse a later one that cannot."""
        state, beats = self._state, self._roster.beats
        told = (beats[host] for host in state.places if host in beats)
        return any(each.by_batch for each in told)
