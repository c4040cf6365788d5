"""Should the others go on without a replica? Answered from heartbeats alone, and blaming nobody.

A replica *sits out* as soon as one of these holds, whether or not anyone waits on it yet.

| It is | When |
|---|---|
| Dead | A process of its has ended |
| Suspended | The kernel has stopped running a process of its, and most replicas have none such |
| Cut off | A host of its cannot be reached (`sit_out_reach`), and ranks are late for want of it |
| Stopped | A rank has been still for well over what it needed, and most twins got past that point |

What a rank *needed* is the longest of what its own latest steps took and what its twins have just
taken at the same point, so a pause that all replicas share drops nobody. A rank that waits in an
operation may be waiting for one that moves. So a wait inside a replica counts only when all that it
leads to have stopped, and a wait across replicas only when no other replica could be its cause.

Replicas sit out all together or not at all, and only if `min_replicas` others hold the state.
Hearing a heartbeat takes constant time. Only the replicas that have a late rank are looked at.
"""

from collections.abc import Iterable, Iterator
from math import inf
from typing import NamedTuple

from firstfault.effects import Send
from firstfault.job import channels
from firstfault.recovery import records
from firstfault.recovery.roster import Roster
from firstfault.recovery.sit_out_limits import Limits
from firstfault.recovery.sit_out_reach import Reach
from firstfault.recovery.sit_out_twins import Part, Twins
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Duty, Heartbeat, Late

LOOK_EVERY_S = 0.02  # at most, however many heartbeats bring news
S_PER_HOST = 1e-5  # a look at a job in which all ranks are late takes about a third of this
REASONS_GIVEN = 3


class Cause(NamedTuple):
    host: str
    why: str


