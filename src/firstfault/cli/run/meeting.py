"""Where the commands of one job find each other, and those of no other job.

Node 0 makes a cluster for this run alone, with its own ports and credentials, and listens under the
job's port and id. It gives each place to one command, whose connection stays open while it lives.
So no agent reaches another run's coordinator. A command that finds no place waits for the next job.
Over those connections, node 0 tells every other how the job has ended.
"""

import asyncio
import hashlib
import os
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

RETRY_S = 0.2
MAX_MESSAGE_BYTES = 1 << 17

# A node's ranks: none runs, some do, all have exited 0, or one has failed and is not replaced yet.
Ranks = Literal["idle", "busy", "done", "failed"]


class _Request(Struct):
    node: int | None  # None takes any
    shape: dict[str, Any]
    role: str


class Outcome(Struct, tag=True):
    status: int  # that every command exits with
    reason: str = ""  # for giving up


class Signalled(Struct, tag=True):
    number: int


class _Roles(Struct, tag=True):
    alike: list[int]  # the nodes that have the receiver's role


class _Report(Struct, tag=True):
    data: str = ""  # where its agent keeps its state
    ranks: Ranks = "idle"
    is_busy: bool = False
    is_over: bool = False  # so that the node's next command is not taken for this one, come back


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
    role: str = "default"

    @property
    def address(self) -> str:
        name = hashlib.sha256(ascii(self.job_id).encode()).hexdigest()[:32]
        return f"\0firstfault-run-{os.geteuid()}-{self.port}-{name}"


class Head:
    """Node 0's side."""

    def __init__(self, listener: socket.socket, invitation: Invitation) -> None:
        self._listener, self._invitation = listener, invitation
        self._nodes: dict[socket.socket, int] = {}  # 0 until it has a place
        self._reports: dict[int, _Report] = {}
        self._roles = {0: invitation.role}
        self._was_full = self._is_over = False

    def open(self, config: Path, takes_back: bool) -> None:
        """With `takes_back`, a node whose command has gone may be started again."""
        self._config, self._takes_back = config, takes_back

    def start(self, on_signal: Callable[[int], None]) -> None:
        self._on_signal = on_signal
        asyncio.get_running_loop().add_reader(self._listener, self._accept)

    def alike(self, node: int = 0) -> list[int]:
        """The nodes that have this one's role."""
        return [each for each, role in self._roles.items() if role == self._roles[node]]

    @property
    def ranks(self) -> set[Ranks]:
        """Of all nodes. Nothing is known of one whose command has gone."""
        free, nodes = self._free, range(self._invitation.nodes)
        return {"idle" if n in free else self._reports.get(n, _Report()).ranks for n in nodes}

    @property
    def stranded_by(self) -> list[int]:
        """The nodes whose commands have gone, once no other has a rank."""
        return self._free if self._was_full and not self.is_busy else []

    @property
    def is_alone(self) -> bool:
        return not any(self._nodes.values())

    def report(self, ranks: Ranks, is_busy: bool) -> None:
        self._reports[0] = _Report(ranks=ranks, is_busy=is_busy)

    def end(self, how: Outcome | Signalled) -> None:
        self._is_over = True
        for connection, node in self._nodes.items():
            if node:
                _send(connection, how)

    def close(self) -> None:
        for connection, node in self._nodes.items():
            if node and self.ranks <= {"done", "busy"}:
                _send(connection, self._reports[0])
        for connection in (self._listener, *self._nodes):
            connection.close()

    @property
    def _free(self) -> list[int]:
        return sorted(set(range(1, self._invitation.nodes)).difference(self._nodes.values()))

    @property
    def is_busy(self) -> bool:
        free = self._free
        return any(each.is_busy for node, each in self._reports.items() if node not in free)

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
                    self._take(node, msgspec.json.decode(message, type=_Report | Signalled))
                else:
                    request = msgspec.json.decode(message, type=_Request)
                    _send(connection, self._answer(connection, request))
                    if self._nodes[connection] and not self._free:
                        self._tell_roles()
                return
        asyncio.get_running_loop().remove_reader(connection.fileno())
        del self._nodes[connection]
        connection.close()

    def _take(self, node: int, message: _Report | Signalled) -> None:
        if isinstance(message, _Report):
            self._reports[node] = message
            self._is_over |= message.is_over and self._was_full
        elif self._was_full:
            self._on_signal(message.number)

    def _tell_roles(self) -> None:
        """No rank starts before the last node has its place."""
        for connection, node in self._nodes.items():
            if node:
                _send(connection, _Roles(self.alike(node)))

    def _answer(self, connection: socket.socket, request: _Request) -> Place | _Refusal:
        free = [node for node in self._free if request.node in (None, node)]
        if not free or self._is_over or (self._was_full and not self._takes_back):
            return _Refusal("")
        for flag, value in self._invitation.shape.items():
            if (given := request.shape.get(flag)) != value:
                return _Refusal(f"{flag} is {given} here, but {value} on the job's node 0")
        self._nodes[connection], self._roles[free[0]] = free[0], request.role
        self._was_full |= not self._free
        data = self._reports.get(free[0], _Report()).data
        self._reports[free[0]] = _Report(data)
        return Place(free[0], str(self._config), data)


