"""One run on one cluster: start it, load and break it, let it settle, and read it back.

The seed fixes each thread's choices, but not how the threads interleave.
"""

import contextlib
import random
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from audit import (
    backups,
    break_coordinators,
    break_hosts,
    change_coordinators,
    clients,
    history,
    planned,
    readback,
)
from audit.shapes import Shape
from audit.world import Stuck, World

Round = Callable[[random.Random], None]
MOST_PROCESSES = 6  # of coordinators at once, with those that are joining or have left


def run(shape: Shape, folder: Path, failures: int, seed: int, short: bool) -> None:
    """Must have its process to itself, because it ends all of that process's children."""
    folder.mkdir(parents=True)
    world = World(shape, folder, failures, short)
    try:
        with _repeating(world, {"ranks": lambda _: _watch(world)}, seed), _noting_errors(world):
            _drive(world, seed)
    finally:
        world.stuck.set()
        world.cluster.close()
        world.api.close()
        world.history.close()


def _drive(world: World, seed: int) -> None:
    cluster = world.cluster
    for name in cluster.coordinators + cluster.hosts:
        cluster.start(name)
    world.wait("the job to begin", world.job_is_whole)
    # A first agent skips what its kernel log already holds, so the storm waits for every one.
    world.wait("the spares", lambda: _spares_ready(world))
    shape, readers = cluster.shape, clients.Readers(world)
    places = MOST_PROCESSES if shape.changes else shape.coordinators
    load: dict[str, Round] = {f"c{n}": partial(readers, n) for n in range(places)}
    load |= {f"poster{n}": partial(clients.post, world) for n in range(3)}
    load |= {"operator": partial(clients.operate, world), "storm": clients.Storm(world)}
    faults: dict[str, Round] = {
        "faults0": break_coordinators.Episodes(world),
        "faults1": break_hosts.Episodes(world),
        "faults2": partial(break_hosts.disturb, world),
    }
    if shape.changes:
        load |= {f"lengthen{n}": partial(clients.lengthen, world) for n in range(3)}
        faults["faults0"] = change_coordinators.Episodes(world)
    if shape.is_planned:
        load["backups"] = partial(backups.back_up, world)
        faults["faults1"] = planned.Episodes(world)
    if not shape.has_host_faults:
        del faults["faults1"]
    with _repeating(world, load, seed), _repeating(world, faults, seed):
        while not world.enough():
            time.sleep(0.1)
    with _noting_errors(world):
        _finish(world)
    _read_back(world)


def _finish(world: World) -> None:
    world.api.nodes = world.cluster.coordinators or world.api.nodes
    if not world.stuck.is_set():
        world.api.act("resume")
        world.wait("the job to be whole at the end", world.job_is_whole)
        world.history.note("stopping")
        world.api.act("stop")
        world.wait("every rank to end", lambda: not world.ranks.live())
        world.history.note("finished")


def _read_back(world: World) -> None:
    notes = history.load(world.cluster.folder / "history.jsonl")
    acknowledged = [note for note in history.of(notes, "post") if note["status"] == 200]
    posted = {event for note in acknowledged for event in note["answer"]["events"]}
    storm_lines = sum(note["count"] for note in history.of(notes, "storm"))
    read = partial(readback.read_events, world, posted=posted, storm_lines=storm_lines)
    with ThreadPoolExecutor() as pool:
        list(pool.map(read, world.api.nodes))
    readback.read_decisions(world)
    world.ranks.poll()


def _spares_ready(world: World) -> bool:
    status = world.api.current("/v1/status")
    shape = world.cluster.shape
    return bool(status) and len(status["ready_spares"]) == shape.spares - shape.standby * shape.pp


def _watch(world: World) -> None:
    world.ranks.poll()
    for name, code in world.cluster.exited().items():
        world.history.note("trouble", text=f"{name} exited by itself, with status {code}")
        world.cluster.kill(name)
        world.cluster.start(name)
    time.sleep(0.3)


@contextlib.contextmanager
def _noting_errors(world: World) -> Iterator[None]:
    try:
        yield
    except Stuck as error:
        statuses = [world.api.get(node, "/v1/status") for node in world.api.nodes]
        world.history.note("stuck", text=str(error), statuses=[s and s.json() for s in statuses])
        world.stuck.set()
    except Exception:
        world.history.note("trouble", text=traceback.format_exc())
        world.stuck.set()


@contextlib.contextmanager
def _repeating(world: World, rounds: dict[str, Round], seed: int) -> Iterator[None]:
    """Repeats each round in a thread. Leaving the block lets the rounds in progress finish."""
    stop = threading.Event()

    def repeat(name: str) -> None:
        rng = random.Random(f"{seed} {world.cluster.shape.name} {name}")
        with _noting_errors(world):
            rounds[name](rng)
            while not stop.is_set():
                rounds[name](rng)

    threads = [threading.Thread(target=repeat, args=(name,), daemon=True) for name in rounds]
    for thread in threads:
        thread.start()
    yield
    stop.set()
    for thread in threads:
        thread.join()
