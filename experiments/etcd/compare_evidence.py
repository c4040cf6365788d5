"""The same sealed batches, written to a majority of coordinators or through etcd as one log.

    python -m experiments.etcd.compare_evidence throughput|pause

Batches are sealed beforehand, so the drivers pay only for sending. Each host has connections of
its own: TLS to every coordinator's gateway, or plain gRPC to one etcd member and a fallback.
"""

import asyncio
import gc
import multiprocessing
import random
import statistics
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import cache, partial
from itertools import cycle, pairwise
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import psutil
import uvloop

from experiments.etcd.clusters import Etcd, TunedEtcd, etcd_is_missing
from experiments.etcd.ledgers import etcd_client, plainly
from firstfault.agent.core.contract import Acknowledged, Effect
from firstfault.agent.core.outbox import MAX_BACKOFF, MAX_IN_FLIGHT, Outbox
from firstfault.agent.core.recorder import BULK_RESEND_S
from firstfault.config.cluster import load_config
from firstfault.coordinator.process import allow_many_files
from firstfault.effects import Broadcast
from firstfault.evidence.batch import Batch, seal
from firstfault.evidence.events import Event
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.sim.bench.traffic import Traffic
from firstfault.sim.sample import storm_lines
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer

MEMBERS, GATEWAYS = 5, 4
BATCH_S = 0.09
KILL_AT_S = 1.5
RECONNECT_S = 0.01

_config = cache(load_config)


class MajorityWriter:
    """The agent's own outbox, on the agent's own links."""

    def __init__(self, config_path: Path, host: str) -> None:
        config = _config(config_path)
        network = Network(Peer("host", host), config.credentials)
        self._effects: list[Effect] = []
        self._outbox = Outbox(config.names, BULK_RESEND_S, 1 << 62, self._effects)
        self._unacked: dict[int, asyncio.Future[None]] = {}
        self._links = {
            c.name: network.link(
                c.bulk_address(host),
                Peer("coordinator", c.name),
                Ack,
                partial(self._on_ack, c.name),
            )
            for c in config.coordinators
        }

    async def connect(self) -> None:
        while not all(link.connected for link in self._links.values()):
            await asyncio.sleep(0.001)

    async def write(self, batch: Batch) -> None:
        acked = self._unacked[batch.first] = asyncio.get_running_loop().create_future()
        self._outbox.submit(batch, time.monotonic())
        self._flush()
        await acked

    def resend(self) -> None:
        self._outbox.tick(time.monotonic())
        self._flush()

    def _on_ack(self, coordinator: str, ack: Ack) -> None:
        self._outbox.on_ack(coordinator, ack, time.monotonic())
        self._flush()

    def _flush(self) -> None:
        for effect in self._effects:
            if isinstance(effect, Acknowledged):
                self._unacked.pop(effect.batch.first).set_result(None)
            else:
                data = frame(effect.message)
                for name in effect.to if isinstance(effect, Broadcast) else (effect.to,):
                    self._links[name].send(data)
        self._effects.clear()


