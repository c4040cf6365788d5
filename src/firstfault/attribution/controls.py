"""Controls: ranks that run the same code as a suspect, and show what it should have done.

A rank's *twins* hold its shard in the other replicas. An elastic job's are known, and their counts
compare. An unchanged script may not have the layout that it was given, so there the groups that it
really made decide: a member that has entered a collective is past any member that has not.

All that is asked of a group is worked out once, so a job-wide stall costs one pass over the job.
"""

from collections.abc import Iterable, Sequence
from functools import cache, cached_property
from itertools import compress, islice
from math import inf

from firstfault.attribution.facts import TRAINING, Facts, waits_beyond_its_host
from firstfault.attribution.graph import WaitGraph
from firstfault.evidence.positions import Pause, Position
from firstfault.job import channels
from firstfault.job.spec import OVERDUE_FACTOR

TWINS_ASKED = 4  # for fresh positions; one that is ahead is enough
MIN_CROWD_HOSTS = 4  # and over a quarter of the job: so many never stop alike by chance
MIN_MAJORITY_HOSTS = 3  # nor do so many, if they are most of it
MAX_SEPARATE_HOSTS = 64  # nor do more than this, wherever each of them has stopped
UNEVEN_FACTOR = 3.0  # one pass can take this many times the usual, and be work
LATEST_S = OVERDUE_FACTOR * 45.0  # a verdict on a stall this long still comes within a minute
SAMPLED_HOSTS = 8  # of those that start together, to see whether most have loaded

Point = tuple[str, int, int]


def progress(position: Position) -> tuple[int, int]:
    return position.step, position.enqueued


def has_run(position: Position, step: int) -> bool:
    """Whether it took part in this step's passes. One that joins, or stands by, only votes."""
    return not position.joining and position.step >= step


def completed(position: Position) -> tuple[int, int]:
    return position.step, position.enqueued - len(position.pending)


def point(position: Position) -> Point:
    return position.state, position.step, position.enqueued


def _is_first_stage(position: Position) -> bool:
    """Whether it has sent and received, and only ever with later ranks."""
    pairs = [channels.members(name) for name in position.done if ">" in name]
    return len(pairs) > 1 and all(min(pair) == position.rank for pair in pairs)


