"""Probes between hosts on the training network: pings over UDP, and handshakes over TCP.

With credentials, each datagram is encrypted and authenticated under the cluster's probe key,
for one addressee. A pong echoes its ping's token, so an old one cannot be played again. Replies
go to the configured address of the host named, never to a packet's source. Only if that name cannot
be looked up do they go to the address that the sealed message gives. A handshake carries no data,
and goes to the same port number, at which nothing need listen.
"""

import asyncio
import socket
import struct
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from errno import (
    EADDRNOTAVAIL,
    EAGAIN,
    EALREADY,
    ECONNREFUSED,
    ECONNRESET,
    EINPROGRESS,
    ENOBUFS,
    ENOMEM,
)
from functools import partial
from typing import Any

import msgspec
import structlog
from msgspec import Struct

from firstfault import tasks
from firstfault.agent.core.contract import Ping, Pong
from firstfault.agent.shell.names import Names
from firstfault.config.addresses import listening_address, probe_address
from firstfault.config.cluster import Config
from firstfault.evidence.batch import pack, unpack
from firstfault.job.hostlist import is_host_name
from firstfault.wire.addresses import AddressBook
from firstfault.wire.connection import Gate
from firstfault.wire.keyring import ProbeCipher
from firstfault.wire.peers import Address, Peer, is_loopback
from firstfault.wire.tls import CredentialsError

FORMAT = 1
MAX_DATAGRAM_BYTES = 65_000
MAX_UNPACKED_BYTES = 1 << 20
MAX_DATAGRAMS_A_TURN = 64
MAX_KNOWN_HOSTS = 4096
MAX_PONG_AGE_S = 30.0
REFUSAL_WAIT_S = 0.02  # for an ICMP error to come back; a later one is read at the next ping
HANDSHAKE_WAIT_S = 1.0  # after which TCP would only send it again

_RECVERR = {socket.AF_INET: (socket.IPPROTO_IP, 11), socket.AF_INET6: (socket.IPPROTO_IPV6, 25)}
_BIND_ADDRESS_NO_PORT = 24  # in linux/in.h. It serves IPv6 too
_ANSWERED = (0, ECONNREFUSED, ECONNRESET)
_UNSENT = (EADDRNOTAVAIL, EAGAIN, ENOBUFS, ENOMEM)  # this host is short of something
_STREAM = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
_log = structlog.get_logger()


class _Envelope(Struct, frozen=True, array_like=True):
    format: int
    sender: str
    to: str
    token: float  # when the ping was sent, on its sender's monotonic clock
    message: Ping | Pong
    address: str = ""  # as in `Heartbeat.address`


_decode = msgspec.msgpack.Decoder(_Envelope).decode


