"""An agent's connections: to each coordinator, one for bulk batches and one for all else.

It starts from the cluster's file. Any coordinator that it reaches tells it of a later list, or
of an edit of the file.

Where the ledger does not place a coordinator, the agent may know several places for it: its file's,
one that a lost ledger gave, or one that a coordinator's own file has changed to. It tries them in
turn while that link is down. A place that has not changed is never taken from another's file, since
this host may have to go another way.
"""

import time
from collections.abc import Callable, Sequence
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from firstfault.config.cluster import Config
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Lane
from firstfault.wire.frames import frame
from firstfault.wire.members import Location, Members
from firstfault.wire.messages import Ack, Ask, Heartbeat, Orders
from firstfault.wire.network import Network, PeerLink
from firstfault.wire.peers import Address, Peer

LIST_LOST_S = 3.0  # a coordinator learns of a new list much sooner
TRY_PLACE_S = 5.0

_RECEIVES: dict[Lane, object] = {"urgent": Orders | Ask | Ack | Members, "bulk": Ack}


class Links:
    def __init__(
        self,
        config: Config,
        network: Network,
        on_message: Callable[[str, Orders | Ask | Ack | Members], None],
        on_connected: Callable[[str, Lane], None],
    ) -> None:
        self._config, self._network = config, network
        self._on_message, self._on_connected = on_message, on_connected
        self._links: dict[tuple[str, Lane], PeerLink] = {}
        self._places = {name: [at] for name, at in config.locations.items()}  # the first is in use
        self._told: dict[tuple[str, str], Location] = {}  # by whom, and of whom
        self._tried_at_s = time.monotonic()
        self._link_to(Members(config.names))

    def start_over(self) -> None:
        """Goes back to the file, since a new ledger numbers its lists afresh."""
        if self._members != Members(self._config.names):
            self.close()
            self._link_to(Members(self._config.names))

    def send(self, coordinators: Sequence[str], message: Struct) -> None:
        """A link that is down or backed up drops it, and the core sends it again."""
        lane = message.lane if isinstance(message, Batch) else "urgent"
        if time.monotonic() - self._tried_at_s >= TRY_PLACE_S:
            self._try_other_places()
        if isinstance(message, Heartbeat) and not self._members.number:
            message = replace(message, listed=self._members.digest)
        data = frame(message)
        for name in coordinators:
            if link := self._links.get((name, lane)):
                link.send(data)
                if isinstance(message, Heartbeat):
                    link.tell_trust()

    def close(self) -> None:
        while self._links:
            self._links.popitem()[1].close()

    def _link_to(self, members: Members) -> None:
        self._members = members
        self._behind_since_s: dict[str, float] = {}  # those that acknowledge under an earlier list
        for name, location in members.locations.items():
            if members.number or name not in self._config.locations:
                others = (each for each in self._places.get(name, ()) if each != location)
                self._places[name] = [location, *others]
        self._connect()

    def _try_other_places(self) -> None:
        placed = self._members.locations if self._members.number else {}
        for name, places in self._places.items():
            link = self._links.get((name, "urgent"))
            if len(places) > 1 and name not in placed and link and not link.connected:
                places.append(places.pop(0))
        self._connect()

    def _note_moves(self, coordinator: str, members: Members) -> None:
        for name, location in members.locations.items():
            before = self._told.get((coordinator, name), location)
            self._told[coordinator, name] = location
            if location != before and location not in self._places.setdefault(name, []):
                self._places[name].append(location)

    def _connect(self) -> None:
        self._tried_at_s, host = time.monotonic(), self._network.me.name
        wanted: dict[tuple[str, Lane], Address] = {}
        for name in filter(self._places.__contains__, self._members.names):
            location = self._places[name][0]
            wanted[name, "urgent"] = location.urgent_address(host)
            wanted[name, "bulk"] = location.bulk_address(host)
        for key in [key for key, link in self._links.items() if link.address != wanted.get(key)]:
            self._links.pop(key).close()
        for (name, lane), address in wanted.items():
            if (name, lane) not in self._links:
                self._links[name, lane] = self._network.link(
                    address,
                    Peer("coordinator", name),
                    _RECEIVES[lane],
                    partial(self._deliver, name),
                    partial(self._on_connected, name, lane),
                )

    def _deliver(self, coordinator: str, message: Orders | Ask | Ack | Members) -> None:
        if isinstance(message, Orders) and (job := message.job):
            self._network.crowd = len(_RECEIVES) * job.shape.ranks // job.shape.ranks_per_host
        if isinstance(message, Members):
            self._note_moves(coordinator, message)
            if message.number < self._members.number:
                return
            if message.number > self._members.number:
                self._link_to(message)
            elif not message.number and message.digest != self._members.digest:
                if not self._could_be_an_edit(message.names):
                    return
                self._link_to(message)
        self._on_message(coordinator, message)
        if isinstance(message, Ack) and self._shows_list_is_lost(coordinator, message):
            self.start_over()
            self._on_message(coordinator, self._members)

    def _could_be_an_edit(self, names: Sequence[str]) -> bool:
        """An edit keeps half of the list. One coordinator with a wrong file must take no host."""
        lists = (self._members.names, self._config.names)
        return any(2 * len(set(names).intersection(each)) >= len(each) for each in lists)

    def _shows_list_is_lost(self, coordinator: str, ack: Ack) -> bool:
        """As after a restore. No batch could be acknowledged under it, and any list is safe."""
        if ack.members >= self._members.number:
            self._behind_since_s.pop(coordinator, None)
            return False
        now_s = time.monotonic()
        self._behind_since_s.setdefault(coordinator, now_s)
        behind = sum(now_s - at_s >= LIST_LOST_S for at_s in self._behind_since_s.values())
        return 2 * behind >= len(self._members.names)
