"""How much cover a job has from standbys, or could have."""

from math import lcm

from msgspec.structs import replace

from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.recovery.state import JobState
from firstfault.report import words
from firstfault.report.live import Live


def left(state: JobState) -> int:
    """How many more replicas hold the state than a step needs."""
    return max(0, len(state.replicas.holders) - state.sized.seats) if state.running else 0


def unseated(state: JobState, live: Live | None) -> tuple[int, ...]:
    """Only the ranks know who has a seat."""
    if not (live and live.pace and left(state)):
        return ()
    return tuple(each for each in live.pace.standing_by if each in state.replicas.holders)


def advice(job: Job) -> str:
    """For a job with too few to cover one host, and the spares to run them and replace it too."""
    if not job.elastic or job.groups:
        return ""
    topology, tie = Topology(job), lcm(job.ep, job.shard)
    places = topology.places_of(0) + topology.places_of(min(1, job.dp - 1))
    struck = max((topology.closure(topology.replicas_at(place)) for place in places), key=len)
    wanted = -(-len(struck) // tie) * tie
    if job.standby >= wanted:
        return ""
    larger = Topology(replace(job, dp=job.seats + wanted, standby=wanted))
    taken = len(larger.standby_places()) - len(topology.standby_places())
    replaced = {place for replica in struck for place in topology.places_of(replica)}
    if len(job.spares) < taken + len(replaced):
        return ""
    return (
        f"with standby = {wanted} under [job], {words.count(taken, 'spare')} of "
        f"{len(job.spares)} would keep steps at full strength when a host fails"
    )
