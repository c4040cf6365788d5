"""Gives the places of restarting replicas to hosts. Each spare is given out once."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import Checkpoint
from firstfault.records import Begin
from firstfault.recovery.retries import Hold


@dataclass
class Placement:
    topology: Topology
    holders: Mapping[int, str]  # of the places in question; "" if vacant
    barred: Collection[str]  # hosts that may not keep a place
    spares: list[str]  # best first
    immovable: Collection[str] = ()  # hosts that may keep a place, and take no other
    idle: frozenset[int] = frozenset()  # replicas that have no ranks, and are to get none
    running: frozenset[int] = frozenset()  # those that run on, so that their hosts must stay
    moves: dict[int, str] = field(default_factory=dict)
    parked: set[int] = field(default_factory=set)

    def holder(self, place: int) -> str:
        return self.moves.get(place, self.holders[place])

    def hosts(self) -> set[str]:
        """Those that hold the places in question, once the moves are made."""
        return set(map(self.holder, self.holders))

    def served(self, place: int) -> set[int]:
        return set(self.topology.replicas_at(place)) - self.idle

    def move(self, places: Iterable[int]) -> None:
        """Hands these places to spares, as far as the spares go."""
        for place in places:
            if self.spares and place not in self.moves:
                self.moves[place] = self.spares.pop(0)

    def fill(self, replicas: Iterable[int], *, at_least: int = 0) -> None:
        """Replaces every barred holder, and parks the replicas that the spares do not cover.

        So is one whose barred holder must stay for now. Replicas that are tied together run
        together or not at all. To reach `at_least` running replicas, the neediest give up their
        sound hosts to the others.
        """
        blocks = sorted(self._blocks(replicas), key=lambda block: len(self._gaps(block)))
        running = 0
        while blocks:
            block = blocks.pop(0)
            while running < at_least and blocks and len(self._gaps(block)) > len(self.spares):
                self._dissolve(blocks.pop())
            gaps = self._gaps(block)
            free = [place for place in gaps if self.running.isdisjoint(self.served(place))]
            if len(gaps) <= len(self.spares) and free == gaps:
                self.moves.update({place: self.spares.pop(0) for place in gaps})
                running += len(block)
            else:
                self.moves.update({place: "" for place in free if self.holder(place)})
                self.parked.update(block)

    def retire(self, replicas: Collection[int], first: int) -> None:
        """Vacates the places that serve no replica below the `first` that is retired."""
        self.parked.update(replicas)
        unused = (place for place in self.holders if min(self.topology.replicas_at(place)) >= first)
        self.moves.update({place: "" for place in unused if self.holder(place)})

    def _blocks(self, replicas: Iterable[int]) -> list[tuple[int, ...]]:
        return self.topology.blocks(replicas)

    def _gaps(self, block: Sequence[int]) -> list[int]:
        places = places_of(self.topology, block)
        return [p for p in places if not self.holder(p) or self.holder(p) in self.barred]

    def _dissolve(self, block: Sequence[int]) -> None:
        self.parked.update(block)
        gaps = self._gaps(block)
        for place in places_of(self.topology, block):
            if self.served(place) <= self.parked:
                if place not in gaps and self.holder(place) not in self.immovable:
                    self.spares.append(self.holder(place))
                self.moves[place] = ""


def places_of(topology: Topology, replicas: Iterable[int]) -> list[int]:
    return sorted({place for replica in replicas for place in topology.places_of(replica)})


def begin(
    job: Job, restore: Checkpoint | None, barred: Collection[str], spares: Sequence[str]
) -> Begin | Hold:
    """A job's first placement, without the hosts that may have no place."""
    fit = [host for host in spares if host not in barred]
    placement = Placement(Topology(job), dict(enumerate(job.hosts)), barred, fit)
    placement.fill(range(job.dp), at_least=job.min_replicas)
    if job.dp - len(placement.parked) < (job.min_replicas if job.elastic else job.dp):
        unfit = [host for host in job.hosts if host in barred]
        return Hold(
            f"{len(unfit)} of the job's hosts ({unfit[0]} among them) are set aside, removed, "
            "unhealthy or run other code, and too few spares are ready"
        )
    return Begin(job, restore, placement.moves, tuple(sorted(placement.parked)))
