"""Runs the job, its faults and the clients here, against coordinators on other machines.

    python -m audit.remote OUT SITE.toml --seconds 540 --api c0=mgmt1:7401 ... --final c0 ...

Something else starts those coordinators, with no job, and breaks, moves and retires them meanwhile.
SITE.toml has the `credentials` and `[[coordinator]]` tables that the agents start from, and keep.
`--api` lists every address that a coordinator will ever have, each under a name of its own.
`--final` names the members at the end, which are read back. `python -m audit --judge` checks it.
"""

import argparse
import random
import ssl
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import httpx

from audit import break_hosts, clients, history, readback, run
from audit.api import TIMEOUT_S, Api
from audit.shapes import Shape
from audit.world import World

SHAPE = Shape("remote", coordinators=0, pp=2, dp=3, spares=3, sit_out=True)


class Reader:
    """Follows one coordinator's ledger, and now and then reads again from any earlier slot."""

    def __init__(self, world: World, node: str) -> None:
        self._api, self._node, self._slot = world.api, node, 0

    def __call__(self, rng: random.Random) -> None:
        api, node = self._api, self._node
        api.read_status(node)
        self._slot = api.read_ledger(node, max(0, self._slot - 3)) or self._slot
        if rng.random() < 0.02:
            api.read_ledger(node, rng.randint(0, self._slot))
        if rng.random() < 0.1 and (numbers := api.read_costs(node)):
            api.read_incident(node, rng.choice(numbers))
        time.sleep(0.3)


def restart_an_agent(world: World, rng: random.Random) -> None:
    """It comes back with the first list of coordinators."""
    time.sleep(rng.uniform(5, 15))
    if world.agent_locks[host := rng.choice(world.cluster.hosts)].acquire(blocking=False):
        world.failure("agent killed", host)
        world.cluster.kill(host)
        world.cluster.start(host)
        world.agent_locks[host].release()


def connect(folder: Path, site: Path, apis: list[str]) -> World:
    folder.mkdir(parents=True)
    world = World(SHAPE, folder, failures=0, short=False)
    for host in world.cluster.hosts:
        path = folder / host / "firstfault.toml"
        path.write_text(f"{site.read_text()}\n{path.read_text()}")
    credentials = Path(tomllib.loads(site.read_text())["credentials"])
    token = (credentials / "tokens" / "operator.token").read_text().strip()
    http = httpx.Client(
        timeout=TIMEOUT_S,
        trust_env=False,
        verify=ssl.create_default_context(cafile=credentials / "ca.pem"),
        headers={"Authorization": f"Bearer {token}"},
    )
    urls = {name: f"https://{at}" for name, _, at in (each.partition("=") for each in apis)}
    world.api = Api(urls, world.history, http)
    return world


def drive(world: World, seconds: float, seed: int) -> None:
    for host in world.cluster.hosts:
        world.cluster.start(host)
    tables = SHAPE.tables()
    world.api.act("start", job=tables.pop("job") | tables)
    world.wait("the job to begin", world.job_is_whole)
    world.wait("the spares", lambda: run._spares_ready(world))
    print("The job trains", flush=True)
    load: dict[str, run.Round] = {node: Reader(world, node) for node in world.api.nodes}
    load |= {f"poster{n}": partial(clients.post, world) for n in range(4)}
    load |= {f"lengthen{n}": partial(clients.lengthen, world) for n in range(2)}
    load["storm"] = clients.Storm(world)
    faults = {"hosts": break_hosts.Episodes(world), "agents": partial(restart_an_agent, world)}
    with run._repeating(world, load, seed), run._repeating(world, faults, seed):
        world.stuck.wait(seconds)


def read_back(world: World) -> None:
    notes = history.load(world.cluster.folder / "history.jsonl")
    acknowledged = [note for note in history.of(notes, "post") if note["status"] == 200]
    posted = {event for note in acknowledged for event in note["answer"]["events"]}
    storm_lines = sum(note["count"] for note in history.of(notes, "storm"))
    read = partial(readback.read_events, world, posted=posted, storm_lines=storm_lines)
    with ThreadPoolExecutor() as pool:
        list(pool.map(read, world.api.nodes))
        world.wait("every ledger, at rest", world.api.read_final_ledgers)
        numbers = {n for node in world.api.nodes for n in world.api.read_costs(node, final=True)}
        list(pool.map(partial(readback._replay, world), numbers))
    world.ranks.poll()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m audit.remote", description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("site", type=Path)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--api", nargs="+", required=True, metavar="NAME=HOST:PORT")
    parser.add_argument("--final", nargs="+", required=True, metavar="NAME")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    world = connect(options.out.resolve() / SHAPE.name, options.site, options.api)
    watching = run._repeating(world, {"ranks": lambda _: run._watch(world)}, options.seed)
    try:
        with watching, run._noting_errors(world):
            drive(world, options.seconds, options.seed)
            for node in set(world.api.nodes) - set(options.final):
                world.history.note("departed", node=node)
            world.api.nodes = options.final
            with run._noting_errors(world):
                run._finish(world)
            read_back(world)
    finally:
        world.stuck.set()
        world.cluster.close()
        world.history.close()


if __name__ == "__main__":
    main()
