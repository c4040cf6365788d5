"""Should the others go on without a replica? Answered from heartbeats alone, and blaming nobody.

A replica *sits out* as soon as one of these holds, whether or not anyone waits on it yet.

| It is | When |
|---|---|
| Dead | A process of its has ended |
| Suspended | The kernel has stopped running a process of its, and most replicas have none such |
| Gone | The kernel of one of its hosts does not answer (`reach`) |
| Cut off | A host of its seems to be out of reach, and ranks are late for want of it |
| Mute | The same, but its kernel answers. No stand-in has, and probes have found no other cause |
| Covered | It is mute, a standby is ready, and all else is heard. Probes then get no more time |
| Unformed | It has just been admitted, and its twins have long waited to form a group with it |
| Unstarted | A host of its has no agent to start its ranks, and all the others have long waited |
| Lagging | It is a shadow that all wait for, or whose last passes were slow (`shadows`) |
| Stopped | A rank has been still for well over what it needed, and most twins got past that point |

What a rank *needed* is the longest of what its own latest steps took and what its twins have just
taken at the same point, so a pause that all replicas share drops nobody. A rank that waits in an
operation may be waiting for one that moves. So a wait inside a replica counts only when all that it
leads to have stopped, and a wait across replicas only when no other replica could be its cause.
No twin shows what loading the state needs, so a joiner gets twice as long after each try in vain.

No cause counts that may be older than the replica's admission (`admissions`), nor the silence of a
host that this coordinator alone misses, if a peer hears more.

Replicas sit out all together or not at all, and only if `min_replicas` others hold the state.
Hearing a heartbeat takes constant time. Only the replicas that have a late rank are looked at.
"""

from collections.abc import Mapping
from math import inf
from typing import NamedTuple

from firstfault import records
from firstfault.effects import Send
from firstfault.job import channels
from firstfault.observe.reach import Reach
from firstfault.observe.roster import Roster
from firstfault.recovery.hearing import heard_only_elsewhere
from firstfault.recovery.replicas import State
from firstfault.recovery.sit_out.admissions import Admissions
from firstfault.recovery.sit_out.company import Company
from firstfault.recovery.sit_out.heard import Heard, Part, Trouble, Troubles
from firstfault.recovery.sit_out.limits import Limits, widened_s
from firstfault.recovery.sit_out.regroups import Regroups
from firstfault.recovery.sit_out.shadows import A_SHADOW, LAGS, Shadows
from firstfault.recovery.sit_out.twins import Twins
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Duty, Heartbeat, Late
from firstfault.wire.repeats import Spot

LOOK_EVERY_S = 0.02  # at most, however many heartbeats bring news
REST_S_PER_HOST, MAX_REST_S = 3e-5, 0.1  # with a late rank, since each brings news
REASONS_GIVEN = 3
MAX_DOUBLINGS = 6  # past the stall limit, where a verdict takes over
ENDED = "a process has ended"
UNFORMED = "the group across replicas does not form with it"
UNSTARTED = "its agent is not heard, and its ranks have not started"


class Cause(NamedTuple):
    host: str
    why: str


def _late(part: Part, why: str) -> Cause:
    return Cause(part.host, why + A_SHADOW * part.duty.shadows)


