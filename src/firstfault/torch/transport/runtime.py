"""The step driver's shell: it feeds the driver, and takes each effect to where it is carried out.

- Messages and views come and go on the mesh's thread.
- A group across replicas forms on a thread of its own, and a donor serves on another.
- All that touches tensors is an *order*, which waits for the training thread to ask for it.
"""

import copy
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn, TypeVar

from msgspec.structs import replace

from firstfault.config.cluster import Config
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver import effects
from firstfault.rank.driver.core import RESEND_S, Driver
from firstfault.rank.driver.effects import Effect
from firstfault.rank.fence import Sender
from firstfault.rank.routes import Address, address, twin_for
from firstfault.rank.watch.publisher import Publisher
from firstfault.torch.loop.course import Course
from firstfault.torch.transport import groups
from firstfault.torch.transport.groups import Group
from firstfault.torch.transport.mesh import Mesh, Message, sender_of
from firstfault.torch.transport.notes import Ask, Borrow, HowFar, Note, Passed, Told
from firstfault.torch.transport.position import Position

LOOK_S = 0.1
RESTART_S = 300.0  # for coordinators to act on a request to be restarted

T = TypeVar("T")

Order = Effect | Callable[[], object]


class Runtime:
    def __init__(self, publisher: Publisher, config: Config, checkpoint_steps: int) -> None:
        self.client, self.tracker, assignment = (
            publisher.client,
            publisher.tracker,
            publisher.client.assignment,
        )
        job, view = self.client.orders()
        self.topology = Topology(job)
        self.sender = sender_of(assignment)
        self.driver = Driver(self.topology, self.sender, view, assignment.host, checkpoint_steps)
        self.replica, self.shard = self.driver.replica, self.topology.shard(assignment.rank)
        self.mesh = Mesh.of_rank(config, assignment, self.job.ranks_per_host, self._receive)
        self.on_view: Callable[[View], None] = lambda _: None
        self.on_serve: Callable[[effects.Serve, Group], None] = lambda *_: None
        self.on_borrow: Callable[[Borrow], None] = lambda _: None
        self.passed: tuple[float, int] = (-1, 0)  # as in `Passed`
        self.needs = groups.Needs()
        self.shown: Course | None = None  # to a new process that asks; never changed in place
        self._changed = threading.Condition()
        self._orders: deque[Order] = deque()
        self._notes: dict[tuple[type, int], Any] = {}  # the latest, by kind and sender
        self._told: Course | None = None  # the furthest that a twin has shown
        self._turn = 0  # which twin to ask
        self._groups: list[Group] = []  # the last is the latest, and the rest may still be stuck
        self._unformed: int | None = None  # the latest group whose failure to form was logged
        self.position = Position(publisher, self.driver, self._changed)

    @property
    def job(self) -> Job:
        """A resize may give it more replicas."""
        return self.topology.job

    def start(self) -> None:
        self.mesh.start()
        loop = self.mesh.loop
        loop.call_soon_threadsafe(loop.add_reader, self.client.fileno(), self._learn)
        loop.call_soon_threadsafe(self._resend)
        loop.call_soon_threadsafe(self._look_at_device)

    def stop(self) -> None:
        self.mesh.flush()
        with self._changed:
            left = list(self._groups)
        groups.end_threads(left)

    def address(self, rank: int) -> Address:
        return address(self.topology, self.driver.latest, rank)

    def say(self, text: str) -> None:
        self.client.log([f"firstfault: {text}"])

    def restart(self, why: str) -> NoReturn:
        """Has this replica started again, with no host blamed."""
        self.say(f"replica {self.replica} must start again, since {why}")
        self.position.publish(restart=why)
        with self.tracker.long_section(RESTART_S):
            while True:
                time.sleep(RESTART_S)

    # The driver.

    def tell(self, call: Callable[..., list[Effect]], *arguments: Any) -> None:
        """`call` is a method of the driver. From any thread."""
        with self._changed:
            for effect in call(*arguments):
                self._carry_out(effect)
            self.position.publish()

    def introduce(self, group: int, card: bytes) -> None:
        with self._changed:
            if (current := self.group(group)) and not current.is_left_behind:
                self.tell(self.driver.introduce, group, card)

    def formed(self, group: int) -> None:
        for each in self._groups:
            if each.is_over:
                each.break_calls()
        if self.needs.is_on_a_gpu and (own := self.group(group)):
            self.position.publish(sums_through_host=own.index == 0 and own.sums_through_host)
        self.tell(self.driver.formed, group)

    def unformed(self, group: int, error: Exception) -> None:
        with self._changed:
            if (current := self.group(group)) and not current.is_left_behind:
                if self._unformed != group:
                    self._unformed = group
                    self._log(error)
                self.tell(self.driver.unformed, group)

    def failed(self, group: int, error: Exception) -> None:
        if self.group(group):
            self._log(error)
            self.tell(self.driver.failed, group)

    def _log(self, error: Exception) -> None:
        self.client.log([f"[rank{self.sender.rank}]: {type(error).__name__}: {error}"])

    def group(self, number: int) -> Group | None:
        """None if it has been given up."""
        with self._changed:
            latest = self._groups[-1] if self._groups else None
            return latest if latest and latest.number == number and not latest.is_over else None

    def latest_group(self) -> Group:
        with self._changed:
            return self._groups[-1]

    # Orders for the training thread.

    def order(self, order: Order) -> None:
        with self._changed:
            self._orders.append(order)
            self._changed.notify_all()

    def next_order(self) -> Order:
        """Never times out: a peer may be in a long section, which only coordinators can see."""
        with self._changed:
            self._changed.wait_for(lambda: self._orders)
            return self._orders.popleft()

    def await_order(self, kind: type[T]) -> T:
        """Any other stays for the commit point."""
        with self._changed:
            return self._changed.wait_for(lambda: self.take_orders(kind))[0]

    def take_orders(self, kind: type[T]) -> list[T]:
        with self._changed:
            taken = [order for order in self._orders if isinstance(order, kind)]
            self._orders = deque(order for order in self._orders if not isinstance(order, kind))
            return taken

    # Notes.

    def await_note(
        self, kind: type[T], rank: int, is_wanted: Callable[[T], bool], group: Group | None = None
    ) -> T:
        """Raises `Aborted` if the group is given up first."""
        with self._changed:
            while not ((note := self._notes.get((kind, rank))) and is_wanted(note)):
                if group and group.is_over:
                    raise groups.Aborted
                self._changed.wait()
            return note  # type: ignore[no-any-return]

    def ask_how_far(self, rank: int) -> None:
        self.mesh.send([self.address(rank)], HowFar(self.sender))

    def passed_by(self, rank: int) -> Passed | None:
        """Its latest answer to that."""
        return self.heard(Passed, rank)

    def heard(self, kind: type[T], rank: int) -> T | None:
        with self._changed:
            return self._notes.get((kind, rank))

    def ask_a_twin(self) -> Course:
        twin = twin_for(self.topology, self.driver.latest, self.sender.rank, 0)
        self.position.move(awaits=twin[1:] if twin else ())
        while (told := self.await_later_loop(-1, RESEND_S)) is None:
            pass
        self.position.move(awaits=())
        return told

    def await_later_loop(self, after: int, for_s: float) -> Course | None:
        """The course of a twin that has come to one. Tries each twin that trains in turn."""
        give_up_s = time.monotonic() + for_s
        ask = Ask(self.sender, self.client.assignment.host, after)

        def is_told() -> bool:
            return self._told is not None and self._told.loop > after

        with self._changed:
            while not is_told() and time.monotonic() < give_up_s:
                if twin := twin_for(
                    self.topology, self.driver.latest, self.sender.rank, self._turn
                ):
                    self.mesh.send([twin], ask)
                self._turn += not self._changed.wait_for(is_told, RESEND_S)
            return copy.copy(self._told) if is_told() else None

    # Effects, views and messages, mostly on the mesh's thread.

    def _carry_out(self, effect: Effect) -> None:
        match effect:
            case effects.Post():
                self.mesh.send(effect.to, effect.message)
            case effects.Learned():
                self.mesh.keep_only(lambda peer: peer == self.address(peer[1]))
                self.on_view(effect.view)
            case effects.Form():
                form = partial(self.needs.form, self.mesh.address.host)
                group = Group(effect.group, effect.ranks, self.sender.rank, form, self)
                self._groups = [*(old for old in self._groups if old.is_alive), group]
            case effects.FormAgain():
                self._groups[-1].form()
            case effects.Connect():
                self._groups[-1].connect(effect.cards)
            case effects.Abort():
                self._groups[-1].abort()
                self._changed.notify_all()
            case effects.Serve():
                self.on_serve(effect, self._groups[-1])
            case effects.Refused() | effects.Fenced():
                pass  # the one shows in the position, and the agent acts on the other
            case _:
                self.order(effect)

    def _learn(self) -> None:
        self.tell(self.driver.learn, self.client.orders()[1], self.client.assignment.host)

    def _resend(self) -> None:
        if self.driver.unanswered:
            self.tell(self.driver.resend)
        self.mesh.loop.call_later(RESEND_S, self._resend)

    def _look_at_device(self) -> None:
        if known := self._groups:
            self.position.note_early_sum(known[-1].on_device_since_s)
            self.position.note_device(any(each.is_device_behind for each in known))
        self.mesh.loop.call_later(LOOK_S, self._look_at_device)

    def _receive(self, host: str, message: Message) -> None:
        with self._changed:
            if not self._speaks_for(host, message.sender):
                return
            if not isinstance(message, Note):
                self.tell(self.driver.receive, message)
            elif not self.driver.fence.refuse(message.sender):
                self._take_note(host, message)

    def _take_note(self, host: str, note: Note) -> None:
        rank, shown, trains = note.sender.rank, self.shown, self.driver.view.trains(self.replica)
        if isinstance(note, Told):
            told = Course.decode(note.course)
            if note.to == self.sender and (self._told is None or told.loop > self._told.loop):
                self._told = told
        elif isinstance(note, HowFar):
            self.mesh.send([(host, rank)], Passed(self.sender, self.passed))
        elif isinstance(note, Borrow):
            self.on_borrow(note)
        elif not isinstance(note, Ask):
            self._notes[type(note), rank] = note
        elif shown and shown.loop > note.after and note.host == host and trains:
            course = replace(shown, own={}).encode()
            self.mesh.send([(host, rank)], Told(self.sender, course, note.sender))
        self._changed.notify_all()

    def _speaks_for(self, host: str, sender: Sender) -> bool:
        """A host speaks only for its own ranks. Other generations are the fence's to judge."""
        if not 0 <= sender.rank < self.job.ranks:
            return False
        known = self.driver.latest.generation(self.topology.replica(sender.rank))
        return sender.generation != known or self.address(sender.rank)[0] == host
