"""An agent's connections: to each coordinator, one for bulk batches and one for all else."""

from collections.abc import Callable, Sequence
from functools import partial

from msgspec import Struct

from firstfault.config.cluster import Config
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Lane
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack, Ask, Orders
from firstfault.wire.network import Link, Network
from firstfault.wire.peers import Peer

_RECEIVES: dict[Lane, object] = {"urgent": Orders | Ask | Ack, "bulk": Ack}


class Links:
    def __init__(
        self,
        config: Config,
        network: Network,
        on_message: Callable[[str, Orders | Ask | Ack], None],
        on_connected: Callable[[str, Lane], None],
    ) -> None:
        host = network.me.name
        self._links: dict[tuple[str, Lane], Link] = {
            (table.name, lane): network.link(
                table.urgent_address(host) if lane == "urgent" else table.bulk_address(host),
                Peer("coordinator", table.name),
                receives,
                partial(on_message, table.name),
                partial(on_connected, table.name, lane),
            )
            for table in config.coordinators
            for lane, receives in _RECEIVES.items()
        }

    def send(self, coordinators: Sequence[str], message: Struct) -> None:
        """A link that is down or backed up drops it, and the core sends it again."""
        lane = message.lane if isinstance(message, Batch) else "urgent"
        data = frame(message)
        for name in coordinators:
            self._links[name, lane].send(data)

    def close(self) -> None:
        for link in self._links.values():
            link.close()
