"""Controls: ranks that run the same code as a suspect, and show what it should have done.

A rank's *twins* hold its shard in the other replicas. An elastic job's are known, and their counts
compare. An unchanged script may not have the layout that it was given, so there the groups that it
really made decide: a member that has entered a collective is past any member that has not.

All that is asked of a group is worked out once, so a job-wide stall costs one pass over the job.
"""

from collections.abc import Iterable, Sequence
from functools import cache, cached_property
from itertools import islice
from math import inf

from firstfault.attribution.facts import TRAINING, Facts
from firstfault.attribution.graph import WaitGraph
from firstfault.evidence.positions import Pause, Position
from firstfault.job import channels

TWINS_ASKED = 4  # for fresh positions; one that is ahead is enough
MIN_CROWD_HOSTS = 4  # and over a quarter of the job: so many never stop alike by chance
MAX_SEPARATE_HOSTS = 64  # nor do more than this, wherever each of them has stopped
# One pass can take this many times the usual, and up to this share of the stall limit, and be work.
UNEVEN_FACTOR, UNEVEN_SHARE = 3.0, 0.75

Point = tuple[str, int, int]


def progress(position: Position) -> tuple[int, int]:
    return position.step, position.enqueued


def point(position: Position) -> Point:
    return position.state, position.step, position.enqueued


