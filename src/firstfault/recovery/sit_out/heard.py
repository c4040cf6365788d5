"""Each host's latest word on its part in each replica, for as long as that word still holds.

Taking a heartbeat costs constant time. Parts that are down or have a late rank are kept apart, and
grouped by where they stand. So a look at a healthy job costs nothing, and one at a job that stands
costs what its few groups do.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache
from itertools import filterfalse, islice
from math import inf
from typing import NamedTuple

from firstfault.attribution.bundle import CROWD_HOSTS
from firstfault.observe.reach import Reach
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Doing, Duty, Heartbeat, Late
from firstfault.wire.repeats import Spot

CROWD_REPLICAS = 64
MOST_OF_A_CROWD = 16  # replicas looked at, of those that wait across replicas at one point
DYING_S = 0.25  # a crowd of deaths is over once so long has taken no other replica


class Part(NamedTuple):
    host: str
    duty: Duty
    heard_at_s: float


class Trouble:
    """What is amiss in one replica."""

    def __init__(self) -> None:
        self.down: list[Part] = []
        self._parts: dict[Doing, list[Part]] = {}

    def add(self, part: Part) -> None:
        if part.duty.phase == "down":
            self.down.append(part)
        for doing in {late.doing for late in part.duty.late}:
            self._parts.setdefault(doing, []).append(part)

    def late(
        self, doing: Doing, only: Callable[[Part], bool] | None = None
    ) -> Iterator[tuple[Part, Late]]:
        for part in filter(only, self._parts.get(doing, ())):
            yield from ((part, late) for late in part.duty.late if late.doing == doing)

    def first_late(self, doing: Doing) -> Iterator[tuple[Part, Late]]:
        """One rank from each host."""
        for part in self._parts.get(doing, ()):
            yield part, next(late for late in part.duty.late if late.doing == doing)


class Troubles(Mapping[int, Trouble]):
    """Of the view's members, by replica. Each is worked out when a look first asks for it."""

    def __init__(self, replicas: Iterable[int], find: Callable[[int], Trouble | None]) -> None:
        self._replicas, self._find = replicas, cache(find)

    def __getitem__(self, replica: int) -> Trouble:
        if (trouble := self._find(replica)) is None:
            raise KeyError(replica)
        return trouble

    def __iter__(self) -> Iterator[int]:
        return filter(self._find, self._replicas)

    def __len__(self) -> int:
        return sum(1 for _ in self)

    def __bool__(self) -> bool:
        return any(True for _ in self)

    def of(self, replicas: set[int]) -> dict[int, Trouble]:
        return {each: trouble for each in sorted(replicas) if (trouble := self._find(each))}


_Key = tuple[int, str]  # a replica and a host
# A shard, a step, points, and whether all there wait across replicas. None if it has failed.
_Stand = tuple[int, int, tuple[int, ...], bool] | None


