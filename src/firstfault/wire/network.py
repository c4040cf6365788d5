"""Listeners, and links that reconnect by themselves.

Without credentials only loopback addresses are used, and a peer is whoever it says it is. With
them every connection is mutual TLS, and a peer is whoever its certificate says.
"""

from __future__ import annotations

import asyncio
import random
import socket
import ssl
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import structlog

from firstfault import tasks
from firstfault.wire import tls
from firstfault.wire.accepting import BACKLOG, serve
from firstfault.wire.addresses import AddressBook
from firstfault.wire.connection import Allowed, Connection, Gate
from firstfault.wire.frames import frame
from firstfault.wire.keyring import Keyring
from firstfault.wire.limits import (
    CONNECT_TIMEOUT_S,
    GREETING_TIMEOUT_S,
    LINK_LIMITS,
    ConnectionLimits,
)
from firstfault.wire.peers import Address, Peer, PeerRole, is_loopback
from firstfault.wire.trust import Trust

__all__ = ["Allowed", "Connection", "Gate", "Listener", "Network", "PeerLink", "bind"]

_JITTER = random.SystemRandom()  # in a rank, the module's own generator is the script's
FIRST_RETRY_S = 0.05
LONGEST_RETRY_S = 2.0
TRIES_PER_S = 1500  # of a whole crowd, at a machine that is too busy to answer in time
COMPLAINT_GAP_S = 1.0
_UNGREETED = "it has not greeted us"

_log = structlog.get_logger()


def bind(address: Address) -> socket.socket:
    """A listening socket. Raises OSError, whose text names the address."""
    family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
    return socket.create_server(address, family=family, backlog=BACKLOG)


class Network:
    """One party's access to the others. Raises CredentialsError if it cannot prove itself."""

    def __init__(
        self,
        me: Peer,
        credentials: Path | None,
        gate: Gate | None = None,
        book: AddressBook | None = None,
    ) -> None:
        self.me, self.credentials, self.gate = me, credentials, gate
        self.book = book or AddressBook()
        self.crowd = 1  # how many links like its own each peer's machine has, if that is known
        self.refusals = 0  # connections ended because the peer broke a rule
        self.keyring = Keyring(credentials, me) if credentials else None
        self._quiet_until_s = 0.0

    def trusts(self) -> dict[str, Trust]:
        """Its own credentials, and those of callers that cannot connect with theirs."""
        ring = self.keyring
        return ring.refused_callers | {self.me.name: ring.trust} if ring else {}

    async def listen(
        self,
        address: Address | socket.socket,
        accepts: Mapping[PeerRole, Allowed],
        on_message: Callable[[Connection, Any], None],
        on_open: Callable[[Connection], None] | None = None,
        on_close: Callable[[Connection], None] | None = None,
    ) -> Listener:
        self._guard(address.getsockname()[0] if isinstance(address, socket.socket) else address[0])
        sock = address if isinstance(address, socket.socket) else bind(address)
        listener = Listener(self, Address(*sock.getsockname()[:2]), accepts, on_message)
        listener.on_open, listener.on_close = on_open, on_close
        listener.server = await serve(
            sock,
            lambda: Connection(listener, self.me, self.gate),
            self.keyring.server if self.keyring else None,
        )
        return listener

    def link(
        self,
        address: Address,
        peer: Peer,
        receives: Any,
        on_message: Callable[[Any], None],
        on_open: Callable[[], None] | None = None,
        on_close: Callable[[], None] | None = None,
        limits: ConnectionLimits = LINK_LIMITS,
        backlog_bytes: int = 0,
    ) -> PeerLink:
        """While the link is down, up to `backlog_bytes` wait for it. The rest is dropped."""
        self._guard(address.host)
        link = PeerLink(self, address, peer, Allowed(receives, limits), on_message, backlog_bytes)
        link.on_open, link.on_close = on_open, on_close
        return link

    def complain(self, who: str, reason: str) -> None:
        """Counts every refusal, but logs few: a bad client must not fill the disk."""
        self.refusals += 1
        if (now_s := asyncio.get_running_loop().time()) >= self._quiet_until_s:
            self._quiet_until_s = now_s + COMPLAINT_GAP_S
            _log.warning("connection refused", peer=who, reason=ascii(reason[:300])[1:-1])

    def _guard(self, host: str) -> None:
        if self.credentials is None and not is_loopback(host):
            raise tls.CredentialsError(
                f"{host} is not a loopback address, so credentials are required; "
                "`firstfault init` writes them"
            )


