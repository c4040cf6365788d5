"""A rank's TCP connections to its neighbours in a group's trees.

Each rank listens, and its card says where. A child connects to its parent, once for each tree, and
shows the token on that parent's card. Closing the group's `Sockets` ends any wait here at once.

Only connecting has a time-out. A twin that is late is for the coordinators to judge.
"""

import errno
import os
import secrets
import socket
import struct
from collections.abc import Sequence
from typing import NamedTuple

from firstfault.torch.transport.backends import Exchange
from firstfault.torch.transport.copying import GREETING_S, Sockets
from firstfault.wire.network import bind
from firstfault.wire.peers import Address

JOINED_BYTES = 1 << 16  # up to this, copying a message costs less than a second call to send it
_PLACE = struct.Struct("<I")
_CARD = struct.Struct("<IH16s")  # a place, a port and a token. The host follows
_GREETING = struct.Struct("<16sBI")  # that token, a tree, and the child's place
_LENGTH = struct.Struct("<Q")


class Tree(NamedTuple):
    """A heap over a group's places, which begins at `root` and wraps round."""

    size: int
    fan_out: int
    root: int = 0

    def parent(self, place: int) -> int | None:
        node = (place - self.root) % self.size
        return ((node - 1) // self.fan_out + self.root) % self.size if node else None

    def children(self, place: int) -> list[int]:
        first = (place - self.root) % self.size * self.fan_out + 1
        nodes = range(first, min(first + self.fan_out, self.size))
        return [(node + self.root) % self.size for node in nodes]


class Link:
    """Any failure is a RuntimeError."""

    def __init__(self, sock: socket.socket, peer: Address) -> None:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.settimeout(None)  # whatever default the script has set
        self._sock, self._peer = sock, peer

    def write(self, memory: bytes | memoryview) -> None:
        try:
            self._sock.sendall(memory, socket.MSG_NOSIGNAL)
        except OSError as error:
            raise _lost(self._peer, error) from None

    def read_into(self, memory: memoryview) -> None:
        try:
            while memory and (got := self._sock.recv_into(memory, 0, socket.MSG_WAITALL)):
                memory = memory[got:]
        except OSError as error:
            raise _lost(self._peer, error) from None
        if memory:
            raise _lost(self._peer, "end of stream")

    def send(self, message: bytes) -> None:
        length = _LENGTH.pack(len(message))
        for part in (length, message) if len(message) > JOINED_BYTES else [length + message]:
            self.write(part)

    def receive(self) -> bytes:
        self.read_into(length := memoryview(bytearray(_LENGTH.size)))
        self.read_into(message := memoryview(bytearray(*_LENGTH.unpack(length))))
        return bytes(message)

    def close(self) -> None:
        self._sock.close()


class Node(NamedTuple):
    """One rank's links in one tree."""

    tree: Tree
    parent: Link | None
    children: dict[int, Link]  # by place, in the tree's order

    @property
    def links(self) -> list[Link]:
        return [*filter(None, [self.parent]), *self.children.values()]

    def towards(self, place: int | None) -> Link | None:
        """The link that leads to another rank."""
        while place is not None and place not in self.children:
            place = self.tree.parent(place)
        return self.parent if place is None else self.children[place]


def connect(
    trees: Sequence[Tree], host: str, exchange: Exchange, place: int, sockets: Sockets
) -> list[Node]:
    token = secrets.token_bytes(16)
    with sockets.add(bind(Address(host, 0))) as listener:
        listener.settimeout(None)
        own = _CARD.pack(place, listener.getsockname()[1], token) + host.encode()
        cards = {card[: _PLACE.size]: card for card in exchange(own)}
        parents = {
            number: _call(cards[_PLACE.pack(parent)], number, place, host, sockets)
            for number, tree in enumerate(trees)
            if (parent := tree.parent(place)) is not None
        }
        children = [tree.children(place) for tree in trees]
        accepted: dict[tuple[int, int], Link] = {}
        while len(accepted) < sum(map(len, children)):
            accepted |= _accept(listener, token, sockets)
    return [
        Node(tree, parents.get(number), {each: accepted[number, each] for each in children[number]})
        for number, tree in enumerate(trees)
    ]


def _lost(peer: Address, why: object) -> RuntimeError:
    """In Gloo's words, from which the log patterns read that this rank is that peer's victim."""
    return RuntimeError(f"Connection closed by peer [{peer.host}]:{peer.port} ({why})")


def _call(card: bytes, tree: int, place: int, host: str, sockets: Sockets) -> Link:
    _, port, token = _CARD.unpack_from(card)
    peer = Address(card[_CARD.size :].decode(), port)
    try:
        link = Link(sockets.connect(peer, host), peer)
    except OSError as error:
        why = os.strerror(error.errno or errno.ETIMEDOUT)  # as Gloo has it, for the log patterns
        raise RuntimeError(f"connect [{peer.host}]:{peer.port}: {why}") from None
    link.write(_GREETING.pack(token, tree, place))
    return link


def _accept(listener: socket.socket, token: bytes, sockets: Sockets) -> dict[tuple[int, int], Link]:
    """Nothing, for a stranger."""
    sock, peer = listener.accept()
    try:
        link = Link(sockets.add(sock), Address(*peer[:2]))
        sock.settimeout(GREETING_S)
        link.read_into(greeting := memoryview(bytearray(_GREETING.size)))
        sock.settimeout(None)
        shown, tree, place = _GREETING.unpack(greeting)
        if secrets.compare_digest(shown, token):
            return {(tree, place): link}
    except (OSError, RuntimeError):
        pass
    sock.close()
    return {}
