"""Who the coordinators are. The cluster's file gives the first list, and the ledger each later one.

A list differs from the one before by one coordinator, so any two majorities of neighbouring lists
share a member. Every vote and acknowledgement names its list, and counts only under that list.
"""

import zlib
from collections.abc import Mapping

from msgspec import Struct

from firstfault.wire.peers import Address

MAX_COORDINATORS = 7


class Location(Struct, frozen=True):
    """Where a coordinator listens."""

    host: str
    port: int  # for the other coordinators
    api_port: int
    urgent_ports: tuple[int, ...]
    bulk_ports: tuple[int, ...]

    @property
    def peer_address(self) -> Address:
        return Address(self.host, self.port)

    @property
    def api_address(self) -> Address:
        return Address(self.host, self.api_port)

    def urgent_address(self, host: str) -> Address:
        ports = self.urgent_ports
        return Address(self.host, ports[zlib.crc32(host.encode()) % len(ports)])

    def shard(self, host: str) -> int:
        """Which gateway takes a host's bulk events. It is the same at every coordinator."""
        return zlib.crc32(host.encode()) % len(self.bulk_ports)

    def bulk_address(self, host: str) -> Address:
        return Address(self.host, self.bulk_ports[self.shard(host)])


class Members(Struct, frozen=True, array_like=True, tag="members"):
    """One list of coordinators. A higher `number` supersedes a lower."""

    names: tuple[str, ...]  # in the order in which they propose
    number: int = 0  # how many records the ledger held once it had this list; 0 for the file's
    locations: dict[str, Location] = {}  # of those that were added or moved

    @property
    def majority(self) -> int:
        return len(self.names) // 2 + 1

    @property
    def digest(self) -> int:
        """Tells apart the lists of two files, which both have the number 0. It is never 0."""
        return 1 + zlib.crc32(",".join(sorted(self.names)).encode())

    def peers_of(self, name: str) -> tuple[str, ...]:
        return tuple(each for each in self.names if each != name)

    def includes(self, name: str, location: Location | None) -> bool:
        """Whether a process of this name, listening there, is a member."""
        return name in self.names and self.locations.get(name, location) == location

    def locate(self, in_file: Mapping[str, Location]) -> dict[str, Location]:
        """Where each member is. One that neither the ledger nor the file places is left out."""
        known = {**in_file, **self.locations}
        return {name: known[name] for name in self.names if name in known}
