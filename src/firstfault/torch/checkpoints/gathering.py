"""Twins that load one shard read a slice each from storage, and pass the slices round a ring.

No group has formed yet, and twins come to this at different times, or not at all. So a rank reads
for itself whatever does not arrive. That costs only time, and the rest of the ring still gets it.
"""

import secrets
import socket
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from queue import SimpleQueue

import torch

from firstfault.torch.checkpoints import chunks
from firstfault.torch.checkpoints.chunks import Placed
from firstfault.torch.checkpoints.contents import Index
from firstfault.torch.state import snapshot, threads
from firstfault.torch.transport.copying import STREAMS, Line, Sockets
from firstfault.torch.transport.notes import Gather
from firstfault.torch.transport.runtime import Runtime
from firstfault.wire import peers
from firstfault.wire.network import bind

# A rank waits for a twin about as long as crowded storage would take to give it the whole shard.
PATIENCE_S, CROWDED_BYTES_PER_S = 10.0, 200e6
LOOK_S = 0.005

Read = Callable[[Placed, torch.Tensor], None]  # from storage, into those bytes


class Ring:
    def __init__(self, runtime: Runtime, replicas: Sequence[int]) -> None:
        self._runtime, self._count = runtime, len(replicas)
        self._place, self._generation = replicas.index(runtime.replica), runtime.sender.generation
        twins = runtime.topology.data_group(runtime.sender.rank)
        self._before = twins[replicas[self._place - 1]]
        self._after = twins[replicas[(self._place + 1) % self._count]]
        self._is_used = False

    def fill(self, lap: int, index: Index, tensors: Sequence[torch.Tensor], read: Read) -> None:
        """`lap` rises from one call to the next, and is the same in twins that read the same."""
        placed, slots = index.placed, index.manifest.slots
        size = sum(each.chunk.nbytes for each in placed)
        lacking = set(range(len(placed)))
        held: list[SimpleQueue[int | None]] = [SimpleQueue() for _ in range(STREAMS)]

        def part(at: int) -> torch.Tensor:
            chunk = placed[at].chunk
            return chunks.bytes_of(chunk, slots[chunk.slot], tensors[chunk.slot])

        def note(at: int) -> None:
            lacking.remove(at)
            held[at % STREAMS].put(at)

        def read_one(at: int) -> None:
            read(placed[at], part(at))
            note(at)

        if chunks.sharers(size, self._count) == 1:
            threads.over_memory(read_one, sorted(lacking), size)
            return
        self._is_used, patience_s = True, PATIENCE_S + size / CROWDED_BYTES_PER_S
        own = chunks.divide([each.chunk for each in placed], self._count)[self._place]
        wanted, sockets = sorted(lacking.difference(own)), Sockets()

        def take() -> None:
            try:
                threads.over_memory(read_one, own, size // self._count)
                with suppress(OSError):
                    self._receive(lap, wanted, part, note, patience_s)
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
                if asked := self._await_request(lap, patience_s, has_failed):
                    self._send(asked, sockets, held, part, patience_s)

        has_failed = threading.Event()
        try:
            threads.side_by_side(lambda task: task(), [take, give], 2)
        finally:
            self.go_past(lap)

    def go_past(self, lap: int) -> None:
        """So that no twin waits for this rank in that lap, or in an earlier one."""
        if self._is_used:
            neighbours = map(self._runtime.address, {self._before, self._after})
            self._runtime.mesh.send(neighbours, Gather(self._runtime.sender, lap))

    def _is_gone(self, rank: int, lap: int) -> bool:
        view, replica = self._runtime.driver.latest, self._runtime.topology.replica(rank)
        heard = self._runtime.heard(Gather, rank)
        is_past = heard is not None and (heard.lap, not heard.port) > (lap, False)
        return is_past or not view.trains(replica) or view.generation(replica) != self._generation

    def _receive(
        self,
        lap: int,
        wanted: list[int],
        part: Callable[[int], torch.Tensor],
        note: Callable[[int], None],
        patience_s: float,
    ) -> None:
        runtime, key, lines = self._runtime, secrets.token_bytes(32), list[Line]()
        give_up_s = time.monotonic() + patience_s

        def receive(stream: int) -> None:
            line = lines[stream]
            line.send_value(ours := [at for at in wanted if at % STREAMS == stream])
            for _ in ours:
                at = line.receive_value(int)
                line.receive_pieces(snapshot.pieces([part(at)]), lambda: None)
                note(at)

        with bind(peers.Address(runtime.mesh.address.host, 0)) as listener, ExitStack() as stack:
            listener.settimeout(LOOK_S)
            request = Gather(runtime.sender, lap, listener.getsockname()[1], key)
            runtime.mesh.send([runtime.address(self._before)], request)
            while len(lines) < STREAMS:
                if self._is_gone(self._before, lap) or time.monotonic() > give_up_s:
                    return
                with suppress(TimeoutError):
                    sock = stack.enter_context(listener.accept()[0])
                    sock.settimeout(2 * patience_s)  # that twin may have waited in vain itself
                    lines.append(Line(sock, key, len(lines), is_donor=False))
            threads.side_by_side(receive, range(STREAMS), STREAMS)

    def _await_request(self, lap: int, for_s: float, has_failed: threading.Event) -> Gather | None:
        give_up_s = time.monotonic() + for_s
        while not self._is_gone(self._after, lap) and time.monotonic() < give_up_s:
            if (asked := self._runtime.heard(Gather, self._after)) and asked.lap == lap:
                return asked if asked.port else None
            if has_failed.wait(LOOK_S):
                break
        return None

    def _send(
        self,
        asked: Gather,
        sockets: Sockets,
        held: list[SimpleQueue[int | None]],
        part: Callable[[int], torch.Tensor],
        patience_s: float,
    ) -> None:
        to = self._runtime.mesh.locate(self._runtime.address(self._after))._replace(port=asked.port)

        def send(stream: int) -> None:
            line = Line(connected[stream], asked.key, stream, is_donor=True)
            wanted = line.receive_value(set[int])
            while wanted and (at := held[stream].get()) is not None:
                if at in wanted:
                    wanted.remove(at)
                    line.send_value(at)
                    line.send_pieces(snapshot.pieces([part(at)]))

        with ExitStack() as stack:
            connected = [
                stack.enter_context(sockets.add(socket.create_connection(to, patience_s)))
                for _ in range(STREAMS)
            ]
            threads.side_by_side(send, range(STREAMS), STREAMS)
