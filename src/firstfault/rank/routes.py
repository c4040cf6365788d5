"""Who sends what to whom in each operation of a view.

A group of up to 8 that spans hosts exchanges all-to-all, so every pair's path matters. Any other
group reduces up a tree and broadcasts down it. The job-wide tree goes through the host, then the
replica, then the replicas' first ranks, so it has four levels at 24,576 ranks.

A tree over replicas keeps its shape from view to view, and goes round those that are missing.
So a replica that leaves or joins costs new connections only to its own neighbours.
"""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from functools import cached_property, lru_cache

from msgspec import Struct
from msgspec.structs import replace

from firstfault.job.channels import group_channel, pair_channel
from firstfault.job.topology import Topology
from firstfault.job.view import View

Address = tuple[str, int]  # host, rank

MAX_ALL_TO_ALL = 8
FAN_OUT = 16
INFORMERS = 8


class Route(Struct, frozen=True, gc=False):
    """Send to `first`, gather, pass the sum `up` and await the result, then pass that `down`."""

    channel: str
    first: tuple[Address, ...] = ()
    gather: tuple[int, ...] = ()
    up: tuple[Address, ...] = ()  # the parent, if any
    down: tuple[Address, ...] = ()

    @property
    def ends(self) -> tuple[Address, ...]:
        return self.first + self.up + self.down


