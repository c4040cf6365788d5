"""Do a coordinator's memory, start and reads stay level through a year's worth of faults?

    python -m benchmarks.year [INCIDENTS]

Three real coordinators over TLS. The hosts are stand-ins that obey their orders at once, so an
incident takes a fraction of a second: a fatal record, its verdict and swap, the replica's return,
and the host's release. c0 lives through them all, and c2 is restarted at each sample.
"""

import asyncio
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import uvloop
from msgspec.structs import replace

from benchmarks.restart import client_of, restart_s, until_healthy_s
from firstfault.agent.shell.links import Links
from firstfault.config.cluster import Config
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.report import models
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.wire.messages import Duty, Heartbeat, Orders
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer

HOSTS, SPARES = [f"h{i}" for i in range(64)], [f"s{i}" for i in range(16)]
JOB = {"tp": 8, "pp": 4, "dp": 16, "hosts": HOSTS, "spares": SPARES, "elastic": True}
TIMING = {"step_s": 1.0, "collective_timeout_s": 60.0, "resync_s": 10.0}
XID = "NVRM: Xid (PCI:0000:3b:00): 79, pid=0, GPU has fallen off the bus."
BEAT_S, PATIENCE_S, SAMPLES = 0.25, 60.0, 10


class StandIn:
    def __init__(self, config: Config, name: str, job: Job) -> None:
        self.name, self._job, self._born_s = name, job, time.monotonic()
        self._coordinators = config.names
        self.orders: Orders | None = None
        self.duty: Duty | None = None
        network = Network(Peer("host", name), config.credentials)
        self._links = Links(config, network, self._hear, lambda *_: None)

    def beat(self) -> None:
        held, step = self.orders, 1 + int(time.monotonic() - self._born_s)
        duties = (replace(self.duty, step=step),) if self.duty else ()
        slot, begun, ledger = (held.slot, held.begun, held.ledger) if held else (0, 0, 0)
        self._links.send(
            self._coordinators, Heartbeat(1, slot, begun, 0, duties, True, ledger=ledger)
        )

    def _hear(self, coordinator: str, message: object) -> None:
        if not isinstance(message, Orders) or (self.orders and message.slot <= self.orders.slot):
            return
        if not (orders := message.after(self.orders)):
            return
        self.orders, view, before = orders, orders.view, self.duty
        self.duty = None
        if (place := view.places(self._job).get(self.name)) is not None:
            (replica,) = Topology(self._job).replicas_at(place)
            phase = "training" if view.trains(replica) else "ready"
            self.duty = Duty(replica, view.generation(replica), phase, view.number, 0, moving=True)
        if not (before and self.duty and before.phase == self.duty.phase == "training"):
            self.beat()


async def until(find: Callable[[], object]) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while not find():
            await asyncio.sleep(0.005)


def median_ms(read: Callable[[], object]) -> float:
    times_s = []
    for _ in range(9):
        began_s = time.monotonic()
        read()
        times_s.append(time.monotonic() - began_s)
    return 1000 * statistics.median(times_s)


def sample(cluster: LocalCluster, count: int, draw: random.Random) -> dict[str, float]:
    client, processes = client_of(cluster, "c0"), cluster.processes("c0")
    data = cluster.config.coordinator("c0").data
    files = [data / "ledger.log", *(data / "ledger").glob("*")]
    return {
        "incidents": count,
        "records": client.status().slot,
        "decide MiB": processes[0].memory_info().rss / 2**20,
        "API MiB": processes[-1].memory_info().rss / 2**20,
        "disk MiB": sum(path.stat().st_size for path in files) / 2**20,
        "restart s": restart_s(cluster, "c2"),
        "status ms": median_ms(client.status),
        "last 20 ms": median_ms(lambda: client.incidents(20)),
        "explain ms": median_ms(lambda: client.incident(draw.randint(1, count))),
        "bundle ms": median_ms(lambda: client.bundle(draw.randint(1, count))),
        "why ms": median_ms(lambda: client.why(draw.choice(HOSTS))),
        "history ms": median_ms(lambda: client.entries_in_words(100)),
        "report ms": median_ms(client.report),
    }


async def soak(cluster: LocalCluster, incidents: int) -> None:
    job = cluster.config.job_spec() or Job(hosts=())
    draw, client = random.Random(), client_of(cluster, "c0")
    hosts = [StandIn(cluster.config, name, job) for name in HOSTS + SPARES]

    async def beat() -> None:
        while True:
            for host in hosts:
                host.beat()
            await asyncio.sleep(BEAT_S)

    def is_whole(without: str = "") -> bool:
        """A fault may take two plans, if the spares that the last ones freed are not ready yet."""
        return all(
            (o := host.orders)
            and not (o.unproven or o.view.parked or without in o.view.places(job))
            for host in hosts
        )

    beating, roots = asyncio.create_task(beat()), []
    await until(is_whole)
    for number in range(1, incidents + 1):
        roots.append(root := draw.choice([host.name for host in hosts if host.duty]))
        # A released host that gets a line with no uptime again is diagnosed, with no incident.
        posted = models.Posted(str(number), root, (f"[{time.monotonic():.6f}] {XID}",))
        await asyncio.to_thread(client._post, "/v1/events", posted, models.Acknowledged)
        await until(partial(is_whole, without=root))
        await asyncio.to_thread(client.act, "release", hosts=(root,))
        if number % (incidents // SAMPLES) == 0:
            row = await asyncio.to_thread(sample, cluster, number, draw)
            if number == incidents // SAMPLES:
                print("".join(f"{name:>11}" for name in row))
            print("".join(f"{round(value, 2):>11g}" for value in row.values()), flush=True)
    beating.cancel()
    (restarted := client_of(cluster, "c2")).barrier()
    if [row.hosts for row in restarted.incidents()] != [(root,) for root in roots]:
        sys.exit("the verdicts are not those of the faults")


def main(incidents: int = 5000) -> None:
    tables = {"job": JOB, "timing": TIMING}
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), 3, 1, HOSTS + SPARES, tables) as cluster,
    ):
        cluster.start()
        until_healthy_s(cluster, "c0", 0.0)
        uvloop.run(soak(cluster, incidents))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
