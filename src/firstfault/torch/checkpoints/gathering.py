"""Twins that load one shard read a slice each from storage, and pass the slices round a ring.

No group has formed yet, and twins come to this at different times, or not at all. So a rank reads
for itself whatever does not arrive. That costs only time, and the rest of the ring still gets it.
"""

import secrets
import socket
import sys
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from queue import SimpleQueue

import torch

from firstfault.torch.state import threads
from firstfault.torch.transport.copying import STREAMS, Line, Sockets
from firstfault.torch.transport.notes import Gather
from firstfault.torch.transport.runtime import Runtime
from firstfault.wire import peers
from firstfault.wire.network import bind

# A rank waits for a twin about as long as crowded storage would take to give it the whole shard.
PATIENCE_S, CROWDED_BYTES_PER_S = 2.0, 200e6
LOOK_S = 0.005

Pieces = Sequence[Sequence[torch.Tensor]]  # of each slice
Take = Callable[[int, Callable[[memoryview], object]], bool]  # False unless it has the digest


class Ring:
    def __init__(self, runtime: Runtime, replicas: Sequence[int]) -> None:
        self._runtime, self._count = runtime, len(replicas)
        self._place, twins = replicas.index(runtime.replica), runtime.topology.data_group
        self._before, self._after = (
            twins(runtime.sender.rank)[replicas[(self._place + by) % self._count]] for by in (-1, 1)
        )
        self._lap = -1  # the same in twins, if their scripts load as often
        self._patience_s = PATIENCE_S

    def fill(self, pieces: Pieces, read: Callable[[int], None], take: Take) -> None:
        size, lacking = sum(len(p) for each in pieces for p in each), set(range(len(pieces)))
        held: list[SimpleQueue[int | None]] = [SimpleQueue() for _ in range(STREAMS)]
        sockets, has_failed = Sockets(), threading.Event()

        def note(at: int) -> None:
            lacking.remove(at)
            held[at % STREAMS].put(at)

        def read_one(at: int) -> None:
            read(at)
            note(at)

        def get() -> None:
            try:
                own = sorted(lacking)[self._place :: self._count]
                threads.over_memory(read_one, own, size // self._count)
                if self._count > 1:
                    with suppress(OSError):
                        self._receive(sorted(lacking), take, note)
                threads.over_memory(read_one, sorted(lacking), size)
            except BaseException:
                has_failed.set()
                sockets.close()
                raise
            finally:
                for queue in held:
                    queue.put(None)

        def give() -> None:
            with suppress(OSError):
                if asked := self._await_request(has_failed):
                    self._send(asked, sockets, held, pieces)

        self._lap += 1
        self._patience_s = PATIENCE_S + size / CROWDED_BYTES_PER_S
        try:
            threads.side_by_side(lambda task: task(), [get, give][: self._count], 2)
        finally:
            self._go_past(self._lap)

    def leave(self) -> None:
        self._go_past(sys.maxsize)

    def _go_past(self, lap: int) -> None:
        """So that no twin waits for this rank in that lap, or in an earlier one."""
        runtime = self._runtime
        neighbours = {self._before, self._after} - {runtime.sender.rank}
        runtime.mesh.send(map(runtime.address, neighbours), Gather(runtime.sender, lap))

    def _is_gone(self, rank: int) -> bool:
        runtime = self._runtime
        view, replica = runtime.driver.latest, runtime.topology.replica(rank)
        heard = runtime.heard(Gather, rank)
        is_past = heard is not None and (heard.lap, not heard.port) > (self._lap, False)
        is_another = view.generation(replica) != runtime.sender.generation
        return is_past or is_another or not view.trains(replica)

    def _receive(self, wanted: list[int], take: Take, note: Callable[[int], None]) -> None:
        runtime, key, lines = self._runtime, secrets.token_bytes(32), list[Line]()
        give_up_s = time.monotonic() + self._patience_s

        def receive(stream: int) -> None:
            line = lines[stream]
            line.send_value(ours := [at for at in wanted if at % STREAMS == stream])
            for _ in ours:
                if not take(at := line.receive_value(int), line.receive_into):
                    raise ConnectionError("a twin has loaded something else")
                note(at)

        with bind(peers.Address(runtime.mesh.address.host, 0)) as listener, ExitStack() as stack:
            listener.settimeout(LOOK_S)
            request = Gather(runtime.sender, self._lap, listener.getsockname()[1], key)
            runtime.mesh.send([runtime.address(self._before)], request)
            while len(lines) < STREAMS:
                if self._is_gone(self._before) or time.monotonic() > give_up_s:
                    return
                with suppress(TimeoutError):
                    sock = stack.enter_context(listener.accept()[0])
                    sock.settimeout(2 * self._patience_s)  # that twin may have waited in vain
                    lines.append(Line(sock, key, len(lines), is_donor=False))
            threads.side_by_side(receive, range(STREAMS), STREAMS)

    def _await_request(self, has_failed: threading.Event) -> Gather | None:
        give_up_s = time.monotonic() + self._patience_s
        while not self._is_gone(self._after) and time.monotonic() < give_up_s:
            if (asked := self._runtime.heard(Gather, self._after)) and asked.lap == self._lap:
                return asked if asked.port else None
            if has_failed.wait(LOOK_S):
                break
        return None

    def _send(
        self, asked: Gather, sockets: Sockets, held: list[SimpleQueue[int | None]], pieces: Pieces
    ) -> None:
        to = self._runtime.mesh.locate(self._runtime.address(self._after))._replace(port=asked.port)

        def send(stream: int) -> None:
            line = Line(connected[stream], asked.key, stream, is_donor=True)
            wanted = line.receive_value(set[int])
            while wanted and (at := held[stream].get()) is not None:
                if at in wanted:
                    wanted.remove(at)
                    line.send_value(at)
                    line.send_pieces(pieces[at])
            line.sock.close()

        with ExitStack() as stack:
            connected = [
                stack.enter_context(sockets.add(socket.create_connection(to, self._patience_s)))
                for _ in range(STREAMS)
            ]
            threads.side_by_side(send, range(STREAMS), STREAMS)
