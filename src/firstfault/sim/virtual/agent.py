"""The shell around a production agent core."""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from functools import partial
from math import inf
from random import Random
from typing import Any

from firstfault.agent.core import contract, stand_in
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.job.diagnosis import Test
from firstfault.job.spec import timing_before
from firstfault.job.view import View
from firstfault.rank.progress import Progress
from firstfault.sim.physical import diagnosis
from firstfault.sim.physical.adapters import Adapters
from firstfault.sim.virtual.ground import Ground
from firstfault.sim.virtual.network import ManagedProcess
from firstfault.sim.virtual.scheduler import Machine


class AgentHost(Machine, ABC):
    """What an agent needs of its host."""

    world: Ground
    rng: Random
    memory: contract.Memory | None
    synced_memory: contract.Memory | None
    spool: dict[tuple[int, str, int], Batch]

    @abstractmethod
    def progress(self, rank: int, generation: int) -> Progress | None: ...
    @abstractmethod
    def announce(self, view: View) -> None: ...
    @abstractmethod
    def start_rank(self, rank: int, generation: int) -> None: ...
    @abstractmethod
    def stop_rank(self, rank: int, generation: int) -> None: ...


class AgentProcess(ManagedProcess):
    def __init__(self, host: AgentHost, alive: list[tuple[int, int]]) -> None:
        super().__init__(host, host.name)
        self._host = host
        self._world = world = host.world
        self._regroup = 0
        self.core = world.cores.agent(
            self._settings(),
            host.rng.getrandbits(62),
            host.progress,
            host.now(),
            memory=self._memory(),
            alive=alive,
            spooled=list(host.spool.values()),
            inventory=Adapters(
                partial(world.physics.storage_answers, host.name),
                partial(world.network.stuck_s, host.name),
            ),
        )

    def _settings(self) -> contract.Settings:
        world, spare = self._world, self.name not in self._world.job.hosts
        return contract.Settings(
            host=self.name,
            coordinators=world.scenario.coordinators,
            spare=spare,
            timing=timing_before(world.job),
        )

    def _memory(self) -> contract.Memory | None:
        return self._host.memory

    def tick(self) -> None:
        self.carry_out(self.core.tick(self._host.now()))

    def receive(self, sender: str, message: Any, sent: int) -> None:
        self._world.trace.message(sender, sent, self.name)
        self.carry_out(self.core.on_message(sender, message, self._host.now()))

    def connected(self, coordinators: Sequence[str]) -> None:
        for coordinator in coordinators:
            self.carry_out(self.core.on_connected(coordinator, "urgent", self._host.now()))
            self.carry_out(self.core.on_connected(coordinator, "bulk", self._host.now()))

    def answered(self, host: str) -> None:
        self.carry_out(self.core.on_answer(host, self._host.now()))

    def tested(self, test: Test) -> None:
        """The core ignores the result of one that it has stopped."""
        result = diagnosis.result_of(test, self.name, self._world.physics)
        self.carry_out(self.core.on_tested(result, self._host.now()))

    def look(self) -> None:
        self.carry_out(self.core.on_progress(self._host.now()))

    def carry_out(self, effects: Iterable[contract.Effect]) -> None:
        host, world = self._host, self._world
        for effect in effects:
            match effect:
                case Broadcast():
                    world.network.report(self.name, effect.to, effect.message)
                case Send():
                    world.network.report(self.name, (effect.to,), effect.message)
                case contract.Datagram():
                    world.network.probe(self.name, effect.to, effect.message)
                case contract.Handshake():
                    world.network.handshake(self, effect.to, self.answered)
                case contract.Spool(batch=batch):
                    host.spool[batch.incarnation, batch.lane, batch.first] = batch
                    world.observer.spooled(batch)
                case contract.Acknowledged(batch=batch):
                    del host.spool[batch.incarnation, batch.lane, batch.first]
                    world.observer.acknowledged(batch)
                case contract.Remember():
                    host.memory = effect.memory
                    if effect.sync:
                        host.synced_memory = effect.memory
                case contract.Announce():
                    host.announce(effect.view)
                    if effect.view.regroup > self._regroup:
                        self._regroup = effect.view.regroup
                        world.observer.cue(world.injector.told, self.name)
                case contract.StartRank():
                    host.start_rank(effect.rank, effect.generation)
                case contract.RunTest():
                    self.after(diagnosis.TEST_S, self.tested, effect.test)
                case contract.StopRank():
                    host.stop_rank(effect.rank, effect.generation)
                    world.observer.cue(world.injector.told, self.name)
        self.arm(self.core.wake_at)


class StandInProcess(AgentProcess):
    _needed_until_s = inf

    def _settings(self) -> contract.Settings:
        return stand_in.settings_of(super()._settings())

    def _memory(self) -> contract.Memory | None:
        return self._host.memory and stand_in.memory_of(self._host.memory)

    def carry_out(self, effects: Iterable[contract.Effect]) -> None:
        now_s, effects = self._host.scheduler.now_s, list(effects)
        made = (effect.batch for effect in effects if isinstance(effect, contract.Spool))
        self._world.trace.sealed += [(now_s, batch) for batch in made]
        super().carry_out(stand_in.permitted(effects))
        if self.core.idle:
            self._needed_until_s = min(self._needed_until_s, now_s + stand_in.LINGER_S)
        self.alive = now_s < self._needed_until_s
