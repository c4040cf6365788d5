"""The sockets of one of a coordinator's processes: hosts, its counterparts elsewhere, or both.

Counterparts link to each other, and either connection carries messages. A coordinator that has
just started is therefore answered at once, on the connection that it made.
"""

import socket
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from typing import Any

import structlog

from firstfault.evidence.batch import Batch
from firstfault.store.messages import Confirm, Enquiry, WantCopies
from firstfault.wire.limits import COORDINATOR_LIMITS
from firstfault.wire.network import Allowed, Connection, Listener, Network, PeerLink
from firstfault.wire.peers import Address, Peer, PeerRole

Handler = Callable[[str, Any], None]  # raises ValueError to refuse a message and end its connection

_log = structlog.get_logger()


def refusal(handler: Handler, sender: str, message: object) -> str:
    """Hands a message over. Returns why it was refused, if it was."""
    try:
        handler(sender, message)
    except ValueError as error:
        return str(error) or repr(error)
    except Exception as error:
        # Every coordinator gets the same message, so to crash on it would stop them all.
        _log.exception("a message could not be handled", sender=sender)
        return repr(error)
    return ""


class Endpoint:
    _listener: Listener
    _on_host: Handler
    _on_post: Handler
    _on_peer: Handler

    def __init__(self, network: Network, coordinators: Collection[str]) -> None:
        self.network = network
        self.hosts: dict[str, Connection] = {}  # each one's newest connection
        self._coordinators = set(coordinators)  # the file's, and any that were members since
        self._greeting = b""
        self._accepts: dict[PeerRole, Allowed] = {}
        self._links: dict[str, PeerLink] = {}
        self._callers: dict[str, Connection] = {}  # peers, and API processes that post events

    def serve_hosts(self, types: Any, on_host: Handler) -> None:
        self._accepts["host"], self._on_host = Allowed(types), on_host

    def serve_peers(self, types: Any, on_peer: Handler, posts: Any, on_post: Handler) -> None:
        """`posts` are the types that API processes may send."""
        self._accepts["coordinator"] = Allowed(types | posts, COORDINATOR_LIMITS)
        self._on_peer, self._on_post, self._peer_types = on_peer, on_post, types

    def link_to(self, peers: Mapping[str, Address], members: Iterable[str]) -> None:
        """From now on, to these and no others. A member whose address is unknown may still call."""
        self._coordinators.update(members)
        for name, link in list(self._links.items()):
            if link.address != peers.get(name):
                self._links.pop(name).close()
        for name in peers.keys() - self._links.keys():
            peer, deliver = Peer("coordinator", name), partial(self._on_peer, name)
            self._links[name] = self.network.link(
                peers[name], peer, self._peer_types, deliver, limits=COORDINATOR_LIMITS
            )

    def greet_hosts(self, data: bytes) -> None:
        """Every host gets this, now and whenever it connects."""
        self._greeting = data
        for connection in list(self.hosts.values()):
            if not connection.send(data):
                connection.abort()

    async def open(self, sock: socket.socket) -> None:
        self._listener = await self.network.listen(
            sock, self._accepts, self._deliver, self._opened, self._closed
        )

    def is_peer(self, name: str) -> bool:
        return name in self._coordinators or name in self._callers

    def send(self, names: Iterable[str], data: bytes) -> None:
        """Whoever is absent or not reading misses it."""
        for name in names:
            if host := self.hosts.get(name):
                host.send(data)
            elif (link := self._links.get(name)) and link.connected:
                link.send(data)
            elif caller := self._callers.get(name):
                caller.send(data)

    def refuse(self, peer: str, reason: str) -> None:
        if caller := self._callers.pop(peer, None):
            caller.refuse(reason)
        else:
            self.network.complain(peer, reason)

    def _opened(self, connection: Connection) -> None:
        role, name = connection.peer
        if (name in self._coordinators) != (role == "coordinator"):
            until = ", until `firstfault coordinators add`" if role == "coordinator" else ""
            connection.refuse(f"the configuration has no {connection.peer}{until}")
        elif role == "host":
            self.hosts[name] = connection
            if self._greeting:
                connection.send(self._greeting)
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
        if role == "host":
            reason = refusal(self._on_host, name, message)
        elif isinstance(message, Batch | Enquiry | Confirm | WantCopies):
            caller = f"{name}/{'reads' if isinstance(message, Confirm) else 'api'}"
            self._callers[caller] = connection
            reason = refusal(self._on_post, caller, message)
        else:
            self._callers[name] = connection
            self._on_peer(name, message)
            return
        if reason:
            connection.refuse(reason)
