"""The hosts that this host's ranks exchange data with."""

from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View


def partners(job: Job, view: View, place: int) -> tuple[list[str], list[str]]:
    """The other hosts of its replicas, and those of its twins. Each list begins with the next."""
    topology = Topology(job)
    inside = {
        each for replica in topology.replicas_at(place) for each in topology.places_of(replica)
    }
    ranks = topology.ranks_at(place)
    across = {
        topology.place(twin) for rank in {ranks[0], ranks[-1]} for twin in topology.data_group(rank)
    }
    return holders_after(job, view, place, inside), holders_after(job, view, place, across - inside)


def holders_after(job: Job, view: View, place: int, others: set[int]) -> list[str]:
    """Of those other places, round the job from this one."""
    in_turn = sorted(others - {place}, key=lambda other: (other - place) % len(job.hosts))
    return list(filter(None, (view.holder(job, other) for other in in_turn)))
