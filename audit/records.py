"""Fatal records, evictions and removals that stop no rank, but keep a host from any new place."""

import random
import time
import uuid
from typing import Any

from audit.world import World

FATAL = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus."
OF_ANOTHER_GPU = FATAL.replace("3b:00", "9d:00")


def note_a_holder(world: World, rng: random.Random) -> None:
    """No rank has said that this GPU is its own, so the job must train on."""
    host = rng.choice(world.ranks.live()).host
    world.barred.add(host)
    world.idle_fault("fatal record of another GPU", host)
    world.cluster.log(host, [OF_ANOTHER_GPU])

    def is_noted() -> bool:
        rows = world.api.current("/v1/hosts") or []
        return any(e["kind"] == "noted" for r in rows if r["host"] == host for e in r["against"])

    world.wait(f"the record of {host} to be noted", is_noted)
    world.wait(f"the job to train on with {host}", world.job_is_whole)


def bar_a_spare(world: World, rng: random.Random) -> None:
    def hosts(key: str) -> list[Any]:
        return (world.api.current("/v1/status") or {}).get(key, [])

    ready: list[str] = []
    world.wait("a ready spare", lambda: ready.extend(hosts("ready_spares")) or ready)
    host, how = rng.choice(ready), rng.choice(("logged", "posted", "evicted"))
    world.barred.add(host)
    if how == "evicted":
        world.api.act("evict", hosts=[host], reason="audit")
    else:
        world.idle_fault(f"fatal record on a spare, {how}", host)
        if how == "logged":
            log_fatal(world, host)
        else:
            post_fatal(world, rng, host)
    world.wait(f"{host} to be set aside", lambda: host in [row["host"] for row in hosts("aside")])
    world.history.note("barred", host=host)


def remove_a_spare(world: World, rng: random.Random) -> None:
    """Its agent runs on, and is restarted like any other."""
    ready = (world.api.current("/v1/status") or {}).get("ready_spares", [])
    if hosts := [host for host in ready if host not in world.barred]:
        world.removed.add(host := rng.choice(hosts))
        world.api.act("remove-spares", hosts=[host])


def repeat_a_released_line(world: World, rng: random.Random) -> None:
    """A monitor sends an idle host's undated line again. It may be a second fault, or none."""
    ready = (world.api.current("/v1/status") or {}).get("ready_spares", [])
    if hosts := sorted(world.had_fatal.intersection(ready)):
        world.history.note("repeat", host=hosts[0])
        _post(world, rng, hosts[0], FATAL)


def log_fatal(world: World, host: str) -> None:
    world.had_fatal.add(host)
    world.cluster.log(host, [FATAL])


def post_fatal(world: World, rng: random.Random, host: str) -> None:
    """A host's later faults have an uptime, since only that tells them from a repeat."""
    uptime = f"[{time.monotonic():12.6f}] " * (host in world.had_fatal)
    world.had_fatal.add(host)
    _post(world, rng, host, uptime + FATAL)


def _post(world: World, rng: random.Random, host: str, line: str) -> None:
    post_id, api = uuid.uuid4().hex, world.api
    world.wait(
        "a fatal record to be acknowledged",
        lambda: api.post_lines(rng.choice(api.nodes), post_id, host, [line]) == 200,
    )
