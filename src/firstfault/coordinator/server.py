"""The deciding process: a shell around the coordinator's core.

It takes heartbeats and the urgent lane from its fronts, the other coordinators' messages, and
nothing else. The ledger's log and the urgent evidence each have a thread, so no sync waits for the
other's, and the event loop waits for neither.
"""

import asyncio
import secrets
import socket
from collections.abc import Callable, Sequence
from functools import partial

import structlog

from firstfault.config.cluster import Config
from firstfault.coordinator.agenda import is_routine
from firstfault.coordinator.calls import Grant, Question, StoreStatus
from firstfault.coordinator.core import CoordinatorCore, Effect, FromHost, FromPeer
from firstfault.coordinator.desk import Desk
from firstfault.coordinator.fronts import Fronts
from firstfault.coordinator.machine import Alarm, DiskThread, Machine
from firstfault.coordinator.shelf import Shelf
from firstfault.coordinator.station import Station
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.ledger.messages import Write
from firstfault.store.logfile import LogFile
from firstfault.store.messages import Load, Store
from firstfault.store.segments import URGENT_FOLDER, URGENT_SEGMENT_BYTES, Segments, bulk_folder
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer
from firstfault.wire.pipe import Pipe

LEDGER_FILE = "ledger.log"
LEDGER_KIND = "ledger"

_log = structlog.get_logger()


class Server:
    def __init__(
        self, config: Config, name: str, machine: Machine, on_lost: Callable[[str], None]
    ) -> None:
        """`on_lost` is told of a child process that has ended."""
        me = config.coordinator(name)
        self._config, self._machine = config, machine
        self._ledger_log = LogFile(me.data / LEDGER_FILE, LEDGER_KIND, machine.disk)
        if self._ledger_log.damage != "none":
            _log.warning("the ledger's log is damaged", damage=self._ledger_log.damage)
        segments = Segments(
            me.data / URGENT_FOLDER,
            URGENT_SEGMENT_BYTES,
            int(config.retention.urgent_gib * 2**30),
            config.retention.keep_hours * 3600,
            machine.disk,
        )
        self._core = CoordinatorCore(
            name,
            config.names,
            config.job_spec(),
            machine.now(),
            nonce=secrets.randbits(62),
            log=self._ledger_log.take_recovered(),
            urgent=segments.recover(),
        )
        self._ledger_thread = DiskThread()
        self._shelf = Shelf(segments, self._core.store, self._on_stored, self._on_loaded)
        network = Network(Peer("coordinator", name), config.credentials, machine.gate)
        self._station = Station(network, config.names)
        self._fronts = Fronts(len(me.urgent_ports), self._on_host, self._settle, on_lost)
        self._alarm = Alarm(self._tick)
        self._grant = Grant(False, {})
        # A gateway says nothing until it has read its files, and is not repaired meanwhile.
        self._reports = {
            folder: StoreStatus(folder=folder, unrepaired=config.names, covered="")
            for folder in map(bulk_folder, range(len(me.bulk_ports)))
        }
        self._gateways = [
            Pipe(StoreStatus, self._on_report, partial(on_lost, f"gateway {shard}"))
            for shard in range(len(me.bulk_ports))
        ]
        self._api = Pipe(Question, self._on_question, partial(on_lost, "the API process"))
        self._desk = Desk(self._core, machine, self._carry_out, self._stores, self._api.send)

    async def open(
        self,
        sock: socket.socket,
        fronts: list[socket.socket],
        gateways: list[socket.socket],
        api: socket.socket,
    ) -> None:
        peers = {name: self._config.coordinator(name).peer_address for name in self._core.peers}
        self._station.serve_peers(peers, FromPeer, self._on_peer, self._on_post)
        await self._station.open(sock)
        self._tick()
        joins = map(self._join, self._gateways, gateways)
        await asyncio.gather(self._fronts.open(fronts), self._api.open(api), *joins)

    async def _join(self, gateway: Pipe, sock: socket.socket) -> None:
        await gateway.open(sock)
        gateway.send(frame(self._grant))

    def _on_host(self, host: str, message: FromHost) -> None:
        # The hot path. A heartbeat answers no caller and changes no grant.
        if effects := self._core.on_host(host, message, self._machine.now()):
            self._perform(effects)

    def _on_post(self, sender: str, batch: Batch) -> None:
        self._perform(self._core.post(sender, batch, self._machine.now()))

    def _on_peer(self, peer: str, message: FromPeer) -> None:
        self._carry_out(self._core.on_peer(peer, message, self._machine.now()))

    def _on_question(self, question: Question) -> None:
        self._desk.on_question(question)

    def _on_report(self, status: StoreStatus) -> None:
        self._reports[status.folder] = status

    def _on_written(self, error: OSError | None) -> None:
        reason = str(error.strerror or error) if error else ""
        self._carry_out(self._core.on_written(self._machine.now(), reason))

    def _on_stored(self, effect: Store, ok: bool) -> None:
        pressing = {each.host for each in effect.batches if each.telling or not is_routine(each)}
        at_once = []
        for each in self._core.on_stored(effect, ok, self._machine.now()):
            if isinstance(each, Send) and isinstance(each.message, Ack):
                self._send((each.to,), each.message, can_wait=each.to not in pressing)
            else:
                at_once.append(each)
        self._carry_out(at_once)

    def _on_loaded(self, load: Load, batches: list[Batch], older: int | None) -> None:
        self._carry_out(self._core.on_loaded(load, batches, older, self._machine.now()))

    def _tick(self) -> None:
        before = self._machine.now()
        effects = self._core.tick(before)
        after = self._machine.now()
        self._core.decider.rest(after.mono_s - before.mono_s, after)
        self._carry_out(effects)

    def _stores(self) -> tuple[StoreStatus, ...]:
        fronts = self._fronts.status
        urgent = self._shelf.status(fronts.hosts, fronts.refusals + self._station.network.refusals)
        return (urgent, *self._reports.values())

    def _carry_out(self, effects: Sequence[Effect]) -> None:
        core = self._core
        if core.caught_up != self._grant.caught_up or core.lives is not self._grant.lives:
            if core.caught_up != self._grant.caught_up:
                _log.info("caught up" if core.caught_up else "catching up", slot=len(core.entries))
            present = core.ledger.member.waiver or core.peers
            waived = tuple(peer for peer in core.peers if peer not in present)
            self._grant = Grant(core.caught_up, core.lives, waived)
            for gateway in self._gateways:
                gateway.send(frame(self._grant))
        self._perform(effects)
        self._desk.review()

    def _perform(self, effects: Sequence[Effect]) -> None:
        for effect in effects:
            match effect:
                case Send():
                    self._send((effect.to,), effect.message)
                case Broadcast():
                    self._send(effect.to, effect.message)
                case Write():
                    append = partial(self._ledger_log.append, effect.records)
                    self._ledger_thread.run(append, self._on_written)
                case Store():
                    self._shelf.store(effect)
                case Load():
                    self._shelf.load(effect)
        self._settle()

    def _settle(self) -> None:
        self._fronts.flush()
        self._alarm.no_later_than(self._core.wake_at)

    def _send(self, to: tuple[str, ...], message: object, *, can_wait: bool = False) -> None:
        """A message is for hosts or for coordinators, never for both."""
        if to and self._station.is_peer(to[0]):
            self._station.send(to, frame(message))
        elif to:
            self._fronts.tell(to, message, can_wait=can_wait)
