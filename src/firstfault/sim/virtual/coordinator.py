"""A coordinator's machine, and the shell around its production core."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from typing import Any
from zlib import crc32

from firstfault.coordinator.core import CoordinatorCore, Effect
from firstfault.effects import Broadcast, Send
from firstfault.ledger import memory
from firstfault.ledger.messages import Write
from firstfault.records import Request
from firstfault.sim.faults import CoordCrash
from firstfault.sim.history import Accepted, Coordinator
from firstfault.sim.virtual.disk import Disk, File
from firstfault.sim.virtual.ground import Ground
from firstfault.sim.virtual.network import ManagedProcess
from firstfault.sim.virtual.scheduler import Machine
from firstfault.store.core import LoadPage, Store

BLOCKED_POLL_S = 0.02  # how soon a blocked write goes on once the disk does


class CoordinatorMachine(Machine):
    def __init__(self, world: Ground, name: str) -> None:
        self.rng = world.random(name)
        super().__init__(world.scheduler, name, self.rng.uniform(100, 10_000))
        self.world = world
        self.disk = Disk(self.rng)
        self.process: CoordinatorProcess | None = None

    @property
    def listener(self) -> ManagedProcess | None:
        return self.process

    def start(self) -> None:
        self.world.observer.add(Coordinator, self.name, "up")
        self.process = CoordinatorProcess(self)
        self.process.soon(self.process.tick)
        self.world.network.reconnect(self.world.network.hosts, [self.name])

    def kill(self, fault: CoordCrash) -> None:
        if self.process:
            self.world.observer.add(Coordinator, self.name, "down")
            self.process.alive, self.process = False, None
        self.disk.crash(fault, self.scheduler.now_s)


class CoordinatorProcess(ManagedProcess):
    def __init__(self, machine: CoordinatorMachine) -> None:
        super().__init__(machine, machine.name)
        self._world = world = machine.world
        self._disk = disk = machine.disk
        self._learned = 0
        self.core: CoordinatorCore = world.cores.coordinator(
            machine.name,
            world.scenario.coordinators,
            world.job,
            machine.now(),
            nonce=machine.rng.getrandbits(62),
            log=disk.ledger.read(),
            urgent=disk.lanes["urgent"].read(),
            bulk=disk.lanes["bulk"].read(),
        )

    def tick(self) -> None:
        self._carry_out(self.core.tick(self.machine.now()))

    def request(self, request: Request, request_id: str) -> None:
        self._carry_out(self.core.request(request, request_id, "operator", self.machine.now()))

    def receive(self, sender: str, message: Any, sent: int) -> None:
        self._world.trace.message(sender, sent, self.name)
        now = self.machine.now()
        if sender in self._world.network.coordinators:
            self._carry_out(self.core.on_peer(sender, message, now))
        else:
            self._carry_out(self.core.on_host(sender, message, now))

    def _carry_out(self, effects: Iterable[Effect]) -> None:
        network = self._world.network
        for effect in effects:
            match effect:
                case Send():
                    network.reply(self.name, (effect.to,), effect.message)
                case Broadcast():
                    network.reply(self.name, effect.to, effect.message)
                case Write():
                    self._write(self._disk.ledger, effect.records, self._written, effect)
                case Store():
                    file = self._disk.lanes[effect.batches[0].lane]
                    self._write(file, effect.batches, self._stored, effect)
                case LoadPage():
                    self.after(self._disk.sync_s(), self._loaded, effect)
        entries = self.core.entries
        while self._learned < len(entries):
            self._world.observer.chosen(self.name, self._learned, entries[self._learned])
            self._learned += 1
        self.arm(self.core.wake_at)

    def _write(
        self, file: File[Any], records: Sequence[Any], done: Callable[[Any, str], None], effect: Any
    ) -> None:
        if self._world.physics.disk_trouble(self.name) == "disk_full":
            self.after(self._disk.sync_s(), done, effect, "No space left on device")
        else:
            file.write(records)
            self.after(self._disk.sync_s(), self._sync, file, done, effect)

    def _sync(self, file: File[Any], done: Callable[[Any, str], None], effect: Any) -> None:
        if self._world.physics.disk_trouble(self.name) == "disk":
            self.after(BLOCKED_POLL_S, self._sync, file, done, effect)
        else:
            file.sync(self.machine.scheduler.now_s)
            done(effect, "")

    def _written(self, write: Write, error: str) -> None:
        for fact in map(memory.decode, () if error else write.records):
            if isinstance(fact, memory.Voted) and fact.vote.value is not None:
                self._world.observer.add(Accepted, self.name, fact.slot, crc32(fact.vote.value))
        self._carry_out(self.core.on_written(self.machine.now(), error))

    def _stored(self, store: Store, error: str) -> None:
        self._carry_out(self.core.on_stored(store, not error, self.machine.now()))

    def _loaded(self, load: LoadPage) -> None:
        batches = self._disk.lanes[load.fetch.lane].read()
        self._carry_out(self.core.on_loaded(load, batches, None, self.machine.now()))
