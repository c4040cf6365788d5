"""Failures of coordinators, one episode at a time.

The promises allow a minority of damaged disks at once, so an episode that damages one ends only
when it is repaired. Other episodes may begin while the last one's victims are still catching up.
"""

import contextlib
import itertools
import random
import signal
import time
from collections.abc import Callable, Iterator

from audit import disks
from audit.cluster import name_of
from audit.world import World

Undo = Callable[[], None]
CUTS = ("isolate", "deaf", "mute", "split")
# Signals and cuts take a moment to land.
MARGIN_S = 0.3


class Episodes:
    """A dwindling takes long, so it has fixed turns, and no run is left without one."""

    def __init__(self, world: World) -> None:
        self._world, self._turns = world, itertools.count()

    def __call__(self, rng: random.Random) -> None:
        if next(self._turns) % 16 == 3 and not self._world.short:
            dwindle(self._world, rng)
        else:
            rng.choices((minority, outage, rolling, recover), (8, 2, 1, 1))[0](self._world, rng)


def minority_of(nodes: list[str]) -> int:
    return (len(nodes) - 1) // 2


def minority(world: World, rng: random.Random) -> None:
    nodes = world.cluster.coordinators
    # The first in the list proposes, so it is hit more often.
    victims = sorted(set(rng.choices([nodes[0], *nodes], k=minority_of(nodes))))
    hows = {
        node: rng.choice(("damage",) * 4 + ("intact",) * 2 + ("pause", *CUTS)) for node in victims
    }
    undos = [inject(world, node, how, rng) for node, how in hows.items()]
    time.sleep(rng.uniform(0.2, 2.5))
    for undo in undos:
        undo()
    for node, how in hows.items():
        if how in ("damage", "intact"):
            await_repair(world, node)


