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
from pathlib import Path

import structlog
from msgspec.structs import replace

from firstfault.config.cluster import Config
from firstfault.coordinator.agenda import is_routine
from firstfault.coordinator.call_server import CallServer
from firstfault.coordinator.calls import Grant, Question
from firstfault.coordinator.core import CoordinatorCore, Effect, Forbidden, FromHost, FromPeer
from firstfault.coordinator.endpoint import Endpoint
from firstfault.coordinator.first_job import first_job
from firstfault.coordinator.front_links import FrontLinks
from firstfault.coordinator.gateway_reports import GatewayReports
from firstfault.coordinator.ledger_disk import LedgerDisk
from firstfault.coordinator.ledger_files import DECIDER, LedgerFiles
from firstfault.coordinator.machine import Alarm, Machine
from firstfault.coordinator.served_lives import ServedLives
from firstfault.coordinator.store_disk import StoreDisk
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.ledger.chosen import Trimming
from firstfault.ledger.core import HEARS_HOSTS_S
from firstfault.ledger.messages import Recall, Write
from firstfault.store import extent
from firstfault.store.messages import Confirm, Enquiry, LoadPage, Store, WantCopies
from firstfault.store.segments import URGENT_FOLDER, URGENT_SEGMENT_BYTES, Segments, bulk_folder
from firstfault.store.status import StoreStatus
from firstfault.wire.frames import frame
from firstfault.wire.lives import excused
from firstfault.wire.messages import Ack
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer
from firstfault.wire.pipe import Pipe
from firstfault.wire.repeats import Repeats
from firstfault.wire.trust import holders_of, merged

WATCH_GAP_S = 1.0

_log = structlog.get_logger()


