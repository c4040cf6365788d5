"""What a real rank's threads share: the step protocol, its inbox, and its published position.

The mesh's thread learns views and takes messages at any time. The training thread acts on them
only where it waits, and every wait ends with `Interrupted` once the view is gone. The position
follows the training thread, so a rank that hangs shows as one, whatever its other threads do.

All of it is guarded by `changed`.
"""

import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, NoReturn, TypeVar

from firstfault.config.cluster import Config
from firstfault.evidence.positions import Op, RankState
from firstfault.job.channels import members
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.client import RankClient
from firstfault.rank.donor import Donor
from firstfault.rank.fence import Sender, outdated
from firstfault.rank.follower import Follower
from firstfault.rank.messages import Answer, Message, News, Outgoing, Part
from firstfault.rank.progress import Progress
from firstfault.rank.protocol import StepProtocol
from firstfault.rank.routes import Address, Route, Routes, address
from firstfault.torch.mesh import PIECE_BYTES, Mesh
from firstfault.torch.reduction import Reduction, V

MAX_INBOX = 1 << 16
MAX_AWAITS = 8

T = TypeVar("T")


class Interrupted(Exception):
    """The view changed under the step in progress. `with step:` catches this; let it pass."""


class Runtime:
    def __init__(self, client: RankClient, config: Config) -> None:
        self.client, seat = client, client.seat
        self.job, view = client.orders()
        self.topology = Topology(self.job)
        self.sender = Sender(seat.rank, seat.generation, secrets.randbits(63))
        self.protocol = StepProtocol(self.topology, self.sender, view)
        self.changed = threading.Condition()
        self.interrupted = False
        self.unwound = False  # `Interrupted` has been raised since `enter`, whoever caught it
        self.inbox: dict[tuple[int, str, int], dict[int, Part]] = {}
        self._reduction: Reduction[Any] | None = None
        self.donor = Donor(self.protocol, PIECE_BYTES)
        self.follower = Follower(self.protocol, seat.host)
        self.on_question: Callable[[], None] = lambda: None
        self.on_traffic: Callable[[], None] = lambda: None  # an operation began, or a part came
        self.on_view: Callable[[View], None] = lambda _: None
        self.mesh = Mesh(config, (seat.host, seat.rank), self.job.ranks_per_host, self._receive)
        self._begun: Counter[str] = Counter()
        self._begun_in = (0, 0)  # a view and a step
        # The position.
        self._view, self._step = self.protocol.view, 0
        self.state: RankState = "loading"
        self._pending: list[Op] = []
        self._done: dict[str, int] = {}
        self._enqueued = 0
        self._awaits: tuple[int, ...] = ()
        self._completed: set[tuple[str, str]] = set()  # channels and names, over all views
        self._moved_at_s, self._allowed_s, self._noticed = time.monotonic(), 0.0, False
        self._copying_s: list[float] = []  # allowed for each copy of the state that is under way
        self._copied_s = 0.0  # spent on those that have ended since the last move
        self._checkpoint_trouble = self._refusal = ""
        self.checkpoint_folder = 0

    def start(self) -> None:
        self.mesh.start()
        self.mesh.loop.call_soon_threadsafe(
            self.mesh.loop.add_reader,
            self.client.fileno(),
            lambda: self.learn(self.client.orders()[1], told_host=self.client.seat.host),
        )

    def address(self, rank: int) -> Address:
        return address(self.topology, self.protocol.latest, rank)

    def send(self, outgoing: list[Outgoing]) -> None:
        for to, message in outgoing:
            self.mesh.send(to, message)

    # For the training thread.

    @contextmanager
    def acting(self) -> Iterator[StepProtocol]:
        """The protocol, held still, and known to be in the view that this thread last saw."""
        with self.changed:
            if self.interrupted:
                self._unwind()
            yield self.protocol

    def wait_for(self, ready: Callable[[], T | None]) -> T:
        """Never times out: a peer may be in a long section, which only coordinators can see."""
        with self.changed:
            while not self.interrupted:
                if (result := ready()) is not None:
                    return result
                self.changed.wait()
        self._unwind()

    def fail(self, error: BaseException) -> NoReturn:
        """Becomes a victim: keeps its state and its position, until a view says what to do."""
        with self.acting():
            self.client.log([f"[rank{self.sender.rank}]: {type(error).__name__}: {error}"])
            self.state, self._noticed = "failed", True
            self._publish()
        self.wait_for(lambda: None)
        self._unwind()

    def reduce(self, route: Route, seq: int, value: V, merge: Callable[[V, V], V]) -> V:
        """A vote or a regroup."""
        with self.reducing(route, seq, value, merge) as reduction:
            return self.wait_for(lambda: reduction.result)

    @contextmanager
    def reducing(
        self, route: Route, seq: int, value: V, merge: Callable[[V, V], V]
    ) -> Iterator[Reduction[V]]:
        """Leaving the block before the reduction has its result withdraws from it."""
        with self.acting() as protocol:
            reduction = Reduction(self.sender, protocol.view.number, route, seq, value, merge)
            self._reduction, key = reduction, reduction.key
            op = self.enqueue(route.channel, seq, "all_reduce")
            self._advance_reduction()
            yield reduction
            if reduction.result is None:
                self._reduction, self._awaits = None, ()
                self._pending.remove(op)
                self._move()
                return
            for seen in [k for k in self.inbox if k[:2] == key[:2] and k[2] <= seq]:
                del self.inbox[seen]
            self.complete(op)

    def enter(self) -> None:
        """Takes notice of the view that interrupted this thread."""
        with self.changed:
            self.interrupted, self.unwound, self._reduction = False, False, None
            peers = (self._awaits or members(self._pending[0].channel)) if self._pending else ()
            self.follower.left(self._view, peers)
            self._pending, self._done, self._awaits, self._noticed = [], {}, (), False

    def follow(self, moved: bool) -> None:
        """Publishes where the follower stands. Trying its paths is no move."""
        self._view, self._pending = self.protocol.latest, list(self.follower.pending())
        self.state = "ready" if self.follower.ready else "loading"
        if moved:
            self.advance(allowed_s=2 * self.job.timing.resync_s)
        else:
            self._publish()

    def advance(self, state: RankState | None = None, allowed_s: float | None = None) -> None:
        """Publishes a new view, step or state. Each is a move."""
        with self.changed:
            protocol = self.protocol
            if not self.interrupted:
                self._view = protocol.latest if protocol.phase == "healing" else protocol.view
            self._step, self._enqueued = max(protocol.step, 0), 0
            self.state = state or self.state
            self._allowed_s = self._allowed_s if allowed_s is None else allowed_s
            self._move()

    @contextmanager
    def allowing(self, seconds: float) -> Iterator[None]:
        before = self._allowed_s
        self._allow(max(seconds, before))
        try:
            yield
        finally:
            self._allow(before)

    def moved(self) -> None:
        """A part of the runtime's own work is done."""
        with self.changed:
            self._move()

    def report_checkpoint_trouble(self, trouble: str) -> None:
        with self.changed:
            self._checkpoint_trouble = trouble
            self._publish()

    def report_refusal(self, refusal: BaseException) -> None:
        """Ends the whole job, so it is for a process that is about to exit."""
        with self.changed:
            self._refusal = str(refusal)
            self._publish()

    def _unwind(self) -> NoReturn:
        self.unwound = True
        raise Interrupted

    # For any thread.

    @contextmanager
    def copying(self, seconds: float) -> Iterator[None]:
        """Declares work on the whole state, which holds up the training thread wherever it runs.

        It is no move, or a donor whose training thread hangs would never show as hung.
        """
        began_s = time.monotonic()
        with self.changed:
            self._copying_s.append(seconds)
            self._publish()
        try:
            yield
        finally:
            with self.changed:
                self._copying_s.remove(seconds)
                self._copied_s += min(seconds, time.monotonic() - max(began_s, self._moved_at_s))
                self._publish()

    def begun(self) -> Counter[str]:
        """How many operations each channel has had at this step of this view."""
        now = self.protocol.view.number, self.protocol.step
        if self._begun_in != now:
            self._begun, self._begun_in = Counter(), now
        return self._begun

    def note_begun(self, channel: str) -> None:
        with self.changed:
            self.begun()[channel] += 1
            self.on_traffic()

    def enqueue(self, channel: str, seq: int, name: str) -> Op:
        with self.changed:
            self._pending.append(op := Op(channel, seq, name))
            self._enqueued += self.protocol.phase != "regrouping"
            self._move()
        return op

    def complete(self, op: Op) -> None:
        """Does nothing for an operation of a view that has been left."""
        with self.changed:
            if any(op is pending for pending in self._pending):
                self._pending.remove(op)
                self._done[op.channel] = op.seq
                self._completed.add((op.channel, op.name))
                self._move()

    def _allow(self, seconds: float) -> None:
        with self.changed:
            self._allowed_s = seconds
            self._move()

    def _advance_reduction(self) -> None:
        if (reduction := self._reduction) and not self.interrupted:
            self.send(reduction.advance(self.inbox.get(reduction.key, {})))
            self._awaits = reduction.awaits[:MAX_AWAITS]
            if self._awaits:
                self._publish()
            else:
                self._reduction = None
                self.changed.notify_all()

    def _move(self) -> None:
        self._moved_at_s, self._copied_s = time.monotonic(), 0.0
        self._publish()

    def _publish(self) -> None:
        view, protocol = self._view, self.protocol
        allowed_s = self._allowed_s + self._copied_s + sum(self._copying_s)
        self.client.publish(
            Progress(
                view.number, self._step, self._enqueued, self.state, tuple(self._pending),
                self._done, self._moved_at_s, allowed_s, self._noticed, view.epoch,
                view.regroup, protocol.trained, protocol.checkpoint, protocol.fence.refused,
                self._awaits,
                any((op.channel, op.name) in self._completed for op in self._pending[:1]),
                checkpoint_trouble=self._checkpoint_trouble, refusal=self._refusal,
                checkpoint_folder=self.checkpoint_folder,
            )
        )  # fmt: skip

    # Mostly on the mesh's thread.

    def _receive(self, host: str, message: Message) -> None:
        with self.changed:
            if not self._speaks_for(host, message.sender):
                return
            if self.protocol.fence.refuse(message.sender):
                self._publish()
            elif isinstance(message, News):
                self.learn(message.view)
            elif isinstance(message, Answer):
                self.follower.receive(message)
            elif not isinstance(message, Part):
                if message.host == host:
                    self.send(self.donor.receive(message))
                    self.on_question()
            elif message.view >= self.protocol.view.regroup and len(self.inbox) < MAX_INBOX:
                key = (message.view, message.channel, message.seq)
                self.inbox.setdefault(key, {})[message.sender.rank] = message
                if self._reduction and key == self._reduction.key:
                    self._advance_reduction()
                    return
                self.on_traffic()
            self.changed.notify_all()

    def _speaks_for(self, host: str, sender: Sender) -> bool:
        """A host speaks only for its own ranks. Other generations are the fence's to judge."""
        if not 0 <= sender.rank < self.job.ranks:
            return False
        known = self.protocol.latest.generation(self.topology.replica(sender.rank))
        return sender.generation != known or self.address(sender.rank)[0] == host

    def learn(self, view: View, told_host: str = "") -> None:
        with self.changed:
            protocol = self.protocol
            if view.number <= protocol.latest.number:
                return
            interrupts = protocol.learn(view)
            self.interrupted |= interrupts
            self._forget_before(view)
            if interrupts and protocol.phase == "regrouping":
                routes = Routes(self.topology, protocol.view, self.sender.rank)
                self.mesh.send(routes.gossips_to(told_host), News(self.sender, view))
            elif protocol.phase == "healing":  # its training thread may be what is stuck
                self.send(self.follower.tell())
            self.on_view(view)
            self.changed.notify_all()

    def _forget_before(self, view: View) -> None:
        """Also fences parts that came early, before the view that could judge their senders."""
        replica = self.topology.replica
        self.inbox = {
            key: {
                rank: part
                for rank, part in parts.items()
                if not outdated(view, replica(rank), part.sender.generation)
            }
            for key, parts in self.inbox.items()
            if key[0] >= view.regroup
        }
        self.mesh.keep_only(lambda peer: peer == self.address(peer[1]))