class ProbeSocket:
    def __init__(
        self,
        config: Config,
        host: str,
        names: Names,
        gate: Gate | None,
        on_datagram: Callable[[str, Ping | Pong], None],
        on_refused: Callable[[str], None],
        on_answer: Callable[[str], None],
        on_unsent: Callable[[str], None],
        bound: int | None = None,
    ) -> None:
        """`bound` is the `descriptor` of another process's, to be shared."""
        self._config, self._host, self._gate = config, host, gate
        self._on_datagram, self._on_refused, self._on_answer = on_datagram, on_refused, on_answer
        self._on_unsent, self._names = on_unsent, names
        self._loop = asyncio.get_running_loop()
        folder = config.credentials
        self._cipher = ProbeCipher(folder) if folder else None
        self._addresses: dict[str, tuple[str, int]] = {}  # at which each was last probed
        self._looking_up: set[str] = set()
        self._tokens: dict[str, float] = {}  # of each host's latest ping
        self._tasks: set[asyncio.Task[None]] = set()
        self._handshakes: dict[socket.socket, asyncio.TimerHandle] = {}  # each with its time-out
        self._timer: asyncio.TimerHandle | None = None
        if bound is None:
            self._inbound = _bind(listening_address(self._address(host), names.book))
        else:
            self._inbound = socket.socket(fileno=bound)
        # Errors queue on a socket that the event loop does not watch: it treats them as fatal.
        self._outbound = _bind(Address(self._inbound.getsockname()[0], 0))
        self._outbound.setsockopt(*_RECVERR[self._outbound.family], 1)
        is_v4 = self._outbound.family == socket.AF_INET
        self._book = names.book if is_v4 else AddressBook(family=socket.AF_INET6)
        self._loop.add_reader(self._inbound.fileno(), self._receive)

    @property
    def descriptor(self) -> int:
        return self._inbound.fileno()

    def address(self) -> Address:
        """Where it listens."""
        return Address(*self._inbound.getsockname()[:2])

    def send(self, host: str, message: Ping | Pong) -> None:
        if self._gate and not self._gate(Peer("host", host), True):
            return
        ping = isinstance(message, Ping)
        token = time.monotonic() if ping else self._tokens.get(host, 0.0)
        data = self._seal(_Envelope(FORMAT, self._host, host, token, message, self._names.own))
        if isinstance(message, Pong) and len(data) > MAX_DATAGRAM_BYTES:
            self.send(host, Pong(message.hlc, message.events[1:]))
        else:
            self._with_address(host, partial(self._transmit, data))
        if ping and self._timer is None:
            self._timer = self._loop.call_later(REFUSAL_WAIT_S, self._read_refusals)

    def handshake(self, host: str) -> None:
        if self._gate and not self._gate(Peer("host", host), True):
            return
        self._with_address(host, partial(self._handshake, host))

    def close(self) -> None:
        for pending in (self._timer, *self._tasks):
            if pending:
                pending.cancel()
        for sock in list(self._handshakes):
            self._drop_handshake(sock)
        self._loop.remove_reader(self._inbound.fileno())
        self._inbound.close()
        self._outbound.close()

    def _address(self, host: str) -> Address:
        address = probe_address(self._config, host)
        if self._cipher is None and not is_loopback(address.host):
            raise CredentialsError(
                f"{address.host} is not a loopback address, so credentials are required; "
                "`firstfault init` writes them"
            )
        return address

    def _with_address(self, host: str, use: Callable[[Any], None]) -> None:
        """With no address yet, one use waits for the look-up, and the rest are not sent."""
        try:
            name, port = self._address(host)
        except ValueError as error:
            _log.warning("cannot probe", host=ascii(host), error=str(error))
            self._loop.call_soon(self._on_unsent, host)
            return
        if address := self._book.get(name):
            _make_room(self._addresses)
            self._addresses[host] = address, port
            use((address, port))
        elif host in self._looking_up:
            self._give_up_on(host)
        else:
            self._looking_up.add(host)
            self._spawn(self._look_up(host, name, use))

    async def _look_up(self, host: str, name: str, use: Callable[[Any], None]) -> None:
        try:
            await self._book.resolve_soon(name)
        except OSError:
            self._give_up_on(host)
        else:
            self._with_address(host, use)
        finally:
            self._looking_up.discard(host)

    def _give_up_on(self, host: str) -> None:
        self._names.miss(host)
        self._loop.call_soon(self._on_unsent, host)

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = tasks.start(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _handshake(self, host: str, address: Any) -> None:
        try:
            sock = socket.socket(self._outbound.family, _STREAM)
        except OSError:
            self._loop.call_soon(self._on_unsent, host)
            return
        hear = partial(self._hear_handshake, host, sock, address)
        self._handshakes[sock] = self._loop.call_later(HANDSHAKE_WAIT_S, hear)
        try:
            # Otherwise `bind` searches for a port, for milliseconds where thousands are in use.
            sock.setsockopt(socket.IPPROTO_IP, _BIND_ADDRESS_NO_PORT, 1)
            sock.bind((self._inbound.getsockname()[0], 0))
            if (code := sock.connect_ex(address)) == EINPROGRESS:
                code = sock.connect_ex(address)  # a near host has answered, so its socket can go
        except OSError:
            code = EADDRNOTAVAIL
        if code == EALREADY:
            self._loop.add_writer(sock, hear)
        else:
            self._end_handshake(host, sock, code)

    def _hear_handshake(self, host: str, sock: socket.socket, address: Any) -> None:
        """The kernel is asked even at the time-out, since this process may be what was late."""
        self._end_handshake(host, sock, sock.connect_ex(address))

    def _end_handshake(self, host: str, sock: socket.socket, code: int) -> None:
        self._drop_handshake(sock)
        if code in _UNSENT:
            self._loop.call_soon(self._on_unsent, host)
        elif code in _ANSWERED and (self._gate is None or self._gate(Peer("host", host), False)):
            self._loop.call_soon(self._on_answer, host)

    def _drop_handshake(self, sock: socket.socket) -> None:
        self._handshakes.pop(sock).cancel()
        self._loop.remove_writer(sock)
        sock.close()

    def _transmit(self, data: bytes, address: Any) -> None:
        # An earlier datagram's error, whatever its address, fails one send in its place.
        for _ in range(2):
            with suppress(OSError):
                self._outbound.sendto(data, address)
                return

    def _read_refusals(self) -> None:
        self._timer = None
        refused = set()
        with suppress(OSError):
            while True:
                _, notes, _, address = self._outbound.recvmsg(0, 512, socket.MSG_ERRQUEUE)
                if notes and struct.unpack_from("I", notes[0][2])[0] == ECONNREFUSED:
                    refused.add(address[:2])
        for host in [host for host, known in self._addresses.items() if known in refused]:
            if self._gate is None or self._gate(Peer("host", host), False):
                self._on_refused(host)

    def _receive(self) -> None:
        for _ in range(MAX_DATAGRAMS_A_TURN):
            try:
                envelope = self._open(self._inbound.recv(1 << 16))
            except OSError:
                return
            if envelope is None:
                continue
            sender, message = envelope.sender, envelope.message
            if self._gate and not self._gate(Peer("host", sender), False):
                continue
            if envelope.address:
                self._names.learn({sender: envelope.address})
            if isinstance(message, Ping):
                _make_room(self._tokens)
                self._tokens[sender] = envelope.token
            elif not 0 <= time.monotonic() - envelope.token <= MAX_PONG_AGE_S:
                continue
            self._on_datagram(sender, message)

    def _seal(self, envelope: _Envelope) -> bytes:
        data = pack(msgspec.msgpack.encode(envelope))
        return self._cipher.seal(data) if self._cipher else data

    def _open(self, data: bytes) -> _Envelope | None:
        try:
            if self._cipher:
                data = self._cipher.open(data)
            envelope = _decode(unpack(data, MAX_UNPACKED_BYTES))
        except (ValueError, RecursionError, msgspec.DecodeError):
            return None
        ours = envelope.format == FORMAT and envelope.to == self._host
        return envelope if ours and is_host_name(envelope.sender) else None


def _bind(address: Address) -> socket.socket:
    family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
    sock = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    try:
        sock.bind(address)
    except OSError as error:
        sock.close()
        message = f"cannot answer probes at {address} (see [network]): {error.strerror}"
        raise OSError(error.errno, message) from None
    return sock


def _make_room(table: dict[str, Any]) -> None:
    if len(table) >= MAX_KNOWN_HOSTS:
        del table[next(iter(table))]
