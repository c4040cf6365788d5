"""The built-in ledger as a server of its own, so that it meets etcd on equal terms.

It is the production core, log file and network, without the rest of a coordinator.

    python -m experiments.etcd.member NAME DATA_DIR CLIENT_PORT c0=PORT c1=PORT ...
"""

import asyncio
import secrets
import sys
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import uvloop
from msgspec import Struct

from firstfault.coordinator.endpoint import Endpoint
from firstfault.coordinator.machine import Alarm, DiskThread, Machine
from firstfault.effects import Broadcast
from firstfault.ledger.core import Ledger
from firstfault.ledger.messages import Envelope, Write
from firstfault.ledger.write_ahead import Effect
from firstfault.store.logfile import LogFile
from firstfault.wire.frames import frame
from firstfault.wire.limits import COORDINATOR_LIMITS
from firstfault.wire.network import Allowed, Connection, Network, bind
from firstfault.wire.peers import Address, Peer


class Call(Struct, tag=True):
    """With a value, proposes it for the slot. With none, reads from that slot on."""

    number: int
    slot: int
    value: bytes | None = None


class Reply(Struct):
    number: int
    values: list[bytes]


class _NoEvidence:
    def inventory(self) -> bytes:
        return b""

    def covers(self, inventory: bytes) -> bool:
        return True


class Server:
    def __init__(self, name: str, data: Path, members: tuple[str, ...]) -> None:
        self._now = Machine().now
        self._log = LogFile(data / "ledger.log", "ledger")
        records, nonce = self._log.take_recovered(), secrets.randbits(62)
        self._ledger = Ledger(name, members, records, _NoEvidence(), self._now(), nonce)
        self._disk, self._alarm = DiskThread(), Alarm(self.tick)
        self._calls: list[tuple[Connection, Call, int]] = []
        self.network = Network(Peer("coordinator", name), None)
        self.endpoint = Endpoint(self.network, members)

    def tick(self) -> None:
        self._carry_out(self._ledger.tick(self._now()))

    def on_call(self, client: Connection, call: Call) -> None:
        ticket, effects = self._ledger.read(self._now()) if call.value is None else (0, [])
        self._calls.append((client, call, ticket))
        self._carry_out(effects)

    def on_peer(self, peer: str, envelope: Envelope) -> None:
        self._carry_out(self._ledger.on_message(peer, envelope, self._now()))

    def _on_written(self, error: OSError | None) -> None:
        self._carry_out(self._ledger.on_written(self._now(), str(error or "")))

    def _carry_out(self, effects: Sequence[Effect]) -> None:
        ledger, effects, waiting = self._ledger, list(effects), []
        for client, call, ticket in self._calls:
            if ledger.member.is_fresh(ticket) if ticket else call.slot < len(ledger.chosen):
                values = list(ledger.chosen.page(call.slot, 1 << 62 if ticket else 0))
                client.send(frame(Reply(call.number, values)))
                ledger.end_read(ticket)
            elif client.open:
                waiting.append((client, call, ticket))
                due = call.slot == len(ledger.chosen) and ledger.may_propose(self._now())
                if due and call.value is not None:
                    effects += ledger.propose(call.value, self._now())
        self._calls = waiting
        for effect in effects:
            if isinstance(effect, Write):
                self._disk.run(partial(self._log.append, effect.records), self._on_written)
            else:
                names = effect.to if isinstance(effect, Broadcast) else (effect.to,)
                self.endpoint.send(names, frame(effect.message))
        self._alarm.no_later_than(ledger.wake_at)


def _refuse(sender: str, message: object) -> None:
    raise ValueError("this port is for members")


async def serve(name: str, data: Path, client_port: int, ports: dict[str, int]) -> None:
    sys.setswitchinterval(0.001)  # as a coordinator does
    server = Server(name, data, tuple(ports))
    peers = {member: Address("127.0.0.1", port) for member, port in ports.items()}
    sock = bind(peers.pop(name))
    server.endpoint.serve_peers(Envelope, server.on_peer, Envelope, _refuse)
    server.endpoint.link_to(peers, ports)
    await server.endpoint.open(sock)
    accepts = {"host": Allowed(Call, COORDINATOR_LIMITS)}
    await server.network.listen(Address("127.0.0.1", client_port), accepts, server.on_call)
    server.tick()
    await asyncio.Event().wait()


if __name__ == "__main__":
    name, data, client_port, *members = sys.argv[1:]
    ports = {member: int(port) for member, port in (each.split("=") for each in members)}
    uvloop.run(serve(name, Path(data), int(client_port), ports))
