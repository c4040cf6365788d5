"""A gateway: one process that stores one share of the hosts' bulk events, without unpacking them.

It keeps the storm out of the process that decides. It acknowledges only while that process says
that the coordinator is caught up, and fills its gaps from the same gateway of the other
coordinators.
"""

import asyncio
import socket
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from firstfault import tasks
from firstfault.config.cluster import Config
from firstfault.coordinator.calls import Grant
from firstfault.coordinator.endpoint import Endpoint
from firstfault.coordinator.gateway_reports import SILENT_S
from firstfault.coordinator.machine import Alarm, Machine
from firstfault.coordinator.rounds import HOSTS_FOR_ROUNDS, sleep_through
from firstfault.coordinator.store_disk import StoreDisk
from firstfault.effects import Send
from firstfault.evidence.batch import Batch
from firstfault.store.core import Effect, EvidenceStore
from firstfault.store.holdings import Holdings
from firstfault.store.messages import (
    Alive,
    Confirm,
    Have,
    LoadPage,
    Store,
    StoreMessage,
    WantCopies,
)
from firstfault.store.repair import Repair, RepairMessage
from firstfault.store.segments import BULK_SEGMENT_BYTES, Segments, bulk_folder
from firstfault.wire.frames import frame
from firstfault.wire.members import Members
from firstfault.wire.network import Network
from firstfault.wire.peers import Address, Peer
from firstfault.wire.pipe import Pipe

# Bulk can wait, and the busier the gateway the longer it does. Fewer syncs leave the disk to the
# urgent lane and the ledger, and one ack then covers several of a host's batches.
MIN_COMMIT_GAP_S, MAX_COMMIT_GAP_S = 0.02, 0.3
COMMIT_GAP_S_PER_BATCH = 0.0005
ROUND_S = 0.05
AWAKE_S = 1.0  # after a message of a search or a copy, whose every step would wait for a round
FIRST_REPORT_GAP_S, REPORT_GAP_S = 0.05, 0.5  # a start is healthy only after a few rounds


