"""What a calm job costs one real coordinator, and how soon it acknowledges when every rank raises.

    python -m benchmarks.coordinator_cost FOLDER --hosts 16384

The hosts are `light_hosts`, over TLS, with the agent's own outboxes. Each logs its ranks' metrics
once a step. Then each tells of its ranks' deaths in so many `--batches`, all in one second.
"""

import argparse
import asyncio
import gc
import time
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks import crowded_cluster
from benchmarks.crowded_cluster import CONNECTING_HOSTS, SLOT_S, TOLD, Watch, site_of
from benchmarks.light_hosts import RANKS, STEP_S, Crowd
from firstfault import records, tasks
from firstfault.agent.core.contract import Acknowledged
from firstfault.agent.core.outbox import Outbox
from firstfault.agent.core.pace import Pace
from firstfault.agent.core.recorder import URGENT_RESEND_S
from firstfault.config.cluster import Config
from firstfault.coordinator.process import allow_many_files
from firstfault.evidence.batch import Batch, seal, unseal
from firstfault.evidence.events import Event, Fault
from firstfault.job.spec import Job
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack, Ask, Orders
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer

RAISE_S, PATIENCE_S = 1.0, 60.0
ERROR = "RuntimeError: The size of tensor a (4096) must match the size of tensor b (4095)"


class Driver:
    def __init__(self, job: Job, names: tuple[str, ...]) -> None:
        self.crowd, self.names = Crowd(job, names, time.monotonic(), time.time_ns()), names
        self.links, self.effects = {}, []
        self.outboxes = {n: Outbox(("c0",), URGENT_RESEND_S, 8 << 20, self.effects) for n in names}
        pace = Pace("")
        pace.set_job(job)
        for outbox in self.outboxes.values():
            outbox.crowd_s = pace.gap_s
        self.due: deque[tuple[float, Batch]] = deque()
        self.sent_at_s, self.waits_s, self.logged = {}, [], 0

    async def connect(self, config: Config) -> None:
        to = config.coordinator("c0")
        for number, name in enumerate(self.names):
            network, hear = (
                Network(Peer("host", name), config.credentials),
                partial(self.hear, name),
            )
            self.links[name] = links = [
                network.link(address, Peer("coordinator", "c0"), TOLD, hear)
                for address in (to.urgent_address(name), to.bulk_address(name))
            ]
            while number % CONNECTING_HOSTS == 0 and not all(each.connected for each in links):
                await asyncio.sleep(0.002)
        self.born_s = time.monotonic()

    def hear(self, name: str, message: object) -> None:
        if isinstance(message, Orders | Ask):
            self.crowd.hear(name, message, time.monotonic())
        elif isinstance(message, Ack) and message.lane == "urgent":
            self.outboxes[name].on_ack("c0", message, time.monotonic())
            self.carry_out()

    def carry_out(self) -> None:
        for effect in self.effects:
            if not isinstance(effect, Acknowledged):
                self.links[effect.message.host][0].send(frame(effect.message))
            elif sent_at_s := self.sent_at_s.pop((effect.batch.host, effect.batch.first), 0):
                self.waits_s.append(time.monotonic() - sent_at_s)
        self.effects.clear()

    def prepare(self, count: int, now_s: float) -> list[Batch]:
        """Sealed beforehand, since this one process stands for thousands."""
        batches = []
        for name in (each for each in self.names if self.crowd.hosts[each].place is not None):
            (event,), host = unseal(self.crowd.report(name, now_s)), self.crowd.hosts[name]
            event = replace(event, role="software", kind="exception", text=ERROR)
            for n in range(count):
                rank, seq = host.place * RANKS + n, event.seq + n
                batches.append(
                    seal(
                        [
                            replace(
                                event, seq=seq, rank=rank, fault=Fault("exception", (rank,), "one")
                            )
                        ]
                    )
                )
            host.reported += count - 1
        return batches

    async def log(self) -> None:
        """Finely spread, as agents' turns are, since what a gateway pays for is waking."""
        while True:
            await asyncio.sleep(0.001)
            now_s = time.monotonic()
            while self.logged < (now_s - self.born_s) / STEP_S * len(self.names):
                step, at = divmod(self.logged, len(self.names))
                name, self.logged = self.names[at], self.logged + 1
                seqs = range(1 + step * RANKS, 1 + (step + 1) * RANKS)
                lines = [
                    Event(name, 1, "bulk", n, n, 0, 0, 0, 0, "metric", "step", "loss") for n in seqs
                ]
                self.links[name][1].send(frame(seal(lines)))

    def turn(self, now_s: float) -> None:
        for name, message in self.crowd.say(now_s):
            self.links[name][0].send(frame(message))
        while self.due and self.due[0][0] <= now_s:
            _, batch = self.due.popleft()
            self.sent_at_s[batch.host, batch.first] = now_s
            self.outboxes[batch.host].submit(batch, now_s, first=True)
        for outbox in self.outboxes.values() if self.sent_at_s else ():
            if outbox.wake_at <= now_s:
                outbox.tick(now_s)
        self.carry_out()


