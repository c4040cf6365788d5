"""The replicas that `shard` and `ep` tie together, seen as one.

They exchange weights or tokens in every pass, so they stop, start and repeat a batch only together.
That is all that the step protocol and the rules mean by a replica. So those are given a job and
views in which each such *world* is one replica, with wider stages. Ranks, places and hosts are as
they were. Plans, operators and scripts go on counting the job's own replicas.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View


class Worlds:
    def __init__(self, job: Job) -> None:
        self.plain = Topology(job)
        self.size = self.plain.tied  # replicas in each
        self.topology = _Folded(self.plain) if self.size > 1 else self.plain

    @property
    def job(self) -> Job:
        return self.topology.job

    def replicas(self, world: int) -> range:
        return self.plain.world(world * self.size)

    def view(self, view: View) -> View:
        """Every record treats a world's replicas alike, since they are one restart set."""
        if (size := self.size) == 1:
            return view

        def worlds(replicas: Iterable[int]) -> tuple[int, ...]:
            return tuple(dict.fromkeys(replica // size for replica in replicas))

        def by_world(values: Mapping[int, int]) -> dict[int, int]:
            return {replica // size: value for replica, value in values.items()}

        return replace(
            view,
            healing=worlds(view.healing),
            parked=worlds(view.parked),
            admitted=worlds(view.admitted),
            returned=by_world(view.returned),
            generations=by_world(view.generations),
            rescuer=view.rescuer and view.rescuer // size,
            prepared=tuple(replace(each, replicas=worlds(each.replicas)) for each in view.prepared),
            tickets=by_world(view.tickets),
            switched=worlds(view.switched),
            updated=worlds(view.updated),
            first_size=view.first_size // size,
            size=view.size // size,
            span=view.span // size,
        )


class _Folded(Topology):
    """In either layout, a world's shards go by stage, then by replica, then by position."""

    def __init__(self, plain: Topology) -> None:
        self._plain, self._size, job = plain, plain.tied, plain.job
        dp, fewest = job.dp // self._size, -(-job.min_replicas // self._size)
        wider = replace(job, cp=job.cp * self._size, ep=1, shard=1)
        super().__init__(replace(wider, dp=dp, min_replicas=fewest))

    def set_replicas(self, dp: int) -> None:
        super().set_replicas(dp)
        self._plain.set_replicas(dp * self._size)

    def rank(self, replica: int, shard: int) -> int:
        plain, (stage, offset) = self._plain, divmod(shard, self.width)
        index, offset = divmod(offset, plain.width)
        return plain.rank(replica * self._size + index, stage * plain.width + offset)

    def stage(self, rank: int) -> int:
        return self._plain.stage(rank)

    def shard(self, rank: int) -> int:
        plain = self._plain
        index = plain.replica(rank) % self._size
        return plain.stage(rank) * self.width + index * plain.width + rank % plain.width

    def ranks_of(self, replica: int) -> list[int]:
        return sorted(super().ranks_of(replica))

    def places_of(self, replica: int) -> list[int]:
        return self._plain.places_of_world(replica * self._size)
