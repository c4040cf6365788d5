"""Sends an outside monitor's batch to every coordinator, on the same terms as an agent would."""

import asyncio
import secrets
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from firstfault.agent.core.contract import Acknowledged, Effect
from firstfault.agent.core.outbox import Outbox
from firstfault.config.cluster import Config
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Event, Lane
from firstfault.store.copies import digest
from firstfault.store.messages import Copies, Enquiry, WantCopies
from firstfault.wire.frames import frame
from firstfault.wire.limits import MAX_HOST_FRAME_BYTES
from firstfault.wire.members import Location, Members
from firstfault.wire.messages import Ack
from firstfault.wire.network import Network, PeerLink
from firstfault.wire.peers import Address, Peer

RESEND_S = 0.1
SEARCH_S = 5.0  # for sick stores, if no copy in them could stop a conviction
LONGEST_SEARCH_S = 30.0  # the post is then refused
LANES: tuple[Lane, ...] = ("urgent", "bulk")


class Poster:
    def __init__(self, config: Config, network: Network) -> None:
        self._in_file, self._network = config.locations, network
        self.members = Members(config.names)
        self._links: dict[tuple[str, Address], PeerLink] = {}  # made when first needed
        self._listeners: list[Callable[[str, Ack], None]] = []  # one for each post under way
        self._searches: dict[int, Callable[[str, Copies], None]] = {}  # by ticket

    async def copies(
        self, host: str, incarnation: int, lines: Iterable[str], needs_all: bool = True
    ) -> list[Event]:
        """What a majority has stored of these hardware lines, and so all that was acknowledged.

        Raises TimeoutError. Unless it `needs_all`, it goes on without stores that are down.
        """
        texts = {digest(line): line for line in lines}
        ask = WantCopies(secrets.randbits(62), host, incarnation, tuple(texts))
        found: dict[Event, None] = {}
        answered: dict[Lane, set[str]] = {lane: set() for lane in LANES}
        heard_at_s: dict[Lane, dict[str, float]] = {lane: {} for lane in LANES}  # busy ones
        done, began_s = asyncio.Event(), time.monotonic()

        def is_worth_waiting() -> bool:
            since_s = time.monotonic() - SEARCH_S
            busy = {at: {n for n, s in heard_at_s[at].items() if s > since_s} for at in LANES}
            able = min(len(answered[lane] | busy[lane]) for lane in LANES)
            return needs_all or began_s > since_s or able >= self.members.majority

        def on_copies(name: str, answer: Copies) -> None:
            if answer.found is None:
                heard_at_s[answer.lane].update(
                    {name: time.monotonic()} if answer.is_repaired else {}
                )
                return
            found.update((replace(e, text=texts[line]), None) for line, e in answer.found)
            answered[answer.lane].update([name] * answer.is_repaired)
            if min(map(len, answered.values())) >= self.members.majority:
                done.set()

        self._searches[ask.ticket] = on_copies
        try:
            while not done.is_set() and is_worth_waiting():
                if time.monotonic() - began_s > LONGEST_SEARCH_S:
                    raise TimeoutError
                for name, location in self.members.locate(self._in_file).items():
                    for lane in (each for each in LANES if name not in answered[each]):
                        self._link(name, location, lane, host).send(frame(ask))
                with suppress(TimeoutError):
                    await asyncio.wait_for(done.wait(), RESEND_S)
        finally:
            del self._searches[ask.ticket]
        return list(found)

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
                self._link(name, location, batch.lane, batch.host).send(frame(message))

    def set_members(self, members: Members) -> None:
        if members.number > self.members.number:
            self.members = members
            while self._links:
                self._links.popitem()[1].close()

    def _link(self, name: str, at: Location, lane: Lane, host: str) -> PeerLink:
        address = at.peer_address if lane == "urgent" else at.bulk_address(host)
        if (name, address) not in self._links:
            self._links[name, address] = self._network.link(
                address,
                Peer("coordinator", name),
                Ack | Copies,
                partial(self._on_answer, name),
                backlog_bytes=MAX_HOST_FRAME_BYTES,
            )
        return self._links[name, address]

    def _on_answer(self, name: str, answer: Ack | Copies) -> None:
        if isinstance(answer, Ack):
            for listener in self._listeners:
                listener(name, answer)
        elif search := self._searches.get(answer.ticket):
            search(name, answer)
