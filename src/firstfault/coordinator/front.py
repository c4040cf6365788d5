"""A front: one process that holds one share of the hosts' urgent connections.

Handshakes, encryption and a system call for each message are most of what a host costs. FrontLinks
bear those, so the deciding process reads many hosts' messages at a time, and writes a plan once.
A front stores nothing. It gives each batch to the keeper too, and passes on the keeper's acks.

A front with many hosts works in `rounds`, which only those two can break. Each round says how far
it has read, so that a heartbeat which is still in a queue here is not taken for a missed one.
"""

import asyncio
import socket
import time
from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial

from firstfault.config.cluster import Config
from firstfault.coordinator.agenda import Agenda, is_routine
from firstfault.coordinator.backlog import REPORTS_PER_TURN, Backlog
from firstfault.coordinator.calls import Acks, Disconnect, FrontStatus, Tell, ToHosts, ToKeep
from firstfault.coordinator.core import FromHost
from firstfault.coordinator.endpoint import Endpoint
from firstfault.coordinator.machine import Alarm, Machine
from firstfault.coordinator.rounds import HOSTS_FOR_ROUNDS, sleep_through
from firstfault.evidence.batch import Batch, check_header, unseal
from firstfault.wire.frames import frame
from firstfault.wire.limits import MAX_COORDINATOR_FRAME_BYTES, MAX_HOST_FRAME_BYTES
from firstfault.wire.members import Members
from firstfault.wire.messages import Heartbeat
from firstfault.wire.network import Connection, Network
from firstfault.wire.peers import Peer
from firstfault.wire.pipe import Pipe
from firstfault.wire.trust import Holders, Trust, holders_of

ROUND_S = 0.02  # a fatal record waits for up to one
IDLE_ROUND_S = 0.08  # with nothing to pass on but how far it has read
# So that any run fits a frame, though its last turn is taken whole.
RUN_MESSAGES = MAX_COORDINATOR_FRAME_BYTES // MAX_HOST_FRAME_BYTES - 1 - REPORTS_PER_TURN
UNREAD_BYTES = 64 << 10  # while more than this waits in the pipe, messages wait in the backlog
SEND_CHUNK = 64
REMEMBERED_BATCHES = 32  # of each host, so that the decider is passed no resend
REPORT_GAP_S = 0.5
COMPARE_GAP_S = 2.0


