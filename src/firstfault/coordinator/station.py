"""The sockets of the deciding process or of a gateway: hosts, and its counterparts elsewhere.

Both ends link to each other, and either connection carries messages. A coordinator that has just
started is therefore answered at once, on the connection that it made.
"""

import socket
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Any

import structlog

from firstfault.coordinator.agenda import Agenda, is_routine
from firstfault.evidence.batch import Batch
from firstfault.wire.frames import frame
from firstfault.wire.limits import COORDINATOR_LIMITS
from firstfault.wire.network import Accept, Connection, Link, Listener, Network
from firstfault.wire.peers import Address, Peer

BROADCAST_CHUNK = 64

_log = structlog.get_logger()


class Station:
    """`on_host` and `on_post` raise ValueError to refuse a message and end its connection."""

    _listener: Listener

    def __init__(
        self,
        network: Network,
        on_host: Callable[[str, Any], None],
        on_post: Callable[[str, Batch], None],
        on_peer: Callable[[str, Any], None],
    ) -> None:
        self.network = network
        self.agenda = Agenda()
        self.hosts: dict[str, Connection] = {}  # each one's newest connection
        self._on_host, self._on_post, self._on_peer = on_host, on_post, on_peer
        self._links: dict[str, Link] = {}
        self._callers: dict[str, Connection] = {}  # peers, and API processes that post events

    async def open(
        self, sock: socket.socket, peers: Mapping[str, Address], from_host: Any, from_peer: Any
    ) -> None:
        for name, address in peers.items():
            peer, deliver = Peer("coordinator", name), partial(self._on_peer, name)
            self._links[name] = self.network.link(
                address, peer, from_peer, deliver, limits=COORDINATOR_LIMITS
            )
        self._listener = await self.network.listen(
            sock,
            {
                "host": Accept(from_host),
                "coordinator": Accept(from_peer | Batch, COORDINATOR_LIMITS),
            },
            self._deliver,
            self._opened,
            self._closed,
        )

    def send(self, names: Iterable[str], message: object) -> None:
        """Whoever is absent or not reading misses it."""
        self._send(names, frame(message))

    def broadcast(self, names: Sequence[str], message: object) -> None:
        """Goes ahead of all else that waits, but lets the sockets be read meanwhile."""
        data = frame(message)
        self._send(names[:BROADCAST_CHUNK], data)
        for start in range(BROADCAST_CHUNK, len(names), BROADCAST_CHUNK):
            chunk = names[start : start + BROADCAST_CHUNK]
            self.agenda.add(partial(self._send, chunk, data), first=True)

    def _send(self, names: Iterable[str], data: bytes) -> None:
        for name in names:
            if host := self.hosts.get(name):
                host.send(data)
            elif (link := self._links.get(name)) and link.connected:
                link.send(data)
            elif caller := self._callers.get(name):
                caller.send(data)

    def _opened(self, connection: Connection) -> None:
        role, name = connection.peer
        is_coordinator = name in self._links or name == self.network.me.name
        if is_coordinator != (role == "coordinator"):
            connection.refuse(f"the configuration has no {connection.peer}")
        elif role == "host":
            self.hosts[name] = connection
        elif link := self._links.get(name):
            link.hurry()

    def _closed(self, connection: Connection) -> None:
        name = connection.peer.name
        if self.hosts.get(name) is connection:
            del self.hosts[name]
            if older := self._listener.to(connection.peer):
                self.hosts[name] = older

    def _deliver(self, connection: Connection, message: Any) -> None:
        role, name = connection.peer
        if isinstance(message, Batch):
            if message.lane == "urgent" and is_routine(message):
                self.agenda.add(partial(self._take, connection, message))
                return
        elif role == "coordinator":
            self._callers[name] = connection
            self._on_peer(name, message)
            return
        self._take(connection, message)

    def _take(self, connection: Connection, message: Any) -> None:
        role, name = connection.peer
        try:
            if role == "host":
                self._on_host(name, message)
            else:
                self._callers[f"{name}/api"] = connection
                self._on_post(f"{name}/api", message)
        except ValueError as error:
            connection.refuse(str(error))
        except Exception as error:
            # Every coordinator gets the same message, so to crash on it would stop them all.
            _log.exception("a message could not be handled", peer=str(connection.peer))
            connection.refuse(repr(error))
