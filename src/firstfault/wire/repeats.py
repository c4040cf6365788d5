"""From a front to the deciding process: heartbeats that say nothing new of their own hosts."""

from msgspec import Struct

Spot = tuple[int, tuple[int, ...]]  # a duty's `step` and `points`


class Alike(Struct, frozen=True, array_like=True, gc=False):
    """Heartbeats of one kind (see `coordinator.kinds`)."""

    kind: int
    hosts: list[str]
    beats: list[bytes]  # each one's, encoded
    # Empty if they only repeat their hosts' last. Otherwise, for each, where its late duties stand.
    spots: list[tuple[Spot | None, ...]]


class Repeats(Struct, frozen=True, array_like=True, gc=False):
    groups: list[Alike] = []
    loudest: list[tuple[int, str]] = []  # the two highest `errors` among them, with their hosts

    @property
    def hosts(self) -> list[str]:
        return [host for group in self.groups for host in group.hosts]

    def each(self) -> list[tuple[str, bytes]]:
        return [both for g in self.groups for both in zip(g.hosts, g.beats, strict=True)]
