"""Gloo groups that can be abandoned at once.

A Gloo call cannot be cancelled, and neither can connecting or closing a group. So each group
lives on a thread of its own, a *lane*, and works only on private copies of tensors. To leave a
view, the training thread just walks away. Groups connect through the fenced mesh, so a replaced
rank never learns where the new ones listen.

A lane that came back from Gloo while the interpreter shuts down would abort the process. So
before it exits, a rank breaks the connections of its abandoned calls and waits for their threads.
"""

import queue
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist

from firstfault.evidence.positions import Op
from firstfault.job.channels import label
from firstfault.rank.messages import Part
from firstfault.torch.runtime import Runtime

# Stalls are for the coordinators to judge. This only ends an abandoned call that no closing
# connection has ended, and so it bounds a long section too.
GLOO_TIMEOUT = timedelta(hours=6)
MAX_QUEUED = 1024
EXIT_WAIT_S = 2.0  # a thread that takes longer is connecting to a peer that will never answer
UNUSED_TAG = 1  # the groups' own sends all have tag 0


class Call:
    """An operation on a lane. The outcome is set under `Runtime.changed`."""

    def __init__(self, op: Op, start: Callable[[Any], Any]) -> None:
        self.op, self.start = op, start
        self.ended = False
        self.error: Exception | None = None


class Lane:
    def __init__(self, runtime: Runtime, view: int, channel: str, ranks: Sequence[int]) -> None:
        self.runtime, self.view, self.channel, self.ranks = runtime, view, channel, ranks
        self.closed = False
        self._seq = 0
        self._in_call: Any = None  # the Gloo group, while a call is in it
        self._calls: queue.SimpleQueue[Call | None] = queue.SimpleQueue()
        self.thread = threading.Thread(target=self._serve, name=channel, daemon=True)
        self.thread.start()

    def submit(self, name: str, start: Callable[[Any], Any]) -> Call:
        """`start` is given the Gloo group, and returns its Work."""
        if self._calls.qsize() >= MAX_QUEUED:
            raise RuntimeError(f"more than {MAX_QUEUED} operations are queued on {self.channel}")
        self._seq += 1
        self.runtime.note_begun(self.channel)
        call = Call(self.runtime.enqueue(self.channel, self._seq, name), start)
        self._calls.put(call)
        return call

    def close(self) -> None:
        with self.runtime.changed:
            self.closed = True
            self.runtime.changed.notify_all()
        self._calls.put(None)

    def break_call(self) -> None:
        """Gloo's `abort` does nothing, but a receive that times out closes all its connections."""
        if (group := self._in_call) is not None and group.size() > 1:
            for peer in set(range(group.size())) - {group.rank()}:
                with suppress(RuntimeError):
                    group.recv([torch.empty(1)], peer, UNUSED_TAG).wait(timedelta(milliseconds=1))

    def _serve(self) -> None:
        group = None
        error: Exception | None = None
        store = _Rendezvous(self)  # Gloo does not keep the Python half of it alive
        try:
            group = self._connect(store)
        except RuntimeError as failure:
            error = failure.with_traceback(None)
        while call := self._calls.get():
            try:
                self._in_call = group
                if error is None and not self.closed:
                    call.start(group).wait()
                    self.runtime.complete(call.op)
            except (RuntimeError, ValueError, TypeError) as failure:
                error = failure.with_traceback(None)
            with self.runtime.changed:
                self._in_call, call.ended, call.error = None, True, error
                self.runtime.changed.notify_all()
            del call  # or its tensors would be kept until the next one

    def _connect(self, store: "_Rendezvous") -> Any:
        gloo = dist.ProcessGroupGloo
        options = gloo._Options()
        options._devices = [gloo.create_device(hostname=self.runtime.mesh.address.host)]
        options._timeout, options._threads = GLOO_TIMEOUT, 1
        return gloo(store, self.ranks.index(self.runtime.sender.rank), len(self.ranks), options)


class _Rendezvous(dist.Store):  # type: ignore[misc]
    """The store that Gloo connects through: setting a key sends it to the other members."""

    def __init__(self, lane: Lane) -> None:
        super().__init__()
        self._lane, self._runtime = lane, lane.runtime
        self._own: dict[str, bytes] = {}

    def set(self, key: str, value: bytes) -> None:
        lane, runtime = self._lane, self._runtime
        self._own[key] = value
        others = [runtime.address(rank) for rank in lane.ranks if rank != runtime.sender.rank]
        runtime.mesh.send(others, Part(runtime.sender, *self._slot(key), value))

    def get(self, key: str) -> object:
        lane, runtime = self._lane, self._runtime
        if key in self._own:
            return self._own[key]
        with runtime.changed:
            while not (parts := runtime.inbox.get(self._slot(key))):
                if lane.closed:
                    raise RuntimeError(f"left the {label(lane.channel)} group while connecting")
                runtime.changed.wait()
            return next(iter(parts.values())).value

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        for key in keys:
            self.get(key)

    def _slot(self, key: str) -> tuple[int, str, int]:
        return self._lane.view, f"{self._lane.channel} {key}", 0


class Lanes:
    """A rank's open lanes. Only the data-parallel one changes at an admission."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._open: dict[str, Lane] = {}
        self._alive: list[Lane] = []  # open or abandoned

    def get(self, channel: str, ranks: Sequence[int], elastic: bool = False) -> Lane:
        with self._runtime.acting() as protocol:
            view = protocol.view.number if elastic else protocol.view.regroup
            lane = self._open.get(channel)
            if lane is None or lane.view != view:
                if lane:
                    lane.close()
                lane = self._open[channel] = Lane(self._runtime, view, channel, ranks)
                self._alive = [*(old for old in self._alive if old.thread.is_alive()), lane]
            return lane

    def close(self) -> None:
        lanes, self._open = self._open.values(), {}
        for lane in lanes:
            lane.close()

    def end_threads(self) -> None:
        self.close()
        for lane in self._alive:
            lane.break_call()
        give_up_s = time.monotonic() + EXIT_WAIT_S
        for lane in self._alive:
            lane.thread.join(max(give_up_s - time.monotonic(), 0.0))