class Front:
    def __init__(
        self, config: Config, name: str, machine: Machine, stop: Callable[[], None]
    ) -> None:
        network = Network(Peer("coordinator", name), config.credentials, machine.gate)
        self._endpoint = Endpoint(network, config.names)
        self._parent = Pipe(ToHosts | Disconnect | Members, self._on_parent, stop, UNREAD_BYTES)
        self._keeper = Pipe(Acks, self._on_acks, stop)
        self._to_keep = ToKeep([], [])
        self._passed = defaultdict[str, deque[tuple[int, int, int]]](
            partial(deque, maxlen=REMEMBERED_BATCHES)
        )
        self._in_file = Members(config.names, locations=config.locations)
        self._listed = 0  # the digest of that list, while this coordinator serves under it
        self._told: dict[str, Connection | None] = {}  # on which each host was last sent that list
        self._trusts: dict[str, Trust] = {}
        self._holders: tuple[Holders, ...] = ()
        self._compared_at_s = 0.0
        self._agenda = Agenda()
        self._round_is_due = asyncio.Event()
        self._alarm = Alarm(self._round_is_due.set)
        self._backlog = Backlog()
        self._has_hurried = False  # a round's first fault leaves at once, and any others together
        self._add_repeat = self._backlog.add_repeat  # one object for all connections

    async def run(self, sock: socket.socket, keeper: socket.socket, parent: socket.socket) -> None:
        parent.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, UNREAD_BYTES)
        await asyncio.gather(self._parent.open(parent), self._keeper.open(keeper))
        self._endpoint.serve_hosts(FromHost | Trust, self._on_host)
        await self._endpoint.open(sock)
        reported_at_s = 0.0
        while True:
            began_s = time.monotonic()
            await asyncio.sleep(0)  # the event loop reads every socket
            self._backlog.has_read_to(began_s)
            self._have_kept()
            self._pass_on()
            self._has_hurried = False
            if began_s - reported_at_s >= REPORT_GAP_S:
                self._parent.send(frame(self._status(began_s)))
                reported_at_s = began_s
            await self._rest(sock, keeper, parent, began_s)

    def _status(self, now_s: float) -> FrontStatus:
        hosts, network = self._endpoint.hosts, self._endpoint.network
        if network.keyring and now_s - self._compared_at_s >= COMPARE_GAP_S:
            self._trusts = {host: trust for host, trust in self._trusts.items() if host in hosts}
            trusts = network.trusts() | self._trusts
            del trusts[network.me.name]  # the deciding process tells of that
            self._holders, self._compared_at_s = tuple(holders_of(trusts)), now_s
        return FrontStatus(len(hosts), network.refusals, self._holders)

    async def _rest(
        self, sock: socket.socket, keeper: socket.socket, parent: socket.socket, began_s: float
    ) -> None:
        if len(self._endpoint.hosts) < HOSTS_FOR_ROUNDS:
            self._round_is_due.clear()
            self._alarm.no_later_than(began_s + IDLE_ROUND_S)
            await self._round_is_due.wait()
            return
        # All fronts keep to the same times, so the deciding process wakes once for them all.
        await sleep_through(
            (began_s // ROUND_S + 1) * ROUND_S,
            sock,
            (parent, keeper),
            lambda: self._agenda.busy,
            lambda: () if self._parent.writable else (parent,),
        )

    def _on_host(self, host: str, message: FromHost | Trust) -> None:
        if isinstance(message, Trust):
            self._trusts[host] = message
            return
        if isinstance(message, Heartbeat):
            self._on_heartbeat(host, message)
        else:
            self._on_batch(host, message)
        self._round_is_due.set()

    def _on_heartbeat(self, host: str, beat: Heartbeat) -> None:
        hosts = self._endpoint.hosts
        connection, is_checked = hosts.get(host), bool(self._listed and beat.listed)
        is_amiss = is_checked and beat.listed != self._listed
        # The file may have been edited. If only its addresses were, no digest shows that.
        if is_amiss or (is_checked and self._told.get(host) is not connection):
            self._told[host] = connection
            self._endpoint.send((host,), frame(self._in_file))
        self._backlog.add(host, beat)
        if connection:  # a repeat then needs none of this, and wakes nobody
            is_quick = len(hosts) >= HOSTS_FOR_ROUNDS and not is_amiss
            connection.shortcut = self._add_repeat if is_quick else None

    def _on_batch(self, host: str, batch: Batch) -> None:
        if batch.host != host:
            raise ValueError(f"{host} may not send events for {batch.host}")
        span, pressing = (batch.incarnation, batch.first, batch.count), not is_routine(batch)
        check_header(batch, "urgent")
        if not (is_seen := span in (passed := self._passed[host])):
            unseal(batch)  # so that none is stored which nobody can read
            if is_seen := self._backlog.add(host, batch, pressing=pressing, at_s=time.monotonic()):
                passed.append(span)
                if pressing and not self._has_hurried:
                    self._has_hurried = True
                    self._pass_on()
        run = self._to_keep
        (run.batches if is_seen else run.unseen).append(batch)
        if len(run.batches) + len(run.unseen) >= RUN_MESSAGES:
            self._have_kept()

    def _have_kept(self) -> None:
        """What a keeper that is far behind misses, its agent sends again."""
        if self._to_keep.batches or self._to_keep.unseen:
            self._keeper.send(frame(self._to_keep))
            self._to_keep = ToKeep([], [])

    def _on_acks(self, acks: Acks) -> None:
        """Not in slices, or a front that is short of CPU would read more than it answers."""
        for host, data in acks.frames:
            self._endpoint.send((host,), data)

    def _pass_on(self) -> None:
        while self._parent.writable:
            self._parent.send(frame(self._backlog.take(RUN_MESSAGES)))
            if not self._backlog:
                return

    def _on_parent(self, message: ToHosts | Disconnect | Members) -> None:
        if isinstance(message, ToHosts):
            for tell in message.tells:
                self._tell(tell)
        elif isinstance(message, Members):
            self._listed = 0 if message.number else message.digest
            for each in self._endpoint.hosts.values():
                each.shortcut = None
            if message.number:
                self._endpoint.greet_hosts(frame(message))
        elif connection := self._endpoint.hosts.get(message.host):
            connection.refuse(message.reason)

    def _tell(self, tell: Tell) -> None:
        """A long list lets the sockets be read meanwhile."""
        hosts = [host for host in tell.hosts if host in self._endpoint.hosts]
        data = frame(tell.message) if hosts else b""
        for start in range(0, len(hosts), SEND_CHUNK):
            send = partial(self._endpoint.send, hosts[start : start + SEND_CHUNK], data)
            if start:
                self._agenda.add(send)
            else:
                send()
