"""The group across replicas: one rank and its twins, for one view.

It is formed, used and aborted. A group has a thread that forms it and follows its calls, and one
for its messages, so whoever aborts it just walks away. The tensors of a call that had not ended by
then may be written to until the first thread has ended, or on a GPU for longer.

An abort leaves the links of an unfinished call open until the next group has formed. A twin that
heard of the change a moment later would otherwise log an error about this sound rank.

A thread that came back from PyTorch while the interpreter shuts down would abort the process, and
CUDA is unloaded then under whatever still uses NCCL. So before it exits, a rank shuts the links of
its groups and waits for their threads, which destroy their backends.
"""

import queue
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from math import inf
from typing import NamedTuple, Protocol, TypeVar

import torch

from firstfault.torch.transport.backends import Backend, Exchange, Messages, Wait
from firstfault.torch.transport.copying import Sockets
from firstfault.torch.transport.nccl import Nccl
from firstfault.torch.transport.trees import Trees

EXIT_WAIT_S = 2.0  # a thread that takes longer is in NCCL, with a peer that will never answer
CLOSE_WAIT_S = 10.0  # for one that has formed. NCCL's abort takes half a second on an idle host

T = TypeVar("T")


class Aborted(Exception):
    """The group has been given up, or has failed. The driver says what comes next."""


class Needs(NamedTuple):
    """What a rank's gradients ask of its groups."""

    gpu: torch.device | None = None  # that holds them, if they are to go over NCCL
    proof: Callable[[Trees, torch.device], bool] | None = None  # that NCCL must pass first
    is_on_a_gpu: bool = False  # so that host memory is the slow way

    def form(self, host: str, exchange: Exchange, index: int, size: int, links: Sockets) -> Backend:
        backend: Backend = (trees := Trees(host, exchange, index, size, links))
        try:
            # Twins that differ in these will be refused, and must get that far. It also keeps any
            # from having formed while another would try again.
            asked = trees.combine(bytes([bool(self.gpu), bool(self.proof)]), _if_alike)
            gpu = self.gpu if asked and size > 1 else None
            if gpu and (self.proof is None or self.proof(trees, gpu)):
                backend = Nccl(trees, gpu)
                trees.combine(b"", min)
        except (RuntimeError, OSError):
            backend.abort()
            backend.close()
            raise
        return backend


def _if_alike(parts: list[bytes]) -> bytes:
    return parts[0] if len(set(parts)) == 1 else b""


class Listener(Protocol):
    """Told on the group's thread."""

    def introduce(self, group: int, card: bytes) -> None: ...
    def formed(self, group: int) -> None: ...
    def unformed(self, group: int, error: Exception) -> None: ...
    def failed(self, group: int, error: Exception) -> None: ...


