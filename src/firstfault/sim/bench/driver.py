"""Stands in for many agents in one process, without their ranks, log files or spools.

Each host has its own certificate, its own two connections to every coordinator, and the agent's
own outboxes. Every delay is timed from when its event was due, so a driver that falls behind
makes the figures worse, never better. In a storm it does as an agent does: a host of a large job
reports only when asked, and a bulk batch waits for its host's turn, or behind an unacknowledged
one. At a steady rate it never holds a batch, which is the harder load.
"""

import asyncio
import gc
import random
import time
import zlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from multiprocessing.connection import Connection

import uvloop
from msgspec.structs import replace

from firstfault import tasks
from firstfault.agent.core.contract import METRIC_PREFIX, Acknowledged, Effect
from firstfault.agent.core.outbox import Outbox
from firstfault.agent.core.pace import Pace
from firstfault.agent.core.recorder import (
    BULK_RESEND_S,
    MAX_BATCH_AGE_S,
    MAX_HELD_AGE_S,
    URGENT_RESEND_S,
)
from firstfault.config.cluster import Config
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch, seal
from firstfault.evidence.events import Event, Fault, Lane
from firstfault.evidence.positions import Op, Position, Snapshot
from firstfault.job.channels import group_channel
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.sim.bench.traffic import STEP_S, Line, Traffic
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack, Ask, Duty, Heartbeat, Orders
from firstfault.wire.network import Network, PeerLink
from firstfault.wire.peers import Peer

SLOT_S = 0.01
BATCH_SLOTS = 9  # so a batch is at most 90 ms old, as an agent's is
HELD_S = MAX_HELD_AGE_S - MAX_BATCH_AGE_S
FULL_BATCH_EVENTS = 2000  # of a storm's lines, an agent seals so many whatever the time
MAX_BATCH_EVENTS = 8192
DRAIN_S = 30.0
CONNECTING_HOSTS = 16  # at a time
POINTS_PER_S = 6
METRIC: Line = "metric", "step", f"{METRIC_PREFIX}step=1024 loss=2.3125 step_s=10.0132"
FATAL_RECORD = "hardware", "xid", "NVRM: Xid (PCI:0000:3b:00): 79, GPU has fallen off the bus."
FIRST_SYMPTOM = "symptom", "abort", "NCCL INFO comm 0x55d1c0a8 rank 0 nranks 8 - Abort COMPLETE"


@dataclass
class Tally:
    """What one driver sent and saw. Times are seconds since the load began."""

    offered: int = 0
    acknowledged: int = 0
    batches: int = 0
    checksum: int = 0
    finished_s: float = 0.0  # when the last batch was acknowledged
    behind_s: float = 0.0  # the furthest that the driver fell behind its schedule
    delays_s: dict[str, list[float]] = field(default_factory=dict)  # to a majority's ack, by class
    ordered_s: dict[int, list[float]] = field(default_factory=dict)  # epoch -> each host had orders


def checksum(batch: Batch) -> int:
    return zlib.crc32(batch.payload, batch.first)


class _Lane:
    def __init__(self, config: Config, resend_s: float) -> None:
        self.effects: list[Effect] = []
        self.outbox = Outbox(config.names, resend_s, 1 << 62, self.effects)
        self.links: dict[str, PeerLink] = {}
        self.sent = 0
        self.due: dict[int, tuple[str, float]] = {}  # first seq -> its class, and when it was due


