"""Where each rank sits, and which ranks depend on which."""

from collections.abc import Iterable
from functools import cached_property
from math import lcm

from firstfault.job import channels
from firstfault.job.spec import Job
from firstfault.job.switches import Fabric, fabric_of, regular


class Topology:
    """Arithmetic on a job's shape. Making one costs nothing, so every rank can have its own.

    A *shard* numbers the ranks of one replica: stage * width + position in the stage.
    """

    def __init__(self, job: Job) -> None:
        self.job = job
        self.width = job.tp * job.cp
        self.shards = self.width * job.pp
        self._replica_major = job.layout == "replica_major"

    def grow(self, dp: int) -> None:
        """In place, for a rank that lives through a resize. No rank's number changes."""
        if dp > self.job.dp:
            self.job = self.job.grown(dp)
            vars(self).pop("_block_of", None)

    def rank(self, replica: int, shard: int) -> int:
        if self._replica_major:
            return replica * self.shards + shard
        stage, offset = divmod(shard, self.width)
        return (stage * self.job.dp + replica) * self.width + offset

    def replica(self, rank: int) -> int:
        return rank // self.shards if self._replica_major else rank // self.width % self.job.dp

    def stage(self, rank: int) -> int:
        block = rank // self.width
        return block % self.job.pp if self._replica_major else block // self.job.dp

    def shard(self, rank: int) -> int:
        return self.stage(rank) * self.width + rank % self.width

    def place(self, rank: int) -> int:
        return rank // self.job.ranks_per_host

    def ranks_at(self, place: int) -> range:
        first = place * self.job.ranks_per_host
        return range(first, min(first + self.job.ranks_per_host, self.job.ranks))

    def ranks_of(self, replica: int) -> list[int]:
        return [self.rank(replica, shard) for shard in range(self.shards)]

    def replicas_at(self, place: int) -> set[int]:
        ranks = self.ranks_at(place)
        if ranks and self.width % self.job.ranks_per_host == 0:  # spares a look at every rank
            return {self.replica(ranks[0])}
        return {self.replica(rank) for rank in ranks}

    def places_of(self, replica: int) -> list[int]:
        per_host, places = self.job.ranks_per_host, set[int]()
        if self._replica_major:  # all its ranks are consecutive
            first = replica * self.shards
            return list(range(first // per_host, (first + self.shards - 1) // per_host + 1))
        for stage in range(self.job.pp):  # a stage's ranks are
            first = self.rank(replica, stage * self.width)
            places.update(range(first // per_host, (first + self.width - 1) // per_host + 1))
        return sorted(places)

    def standby_places(self) -> list[int]:
        """The places that the job has only for its standbys' sake, and that spares start in.

        They are the standbys' own, unless hosts are shared so that these have too few.
        """
        job = self.job
        places = -(-job.ranks // job.ranks_per_host)
        added = places - -(-job.seats * self.shards // job.ranks_per_host)
        used = {place for each in range(job.seats, job.dp) for place in self.places_of(each)}
        own = sorted(place for place in used if min(self.replicas_at(place)) >= job.seats)
        return own if len(own) == added else list(range(places - added, places))

    def listed_hosts(self) -> list[str]:
        """The hosts as the user listed them, which is the order of their racks."""
        taken = set(self.standby_places())
        return [host for place, host in enumerate(self.job.hosts) if place not in taken]

    @cached_property
    def fabric(self) -> Fabric:
        """Raises ValueError if the job's switches form no hierarchy."""
        job = self.job
        if job.switches or not job.hosts_per_rack:
            return fabric_of(job.switches)
        return fabric_of(regular([self.listed_hosts()], job.hosts_per_rack, None))

    def spans_replicas(self, channel: str) -> bool:
        """Whether it belongs to one view. A channel inside a replica lives through them all."""
        if not (self.job.elastic and channels.is_within(channel, self.job.ranks)):
            return False
        members = channels.members(channel)
        return self.replica(members[0]) != self.replica(members[-1])

    def tensor_group(self, rank: int) -> range:
        first = rank - rank % self.job.tp
        return range(first, first + self.job.tp)

    def data_group(self, rank: int) -> range:
        """The ranks with this rank's shard, one in each replica, this rank included."""
        stride = self.shards if self._replica_major else self.width
        first = self.rank(0, self.shard(rank))
        return range(first, first + stride * self.job.dp, stride)

    def twins(self, rank: int) -> list[int]:
        """The ranks of other replicas that hold the same state as this one."""
        own, group = self.replica(rank), self.data_group(rank)
        return [group[replica] for replica in self.alike(own) if replica != own]

    def alike(self, replica: int) -> range:
        """The replicas that hold the same state as this one, itself included."""
        tie = lcm(self.job.ep, self.job.shard)
        return range(replica % tie, self.job.dp, tie)

    def closure(self, replicas: Iterable[int]) -> set[int]:
        """Every replica that rigid groups tie to these.

        Tensor, context and pipeline groups connect a whole replica and never leave it, so the
        closure over ranks is a closure over replicas.
        """
        return {replica for block in self.blocks(replicas) for replica in block}

    def blocks(self, replicas: Iterable[int]) -> list[tuple[int, ...]]:
        """Their closure, in order, split into the parts that no rigid group ties to each other."""
        block_of = self._block_of
        blocks = (block_of.get(replica) or (replica,) for replica in replicas)
        return sorted({block[0]: block for block in blocks}.values())

    def whole_within(self, replicas: set[int]) -> tuple[int, ...]:
        """Those of them that are tied to no other replica, in order."""
        whole = filter(replicas.issuperset, self.blocks(replicas))
        return tuple(sorted(replica for block in whole for replica in block))

    @cached_property
    def _block_of(self) -> dict[int, tuple[int, ...]]:
        """For each replica that is in a rigid group. Each group is gone through once."""
        job = self.job
        groups: list[Iterable[int]] = [set(map(self.replica, group)) for group in job.groups]
        for size in {job.ep, job.shard} - {1}:
            groups += (range(first, min(first + size, job.dp)) for first in range(0, job.dp, size))
        unvisited, ties = dict(enumerate(groups)), dict[int, list[int]]()
        for index, group in unvisited.items():
            for replica in group:
                ties.setdefault(replica, []).append(index)
        block_of: dict[int, tuple[int, ...]] = {}
        for first in ties:
            if first in block_of:
                continue
            reached, frontier = {first}, [first]
            while frontier:
                for index in ties[frontier.pop()]:
                    new = set(unvisited.pop(index, ())) - reached
                    reached |= new
                    frontier += new
            block_of.update(dict.fromkeys(reached, tuple(sorted(reached))))
        return block_of
