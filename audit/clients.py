"""The load. Each client is one round of work, which its thread repeats."""

import itertools
import random
import time
import uuid

from audit.world import World

# Alarming, and documented as not fatal.
HARMLESS = "NVRM: Xid (PCI:0000:18:00): 45, pid=1, name=python3, Ch 00000008"
QUIET_LINES = 40
BURST_LINES = 4000
LONG_SLOTS = 2000  # Past this, the start of the ledger is read again less often.


class Reader:
    """Reads one coordinator's status, ledger and incidents."""

    def __init__(self, world: World, node: str) -> None:
        self._api, self._node, self._slot = world.api, node, 0

    def __call__(self, rng: random.Random) -> None:
        self._api.read_status(self._node)
        since = max(0, self._slot - 3)
        if rng.random() < 0.1 / (1 + self._slot // LONG_SLOTS):
            since = rng.choice((0, rng.randint(0, since)))
        self._slot = max(self._slot, self._api.read_ledger(self._node, since) or 0)
        if rng.random() < 0.2 and (numbers := self._api.read_costs(self._node)):
            self._api.read_incident(self._node, rng.choice([numbers[-1], rng.choice(numbers)]))


class Readers:
    """Reads from one coordinator for each thread, however the list changes."""

    def __init__(self, world: World) -> None:
        self._world, self._readers = world, {}

    def __call__(self, place: int, rng: random.Random) -> None:
        for node in self._world.api.nodes[place : place + 1]:
            self._readers.setdefault(node, Reader(self._world, node))(rng)
        time.sleep(0.15)


class Storm:
    """Numbered error lines in hosts' kernel logs, with a burst at each host fault."""

    def __init__(self, world: World) -> None:
        self._world, self._numbers = world, itertools.count()

    def __call__(self, rng: random.Random) -> None:
        world = self._world
        count = BURST_LINES if world.burst.wait(0.2) else QUIET_LINES
        world.burst.clear()
        for host in rng.sample(world.cluster.hosts, 2):
            numbers = list(itertools.islice(self._numbers, count // 2))
            world.cluster.log(host, [f"{HARMLESS} audit-storm {n}" for n in numbers])
            world.history.note("storm", host=host, first=numbers[0], count=len(numbers))


def post(world: World, rng: random.Random) -> None:
    """Posts lines, and often sends the same post again elsewhere."""
    post_id, host = uuid.uuid4().hex, rng.choice(world.cluster.hosts)
    lines = [f"{HARMLESS} audit-post {post_id} {n}" for n in range(rng.randint(1, 8))]
    for _ in range(rng.choice((1, 1, 2))):
        world.api.post_lines(rng.choice(world.api.nodes), post_id, host, lines)
    time.sleep(0.1)


def lengthen(world: World, rng: random.Random) -> None:
    """Fills volumes, so that the coordinators trim their ledgers and take snapshots."""
    node = rng.choice(world.api.nodes)
    for _ in range(100):
        status = world.api.act_once(node, "resume", uuid.uuid4().hex)
        time.sleep(0.02)
        if status != 200:
            return


def operate(world: World, rng: random.Random) -> None:
    """Keeps slots contended, mostly with requests that leave the job alone."""
    if rng.random() < 0.1:
        world.api.act("pause")
        time.sleep(rng.random())
        world.api.act("resume")
    else:
        world.api.act("spares", hosts=[f"absent{uuid.uuid4().hex[:8]}"])
    time.sleep(0.5)
