"""One small interface, with the built-in ledger and etcd behind it."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from itertools import count, cycle
from typing import Protocol

from experiments.etcd.member import Call, Reply
from firstfault.coordinator.decider.core import TURN_S
from firstfault.wire.frames import frame
from firstfault.wire.limits import COORDINATOR_LIMITS
from firstfault.wire.network import Network
from firstfault.wire.peers import Address, Peer

POLL_S = 0.02


class Ledger(Protocol):
    """A client of one member. Without a quorum a call waits, or raises ConnectionError."""

    async def propose(self, slot: int, value: bytes) -> bytes:
        """Returns the value that was chosen, which may be another's."""

    async def read(self, since: int = 0) -> list[bytes]:
        """Every value from this slot on that anyone had seen when the call was made."""

    async def close(self) -> None: ...


class BuiltinLedger:
    _clients = count()

    def __init__(self, name: str, port: int) -> None:
        network = Network(Peer("host", f"client{next(self._clients)}"), None)
        address, member = Address("127.0.0.1", port), Peer("coordinator", name)
        self._link = network.link(address, member, Reply, self._on_reply, limits=COORDINATOR_LIMITS)
        self._numbers = count()
        self._asked: dict[int, asyncio.Future[list[bytes]]] = {}

    async def propose(self, slot: int, value: bytes) -> bytes:
        return (await self._call(slot, value))[0]

    async def read(self, since: int = 0) -> list[bytes]:
        return await self._call(since, None)

    async def close(self) -> None:
        self._link.close()

    async def _call(self, slot: int, value: bytes | None) -> list[bytes]:
        number = next(self._numbers)
        if not self._link.send(frame(Call(number, slot, value))):
            self._link.hurry()
            raise ConnectionError(self._link.trouble)
        self._asked[number] = asyncio.get_running_loop().create_future()
        try:
            return await self._asked[number]
        finally:
            del self._asked[number]

    def _on_reply(self, reply: Reply) -> None:
        if (future := self._asked.get(reply.number)) and not future.done():
            future.set_result(reply.values)


def etcd_client(port: int):
    import aetcd  # optional, so not at the top

    options = {
        "grpc.max_receive_message_length": -1,
        "grpc.max_reconnect_backoff_ms": 200,
        "grpc.use_local_subchannel_pool": 1,  # a connection for each client
        "grpc.enable_http_proxy": 0,
    }
    return aetcd.Client("127.0.0.1", port, options=options)


class EtcdLedger:
    """A slot is a key that a transaction creates only if it does not exist."""

    def __init__(self, name: str, port: int) -> None:
        self.client = etcd_client(port)

    async def propose(self, slot: int, value: bytes) -> bytes:
        key, ops = _key(slot), self.client.transactions
        created, found = await plainly(
            self.client.transaction([ops.create(key) == 0], [ops.put(key, value)], [ops.get(key)])
        )
        return value if created else found[0][0][0]

    async def read(self, since: int = 0) -> list[bytes]:
        return [pair.value for pair in await plainly(self.client.get_range(_key(since), b"slot0"))]

    async def close(self) -> None:
        await self.client.close()


def _key(slot: int) -> bytes:
    return b"slot/%012d" % slot


async def plainly(call):
    import aetcd

    try:
        return await call
    except aetcd.ClientError as error:
        raise ConnectionError(str(error)) from error


async def follow(ledger: Ledger, since: int = 0) -> AsyncIterator[bytes]:
    while True:
        for value in await ledger.read(since):
            since += 1
            yield value
        await asyncio.sleep(POLL_S)


async def first_answer(calls, gap_s: float = TURN_S):
    """Makes the calls in turn, one more after each gap, as coordinators propose."""
    pending: set[asyncio.Task] = set()
    loop = asyncio.get_running_loop()
    try:
        for call in cycle(calls):
            pending.add(asyncio.ensure_future(call()))
            next_s = loop.time() + gap_s
            while pending and (left_s := next_s - loop.time()) > 0:
                done, pending = await asyncio.wait(
                    pending, timeout=left_s, return_when=asyncio.FIRST_COMPLETED
                )
                answers = [t for t in done if not isinstance(t.exception(), ConnectionError)]
                if answers:
                    return answers[0].result()
            await asyncio.sleep(next_s - loop.time())
    finally:
        for task in pending:
            task.cancel()


async def decide(members: Sequence[Ledger], slot: int, value: bytes) -> bytes:
    return await first_answer([lambda m=member: m.propose(slot, value) for member in members])


async def read(member: Ledger) -> list[bytes]:
    return await first_answer([member.read], gap_s=0.25)