class SitOuts:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._reach = Reach(state, roster)
        self.reach, self.apart = self._reach, self._reach.apart
        self._heard = Heard(state, roster, self._reach)
        self.company, self._shadows = Company(state, roster), Shadows(state, roster, self._heard)
        self._limits = Limits(roster.timing)  # of a look, as are the twins
        self._twins, self._regroups = Twins(state, self._heard, 0), Regroups(state)
        self._admissions = Admissions(state, roster, self._reach)
        self._has_news = False
        self._looked_at_s = self._most_suspended_at_s = -inf
        self._behind: tuple[int, int, float] | None = None  # a replica, its step, and since when
        self._causes: dict[int, Cause] = {}
        self._joiners: set[int] = set()  # admitted, and not yet seen to have decided a step

    @property
    def wake_at(self) -> float:
        if not self._is_allowed():
            return inf
        rest_s = min(max(LOOK_EVERY_S, REST_S_PER_HOST * len(self._heard)), MAX_REST_S)
        due_s = -inf if self._has_news else self._reach.wake_at
        if self._shadows.on_trial:  # calm heartbeats show when it has begun
            due_s = min(due_s, self._looked_at_s + self._roster.timing.heartbeat_s / 2)
        return max(due_s, self._looked_at_s + rest_s, self._heard.settles_at_s)

    @property
    def has_causes(self) -> bool:
        return bool(self._causes)

    def hear(self, host: str, beat: Heartbeat, now_s: float) -> bool:
        """Returns whether it calls for a look."""
        is_news = self._reach.hear(host, beat, now_s) | self._heard.take(host, beat.duties, now_s)
        for other in beat.overheard:
            if not self._reach.is_heard(other.host) and other.host in self._state.places:
                is_news |= self._heard.take(other.host, other.duties, now_s - other.age_s)
        self._has_news |= is_news
        return is_news

    def hear_alike(
        self, hosts: list[str], spots: list[tuple[Spot | None, ...]], like: Heartbeat, now_s: float
    ) -> None:
        """Of hosts that have changed only as a crowd has. The roster has their heartbeats."""
        self._has_news |= self._heard.take_alike(hosts, spots, like, now_s)

    def on_record(self, now_s: float) -> None:
        """The state has changed, so whatever was concluded from the last one is void."""
        self._reach.expect(self._state.places, now_s)
        self._heard.on_record(now_s)
        self._regroups.on_record(now_s)
        self._admissions.on_record(now_s)
        self._shadows.on_record()
        self._causes, self._has_news = {}, True
        state, view = self._state, self._state.view
        unproven = state.replicas.unproven & view.returned.keys()
        earlier = self._joiners & view.returned.keys()  # which leaves out those of an earlier job
        joiners = {*view.admitted, *unproven, *filter(self._is_joining, earlier)}
        self._joiners = set(filter(view.trains, joiners))

    def look(self, now_s: float) -> list[Send]:
        """Works out who should sit out. Returns the asks for the probes that would tell more."""
        self._looked_at_s, self._has_news = now_s, False
        self._limits = Limits(self._roster.timing)
        self._twins = Twins(self._state, self._heard, self._regroups.binding(now_s))
        asks = self._reach.look(now_s) + self.company.look(now_s)
        self._causes = self._current(self._find(self._heard.troubles(now_s)), now_s)
        return asks

    def next_record(self) -> records.SitOut | None:
        state, causes = self._state, self._causes
        if not causes or not self._is_allowed() or self._is_held_for_its_data():
            return None
        replicas = state.topology.closure(causes)
        if len(state.replicas.holders - replicas) < state.job.min_replicas:
            return None
        named = list(dict.fromkeys(causes[replica] for replica in sorted(causes)))
        reason = "; ".join(f"{host}: {why}" for host, why in named[:REASONS_GIVEN])
        hosts = tuple(dict.fromkeys(cause.host for cause in named))
        is_lone_outage = len(hosts) == 1 and hosts == tuple(self._reach.away)
        is_lone_outage = is_lone_outage and not self._reach.has_been_out_for_its_port(hosts[0])
        upset = hosts[0] if is_lone_outage or [cause.why for cause in named] == [UNFORMED] else ""
        weak = [
            host for host in self._reach.weak if not replicas.isdisjoint(state.replicas_on([host]))
        ]
        has_died = any(cause.why == ENDED for cause in named)
        if (
            len(weak) == 1
            and not has_died
            and state.topology.closure(state.replicas_on(weak)) == replicas
        ):
            upset = upset or weak[0]
        return records.SitOut(tuple(sorted(replicas)), reason, hosts=hosts, upset=upset)

    def _is_joining(self, replica: int) -> bool:
        """Its hosts tell of no points until it has decided a step."""
        return any(not part.duty.points for part in self._heard.parts_of(replica))

    def _is_allowed(self) -> bool:
        job = self._state.job
        acts = job.policy.sit_out and not job.policy.observe_only
        return acts and job.elastic and self._state.running

    def _current(self, causes: dict[int, Cause], now_s: float) -> dict[int, Cause]:
        """Less those on which a peer has later word. No news brings a process back."""
        silent = {host for host, _ in causes.values() if not self._reach.is_heard(host)}
        silent &= heard_only_elsewhere(self._state, self._roster, now_s) if silent else set()
        return {
            replica: cause
            for replica, cause in causes.items()
            if cause.why == ENDED
            or not (cause.host in silent or self._admissions.outdate(replica, cause.host, now_s))
        }

    def _find(self, troubles: Troubles) -> dict[int, Cause]:
        state, reach = self._state, self._reach
        cut_off = {
            replica: Cause(host, why)
            for host, why in sorted(
                reach.cut_off.items(), key=lambda x: (x[0] not in reach.mute, x[0] in reach.gone)
            )
            for replica in state.replicas_on([host])
            if state.view.trains(replica)
        }
        own = troubles.of(self._heard.not_just_waiting(self._twins.may_be_behind) | cut_off.keys())
        causes = self._suspended(own)
        for replica, trouble in own.items():
            if cause := self._own_trouble(replica, trouble, cut_off.get(replica)):
                causes[replica] = cause
        causes = {r: cause for r, cause in cut_off.items() if cause.host in reach.gone} | causes
        if cut_off.keys() - causes.keys() and self._all_wait_for(cut_off, troubles):
            # If another cause explains the wait, nothing shows that a silent agent's ranks stopped.
            shown = {r: each for r, each in cut_off.items() if reach.is_heard(each.host)}
            causes = (shown | causes) if causes else self._likeliest(cut_off, troubles)
        found = set(causes.values())  # a host that is cut off takes all of its replicas with it
        causes = {replica: cause for replica, cause in cut_off.items() if cause in found} | causes
        causes = self._unstarted(troubles) | causes
        is_explained = bool(causes or cut_off or reach.in_doubt)
        behind = self._left_behind({} if is_explained else own)
        causes |= behind | self._unformed({} if is_explained else troubles)
        lagging = {} if causes else self._shadows.lagging(self._limits, self._looked_at_s)
        return causes or {replica: Cause(h, LAGS + A_SHADOW) for replica, h in lagging.items()}

    def _likeliest(
        self, cut_off: dict[int, Cause], troubles: Mapping[int, Trouble]
    ) -> dict[int, Cause]:
        """A mute host may only have a stalled agent, so it explains a wait if nothing else can."""
        reach, roster = self._reach, self._roster
        if surer := {r: each for r, each in cut_off.items() if each.host not in reach.mute}:
            return surer
        # With a standby, a wrong guess costs the step in flight and no other.
        probed_s = 0.0 if reach.is_covered else self._limits.probed_s
        silent_s = min(roster.silent_s(each.host, self._looked_at_s) for each in cut_off.values())
        if silent_s < probed_s or reach.in_doubt:
            return {}
        # Its ranks may only be slow, so even the last of the others to arrive must be late.
        absent = self._state.topology.closure(cut_off)
        for replica in self._state.view.members(self._state.job):
            if replica not in absent and not self._is_joining(replica):
                waits = troubles[replica].first_late("across") if replica in troubles else ()
                if all(self._heard.still_s(*each) < probed_s for each in waits):
                    return {}
        return cut_off

    def _suspended(self, troubles: Mapping[int, Trouble]) -> dict[int, Cause]:
        """A scheduler may suspend the whole job, and wake it, though not all in one instant."""
        found = [each for trouble in troubles.values() for each in trouble.late("suspended")]
        replicas = {part.duty.replica for part, _ in found}
        if found and 2 * len(replicas) > len(self._state.view.members(self._state.job)):
            self._most_suspended_at_s = self._looked_at_s
        return {
            part.duty.replica: Cause(
                part.host, f"rank {late.rank} was stopped by a signal or a debugger"
            )
            for part, late in found
            if min(late.for_s, part.heard_at_s - self._most_suspended_at_s)
            >= self._limits.suspended_s
        }

    def _own_trouble(self, replica: int, trouble: Trouble, cut_off: Cause | None) -> Cause | None:
        """Why this replica has stopped, if it waits on no other."""
        if trouble.down:
            return Cause(trouble.down[0].host, ENDED)
        for part, late in trouble.late("idle", self._twins.may_be_behind):
            if self._twins.is_behind(part, late) and self._has_stopped(part, late):
                return _late(part, f"rank {late.rank} has not moved for {late.for_s:.1f} s")
        is_cut_off = cut_off and not self._reach.may_sleep_as_others_did(cut_off.host)
        if is_cut_off and any(self._is_held_up(*each) for each in trouble.late("inside")):
            return cut_off
        if any(self._twins.is_behind(*each) for each in trouble.first_late("inside")):
            return self._deadlock(replica, trouble)
        return None

    def _deadlock(self, replica: int, trouble: Trouble) -> Cause | None:
        """Ranks that have stopped in operations whose other members will not come to their help.

        A GPU rank shows an operation as pending while it still computes, so each gets its own time.
        """
        state = self._state
        stopped = {
            late.rank: (part, late)
            for part, late in trouble.late("inside")
            if channels.is_within(late.channel, state.job.ranks) and self._has_stopped(part, late)
        }
        active: set[int] = set()  # ranks that may yet move
        waited_s = max((late.for_s for _, late in stopped.values()), default=0.0)
        for place in state.topology.places_of(replica) if stopped else ():
            if self._may_move(replica, place, waited_s):
                active.update(state.topology.ranks_at(place))
        # A rank that has long waited across replicas has done its share.
        active -= stopped.keys() | {late.rank for _, late in trouble.late("across")}
        while freed := [
            rank
            for rank, (_, late) in stopped.items()
            if not active.isdisjoint(channels.members(late.channel))
        ]:
            active.update(freed)
            stopped = {rank: each for rank, each in stopped.items() if rank not in active}
        for part, late in stopped.values():
            if self._twins.is_behind(part, late):
                where = f"a {channels.label(late.channel)} operation for {late.for_s:.1f} s"
                return _late(part, f"rank {late.rank} has been stuck in {where}")
        return None

    def _may_move(self, replica: int, place: int, waited_s: float) -> bool:
        """Ranks that no agent has told of for a while get as long as their twins might need."""
        topology, limits = self._state.topology, self._limits
        if self._heard.unseen_s(replica, place) < limits.stopped_s(0.0):
            return True
        rank = next(each for each in topology.ranks_at(place) if topology.replica(each) == replica)
        return waited_s < limits.stopped_s(self._twins.usual_s(rank))

    def _all_wait_for(self, cut_off: dict[int, Cause], troubles: Mapping[int, Trouble]) -> bool:
        """Whether every other replica has come to an operation across replicas, and one is late."""
        state, limits, heard = self._state, self._limits, self._heard
        absent = state.topology.closure(cut_off)
        others = [replica for replica in state.view.members(state.job) if replica not in absent]
        waiting = (each for r in others if r in troubles for each in troubles[r].late("across"))
        late_ones = (
            part.duty
            for part, late in waiting
            if part.duty.view >= state.view.regroup  # or it waits for those that have left since
            if heard.still_s(part, late)
            >= limits.late_s(limits.warm_up_s if late.needed_s is None else late.needed_s)
        )
        if (member := next(late_ones, None)) is None:
            return False
        needed = (replica for replica in others if not self._stands_by(replica, member))
        return heard.all_wait_across(needed)

    def _stands_by(self, replica: int, member: Duty) -> bool:
        """Whether it is admitted, and waits for the step's end, so that nobody waits for it."""
        if replica not in self._joiners or replica not in self._state.replicas.unproven:
            return False
        steps = {part.duty.step for part in self._heard.parts_of(replica)}
        return not self._has_let_in(member, replica, steps)

    def _left_behind(self, troubles: Mapping[int, Trouble]) -> dict[int, Cause]:
        """The one replica that is stuck in an operation across replicas that the rest completed."""
        behind = {
            replica: (part, late)
            for replica, trouble in troubles.items()
            if replica not in self._state.replicas.unproven  # one that joins has run no passes
            for part, late in trouble.first_late("across")
            if self._twins.is_behind(part, late) and not self._twins.is_awaiting(part, late)
        }
        if len(behind) != 1:
            self._behind = None
            return {}
        ((replica, (part, late)),) = behind.items()
        if not self._behind or self._behind[:2] != (replica, part.duty.step):
            self._behind = replica, part.duty.step, self._looked_at_s
        # Until they got through, it was waiting for the slowest of them.
        if min(late.for_s, part.heard_at_s - self._behind[2]) < self._limits.stopped_s(0.0):
            return {}
        return {replica: Cause(part.host, f"rank {late.rank} is stuck where its twins got through")}

    def _unformed(self, troubles: Mapping[int, Trouble]) -> dict[int, Cause]:
        """Joiners with which the group across replicas does not form, as it did a step ago."""
        state, topology, heard = self._state, self._state.topology, self._heard
        is_long = self._joiners and 2 * heard.longest_late_s() >= self._limits.forming_s
        joiners = list(filter(self._is_joining, sorted(self._joiners))) if is_long else []
        waits = [
            (part.duty, topology.shard(late.rank))
            for trouble in (troubles.values() if joiners else ())
            for part, late in trouble.late("across")
            if late.channel and heard.still_s(part, late) >= self._limits.forming_s
        ]
        causes = {}
        for replica in joiners if waits else ():
            steps = {part.duty.step for part in heard.parts_of(replica)}
            if shards := [shard for duty, shard in waits if self._has_let_in(duty, replica, steps)]:
                place = topology.place(topology.rank(replica, min(shards)))
                causes[replica] = Cause(state.view.holder(state.job, place), UNFORMED)
        return causes

    def _unstarted(self, troubles: Mapping[int, Trouble]) -> dict[int, Cause]:
        """They keep their places, and start by themselves if their agents come back."""
        state, heard = self._state, self._heard
        waits = (each for trouble in troubles.values() for each in trouble.first_late("across"))
        if state.has_trained or all(heard.still_s(*w) < self._limits.forming_s for w in waits):
            return {}
        loading = state.replicas.that_are(State.LOADING)
        causes = {
            replica: Cause(host, UNSTARTED)
            for host in self._roster.agreed_unheard_s(state.places, self._looked_at_s)
            for replica in state.replicas_on([host]) & loading
            if heard.unseen_s(replica, state.places[host]) == inf
        }
        others = loading - state.topology.closure(causes)
        all_wait = all(part.duty.waits_across for r in others for part in heard.parts_of(r))
        return causes if all_wait else {}

    def _has_let_in(self, member: Duty, joiner: int, joiners_steps: set[int]) -> bool:
        """After a regroup a joiner may stand by, so only its step shows that it is in the group."""
        view = self._state.view
        if (admitted_in := view.returned[joiner]) > view.regroup:
            return member.view >= admitted_in
        return member.step in joiners_steps

    def _has_stopped(self, part: Part, late: Late) -> bool:
        limits, still_s = self._limits, self._heard.still_s(part, late)
        own_s = late.needed_s or 0.0
        if still_s < limits.stopped_s(own_s, own_s if self._state.job.standby else 0.0):
            return False  # its twins can only raise that
        needed_s = max(self._twins.needed_s(part, late), self._twins.unmatched_s(part, late))
        if late.needed_s is None:
            if still_s < limits.warm_up_s:
                return False
            needed_s = max(needed_s, limits.lull_s)  # twins tell of nothing shorter
            if self._state.replicas[part.duty.replica].state is State.LOADING:
                needed_s = max(widened_s(needed_s, steps=1), limits.warm_up_s)  # the job's first
        doublings = min(self._state.replicas[part.duty.replica].vain_joins, MAX_DOUBLINGS)
        covered_s = own_s if self._is_covered(part) else 0.0
        return still_s >= limits.stopped_s(needed_s, covered_s) * (1 << doublings)

    def _is_covered(self, part: Part) -> bool:
        """Whether dropping it in vain would cost no more than one batch, which is dealt again."""
        state = self._state
        if not state.job.standby or (beat := self._roster.beats.standing.get(part.host)) is None:
            return False
        rest = state.replicas.holders - state.topology.closure([part.duty.replica])
        return len(rest) >= state.sized.seats and (part.duty.shadows or not beat.keeps_batch)

    def _is_held_up(self, part: Part, late: Late) -> bool:
        limit_s = self._limits.late_s(self._twins.needed_s(part, late))
        return self._twins.is_passed(part, late) and self._heard.still_s(part, late) >= limit_s

    def _is_held_for_its_data(self) -> bool:
        """Each replica that left would hand the same batch to the next."""
        rootless = (incident for incident in self._state.held() if not incident.verdict.hosts)
        failures = (each for incident in rootless for each in incident.failures())
        return any(each.repeats and not each.followed_rank for each in failures)
