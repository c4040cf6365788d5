"""Gives a new process the job's state in `track`, as a checkpoint would, while the job trains on.

The process is in no view yet, so nothing may wait for it. A twin copies its state as of a top
into host memory beside its passes, holds its update only for that, and sends the copy afterwards.
The process warms up on it, and copies the state again when it is let in.
"""

import secrets
import socket
import threading
import time
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from itertools import count
from typing import NamedTuple

import torch

from firstfault.rank.driver.core import RESEND_S
from firstfault.rank.routes import Address, twin_for
from firstfault.torch import skeleton
from firstfault.torch.state import memory, snapshot
from firstfault.torch.state.snapshot import Manifest, Snapshot
from firstfault.torch.transport.copying import Line
from firstfault.torch.transport.notes import Borrow
from firstfault.torch.transport.runtime import Runtime
from firstfault.wire import peers
from firstfault.wire.network import bind

ANSWER_S = 10.0  # for one twin, before the next is asked
# A warm-up can do without the optimizers' state, which is most of it. Past this, it gets zeros.
MAX_LATE_BYTES = 64 << 20


class Top(NamedTuple):
    state: Snapshot
    step: float  # infinite at a loop's end, since no later top may come
    late: Collection[object]  # as `State.needed_late`


class Lender:
    def __init__(self, runtime: Runtime, prepare: Callable[[], None]) -> None:
        self._runtime, self._prepare = runtime, prepare
        self._changed = threading.Condition()
        self._top: Top | None = None
        self._asked: dict[int, tuple[Borrow, float]] = {}  # by rank, with when it gives up
        self._used_keys: set[bytes] = set()  # the mesh may deliver a request twice
        self._copies = 0  # that are being made
        runtime.on_borrow = self._hear

    @property
    def is_asked(self) -> bool:
        return bool(self._asked)

    def offer(self, top: Top) -> None:
        with self._changed:
            self._top = top
            self._start_due()

    def withdraw(self) -> None:
        """Returns once the state may change."""
        with self._changed:
            self._top = None
            self._changed.wait_for(lambda: not self._copies)

    def _hear(self, borrow: Borrow) -> None:
        with self._changed:
            if borrow.key not in self._used_keys:
                self._used_keys.add(borrow.key)
                self._asked[borrow.sender.rank] = borrow, time.monotonic() + ANSWER_S
                self._start_due()
            if self._asked and not self._top:
                self._runtime.order(self._prepare)

    def _start_due(self) -> None:
        for rank, (borrow, until_s) in list(self._asked.items()):
            if time.monotonic() > until_s:
                del self._asked[rank]
            elif self._top and self._top.step >= borrow.step:
                del self._asked[rank]
                self._copies += 1
                work = threading.Thread(target=self._lend, args=[borrow, self._top], name="lender")
                work.daemon = True
                work.start()

    def _lend(self, borrow: Borrow, top: Top) -> None:
        runtime, (manifest, tensors) = self._runtime, top.state
        try:
            late = [i for i, each in enumerate(tensors) if skeleton.identity(each) in top.late]
            left_out = set(late if sum(tensors[i].nbytes for i in late) > MAX_LATE_BYTES else ())
            sent = [each for index, each in enumerate(tensors) if index not in left_out]
            pieces = list(snapshot.pieces(sent))
            # With no room for a copy, the weights may be of more than one step.
            if copy := memory.stage(Snapshot(manifest, sent), runtime.job.ranks_per_host):
                pieces = list(copy.tensors[0].split([len(piece) for piece in pieces]))
        finally:
            with self._changed:
                self._copies -= 1
                self._changed.notify_all()
        with suppress(OSError):  # it asks again
            to = runtime.mesh.locate(runtime.address(borrow.sender.rank))
            with socket.create_connection(to._replace(port=borrow.port), ANSWER_S) as sock:
                line = Line(sock, borrow.key, 0, is_donor=True)
                line.send_value((manifest, sorted(left_out)))
                line.send_pieces(pieces)


def borrow(runtime: Runtime, step: int, reusable: Mapping[str, torch.Tensor]) -> Snapshot:
    """As of the top of that step, or of any. It waits while no twin is in a loop."""
    for turn in count():
        with runtime.tracker.long_section(2 * ANSWER_S), suppress(OSError):
            twin = twin_for(runtime.topology, runtime.driver.latest, runtime.sender.rank, turn)
            if twin:
                return _borrow_from(runtime, twin, 0 if turn else step, reusable)
        time.sleep(RESEND_S)
    raise AssertionError


def _borrow_from(
    runtime: Runtime, twin: Address, step: int, reusable: Mapping[str, torch.Tensor]
) -> Snapshot:
    key, give_up_s = secrets.token_bytes(32), time.monotonic() + ANSWER_S
    with bind(peers.Address(runtime.mesh.address.host, 0)) as listener:
        listener.settimeout(RESEND_S)
        request, sock = Borrow(runtime.sender, step, listener.getsockname()[1], key), None
        while sock is None:
            is_gone = not runtime.driver.latest.trains(runtime.topology.replica(twin[1]))
            if is_gone or time.monotonic() > give_up_s:
                raise TimeoutError
            runtime.mesh.send([twin], request)
            with suppress(TimeoutError):
                sock, _ = listener.accept()
    return _receive(sock, key, reusable, runtime.position.move)


def _receive(
    sock: socket.socket, key: bytes, reusable: Mapping[str, torch.Tensor], moved: Callable[[], None]
) -> Snapshot:
    with sock:
        sock.settimeout(ANSWER_S)
        line = Line(sock, key, 0, is_donor=False)
        manifest, left_out = line.receive_value(tuple[Manifest, set[int]])
        tensors = manifest.allocate(reusable)
        sent = [each for index, each in enumerate(tensors) if index not in left_out]
        line.receive_pieces(snapshot.pieces(sent), moved)
    for index in left_out:
        tensors[index].zero_()
    return Snapshot(manifest, tensors)