@lru_cache(maxsize=16)
def _members(dp: int, out: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(sorted(set(range(dp)).difference(out)))


def members_of(topology: Topology, view: View) -> tuple[int, ...]:
    """Worked out once for all the ranks that share a process."""
    return _members(topology.job.dp, view.healing + view.parked)


def address(topology: Topology, view: View, rank: int) -> Address:
    return view.holder(topology.job, topology.place(rank)), rank


def twin_for(topology: Topology, view: View, rank: int, attempt: int) -> Address | None:
    """A twin that trains. Each stage of a replica starts at another, to spread the load."""
    own = topology.replica(rank)
    others = _others(topology.alike(own), own, view.healing + view.parked)
    if not others:
        return None
    replica = others[(topology.stage(rank) + attempt) % len(others)]
    return address(topology, view, topology.data_group(rank)[replica])


@lru_cache(maxsize=16)
def _others(alike: range, own: int, out: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(sorted(set(alike).difference(out, [own])))


def twins_that_left(topology: Topology, before: View, view: View, rank: int) -> tuple[Address, ...]:
    """Those that this rank tells that they sit out, since none of their agents may be there to."""
    own, shard = topology.replica(rank), topology.shard(rank)
    left = (
        r for r in view.healing if before.trains(r) and before.generation(r) == view.generation(r)
    )
    twins = tuple(address(topology, view, topology.rank(replica, shard)) for replica in left)
    return twins if twins and [own] == list(members_of(topology, view)[:1]) else ()


def informs_store(topology: Topology, view: View, rank: int) -> bool:
    """Several replicas show each view to the checkpoint store, since any one may be stuck."""
    return (
        not topology.shard(rank)
        and topology.replica(rank) in members_of(topology, view)[:INFORMERS]
    )


def _branch(group: Sequence[int], member: int) -> tuple[list[int], list[int]]:
    """A member's parent (none for the root) and children, in a tree over a sorted group."""
    index = bisect_left(group, member)
    children = group[index * FAN_OUT + 1 : (index + 1) * FAN_OUT + 1]
    return [group[(index - 1) // FAN_OUT]] if index else [], list(children)


def _branch_round_gaps(view: View, dp: int, replica: int) -> tuple[list[int], list[int]]:
    """The same over all replicas. The lowest that trains adopts any with no ancestor left."""

    def first_below(node: int) -> list[int]:
        _, children = _branch(range(dp), node)
        return [found for c in children for found in ([c] if view.trains(c) else first_below(c))]

    ancestor = replica
    while ancestor:
        ancestor = (ancestor - 1) // FAN_OUT
        if view.trains(ancestor):
            return [ancestor], first_below(replica)
    root, *orphans = sorted({replica, *first_below(0)}) if replica else [0]
    if replica == root:
        return [], first_below(replica) + orphans
    return [root], first_below(replica)


class Routes:
    """One rank's routes in one view. A replica that is out of it regroups by itself.

    Members that are `standing_by` vote, but are not in the group across replicas.
    """

    def __init__(
        self, topology: Topology, view: View, rank: int, standing_by: tuple[int, ...] = ()
    ) -> None:
        self._topology, self._rank = topology, rank
        self.view, self.standing_by = view, standing_by
        self._summing = replace(view, healing=view.healing + standing_by) if standing_by else view
        self.members = members_of(topology, self._summing)  # of that group

    @cached_property
    def tensor(self) -> Route | None:
        group, place = self._topology.tensor_group(self._rank), self._topology.place
        channel = group_channel("tp", group)
        if len(group) == 1:
            return None
        if len(group) <= MAX_ALL_TO_ALL and place(group[0]) != place(group[-1]):
            return self._all_to_all(channel, group)
        return self._tree(channel, *_branch(group, self._rank))

    @cached_property
    def data(self) -> Route:
        twins = self._topology.data_group(self._rank)
        channel = group_channel("dp", twins)
        if len(self.members) <= MAX_ALL_TO_ALL:
            return self._all_to_all(channel, (twins[replica] for replica in self.members))
        return replace(self.form, channel=channel)

    @cached_property
    def form(self) -> Route:
        """Over which twins introduce themselves."""
        twins = self._topology.data_group(self._rank)
        replica = self._topology.replica(self._rank)
        parent, children = _branch_round_gaps(self._summing, len(twins), replica)
        channel = group_channel("form", twins)
        return self._tree(channel, [twins[r] for r in parent], [twins[r] for r in children])

    @cached_property
    def vote(self) -> Route:
        topology = self._topology
        parent, children = self._replica_branch()
        if not parent:
            replica = topology.replica(self._rank)
            above, below = _branch_round_gaps(self.view, topology.job.dp, replica)
            parent = [topology.rank(other, 0) for other in above]
            children += [topology.rank(other, 0) for other in below]
        return self._tree(group_channel("vote", range(topology.job.ranks)), parent, children)

    @cached_property
    def leave(self) -> Route:
        return replace(self.vote, channel=group_channel("leave", range(self._topology.job.ranks)))

    @cached_property
    def regroup(self) -> Route:
        if not self.view.trains(self._topology.replica(self._rank)):
            return self._within_replica("regroup")
        return replace(self.vote, channel=group_channel("regroup", range(self._topology.job.ranks)))

    @property
    def holding(self) -> Route:
        """Over which a replica that has come back finds that all its ranks hold the state."""
        return self._within_replica("holding")

    @property
    def joining(self) -> Route:
        """Over which it finds that all its ranks can run the step on the copied weights."""
        return self._within_replica("join")

    @property
    def dealing(self) -> Route:
        """Over which it finds that all its ranks will take the same part of a lost share."""
        return self._within_replica("deal")

    @property
    def rescue(self) -> Route:
        """Over which it finds that all its ranks have saved a step for a full restart."""
        return self._within_replica("rescue")

    @cached_property
    def previous(self) -> tuple[Route | None, Route | None]:
        """From and to the stage before this one."""
        return self._pipe(-1)

    @cached_property
    def next(self) -> tuple[Route | None, Route | None]:
        return self._pipe(+1)

    def neighbours(self) -> tuple[Address, ...]:
        """Every rank that this one's driver holds a connection to."""
        return tuple(dict.fromkeys(self.form.ends + self.vote.ends))

    def in_replica(self) -> tuple[Address, ...]:
        """The ranks that this one is connected to in its replica's own groups."""
        routes = (self.tensor, self.previous[1], self.next[1])
        return tuple(dict.fromkeys(peer for route in routes if route for peer in route.ends))

    def across(self) -> tuple[Address, ...]:
        """The ranks that this one is connected to for a step's reduction and its vote."""
        return tuple(dict.fromkeys(self.data.ends + self.vote.ends))

    def peers(self) -> tuple[Address, ...]:
        """Every rank that this one holds a connection to."""
        return tuple(dict.fromkeys(self.in_replica() + self.across()))

    def gossips_to(self, told_host: str) -> tuple[Address, ...]:
        """Who is passed a new view. Not ranks on `told_host`, whose agent tells them all."""
        return tuple(peer for peer in self.regroup.ends if peer[0] != told_host)

    def _addresses(self, ranks: Iterable[int]) -> tuple[Address, ...]:
        return tuple(address(self._topology, self.view, rank) for rank in ranks)

    def _tree(self, channel: str, parent: list[int], children: list[int]) -> Route:
        return Route(
            channel, (), tuple(children), self._addresses(parent), self._addresses(children)
        )

    def _all_to_all(self, channel: str, group: Iterable[int]) -> Route:
        others = tuple(rank for rank in group if rank != self._rank)
        return Route(channel, self._addresses(others), others)

    def _pipe(self, direction: int) -> tuple[Route | None, Route | None]:
        topology, rank = self._topology, self._rank
        shard = topology.shard(rank) + direction * topology.width
        if not 0 <= shard < topology.shards:
            return None, None
        peer = topology.rank(topology.replica(rank), shard)
        return (
            Route(pair_channel("pp", peer, rank), gather=(peer,)),
            Route(pair_channel("pp", rank, peer), first=self._addresses([peer])),
        )

    def _within_replica(self, label: str) -> Route:
        ranks = self._topology.ranks_of(self._topology.replica(self._rank))
        return self._tree(group_channel(label, ranks), *self._replica_branch())

    def _replica_branch(self) -> tuple[list[int], list[int]]:
        topology, rank = self._topology, self._rank
        replica = topology.replica(rank)
        local = [
            r for r in topology.ranks_at(topology.place(rank)) if topology.replica(r) == replica
        ]
        parent, children = _branch(local, rank)
        if not parent:
            heads = {topology.place(r): r for r in reversed(topology.ranks_of(replica))}
            parent, hosts = _branch(sorted(heads.values()), rank)
            children += hosts
        return parent, children