class Controls:
    def __init__(self, facts: Facts, graph: WaitGraph) -> None:
        self._facts, self._graph = facts, graph
        self.wanted: set[str] = set()  # hosts of twins that have not reported
        self.timed: set[str] = set()  # hosts of twins whose pauses time a suspect
        self.training = cache(self._find_training)
        self._asked: set[int] = set()  # shards
        self._most_have_loaded = cache(self._find_most_have_loaded)
        self._member_may_move = cache(self._find_member_may_move)
        self._furthest = cache(self._find_furthest)
        self._pauses = cache(self._find_pauses)
        self._idle_at = cache(self._find_idle_at)
        self._is_crowded = cache(self._find_is_crowded)
        self._hosts_if_alike = cache(self._find_hosts_if_alike)

    def twins(self, rank: int) -> list[int]:
        """Those that train."""
        return [twin for twin in self.training(self._facts.topology.shard(rank)) if twin != rank]

    def twin_ahead(self, at: Position) -> Position | None:
        """A twin that got past this point, on its own host or on one where nothing has crashed."""
        facts, shard = self._facts, self._facts.topology.shard(at.rank)
        here = facts.positions_on(facts.host(at.rank))
        beside = (p for p in here if facts.topology.shard(p.rank) == shard and p.state == "running")
        twins = filter(None, (self._furthest(shard), *(p for p in beside if not p.joining)))
        ahead = (twin for twin in twins if progress(twin) > progress(at))
        # A signal for the whole job stops each rank at another point.
        return next((twin for twin in ahead if not (twin.suspended and at.suspended)), None)

    def ask(self, ranks: Sequence[int]) -> None:
        """Asks where a few of these are, of those that may have moved."""
        moving = [rank for rank in ranks if not self._has_stopped(rank)]
        self.wanted.update(self._facts.hosts(moving[:: max(1, len(moving) // TWINS_ASKED)]))

    def ask_twins(self, rank: int) -> None:
        """Unless another rank of its shard has asked for its own."""
        if (shard := self._facts.topology.shard(rank)) not in self._asked:
            self._asked.add(shard)
            self.ask(self.twins(rank))

    def may_move(self, ranks: Iterable[int]) -> bool:
        """Whether one of these, which can be asked, has yet to stop, and so may get further."""
        facts = self._facts
        moving = (rank for rank in ranks if not self._has_stopped(rank))
        in_touch = (facts.positions[r] or facts.host(r) not in facts.silences for r in moving)
        return not facts.is_older and any(in_touch)

    def _has_stopped(self, rank: int) -> bool:
        facts = self._facts
        if facts.crowded and facts.positions[rank] is None:
            return facts.topology.replica(rank) in facts.crowded
        return self._graph.is_known_still(rank)

    def waiter(self, rank: int, as_control: bool = False, alike: bool = False) -> Position | None:
        """A rank in the smallest operation that this one owes.

        A control has run this step's passes. The best kind has entered a collective.
        """
        owed, at = self._graph.owed_by.get(rank, ()), self._facts.positions[rank]
        step = at.step if at else 0
        waiters = (
            (len(channels.members(node.op.channel)), waiter.rank, waiter)
            for node in owed
            if node.is_collective or not alike
            for waiter in islice((w for w in node.waiters if not as_control or has_run(w, step)), 1)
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

    def a_peer_may_move(self, at: Position) -> bool:
        """Whether a twin, or a member of one of its collectives, may yet prove to be a control."""
        circle, twins = self._facts.circle(at.rank), self.twins(at.rank)
        self.ask(twins)
        members = [self._member_may_move(group, circle) for group in self._groups(at)]
        return any(members) or self.may_move(twins)

    def _find_member_may_move(self, group: Sequence[int], circle: int) -> bool:
        members = [rank for rank in group if self._facts.circle(rank) == circle]
        self.ask(members)
        return self.may_move(members)

    def may_await_data(self, at: Position) -> bool:
        """Whether it heads a pipeline, and nothing shows that data has come.

        Only a first stage reads data, so the proof is another, or a later stage, that got further.
        """
        has_twins = self._facts.job.elastic and self.twins(at.rank)  # they show whether it has
        if has_twins or at.state != "running" or not _is_first_stage(at):
            return False
        members = self._seen(rank for group in self._groups(at) for rank in group)
        if any(_is_first_stage(each) and completed(each) > completed(at) for each in members):
            return False
        waiter = self.waiter(at.rank)
        return not any(map(self.twin_has_done_more, filter(None, (at, waiter))))

    def twin_has_done_more(self, at: Position) -> bool:
        """Ranks that wait at one point may have enqueued more or less, so only the rest counts."""
        self.ask(self.twins(at.rank))
        twins = filter(self._has_survived, self._seen(self.twins(at.rank)))
        return any(completed(twin) > completed(at) for twin in twins)

    def _groups(self, at: Position) -> list[Sequence[int]]:
        """Those in which it has completed an operation. Before its first, an elastic job's own."""
        job, names = self._facts.job, (name for name in at.done if ">" not in name)
        groups = [channels.members(name) for name in names if channels.is_within(name, job.ranks)]
        is_new = job.elastic and at.state == "running" and not at.step
        return [*groups, self._facts.topology.tensor_group(at.rank)] if is_new else groups

    def hosts_stopped_with(self, at: Position) -> int:
        """The most hosts over which a whole group of this rank's is idle at the same point.

        0 if there is no such group. Joiners, and members that nobody reports, do not count.
        """
        facts, topology = self._facts, self._facts.topology
        groups = self._groups(at)
        if facts.heals(at.rank) and at.state == "loading":
            groups = [tuple(topology.ranks_of(topology.replica(at.rank)))]
        else:
            groups.append(topology.data_group(at.rank))
        circle = facts.circle(at.rank)
        return max(self._hosts_if_alike(group, point(at), circle) for group in groups)

    def own_stall_s(self, at: Position, control: Position) -> float:
        """How long this rank has been still, less any pause that a twin shared at this point."""
        facts, timing, topology = self._facts, self._facts.timing, self._facts.topology
        twins = topology.data_group(at.rank)
        controls = twins if len(twins) > 1 else range(facts.job.ranks)
        known_s = self._known_past_s(at, (control, *self._ahead(at, self.twins(at.rank))))
        peers = self._ahead(at, topology.tensor_group(at.rank))
        if known_s < inf and peers and self._known_past_s(at, peers) == inf:
            controls, known_s = topology.tensor_group(at.rank), inf  # they ran the same code too
        where = at.step, at.enqueued, bool(at.pending), at.between_steps
        pauses = self._pauses(controls).get(where, [])
        # Ranks of its own host may share its trouble, so any other comes first.
        elsewhere = (each for each in pauses if topology.place(each[1]) != topology.place(at.rank))
        pause, rank = next(elsewhere, pauses[0] if pauses else (None, 0))
        still_s = self.unexcused_s(at)
        if pause is None:
            return min(still_s, known_s)
        self.timed.add(facts.host(rank))
        since_s = inf if pause.ago_s is None else pause.ago_s  # the twin may have come to it later
        own_s = min(still_s - pause.lasted_s, since_s) + (pause.usual_s or 0.0)
        longest_pass_s = inf if pause.usual_s is None else UNEVEN_FACTOR * pause.usual_s
        is_long = pause.lasted_s >= min(max(longest_pass_s, timing.step_s), timing.stall_limit_s)
        if is_long or pause.between_steps:
            return own_s
        # The twin may only have worked slowly, so it excuses no more than there is time for.
        spare_s = min(LATEST_S, timing.collective_timeout_s) - timing.overdue_after_s(at.usual_s)
        return max(own_s, still_s - max(0.0, spare_s))

    def suspended_alone_s(self, at: Position, control: Position) -> float:
        """Its stillness, less a suspension that it shared. A job is woken host by host."""
        facts, shared_s = self._facts, 0.0
        others = filter(None, (control, self.waiter(at.rank))) if at.suspended or at.woken else ()
        for other in others:
            if other.woken and facts.host(other.rank) != facts.host(at.rank):
                self.timed.add(facts.host(other.rank))
                overlap_s = min(other.woken.lasted_s, at.still_s - (other.woken.ago_s or 0.0))
                shared_s = max(shared_s, overlap_s)
        return at.still_s - shared_s

    def unexcused_s(self, at: Position) -> float:
        """Whatever has held up the job while a rank loaded may have held up that rank too."""
        twin = self._furthest(self._facts.topology.shard(at.rank))
        pauses = twin.pauses if twin and at.state == "loading" else ()
        shared_s = sum(
            each.lasted_s for each in pauses if each.ago_s is not None and each.ago_s < at.still_s
        )
        return at.still_s - at.allowed_s - shared_s

    def _ahead(self, at: Position, ranks: Iterable[int]) -> list[Position]:
        return [each for each in self._seen(ranks) if progress(each) > progress(at)]

    def _known_past_s(self, at: Position, controls: Sequence[Position]) -> float:
        """For how long controls are known to be past here. A new agent missed earlier pauses."""
        facts, longest_s = self._facts, 0.0
        for each in controls:
            watched_s = facts.snapshots[facts.host(each.rank)].watched_s
            if watched_s is None or each.loaded_s is not None:  # its agent saw it start
                return inf
            if watched_s >= at.still_s or each.step > at.step + 1:
                return inf
            longest_s = max(longest_s, watched_s, each.still_s)
        self.timed.add(facts.host(controls[0].rank))
        return longest_s

    def loads_alone(self, rank: int) -> bool:
        """Whether nothing shows a wider cause, which may have come too late to stop the rest."""
        facts, circle = self._facts, self._facts.circle(rank)
        idle = {*self._wholly_idle.get(circle, ()), *self._wholly_idle.get(TRAINING, ())}
        if (at := facts.positions[rank]) and at.is_busy:  # so it does not share a wait for storage
            idle = {h for h in idle if not all(map(waits_beyond_its_host, facts.positions_on(h)))}
        return idle <= {facts.host(rank)} and self._most_have_loaded(circle)

    def another_is_idle(self, rank: int, circle: int) -> bool:
        """Whether all ranks are idle on some other host of this circle, as when storage stalls."""
        own = self._facts.host(rank)
        return any(host != own for host in self._wholly_idle.get(circle, ()))

    @cached_property
    def _wholly_idle(self) -> dict[int, list[str]]:
        """By circle."""
        facts, hosts = self._facts, dict[int, list[str]]()
        idle = {p.rank for p in self._graph.idle if p.state in ("loading", "running")}
        for host in facts.hosts(idle):
            for circle in facts.circles([host]) if idle.issuperset(facts.ranks_on(host)) else ():
                hosts.setdefault(circle, []).append(host)
        return hosts

    def _find_most_have_loaded(self, circle: int) -> bool:
        """Of the hosts that start together. If not, they share whatever holds them up."""
        facts = self._facts
        hosts = [host for host in facts.places if circle in facts.circles([host])]
        sample = hosts[:: max(1, len(hosts) // SAMPLED_HOSTS)]
        in_touch = [host for host in sample if host not in facts.silences]
        self.wanted.update(in_touch)
        states = [
            [p.state == "loading" and not p.pending for p in facts.positions_on(host)]
            for host in in_touch
        ]
        return all(states) and 2 * sum(map(any, states)) <= max(2, len(states))

    def _find_training(self, shard: int) -> list[int]:
        topology = self._facts.topology
        return list(compress(topology.data_group(topology.rank(0, shard)), self._trains))

    @cached_property
    def _trains(self) -> list[bool]:
        """By replica."""
        return list(map(self._facts.view.trains, range(self._facts.job.dp)))

    def _find_furthest(self, shard: int) -> Position | None:
        alive = (p for p in self._seen(self.training(shard)) if self._has_survived(p))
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
        idle, hosts = len(self._facts.hosts(self._idle_at()[at])), len(self._facts.places)
        is_most = idle >= MIN_MAJORITY_HOSTS and 2 * idle > hosts
        return is_most or (idle >= MIN_CROWD_HOSTS and 4 * idle > hosts)

    def _find_hosts_if_alike(self, group: Sequence[int], at: Point, circle: int) -> int:
        facts, idle = self._facts, self._idle_at()[at]
        alike = []
        for rank in (rank for rank in group if facts.circle(rank) == circle):
            if rank in idle:
                alike.append(rank)
            elif self._counts(rank, step=at[1]):
                return 0
        return len(facts.hosts(alike)) if len(alike) > 1 else 0

    def _counts(self, rank: int, step: int) -> bool:
        facts, position = self._facts, self._facts.positions[rank]
        return has_run(position, step) if position else facts.host(rank) not in facts.silences

    def _seen(self, ranks: Iterable[int]) -> Iterable[Position]:
        return filter(None, map(self._facts.positions.__getitem__, ranks))
