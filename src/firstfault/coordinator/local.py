"""The API process's handle on its coordinator."""

import asyncio
import socket
from collections.abc import Callable, Iterable
from itertools import count
from typing import Any

from msgspec.structs import replace

from firstfault.config.cluster import Config
from firstfault.coordinator import calls, confirmer
from firstfault.coordinator.calls import CoordinatorStatus
from firstfault.coordinator.decider.core import Refused
from firstfault.coordinator.ledger_files import Volumes
from firstfault.coordinator.poster import Poster
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Event
from firstfault.records import Request
from firstfault.store.reader import EvidenceReader
from firstfault.wire.frames import decoder, frame
from firstfault.wire.network import Network
from firstfault.wire.pipe import Pipe

__all__ = ["CoordinatorStatus", "LocalClient", "NoQuorum", "Refused"]

PATIENCE_S = 10.0  # beyond a call's own wait, for a deciding process that is busy or frozen


class NoQuorum(Exception):
    """A majority did not answer in time. The message says why, as far as is known."""


class LocalClient:
    def __init__(self, config: Config, network: Network, on_close: Callable[[], None]) -> None:
        self.notes: tuple[str, ...] = ()  # for `status`
        self._volumes = Volumes(config.coordinator(network.me.name).data)
        self._pipe = Pipe(calls.CallResult, self._on_answer, on_close)
        self._poster = Poster(config, network)
        self._confirmer = confirmer.Confirmer(config.locations[network.me.name], network)
        self.is_secure = config.credentials is not None
        self._numbers = count()
        self._asked: dict[int, asyncio.Future[calls.CallResult]] = {}

    async def open(self, sock: socket.socket) -> None:
        await self._pipe.open(sock)

    async def status(self) -> CoordinatorStatus:
        status: CoordinatorStatus = await self._ask(calls.Look(), 0.0, CoordinatorStatus)
        self._poster.set_members(status.members)
        return replace(status, notes=self.notes)

    async def entries(self, since: int, wait_s: float = 0.0) -> list[bytes]:
        """Some of the ledger's values from this index on; none if none comes within `wait_s`."""
        values: list[bytes] | int = await self._ask(calls.Entries(since), wait_s, list[bytes] | int)
        if isinstance(values, list):
            return values
        try:
            return list((await asyncio.to_thread(self._volumes.read, since)).values)
        except OSError as error:
            raise NoQuorum(f"This coordinator cannot read its ledger: {error}") from error

    async def archived(self) -> int:
        """The slot at which the volumes end that this start has checked or written."""
        found: list[bytes] | int = await self._ask(calls.Entries(-1), 0.0, list[bytes] | int)
        return found if isinstance(found, int) else 0

    async def barrier(self, timeout_s: float) -> int:
        """A count of entries that covers all that any client had seen by the time of this call."""
        return int(await self._ask(calls.Barrier(), timeout_s, int))

    async def holds_all_events(
        self, reader: EvidenceReader, patience_s: float = confirmer.PATIENCE_S
    ) -> bool:
        """Whether this disk is seen, soon, to hold every event acknowledged before this call."""
        return await self._confirmer.confirm(reader, patience_s)

    async def request(self, request: Request, request_id: str, actor: str, timeout_s: float) -> int:
        """The index of the entry that records it. Raises Refused or NoQuorum."""
        return int(await self._ask(calls.Submit(request, request_id, actor), timeout_s, int))

    async def recover(self, actor: str, request_id: str, absent_lost: bool) -> None:
        await self._ask(calls.Recover(actor, request_id, absent_lost), 0.0, None)

    async def copies(
        self, host: str, incarnation: int, lines: Iterable[str], needs_all: bool
    ) -> list[Event]:
        """Raises NoQuorum."""
        try:
            return await self._poster.copies(host, incarnation, lines, needs_all)
        except TimeoutError:
            raise NoQuorum(
                "Too many stores are busy, down or unrepaired to tell whether these lines were"
                " posted before; it is safe to repeat."
            ) from None

    async def post(self, batch: Batch, timeout_s: float) -> None:
        """Returns once a majority has synced it. Raises NoQuorum."""
        try:
            await asyncio.wait_for(self._poster.post(batch), timeout_s)
        except TimeoutError:
            raise NoQuorum("A majority of coordinators did not store the events in time.") from None

    async def _ask(self, call: calls.Call, wait_s: float, result: Any) -> Any:
        number = next(self._numbers)
        self._asked[number] = asyncio.get_running_loop().create_future()
        self._pipe.send(frame(calls.Question(number, call, wait_s)))
        try:
            answer = await asyncio.wait_for(self._asked[number], wait_s + PATIENCE_S)
        except TimeoutError:
            raise NoQuorum("This coordinator's deciding process does not answer.") from None
        finally:
            del self._asked[number]
        if answer.outcome == "done":
            return decoder(result).decode(answer.value)
        reason = decoder(str).decode(answer.value)
        raise Refused(reason) if answer.outcome == "refused" else NoQuorum(reason)

    def _on_answer(self, answer: calls.CallResult) -> None:
        if (future := self._asked.get(answer.number)) and not future.done():
            future.set_result(answer)