async def drive(job: Job, names: tuple[str, ...], config: Config, control: Connection) -> None:
    driver = Driver(job, names)
    driver.crowd.stepped_at_s = control.recv()
    await driver.connect(config)
    tasks.start(driver.log())
    gc.freeze()
    gc.disable()
    control.send(None)
    while True:
        match control.poll() and control.recv():
            case ("prepare", count):
                batches = driver.prepare(count, time.monotonic())
                control.send(None)
            case "raise":
                now_s, gap_s = time.monotonic(), RAISE_S / len(batches)
                driver.due.extend((now_s + n * gap_s, each) for n, each in enumerate(batches))
            case "waits":
                left = len(driver.due) + len(driver.sent_at_s)
                control.send((left, [] if left else driver.waits_s))
            case "give up":
                late_s = [time.monotonic() - at_s for at_s in driver.sent_at_s.values()]
                control.send((0, driver.waits_s + late_s))
        driver.turn(time.monotonic())
        await asyncio.sleep(SLOT_S)


@contextmanager
def costs(watch: Watch, fronts: int, title: str, per_s: bool) -> Iterator[None]:
    processes = watch.cluster.processes("c0")
    roles = ["deciding", *["fronts"] * fronts, *["gateways"] * fronts, "keeper"]
    roles = np.array([*roles[: len(processes) - 1], "API"])  # 0.4.0 has no keeper

    def used() -> np.ndarray:
        return np.array([(*p.cpu_times()[:2], p.num_ctx_switches().voluntary) for p in processes])

    began_s, before = time.monotonic(), used()
    yield
    spent = (used() - before) / (time.monotonic() - began_s if per_s else 1)
    for role in dict.fromkeys(roles):
        user, kernel, wakes = spent[roles == role].sum(axis=0)
        print(f"  {role}: {user:.3f}, and {kernel:.3f} in the kernel; {wakes:,.0f} wakes")
    print(f"{title}: {spent[:, :2].sum():.3f} {'cores' if per_s else 's of CPU'}", flush=True)


def every_rank_raises(watch: Watch, fronts: int, batches: int) -> list[float]:
    def ask(word: object) -> list:
        for driver in watch.drivers:
            driver.send(word)
        return [driver.recv() for driver in watch.drivers]

    ask(("prepare", batches))
    time.sleep(3.0)  # the hosts were silent meanwhile
    with costs(watch, fronts, "until all are acknowledged", per_s=False):
        for driver in watch.drivers:
            driver.send("raise")
        until_s = time.monotonic() + PATIENCE_S
        while any(left for left, _ in ask("waits")) and time.monotonic() < until_s:
            time.sleep(0.2)
    return sorted(wait_s for _, waits_s in ask("give up") for wait_s in waits_s)


def main(folder: Path, hosts: int, fronts: int, calm_s: float, batches: int) -> None:
    allow_many_files()
    crowded_cluster.NICENESS, crowded_cluster.drive = 0, drive
    with ExitStack() as stack:
        watch, job = site_of(stack, folder, hosts, 1, fronts)

        def trains() -> bool:
            entries = (each.record for each in watch.clients["c0"].entries(0))
            return sum(len(r.replicas) for r in entries if isinstance(r, records.Healed)) >= job.dp

        watch.wait_for("the start", trains)
        time.sleep(3.0)
        with costs(watch, fronts, "calm", per_s=True):
            time.sleep(calm_s)
        if batches:
            waits_s = every_rank_raises(watch, fronts, batches)
            half_s, slowest_s = (waits_s[int(share * len(waits_s))] for share in (0.5, 0.99))
            print(f"{len(waits_s):,} acks: typical {half_s:.3f} s, slowest 1% {slowest_s:.3f} s")
    if watch.problems:
        raise SystemExit("\n".join(watch.problems))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="It must not exist yet.")
    parser.add_argument("--hosts", type=int, default=16_384)
    parser.add_argument("--fronts", type=int, default=4, help="And as many gateways.")
    parser.add_argument("--calm-s", type=float, default=2 * STEP_S)
    parser.add_argument("--batches", type=int, default=2, help="0.4.0's agents sent 8. 0 skips it.")
    main(**vars(parser.parse_args()))