class EtcdWriter:
    """One put for each batch, with the agent's window. A late put goes to another member."""

    def __init__(self, ports: list[int], patience_s: float, host: str) -> None:
        self._clients = [etcd_client(port) for port in random.Random(host).sample(ports, 2)]
        self._patience_s, self._window = patience_s, asyncio.Semaphore(MAX_IN_FLIGHT)

    async def connect(self) -> None:
        for client in self._clients:
            await client.get(b"warm")

    async def write(self, batch: Batch) -> None:
        key, value = f"log/{batch.host}/{batch.first}".encode(), msgspec.msgpack.encode(batch)
        async with self._window:
            for tries, client in enumerate(cycle(self._clients)):
                # Without the doubling, resends after an election swamp etcd for minutes.
                patience_s = self._patience_s * min(2 ** (tries // 2), MAX_BACKOFF)
                try:
                    await asyncio.wait_for(plainly(client.put(key, value)), patience_s)
                    return
                except ConnectionError:
                    await asyncio.sleep(RECONNECT_S)
                except TimeoutError:
                    pass

    def resend(self) -> None:
        pass


def sealed(traffic: Traffic, host: str) -> list[tuple[float, Batch]]:
    """When each of a host's batches is due."""
    draw, sent, batches = random.Random(host), 0, []
    due_s = draw.uniform(0, BATCH_S)
    while (due_s := due_s + BATCH_S) < traffic.steady_s:
        if (many := int(traffic.offered(due_s) * traffic.shares[host]) - sent) > 0:
            ns = int(due_s * 1e9)
            events = [
                Event(host, 1, "bulk", seq, seq, ns + seq, ns, 0, 1, *line, seq & 7)
                for seq, line in enumerate(draw.choices(traffic.lines, k=many), sent + 1)
            ]
            batches.append((due_s, seal(events)))
            sent += many
    return batches


async def _drive(
    writer_for: Callable, traffic: Traffic, hosts: tuple[str, ...], paced: bool, pipe: Connection
) -> None:
    writers = {}
    for host in hosts:
        writers[host] = writer_for(host)
        await writers[host].connect()
    due = sorted((each for host in hosts for each in sealed(traffic, host)), key=lambda d: d[0])
    gc.disable()
    pipe.send(None)
    start_s = await asyncio.to_thread(pipe.recv)
    acks: list[tuple[float, float, int]] = []  # when, how long after it was due, how many events
    window = asyncio.Semaphore(len(due) if paced else MAX_IN_FLIGHT * len(hosts))

    async def write(due_s: float, batch: Batch) -> None:
        await writers[batch.host].write(batch)
        window.release()
        at_s = time.monotonic() - start_s
        acks.append((at_s, at_s - due_s, batch.count))

    async def resend() -> None:
        while True:
            await asyncio.sleep(BULK_RESEND_S)
            for writer in writers.values():
                writer.resend()

    resending = asyncio.create_task(resend())
    async with asyncio.TaskGroup() as writes:
        for due_s, batch in due:
            if (early_s := start_s + due_s * paced - time.monotonic()) > 0:
                await asyncio.sleep(early_s)
            await window.acquire()
            writes.create_task(write(due_s, batch))
    resending.cancel()
    pipe.send(acks)
    await asyncio.Event().wait()


def drive(*args: object) -> None:
    uvloop.run(_drive(*args))


@dataclass
class Target:
    writer_for: Callable
    servers: list[psutil.Process]
    kill_one: Callable[[], None]


@asynccontextmanager
async def started(kind: type | None, traffic: Traffic, patience_s: float) -> AsyncIterator[Target]:
    with tempfile.TemporaryDirectory() as folder:
        if kind is not None:
            async with kind(Path(folder), MEMBERS) as etcd:
                leader = (await etcd.line_up())[0]
                writer_for = partial(EtcdWriter, list(etcd.client_ports.values()), patience_s)
                servers = [psutil.Process(process.pid) for process in etcd.processes.values()]
                yield Target(writer_for, servers, partial(etcd.kill, leader))
            return
        with LocalCluster(Path(folder), MEMBERS, GATEWAYS, traffic.job.hosts) as ours:
            ours.start()
            while not all(
                "caught up" in (Path(folder) / f"{n}.log").read_text() for n in ours.config.names
            ):
                await asyncio.sleep(0.1)
            servers = [process for name in ours.config.names for process in ours.processes(name)]
            yield Target(partial(MajorityWriter, ours.path), servers, partial(ours.kill, "c0"))


def cpu_s(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes if process.is_running())


async def run(
    kind: type | None, traffic: Traffic, drivers: int, kill: bool
) -> tuple[list, float, float]:
    """With `kill`, the load is paced and the leading member dies. Without, it is flat out."""
    context = multiprocessing.get_context("spawn")  # gRPC does not survive a fork
    async with started(kind, traffic, patience_s=0.1 if kill else 10.0) as target:
        pipes, children = [], []
        try:
            for index in range(drivers):
                ours, theirs = context.Pipe()
                args = (target.writer_for, traffic, traffic.job.hosts[index::drivers], kill, theirs)
                children.append(context.Process(target=drive, args=args))
                children[-1].start()
                theirs.close()
                pipes.append(ours)
            for pipe in pipes:
                pipe.recv()
            clients = [psutil.Process(child.pid) for child in children]
            before_s, start_s = (cpu_s(target.servers), cpu_s(clients)), time.monotonic() + 0.2
            for pipe in pipes:
                pipe.send(start_s)
            if kill:
                await asyncio.sleep(start_s + KILL_AT_S - time.monotonic())
                target.kill_one()
            acks = sorted(ack for pipe in pipes for ack in pipe.recv())
            return acks, cpu_s(target.servers) - before_s[0], cpu_s(clients) - before_s[1]
        finally:
            for child in children:
                child.kill()
                child.join()


async def throughput(kinds: dict[str, type | None]) -> None:
    traffic = Traffic(1, 3072, 0, 1e6, 5.0, storm_lines(1))
    for title, kind in kinds.items():
        acks, servers_s, drivers_s = await run(kind, traffic, drivers=12, kill=False)
        events, took_s = sum(ack[2] for ack in acks), acks[-1][0]
        print(
            f"{title}: {events:,} events in {len(acks):,} batches, {took_s:.1f} s,"
            f" {events / took_s:,.0f} events/s; CPU {servers_s:.0f} s in servers,"
            f" {drivers_s:.0f} s in drivers",
            flush=True,
        )


async def pause(kinds: dict[str, type | None], trials: int = 5) -> None:
    traffic = Traffic(1, 256, 0, 40_000, 4.0, storm_lines(1))
    for title, kind in kinds.items():
        gaps_ms, slowest_ms = [], []
        for _ in range(trials):
            acks, _, _ = await run(kind, traffic, drivers=4, kill=True)
            gaps_ms.append(1000 * max(b[0] - a[0] for a, b in pairwise(acks) if b[0] > KILL_AT_S))
            slowest_ms.append(1000 * max(ack[1] for ack in acks if ack[0] > KILL_AT_S))
        print(
            f"{title}, {trials} runs of {len(acks):,} batches: no ack at all for a median"
            f" {statistics.median(gaps_ms):.0f} ms, at worst {max(gaps_ms):.0f}; slowest batch"
            f" {statistics.median(slowest_ms):.0f} ms, at worst {max(slowest_ms):.0f}",
            flush=True,
        )


if __name__ == "__main__":
    if problem := etcd_is_missing():
        sys.exit(problem)
    allow_many_files()
    both = {"majority writes": None, "etcd": Etcd}
    is_pause = sys.argv[1] == "pause"
    uvloop.run(pause(both | {"tuned etcd": TunedEtcd}) if is_pause else throughput(both))
