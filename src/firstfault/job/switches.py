"""The switches of a site's training network, and which hosts lie under each.

A host is under one leaf. A switch may be under several others, as the leaves of a fat tree are.
Nothing is assumed of a host that no switch lists, or that several do.
"""

from collections.abc import Collection, Iterable, Sequence
from functools import lru_cache
from graphlib import CycleError, TopologicalSorter

from msgspec import Struct

from firstfault.job import hostlist

MAX_SWITCHES = 1 << 16  # in a file
MAX_LINKS = 1 << 20  # of a switch to those above it, at any height, over all switches


class Switch(Struct, frozen=True):
    name: str
    hosts: str = ""  # a hostlist of those that are plugged into it
    switches: str = ""  # and of the switches just below it


class Fabric:
    def __init__(self, switches: Sequence[Switch]) -> None:
        """Raises ValueError, with the cause, unless they form a hierarchy."""
        self._leaf: dict[str, str] = {}
        self._plugged: dict[str, list[str]] = {}
        self._listed = 0
        self.doubled: dict[str, str] = {}  # the hosts that are listed twice, and where
        for switch in switches:
            self._plug(switch)
        for host in self.doubled:
            del self._leaf[host]
        for name, hosts in self._plugged.items() if self.doubled else ():
            self._plugged[name] = [host for host in hosts if host not in self.doubled]
        self._upward = _upward(switches)
        self._under: dict[str, frozenset[str]] = {}

    def __contains__(self, host: str) -> bool:
        return host in self._leaf

    def leaf(self, host: str) -> str:
        return self._leaf.get(host, "")

    def above(self, host: str) -> frozenset[str]:
        return self._upward.get(self.leaf(host), frozenset())

    def under(self, switch: str) -> frozenset[str]:
        if switch not in self._under:
            below = (name for name, upward in self._upward.items() if switch in upward)
            self._under[switch] = frozenset(h for name in below for h in self._plugged[name])
        return self._under[switch]

    def lowest(self, switches: Collection[str]) -> list[str]:
        """Those that are above none of the others."""
        upper = {up for name in switches for up in self._upward[name] if up != name}
        return sorted(set(switches) - upper, key=hostlist.natural)

    def enclosing(self, troubled: Collection[str], sound: Iterable[str]) -> list[str]:
        """The fewest switches that are each over several `troubled` hosts, and no `sound` one.

        Of switches with the same such hosts, only the lowest are given.
        """
        cleared = {up for leaf in set(map(self.leaf, sound)) - {""} for up in self._upward[leaf]}
        alike: dict[frozenset[str], list[str]] = {}
        for name in {up for host in troubled for up in self.above(host)} - cleared:
            alike.setdefault(self.under(name).intersection(troubled), []).append(name)
        widest = (one for one in alike if len(one) > 1 and not any(one < other for other in alike))
        found = (name for hosts in widest for name in self.lowest(alike[hosts]))
        return sorted(found, key=hostlist.natural)

    def _plug(self, switch: Switch) -> None:
        if switch.name in self._plugged:
            raise ValueError(f"defines switch {switch.name} twice")
        self._plugged[switch.name] = hostlist.expand(switch.hosts)
        for host in self._plugged[switch.name]:
            if first := self._leaf.get(host):
                where = first if first == switch.name else f"{first} and {switch.name}"
                self.doubled.setdefault(host, where)
            self._leaf[host] = switch.name
        self._listed += len(self._plugged[switch.name])
        if self._listed > 4 * hostlist.MAX_HOSTS:
            raise ValueError(f"passes the limit of {4 * hostlist.MAX_HOSTS:,} hosts")


@lru_cache(maxsize=4)
def fabric_of(switches: tuple[Switch, ...]) -> Fabric:
    return Fabric(switches)


def regular(
    groups: Iterable[Sequence[str]], hosts_per_rack: int, racks_per_pod: int | None
) -> tuple[Switch, ...]:
    """Racks and pods, numbered from 0 and filled in order. Each group has racks of its own.

    With no `racks_per_pod`, nothing is known above the racks.
    """
    filled = (part for hosts in groups for part in _parts(hosts, hosts_per_rack))
    racks = [Switch(f"rack{number}", hosts) for number, hosts in enumerate(filled)]
    pods = _parts([rack.name for rack in racks], racks_per_pod) if racks_per_pod else []
    return (*racks, *(Switch(f"pod{number}", "", names) for number, names in enumerate(pods)))


def _parts(names: Sequence[str], size: int) -> list[str]:
    return [hostlist.compress(names[at : at + size]) for at in range(0, len(names), size)]


def _upward(switches: Sequence[Switch]) -> dict[str, frozenset[str]]:
    """For each switch: itself, and all those above it."""
    parents: dict[str, list[str]] = {switch.name: [] for switch in switches}
    too_many, links = ValueError(f"passes the limit of {MAX_LINKS:,} links between switches"), 0
    for switch in switches:
        for child in (children := hostlist.expand(switch.switches)):
            if child not in parents:
                raise ValueError(f"puts {child} under {switch.name}, and does not define it")
            parents[child].append(switch.name)
        if (links := links + len(children)) > MAX_LINKS:
            raise too_many
    try:
        downward = list(TopologicalSorter(parents).static_order())
    except CycleError as cycle:
        raise ValueError(f"has a cycle: {' is above '.join(cycle.args[1])}") from None
    upward: dict[str, frozenset[str]] = {}
    shared: dict[tuple[str, ...], frozenset[str]] = {}  # most switches have others' parents
    links = 0
    for name in downward:
        if (key := tuple(parents[name])) not in shared:
            shared[key] = frozenset().union(*map(upward.__getitem__, key))
        upward[name] = shared[key] | {name}
        if (links := links + len(upward[name])) > MAX_LINKS:
            raise too_many
    return upward
