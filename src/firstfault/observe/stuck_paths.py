"""Hosts whose adapter drops the job's own traffic, and lets probes through."""

from collections import Counter
from collections.abc import Callable

from firstfault.attribution.sides import hubs_of
from firstfault.wire.messages import Heartbeat


class StuckPaths:
    def __init__(self) -> None:
        # By sender and receiver: when heartbeats first told of it, with no cut to explain that.
        self._since_s: dict[str, dict[str, float]] = {}

    def __bool__(self) -> bool:
        return bool(self._since_s)

    def hear(self, host: str, beat: Heartbeat, now_s: float) -> None:
        """TCP backs off, so connections stay stuck for a while after a cut that probes saw."""
        known = self._since_s.pop(host, {})
        cut = {each.host for each in beat.probes if each.result == "silent" or each.recovering}
        if stuck := {to: known.get(to, now_s) for to in beat.stuck if to not in cut}:
            self._since_s[host] = stuck

    def forget(self, host: str) -> None:
        self._since_s.pop(host, None)

    def hubs(self, counts: Callable[[str], bool], since_s: float) -> set[str]:
        """Where the paths meet that have been stuck since then, of which one alone shows no end."""
        paths = self._paths(counts)
        return hubs_of(paths) & hubs_of(ends for ends, at_s in paths.items() if at_s <= since_s)

    def lone(self, counts: Callable[[str], bool], since_s: float) -> set[tuple[str, str]]:
        """The paths that have been stuck since then, and whose ends have no other that is."""
        paths = self._paths(counts)
        count = Counter(host for ends in set(map(frozenset, paths)) for host in ends)
        lasting = ((min(ends), max(ends)) for ends, at_s in paths.items() if at_s <= since_s)
        return {ends for ends in lasting if all(count[host] == 1 for host in ends)}

    def _paths(self, counts: Callable[[str], bool]) -> dict[tuple[str, str], float]:
        return {
            (host, to): at_s
            for host, stuck in self._since_s.items()
            for to, at_s in stuck.items()
            if counts(host) and counts(to)
        }
