"""Where the commands of one job find each other, and those of no other job.

Node 0 makes a cluster for this run alone, with its own ports and credentials, and listens under the
job's port and id. It gives each place to one command, whose connection stays open while it lives.
So no agent reaches another run's coordinator. A command that finds no place waits for the next job.
"""

import asyncio
import hashlib
import os
import select
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

RETRY_S = 0.2
MAX_MESSAGE_BYTES = 1 << 17
_IDLE, _BUSY, _OVER = b"idle", b"busy", b"over"


class _Request(Struct):
    node: int | None  # None takes any
    shape: dict[str, Any]


class Place(Struct, tag=True):
    node: int
    config: str  # the path of node 0's file
    data: str  # of an earlier command's agent there, whose ranks may still run; or empty


class _Refusal(Struct, tag=True):
    reason: str  # empty if the command should wait for the next job


@dataclass(frozen=True)
class Invitation:
    """What the commands of a job have in common."""

    port: int
    job_id: str | None
    nodes: int
    shape: dict[str, Any]  # by flag

    @property
    def address(self) -> str:
        name = hashlib.sha256(ascii(self.job_id).encode()).hexdigest()[:32]
        return f"\0firstfault-run-{os.geteuid()}-{self.port}-{name}"


class Head:
    """Node 0's side."""

    def __init__(self, listener: socket.socket, invitation: Invitation) -> None:
        self._listener, self._invitation = listener, invitation
        self._nodes: dict[socket.socket, int] = {}  # 0 until it has a place
        self._busy: set[int] = set()
        self._data: dict[int, str] = {}
        self._was_full = self._is_over = False

    def open(self, config: Path, takes_back: bool) -> None:
        """With `takes_back`, a node whose command has gone may be started again."""
        self._config, self._takes_back = config, takes_back

    def start(self) -> None:
        asyncio.get_running_loop().add_reader(self._listener, self._accept)

    @property
    def stranded_by(self) -> list[int]:
        """The nodes whose commands have gone, once no other has a rank."""
        return self._free if self._was_full and not self._busy else []

    def report(self, idle: bool) -> None:
        (self._busy.discard if idle else self._busy.add)(0)

    def end(self) -> None:
        self._is_over = True

    def close(self) -> None:
        for connection in (self._listener, *self._nodes):
            connection.close()

    @property
    def _free(self) -> list[int]:
        return sorted(set(range(1, self._invitation.nodes)).difference(self._nodes.values()))

    def _accept(self) -> None:
        with suppress(OSError):
            connection, _ = self._listener.accept()
            connection.setblocking(False)
            self._nodes[connection] = 0
            asyncio.get_running_loop().add_reader(connection.fileno(), self._hear, connection)

    def _hear(self, connection: socket.socket) -> None:
        with suppress(OSError, msgspec.DecodeError):
            message = connection.recv(MAX_MESSAGE_BYTES)
            if message and _is_own(connection):
                if node := self._nodes[connection]:
                    if message.startswith(b"/"):
                        self._data[node] = os.fsdecode(message)
                    self._is_over |= message == _OVER and self._was_full
                    (self._busy.add if message == _BUSY else self._busy.discard)(node)
                else:
                    request = msgspec.json.decode(message, type=_Request)
                    connection.send(msgspec.json.encode(self._answer(connection, request)))
                return
        asyncio.get_running_loop().remove_reader(connection.fileno())
        if node := self._nodes.pop(connection):
            self._busy.discard(node)
        connection.close()

    def _answer(self, connection: socket.socket, request: _Request) -> Place | _Refusal:
        free = [node for node in self._free if request.node in (None, node)]
        if not free or self._is_over or (self._was_full and not self._takes_back):
            return _Refusal("")
        for flag, value in self._invitation.shape.items():
            if (given := request.shape.get(flag)) != value:
                return _Refusal(f"{flag} is {given} here, but {value} on the job's node 0")
        self._nodes[connection] = free[0]
        self._was_full |= not self._free
        return Place(free[0], str(self._config), self._data.get(free[0], ""))


class Member:
    """Any other node's side."""

    def __init__(self, connection: socket.socket, place: Place) -> None:
        self._connection, self.place = connection, place
        self._said, self._is_idle = _IDLE, True

    def open(self, data: Path) -> None:
        """Says where its agent keeps its state, for a command that takes this one's place."""
        self._say(os.fsencode(data.absolute()))

    def start(self) -> None:
        self._connection.setblocking(False)

    @property
    def stranded_by(self) -> list[int]:
        """Node 0, if its command has gone and this one has no rank. It sends nothing more."""
        gone = select.poll()
        gone.register(self._connection, select.POLLIN)
        return [0] if self._is_idle and gone.poll(0) else []

    def report(self, idle: bool) -> None:
        self._is_idle = idle
        self._say(_IDLE if idle else _BUSY)

    def end(self) -> None:
        """So that this node's next command is not taken for this one, come back."""
        self._say(_OVER)

    def close(self) -> None:
        self._connection.close()

    def _say(self, word: bytes) -> None:
        if word != self._said:
            with suppress(OSError):
                self._connection.send(word)
                self._said = word


def meet(
    invitation: Invitation, node: int | None, timeout_s: float, say: Callable[[str], None]
) -> Head | Member:
    """With no `node`, the first to come is node 0. Raises OSError or ValueError, with the cause."""
    deadline_s, has_said = time.monotonic() + timeout_s, False
    taken = f"another job is using port {invitation.port}, with the same --rdzv-id"
    while True:
        if not node and (listener := _listen(invitation.address)):
            return Head(listener, invitation)
        if node == 0:
            raise OSError(f"{taken}; choose another with --master-port")
        found = _ask(invitation, node, max(deadline_s - time.monotonic(), RETRY_S))
        if isinstance(found, Member):
            return found
        if found and found.reason:
            raise ValueError(found.reason)
        if time.monotonic() > deadline_s:
            why = taken if found else f"the job's node 0 has not come in {timeout_s:g} s"
            raise TimeoutError(why)
        if found and not has_said:
            say(f"{taken}; waiting for the next")
            has_said = True
        time.sleep(RETRY_S)


def _listen(address: str) -> socket.socket | None:
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
    try:
        listener.bind(address)
    except OSError:
        listener.close()
        return None
    listener.listen(socket.SOMAXCONN)
    return listener


def _ask(invitation: Invitation, node: int | None, timeout_s: float) -> Member | _Refusal | None:
    connection, answer = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET), None
    with suppress(OSError, msgspec.DecodeError):
        connection.settimeout(min(timeout_s, 86_400))
        connection.connect(invitation.address)
        if _is_own(connection):
            connection.send(msgspec.json.encode(_Request(node, invitation.shape)))
            answer = msgspec.json.decode(connection.recv(MAX_MESSAGE_BYTES), type=Place | _Refusal)
    if isinstance(answer, Place):
        return Member(connection, answer)
    connection.close()
    return answer


def _is_own(connection: socket.socket) -> bool:
    """Any user can reach a name in the abstract namespace."""
    layout = struct.Struct("iII")  # struct ucred
    _, user, _ = layout.unpack(
        connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, layout.size)
    )
    return bool(user == os.geteuid())