class Listener:
    server: asyncio.AbstractServer
    on_open: Callable[[Connection], None] | None
    on_close: Callable[[Connection], None] | None

    def __init__(
        self,
        network: Network,
        address: Address,
        accepts: Mapping[PeerRole, Allowed],
        on_message: Callable[[Connection, Any], None],
    ) -> None:
        self.address = address
        self.connections: dict[Peer, list[Connection]] = {}  # oldest first
        self.deliver = on_message
        self._network, self._accepts = network, accepts
        self._closed = False

    def to(self, peer: Peer) -> Connection | None:
        connections = self.connections.get(peer)
        return connections[-1] if connections else None

    def close(self) -> None:
        self._closed = True
        self.server.close()
        for connection in [each for peer in self.connections.values() for each in peer]:
            connection.abort()

    def admit(self, peer: Peer) -> Allowed:
        if peer.role not in self._accepts or self._closed:
            raise ValueError(f"{peer} may not connect to {self.address}")
        return self._accepts[peer.role]

    def opened(self, connection: Connection) -> None:
        connections = self.connections.setdefault(connection.peer, [])
        connections.append(connection)
        for oldest in connections[: -self._accepts[connection.peer.role].limits.connections]:
            oldest.abort()
        if self.on_open:
            self.on_open(connection)

    def refused(self, connection: Connection, reason: str) -> None:
        self._network.complain(connection.origin, reason)

    def closed(self, connection: Connection) -> None:
        if connection not in (connections := self.connections.get(connection.peer, [])):
            return
        connections.remove(connection)
        if not connections:
            del self.connections[connection.peer]
        if self.on_close:
            self.on_close(connection)


