"""Gives the places of restarting replicas to hosts. Each spare is given out once."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import filterfalse

from firstfault.job.spec import Job
from firstfault.job.switches import fabric_of
from firstfault.job.topology import Topology
from firstfault.job.view import Checkpoint, Preparation
from firstfault.pool.nearness import choose
from firstfault.records import Begin
from firstfault.recovery.retries import Hold


@dataclass
class Placement:
    topology: Topology
    holders: Mapping[int, str]  # of the places in question; "" if vacant
    barred: Collection[str]  # hosts that may not keep a place
    spares: list[str]  # best first
    immovable: Collection[str] = ()  # hosts that may keep a place, and take no other
    tiers: Mapping[str, int] = field(default_factory=dict)  # as in `Supply`
    moves: dict[int, str] = field(default_factory=dict)
    parked: set[int] = field(default_factory=set)
    adopted: set[int] = field(default_factory=set)

    def holder(self, place: int) -> str:
        return self.moves.get(place, self.holders[place])

    def hosts(self) -> set[str]:
        """Those that hold the places in question, once the moves are made."""
        return set(map(self.holder, self.holders))

    def move(self, places: Iterable[int]) -> None:
        """Hands these places to spares, as far as the spares go."""
        self._give([place for place in places if place not in self.moves])

    def adopt(self, prepared: Preparation, leaving: int) -> None:
        """Makes its moves, if that leaves a spare for every other gap, and so many more."""
        taken = set(prepared.moves.values())
        rest = [spare for spare in self.spares if spare not in taken]
        gaps = [p for p in self.holders if p not in prepared.moves and self._is_a_gap(p)]
        if taken.issubset(self.spares) and len(gaps) + leaving <= len(rest):
            self.moves.update(prepared.moves)
            self.adopted.update(prepared.replicas)
            self.spares = rest

    def fill(self, replicas: Iterable[int], *, at_least: int = 0) -> None:
        """Replaces every barred holder, and parks the replicas that the spares do not cover.

        Replicas that are tied together run together or not at all. To reach `at_least` running
        replicas, the neediest give up their sound hosts to the others.
        """
        blocks = sorted(self._blocks(replicas), key=lambda block: len(self._gaps(block)))
        running = 0
        while blocks:
            block = blocks.pop(0)
            while running < at_least and blocks and len(self._gaps(block)) > len(self.spares):
                self._dissolve(blocks.pop())
            gaps = self._gaps(block)
            if len(gaps) <= len(self.spares):
                self._give(gaps)
                running += len(block)
            else:
                self.moves.update({place: "" for place in gaps if self.holder(place)})
                self.parked.update(block)

    def retire(self, replicas: range) -> list[str]:
        """Parks these, which are the highest, and returns the hosts that serve no lower one."""
        self.parked.update(replicas)
        topology = self.topology
        own = (p for p in places_of(topology, replicas) if min(topology.replicas_at(p)) in replicas)
        freed = {place: host for place in own if (host := self.holder(place))}
        self.moves.update(dict.fromkeys(freed, ""))
        return list(freed.values())

    def _give(self, places: list[int]) -> None:
        topology, leaving = self.topology, set(places)
        fellows = places_of(topology, topology.replicas_at(places[0]) if places else ())
        staying = (p for p in fellows if p in self.holders and p not in leaving)
        beside = next((self.holder(p) for p in staying if not self._is_a_gap(p)), "")
        fabric = fabric_of(topology.job.switches)
        chosen = choose(self.spares, len(places), self.tiers, beside, fabric)
        self.moves.update(zip(places, chosen, strict=False))
        self.spares = list(filterfalse(set(chosen).__contains__, self.spares))

    def _blocks(self, replicas: Iterable[int]) -> list[tuple[int, ...]]:
        return self.topology.blocks(replicas)

    def _gaps(self, block: Sequence[int]) -> list[int]:
        return list(filter(self._is_a_gap, places_of(self.topology, block)))

    def _is_a_gap(self, place: int) -> bool:
        return not self.holder(place) or self.holder(place) in self.barred

    def _dissolve(self, block: Sequence[int]) -> None:
        self.parked.update(block)
        gaps = self._gaps(block)
        for place in places_of(self.topology, block):
            if self.topology.replicas_at(place) <= self.parked:
                if place not in gaps and self.holder(place) not in self.immovable:
                    self.spares.append(self.holder(place))
                self.moves[place] = ""


def places_of(topology: Topology, replicas: Iterable[int]) -> list[int]:
    return sorted({place for replica in replicas for place in topology.places_of(replica)})


def begin(
    job: Job,
    restore: Checkpoint | None,
    barred: Collection[str],
    spares: Sequence[str],
    size: int = 0,
) -> Begin | Hold:
    """A job's first placement, without the hosts that may have no place."""
    fit = [host for host in spares if host not in barred]
    whole, replicas = job.with_replicas(max(size, job.dp)), range(size or job.dp)
    placement = Placement(Topology(whole), dict(enumerate(whole.hosts)), barred, fit)
    freed = placement.retire(range(len(replicas), whole.dp))
    placement.spares += [host for host in freed if host not in barred]
    placement.fill(replicas, at_least=job.min_replicas)
    if whole.dp - len(placement.parked) < (job.min_replicas if job.elastic else job.dp):
        unfit = [host for host in job.hosts if host in barred]
        return Hold(
            f"{len(unfit)} of the job's hosts ({unfit[0]} among them) are set aside, removed, "
            "unhealthy or run other code, and too few spares are ready"
        )
    return Begin(job, restore, placement.moves, tuple(sorted(placement.parked)), size=size)