class Controls:
    def __init__(self, facts: Facts, graph: WaitGraph) -> None:
        self._facts, self._graph = facts, graph
        self.wanted: set[str] = set()  # hosts of twins that have not reported
        self.timed: set[str] = set()  # hosts of twins whose pauses time a suspect
        self._training = cache(self._find_training)
        self._furthest = cache(self._find_furthest)
        self._pauses = cache(self._find_pauses)
        self._idle_at = cache(self._find_idle_at)
        self._is_crowded = cache(self._find_is_crowded)
        self._hosts_if_alike = cache(self._find_hosts_if_alike)

    def twins(self, rank: int) -> list[int]:
        """Those that train."""
        return [twin for twin in self._training(self._facts.topology.shard(rank)) if twin != rank]

    def twin_ahead(self, at: Position) -> Position | None:
        """A twin that got past this point, on its own host or on one where nothing has crashed."""
        facts, shard = self._facts, self._facts.topology.shard(at.rank)
        here = facts.positions_on(facts.host(at.rank))
        beside = (p for p in here if facts.topology.shard(p.rank) == shard and p.state == "running")
        twins = (self._furthest(shard), *(p for p in beside if not p.joining))
        return next((twin for twin in twins if twin and progress(twin) > progress(at)), None)

    def ask(self, ranks: Sequence[int]) -> None:
        """Asks where a few of these are, of those that may have moved."""
        moving = [rank for rank in ranks if not self._graph.is_known_still(rank)]
        self.wanted.update(self._facts.hosts(moving[:: max(1, len(moving) // TWINS_ASKED)]))

    def may_move(self, ranks: Iterable[int]) -> bool:
        """Whether one of these, which can be asked, has yet to stop, and so may get further."""
        facts = self._facts
        moving = (rank for rank in ranks if not self._graph.is_known_still(rank))
        in_touch = (facts.positions[r] or facts.host(r) not in facts.silences for r in moving)
        return not facts.is_older and any(in_touch)

    def waiter(self, rank: int, as_control: bool = False) -> Position | None:
        """A rank in the smallest operation that this one owes. A control is in a collective."""
        owed = self._graph.owed_by.get(rank, ())
        waiters = (
            (len(channels.members(node.op.channel)), waiter.rank, waiter)
            for node in owed
            if node.is_collective or not as_control
            for waiter in islice((w for w in node.waiters if not (as_control and w.joining)), 1)
        )
        return min(waiters, default=(0, 0, None))[-1]

    def is_crowded(self, at: Position) -> bool:
        """Whether so much of the job is idle with this rank that it must have one cause."""
        in_view = self._facts.circle(at.rank) == TRAINING
        return self._is_crowded(point(at)) or (in_view and self._idle_hosts > MAX_SEPARATE_HOSTS)

    @cached_property
    def _idle_hosts(self) -> int:
        facts = self._facts
        idle = (p.rank for p in self._graph.idle if facts.circle(p.rank) == TRAINING)
        return len(facts.hosts(idle))

    def hosts_stopped_with(self, at: Position) -> int:
        """The most hosts over which a whole group of this rank's is idle at the same point.

        0 if there is no such group. Joiners, and members that nobody reports, do not count.
        """
        facts, topology = self._facts, self._facts.topology
        names = (name for name in at.done if ">" not in name)
        groups = [channels.members(n) for n in names if channels.is_within(n, facts.job.ranks)]
        if facts.heals(at.rank) and at.state == "loading":
            groups = [tuple(topology.ranks_of(topology.replica(at.rank)))]
        else:
            groups.append(topology.data_group(at.rank))
        circle = facts.circle(at.rank)
        return max(self._hosts_if_alike(group, point(at), circle) for group in groups)

    def own_stall_s(self, at: Position) -> float:
        """How long this rank has been still, less any pause that a twin shared at this point."""
        facts, timing, topology = self._facts, self._facts.timing, self._facts.topology
        twins = topology.data_group(at.rank)
        controls = twins if len(twins) > 1 else range(facts.job.ranks)
        where = at.step, at.enqueued, bool(at.pending), at.between_steps
        pauses = self._pauses(controls).get(where, [])
        # Ranks of its own host may share its trouble, so any other comes first.
        elsewhere = (each for each in pauses if topology.place(each[1]) != topology.place(at.rank))
        pause, rank = next(elsewhere, pauses[0] if pauses else (None, 0))
        uneven_s = max(UNEVEN_FACTOR * at.usual_s, timing.step_s)
        uneven_s = min(uneven_s, UNEVEN_SHARE * timing.stall_limit_s)
        still_s = at.still_s - at.allowed_s
        if pause is None or pause.lasted_s <= uneven_s:
            return still_s
        self.timed.add(facts.host(rank))
        since_s = inf if pause.ago_s is None else pause.ago_s  # the twin may have come to it later
        return min(still_s - pause.lasted_s, since_s) + uneven_s

    def _find_training(self, shard: int) -> list[int]:
        topology, view = self._facts.topology, self._facts.view
        group = topology.data_group(topology.rank(0, shard))
        return [rank for replica, rank in enumerate(group) if view.trains(replica)]

    def _find_furthest(self, shard: int) -> Position | None:
        alive = (p for p in self._seen(self._training(shard)) if self._has_survived(p))
        return max(alive, key=progress, default=None)

    def _has_survived(self, twin: Position) -> bool:
        """One whose neighbours have just crashed may be a moment from doing so too."""
        facts, host = self._facts, self._facts.host(twin.rank)
        if twin.state in ("loading", "ready") or twin.joining or host in facts.faulted:
            return False
        return all(each.state != "crashed" for each in facts.positions_on(host))

    def _find_pauses(self, ranks: Sequence[int]) -> dict[object, list[tuple[Pause, int]]]:
        """For each point, the pauses that these ranks made there, longest first."""
        found: dict[object, list[tuple[Pause, int]]] = {}
        for position in self._seen(ranks):
            for pause in position.pauses:
                where = pause.step, pause.enqueued, pause.waiting, pause.between_steps
                found.setdefault(where, []).append((pause, position.rank))
        for pauses in found.values():
            pauses.sort(key=lambda each: -each[0].lasted_s)
        return found

    def _find_idle_at(self) -> dict[Point, set[int]]:
        ranks: dict[Point, set[int]] = {}
        for position in self._graph.idle:
            ranks.setdefault(point(position), set()).add(position.rank)
        return ranks

    def _find_is_crowded(self, at: Point) -> bool:
        crowd = max(MIN_CROWD_HOSTS, len(self._facts.places) // 4 + 1)
        return len(self._facts.hosts(self._idle_at()[at])) >= crowd

    def _find_hosts_if_alike(self, group: Sequence[int], at: Point, circle: int) -> int:
        facts, idle = self._facts, self._idle_at()[at]
        alike = []
        for rank in (rank for rank in group if facts.circle(rank) == circle):
            if rank in idle:
                alike.append(rank)
            elif self._counts(rank):
                return 0
        return len(facts.hosts(alike)) if len(alike) > 1 else 0

    def _counts(self, rank: int) -> bool:
        facts, position = self._facts, self._facts.positions[rank]
        return not position.joining if position else facts.host(rank) not in facts.silences

    def _seen(self, ranks: Iterable[int]) -> Iterable[Position]:
        return filter(None, map(self._facts.positions.__getitem__, ranks))