class PeerLink:
    on_open: Callable[[], None] | None
    on_close: Callable[[], None] | None

    def __init__(
        self,
        network: Network,
        address: Address,
        peer: Peer,
        accept: Allowed,
        on_message: Callable[[Any], None],
        backlog_bytes: int,
    ) -> None:
        self.address, self.peer = address, peer
        self.trouble = "not connected yet"  # why it is down; "" while it is up
        self._network, self._accept, self._on_message = network, accept, on_message
        self._connection: Connection | None = None
        self._backlog: list[bytes] = []
        self._backlog_room = backlog_bytes
        self._retry_s, self._timeout_s = FIRST_RETRY_S, CONNECT_TIMEOUT_S
        self._told: Trust | None = None
        self._ungreeted = 0  # connections in a row
        self._loop = asyncio.get_running_loop()
        self._wake = asyncio.Event()
        self._task = tasks.keep_running(f"the link to {peer}", self._stay_connected, self._failed)

    @property
    def connected(self) -> bool:
        return self._connection is not None and self._connection.open

    @property
    def writable(self) -> bool:
        return self._connection is not None and self._connection.writable

    def send(self, data: bytes) -> bool:
        """Sends whole frames. False means that they were dropped."""
        if self._connection is not None and self._connection.open:
            return self._connection.send(data)
        if len(data) > self._backlog_room:
            return False
        self._backlog.append(data)
        self._backlog_room -= len(data)
        return True

    def tell_trust(self) -> None:
        """Says which credentials this machine has, unless the peer knows that."""
        ring = self._network.keyring
        if ring and self.connected and (trust := ring.trust) != self._told:
            self._told = trust if self.send(frame(trust)) else None

    def hurry(self) -> None:
        """There is news that the peer is up, so do not sit out the wait before the next try."""
        if self._connection is None:
            self._wake.set()

    def close(self) -> None:
        self.on_open = self.on_close = None
        self._task.cancel()
        if self._connection is not None:
            self._connection.abort()

    def _failed(self, reason: str) -> None:
        self.trouble = reason

    async def _stay_connected(self) -> None:
        while True:
            self._wake.clear()
            try:
                connection = await self._connect()
            except ssl.SSLCertVerificationError as error:
                self.trouble = tls.why_untrusted(error)
                self._network.complain(str(self.peer), self.trouble)
            except OSError as error:
                self.trouble = error.strerror or str(error) or "it did not answer"
            else:
                while self._connection is connection:
                    self._wake.clear()
                    await self._wake.wait()
                self._wake.clear()
            # Jitter spreads out the thousands of agents that lost one coordinator together.
            wait_s = self._retry_s * _JITTER.uniform(0.5, 1)
            self._retry_s = min(2 * self._retry_s, LONGEST_RETRY_S)
            timer = self._loop.call_later(wait_s, self._wake.set)
            await self._wake.wait()
            timer.cancel()

    async def _connect(self) -> Connection:
        target = await self._network.book.resolve_soon(self.address.host), self.address.port
        family = socket.AF_INET6 if ":" in self.address.host else socket.AF_INET
        sock = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        timeout_s, self._timeout_s = self._timeout_s, CONNECT_TIMEOUT_S
        try:
            async with asyncio.timeout(timeout_s):
                await self._loop.sock_connect(sock, target)
        except BaseException as error:
            sock.close()
            if isinstance(error, TimeoutError):  # a crowd's fresh tries would keep it that slow
                most_s = max(CONNECT_TIMEOUT_S, self._network.crowd / TRIES_PER_S)
                self._timeout_s = min(2 * timeout_s, most_s)
            raise
        network = self._network
        context, name = network.keyring.calling() if network.keyring else (None, None)
        connection = _Outgoing(self, network.me, network.gate)
        await self._loop.create_connection(
            lambda: connection,
            sock=sock,
            ssl=context,
            server_hostname=name,
            ssl_handshake_timeout=GREETING_TIMEOUT_S if context else None,
        )
        return connection

    def made(self, connection: Connection) -> None:
        self._connection = connection
        self.trouble = _UNGREETED
        self._ungreeted += 1

    def admit(self, peer: Peer) -> Allowed:
        if peer != self.peer:
            raise ValueError(f"{peer} answered at {self.address}, not {self.peer}")
        return self._accept

    def opened(self, connection: Connection) -> None:
        self.trouble, self._retry_s, self._told = "", FIRST_RETRY_S, None
        self._ungreeted = 0
        if self._backlog:
            waiting, self._backlog = b"".join(self._backlog), []
            self._backlog_room += len(waiting)
            connection.send(waiting)
        if self.on_open:
            self.on_open()

    def deliver(self, connection: Connection, message: Any) -> None:
        self._on_message(message)

    def refused(self, connection: Connection, reason: str) -> None:
        self.trouble = reason
        self._network.complain(str(self.peer), reason)

    def closed(self, connection: Connection) -> None:
        if connection is not self._connection:
            return
        self._connection = None
        self.trouble = self.trouble or "the connection was closed"
        # Once, it may have been the peer's death.
        if self._network.keyring and self.trouble == _UNGREETED and self._ungreeted > 1:
            self.refused(connection, tls.TURNED_AWAY)
        self._wake.set()
        if connection.peer == self.peer and self.on_close:
            self.on_close()


class _Outgoing(Connection):
    def __init__(self, link: PeerLink, me: Peer, gate: Gate | None) -> None:
        super().__init__(link, me, gate)
        self._link = link

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._link.made(self)
