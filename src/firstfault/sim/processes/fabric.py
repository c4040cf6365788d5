"""The training network, as one process sees it: TCP between processes, a queue within one.

Like TCP over a bad link, it holds what a fault blocks, and delivers it in order afterwards.
A message arrives as of when its rank sent it, plus the least time that its connection has lately
taken. So waits for a core, at either end or between, are not charged to the network.
"""

import asyncio
import errno
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from math import inf

from msgspec import Struct

from firstfault import tasks
from firstfault.rank.driver.messages import Part
from firstfault.rank.routes import Address as Assignment
from firstfault.sim.physical.held import Held, Stream
from firstfault.sim.physical.physics import Physics
from firstfault.sim.processes.layout import Layout
from firstfault.sim.rank.messages import Chunk, Message, Reset, own_groups
from firstfault.wire.frames import frame
from firstfault.wire.limits import ConnectionLimits
from firstfault.wire.network import Allowed, Connection, Listener, Network, PeerLink
from firstfault.wire.peers import Address, Peer

MAX_UNSENT_BYTES = 64 << 20  # for one peer that is down, frozen or slow
MAX_DELIVERIES_A_TURN = 256  # so that what they send leaves while the rest are delivered
MAX_DRIFT = 1e-4  # between two machines' clocks
REBIND_S = 0.02
LIMITS = ConnectionLimits(MAX_UNSENT_BYTES, 1e9, 1e12, MAX_UNSENT_BYTES, 1024)

_Endpoint = tuple[Address, Peer]


Deliver = Callable[[Message, float], None]  # with the time as of which it arrives


class _Packet(Struct, array_like=True, gc=False):
    to: list[Assignment]
    message: Message
    at_s: float


class _Parcel(Struct, frozen=True, array_like=True, gc=False):
    sent_s: float  # on the same clock as its packets' times
    packets: list[_Packet]


class Fabric:
    def __init__(self, layout: Layout, physics: Physics, network: Network) -> None:
        self.ranks: dict[Assignment, Deliver] = {}  # those that run in this process
        self._layout, self._network = layout, network
        self._loop = asyncio.get_running_loop()
        self._own: _Endpoint | None = None
        self._listening: asyncio.Task[Listener] | None = None
        self._endpoints: dict[Assignment, _Endpoint] = {}
        self._links: dict[_Endpoint, PeerLink] = {}
        self._outgoing: dict[_Endpoint, list[_Packet]] = {}
        self._arrived: deque[_Packet] = deque()
        self._held = Held[tuple[Assignment, Message]](physics, layout.scenario.network.backoff)
        self._last: dict[Connection, _Packet] = {}
        self._quickest: dict[Connection, tuple[float, float]] = {}  # with when that was
        self._scheduled = False

    def attach(self, assignment: Assignment, deliver: Deliver) -> None:
        self.ranks[assignment] = deliver
        if self._own is None:
            self._own = self._layout.rank_endpoint(*assignment)
            self._listening = tasks.start(self._listen(self._own[0]))

    def post(
        self, source: str, to: Sequence[Assignment], message: Message, at_s: float = inf
    ) -> None:
        held, in_the_way = self._held, self._held.in_the_way
        packets: dict[_Endpoint, _Packet] = {}
        for assignment in to:
            if in_the_way and held.holds(
                source, assignment[0], message, (assignment, message), time.monotonic()
            ):
                continue
            if (endpoint := self._endpoints.get(assignment)) is None:
                endpoint = self._endpoints[assignment] = self._layout.rank_endpoint(*assignment)
            if endpoint in packets:
                packets[endpoint].to.append(assignment)
            else:
                packets[endpoint] = _Packet([assignment], message, at_s)
        for endpoint, packet in packets.items():
            if endpoint == self._own:
                self._arrived.append(packet)
            else:
                self._outgoing.setdefault(endpoint, []).append(packet)
        self._schedule()

    def release(self) -> None:
        """Tries again all that faults have held."""
        now_s = time.monotonic()
        for at_s, stream in self._held.retries(now_s):
            self._loop.call_later(at_s - now_s, self._retry, stream)

    def _retry(self, stream: Stream) -> None:
        for assignment, message in self._held.retry(stream):
            self.post(stream.source, [assignment], message)

    def _schedule(self) -> None:
        if not self._scheduled:
            self._scheduled = True
            self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        try:
            self._deliver()
        finally:
            self._scheduled = False
        outgoing, self._outgoing = self._outgoing, {}
        for endpoint, packets in outgoing.items():
            link = self._links.get(endpoint) or self._connect(endpoint)
            link.send(frame(_Parcel(time.monotonic(), packets)))
            link.hurry()
        if self._arrived:
            self._schedule()

    def _deliver(self) -> None:
        arrived, ranks, budget = self._arrived, self.ranks, MAX_DELIVERIES_A_TURN
        while arrived and budget > 0:
            packet = arrived.popleft()
            budget -= len(packet.to)
            for assignment in packet.to:
                if deliver := ranks.get(assignment):
                    deliver(packet.message, packet.at_s)

    def _connect(self, endpoint: _Endpoint) -> PeerLink:
        link = self._links[endpoint] = self._network.link(
            *endpoint,
            receives=None,
            on_message=lambda nothing: None,
            on_close=partial(self._forget, endpoint),
            limits=LIMITS,
            backlog_bytes=MAX_UNSENT_BYTES,
        )
        return link

    def _forget(self, endpoint: _Endpoint) -> None:
        self._links.pop(endpoint).close()

    async def _listen(self, address: Address) -> Listener:
        accept = Allowed(_Parcel, LIMITS)
        while True:
            try:
                return await self._network.listen(
                    address, {"host": accept}, self._receive, on_close=self._peer_gone
                )
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            await asyncio.sleep(REBIND_S)  # the GPU's last process is still being killed

    def _receive(self, connection: Connection, parcel: _Parcel) -> None:
        packets, now_s = parcel.packets, time.monotonic()
        least_s, at_s = self._quickest.get(connection, (inf, now_s))
        # This holds the difference between the two clocks as well.
        later_s = min(now_s - parcel.sent_s, least_s + MAX_DRIFT * (now_s - at_s))
        self._quickest[connection] = later_s, now_s
        for packet in packets:
            packet.at_s += later_s
        self._last[connection] = packets[-1]
        self._arrived.extend(packets)
        self._schedule()

    def _peer_gone(self, connection: Connection) -> None:
        """A rank with a process of its own was killed, and its kernel closed its connections."""
        self._quickest.pop(connection, None)
        last = self._last.pop(connection, None)
        if last and isinstance(last.message, Chunk | Part) and not self._layout.packs:
            sender = last.message.sender
            self.post(connection.peer.name, last.to, Reset(sender, own_groups(sender.generation)))
