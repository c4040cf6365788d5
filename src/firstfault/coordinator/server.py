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
from importlib.metadata import version

import structlog

from firstfault.config.cluster import Config
from firstfault.coordinator.agenda import is_routine
from firstfault.coordinator.call_server import CallServer
from firstfault.coordinator.calls import Grant, Question, StoreStatus
from firstfault.coordinator.core import CoordinatorCore, Effect, FromHost, FromPeer
from firstfault.coordinator.endpoint import Endpoint
from firstfault.coordinator.front_links import FrontLinks
from firstfault.coordinator.ledger_disk import LedgerDisk
from firstfault.coordinator.ledger_files import DECIDER, LedgerFiles
from firstfault.coordinator.machine import Alarm, Machine
from firstfault.coordinator.store_disk import StoreDisk
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.ledger.chosen import Trimming
from firstfault.ledger.messages import Envelope, Recall, Write
from firstfault.ledger.snapshot import Snapshots, WantSnapshots
from firstfault.store.messages import Enquiry, LoadPage, Store
from firstfault.store.segments import URGENT_FOLDER, URGENT_SEGMENT_BYTES, Segments, bulk_folder
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer
from firstfault.wire.pipe import Pipe

_log = structlog.get_logger()


class Server:
    def __init__(
        self, config: Config, name: str, machine: Machine, on_lost: Callable[[str], None]
    ) -> None:
        """`on_lost` is told of a child process that has ended."""
        me = config.coordinator(name)
        self._config, self._machine = config, machine
        files = LedgerFiles(me.data, machine.disk)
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
            log=files.log.take_recovered(),
            urgent=segments.recover(),
            locations=config.locations,
            release=version("firstfault"),
            trimming=Trimming(files.volumes.end()),
            archived=files.volumes.values,
            snapshot=files.volumes.snapshot(DECIDER),
        )
        self._ledger_disk = LedgerDisk(files, self._core, machine, self._carry_out)
        self._store_disk = StoreDisk(segments, self._core.store, self._on_stored, self._on_loaded)
        network = Network(Peer("coordinator", name), config.credentials, machine.gate)
        self._endpoint = Endpoint(network, config.names)
        self._fronts = FrontLinks(
            len(me.urgent_ports), self._sift, self._on_host, self._on_taken, on_lost
        )
        self._alarm = Alarm(self._tick)
        self._grant = Grant(False, {}, self._core.members)
        # A gateway says nothing until it has read its files, and is not repaired meanwhile.
        self._reports = {
            folder: StoreStatus(folder=folder, unrepaired=self._core.members.names, covered="")
            for folder in map(bulk_folder, range(len(me.bulk_ports)))
        }
        for status in self._reports.values():
            self._on_report(status)
        self._gateways = [
            Pipe(StoreStatus, self._on_report, partial(on_lost, f"gateway {shard}"))
            for shard in range(len(me.bulk_ports))
        ]
        self._api = Pipe(Question, self._on_question, partial(on_lost, "the API process"))
        self._call_server = CallServer(
            self._core, machine, self._carry_out, self._stores, self._api.send
        )

    async def open(
        self,
        sock: socket.socket,
        fronts: list[socket.socket],
        gateways: list[socket.socket],
        api: socket.socket,
    ) -> None:
        self._endpoint.serve_peers(
            FromPeer | WantSnapshots | Snapshots, self._on_peer, Batch | Enquiry, self._on_post
        )
        self._link_to_peers()
        await self._endpoint.open(sock)
        self._tick()
        joins = map(self._join, self._gateways, gateways)
        await asyncio.gather(self._fronts.open(fronts), self._api.open(api), *joins)
        self._fronts.announce(self._core.members)

    def _link_to_peers(self) -> None:
        located = self._core.members.locate(self._config.locations).items()
        peers = {name: at.peer_address for name, at in located if name in self._core.peers}
        self._endpoint.link_to(peers)

    async def _join(self, gateway: Pipe, sock: socket.socket) -> None:
        await gateway.open(sock)
        gateway.send(frame(self._grant))

    def _sift(self, messages: list[tuple[str, FromHost]]) -> list[tuple[str, FromHost]]:
        return self._core.decider.sift(messages, self._machine.now())

    def _on_host(self, host: str, message: FromHost) -> None:
        # The hot path. A heartbeat answers no caller and changes no grant.
        if effects := self._core.on_host(host, message, self._machine.now()):
            self._perform(effects)

    def _on_taken(self) -> None:
        self._core.decider.has_read_to(self._fronts.read_to_s)
        self._settle()

    def _on_post(self, sender: str, message: Batch | Enquiry) -> None:
        if isinstance(message, Enquiry):
            self._perform(self._core.store.on_enquiry(sender, message))
        else:
            self._perform(self._core.post(sender, message, self._machine.now()))

    def _on_peer(self, peer: str, message: FromPeer | WantSnapshots | Snapshots) -> None:
        if isinstance(message, WantSnapshots | Snapshots):
            self._ledger_disk.on_message(peer, message)
            return
        self._carry_out(self._core.on_peer(peer, message, self._machine.now()))
        if isinstance(message, Envelope):
            self._ledger_disk.hear_count(peer, message.count)

    def _on_question(self, question: Question) -> None:
        self._call_server.on_question(question)

    def _on_report(self, status: StoreStatus) -> None:
        self._reports[status.folder] = status
        self._core.membership.gateways[status.folder] = status.settled, status.unrepaired

    def _on_stored(self, effect: Store, ok: bool) -> None:
        pressing = {each.host for each in effect.batches if each.telling or not is_routine(each)}
        at_once = []
        for each in self._core.on_stored(effect, ok, self._machine.now()):
            if isinstance(each, Send) and isinstance(each.message, Ack):
                self._send((each.to,), each.message, can_wait=each.to not in pressing)
            else:
                at_once.append(each)
        self._carry_out(at_once)

    def _on_loaded(self, load: LoadPage, batches: list[Batch], older: int | None) -> None:
        self._carry_out(self._core.on_loaded(load, batches, older, self._machine.now()))

    def _tick(self) -> None:
        core = self._core
        for work in (core.look, core.tick):
            before = self._machine.now()
            if core.ledger.is_deciding(before):
                core.decider.give_way(before)
            effects = work(before)
            after = self._machine.now()
            core.decider.rest(after.mono_s - before.mono_s, after)
            self._carry_out(effects)

    def _stores(self) -> tuple[StoreStatus, ...]:
        fronts = self._fronts.status
        urgent = self._store_disk.status(
            fronts.hosts, fronts.refusals + self._endpoint.network.refusals
        )
        return (urgent, *self._reports.values())

    def _carry_out(self, effects: Sequence[Effect]) -> None:
        core, told = self._core, self._grant
        if is_new_list := core.members is not told.members:
            _log.info("the coordinators have changed", names=",".join(core.members.names))
            self._link_to_peers()
            self._fronts.announce(core.members)
        if is_new_list or core.caught_up != told.caught_up or core.lives is not told.lives:
            if core.caught_up != told.caught_up:
                _log.info("caught up" if core.caught_up else "catching up", slot=len(core.entries))
            present = core.ledger.member.waiver or core.peers
            waived = tuple(peer for peer in core.peers if peer not in present)
            self._grant = Grant(core.caught_up, core.lives, core.members, waived)
            for gateway in self._gateways:
                gateway.send(frame(self._grant))
        self._perform(effects)
        self._call_server.review()

    def _perform(self, effects: Sequence[Effect]) -> None:
        for effect in effects:
            match effect:
                case Send():
                    self._send((effect.to,), effect.message)
                case Broadcast():
                    self._send(effect.to, effect.message)
                case Write():
                    self._ledger_disk.write(effect)
                case Recall():
                    self._ledger_disk.recall(effect)
                case Store():
                    self._store_disk.store(effect)
                case LoadPage():
                    self._store_disk.load(effect)
        self._settle()

    def _settle(self) -> None:
        self._fronts.flush()
        self._alarm.no_later_than(self._core.wake_at)

    def _send(self, to: tuple[str, ...], message: object, *, can_wait: bool = False) -> None:
        """A message is for hosts or for coordinators, never for both."""
        if to and self._endpoint.is_peer(to[0]):
            self._endpoint.send(to, frame(message))
        elif to:
            self._fronts.tell(to, message, can_wait=can_wait)
