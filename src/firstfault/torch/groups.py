"""The group across replicas: one rank and its twins, for one view.

It is formed, used and aborted. Neither forming nor a Gloo call can be cancelled, so a group has a
thread that does all its waiting, and whoever aborts it just walks away. The tensors of a call that
had not ended by then may still be written to, and must never be used again.

A thread that came back from Gloo while the interpreter shuts down would abort the process. So
before it exits, a rank breaks the connections of its abandoned calls and waits for their threads.
"""

import queue
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from datetime import timedelta
from typing import Protocol

import msgspec
import torch.distributed as dist

from firstfault.torch.backends import Backend
from firstfault.torch.copying import Sockets

EXIT_WAIT_S = 2.0  # a thread that takes longer is connecting to a peer that will never answer


class Aborted(Exception):
    """The group has been given up, or has failed. The driver says what comes next."""


class Listener(Protocol):
    """Told on the group's thread."""

    def introduce(self, group: int, card: bytes) -> None: ...
    def formed(self, group: int) -> None: ...
    def failed(self, group: int, error: Exception) -> None: ...


class Group:
    def __init__(
        self,
        number: int,
        ranks: Sequence[int],
        rank: int,
        form: Callable[[dist.Store, int, int], Backend],
        listener: Listener,
    ) -> None:
        self.number, self.ranks, self.index = number, ranks, ranks.index(rank)
        self._listener = listener
        self._backend: Backend | None = None
        self._waits: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        self._changed = threading.Condition()
        self._begun = self._ended = 0
        self._cards: Mapping[int, bytes] | None = None
        self.is_over = False
        self.sockets = Sockets()  # of the copies of state that are made in it
        self.thread = threading.Thread(target=self._serve, args=[form], name="twins", daemon=True)
        self.thread.start()

    @property
    def backend(self) -> Backend:
        if self.is_over or (backend := self._backend) is None:
            raise Aborted
        return backend

    def connect(self, cards: Mapping[int, bytes]) -> None:
        with self._changed:
            self._cards = cards
            self._changed.notify_all()

    def follow(self, wait: Callable[[], object]) -> int:
        """Takes what an operation of `backend` returned, and gives a number for `wait_for`."""
        self._begun += 1
        self._waits.put(wait)
        return self._begun

    def wait_for(self, number: int) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self.is_over or self._ended >= number)
            if self.is_over:
                raise Aborted

    def abort(self) -> None:
        with self._changed:
            self.is_over = True
            self._changed.notify_all()
        self._waits.put(None)
        self.sockets.close()
        if backend := self._backend:
            backend.abort()

    def _serve(self, form: Callable[[dist.Store, int, int], Backend]) -> None:
        store = _Cards(self._exchange)  # PyTorch does not keep the Python half of it alive
        try:
            self._backend = form(store, self.index, len(self.ranks))
            store.exchange()  # the driver awaits a card even from a rank that needs none
            self._listener.formed(self.number)
            while wait := self._waits.get():
                wait()
                del wait  # or its tensors would be kept until the next one
                with self._changed:
                    self._ended += 1
                    self._changed.notify_all()
        except (RuntimeError, Aborted) as error:
            if not self.is_over:
                self._listener.failed(self.number, error.with_traceback(None))
        self.abort()
        if self._ended < self._begun:  # or the backend would wait for them as it is destroyed
            self.break_calls()
        self._backend = None

    def _exchange(self, card: bytes) -> Mapping[int, bytes]:
        self._listener.introduce(self.number, card)
        with self._changed:
            self._changed.wait_for(lambda: self.is_over or self._cards is not None)
            if self._cards is None:
                raise RuntimeError("the group was given up while it formed")
            return self._cards

    def break_calls(self) -> None:
        if backend := self._backend:
            backend.break_calls()


def end_threads(groups: Sequence[Group]) -> None:
    for group in groups:
        group.abort()
        group.break_calls()
    give_up_s = time.monotonic() + EXIT_WAIT_S
    for group in groups:
        group.thread.join(max(give_up_s - time.monotonic(), 0.0))


class _Cards(dist.Store):  # type: ignore[misc]
    """The store that a backend forms through. What it sets before it first reads is its card."""

    def __init__(self, exchange: Callable[[bytes], Mapping[int, bytes]]) -> None:
        super().__init__()
        self._exchange = exchange
        self._values: dict[str, bytes] = {}
        self._is_exchanged = False

    def exchange(self) -> None:
        if not self._is_exchanged:
            self._is_exchanged = True
            for card in self._exchange(msgspec.msgpack.encode(self._values)).values():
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
