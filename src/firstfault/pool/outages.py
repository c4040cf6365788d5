"""Which hosts went away together, whatever verdicts each then got. It is part of the fold.

Hosts that lose a switch or a power feed go at one moment, and come back one by one. So an outage is
dated by its start: closely by a sit-out, and else by its verdict, which comes within a minute.
"""

from collections.abc import Collection, Iterable

from msgspec import Struct

OUTAGES = ("absent", "lost")  # the troubles of a host that went away
SIT_OUT_WITHIN_NS = 5 * 10**9
VERDICT_WITHIN_NS = 60 * 10**9
KEPT_NS = 3600 * 10**9  # once it is over, for a host that went with it and boots slowly


class Outage(Struct):
    earliest_ns: int  # that it can have begun
    latest_ns: int
    is_shared: bool = False
    is_over: bool = False
    incidents: tuple[int, ...] = ()  # that named its host as away


class Outages:
    def __init__(self) -> None:
        self.latest: dict[str, Outage] = {}  # by host

    def is_shared(self, host: str, wall_ns: int) -> bool:
        """Of the outage that a verdict names now, or has named."""
        own = self._current(host, wall_ns, VERDICT_WITHIN_NS)
        return own.is_shared or any(other != host for other in self._named_beside([own]))

    def sit_out(self, hosts: Collection[str], wall_ns: int) -> None:
        self._begin(hosts, wall_ns, SIT_OUT_WITHIN_NS)

    def name(self, hosts: Collection[str], incident: int, wall_ns: int) -> dict[str, Outage]:
        """A verdict says that these went away. Returns the outages that they turn out to share."""
        own = self._begin(hosts, wall_ns, VERDICT_WITHIN_NS)
        for outage in own:
            outage.incidents += (incident,)
        together = self._named_beside(own)
        shared = together if len(together) > 1 else {}
        for outage in shared.values():
            outage.is_shared = True
        return shared

    def share(self, hosts: Iterable[str]) -> None:
        """These went away as some other host did, which no verdict need name."""
        for host in hosts:
            if host in self.latest and not self.latest[host].is_over:
                self.latest[host].is_shared = True

    def end(self, hosts: Iterable[str]) -> None:
        for host in hosts:
            if host in self.latest:
                self.latest[host].is_over = True

    def _begin(self, hosts: Collection[str], wall_ns: int, within_ns: int) -> list[Outage]:
        self.latest = {
            host: each
            for host, each in self.latest.items()
            if not each.is_over or wall_ns - each.latest_ns < KEPT_NS
        }
        for host in hosts:
            self.latest[host] = self._current(host, wall_ns, within_ns)
            self.latest[host].is_shared |= len(hosts) > 1
        return [self.latest[host] for host in hosts]

    def _current(self, host: str, wall_ns: int, within_ns: int) -> Outage:
        known = self.latest.get(host)
        return known if known and not known.is_over else Outage(wall_ns - within_ns, wall_ns)

    def _named_beside(self, outages: Iterable[Outage]) -> dict[str, Outage]:
        starts = {(each.earliest_ns, each.latest_ns) for each in outages}
        return {
            host: each
            for host, each in self.latest.items()
            if each.incidents
            if any(each.earliest_ns <= last and first <= each.latest_ns for first, last in starts)
        }
