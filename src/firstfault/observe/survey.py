"""Has hosts time transfers with each other, so that hardly any share a link.

In a *lap*, the hosts form a ring that visits each rack and pod once, and each pair of neighbours
times both directions. So a lap crosses every port and uplink twice each way, in two or three turns
at any size. The next lap takes another order. With no topology, hosts that are listed together are
taken to be near each other.

Each coordinator surveys by itself, and all ask for the same tests. An agent runs each once, and
tells every coordinator its result for `SPEED_KEPT_S`.
"""

from collections import deque
from collections.abc import Sequence
from math import inf
from typing import TypeVar

from firstfault.effects import Send
from firstfault.evidence.links import Transfer
from firstfault.job.diagnosis import Test
from firstfault.job.switches import Fabric
from firstfault.observe.roster import Roster
from firstfault.wire.messages import Ask

TURN_S = 8.0  # a pair that has told nothing by then is left out

_T = TypeVar("_T")


class Survey:
    def __init__(self, hosts: Sequence[str], fabric: Fabric, roster: Roster) -> None:
        self.hosts, self._fabric, self._roster = hosts, fabric, roster
        self.laps = 0
        self.transfers: list[Transfer] = []
        self._turns: deque[dict[str, Test]] = deque()  # by host, those that have no result yet
        self._ask_at_s = self._over_at_s = inf

    @property
    def is_between_laps(self) -> bool:
        return not self._turns

    def begin_lap(self, at_s: float) -> None:
        self.laps, self._ask_at_s = self.laps + 1, at_s
        order = ring(self.hosts, self._fabric, self.laps)
        pairs = list(zip(order, [*order[1:], order[0]], strict=True))
        odd = [pairs.pop()] if len(pairs) % 2 else []
        self._turns = deque(map(self._tests, (pairs[::2], pairs[1::2], odd)))

    def look(self, now_s: float) -> list[Send]:
        timing = self._roster.timing
        while self._turns and (not self._awaited(now_s) or now_s >= self._over_at_s):
            self._turns.popleft()
            self._ask_at_s, self._over_at_s = now_s, inf
        if not self._turns or now_s < self._ask_at_s:
            return []
        self._ask_at_s = now_s + timing.settle_s
        self._over_at_s = min(self._over_at_s, now_s + TURN_S * timing.slack)
        return [Send(host, Ask(test=test)) for host, test in self._turns[0].items()]

    def _awaited(self, now_s: float) -> dict[str, Test]:
        roster, turn = self._roster, self._turns[0]
        for host, test in list(turn.items()):
            if not (roster.is_heard(host, now_s) and roster.is_heard(test.peer, now_s)):
                del turn[host]
            elif told := next((r for r in roster.beats[host].tested if r.test == test), None):
                del turn[host]
                timed = Transfer(host, test.peer, told.bytes_per_s, told.is_floor)
                self.transfers += [timed] if timed.bytes_per_s > 0 else []
        return turn

    def _tests(self, pairs: list[tuple[str, str]]) -> dict[str, Test]:
        return {
            host: Test(f"speed-{self.laps}/{'/'.join(sorted(pair))}", "speed", peer)
            for pair in pairs
            for host, peer in (pair, pair[::-1])
        }


def neighbours(hosts: set[str], among: Sequence[str], fabric: Fabric) -> set[str]:
    """Another host of each of their racks, and of another rack of each of their pods.

    Those tell a port from its rack's uplink, and that from the pod's.
    """
    leaves = set(map(fabric.leaf, hosts))
    pods = {fabric.above(host) - leaves for host in hosts}
    in_racks = {fabric.leaf(host): host for host in among if host not in hosts}
    in_pods = {fabric.above(h) - {leaf}: h for leaf, h in in_racks.items() if leaf not in leaves}
    found = (*map(in_racks.get, leaves), *map(in_pods.get, pods))
    return set(filter(None, found))


def ring(hosts: Sequence[str], fabric: Fabric, stride: int) -> list[str]:
    pods: dict[frozenset[str], dict[str, list[str]]] = {}
    for host in hosts:
        leaf = fabric.leaf(host)
        pods.setdefault(fabric.above(host) - {leaf}, {}).setdefault(leaf, []).append(host)
    return [
        host
        for pod in _dealt(list(pods.values()), stride)
        for rack in _dealt(list(pod.values()), stride)
        for host in _dealt(rack, stride)
    ]


def _dealt(items: list[_T], stride: int) -> list[_T]:
    return [item for first in reversed(range(stride)) for item in items[first::stride]]
