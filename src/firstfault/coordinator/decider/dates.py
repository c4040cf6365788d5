"""When the ledger says that hosts dropped out, for a coordinator that has started since.

These are other coordinators' wall times, so they may bring a verdict forward, and never a plan.
"""

from itertools import filterfalse

from firstfault import records
from firstfault.effects import Now
from firstfault.job.spec import MAX_STALL_LIMIT_S
from firstfault.job.view import View
from firstfault.recovery.by_slot import by_slot
from firstfault.recovery.placement import places_of
from firstfault.recovery.state import JobState

FOLLOWED_FOR_S = 3 * MAX_STALL_LIMIT_S  # a host that has left, and is not heard
MISSED = "missed"  # the topic of a note that says so


class Dates:
    def __init__(self) -> None:
        self.sat_out_ns: dict[str, int] = {}  # by host, while a replica sits out for want of it
        self.left_ns: dict[str, int] = {}  # by host, if a plan has ended its ranks
        self.outlived: dict[str, int] = {}  # those of them that are known to have been heard since
        self.missed: dict[str, int] = {}  # and those that are known to have been missed since

    def apply(self, entry: records.Entry, state: JobState, before: View) -> None:
        self.outlived.update((h, self.left_ns[h]) for h in entry.outlived if h in self.left_ns)
        if isinstance(entry.record, records.SitOut):
            self.sat_out_ns |= dict.fromkeys(entry.record.hosts, entry.wall_ns)
        elif isinstance(entry.record, records.Note) and entry.record.topic == MISSED:
            self.missed.update(
                (h, self.left_ns[h]) for h in entry.record.hosts if h in self.left_ns
            )
        elif isinstance(entry.record, records.Begin):
            self.left_ns.clear()
        elif plan := records.plan_of(entry.record):
            oldest_ns = entry.wall_ns - FOLLOWED_FOR_S * 1e9
            self.left_ns = {host: ns for host, ns in self.left_ns.items() if ns > oldest_ns}
            self.left_ns |= dict.fromkeys(ended_by(plan, state, before), entry.wall_ns)
        out = state.replicas.sitting.keys() & set(state.view.healing) if self.sat_out_ns else set()
        for host in [h for h in self.sat_out_ns if out.isdisjoint(state.replicas_on([h]))]:
            del self.sat_out_ns[host]

    def unrecorded(self, outlived: dict[str, int], state: JobState) -> tuple[str, ...]:
        """For the next entry, so that coordinators which all restart do not follow these hosts."""
        news = (outlived.items() & self.idle(state).items()) - self.outlived.items()
        return tuple(sorted(host for host, _ in news))

    def idle(self, state: JobState) -> dict[str, int]:
        """Of `left_ns`, those that run no ranks again. After a full restart, nearly all do."""
        hosts = filterfalse(_runners(state).__contains__, self.left_ns)
        return {host: self.left_ns[host] for host in hosts}

    def out_s(self, host: str, now: Now) -> float:
        return max(0.0, (now.wall_ns - self.sat_out_ns.get(host, now.wall_ns)) / 1e9)


@by_slot
def _runners(state: JobState) -> set[str]:
    view, places = state.view, places_of(state.topology, state.view.parked)
    in_doubt = (*state.hosts.halted, *(view.holder(state.job, place) for place in places))
    idle = set(filterfalse(state.runs_ranks, in_doubt))
    return state.places.keys() - idle if state.running else set()


def ended_by(plan: records.Plan, state: JobState, before: View) -> list[str]:
    """The hosts whose ranks it ends."""
    parked = set(before.parked)
    return [
        host
        for place in places_of(state.topology, plan.replicas)
        if not (parked and state.topology.replicas_at(place) <= parked)
        if (host := before.holder(state.job, place))  # a place that a resize adds had none
    ]
