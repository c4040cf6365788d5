"""Streams a shard's state from twins' tensors into a joiner's, with no copy of it in between.

1. The joiner listens, and tells its donors the port and a new key over the ranks' own connections,
   which are fenced and authenticated. Every byte after that is sealed with the key.
2. Each donor sends its share of the state as it was at the top of the step, while its own training
   thread computes. First comes all that the passes need. The joiner then runs the step too, while
   the optimizers' state arrives, which is most of it.
3. Donors copy only what they expect their passes to change, so a tensor may arrive torn. Once the
   joiner and the first donor both wait in `reduce()`, they compare digests. If those differ, that
   donor sends its state again, which now stands still.

It is not TLS, because Python would then handle each 16 kB record itself, and contend with the
training thread for the interpreter.
"""

import mmap
import secrets
import socket
import struct
import threading
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from itertools import count, product
from typing import TypeVar

import msgspec
import torch
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from firstfault.torch import skeleton
from firstfault.torch.state import snapshot, threads
from firstfault.torch.state.snapshot import Manifest, Snapshot
from firstfault.wire.network import bind
from firstfault.wire.peers import Address

STREAMS = 4  # from each donor. One carries about 1.5 GB/s
GREETING_S = 10.0  # for whoever connects to show that it has the key
CONNECT_S = 5.0  # time for three SYNs. Linux would go on for two minutes
TAG_BYTES = 16

_NUMBER = struct.Struct("<Q")
_NONCE = struct.Struct("<H?xQ")  # the stream, the direction, and a count

T = TypeVar("T")


