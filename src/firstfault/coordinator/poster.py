"""Sends an outside monitor's batch to every coordinator, on the same terms as an agent would."""

import asyncio
import time
from collections.abc import Callable
from functools import partial

from firstfault.agent.core.contract import Acknowledged, Effect
from firstfault.agent.core.outbox import Outbox
from firstfault.config.cluster import Config
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.wire.frames import frame
from firstfault.wire.limits import MAX_HOST_FRAME_BYTES
from firstfault.wire.messages import Ack
from firstfault.wire.network import Link, Network
from firstfault.wire.peers import Address, Peer

RESEND_S = 0.1


class Poster:
    def __init__(self, config: Config, network: Network) -> None:
        self._config, self._network = config, network
        self._links: dict[Address, Link] = {}  # made when first needed
        self._listeners: list[Callable[[str, Ack], None]] = []  # one for each post under way

    async def post(self, batch: Batch) -> None:
        """Waits for a majority, however long that takes."""
        effects: list[Effect] = []
        outbox = Outbox(self._config.names, RESEND_S, MAX_HOST_FRAME_BYTES, effects)
        done = asyncio.get_running_loop().create_future()

        def on_ack(name: str, ack: Ack) -> None:
            if ack.lane == batch.lane:
                outbox.on_ack(name, ack, time.monotonic())
            if Acknowledged(batch) in effects and not done.done():
                done.set_result(None)

        self._listeners.append(on_ack)
        outbox.submit(batch, time.monotonic())
        try:
            while not done.done():
                while effects:
                    self._send(effects.pop(), batch)
                await asyncio.wait([done], timeout=RESEND_S)
                outbox.tick(time.monotonic())
        finally:
            self._listeners.remove(on_ack)

    def _send(self, effect: Effect, batch: Batch) -> None:
        if isinstance(effect, Send | Broadcast):
            for name in effect.to if isinstance(effect, Broadcast) else (effect.to,):
                self._link(name, batch).send(frame(batch))

    def _link(self, name: str, batch: Batch) -> Link:
        table = self._config.coordinator(name)
        address = table.peer_address if batch.lane == "urgent" else table.bulk_address(batch.host)
        if address not in self._links:
            self._links[address] = self._network.link(
                address,
                Peer("coordinator", name),
                Ack,
                partial(self._on_ack, name),
                backlog_bytes=MAX_HOST_FRAME_BYTES,
            )
        return self._links[address]

    def _on_ack(self, name: str, ack: Ack) -> None:
        for listener in self._listeners:
            listener(name, ack)
