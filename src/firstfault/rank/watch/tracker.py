"""Turns a script's operations and hints into its rank's position. It knows nothing of torch.

An operation is pending while the rank waits in it for its peers: from when its device or worker
has reached it until it completes. The one that the script is blocked in comes first.

- An operation gets its number as it is *issued*, and counts only once it is *reached*. NCCL's are
  reached when the device is seen to have come to them. Others are taken to be reached at once, and
  stop counting if they are then found to be *queued* behind the rank's own work.
- Gloo finishes a send, receive or reduce-scatter only inside `wait`, and until then the script is
  free to do anything else. Such a *lazy* operation is pending only while it is waited for.
- One that has failed stays pending until one that was issued after the failure completes. Issuing
  proves nothing: DistributedDataParallel goes on to its next bucket before it sees the error.
- One that a thread issued *aside* is a wait of the rank's only while the script waits for a thread.
  Otherwise it is listed only behind the script's own, and its failure is not the rank's.

`enqueued` counts from the start of the process, and a step hint does not reset it. A script may
give hints on one rank only, and its twins must still be comparable.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from itertools import chain
from typing import NamedTuple

from msgspec import Struct

from firstfault.evidence.positions import UNWATCHED_S, Op, RankState
from firstfault.job.view import Checkpoint
from firstfault.rank.board import SLOT_BYTES
from firstfault.rank.progress import Progress

MAX_OPEN = 4096  # operations that never complete are forgotten, oldest first
MAX_PUBLISHED = 16
QUEUED_AFTER_S = 0.25  # younger operations are spared the question, and it is too short for a stall
# A position must fit its slot however many channels a script uses, so the oldest are left out.
MAX_DONE_BYTES = SLOT_BYTES // 2
DONE_ENTRY_BYTES = 12  # beside the channel's name: MessagePack's longest string header and integer


class Part(NamedTuple):
    """So many consecutive operations of one channel. The name is that of the first."""

    channel: str
    name: str
    length: int = 1


Parts = tuple[Part, ...]


class Call(Struct, eq=False, gc=False):  # or a sweep's worth of them would set off collections
    """One or more operations that are only seen to end together."""

    parts: Parts
    ops: Sequence[Op]  # the first of each part
    timeout_s: float  # that the script gave; 0 if it gave none
    began_s: float
    # Whether it has completed; raises RuntimeError if it has failed. None if only `wait` tells.
    poll: Callable[[], bool] | None = None
    is_reached: bool = False
    failed: bool = False
    is_closed: bool = False
    has_started: Callable[[], bool] | None = None  # None if it starts as it is enqueued
    is_aside: bool = False
    in_thread: bool = False


class Tracker:
    """Safe from any thread."""

    def __init__(
        self, publish: Callable[[Progress], None], clock: Callable[[], float], start: Progress
    ) -> None:
        self._publish, self._clock, self._start = publish, clock, start
        self._lock = threading.RLock()  # a signal handler may communicate too
        self._counts: dict[str, int] = {}
        self._done: dict[str, int] = {}
        self._done_bytes = 0
        self._completed: set[tuple[str, str]] = set()  # channels and names
        self._blocking: dict[Call, None] = {}  # the script waits for these, or gave up on them
        self._open: dict[Call, None] = {}  # the other pending calls, oldest first
        self._enqueued = 0
        self._state: RankState = start.state
        self._allowed_s = start.allowed_s
        self._moved_at_s = self._main_moved_at_s = start.moved_at_s
        self._failed_at_s = 0.0
        self._has_crashed = False
        self._raised_at_s: float | None = None
        self._queued: set[Call] = set()
        self._section_ends_s: list[float] = []
        self._declared: list[float] = []
        self._step: int | None = None
        self._stepped_at_s = 0.0
        self._trained = False
        self._checkpoint: Checkpoint | None = None
        self.is_aside: Callable[[], bool] = bool  # of the calling thread
        self.in_thread: Callable[[], bool] = bool  # likewise: one that the script started
        self._awaits_a_thread = False
        self._key = ""  # of a store, that the main thread waits for

    @property
    def state(self) -> RankState:
        return self._state

    def begin(
        self,
        parts: Sequence[Part],
        timeout_s: float = 0.0,
        lazy: bool = False,
        state: RankState = "running",
    ) -> Call:
        with self._lock:
            self.reach(call := self.issue(tuple(parts), timeout_s), lazy, state)
            return call

    def issue(self, parts: Parts, timeout_s: float) -> Call:
        """It takes no lock, since only one thread at a time may issue a channel's operations."""
        counts, ops = self._counts, []
        for channel, name, length in parts:
            before = counts.get(channel, 0)
            counts[channel] = before + length
            ops.append(Op(channel, before + 1, name))
        call = Call(parts, tuple(ops), timeout_s, self._clock(), is_aside=self.is_aside())
        call.in_thread = not call.is_aside and self.in_thread()
        return call

    def issued(self) -> int:
        """What `enqueued` will be once the device has caught up. It takes no lock."""
        return sum(self._counts.values())

    def reach(self, call: Call, lazy: bool = False, state: RankState = "running") -> None:
        with self._lock:
            self._count_reached([call], state)
            if not lazy:
                self._open[call] = None
                if len(self._open) > MAX_OPEN:
                    self._close(next(iter(self._open)))
            self.move(call.in_thread)

    def pass_by(self, calls: Sequence[Call]) -> None:
        """These have completed, in this order, whether or not they were seen to be reached."""
        if calls:
            with self._lock:
                self._count_reached([call for call in calls if not call.is_reached], "running")
                # The first may be pending, and the last of each kind stands for all of that kind.
                self.complete(calls[0], *{call.parts: call for call in calls}.values())

    def give_up(self, call: Call, by_a_peer: bool) -> None:
        """Its launch has raised."""
        with self._lock:
            if not call.is_reached:
                self._count_reached([call], "running")
            (self.fail if by_a_peer else self.withdraw)(call)

    def withdraw(self, call: Call) -> None:
        """The call was refused on this rank, so it takes no sequence number."""
        with self._lock:
            for op, part in zip(call.ops, call.parts, strict=True):
                if self._counts[op.channel] == op.seq + part.length - 1:
                    self._counts[op.channel] -= part.length
                    self._enqueued -= part.length
            self.forget(call)

    def forget(self, call: Call) -> None:
        """The script no longer waits for it, and how it ended is not known."""
        with self._lock:
            self._close(call)
            self.move()

    def put_off(self, call: Call) -> None:
        """It has turned out to be lazy."""
        with self._lock:
            self._open.pop(call, None)
            self._report()

    def block(self, call: Call) -> None:
        with self._lock:
            if call.is_aside and threading.get_ident() == threading.main_thread().ident:
                call.is_aside = False
            self._open.pop(call, None)
            self._blocking[call] = None
            self.move(call.in_thread)

    def complete(self, *calls: Call) -> None:
        with self._lock:
            for call in calls:
                if not call.failed:
                    if self._state == "failed" and call.began_s > self._failed_at_s:
                        self._get_over_failures()
                    self._close(call)
                    for op, part in zip(call.ops, call.parts, strict=True):
                        self._count_done(op, op.seq + part.length - 1)
            self.move(all(call.in_thread for call in calls))

    def fail(self, call: Call) -> None:
        """It stays pending, and this is no move: the rules need to see what the rank waited on."""
        with self._lock:
            if call.is_aside and not self._awaits_a_thread:
                call.failed = True
                self._close(call)
                self._report()
                return
            self._open.pop(call, None)
            self._queued.discard(call)
            # The first failure is the one that says whom it waited on. Two threads may tell of it.
            if self._state != "failed":
                self._blocking = {call: None} | self._blocking
            elif call is not next(iter(self._blocking), None):
                self._blocking.pop(call, None)
            call.failed, call.poll, call.has_started = True, None, None
            self._state, self._allowed_s, self._failed_at_s = "failed", 0.0, self._clock()
            self._report()

    def pending(self) -> list[Call]:
        with self._lock:
            return [call for call in chain(self._blocking, self._open) if not call.failed]

    def sweep(self, calls: Sequence[Call]) -> None:
        """Finds those of them that have ended without the script's waiting for them."""
        ended, failed = [], []
        for call in calls:
            try:
                if (poll := call.poll) and poll():
                    ended.append(call)
            except RuntimeError:
                failed.append(call)
        if ended:
            self.complete(*ended)
        for call in failed:
            self.fail(call)

    def find_queued(self) -> None:
        """Asks which of the older pending operations have yet to be reached."""
        old_s = self._clock() - QUEUED_AFTER_S
        asked = ((call, call.has_started) for call in self.pending() if call.began_s < old_s)
        queued = {call for call, has_started in asked if has_started and not has_started()}
        with self._lock:
            queued.intersection_update(self.pending())
            before, self._queued = self._queued, queued
            if before - queued:
                self.move()
            elif before != queued:
                self._report()

    def find_awaited(self, awaits_a_thread: Callable[[], bool]) -> None:
        is_outrun = self._main_moved_at_s < self._moved_at_s
        has_threads = is_outrun or any(call.is_aside for call in self.pending())
        awaits = has_threads and awaits_a_thread()
        with self._lock:
            if awaits != self._awaits_a_thread:
                self._awaits_a_thread = awaits
                self._report()

    def move(self, in_thread: bool = False) -> None:
        with self._lock:
            if self._state != "failed":
                self._moved_at_s = self._clock()
                self._main_moved_at_s = self._main_moved_at_s if in_thread else self._moved_at_s
            self._report()

    @contextmanager
    def long_section(self, seconds: float) -> Iterator[None]:
        """The allowance runs from the section's start, whatever moves are made inside it."""
        with self._lock:
            ends_s = self._clock() + min(seconds, UNWATCHED_S)
            self._section_ends_s.append(ends_s)
            self.move()
        try:
            yield
        finally:
            with self._lock:
                self._section_ends_s.remove(ends_s)
                self.move()

    @contextmanager
    def declared_section(self, seconds: float) -> Iterator[None]:
        """One that the script has asked for itself, and in which it may do nothing at all."""
        self._declared.append(seconds)
        try:
            with self.long_section(seconds):
                yield
        finally:
            self._declared.pop()
            self.move()

    @contextmanager
    def awaiting_key(self, key: str) -> Iterator[None]:
        """This is no move, or a script that polls a store for ever would never be seen to stop."""
        try:
            with self._lock:
                self._key = key
                self._report()
            yield
        finally:
            with self._lock:
                self._key = ""
                self._report()

    def step(self, number: int) -> None:
        with self._lock:
            if self._step is not None and number == self._step + 1:
                self._trained = True  # which only this shows, in a script with no operations
                if self._state == "loading":
                    self._state, self._allowed_s = "running", 0.0
            self._step, self._stepped_at_s = number, self._clock()
            self.move()

    def checkpointed(self, lineage: int) -> None:
        with self._lock:
            self._checkpoint = Checkpoint(lineage, self._step or 0)
            self.move()

    def leave(self, state: RankState = "running") -> None:
        """The script has destroyed its process group, or is about to exit with no error."""
        with self._lock:
            is_well = self._state != "failed" and not self._has_crashed
            if is_well and (self._state, self._allowed_s) != (state, UNWATCHED_S):
                for call in self.pending():
                    self._close(call)
                self._state, self._allowed_s = state, UNWATCHED_S
                self.move()

    def crash(self, ends_the_rank: bool = False) -> None:
        """The script has raised. If its exit then hangs, that must show."""
        with self._lock:
            self._allowed_s, self._has_crashed = 0.0, True
            if ends_the_rank:
                self._raised_at_s = self._clock()
            self._report()

    def _count_reached(self, calls: Sequence[Call], state: RankState) -> None:
        for call in calls:
            call.is_reached = True
            for part in call.parts:
                self._enqueued += part.length
        if calls and self._state != "failed":
            self._state, self._allowed_s = state, 0.0

    def _get_over_failures(self) -> None:
        self._blocking = {call: None for call in self._blocking if not call.failed}
        self._state = "running"

    def _close(self, call: Call) -> None:
        self._queued.discard(call)
        self._open.pop(call, None)
        self._blocking.pop(call, None)
        call.is_closed = True
        call.poll = call.has_started = None  # they may hold the operation's tensors
        if self._state == "loading":  # the rendezvous is over, and the rest of start-up follows
            self._allowed_s = self._start.allowed_s

    def _count_done(self, op: Op, seq: int) -> None:
        before = self._done.get(op.channel, 0)
        self._done[op.channel] = max(seq, before)
        self._completed.add((op.channel, op.name))
        self._trained |= self._state != "loading"
        if not before:
            self._done_bytes += len(op.channel) + DONE_ENTRY_BYTES
            while self._done_bytes > MAX_DONE_BYTES:
                oldest = next(iter(self._done))
                del self._done[oldest]
                self._done_bytes -= len(oldest) + DONE_ENTRY_BYTES

    def _waits(self) -> Iterator[Call]:
        aside, has_own = [], False
        for call in chain(self._blocking, self._open):
            if call in self._queued:
                continue
            if call.is_aside and not (self._awaits_a_thread or call.failed):
                aside.append(call)
            else:
                has_own = True
                yield call
        if has_own:
            yield from aside

    def _outrun_since_s(self) -> float | None:
        if self._main_moved_at_s == self._moved_at_s or self._awaits_a_thread:
            return None
        is_free = all(call.in_thread for call in chain(self._blocking, self._open))
        return self._main_moved_at_s if is_free else None

    def _report(self) -> None:
        pending: list[Op] = []
        timeout_s, familiar, in_thread = 0.0, False, self._main_moved_at_s < self._moved_at_s
        for call in self._waits():
            if not pending:
                timeout_s, in_thread = call.timeout_s, call.in_thread
                familiar = (call.ops[0].channel, call.ops[0].name) in self._completed
            pending += call.ops
            if len(pending) >= MAX_PUBLISHED:
                break
        allowed_s = self._allowed_s
        if self._section_ends_s and self._state != "failed":
            allowed_s = max(allowed_s, max(self._section_ends_s) - self._moved_at_s)
        start, enqueued = self._start, self._enqueued
        for call in self._queued:
            enqueued -= sum(part.length for part in call.parts)
        self._publish(
            Progress(
                view=start.view,
                step=self._step or 0,
                enqueued=enqueued,
                state=self._state,
                pending=tuple(pending[:MAX_PUBLISHED]),
                done=self._done,
                moved_at_s=self._moved_at_s,
                allowed_s=allowed_s,
                noticed=self._state == "failed",
                epoch=start.epoch,
                regroup=start.regroup,
                trained=self._trained,
                checkpoint=self._checkpoint,
                familiar=familiar,
                timeout_s=timeout_s,
                stepped_at_s=self._stepped_at_s,
                in_thread=in_thread,
                blocked_on="store" if self._key else "unknown",
                blocked_name=self._key,
                main_moved_at_s=self._outrun_since_s(),
                raised_at_s=self._raised_at_s,
                is_declared=bool(self._declared),
            )
        )