class Group:
    def __init__(
        self,
        number: int,
        ranks: Sequence[int],
        rank: int,
        form: Callable[[Exchange, int, int, Sockets], Backend],
        listener: Listener,
    ) -> None:
        self.number, self.ranks, self.index = number, ranks, ranks.index(rank)
        self._listener, self._form = listener, form
        self._backend: Backend | None = None
        self._waits: queue.SimpleQueue[Wait | None] = queue.SimpleQueue()
        self._talks: queue.SimpleQueue[Callable[[Messages], None] | None] = queue.SimpleQueue()
        self._changed = threading.Condition()
        self._begun = self.ended = 0  # calls
        self._cards: Mapping[int, bytes] | None = None
        self.is_over = False
        self.sockets = Sockets()  # of the copies of state that are made in it
        self._links = Sockets()  # of the latest attempt to form
        self.threads: list[threading.Thread] = []  # one for each attempt to form
        self.form()

    @property
    def thread(self) -> threading.Thread:
        return self.threads[-1]

    @property
    def is_alive(self) -> bool:
        return any(thread.is_alive() for thread in self.threads)

    @property
    def is_left_behind(self) -> bool:
        """Whether the calling thread's attempt to form has been given up."""
        return self.is_over or threading.current_thread() is not self.thread

    def form(self) -> None:
        """Or tries again, unless it has formed meanwhile."""
        with self._changed:
            if self._backend is None and not self.is_over:
                self._links.close()
                self._links = links = Sockets()
                thread = threading.Thread(None, self._serve, "twins", [links], daemon=True)
                self.threads = [*filter(threading.Thread.is_alive, self.threads), thread]
                self._cards = None
                self._changed.notify_all()
                thread.start()

    @property
    def backend(self) -> Backend:
        if self.is_over or (backend := self._backend) is None:
            raise Aborted
        return backend

    def await_formed(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self.is_over or self._backend)

    @property
    def on_device_since_s(self) -> float:
        return (
            inf if self.is_over or (backend := self._backend) is None else backend.on_device_since_s
        )

    @property
    def is_device_behind(self) -> bool:
        """Also once the group is over, since an abort frees no stream that has stalled."""
        return (backend := self._backend) is not None and backend.is_device_behind

    def connect(self, cards: Mapping[int, bytes]) -> None:
        with self._changed:
            self._cards = cards
            self._changed.notify_all()

    def talk(self, call: Callable[[Messages], T]) -> T:
        """It blocks. Sums may be under way, but no broadcast."""
        answers: list[T] = []
        self._talks.put(lambda messages: answers.append(call(messages)))
        with self._changed:
            self._changed.wait_for(lambda: self.is_over or answers)
            if self.is_over:
                raise Aborted
        return answers[0]

    # Each operation returns a number for `wait_for`.

    def reduce(self, tensor: torch.Tensor, may_round: bool = False) -> int:
        return self._begin(lambda backend: backend.reduce(tensor, may_round))

    def broadcast(self, tensor: torch.Tensor, root: int) -> int:
        return self._begin(lambda backend: backend.broadcast(tensor, root))

    def _begin(self, operation: Callable[[Backend], Wait]) -> int:
        try:
            wait = operation(self.backend)
        except RuntimeError as error:
            self._fail(error)
            raise Aborted from None
        self._begun += 1
        with self._changed:
            if not self.is_over:
                self._waits.put(wait)
        return self._begun

    def wait_for(self, number: int) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self.is_over or self.ended >= number)
            if self.is_over:
                raise Aborted

    def abort(self) -> None:
        with self._changed:
            self.is_over = True
            self._changed.notify_all()
        self._waits.put(None)
        self._talks.put(None)
        self.sockets.close()
        if backend := self._backend:
            backend.abort()

    def _try_to_form(self, links: Sockets) -> Backend | None:
        try:
            backend = self._form(self._exchange, self.index, len(self.ranks), links)
        except (RuntimeError, OSError) as error:
            if not self.is_left_behind:
                self._listener.unformed(self.number, error.with_traceback(None))
            links.close()
            return None
        with self._changed:
            if not self.is_left_behind:
                self._backend = backend
                self._changed.notify_all()
                return backend
        backend.abort()
        backend.close()
        return None

    def _serve(self, links: Sockets) -> None:
        if (backend := self._try_to_form(links)) is None:
            return
        talker = threading.Thread(None, self._talk, "messages", [backend.messages], daemon=True)
        talker.start()
        try:
            self._listener.formed(self.number)
            while wait := self._waits.get():
                wait()
                del wait  # or its tensors would be kept until the next one
                with self._changed:
                    self.ended += 1
                    self._changed.notify_all()
        except RuntimeError as error:
            self._fail(error)
        self.abort()
        talker.join()
        backend.close()
        while not self._waits.empty():  # each would keep the backend until the interpreter ends
            self._waits.get()
        self._backend = None

    def _talk(self, messages: Messages) -> None:
        try:
            while call := self._talks.get():
                call(messages)
                del call  # or its bytes would be kept until the next one
                with self._changed:
                    self._changed.notify_all()
        except Exception as error:  # or the caller would wait for good
            self._fail(error)

    def _fail(self, error: Exception) -> None:
        if not self.is_over:
            self._listener.failed(self.number, error.with_traceback(None))
        self.abort()
        self.break_calls()

    def _exchange(self, card: bytes) -> Iterable[bytes]:
        self._listener.introduce(self.number, card)
        with self._changed:
            self._changed.wait_for(lambda: self.is_left_behind or self._cards is not None)
            if self._cards is None or threading.current_thread() is not self.thread:
                raise RuntimeError("the group was given up while it formed")
            return self._cards.values()

    def break_calls(self) -> None:
        """Ends every wait for a twin in host memory, and fails its twins' calls too."""
        self._links.close()

    @property
    def sums_through_host(self) -> bool:
        return len(self.ranks) > 1 and isinstance(self._backend, Trees)

    @property
    def has_a_backend(self) -> bool:
        return self._backend is not None


def end_threads(groups: Sequence[Group]) -> None:
    waits_s = [CLOSE_WAIT_S if group.has_a_backend else EXIT_WAIT_S for group in groups]
    for group in groups:
        group.abort()
        group.break_calls()
    began_s = time.monotonic()
    for group, wait_s in zip(groups, waits_s, strict=True):
        for thread in group.threads:
            limit_s = wait_s if thread is group.thread else EXIT_WAIT_S
            thread.join(max(began_s + limit_s - time.monotonic(), 0.0))
