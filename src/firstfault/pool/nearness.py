"""Chooses spares that are near each other, among those that are equally good."""

from collections import Counter
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import groupby

from firstfault.job.switches import Fabric


def choose(
    spares: Sequence[str], count: int, tiers: Mapping[str, int], beside: str, fabric: Fabric
) -> list[str]:
    """`spares` are best first. `beside` is a host that stays in their replica, if any does."""
    chosen: list[str] = []
    for _, (*alike,) in groupby(spares, tiers.get):
        if (needed := count - len(chosen)) <= 0:
            break
        centre = beside or (chosen[0] if chosen else _roomiest(alike, needed, fabric))
        chosen += sorted(alike, key=partial(fabric.distance, centre))[:needed]
    return chosen


def _roomiest(spares: list[str], needed: int, fabric: Fabric) -> str:
    """The first around which so many can be gathered over the fewest uplinks."""
    leaves = Counter(map(fabric.leaf, spares))
    under = Counter(switch for host in spares for switch in fabric.above(host))

    def uplinks(host: str) -> tuple[bool, int, int]:
        short = sum(under[switch] < needed for switch in fabric.above(host))
        return host not in fabric, short, -min(needed, leaves[fabric.leaf(host)])

    return min(spares, key=uplinks)
