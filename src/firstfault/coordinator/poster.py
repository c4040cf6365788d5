"""Sends an outside monitor's batch to every coordinator, on the same terms as an agent would."""

import asyncio
import time
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from firstfault.agent.core.contract import Acknowledged, Effect
from firstfault.agent.core.outbox import Outbox
from firstfault.config.cluster import Config
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.store.messages import Enquiry
from firstfault.wire.frames import frame
from firstfault.wire.limits import MAX_HOST_FRAME_BYTES
from firstfault.wire.members import Location, Members
from firstfault.wire.messages import Ack
from firstfault.wire.network import Network, PeerLink
from firstfault.wire.peers import Address, Peer

RESEND_S = 0.1


class Poster:
    def __init__(self, config: Config, network: Network) -> None:
        self._in_file, self._network = config.locations, network
        self.members = Members(config.names)
        self._links: dict[tuple[str, Address], PeerLink] = {}  # made when first needed
        self._listeners: list[Callable[[str, Ack], None]] = []  # one for each post under way

    async def post(self, batch: Batch) -> None:
        """Waits for a majority, however long that takes.

        An urgent batch goes out only once a majority has said that it lacks it. If one has it,
        this post is a repeat, and waits for the coordinators to pass the first among themselves.
        """
        effects: list[Effect] = []
        outbox = Outbox(self.members.names, RESEND_S, MAX_HOST_FRAME_BYTES, effects)
        message = Enquiry(replace(batch, payload=b"")) if batch.lane == "urgent" else batch
        holds: dict[str, bool] = {}  # each coordinator's latest answer
        done = asyncio.get_running_loop().create_future()

        def on_ack(name: str, ack: Ack) -> None:
            nonlocal message
            if (ack.lane, ack.incarnation) != (batch.lane, batch.incarnation):
                return
            outbox.on_ack(name, ack, time.monotonic())
            if Acknowledged(batch) in effects and not done.done():
                done.set_result(None)
            holds[name] = bool(ack.firsts)
            is_new = len(holds) >= self.members.majority and not any(holds.values())
            if is_new and message is not batch:
                message = batch
                self._send(self.members.names, batch, message)

        self._listeners.append(on_ack)
        outbox.set_members(self.members)
        outbox.submit(batch, time.monotonic())
        try:
            while not done.done():
                outbox.set_members(self.members)
                while effects:
                    if isinstance(effect := effects.pop(), Send | Broadcast):
                        to = effect.to if isinstance(effect, Broadcast) else (effect.to,)
                        self._send(to, batch, message)
                await asyncio.wait([done], timeout=RESEND_S)
                outbox.tick(time.monotonic())
        finally:
            self._listeners.remove(on_ack)

    def _send(self, to: tuple[str, ...], batch: Batch, message: Batch | Enquiry) -> None:
        for name, location in self.members.locate(self._in_file).items():
            if name in to:
                self._link(name, location, batch).send(frame(message))

    def set_members(self, members: Members) -> None:
        if members.number > self.members.number:
            self.members = members
            while self._links:
                self._links.popitem()[1].close()

    def _link(self, name: str, at: Location, batch: Batch) -> PeerLink:
        address = at.peer_address if batch.lane == "urgent" else at.bulk_address(batch.host)
        if (name, address) not in self._links:
            self._links[name, address] = self._network.link(
                address,
                Peer("coordinator", name),
                Ack,
                partial(self._on_ack, name),
                backlog_bytes=MAX_HOST_FRAME_BYTES,
            )
        return self._links[name, address]

    def _on_ack(self, name: str, ack: Ack) -> None:
        for listener in self._listeners:
            listener(name, ack)
