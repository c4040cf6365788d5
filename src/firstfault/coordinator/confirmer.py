"""Asks each of this coordinator's stores whether it holds all that has been acknowledged.

Each is told what searches have found of its files, and does not answer if some of them is lost.
"""

import asyncio
import secrets
import time
from contextlib import suppress
from functools import cached_property, partial

from firstfault.evidence.events import Lane
from firstfault.store.gaps import GRACE_S, RETRY_S
from firstfault.store.messages import Confirm, Confirmation
from firstfault.store.reader import EvidenceReader
from firstfault.store.segments import URGENT_FOLDER, bulk_folder
from firstfault.wire.frames import frame
from firstfault.wire.members import Location
from firstfault.wire.network import Network, PeerLink
from firstfault.wire.peers import Address

PATIENCE_S = 0.6  # a busy gateway syncs a batch up to 0.3 s after its peers
FETCHING_S = GRACE_S + RETRY_S + PATIENCE_S  # for batches that only peers were sent
RESEND_S = 0.1


class Confirmer:
    def __init__(self, me: Location, network: Network) -> None:
        self._me, self._network = me, network
        self._ticket = secrets.randbits(62)  # so that no answer to an earlier process counts
        self._confirmed = 0  # the latest ticket that succeeded
        self._unanswered: set[int] = set()  # ports
        self._answered = asyncio.Event()
        self._turn = asyncio.Lock()

    async def confirm(self, reader: EvidenceReader, patience_s: float) -> bool:
        """One round is under way at a time, and serves all who called before it began."""
        before = self._ticket
        async with self._turn:
            if self._ticket == before:
                await self._ask(reader, patience_s)
        return self._confirmed > before

    async def _ask(self, reader: EvidenceReader, patience_s: float) -> None:
        self._ticket += 1
        self._unanswered = set(self._links)
        folders = {port: bulk_folder(shard) for shard, port in enumerate(self._me.bulk_ports)}
        folders[self._me.port] = URGENT_FOLDER
        findings = await asyncio.to_thread(
            lambda: {port: reader.findings(folder) for port, folder in folders.items()}
        )
        self._answered.clear()
        until_s = time.monotonic() + patience_s
        while self._unanswered and time.monotonic() < until_s:
            for port in self._unanswered:
                lane: Lane = "urgent" if port == self._me.port else "bulk"
                self._links[port].send(frame(Confirm(lane, self._ticket, findings[port])))
            with suppress(TimeoutError):
                await asyncio.wait_for(self._answered.wait(), RESEND_S)
        for port in folders.keys() - self._unanswered:
            reader.clear(folders[port], findings[port])

    @cached_property
    def _links(self) -> dict[int, PeerLink]:
        network, me = self._network, self._me
        return {
            port: network.link(
                Address(me.host, port), network.me, Confirmation, partial(self._on_answer, port),
                backlog_bytes=1 << 10,
            )
            for port in (me.port, *me.bulk_ports)
        }  # fmt: skip

    def _on_answer(self, port: int, answer: Confirmation) -> None:
        if answer.ticket == self._ticket:
            self._unanswered.discard(port)
            if not self._unanswered:
                self._confirmed = answer.ticket
                self._answered.set()