class Heard:
    def __init__(self, state: JobState, roster: Roster, reach: Reach) -> None:
        self._state, self._roster, self._reach = state, roster, reach
        self._parts: dict[_Key, Part] = {}
        self._changed: set[str] = set()  # hosts whose parts there differ in more than their ages
        self._waiting: set[str] = set()  # hosts known to go on waiting across replicas
        self._troubled: dict[int, dict[str, _Stand]] = {}  # by replica, and then by host
        self._standing: dict[_Stand, dict[_Key, None]] = {}  # the same parts
        self._looked_up: dict[tuple[int, int], Part | None] = {}  # in this look
        self._regroup = (-1, -inf)  # the latest view that took effect at once, and when
        # When members first acted in each later view, by the view and the shards that did.
        self._entered_at_s: dict[tuple[int, range], float] = {}
        self._now_s = -inf
        self._kept_parts = 0
        self._dying_until_s = -inf
        self._generations: object = None  # as of the latest record

    def __len__(self) -> int:
        """How many parts are troubled."""
        return sum(map(len, self._standing.values()))

    @property
    def settles_at_s(self) -> float:
        """While a crowd dies, each next death would void the regroup, and delay the verdict."""
        return self._dying_until_s if self._roster.read_to_s >= self._dying_until_s else inf

    def take(self, host: str, duties: tuple[Duty, ...], at_s: float) -> bool:
        """Returns whether a member of the view has trouble there, or has just got over it."""
        view, is_news = self._state.view, False
        self._changed.discard(host)
        (self._waiting.add if _go_on_waiting(duties) else self._waiting.discard)(host)
        for duty in duties:
            if duty.generation != view.generation(duty.replica):
                continue
            self._parts[duty.replica, host] = Part(host, duty, at_s)
            if duty.phase == "down" and self._spreads_to(duty.replica):
                self._dying_until_s = at_s + DYING_S
            # A queued heartbeat may tell of a stillness that ended long ago.
            if duty.phase == "down" or (duty.late and not self._roster.may_be_backlog(host, at_s)):
                self._note_trouble(host, duty, (duty.step, duty.points), duty.waits_across)
                is_news |= view.trains(duty.replica)
            elif host in self._troubled.get(duty.replica, ()):
                self._forget_trouble(duty.replica, host)
                is_news = True
            if duty.phase == "training" and duty.view > view.regroup:
                self._note_entry(duty.view, duty, at_s)
        return is_news

    def take_alike(
        self, hosts: list[str], spots: list[tuple[Spot | None, ...]], like: Heartbeat, at_s: float
    ) -> bool:
        """The same for many, which are in time. `spots` says where each one's late duties stand."""
        view, standing, is_news = self._state.view, self._roster.beats.standing, False
        self._changed.update(hosts)
        waiting = self._waiting
        (waiting.update if _go_on_waiting(like.duties) else waiting.difference_update)(hosts)
        for index, shared in enumerate(like.duties):
            enters = shared.phase == "training" and shared.view > view.regroup
            if shared.phase == "down" or not (enters or shared.late or self._troubled):
                continue
            for host, ours in zip(hosts, spots, strict=True):
                duty = standing[host].duties[index]
                if duty.generation != view.generation(duty.replica):
                    continue
                if spot := ours[index]:
                    if (duty.replica, host) not in self._parts:
                        self._parts[duty.replica, host] = Part(host, duty, -inf)
                    self._note_trouble(host, duty, spot, shared.waits_across)
                    is_news = is_news or view.trains(duty.replica)
                elif host in self._troubled.get(duty.replica, ()):
                    self._forget_trouble(duty.replica, host)
                    is_news = True
                if enters:
                    self._note_entry(shared.view, duty, at_s)
        return is_news

    def _spreads_to(self, replica: int) -> bool:
        is_a_crowd = len(self._standing.get(None, ())) >= CROWD_HOSTS
        return is_a_crowd and None not in self._troubled.get(replica, {}).values()

    def _note_entry(self, view: int, duty: Duty, at_s: float) -> None:
        first = self._state.topology.shard(duty.first_rank)
        self._entered_at_s.setdefault((view, range(first, first + len(duty.points))), at_s)

    def _note_trouble(self, host: str, duty: Duty, spot: Spot, waits: bool) -> None:
        stand: _Stand = self._state.topology.shard(duty.first_rank), *spot, waits
        if duty.phase == "down" or "suspended" in [late.doing for late in duty.late]:
            stand = None
        hosts = self._troubled.setdefault(duty.replica, {})
        if host in hosts:
            self._leave(hosts[host], (duty.replica, host))
        hosts[host] = stand
        self._standing.setdefault(stand, {})[duty.replica, host] = None

    def _forget_trouble(self, replica: int, host: str) -> None:
        self._leave(self._troubled[replica].pop(host), (replica, host))
        if not self._troubled[replica]:
            del self._troubled[replica]

    def _leave(self, stand: _Stand, key: _Key) -> None:
        del self._standing[stand][key]
        if not self._standing[stand]:
            del self._standing[stand]

    def on_record(self, now_s: float) -> None:
        self._looked_up, view = {}, self._state.view
        if self._generations != (generations := (view.lineage, view.generations)):
            self._generations = generations
            for key in [key for keys in self._standing.values() for key in keys]:
                if not self._is_current(self._parts[key]):
                    self._forget_trouble(*key)
        if (regroup := self._state.view.regroup) != self._regroup[0]:
            self._regroup, self._entered_at_s = (regroup, now_s), {}
        if len(self._parts) > 2 * self._kept_parts:  # seldom, since it is a walk over the job
            self._parts = {key: part for key, part in self._parts.items() if self._is_current(part)}
            self._kept_parts = len(self._parts)

    def troubles(self, now_s: float) -> Troubles:
        """It begins a look."""
        self._now_s, self._looked_up = now_s, {}
        return Troubles(self._troubled, self._trouble_of)

    def not_just_waiting(self, may_be_behind: Callable[[Part], bool]) -> set[int]:
        """The replicas with a part that has failed, or that is late where twins may have passed.

        A wait across replicas counts only if it is the one replica's, so a few show that it is not.
        """
        state, trains = self._state, self._state.view.trains
        most = max(CROWD_REPLICAS, state.job.dp * 2 // 3)  # the rest cannot outnumber so many
        return {
            replica
            for stand, keys in self._standing.items()
            if any(trains(replica) for replica, _ in keys)
            if stand is None or (len(keys) <= most and may_be_behind(self._part(*next(iter(keys)))))
            for replica in islice(
                (replica for replica, _ in keys if trains(replica)),
                MOST_OF_A_CROWD if stand and stand[3] else None,
            )
        }

    def longest_late_s(self) -> float:
        """Going by the first to have been late at each point."""
        firsts = (next(iter(keys)) for keys in self._standing.values())
        parts = filter(None, (self._latest(*key) for key in firsts))
        return max((late.for_s for part in parts for late in part.duty.late), default=0.0)

    def all_wait_across(self, replicas: Iterable[int]) -> bool:
        """Whether every part of theirs does, of those that are known."""
        state, ours = self._state, set(replicas)
        places = map(
            state.places.__getitem__, filterfalse(self._waiting.__contains__, state.places)
        )
        parts = (
            self.part_at(replica, place)
            for place in places
            for replica in ours.intersection(state.topology.replicas_at(place))
        )
        return all(part.duty.waits_across for part in parts if part)

    def _part(self, replica: int, host: str) -> Part:
        """Of one that is troubled. Its ages may be out of date."""
        latest = self._latest(replica, host) if host in self._changed else None
        return latest or self._parts[replica, host]

    def _trouble_of(self, replica: int) -> Trouble | None:
        if replica not in self._troubled or not self._state.view.trains(replica):
            return None
        # What one front passes on may be much older than what twins have said at another.
        trouble, read_s = None, self._roster.read_s(self._now_s)
        for host in self._troubled[replica]:
            part = self._latest(replica, host)
            if part and self._is_fresh(part) and not self._is_outrun(part):
                trouble = trouble or Trouble()
                trouble.add(part._replace(heard_at_s=min(part.heard_at_s, read_s)))
        return trouble

    def part_at(self, replica: int, place: int) -> Part | None:
        """Its ages may be out of date."""
        if (replica, place) not in self._looked_up:
            host = self._state.view.holder(self._state.job, place)
            beat = self._roster.beats.standing.get(host)
            has_only_aged = beat and beat.still and host not in self._changed
            has_only_aged = has_only_aged and self._reach.is_heard(host)
            part = (
                self._parts.get((replica, host)) if has_only_aged else self._latest(replica, host)
            )
            is_known = part and self._is_fresh(part) and self._is_current(part)
            self._looked_up[replica, place] = part if is_known else None
        return self._looked_up[replica, place]

    def parts_of(self, replica: int) -> Iterator[Part]:
        places = self._state.topology.places_of(replica)
        return filter(None, (self.part_at(replica, place) for place in places))

    def unseen_s(self, replica: int, place: int) -> float:
        """For how long nothing has been known of this part."""
        part = self._latest(replica, self._state.view.holder(self._state.job, place))
        if part is None or not self._is_current(part):
            return inf
        return 0.0 if self._is_fresh(part) else self._now_s - part.heard_at_s

    def still_s(self, part: Part, late: Late) -> float:
        """A wait across replicas starts afresh in each view, and a joiner's as its twin enters."""
        state, (regroup, since_s), replica = self._state, self._regroup, part.duty.replica
        if replica in state.replicas.unproven:
            if (admitted := state.replicas.since(replica)) > regroup:
                shard, times = state.topology.shard(late.rank), self._entered_at_s.items()
                entered = (s for (view, shards), s in times if view >= admitted and shard in shards)
                since_s = min(entered, default=inf)
        elif late.doing != "across":
            return late.for_s
        return min(late.for_s, part.heard_at_s - since_s)

    def _latest(self, replica: int, host: str) -> Part | None:
        """Most repeated heartbeats reach only the roster."""
        roster = self._roster
        part, beat = self._parts.get((replica, host)), roster.beats.standing.get(host)
        if not (beat and (beat.calm or beat.still) and beat.ledger == self._state.ledger):
            return part
        at_s = roster.heard_at_s(host)
        if part and part.heard_at_s >= at_s and host not in self._changed:
            return part
        self._changed.discard(host)
        for duty in roster.beats[host].duties:
            if duty.generation == self._state.view.generation(duty.replica):
                self._parts[duty.replica, host] = Part(host, duty, at_s)
        return self._parts.get((replica, host))

    def _is_current(self, part: Part) -> bool:
        return part.duty.generation == self._state.view.generation(part.duty.replica)

    def _is_fresh(self, part: Part) -> bool:
        """An unheard host that answers probes is known at second hand."""
        if self._reach.is_heard(part.host):
            return True
        age_s = self._now_s - part.heard_at_s
        return part.host in self._reach.reached and age_s <= self._roster.timing.settle_s

    def _is_outrun(self, part: Part) -> bool:
        """Whether the job has since taken a step that needed this part, so that it has moved."""
        is_needed = part.duty.replica not in self._state.replicas.unproven
        return is_needed and self._roster.step > part.duty.step + 1


def _go_on_waiting(duties: tuple[Duty, ...]) -> bool:
    """With a rank that is late, a heartbeat that said otherwise would not pass as a repeat."""
    return bool(duties) and all(duty.late and duty.waits_across for duty in duties)
