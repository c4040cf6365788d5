"""The ranks' own connections, served by one background thread.

A rank listens on its host's training address, at the probe port plus its local rank, so a view is
all that a rank needs to find any other. There is no store or leader whose loss would matter.
Connections are the cluster's usual ones: mutual TLS, given credentials.
"""

import asyncio
import atexit
import errno
import secrets
import threading
from collections import deque
from collections.abc import Callable, Iterable
from functools import cache
from pathlib import Path

import uvloop

from firstfault.config.addresses import listening_address, probe_address
from firstfault.config.cluster import Config
from firstfault.rank.driver import messages
from firstfault.rank.fence import Sender
from firstfault.rank.routes import Address
from firstfault.rank.run_folder import ADDRESSES, CREDENTIALS, Assignment
from firstfault.torch.state import own
from firstfault.torch.transport.notes import Note
from firstfault.wire import peers
from firstfault.wire.addresses import AddressBook
from firstfault.wire.frames import frame
from firstfault.wire.limits import ConnectionLimits
from firstfault.wire.network import Allowed, Network, PeerLink

Message = messages.Message | Note

FRAME_BYTES = 3 * own.MAX_BYTES  # the largest message holds two own states
LIMITS = ConnectionLimits(FRAME_BYTES, 100_000, 1 << 34, 2 * FRAME_BYTES, 256)
MAX_RESENT = 32  # more than one rank sends to another in a step
BIND_PATIENCE_S = 10.0  # for a replaced rank on this host to die and free the port


@cache
def sender_of(seat: Assignment) -> Sender:
    """Its peers take any other for another process."""
    return Sender(seat.rank, seat.generation, secrets.randbits(63))


class Mesh:
    """`on_message` gets the sending host's proven name, and is called on the mesh's thread."""

    def __init__(
        self,
        config: Config,
        me: Address,
        ranks_per_host: int,
        on_message: Callable[[str, Message], None],
        addresses: Path | None = None,
    ) -> None:
        """`addresses` is the file in which the agent keeps what hosts' names stand for."""
        self._config, self._ranks_per_host, self._on_message = config, ranks_per_host, on_message
        self._me, self._book = me, AddressBook(addresses)
        self._network = Network(peers.Peer("host", me[0]), config.credentials, book=self._book)
        self._links: dict[Address, tuple[PeerLink, deque[bytes]]] = {}
        self.address = self.locate(me)
        self.loop = uvloop.new_event_loop()
        self._thread = threading.Thread(
            target=self.loop.run_forever, name="firstfault", daemon=True
        )

    @classmethod
    def of_rank(
        cls,
        config: Config,
        seat: Assignment,
        ranks_per_host: int,
        on_message: Callable[[str, Message], None],
    ) -> "Mesh":
        if (agents := Path(seat.run_dir, CREDENTIALS)).is_symlink():
            config = config.model_copy(update={"credentials": agents})
        me = seat.host, seat.rank
        return cls(config, me, ranks_per_host, on_message, Path(seat.run_dir, ADDRESSES))

    def start(self) -> None:
        self._thread.start()
        atexit.register(self._stop)
        asyncio.run_coroutine_threadsafe(self._listen(), self.loop).result()

    def send(self, to: Iterable[Address], message: Message) -> None:
        """From any thread. Messages may arrive twice, or out of order."""
        if threading.current_thread() is self._thread:
            self._send(tuple(to), frame(message))
        else:
            self.loop.call_soon_threadsafe(self._send, tuple(to), frame(message))

    def keep_only(self, current: Callable[[Address], bool]) -> None:
        """Stops trying to reach ranks that have moved."""
        self.loop.call_soon_threadsafe(self._keep_only, current)

    def flush(self) -> None:
        """Returns once all that was sent has been handed to its connection."""
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0), self.loop).result()

    def close(self) -> None:
        """Frees its port for another in this process."""

        async def close() -> None:
            self._keep_only(lambda _: False)
            self._listener.close()
            await asyncio.sleep(0)

        asyncio.run_coroutine_threadsafe(close(), self.loop).result()
        atexit.unregister(self._stop)
        self._stop()
        self.loop.close()  # or a caller in mid-handshake would wait for an answer

    def _stop(self) -> None:
        """uvloop's callbacks crash an interpreter that is shutting down."""
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()

    def _keep_only(self, current: Callable[[Address], bool]) -> None:
        for address in [address for address in self._links if not current(address)]:
            self._links.pop(address)[0].close()

    def locate(self, address: Address) -> peers.Address:
        """By IP address, so that no library looks a name up. Not for the mesh's own thread."""
        name, port = self._by_name(address)
        return peers.Address(self._book.resolve(name), port)

    def _by_name(self, address: Address) -> peers.Address:
        host, rank = address
        first = probe_address(self._config, host)
        return first._replace(port=first.port + rank % self._ranks_per_host)

    async def _listen(self) -> None:
        accepts: dict[peers.PeerRole, Allowed] = {"host": Allowed(Message, LIMITS)}
        address = listening_address(self._by_name(self._me), self._book)
        give_up_s = self.loop.time() + BIND_PATIENCE_S
        while True:
            try:
                self._listener = await self._network.listen(
                    address, accepts, lambda peer, got: self._receive(peer.peer.name, got)
                )
                return
            except OSError as error:
                if error.errno != errno.EADDRINUSE or self.loop.time() > give_up_s:
                    raise
            await asyncio.sleep(0.05)

    def _receive(self, host: str, message: Message) -> None:
        if known := self._links.get((host, message.sender.rank)):
            known[0].hurry()
        self._on_message(host, message)

    def _send(self, to: tuple[Address, ...], data: bytes) -> None:
        for address in to:
            link, recent = self._links.get(address) or self._connect(address)
            recent.append(data)
            link.send(data)

    def _connect(self, address: Address) -> tuple[PeerLink, deque[bytes]]:
        recent: deque[bytes] = deque(maxlen=MAX_RESENT)

        def resend() -> None:  # what was sent before may have gone to a process that then died
            link.send(b"".join(recent))

        link = self._network.link(
            self._by_name(address),
            peers.Peer("host", address[0]),
            Message,
            on_message=lambda _: None,
            on_open=resend,
            limits=LIMITS,
            backlog_bytes=LIMITS.frame_bytes,
        )
        self._links[address] = link, recent
        return link, recent