class Member:
    """Any other node's side."""

    def __init__(self, connection: socket.socket, place: Place) -> None:
        self._connection, self.place = connection, place
        self._said, self._is_idle = _Report(), True
        self._alike: list[int] = []
        self._is_cut_off = self._head_left_done = False
        self.outcome: Outcome | None = None

    def open(self, data: Path) -> None:
        """Says where its agent keeps its state, for a command that takes this one's place."""
        self._say(data=str(data.absolute()))

    def start(self, on_signal: Callable[[int], None]) -> None:
        self._on_signal = on_signal
        self._connection.setblocking(False)
        asyncio.get_running_loop().add_reader(self._connection.fileno(), self._hear)

    def alike(self) -> list[int]:
        """The nodes that have this one's role."""
        self._hear()
        return self._alike

    @property
    def stranded_by(self) -> list[int]:
        """Node 0, if its command has gone and this one has no rank."""
        return [0] if self._is_idle and self._is_cut_off else []

    def report(self, ranks: Ranks, is_busy: bool) -> None:
        self._is_idle = not is_busy
        if self._head_left_done and ranks == "done":  # its coordinator went with it
            self.outcome = self.outcome or Outcome(0)
        self._say(ranks=ranks, is_busy=is_busy)

    def end(self, how: Outcome | Signalled) -> None:
        if isinstance(how, Signalled):
            _send(self._connection, how)
        self._say(is_over=True)

    def close(self) -> None:
        self._connection.close()

    def _say(self, **news: Any) -> None:
        report = replace(self._said, **news)
        if report != self._said and _send(self._connection, report):
            self._said = report

    def _hear(self) -> None:
        loop = asyncio.get_running_loop()
        while not self._is_cut_off:
            try:
                data = self._connection.recv(MAX_MESSAGE_BYTES)
            except BlockingIOError:
                return
            except ConnectionResetError:
                continue  # what node 0 said before it closed can still be read
            if not data:
                self._is_cut_off = True
                loop.remove_reader(self._connection.fileno())
                return
            match msgspec.json.decode(data, type=Outcome | Signalled | _Roles | _Report):
                case _Report(ranks=ranks):
                    self._head_left_done = ranks == "done"
                case Outcome() as outcome:
                    self.outcome = outcome
                case Signalled(number):
                    loop.call_soon(self._on_signal, number)
                case _Roles(alike):
                    self._alike = alike


def _send(connection: socket.socket, message: Struct) -> bool:
    with suppress(OSError):
        return bool(connection.send(msgspec.json.encode(message)))
    return False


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
            connection.send(msgspec.json.encode(_Request(node, invitation.shape, invitation.role)))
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
