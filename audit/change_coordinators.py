"""Coordinators are added, moved and retired, while others fail.

A change is asked for as soon as the one before is recorded, so the product alone decides when it
is safe. The audit keeps to the promise: it damages only a minority of the list in force, and counts
a newcomer's empty disk as damaged. Clients go on asking a process that has left the list.
"""

import contextlib
import itertools
import random
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from audit import break_coordinators, disks
from audit.break_coordinators import await_repair, inject, minority_of
from audit.cluster import name_of
from audit.world import World


class Episodes:
    """Three grow to five and shrink again, with moves, and with other failures in between."""

    def __init__(self, world: World) -> None:
        self._world, self._others = world, break_coordinators.Episodes(world)
        self._turns = itertools.cycle((fall_behind, move, add, move, add, move, shrink, move_all))
        self._added = (f"c{n}" for n in itertools.count(world.cluster.shape.coordinators))

    def __call__(self, rng: random.Random) -> None:
        world, change = self._world, next(self._turns)
        for node in world.cluster.coordinators:
            await_repair(world, node)
        if change is add:
            add(world, rng, next(self._added))
        else:
            change(world, rng)
        for node in world.cluster.coordinators:
            await_repair(world, node)
        world.cluster.copy_file()
        self._others(rng)
        # Those that left have run on through all of that, on their old files.
        for node in set(world.api.nodes) - set(world.cluster.coordinators):
            world.api.nodes = [each for each in world.api.nodes if each != node]
            world.cluster.kill(node)
            world.history.note("departed", node=node)


def add(world: World, rng: random.Random, name: str) -> None:
    new = _start(world, name)
    with _meanwhile(world, rng, [*world.cluster.coordinators, new], may_damage=False):
        _change(world, "add", new)


def move(world: World, rng: random.Random) -> None:
    """The old process runs on, or is away for the change and then comes back."""
    nodes = world.cluster.coordinators
    old, how = rng.choice(nodes), rng.choice(("runs on", "intact", "pause"))
    undo = inject(world, old, how, rng) if how != "runs on" else lambda: None
    new = _start(world, name_of(old))
    # With a majority down together, the change would rightly wait for the old one to be back.
    has_room = minority_of(nodes) > 1
    others = [node for node in nodes if node != old and (has_room or how == "runs on")]
    with _meanwhile(world, rng, [*others, new], may_damage=has_room):
        _change(world, "move", new)
    undo()


def move_all(world: World, rng: random.Random) -> None:
    """No disk that holds what was acknowledged so far is left."""
    olds = rng.sample(world.cluster.coordinators, len(world.cluster.coordinators))
    news = [_start(world, name_of(old)) for old in olds]
    undos = []
    for old, new in zip(olds, news, strict=True):
        _change(world, "move", new)
        undos.append(inject(world, old, "intact", rng))
    for node in news:
        await_repair(world, node)
    for undo in undos:
        undo()


def shrink(world: World, rng: random.Random) -> None:
    """Two of five miss some events. Two of the three that have them are retired at once, and the
    third then loses its disk."""
    *absent, last, first, second = rng.sample(world.cluster.coordinators, 5)
    undos = [inject(world, node, "intact", rng) for node in absent]
    time.sleep(rng.uniform(2, 4))
    for undo in undos:
        undo()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: _change(world, "retire", node), (first, second)))
    undos = [inject(world, node, "intact", rng) for node in (first, second)]
    inject(world, last, "empty", rng)()
    await_repair(world, last)
    for undo in undos:
        undo()


def fall_behind(world: World, rng: random.Random) -> None:
    """A disk goes back to before a trim, and the next is emptied as soon as that is repaired."""
    old, empty = rng.sample(world.cluster.coordinators, 2)
    inject(world, old, "intact", rng)()
    folders = [world.cluster.disk(node) for node in world.cluster.coordinators]
    before = max(map(disks.volumes, folders))
    world.wait("a trim", lambda: min(map(disks.volumes, folders)) > before)
    for node, how in ((old, "old"), (empty, "empty")):
        inject(world, node, how, rng)()
        await_repair(world, node)


def _start(world: World, name: str) -> str:
    node = world.cluster.install(name)
    world.cluster.start(node)
    world.api.add(node, world.cluster.url(node))
    world.wait(f"{node} to answer", lambda: world.api.get(node, "/v1/status"))
    return node


def _change(world: World, verb: str, node: str) -> None:
    """Asks any process under one id, through refusals too, until it is recorded."""
    fields = {"verb": verb, "name": name_of(node), "request_id": uuid.uuid4().hex}
    location = None if verb == "retire" else world.cluster.location(node)
    world.wait(f"the {verb} of {node}", lambda: world.api.change(location=location, **fields))
    world.api.change(location=location, **fields)
    world.cluster.enlist(node, is_member=verb != "retire")


@contextlib.contextmanager
def _meanwhile(
    world: World, rng: random.Random, nodes: list[str], may_damage: bool
) -> Iterator[None]:
    """One of these fails, just before the change or just after it."""
    how = rng.choice(("intact", "pause", "damage" if may_damage else "intact"))
    node, after_s, for_s = rng.choice(nodes), rng.uniform(0, 0.6), rng.uniform(0.2, 2.5)

    def fail() -> None:
        time.sleep(after_s)
        undo = inject(world, node, how, rng)
        time.sleep(for_s)
        undo()

    with ThreadPoolExecutor() as pool:
        failing = pool.submit(fail)
        time.sleep(0.2)
        yield
        failing.result()
