"""The deciding process: a shell around the coordinator's core.

It takes heartbeats and the urgent lane from its fronts, the other coordinators' messages, and
nothing else. The ledger's log has a thread, so the event loop waits for no sync. Its keeper stores
and acknowledges the urgent lane, and speaks to peers and APIs through this process.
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

from firstfault import tasks
from firstfault.config.cluster import Config
from firstfault.coordinator.call_server import CallServer
from firstfault.coordinator.calls import Grant, Kept, Question, Relay
from firstfault.coordinator.core import CoordinatorCore, Effect, Forbidden, FromHost, FromPeer
from firstfault.coordinator.endpoint import Endpoint
from firstfault.coordinator.first_job import first_job
from firstfault.coordinator.front_links import FrontLinks
from firstfault.coordinator.gateway_reports import GatewayReports
from firstfault.coordinator.keeping import Covered, ToKeeper
from firstfault.coordinator.ledger_disk import LedgerDisk
from firstfault.coordinator.ledger_files import DECIDER, LedgerFiles
from firstfault.coordinator.machine import Alarm, Machine
from firstfault.coordinator.served_lives import ServedLives
from firstfault.coordinator.unseen import Unseen, stored_in
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.ledger.chosen import Trimming
from firstfault.ledger.core import HEARS_HOSTS_S
from firstfault.ledger.messages import Recall, Write
from firstfault.store import extent
from firstfault.store.messages import Confirm, Enquiry, WantCopies
from firstfault.store.segments import URGENT_FOLDER, bulk_folder
from firstfault.store.status import StoreStatus
from firstfault.wire.frames import frame
from firstfault.wire.lives import excused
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
        facts, archived = files.recover()
        self._core = CoordinatorCore(
            name,
            config.names,
            first_job(config, has_a_past=bool(facts or archived.slot)),
            machine.now(),
            nonce=secrets.randbits(62),
            log=facts,
            urgent=stored_in(me.data / URGENT_FOLDER),
            has_keeper=True,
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
        network = Network(Peer("coordinator", name), config.credentials, machine.gate)
        self._endpoint = Endpoint(network, config.names)
        self._fronts = FrontLinks(
            len(me.urgent_ports), self._on_repeats, self._on_host, self._on_taken, on_lost
        )
        self._heard_a_host_s = machine.now().mono_s - HEARS_HOSTS_S
        self._alarm = Alarm(self._tick)
        self._grant = Grant(False, {}, self._core.members)
        self._reports = GatewayReports(
            (URGENT_FOLDER, *map(bulk_folder, range(len(me.bulk_ports))))
        )
        self._keeper = Pipe(Kept | Covered | Relay, self._on_keeper, partial(on_lost, "the keeper"))
        self._unseen = Unseen(me.data / URGENT_FOLDER, self._on_unseen)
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
        keeper: socket.socket,
        api: socket.socket,
    ) -> None:
        self._endpoint.serve_peers(
            FromPeer, self._on_peer, Batch | Enquiry | Confirm | WantCopies, self._on_post
        )
        await self._keeper.open(keeper)
        tasks.start(self._unseen.run())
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
        if isinstance(message, Batch):
            self._perform(self._core.post(sender, message, self._machine.now()))
        else:
            self._perform([self._core.to_keeper(sender, message)])

    def _on_keeper(self, news: Kept | Covered | Relay) -> None:
        if isinstance(news, Relay):
            self._endpoint.send((news.to,), news.data)
        elif isinstance(news, Covered):
            self._carry_out(self._core.on_covered(news, self._machine.now()))
        else:
            if news.expired:
                self._core.keeper.on_expired(news.expired)
            if news.unseen_from is not None:
                self._unseen.read_from(news.unseen_from)
            self._on_report(news.status)

    def _on_unseen(self, batches: list[Batch]) -> None:
        self._perform(self._core.on_kept(batches, self._machine.now()))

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
        self._queue([self._core.to_keeper()])  # one that was far behind may have missed a change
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
        core, fronts, now_s = self._core, self._fronts.status, self._machine.now().mono_s
        has_quorum = core.ledger.has_quorum(now_s)
        urgent, *bulk = self._reports.current(core.members.names, core.lives, now_s, has_quorum)
        refusals = fronts.refusals + self._endpoint.network.refusals
        urgent = replace(urgent, hosts=fronts.hosts, refusals=refusals, unrepaired=(), lives={})
        if damage := self._ledger_disk.damage:
            urgent = replace(urgent, is_whole=False, damage=damage, trouble=damage)
        if not self._ledger_disk.is_whole:
            urgent = replace(urgent, is_whole=False)
        if not urgent.is_whole:
            urgent = replace(urgent, unrepaired=(core.name,))
        if core.caught_up and core.ledger.served.get(core.name, 0) < core.ledger.member.life:
            urgent = replace(urgent, unrepaired=(core.name,))  # its disk may still look old
        return (urgent, *bulk)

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
            self._queue([core.to_keeper()])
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
                case ToKeeper():
                    self._keeper.send(frame(effect))

    def _settle(self) -> None:
        self._fronts.flush()
        self._alarm.no_later_than(self._core.wake_at)

    def _send(self, to: tuple[str, ...], message: object) -> None:
        """A message is for hosts or for coordinators, never for both."""
        if to and self._endpoint.is_peer(to[0]):
            self._endpoint.send(to, frame(message))
        elif to:
            self._fronts.tell(to, message)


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