def outage(world: World, rng: random.Random) -> None:
    """Takes away the majority, up to everyone, with at most a minority of disks damaged."""
    nodes = world.cluster.coordinators
    victims = rng.sample(nodes, rng.randint(len(nodes) // 2 + 1, len(nodes)))
    kinds = ("intact", "pause", "isolate")
    hows = [
        rng.choice(("damage", *kinds) if n < minority_of(nodes) else kinds)
        for n in range(len(victims))
    ]
    undos = [inject(world, node, how, rng) for node, how in zip(victims, hows, strict=True)]
    _hold_outage(world, rng)
    for undo in rng.sample(undos, len(undos)):
        undo()
        time.sleep(rng.random() / 2)
    for node in nodes:
        await_repair(world, node)


def rolling(world: World, rng: random.Random) -> None:
    """A minority misses some events. Then each disk that has them is damaged, a minority at a
    time, as soon as the product says that the last are repaired."""
    nodes = rng.sample(world.cluster.coordinators, len(world.cluster.coordinators))
    few = minority_of(nodes)
    undos = [inject(world, node, "intact", rng) for node in nodes[:few]]
    time.sleep(rng.uniform(1, 2))
    for first in range(few, len(nodes), few):
        undos += [inject(world, node, "damage", rng) for node in nodes[first : first + few]]
        while undos:
            undos.pop()()
        for node in nodes:
            await_repair(world, node)


def recover(world: World, rng: random.Random) -> None:
    """All die with intact disks. A bare majority returns, waits, and is told to go on."""
    nodes = rng.sample(world.cluster.coordinators, len(world.cluster.coordinators))
    undos = [inject(world, node, "intact", rng) for node in nodes]
    majority = len(nodes) // 2 + 1
    for undo in undos[:majority]:
        undo()
    _hold_outage(world, rng)
    for node in nodes[:majority]:
        world.wait(f"{node} to answer", lambda node=node: world.api.get(node, "/v1/status"))
    # An attempt whose answer was lost may have worked, and the next is then refused.
    world.wait(
        "recover to take effect",
        lambda: world.api.act("recover", at=nodes) == 200 or world.api.get(nodes[0], "/healthz"),
    )
    time.sleep(rng.uniform(0.5, 2))
    for undo in undos[majority:]:
        undo()
    for node in nodes:
        await_repair(world, node)


def dwindle(world: World, rng: random.Random) -> None:
    """Coordinators die one by one, down to a bare majority, which then restarts in turn on old and
    empty disks. It must go on deciding, with no `recover`."""
    nodes = rng.sample(world.cluster.coordinators, len(world.cluster.coordinators))
    absent, left = nodes[: minority_of(nodes)], nodes[minority_of(nodes) :]
    for node in nodes:
        await_repair(world, node)
    with contextlib.ExitStack() as returns:  # Even a run that is stuck is then read back.
        for node in absent:
            time.sleep(rng.uniform(0, 3))
            returns.callback(inject(world, node, "intact", rng))
        from_s = time.time()
        world.wait(f"{left} to excuse one of {absent}", lambda: _excused(world, left, absent))
        excused_s = time.time()
        restarts_s = list(_restart_in_turn(world, left, rng))
        if world.cluster.shape.has_host_faults:
            _await_verdict(world)
        times = {"from_s": from_s, "excused_s": excused_s, "restarts_s": restarts_s}
        world.history.note("dwindled", absent=absent, **times)
    for node in absent:
        await_repair(world, node)


def _restart_in_turn(world: World, nodes: list[str], rng: random.Random) -> Iterator[float]:
    """Yields the time of each start. The next begins as soon as the product allows it."""
    for turn, node in enumerate(nodes):
        how = ("old", "empty")[turn] if turn < 2 else rng.choice(disks.DAMAGE)
        has_backup = how in disks.possible(world.cluster.disk(node))
        for each in (how,) if has_backup else ("intact", how):
            undo = inject(world, node, each, rng)
            _hold_outage(world, rng, most_s=2)
            undo()
            yield time.time()
            await_repair(world, node)
            world.api.act("resume")  # Changes nothing, but needs a decision.


def _excused(world: World, left: list[str], absent: list[str]) -> bool:
    names = [name_of(node) for node in absent]
    answers = (world.api.get(node, "/v1/status") for node in left)
    return all(answer and answer.json()["quorum"]["excused"] in names for answer in answers)


def _await_verdict(world: World) -> None:
    """Another thread breaks hosts all the while, until the run has had enough."""
    before = world.api.verdicts_read()
    world.wait("a verdict", lambda: world.api.verdicts_read() > before or world.enough())


def _hold_outage(world: World, rng: random.Random, most_s: float = 6) -> None:
    time.sleep(MARGIN_S)
    from_s = time.time()
    time.sleep(rng.uniform(2, 2.5 if world.short else most_s))
    world.history.note("outage", from_s=from_s)


def await_repair(world: World, node: str) -> None:
    world.wait(f"{node} to catch up", lambda: world.repaired(node))


def inject(world: World, node: str, how: str, rng: random.Random) -> Undo:
    cluster = world.cluster
    if how == "damage":
        how = rng.choice(disks.possible(cluster.disk(node)))
    if how in CUTS and cluster.shape.changes:  # It has no proxy.
        how = "pause"
    if how in CUTS:
        world.failure(f"coordinator cut, {how}", node)
        ways = _ways(world, node, how)
        cluster.network.cuts |= ways
        return lambda: cluster.network.cuts.difference_update(ways)
    if how == "pause":
        world.failure("coordinator paused", node)
        cluster.send(node, signal.SIGSTOP)
        return lambda: cluster.send(node, signal.SIGCONT)
    world.failure(f"coordinator killed, disk {how}", node)
    cluster.kill(node)
    disks.damage(cluster.disk(node), how, rng)
    trimmed = min(disks.volumes(cluster.disk(n)) for n in cluster.coordinators if n != node)
    if how in ("old", "empty") and disks.volumes(cluster.disk(node)) < trimmed:
        world.history.note("behind a trim", node=node, disk=how)
    return lambda: cluster.start(node)


def _ways(world: World, node: str, how: str) -> set[tuple[str, str]]:
    """`split` leaves its hosts in touch. `deaf` and `mute` are one-way."""
    others = world.cluster.coordinators + ([] if how == "split" else world.cluster.hosts)
    inward = {(other, node) for other in others if how != "mute"}
    return inward | {(node, other) for other in others if how != "deaf"}