class Sockets:
    """A group's links, or its copies' lines. Closing ends every wait on them, from any thread."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._open: list[socket.socket] = []
        self._is_closed = False

    def add(self, sock: socket.socket) -> socket.socket:
        with self._lock:
            if self._is_closed:
                sock.close()
            self._open = [*(each for each in self._open if each.fileno() >= 0), sock]
        return sock

    def connect(self, peer: Address, own_host: str = "") -> socket.socket:
        sock = self.add(socket.socket(socket.AF_INET6 if ":" in peer.host else socket.AF_INET))
        try:
            sock.settimeout(CONNECT_S)
            sock.bind((own_host, 0))
            sock.connect(peer)
            sock.settimeout(None)
        except OSError:
            sock.close()
            raise
        return self.add(sock)  # again, since closing does nothing to one that has yet to connect

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            for sock in self._open:
                with suppress(OSError):
                    sock.shutdown(socket.SHUT_RDWR)


class Line:
    """One connection, under AES-GCM. Any failure is an OSError."""

    def __init__(self, sock: socket.socket, key: bytes, stream: int, is_donor: bool) -> None:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock, self._cipher = sock, algorithms.AES(key)
        self._sent = (_NONCE.pack(stream, is_donor, number) for number in count())
        self._received = (_NONCE.pack(stream, not is_donor, number) for number in count())
        self._sealed = memoryview(mmap.mmap(-1, snapshot.PIECE_BYTES + TAG_BYTES))

    def send_pieces(self, pieces: Iterable[torch.Tensor]) -> None:
        for piece in pieces:
            self._send(snapshot.readable(piece))

    def receive_pieces(self, pieces: Iterable[torch.Tensor], moved: Callable[[], None]) -> None:
        for piece in pieces:
            with snapshot.writable(piece) as memory:
                self.receive_into(memory)
            moved()

    def send_value(self, value: object) -> None:
        data = memoryview(msgspec.msgpack.encode(value))
        for part in (memoryview(_NUMBER.pack(len(data))), *_cut(data)):
            self._send(part)

    def receive_value(self, kind: type[T]) -> T:
        self.receive_into(length := memoryview(bytearray(_NUMBER.size)))
        for part in _cut(data := memoryview(bytearray(*_NUMBER.unpack(length)))):
            self.receive_into(part)
        return msgspec.msgpack.decode(data, type=kind)

    def _send(self, data: memoryview) -> None:
        sealer = Cipher(self._cipher, modes.GCM(next(self._sent))).encryptor()
        sealer.update_into(data, self._sealed)
        sealer.finalize()
        self._sealed[len(data) : len(data) + TAG_BYTES] = sealer.tag
        self.sock.sendall(self._sealed[: len(data) + TAG_BYTES])

    def receive_into(self, memory: memoryview) -> None:
        _fill(self.sock, sealed := self._sealed[: len(memory) + TAG_BYTES])
        mode = modes.GCM(next(self._received), bytes(sealed[len(memory) :]))
        opener = Cipher(self._cipher, mode).decryptor()
        opener.update_into(sealed[: len(memory)], memory)
        try:
            opener.finalize()
        except InvalidTag:
            raise ConnectionError("a copy of the state was changed on its way") from None


def serve(
    sockets: Sockets,
    joiner: Address,
    key: bytes,
    share: int,
    shares: int,
    at_top: Snapshot,
    beside: bytes,
    digest_at_rest: Callable[[], int],
    at_rest: Callable[[], Snapshot],
) -> None:
    """The joiner gets `beside` as it is. The last two wait until the state stands still."""
    cut = [list(snapshot.pieces([tensor])) for tensor in at_top.tensors]

    def send(stream: int) -> None:
        with sockets.connect(joiner) as sock:
            sock.sendall(_NUMBER.pack(stream))
            line = Line(sock, key, stream, is_donor=True)
            line.send_value((at_top.manifest, b"" if stream % STREAMS else beside))
            parts, waves = line.receive_value(tuple[list[int], list[list[int]]])
            for wave, part in product(waves, parts):
                pieces = [piece for slot in wave for piece in cut[slot]]
                line.send_pieces(pieces[part :: shares * STREAMS])
            if stream == 0:
                line.send_value(digest_at_rest())
                if line.receive_value(bool):
                    line.send_value((whole := at_rest()).manifest)
                    line.send_pieces(snapshot.pieces(whole.tensors))

    threads.side_by_side(send, range(share * STREAMS, (share + 1) * STREAMS), STREAMS)


class Fetcher:
    """For the training thread. It writes to tensors from `fetch` until `finish` has returned."""

    def __init__(
        self,
        sockets: Sockets,
        host: str,
        moved: Callable[[], None],
        waiting: Callable[[], AbstractContextManager[None]] = nullcontext,
    ) -> None:
        self._sockets, self._moved, self._waiting = sockets, moved, waiting
        self._listener = sockets.add(bind(Address(host, 0)))
        self._lines: dict[int, tuple[Line, Manifest]] = {}
        self._rest = threading.Thread()
        self._error: Exception | None = None  # of that thread
        self.beside = b""  # what a donor has sent with its share
        self.port, self.key = self._listener.getsockname()[1], secrets.token_bytes(32)

    def fetch(
        self, shares: int, reusable: Mapping[str, torch.Tensor], may_be_late: Collection[object]
    ) -> Snapshot:
        """Tensors whose identities are in `may_be_late` are still arriving when it returns."""
        lines = self._lines
        while len(lines) < shares * STREAMS:
            self._accept()
        manifest = lines[0][1]
        tensors = manifest.allocate(reusable)
        is_late = [skeleton.identity(tensor) in may_be_late for tensor in tensors]
        first, late = ([i for i, flag in enumerate(is_late) if flag == w] for w in (False, True))
        # The first donor sends the parts of any other whose tensors are not laid out as its own.
        unlike = [stream for stream, (_, other) in lines.items() if other.slots != manifest.slots]
        parts = {s: [] if s in unlike else [s] if s else [s, *unlike] for s in lines}
        for stream, (line, _) in lines.items():
            line.send_value((parts[stream], (first, late)))

        def take(wave: list[int]) -> None:
            pieces = list(snapshot.pieces([tensors[slot] for slot in wave]))

            def from_one(stream: int) -> None:
                for part in parts[stream]:
                    lines[stream][0].receive_pieces(pieces[part :: len(lines)], self._moved)

            threads.side_by_side(from_one, list(lines), len(lines))

        def take_the_rest() -> None:
            try:
                take(late)
            except Exception as error:
                self._error = error

        with self._waiting():
            take(first)
        self._rest = threading.Thread(target=take_the_rest, name="copy", daemon=True)
        self._rest.start()
        return Snapshot(manifest, tensors)

    def finish(self) -> None:
        """If the rest could not arrive, `confirm` says so."""
        if self._rest.is_alive():
            with self._waiting():
                self._rest.join()

    def confirm(
        self, digest: int, reusable: Callable[[], Mapping[str, torch.Tensor]]
    ) -> Snapshot | None:
        """None if the first donor has this digest, and otherwise that donor's state."""
        self.finish()
        if self._error:
            raise self._error
        line = self._lines[0][0]
        with self._waiting():
            differs = line.receive_value(int) != digest
        line.send_value(differs)
        if not differs:
            return None
        manifest = line.receive_value(Manifest)
        tensors = manifest.allocate(reusable())
        with self._waiting():
            line.receive_pieces(snapshot.pieces(tensors), self._moved)
        return Snapshot(manifest, tensors)

    def close(self) -> None:
        for sock in (self._listener, *(line.sock for line, _ in self._lines.values())):
            sock.close()

    def _accept(self) -> None:
        with self._waiting():
            sock = self._sockets.add(self._listener.accept()[0])
        try:
            sock.settimeout(GREETING_S)
            _fill(sock, greeting := memoryview(bytearray(_NUMBER.size)))
            (stream,) = _NUMBER.unpack(greeting)
            line = Line(sock, self.key, stream, is_donor=False)
            manifest, beside = line.receive_value(tuple[Manifest, bytes])
            self._lines[stream], self.beside = (line, manifest), self.beside or beside
            sock.settimeout(None)
        except (OSError, struct.error):  # a stranger, or a donor that a view will take away
            sock.close()


def _cut(data: memoryview) -> list[memoryview]:
    size = snapshot.PIECE_BYTES
    return [data[start : start + size] for start in range(0, len(data), size)]


def _fill(sock: socket.socket, memory: memoryview) -> None:
    while memory:
        if not (got := sock.recv_into(memory, 0, socket.MSG_WAITALL)):
            raise ConnectionError("a twin closed the connection in the middle of a copy")
        memory = memory[got:]
