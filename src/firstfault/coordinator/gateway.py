"""A gateway: one process that stores one share of the hosts' bulk events, without unpacking them.

It keeps the storm out of the process that decides. It acknowledges only while that process says
that the coordinator is caught up, and fills its gaps from the same gateway of the other
coordinators.
"""

import asyncio
import socket
import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from firstfault.config.cluster import Config
from firstfault.coordinator.calls import Grant
from firstfault.coordinator.machine import Alarm, Machine
from firstfault.coordinator.shelf import Shelf
from firstfault.coordinator.station import Station
from firstfault.effects import Send
from firstfault.evidence.batch import Batch
from firstfault.store.core import Effect, EvidenceStore
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Load, Store, StoreMessage
from firstfault.store.repair import Repair, RepairMessage
from firstfault.store.segments import BULK_SEGMENT_BYTES, Segments, bulk_folder
from firstfault.wire.frames import frame
from firstfault.wire.network import Network
from firstfault.wire.peers import Address, Peer
from firstfault.wire.pipe import Pipe

# Bulk can wait, and the busier the gateway the longer it does. Fewer syncs leave the disk to the
# urgent lane and the ledger, and one ack then covers several of a host's batches.
# An agent holds its next batch meanwhile, so with many hosts the gap also saves packets.
MIN_COMMIT_GAP_S, BUSY_COMMIT_GAP_S, MAX_COMMIT_GAP_S = 0.02, 0.3, 0.8
COMMIT_GAP_S_PER_HOST = 0.0002
COMMIT_GAP_S_PER_BATCH = 0.0005
REPORT_GAP_S = 0.5


class Gateway:
    def __init__(
        self, config: Config, name: str, shard: int, machine: Machine, stop: Callable[[], None]
    ) -> None:
        self._me, self._shard, self._machine = config.coordinator(name), shard, machine
        self._peers = {
            table.name: Address(table.host, table.bulk_ports[shard])
            for table in config.coordinators
            if table.name != name
        }
        segments = Segments(
            self._me.data / bulk_folder(shard),
            BULK_SEGMENT_BYTES,
            int(config.retention.bulk_gib * 2**30 / len(self._me.bulk_ports)),
            config.retention.keep_hours * 3600,
            machine.disk,
        )
        self._store = EvidenceStore("bulk", tuple(self._peers), Holdings.of(segments.recover()))
        self._repair = Repair(name, tuple(self._peers), self._store)
        self._shelf = Shelf(segments, self._store, self._on_stored, self._on_loaded)
        network = Network(Peer("coordinator", name), config.credentials, machine.gate)
        self._station = Station(network, config.names)
        self._parent = Pipe(Grant, self._on_grant, stop)
        self._alarm = Alarm(self._tick)
        self._next_commit_s = 0.0

    async def run(self, sock: socket.socket, parent: socket.socket) -> None:
        station = self._station
        station.serve_hosts(Batch, self._on_host)
        station.serve_peers(self._peers, StoreMessage | RepairMessage, self._on_peer, self._on_post)
        await station.open(sock)
        await self._parent.open(parent)
        self._tick()
        while True:
            self._carry_out(self._repair.tick())
            status = self._shelf.status(len(station.hosts), station.network.refusals)
            unrepaired, covered = self._repair.unrepaired(), self._repair.covered()
            self._parent.send(frame(replace(status, unrepaired=unrepaired, covered=covered)))
            await asyncio.sleep(REPORT_GAP_S)

    def _on_grant(self, grant: Grant) -> None:
        self._store.lives = grant.lives
        self._repair.on_grant(grant.lives, grant.caught_up, grant.waived)
        self._carry_out(self._store.set_serving(grant.caught_up))

    def _on_host(self, host: str, batch: Batch) -> None:
        if batch.host != host:
            raise ValueError(f"{host} may not send events for {batch.host}")
        self._on_post(host, batch)

    def _on_post(self, sender: str, batch: Batch) -> None:
        # Stored at two gateways, a resend would count twice.
        if self._me.shard(batch.host) != self._shard:
            raise ValueError(f"{batch.host} belongs to another gateway; are its bulk_ports ours?")
        if effects := self._store.on_batch(sender, batch):
            self._carry_out(effects)

    def _on_peer(self, peer: str, message: StoreMessage | RepairMessage) -> None:
        now = self._machine.now()
        if isinstance(message, RepairMessage):
            self._carry_out(self._repair.on_message(peer, message, now))
        else:
            self._carry_out(self._store.on_message(peer, message, now))

    def _on_stored(self, effect: Store, ok: bool) -> None:
        self._carry_out(self._store.on_stored(ok))

    def _on_loaded(self, load: Load, batches: list[Batch], older: int | None) -> None:
        self._carry_out(self._store.on_loaded(load, batches, older))

    def _tick(self) -> None:
        self._carry_out(self._store.tick(self._machine.now()))

    def _carry_out(self, effects: Sequence[Effect]) -> None:
        for effect in effects:
            if isinstance(effect, Send):
                self._station.send((effect.to,), frame(effect.message))
            elif isinstance(effect, Load):
                self._shelf.load(effect)
            else:
                now_s = time.monotonic()
                wait_s = max(0.0, self._next_commit_s - now_s)
                gap_s = MIN_COMMIT_GAP_S + COMMIT_GAP_S_PER_BATCH * len(effect.batches)
                busy_s = max(BUSY_COMMIT_GAP_S, COMMIT_GAP_S_PER_HOST * len(self._station.hosts))
                self._next_commit_s = now_s + wait_s + min(gap_s, busy_s, MAX_COMMIT_GAP_S)
                asyncio.get_running_loop().call_later(wait_s, self._shelf.store, effect)
        self._alarm.no_later_than(self._store.wake_at)