class Server:
    def __init__(
        self,
        config: Config,
        name: str,
        machine: Machine,
        on_lost: Callable[[str], None],
        on_superseded: Callable[[], None],
        on_damage: Callable[[str], None],
    ) -> None:
        """`on_lost` is told of a child process that has ended.

        `on_damage` is told of a file's loss once the coordinator can start again at no cost.
        """
        me = config.coordinator(name)
        self._config, self._machine, self._on_superseded = config, machine, on_superseded
        self._on_damage, self._has_met_damage = on_damage, False
        files = LedgerFiles(me.data, machine.disk)
        segments = Segments(
            me.data / URGENT_FOLDER,
            URGENT_SEGMENT_BYTES,
            int(config.retention.urgent_gib * 2**30),
            config.retention.keep_hours * 3600,
            machine.disk,
        )
        facts, archived = files.recover()
        self._core = CoordinatorCore(
            name,
            config.names,
            first_job(config, has_a_past=bool(facts or archived.slot)),
            machine.now(),
            nonce=secrets.randbits(62),
            log=facts,
            urgent=segments.recover(),
            locations=config.locations,
            release=version("firstfault"),
            trimming=Trimming(archived),
            archived=files.volumes.values,
            snapshot=files.volumes.snapshot(DECIDER),
        )
        self._core.ledger.member.files_are_whole = None
        _refuse_a_lone_gap(self._core, me.data, files)
        self._ledger_disk = LedgerDisk(
            files, self._core, machine, self._carry_out, self._tell_core_of_stores
        )
        self._served = ServedLives(me.data, self._core.ledger, self._on_served)
        self._store_disk = StoreDisk(
            segments, self._core.store, self._on_stored, self._on_loaded, self._tell_core_of_stores
        )
        network = Network(Peer("coordinator", name), config.credentials, machine.gate)
        self._endpoint = Endpoint(network, config.names)
        self._fronts = FrontLinks(
            len(me.urgent_ports), self._on_repeats, self._on_host, self._on_taken, on_lost
        )
        self._heard_a_host_s = machine.now().mono_s - HEARS_HOSTS_S
        self._alarm = Alarm(self._tick)
        self._grant = Grant(False, {}, self._core.members)
        self._reports = GatewayReports(map(bulk_folder, range(len(me.bulk_ports))))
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
            FromPeer, self._on_peer, Batch | Enquiry | Confirm | WantCopies, self._on_post
        )
        self._link_to_peers()
        await self._endpoint.open(sock)
        if not self._core.ledger.member.is_member:
            _log.warning(self._core.quorum(self._machine.now()).waiting_for)
        self._watch()
        self._tick()
        joins = map(self._join, self._gateways, gateways)
        await asyncio.gather(self._fronts.open(fronts), self._api.open(api), *joins)
        if self._core.caught_up:
            self._fronts.announce(self._core.members)

    def _link_to_peers(self) -> None:
        located = self._core.members.locate(self._config.locations).items()
        peers = {name: at.peer_address for name, at in located if name in self._core.peers}
        self._endpoint.link_to(peers, self._core.members.names)

    async def _join(self, gateway: Pipe, sock: socket.socket) -> None:
        await gateway.open(sock)
        gateway.send(frame(self._grant))

    def _on_repeats(self, run: Repeats) -> list[tuple[str, bytes]]:
        now = self._machine.now()
        self._heard_a_host_s = now.mono_s if run.groups else self._heard_a_host_s
        rest, orders = self._core.on_repeats(run, now)
        self._queue(orders)
        return rest

    def _on_host(self, host: str, message: FromHost) -> None:
        # The hot path. A heartbeat answers no caller and changes no grant.
        now = self._machine.now()
        self._heard_a_host_s = self._heard_a_host_s if isinstance(message, Batch) else now.mono_s
        if effects := self._core.on_host(host, message, now, self._fronts.arrival):
            self._queue(effects)  # it leaves with the rest of its slice

    def _on_taken(self) -> None:
        self._core.decider.has_read_to(self._fronts.read_to_s)
        self._core.decider.has_read_faults_to(self._fronts.faults_to_s, self._machine.now())
        self._settle()

    def _on_post(self, sender: str, message: Batch | Enquiry | Confirm | WantCopies) -> None:
        if isinstance(message, WantCopies):
            self._store_disk.search(message, partial(self._send, (sender,)))
        elif isinstance(message, Confirm):
            self._store_disk.confirm(message, partial(self._confirm, sender, message))
        elif isinstance(message, Enquiry):
            self._perform(self._core.store.on_enquiry(sender, message))
        else:
            self._perform(self._core.post(sender, message, self._machine.now()))

    def _confirm(self, sender: str, ask: Confirm) -> None:
        self._perform(self._core.store.on_confirm(sender, ask, self._machine.now()))

    def _on_peer(self, peer: str, message: FromPeer) -> None:
        try:
            effects = self._core.on_peer(peer, message, self._machine.now())
        except Forbidden as error:
            self._endpoint.refuse(peer, str(error))
        else:
            self._carry_out(effects)
        if self._core.ledger.is_superseded:
            self._on_superseded()

    def _on_served(self) -> None:
        self._core.ledger.wake_at = self._machine.now().mono_s  # its peers are told at once
        self._settle()

    def _on_question(self, question: Question) -> None:
        self._call_server.on_question(question)

    def _on_report(self, status: StoreStatus) -> None:
        self._reports.hear(status, self._machine.now().mono_s)
        self._tell_core_of_stores()

    def _watch(self) -> None:
        self._tell_core_of_stores()
        self._compare_credentials()
        self._core.ledger.hosts_unheard_s = self._machine.now().mono_s - self._heard_a_host_s
        asyncio.get_running_loop().call_later(WATCH_GAP_S, self._watch)

    def _compare_credentials(self) -> None:
        core, trusts = self._core, self._endpoint.network.trusts()
        core.ledger.trust = trusts.get(core.name)
        trusts |= core.ledger.peers_trusts(self._machine.now())
        core.credentials = merged([*holders_of(trusts), *self._fronts.status.credentials])

    def _tell_core_of_stores(self) -> None:
        core, (urgent, *bulk) = self._core, self._stores()
        if damage := next(filter(None, (s.damage for s in (urgent, *bulk))), ""):
            self._start_again(damage, bulk)
        core.ledger.store_trouble = next(filter(None, (s.trouble for s in (urgent, *bulk))), "")
        core.membership.gateways = {s.folder: (s.settled, s.unrepaired) for s in bulk}
        self._ledger_disk.review()
        self._store_disk.review()
        folders = [each.is_whole for each in (urgent, *bulk)]
        core.ledger.member.files_are_whole = None if None in folders else all(folders)
        core.repair_lacks = {s.folder: s.lacks for s in bulk}

    def _start_again(self, damage: str, bulk: list[StoreStatus]) -> None:
        """Until then it goes on voting, since its votes and recent values are all in memory."""
        core = self._core
        if not self._has_met_damage:
            self._has_met_damage = True
            _log.warning("starts again once the others can do without it", damage=damage)
        is_covered = all(each.covered == excused(core.lives, core.members) for each in bulk)
        if core.ledger.restart.is_safe(self._machine.now().mono_s, is_covered):
            self._on_damage(damage)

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
        core, now_s = self._core, self._machine.now().mono_s
        if damage := self._ledger_disk.damage:
            urgent = replace(urgent, is_whole=False, damage=damage, trouble=damage)
        if not (urgent.is_whole and self._ledger_disk.is_whole):
            urgent = replace(urgent, is_whole=False, unrepaired=(core.name,))
        if core.caught_up and core.ledger.served.get(core.name, 0) < core.ledger.member.life:
            urgent = replace(urgent, unrepaired=(core.name,))  # its disk may still look old
        has_quorum = core.ledger.has_quorum(now_s)
        return (urgent, *self._reports.current(core.members.names, core.lives, now_s, has_quorum))

    def _carry_out(self, effects: Sequence[Effect]) -> None:
        core, told = self._core, self._grant
        if is_new_list := core.members is not told.members:
            _log.info("the coordinators have changed", names=",".join(core.members.names))
            self._link_to_peers()
        # A process that has not caught up may hold another ledger's list.
        if core.caught_up and (is_new_list or not told.caught_up):
            self._fronts.announce(core.members)
        waived = core.ledger.member.waived
        is_news = core.caught_up != told.caught_up or waived != told.waived
        if is_new_list or is_news or core.lives is not told.lives:
            if core.caught_up != told.caught_up:
                _log.info("caught up" if core.caught_up else "catching up", slot=len(core.entries))
            self._grant = Grant(core.caught_up, core.lives, core.members, waived)
            for gateway in self._gateways:
                gateway.send(frame(self._grant))
        self._perform(effects)
        self._served.review()
        self._call_server.review()

    def _perform(self, effects: Sequence[Effect]) -> None:
        self._queue(effects)
        self._settle()

    def _queue(self, effects: Sequence[Effect]) -> None:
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

    def _settle(self) -> None:
        self._fronts.flush()
        self._alarm.no_later_than(self._core.wake_at)

    def _send(self, to: tuple[str, ...], message: object, *, can_wait: bool = False) -> None:
        """A message is for hosts or for coordinators, never for both."""
        if to and self._endpoint.is_peer(to[0]):
            self._endpoint.send(to, frame(message))
        elif to:
            self._fronts.tell(to, message, can_wait=can_wait)


def _refuse_a_lone_gap(core: CoordinatorCore, data: Path, files: LedgerFiles) -> None:
    """No peer can fill it, so its slots would be decided a second time. Raises ValueError."""
    memory = core.ledger.member.memory
    is_unfinished = memory.vote(len(memory.chosen)).value is not None
    # Without its start, nothing else could be found.
    has_no_start = files.log.was_rewritten and not core.ledger.began_whole
    has_hole = memory.has_gap and not is_unfinished
    if len(core.members.names) == 1 and (has_no_start or has_hole or files.has_lost_its_end):
        onward = f". To go on without any later records, delete {data / extent.FILE}"
        raise ValueError(
            f"the ledger in {data} is damaged after its first {len(memory.chosen):,} records, and"
            " there is no other coordinator. Restore it, or move that folder aside to start afresh"
            + ("" if has_no_start or has_hole else onward)
        )
