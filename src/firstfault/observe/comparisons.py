"""What heartbeats say of the checks that ranks make on each other's numbers."""

from collections import defaultdict

from firstfault.evidence.comparisons import Comparison, Lost
from firstfault.observe.recorded import Recorded
from firstfault.observe.roster import Roster


def lost_comparisons(state: Recorded, roster: Roster) -> tuple[Lost, ...]:
    """A host speaks only for the processes that it now runs."""
    found = defaultdict[int, list[Comparison]](list)
    for host in sorted(each for each in roster.doubtful if each in state.places):
        for each in roster.beats[host].comparisons:
            is_own = each.rank in state.topology.ranks_at(state.places[host])
            if is_own and all(0 <= result.rank < state.job.ranks for result in each.results):
                replica = state.topology.replica(each.rank)
                found[replica] += [each] * (each.generation == state.view.generation(replica))
    return tuple(Lost(replica, tuple(each)) for replica, each in sorted(found.items()) if each)


def unverified(state: Recorded, roster: Roster) -> str:
    hosts = (host for host in roster.doubtful if host in state.places)
    return max((roster.beats[host].unverified for host in hosts), default="")


def sums_through_host(state: Recorded, roster: Roster) -> bool:
    hosts = (host for host in roster.doubtful if host in state.places)
    return any(roster.beats[host].sums_through_host for host in hosts)
