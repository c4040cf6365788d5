"""The deciding process's end of its fronts. It tells them all, and each picks out its own hosts.

What they pass on is taken in short slices, so the ledger's messages never wait behind it. Only a
fault's own record is taken on the spot. A front that is too far ahead is not read, and so keeps
only its hosts' latest heartbeats.
"""

import asyncio
import socket
from collections.abc import Callable, Iterator
from functools import partial

import msgspec

from firstfault.coordinator.agenda import Agenda, is_routine
from firstfault.coordinator.calls import Disconnect, FromHosts, FrontStatus, Tell, ToHosts
from firstfault.coordinator.core import FromHost
from firstfault.coordinator.endpoint import refusal
from firstfault.coordinator.front import IDLE_ROUND_S
from firstfault.evidence.batch import Batch
from firstfault.observe.beats import decode
from firstfault.wire.arrivals import UNKNOWN, Arrival
from firstfault.wire.frames import frame
from firstfault.wire.members import Members
from firstfault.wire.pipe import Pipe
from firstfault.wire.repeats import Repeats

MAX_WAITING_RUNS = 8  # of one front


class FrontLinks:
    """`on_host` raises to refuse a message, which ends the host's connection.

    `on_repeats` returns those of them that are for `on_host`. `on_taken` follows each slice.
    """

    def __init__(
        self,
        count: int,
        on_repeats: Callable[[Repeats], list[tuple[str, bytes]]],
        on_host: Callable[[str, FromHost], None],
        on_taken: Callable[[], None],
        on_lost: Callable[[str], None],
    ) -> None:
        self._on_repeats, self._on_host, self._on_taken = on_repeats, on_host, on_taken
        self._pipes = [
            Pipe(
                FromHosts | FrontStatus,
                partial(self._on_front, index),
                partial(on_lost, f"front {index}"),
            )
            for index in range(count)
        ]
        self._statuses = [FrontStatus(0, 0)] * count
        self._read_to_s = [0.0] * count
        self._faults_to_s = [0.0] * count
        self._waiting_runs = [0] * count
        self._agenda = Agenda(after_slice=on_taken)
        self._tells: list[Tell] = []
        self.arrival = UNKNOWN  # of the batch that `on_host` is given

    @property
    def status(self) -> FrontStatus:
        statuses = self._statuses
        return FrontStatus(
            sum(each.hosts for each in statuses),
            sum(each.refusals for each in statuses),
            tuple(holders for each in statuses for holders in each.credentials),
        )

    @property
    def read_to_s(self) -> float:
        """All that arrived before this has been taken, but for the usual gap between rounds."""
        return min(self._read_to_s) + IDLE_ROUND_S

    @property
    def faults_to_s(self) -> float:
        """The same, for the faults' own records, which wait for no heartbeat."""
        return min(self._faults_to_s) + IDLE_ROUND_S

    async def open(self, socks: list[socket.socket]) -> None:
        await asyncio.gather(*map(Pipe.open, self._pipes, socks))

    def tell(self, hosts: tuple[str, ...], message: object) -> None:
        """Nothing leaves until `flush`. Whoever is absent or not reading misses it."""
        self._tells.append(Tell(hosts, msgspec.Raw(msgspec.msgpack.encode(message))))

    def announce(self, members: Members) -> None:
        """Every host that may hold another list is told, now and whenever it connects."""
        for pipe in self._pipes:
            pipe.send(frame(members))

    def flush(self) -> None:
        if self._tells:
            data, self._tells = frame(ToHosts(self._tells)), []
            for pipe in self._pipes:
                pipe.send(data)

    def _on_front(self, index: int, news: FromHosts | FrontStatus) -> None:
        if isinstance(news, FrontStatus):
            self._statuses[index] = news
            return
        beats = [each for each in news.messages if not isinstance(each[1], Batch)]
        self._agenda.add(self._taking(index, news.repeats, beats, news.read_to_s))
        self._waiting_runs[index] += 1
        if self._waiting_runs[index] == MAX_WAITING_RUNS:
            self._pipes[index].hold()
        for host, message, arrival in news.each() if len(beats) < len(news.messages) else ():
            if isinstance(message, Batch) and is_routine(message):
                take = partial(self._take, index, host, message, arrival)
                self._agenda.add(take, first=message.telling)
            elif isinstance(message, Batch):
                self._take(index, host, message)
                self._on_taken()
        self._faults_to_s[index] = max(self._faults_to_s[index], news.faults_to_s)

    def _taking(
        self, index: int, repeats: Repeats, beats: list[tuple[str, FromHost]], read_to_s: float
    ) -> Iterator[None]:
        for host, data in self._on_repeats(repeats):
            self._take(index, host, decode(data))
            yield
        for host, beat in beats:
            self._take(index, host, beat)
            yield
        self._read_to_s[index] = max(self._read_to_s[index], read_to_s)
        self._waiting_runs[index] -= 1
        if self._waiting_runs[index] == MAX_WAITING_RUNS - 1:
            self._pipes[index].release()

    def _take(self, index: int, host: str, message: FromHost, arrival: Arrival = UNKNOWN) -> None:
        self.arrival = arrival
        if reason := refusal(self._on_host, host, message):
            self._pipes[index].send(frame(Disconnect(host, reason)))