class SitOuts:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._reach = Reach(state, roster)
        self._parts: dict[tuple[int, str], Part] = {}  # the latest, by replica and host
        self._troubled: dict[tuple[int, str], Part] = {}  # those that are down or have late ranks
        self._regroup = (-1, -inf)  # the latest view that took effect at once, and when
        self._entered_at_s: dict[int, float] = {}  # later views: when members first acted in each
        self._has_news = False
        self._looked_at_s = self._most_suspended_at_s = -inf
        self._behind: tuple[int, int, float] | None = None  # a replica, its step, and since when
        self._causes: dict[int, Cause] = {}

    @property
    def wake_at(self) -> float:
        if not self._is_allowed():
            return inf
        rest_s = max(LOOK_EVERY_S, S_PER_HOST * len(self._troubled))
        due_s = -inf if self._has_news else self._reach.wake_at
        return max(due_s, self._looked_at_s + rest_s)

    def hear(self, host: str, beat: Heartbeat, now_s: float) -> bool:
        """Returns whether it calls for a look."""
        is_news = self._reach.hear(host, beat, now_s) | self._take(host, beat.duties, now_s)
        for other in beat.overheard:
            if not self._reach.is_heard(other.host) and other.host in self._state.places:
                is_news |= self._take(other.host, other.duties, now_s - other.age_s)
        self._has_news |= is_news
        return is_news

    def _take(self, host: str, duties: tuple[Duty, ...], now_s: float) -> bool:
        view, is_news = self._state.view, False
        for duty in duties:
            if duty.generation != view.generation(duty.replica):
                continue
            key = duty.replica, host
            part = self._parts[key] = Part(host, duty, now_s)
            # A queued heartbeat may tell of a stillness that ended long ago.
            if duty.phase == "down" or (duty.late and not self._roster.may_be_backlog(host, now_s)):
                self._troubled[key] = part
                is_news = is_news or view.trains(duty.replica)
            elif key in self._troubled:
                del self._troubled[key]
                is_news = is_news or duty.replica in self._causes
            if duty.phase == "training" and duty.view > view.regroup:
                self._entered_at_s.setdefault(duty.view, now_s)
        return is_news

    def on_record(self, now_s: float) -> None:
        """The state has changed, so whatever was concluded from the last one is void."""
        state, regroup = self._state, self._state.view.regroup
        self._reach.expect(state.places, now_s)
        if regroup != self._regroup[0]:
            self._regroup, self._entered_at_s = (regroup, now_s), {}
            self._parts = {key: p for key, p in self._parts.items() if self._is_current(p.duty)}
        self._causes, self._has_news = {}, True

    def look(self, now_s: float) -> list[Send]:
        """Works out who should sit out. Returns the asks for the probes that would tell more."""
        self._looked_at_s, self._has_news = now_s, False
        asks = self._reach.look(now_s)
        self._causes = self._find() if self._troubled or self._reach.cut_off else {}
        return asks

    def next_record(self) -> records.SitOut | None:
        state, causes = self._state, self._causes
        if not causes or not self._is_allowed() or self._is_held_for_its_data():
            return None
        replicas = state.topology.closure(causes)
        if len(state.holders_of_state() - replicas) < state.job.min_replicas:
            return None
        named = list(dict.fromkeys(causes[replica] for replica in sorted(causes)))
        reason = "; ".join(f"{host}: {why}" for host, why in named[:REASONS_GIVEN])
        hosts = tuple(dict.fromkeys(cause.host for cause in named))
        upset = hosts[0] if list(self._reach.cut_off) == list(hosts) == [hosts[0]] else ""
        return records.SitOut(tuple(sorted(replicas)), reason, hosts=hosts, upset=upset)

    def _is_allowed(self) -> bool:
        job = self._state.job
        acts = job.policy.sit_out and not job.policy.observe_only
        return acts and job.elastic and self._state.running

    def _is_current(self, duty: Duty) -> bool:
        return duty.generation == self._state.view.generation(duty.replica)

    def _find(self) -> dict[int, Cause]:
        state, reach = self._state, self._reach
        troubled: dict[int, list[Part]] = {}
        for key, part in list(self._troubled.items()):
            if not self._is_current(part.duty):
                del self._troubled[key]
            elif state.view.trains(key[0]) and self._is_fresh(part) and not self._is_outrun(part):
                troubled.setdefault(key[0], []).append(part)
        cut_off = {
            replica: Cause(host, why)
            for host, why in reach.cut_off.items()
            for replica in state.replicas_on([host])
            if state.view.trains(replica)
        }
        twins = Twins(state, self._heard_part)
        causes = self._suspended(troubled)
        for replica, parts in troubled.items():
            if cause := self._own_trouble(parts, twins, cut_off.get(replica)):
                causes[replica] = cause
        if cut_off and self._all_wait_for(cut_off, troubled):
            causes = cut_off | causes
        elif reach.is_outage:  # no rank is left in these to be late, so do not wait for one
            causes = {r: c for r, c in cut_off.items() if not any(self._parts_of(r))} | causes
        if not causes and not cut_off and not reach.in_doubt:
            return self._left_behind(troubled, twins)
        self._behind = None
        return causes

    def _suspended(self, troubled: dict[int, list[Part]]) -> dict[int, Cause]:
        """A scheduler may suspend the whole job, and wake it, though not all in one instant."""
        found = [each for parts in troubled.values() for each in _late(parts, "suspended")]
        replicas = {part.duty.replica for part, _ in found}
        if found and 2 * len(replicas) > len(self._state.view.members(self._state.job)):
            self._most_suspended_at_s = self._looked_at_s
        return {
            part.duty.replica: Cause(part.host, f"the process of rank {late.rank} is suspended")
            for part, late in found
            if min(late.for_s, part.heard_at_s - self._most_suspended_at_s)
            >= self._limits.suspended_s
        }

    def _own_trouble(self, parts: list[Part], twins: Twins, cut_off: Cause | None) -> Cause | None:
        """Why this replica has stopped, if it waits on no other."""
        for part in parts:
            if part.duty.phase == "down":
                return Cause(part.host, "a process has ended")
        for part, late in _late(parts, "idle"):
            if twins.compare(part, late).is_behind and self._has_stopped(part, late, twins):
                return Cause(part.host, f"rank {late.rank} has not moved for {late.for_s:.1f} s")
        if cut_off and any(self._is_held_up(*each, twins) for each in _late(parts, "inside")):
            return cut_off
        return self._deadlock(parts, twins)

    def _deadlock(self, parts: list[Part], twins: Twins) -> Cause | None:
        """Ranks that have stopped in operations whose other members will not come to their help.

        A GPU rank shows an operation as pending while it still computes, so each gets its own time.
        """
        firsts = (next(_late([part], "inside"), None) for part in parts)
        if not any(twins.compare(*first).is_behind for first in firsts if first):
            return None
        stopped = {
            late.rank: (part, late)
            for part, late in _late(parts, "inside")
            if channels.is_within(late.channel, self._state.job.ranks)
            and self._has_stopped(part, late, twins)
        }
        topology, active = self._state.topology, set[int]()  # ranks that may yet move
        for part in self._parts_of(parts[0].duty.replica) if stopped else ():
            active.update(topology.ranks_at(self._state.places[part.host]))
        # A rank that has long waited across replicas has done its share.
        active -= stopped.keys() | {late.rank for _, late in _late(parts, "across")}
        while freed := [
            rank
            for rank, (_, late) in stopped.items()
            if not active.isdisjoint(channels.members(late.channel))
        ]:
            active.update(freed)
            stopped = {rank: each for rank, each in stopped.items() if rank not in active}
        for part, late in stopped.values():
            if twins.compare(part, late).is_behind:
                where = f"a {channels.label(late.channel)} operation for {late.for_s:.1f} s"
                return Cause(part.host, f"rank {late.rank} has been stuck in {where}")
        return None

    def _all_wait_for(self, cut_off: dict[int, Cause], troubled: dict[int, list[Part]]) -> bool:
        """Whether every other replica has come to an operation across replicas, and is late."""
        state, limits = self._state, self._limits
        absent = state.topology.closure(cut_off)
        waiting = (
            each for replica, parts in troubled.items() if replica not in absent
            for each in _late(parts, "across")
        )  # fmt: skip
        return any(
            self._still_s(part, late) >= limits.late_s(_own_need_s(late, limits))
            for part, late in waiting
        ) and all(
            part.duty.waits_across
            for replica in state.view.members(state.job)
            if replica not in absent
            for part in self._parts_of(replica)
        )

    def _left_behind(self, troubled: dict[int, list[Part]], twins: Twins) -> dict[int, Cause]:
        """The one replica that is stuck in an operation across replicas that the rest completed."""
        behind = {
            replica: (part, late)
            for replica, parts in troubled.items()
            if replica not in self._state.unproven  # one that joins has run no passes
            for part, late in _late(parts, "across")
            if twins.compare(part, late).is_behind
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

    def _has_stopped(self, part: Part, late: Late, twins: Twins) -> bool:
        limits, still_s = self._limits, self._still_s(part, late)
        if still_s < limits.stopped_s(late.needed_s or 0.0):
            return False
        if late.needed_s is None and still_s < limits.warm_up_s:
            return False
        found = twins.compare(part, late)
        return still_s >= limits.stopped_s(max(found.needed_s, found.unmatched_s))

    def _is_held_up(self, part: Part, late: Late, twins: Twins) -> bool:
        found = twins.compare(part, late)
        return found.past > 0 and self._still_s(part, late) >= self._limits.late_s(found.needed_s)

    def _still_s(self, part: Part, late: Late) -> float:
        """A wait across replicas starts afresh in each view, and a joiner's once it is needed."""
        state, (regroup, since_s), replica = self._state, self._regroup, part.duty.replica
        if replica in state.unproven:
            if (admitted := state.since.get(replica, 0)) > regroup:
                entered = (at_s for view, at_s in self._entered_at_s.items() if view >= admitted)
                since_s = min(entered, default=inf)
        elif late.doing != "across":
            return late.for_s
        return min(late.for_s, part.heard_at_s - since_s)

    @property
    def _limits(self) -> Limits:
        return Limits(self._roster.timing)

    def _parts_of(self, replica: int) -> Iterator[Part]:
        places = self._state.topology.places_of(replica)
        return filter(None, (self._heard_part(replica, place) for place in places))

    def _heard_part(self, replica: int, place: int) -> Part | None:
        host = self._state.view.holder(self._state.job, place)
        part = self._parts.get((replica, host))
        return part if part and self._is_fresh(part) and self._is_current(part.duty) else None

    def _is_fresh(self, part: Part) -> bool:
        """An unheard host that answers probes is known at second hand."""
        if self._reach.is_heard(part.host):
            return True
        age_s = self._looked_at_s - part.heard_at_s
        return part.host in self._reach.reached and age_s <= self._roster.timing.settle_s

    def _is_outrun(self, part: Part) -> bool:
        """Whether the job has since taken a step that needed this part, so that it has moved."""
        is_needed = part.duty.replica not in self._state.unproven
        return is_needed and self._roster.step > part.duty.step + 1

    def _is_held_for_its_data(self) -> bool:
        """Each replica that left would hand the same batch to the next."""
        rootless = (incident for incident in self._state.held() if not incident.verdict.hosts)
        failures = (each for incident in rootless for each in incident.failures())
        return any(each.repeats and not each.followed_rank for each in failures)


def _late(parts: Iterable[Part], doing: str) -> Iterator[tuple[Part, Late]]:
    return ((part, late) for part in parts for late in part.duty.late if late.doing == doing)


def _own_need_s(late: Late, limits: Limits) -> float:
    return limits.warm_up_s if late.needed_s is None else late.needed_s
