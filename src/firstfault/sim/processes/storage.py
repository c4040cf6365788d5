"""The job's checkpoint storage: one process, which ranks on any machine can reach."""

import asyncio
import itertools
from collections.abc import Callable
from pathlib import Path

import uvloop
from msgspec import Struct

from firstfault.rank.checkpoints import Learn, Load, Reply, Request, Save
from firstfault.rank.directory import DirectoryStore
from firstfault.sim.processes.fabric import LIMITS
from firstfault.sim.rank.unchanged import JobStorage
from firstfault.wire.frames import frame
from firstfault.wire.network import Allowed, Connection, Network
from firstfault.wire.peers import Address, Peer

STORAGE = Peer("host", "storage")


class _Call(Struct, frozen=True, omit_defaults=True):
    number: int
    learn: Learn | None = None
    save: Save | None = None
    load: Load | None = None


class _Answer(Struct, frozen=True):
    number: int
    data: bytes
    error: str
    shown: int  # the highest view that the store had been shown


def serve(address: Address, credentials: Path | None, folder: Path, shards: int) -> None:
    store, shown = JobStorage(DirectoryStore(folder), shards), 0

    def answer(connection: Connection, call: _Call) -> None:
        nonlocal shown
        if request := call.learn or call.save or call.load:
            reply, shown = store.handle(request), max(shown, request.view.number)
            connection.send(frame(_Answer(call.number, reply.data, reply.error, shown)))

    async def listen() -> None:
        await Network(STORAGE, credentials).listen(
            address, {"host": Allowed(_Call, LIMITS)}, answer
        )
        await asyncio.Event().wait()

    uvloop.run(listen())


class StorageClient:
    """Holds a connection only while it waits for answers, since any rank may need one."""

    def __init__(self, network: Network, address: Address) -> None:
        self._network, self._address = network, address
        self.shown = 0  # the highest view that the store knew of, at its latest answer
        self._numbers = itertools.count()
        self._waiting: dict[int, tuple[Request, Callable[[Reply], None]]] = {}

    def call(self, request: Request, then: Callable[[Reply], None]) -> None:
        if not self._waiting:
            self._link = self._network.link(
                self._address, STORAGE, _Answer, self._answered, self._resend, limits=LIMITS
            )
        self._waiting[number := next(self._numbers)] = request, then
        self._send(number)

    def _send(self, number: int) -> None:
        match request := self._waiting[number][0]:
            case Learn():
                self._link.send(frame(_Call(number, learn=request)))
            case Save():
                self._link.send(frame(_Call(number, save=request)))
            case Load():
                self._link.send(frame(_Call(number, load=request)))

    def _resend(self) -> None:
        for number in self._waiting:
            self._send(number)

    def _answered(self, answer: _Answer) -> None:
        if answer.number in self._waiting:
            request, then = self._waiting.pop(answer.number)
            self.shown = answer.shown
            if not self._waiting:
                self._link.close()
            then(Reply(request, answer.data, answer.error))