class Gateway:
    def __init__(
        self, config: Config, name: str, shard: int, machine: Machine, stop: Callable[[], None]
    ) -> None:
        self._name, self._in_file, self._me = name, config.locations, config.locations[name]
        self._shard, self._machine = shard, machine
        self._members: Members | None = None  # until the deciding process has said
        self._peers: tuple[str, ...] = ()
        segments = Segments(
            config.coordinator(name).data / bulk_folder(shard),
            BULK_SEGMENT_BYTES,
            int(config.retention.bulk_gib * 2**30 / len(self._me.bulk_ports)),
            config.retention.keep_hours * 3600,
            machine.disk,
        )
        self._store = EvidenceStore("bulk", (), Holdings.of(segments.recover()))
        self._repair = Repair(name, Members(config.names), self._store)
        self._regranted = asyncio.Event()  # there may be copying to do, or news to report
        self._store_disk = StoreDisk(
            segments, self._store, self._on_stored, self._on_loaded, self._regranted.set
        )
        network = Network(Peer("coordinator", name), config.credentials, machine.gate)
        self._endpoint = Endpoint(network, config.names)
        self._parent = Pipe(Grant, self._on_grant, stop)
        self._alarm = Alarm(self._tick)
        self._next_commit_s = self._awake_until_s = 0.0
        self._heard_at_s: dict[str, float] = {}  # each peer, or else when it became one

    async def run(self, sock: socket.socket, parent: socket.socket) -> None:
        endpoint = self._endpoint
        endpoint.serve_hosts(Batch, self._on_host)
        endpoint.serve_peers(
            StoreMessage | RepairMessage | Alive,
            self._on_peer,
            Batch | Confirm | WantCopies,
            self._on_api,
        )
        await endpoint.open(sock)
        await self._parent.open(parent)
        self._tick()
        tasks.start(self._work_in_rounds(sock, parent))
        gap_s = FIRST_REPORT_GAP_S
        while True:
            self._carry_out(self._repair.tick())
            endpoint.send(self._peers, frame(Alive()))
            status = self._store_disk.status(len(endpoint.hosts), endpoint.network.refusals)
            self._store_disk.review(then=self._regranted.set)
            own = () if status.is_whole else (self._name,)  # until its next start would know too
            status = replace(
                status,
                unrepaired=tuple(dict.fromkeys((*own, *self._repair.unrepaired()))),
                covered=self._repair.covered(),
                settled=self._repair.settled(),
                lives=self._store.lives,
                lacks=self._repair.lacks(),
                unheard=self._unheard(),
            )
            self._parent.send(frame(status))
            self._regranted.clear()
            with suppress(TimeoutError):
                await asyncio.wait_for(self._regranted.wait(), gap_s)
            gap_s = min(1.5 * gap_s, REPORT_GAP_S)
            gap_s = FIRST_REPORT_GAP_S if self._regranted.is_set() else gap_s

    async def _work_in_rounds(self, sock: socket.socket, parent: socket.socket) -> None:
        while True:
            began_s = time.monotonic()
            await asyncio.sleep(0)  # the event loop reads every socket
            if len(self._endpoint.hosts) < HOSTS_FOR_ROUNDS or began_s < self._awake_until_s:
                await asyncio.sleep(AWAKE_S)
            else:
                await sleep_through(began_s + ROUND_S, sock, (parent,))

    def _unheard(self) -> tuple[str, ...]:
        now_s = time.monotonic()
        heard_at_s = {peer: self._heard_at_s.setdefault(peer, now_s) for peer in self._peers}
        return tuple(peer for peer, at_s in heard_at_s.items() if now_s - at_s >= SILENT_S)

    def _on_grant(self, grant: Grant) -> None:
        if grant.members != self._members:
            self._follow(grant.members)
        self._store.lives = grant.lives
        self._repair.on_grant(grant.members, grant.lives, grant.caught_up, grant.waived)
        self._carry_out(self._store.set_serving(grant.caught_up))
        self._regranted.set()

    def _follow(self, members: Members) -> None:
        is_member = members.includes(self._name, self._me)
        self._members, self._peers = members, members.peers_of(self._name) if is_member else ()
        self._store.set_peers(self._peers, members.number, members.digest)
        located = (each for each in members.locate(self._in_file).items() if each[0] in self._peers)
        self._endpoint.link_to(
            {p: Address(at.host, at.bulk_ports[self._shard]) for p, at in located}, members.names
        )

    def _on_host(self, host: str, batch: Batch) -> None:
        if batch.host != host:
            raise ValueError(f"{host} may not send events for {batch.host}")
        self._on_post(host, batch)

    def _on_api(self, sender: str, message: Batch | Confirm | WantCopies) -> None:
        self._awake_until_s = time.monotonic() + AWAKE_S
        if isinstance(message, WantCopies):
            self._store_disk.search(message, lambda found: self._carry_out([Send(sender, found)]))
        elif isinstance(message, Confirm):
            self._store_disk.confirm(message, partial(self._confirm, sender, message))
        else:
            self._on_post(sender, message)

    def _confirm(self, sender: str, ask: Confirm) -> None:
        self._carry_out(self._store.on_confirm(sender, ask, self._machine.now()))

    def _on_post(self, sender: str, batch: Batch) -> None:
        # Stored at two gateways, a resend would count twice.
        if self._me.shard(batch.host) != self._shard:
            raise ValueError(f"{batch.host} belongs to another gateway; are its bulk_ports ours?")
        if effects := self._store.on_batch(sender, batch):
            self._carry_out(effects)

    def _on_peer(self, peer: str, message: StoreMessage | RepairMessage | Alive) -> None:
        now = self._machine.now()
        if peer not in self._peers:  # it may have been retired a moment ago
            return
        self._heard_at_s[peer] = now.mono_s
        if isinstance(message, Alive):
            return
        if isinstance(message, RepairMessage):
            self._carry_out(self._repair.on_message(peer, message, now))
            return
        if not isinstance(message, Have):
            self._awake_until_s = now.mono_s + AWAKE_S
        self._carry_out(self._store.on_message(peer, message, now))

    def _on_stored(self, effect: Store, ok: bool) -> None:
        self._carry_out(self._store.on_stored(ok))

    def _on_loaded(self, load: LoadPage, batches: list[Batch], older: int | None) -> None:
        self._carry_out(self._store.on_loaded(load, batches, older))

    def _tick(self) -> None:
        self._carry_out(self._store.tick(self._machine.now()))

    def _carry_out(self, effects: Sequence[Effect]) -> None:
        for effect in effects:
            if isinstance(effect, Send):
                self._endpoint.send((effect.to,), frame(effect.message))
            elif isinstance(effect, LoadPage):
                self._store_disk.load(effect)
            else:
                now_s = time.monotonic()
                wait_s = max(0.0, self._next_commit_s - now_s)
                gap_s = MIN_COMMIT_GAP_S + COMMIT_GAP_S_PER_BATCH * len(effect.batches)
                self._next_commit_s = now_s + wait_s + min(gap_s, MAX_COMMIT_GAP_S)
                asyncio.get_running_loop().call_later(wait_s, self._store_disk.store, effect)
        self._alarm.no_later_than(self._store.wake_at)