class _Host:
    def __init__(self, driver: "_Driver", name: str, config: Config) -> None:
        self.name, self.share = name, driver.traffic.shares.get(name, 0.0)
        self._driver, self._incarnation = driver, driver.draw.getrandbits(62)
        self.orders: Orders | None = None
        self._duty: tuple[int, int] | None = None  # place and replica
        self.pace = Pace(name)
        self.pace.set_job(driver.traffic.job)
        self._reported, self._healthy, self._sealed_s = 0, True, 0.0
        self._reported_in = -1  # the epoch in which it last answered an ask
        self._calm, self._standing = 1, (0, 0, True)  # as `Heartbeat.calm`, and what it stands for
        self._metrics = 0  # events sent while calm
        self.lanes: dict[Lane, _Lane] = {
            "urgent": _Lane(config, URGENT_RESEND_S),
            "bulk": _Lane(config, BULK_RESEND_S),
        }
        network = Network(Peer("host", name), config.credentials)
        for table in config.coordinators:
            addresses = (table.urgent_address(name), table.bulk_address(name))
            for lane, address in zip(self.lanes.values(), addresses, strict=True):
                lane.links[table.name] = network.link(
                    address,
                    Peer("coordinator", table.name),
                    Ack | Ask | Orders,
                    partial(self._on_message, table.name, lane),
                    partial(self._on_open, table.name, lane),
                )

    def beat(self) -> None:
        orders = self.orders
        duties = [self._describe(orders.view, *self._duty)] if orders and self._duty else []
        slot, begun = (orders.slot, orders.begun) if orders else (0, 0)
        beat = Heartbeat(self._incarnation, slot, begun, self._reported, (*duties,), self._healthy)
        self._calm += (standing := (slot, self._reported, self._healthy)) != self._standing
        self._standing = standing
        data = frame(replace(beat, ledger=orders.ledger if orders else 0, calm=self._calm))
        for link in self.lanes["urgent"].links.values():
            link.send(data)
        for lane in self.lanes.values():
            if lane.outbox.wake_at <= (now_s := time.monotonic()):
                lane.outbox.tick(now_s)
                self._flush(lane)

    def _describe(self, view: View, place: int, replica: int) -> Duty:
        """Its ranks move all the time, so no two heartbeats are alike."""
        step, into_s = divmod(time.monotonic() - self._driver.born_s, STEP_S)
        ranks, still_s = self._driver.topology.ranks_at(place), self._driver.draw.random() / 2
        return Duty(
            replica,
            view.generation(replica),
            "training" if view.trains(replica) else "ready",
            view.number,
            1 + int(step),
            moving=True,
            least_still_s=still_s,
            most_still_s=still_s,
            stepped_s=into_s,
            first_rank=ranks[0],
            points=(int(into_s * POINTS_PER_S),) * len(ranks),
            usual_s=0.5,
            computed_s=0.9 * STEP_S,
            took_s=STEP_S,
        )

    def send_metrics(self, due_s: float) -> None:
        lines = [METRIC] * self._driver.topology.job.ranks_per_host
        self._send_lines(lines, "metric", due_s)
        self._metrics += len(lines)

    def send_bulk(self, offered: float, due_s: float, may_hold: bool) -> None:
        sent, outbox = self.lanes["bulk"].sent, self.lanes["bulk"].outbox
        due = self._metrics + int(offered * self.share)
        held_s = self.pace.bulk_turn_s(self._sealed_s + SLOT_S) + outbox.busy * HELD_S
        if may_hold and due_s < held_s and due - sent < FULL_BATCH_EVENTS:
            return
        for before in range(sent, due, MAX_BATCH_EVENTS):
            self._sealed_s = due_s
            self._send_lines(self._driver.lines(min(due - before, MAX_BATCH_EVENTS)), "bulk", due_s)

    def _send_lines(self, lines: Sequence[Line], timed_as: str, due_s: float) -> None:
        who, ns, (epoch, slot) = (self.name, self._incarnation), time.time_ns(), self._known
        events = [
            Event(*who, "bulk", seq, seq, ns + seq, ns, epoch, slot, role, kind, text, seq & 7)
            for seq, (role, kind, text) in enumerate(lines, self.lanes["bulk"].sent + 1)
        ]
        self._submit(seal(events), timed_as, due_s)

    def send_urgent(self, kind: str, due_s: float) -> None:
        """A "probe" is a fatal record like a "root", but unmarked, so that no verdict follows."""
        seq, now_ns = self.lanes["urgent"].sent + 1, time.time_ns()
        line = FIRST_SYMPTOM if kind == "report" else FATAL_RECORD
        fault, snapshot = Fault("device") if kind == "root" else None, self._snapshot()
        self._healthy, self._reported = self._healthy and not fault, seq
        head = (self.name, self._incarnation, "urgent", seq, seq, now_ns, now_ns, *self._known)
        event = Event(*head, *line, fault=fault, snapshot=snapshot)  # type: ignore[arg-type]
        self._submit(seal([event]), kind, due_s)

    @property
    def _known(self) -> tuple[int, int]:
        return (self.orders.view.epoch, self.orders.slot) if self.orders else (0, 0)

    @property
    def _step(self) -> int:
        return 1 + int((time.monotonic() - self._driver.born_s) / self._driver.timing.step_s)

    def _snapshot(self) -> Snapshot:
        view, topology = self.orders.view.number if self.orders else 0, self._driver.topology
        positions = []
        for rank in topology.ranks_at(self._duty[0]) if self._duty and self.orders else ():
            tensor = group_channel("tp", topology.tensor_group(rank))
            data = group_channel("dp", topology.data_group(rank))
            vote = group_channel("vote", range(topology.job.ranks))
            step, pending = self._step, (Op(data, self._step + 1, "all_reduce"),)
            done = {tensor: 4 * step + 4, data: step, vote: step}
            generation = self.orders.view.generation(topology.replica(rank)) if self.orders else 0
            positions.append(Position(rank, generation, view, step, 5, "running", pending, done, 0))
        return Snapshot(view, 1.0, tuple(positions))

    def _submit(self, batch: Batch, kind: str, due_s: float) -> None:
        lane, tally = self.lanes[batch.lane], self._driver.tally
        lane.sent += batch.count
        lane.due[batch.first] = kind, due_s
        tally.offered += batch.count
        tally.batches += 1
        tally.checksum += checksum(batch)
        lane.outbox.submit(batch, time.monotonic())
        self._flush(lane)

    def _on_open(self, coordinator: str, lane: _Lane) -> None:
        lane.outbox.on_connected(coordinator)
        self._flush(lane)

    def _on_message(self, coordinator: str, lane: _Lane, message: Ack | Ask | Orders) -> None:
        if isinstance(message, Ack):
            if lane.due:
                lane.outbox.on_ack(coordinator, message, time.monotonic())
                self._flush(lane)
        elif isinstance(message, Ask):
            if message.report and self._reported_in < self._known[0]:
                self._reported_in = self._known[0]
                self.send_urgent("report", self._driver.clock_s())
        elif message.slot > self._known[1]:
            if (whole := message.after(self.orders)) is None:
                return
            message = whole
            if message.view.epoch > self._known[0]:
                ordered_s = self._driver.tally.ordered_s.setdefault(message.view.epoch, [])
                ordered_s.append(self._driver.clock_s())
            self.orders = message
            place = self._driver.place(self.name, message)
            duty = None if place is None else (place, place // self._driver.topology.job.pp)
            changed, self._duty = duty != self._duty, duty
            if changed or (duty and duty[1] in message.unproven):
                self.beat()

    def _flush(self, lane: _Lane) -> None:
        for effect in lane.effects:
            if isinstance(effect, Acknowledged):
                tally, (kind, due_s) = self._driver.tally, lane.due.pop(effect.batch.first)
                tally.acknowledged += effect.batch.count
                tally.finished_s = self._driver.clock_s()
                tally.delays_s.setdefault(kind, []).append(tally.finished_s - due_s)
            elif isinstance(effect, Broadcast | Send):
                data = frame(effect.message)
                for name in effect.to if isinstance(effect, Broadcast) else (effect.to,):
                    lane.links[name].send(data)
        lane.effects.clear()


class _Driver:
    def __init__(self, traffic: Traffic, index: int) -> None:
        self.traffic, self.tally = traffic, Tally()
        self.topology, self.timing = Topology(traffic.job), traffic.job.timing
        self.draw = random.Random(f"{traffic.seed}/{index}")
        self.born_s = self._start_s = time.monotonic()
        self._hosts: dict[str, _Host] = {}
        self._places: dict[int, dict[str, int]] = {}  # by epoch

    def clock_s(self) -> float:
        return time.monotonic() - self._start_s

    def lines(self, many: int) -> Sequence[Line]:
        pool = self.traffic.lines  # in random order already
        if many >= len(pool):
            return self.draw.choices(pool, k=many)
        start = self.draw.randrange(len(pool) - many)
        return pool[start : start + many]

    def place(self, host: str, orders: Orders) -> int | None:
        if (epoch := orders.view.epoch) not in self._places:
            self._places[epoch] = orders.view.places(self.traffic.job)
        return self._places[epoch].get(host)

    async def run(self, config: Config, names: tuple[str, ...], control: Connection) -> None:
        beating = tasks.start(self._beat(names))
        for start in range(0, len(names), CONNECTING_HOSTS):
            hosts = [_Host(self, name, config) for name in names[start : start + CONNECTING_HOSTS]]
            self._hosts.update((host.name, host) for host in hosts)
            lanes = [lane for host in hosts for lane in host.lanes.values()]
            links = [link for lane in lanes for link in lane.links.values()]
            while not all(link.connected for link in links):
                await asyncio.sleep(0.001)
        while not all(host.orders for host in self._hosts.values()):
            await asyncio.sleep(0.1)
        gc.freeze()
        gc.disable()
        control.send(None)
        self._start_s = await asyncio.to_thread(control.recv)
        await self._stay_calm()
        await asyncio.gather(self._send_bulk(), self._send_urgent())
        drained_s = self.clock_s() + DRAIN_S
        while self.tally.acknowledged < self.tally.offered and self.clock_s() < drained_s:
            await asyncio.sleep(0.05)
        control.send(self.tally)
        await beating  # until ended: hosts that fell silent would be a fault of their own

    async def _beat(self, names: tuple[str, ...]) -> None:
        slots = round(self.timing.heartbeat_s / SLOT_S)
        for slot in count():
            await asyncio.sleep(max(0.0, self.born_s + slot * SLOT_S - time.monotonic()))
            for name in names[slot % slots :: slots]:
                if host := self._hosts.get(name):
                    host.beat()

    async def _stay_calm(self) -> None:
        for steps_left in range(self.traffic.calm_steps, 0, -1):
            stepped_s = -steps_left * STEP_S
            turns = ((host.pace.bulk_turn_s(stepped_s), name) for name, host in self._hosts.items())
            for due_s, name in sorted(turns):
                if due_s > self.clock_s():
                    await asyncio.sleep(max(SLOT_S, due_s - self.clock_s()))
                if self._hosts[name].share:
                    self._hosts[name].send_metrics(due_s)

    async def _send_bulk(self) -> None:
        traffic, hosts = self.traffic, [host for host in self._hosts.values() if host.share]
        round_slots = round(traffic.round_s / SLOT_S)
        for slot in range(1, traffic.rounds * round_slots + BATCH_SLOTS + 1):
            due_s = await self._reach(slot * SLOT_S)
            in_storm = (slot - 1) // round_slots < traffic.storms
            offered = traffic.offered(due_s)
            for host in hosts[slot % BATCH_SLOTS :: BATCH_SLOTS]:
                host.send_bulk(offered, due_s, may_hold=in_storm)

    async def _send_urgent(self) -> None:
        traffic = self.traffic
        due = [(at_s, host, "probe") for at_s, host in traffic.probes]
        due += [(index * traffic.round_s, host, "root") for index, host in enumerate(traffic.roots)]
        for each in (each for each in self._hosts.values() if each.share and each.pace.pushes):
            starts_s = (storm * traffic.round_s + SLOT_S for storm in range(traffic.storms))
            due += [(start_s + each.pace.hold_s, each.name, "report") for start_s in starts_s]
        for at_s, host, kind in sorted(due):
            if host in self._hosts:
                if at_s > self.clock_s():  # whatever is overdue goes in one turn of the loop
                    await self._reach(at_s)
                self._hosts[host].send_urgent(kind, at_s)

    async def _reach(self, at_s: float) -> float:
        await asyncio.sleep(max(0.0, at_s - self.clock_s()))
        self.tally.behind_s = max(self.tally.behind_s, self.clock_s() - at_s)
        return at_s


def drive(traffic: Traffic, config: Config, index: int, drivers: int, control: Connection) -> None:
    """Says when it is connected, takes a starting time, and sends back its Tally."""
    names = tuple(traffic.hosts_of(index, drivers))
    uvloop.run(_Driver(traffic, index).run(config, names, control))
