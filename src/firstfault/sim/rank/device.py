"""The simulated accelerator: a queue of a script's own operations, run in order, with a watchdog.

1. The CPU enqueues one to three operations ahead, but never past a synchronising one.
2. A blocked operation is logged at the time-out. An elastic rank waits on, whatever views come.
3. A peer's reset fails only the operation at the head of the queue, if that needs the peer.
4. A rank that gives up keeps its position, and resets the connections of its own groups in turn.
5. An unchanged script gives up at the time-out too, and its watchdog aborts the process.
"""

from collections.abc import Callable, Sequence
from math import inf
from signal import SIGABRT

from msgspec import Struct

from firstfault.evidence.positions import Op
from firstfault.job.channels import label
from firstfault.rank.routes import Address, Route, address
from firstfault.sim.rank.effects import Post
from firstfault.sim.rank.messages import Chunk, Reset, own_groups
from firstfault.sim.rank.process import Process, Work

MAX_AHEAD = 3
MAX_AWAITS = 8
RESEND_S = 0.5  # a rank's first message can reach a peer's host before the peer has started

_Key = tuple[str, int]  # a channel and a seq


class Planned(Struct, frozen=True, gc=False):
    """An operation of every step: the `index`th of `per_step` on its channel."""

    route: Route
    name: str = "all_reduce"
    index: int = 0
    per_step: int = 1
    syncs: bool = False  # the CPU waits for all earlier operations before it enqueues this one
    patient: bool = False  # it is never given up


