"""The full Gloo meshes that carried a group across replicas in 0.3.0. See journal/a-flat-sum.md."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import timedelta
from itertools import cycle
from math import inf
from typing import Any

import msgspec
import torch
import torch.distributed as dist

# Stalls are for the coordinators to judge. This only ends an abandoned call that no closing
# connection has ended. Its milliseconds must fit in 31 bits.
TIMEOUT = timedelta(days=24)
# One thread does all of a Gloo group's I/O, at about 1 GB/s. So large gradients use several groups.
BYTES_PER_LANE = 64 << 20
MAX_LANES = 4
MAX_CARD_BYTES = 1 << 16  # Gloo's grows with the group, by a few bytes a member

Parts = tuple[torch.Tensor, list[int]]  # in host memory, and how much of it is each twin's
Wait = Callable[[], object]
Exchange = Callable[[bytes], Iterable[bytes]]  # takes this rank's card, and gives everyone's


class Gloo:
    """It sees only host memory, so no CUDA stream of the script's can matter to it."""

    on_device_since_s, is_device_behind = inf, False

    def __init__(self, host: str, exchange: Exchange, index: int, size: int) -> None:
        self.host, self.index, self.size = host, index, size
        # Twins interleave their sums and their other calls differently, so those share no lane.
        self._lanes = [self._form(exchange)]
        self._lanes.append(self._form(self.exchange) if size > 1 else self._lanes[0])
        self._turns = cycle(self._lanes[1:])

    def widen(self, gradient_bytes: int) -> None:
        """All twins must give the same number."""
        for _ in range(min(gradient_bytes // BYTES_PER_LANE, MAX_LANES) - 1):
            self._lanes.append(self._form(self.exchange))
        self._turns = cycle(self._lanes[1:])

    def exchange(self, card: bytes) -> list[bytes]:
        """Only while the group forms, since it blocks."""
        lengths = torch.empty(self.size, 1, dtype=torch.int64)
        self.gather(lengths, torch.tensor([len(card)]))()
        width = min(int(lengths.max()), MAX_CARD_BYTES) + 1
        whole = torch.empty(self.size, width, dtype=torch.uint8)
        self.gather(whole, torch.frombuffer(bytearray(card.ljust(width)), dtype=torch.uint8))()
        return [bytes(row[: int(n)]) for row, n in zip(whole.numpy(), lengths, strict=True)]

    def home(self, device: torch.device) -> torch.device:
        return torch.device("cpu")

    def reduce(self, tensor: torch.Tensor, may_round: bool = False) -> Wait:
        return _waiter(next(self._turns).allreduce([tensor]))

    def gather(self, whole: torch.Tensor, part: torch.Tensor) -> Wait:
        return _waiter(self._lanes[0].allgather([list(whole)], [part]))

    def broadcast(self, tensor: torch.Tensor, root: int) -> Wait:
        return _waiter(self._lanes[0].broadcast(tensor, root))

    def swap(self, received: Parts, sent: Parts) -> Wait:
        return _waiter(self._lanes[0].alltoall_base(received[0], sent[0], received[1], sent[1]))

    def abort(self) -> None:
        """Gloo's own `abort` does nothing. Its calls end when a peer closes its connections."""

    def break_calls(self) -> None:
        """A receive that times out closes all of a group's connections."""
        for lane in self._lanes:
            for peer in set(range(self.size)) - {self.index}:
                with suppress(RuntimeError):
                    lane.recv([torch.empty(1)], peer, 0).wait(timedelta(milliseconds=1))

    def close(self) -> None:
        self.break_calls()  # or each lane would wait for them as it is destroyed

    def _form(self, exchange: Exchange) -> Any:
        options = dist.ProcessGroupGloo._Options()
        options._devices = [dist.ProcessGroupGloo.create_device(hostname=self.host)]
        options._timeout, options._threads = TIMEOUT, 2
        store = Cards(exchange)
        lane = dist.ProcessGroupGloo(store, self.index, self.size, options)
        store.exchange()  # the others await a card even from a rank that needs none
        return lane


class Cards(dist.Store):  # type: ignore[misc]
    """The store that Gloo forms through. What it sets before it first waits is its card."""

    def __init__(self, exchange: Exchange) -> None:
        super().__init__()
        self._exchange: Exchange | None = exchange
        self._values: dict[str, bytes] = {}

    def exchange(self) -> None:
        exchange, self._exchange = self._exchange, None
        for card in exchange(msgspec.msgpack.encode(self._values)) if exchange else ():
            self._values |= msgspec.msgpack.decode(card, type=dict[str, bytes])

    def set(self, key: str, value: bytes) -> None:
        self._values[key] = value

    def get(self, key: str) -> bytes:
        self.wait([key])
        return self._values[key]

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        if not self._values.keys() >= set(keys):
            self.exchange()
        if missing := set(keys) - self._values.keys():
            raise RuntimeError(f"no twin's card has {missing}")


def _waiter(work: Any) -> Wait:
    return lambda: work.wait()
