"""The sides of a cut in the training network.

A *side* is the hosts that open paths join. One dead path leaves its ends on the same side, since
others reach both. A side is *enclosed* once each of its hosts has failed to reach two outside it,
or to be reached by them. A cut encloses the hosts on both sides of it, so that says where the cut
is, and not yet which side has lost the job's network.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence

from firstfault.attribution.reach import WITNESSES_NEEDED, Reach

Side = frozenset[str]


def hubs_of(paths: Iterable[Sequence[str]]) -> set[str]:
    """The hosts with several dead paths, none of whose other ends has any other."""
    distinct = {frozenset(ends) for ends in paths}
    count = Counter(host for ends in distinct for host in ends)
    shared = {host for host, times in count.items() if times >= WITNESSES_NEEDED}
    return shared.difference(*(ends for ends in distinct if ends <= shared))


class Sides:
    def __init__(self, reach: Reach) -> None:
        self._open: dict[str, set[str]] = defaultdict(set)
        self._shut: dict[str, set[str]] = defaultdict(set)
        self._sides: dict[str, Side] = {}
        self._just_healed = reach.just_healed
        for target, results in reach.probes.items():
            for prober in results:
                paths = self._open if reach.is_open(prober, target) else self._shut
                paths[prober].add(target)
                paths[target].add(prober)
        self.probed = self._open.keys() | self._shut.keys()

    def of(self, host: str) -> Side:
        if host not in self._sides:
            found, edge = {host}, {host}
            while edge := {far for near in edge for far in self._open[near]} - found:
                found |= edge
            self._sides.update(dict.fromkeys(found, frozenset(found)))
        return self._sides[host]

    def beyond(self, host: str) -> list[str]:
        """The hosts of other sides to which its path is shut."""
        return sorted(self._shut[host] - self.of(host))

    def untested(self, side: Side) -> list[str]:
        """Those of its hosts that keep it from being enclosed."""
        return [host for host in sorted(side) if len(self.beyond(host)) < WITNESSES_NEEDED]

    def is_mending(self, host: str) -> bool:
        """Whether a path on its side has only just opened, so that the rest may be about to."""
        return not self._just_healed.isdisjoint(self.of(host))