class Device:
    def __init__(self, process: Process, traffic_s: Callable[[str], float]) -> None:
        self._traffic_s = traffic_s
        self._process, self.groups = process, own_groups(process.sender.generation)
        self.done: dict[str, int] = {}
        self.enqueued = 0  # of the current queue
        self.enqueued_ever = 0
        self._queue: Sequence[Planned] = ()
        self._step = self._head = 0
        self._ahead = 1
        self._wrong = -1  # the index in the queue of a mismatched collective
        # Peers run at most one step ahead, which bounds this.
        self._inbox: dict[_Key, dict[int, int]] = {}
        self._parts: dict[int, int] = {}  # of the operation that is blocked
        self._needs: tuple[int, ...] = ()
        self._long_wait = False
        self._resets: dict[int, float] = {}  # peer -> when its reset shows
        self.has_timed_out = False  # in the operation at its head
        self._completed: set[tuple[str, str]] = set()  # channels and names
        self.deadline_s = inf

    def pending(self) -> tuple[Op, ...]:
        return tuple(map(self._op, range(self._head, self.enqueued)))

    def missing(self) -> list[int]:
        """The peers that the head of the queue waits for."""
        return [peer for peer in self._needs if peer not in self._parts]

    def awaits(self) -> tuple[int, ...]:
        """The same, for the agent. Published only in a long wait, to keep healthy steps cheap."""
        return tuple(self.missing()[:MAX_AWAITS]) if self._long_wait else ()

    def familiar(self) -> bool:
        head = self._op(self._head) if self._head < self.enqueued else None
        return head is not None and (head.channel, head.name) in self._completed

    def count_afresh(self) -> None:
        """Forgets the operations so far, which nobody watching an unchanged script has seen."""
        self.done, self.enqueued_ever = {}, 0

    def deliver(self, chunk: Chunk) -> bool:
        """True if this may unblock the head of the queue."""
        parts = self._inbox.setdefault((chunk.channel, chunk.seq), {})
        parts[chunk.sender.rank] = chunk.value
        return parts is self._parts and (len(parts) >= len(self._needs) or self._long_wait)

    def reset_by(self, peer: int) -> None:
        self._resets.setdefault(peer, self._process.now.mono_s + self._process.cascade_s)

    def begin(self, queue: Sequence[Planned], step: int) -> None:
        self._queue, self._step, self._wrong = queue, step, -1
        self._head = self.enqueued = 0
        self._ahead = 1 + (self._process.sender.rank + step) % MAX_AHEAD
        self._enqueue(self._ahead)
        self._process.move()

    @property
    def is_mismatched(self) -> bool:
        return self._wrong == self._head

    def await_cpu(self) -> Work[None]:
        """Waits until there is an operation at the head of the queue."""
        process = self._process
        if self._head == self.enqueued:
            yield from process.while_hung()
            self._enqueue(self._ahead, synced=True)
            process.move()

    def run(self, value: int) -> Work[int]:
        """Carries out the head of the queue, and returns its result."""
        if self._head == self.enqueued:
            yield from self.await_cpu()
        process, planned = self._process, self._queue[self._head]
        route, seq = planned.route, self._step * planned.per_step + planned.index + 1
        key = (route.channel, seq)
        self.deadline_s = process.now.mono_s + process.job.timing.collective_timeout_s
        if self._head == self._wrong:
            yield from self._never_complete()
        if route.first:
            self._post(route.first, key, value)
        parts = self._inbox.setdefault(key, {})
        if route.gather:
            yield from self._await(key, route.gather)
            for peer in route.gather:
                value += parts[peer]
        if route.up:
            parent = route.up[0][1]
            yield from self._await(key, (parent,), self._post(route.up, key, value))
            value = parts[parent]
        if route.down:
            self._post(route.down, key, value)
        if process.links and process.links.slow:
            yield from self._await_slow_link(planned)
        if process.device_dead:
            self._enqueue(MAX_AHEAD)
            process.changes += 1
            yield from self._never_complete()
        del self._inbox[key]
        self.done[route.channel] = seq
        self._completed.add((route.channel, planned.name))
        self._head, self.has_timed_out = self._head + 1, False
        self._enqueue(self._ahead)
        process.move()
        return value

    def _await_slow_link(self, planned: Planned) -> Work[None]:
        process, channel = self._process, planned.route.channel
        factor = process.slowdown_of(channel, process.routes.view)
        late_s = (factor - 1) * self._traffic_s(label(channel)) / max(1, planned.per_step)
        yield from process.sleep_until(process.now.mono_s + late_s)

    def _op(self, index: int) -> Op:
        planned = self._queue[index]
        name = "all_gather" if index == self._wrong else planned.name
        return Op(planned.route.channel, self._step * planned.per_step + planned.index + 1, name)

    def _enqueue(self, ahead: int, synced: bool = False) -> None:
        if self._process.hung:
            return
        limit = min(self._head + ahead, len(self._queue))
        while self.enqueued < limit:
            planned = self._queue[self.enqueued]
            if planned.syncs and not (synced and self.enqueued == self._head):
                return
            if self._process.mismatches and self._wrong < 0 and _is_collective(planned):
                self._wrong = self.enqueued
            self.enqueued += 1
            self.enqueued_ever += 1

    def _post(self, to: tuple[Address, ...], key: _Key, value: int) -> Post:
        post = Post(to, Chunk(self._process.sender, self.groups, *key, value))
        self._process.effects.append(post)
        return post

    def _await(self, key: _Key, peers: tuple[int, ...], sent: Post | None = None) -> Work[None]:
        process = self._process
        self._parts, self._needs = self._inbox[key], peers
        patient = self._queue[self._head].patient
        resend_at = process.now.mono_s + RESEND_S
        long_at = process.moved_at + process.job.timing.settle_s / 2
        while missing := self.missing():
            self._long_wait = process.now.mono_s >= long_at
            process.changes += self._long_wait
            if not patient:
                if self._watch(missing):
                    yield from process.idle()
            elif sent and process.state == "loading":
                if process.now.mono_s >= resend_at:
                    process.effects.append(sent)
                    resend_at = process.now.mono_s + RESEND_S
                process.wake_at = resend_at
            else:
                process.wake_at = inf
            if not self._long_wait:
                process.wake_at = min(process.wake_at, long_at)
            yield
        self._needs, self._long_wait = (), False

    def _never_complete(self) -> Work[None]:
        self._needs = ()
        while not self._queue[self._head].patient and not self._watch([]):
            yield
        yield from self._process.idle()

    def _watch(self, missing: list[int]) -> bool:
        """The watchdog's look at a blocked operation. True if it gives up."""
        process, timing = self._process, self._process.job.timing
        now_s, wake_at = process.now.mono_s, self.deadline_s
        for peer in missing if self._resets else ():
            if (shows_at := self._resets.get(peer, inf)) <= now_s:
                host, _ = address(process.topology, process.routes.view, peer)
                process.log(process.printer.peer_closed(host, process.now.wall_ns))
                return self._give_up()
            wake_at = min(wake_at, shows_at)
        if now_s < self.deadline_s:
            process.wake_at = wake_at
            return False
        head = self._op(self._head)
        last = max(op.seq for op in self.pending() if op.channel == head.channel)
        timeout_s = timing.collective_timeout_s
        process.log(process.printer.timed_out(head, last, timeout_s, process.now.wall_ns))
        self.has_timed_out, self.deadline_s = True, inf
        process.changes += 1
        return self._watch(missing) if process.job.elastic else self._give_up()

    def _give_up(self) -> bool:
        process, self._long_wait = self._process, True
        process.become("failed")
        if process.job.elastic:
            reset = Reset(process.sender, self.groups)
            process.effects.append(Post(process.routes.in_replica(), reset))
        else:
            process.effects.append(process.resets())
            process.exit(-SIGABRT)
        return True


def _is_collective(planned: Planned) -> bool:
    """Whether a mismatch in it would block anyone else."""
    route = planned.route
    has_peers = bool(route.gather or route.up)
    return planned.name == "all_reduce" and has_peers and not planned.patient
