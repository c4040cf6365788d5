"""The shell around a production agent core."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any

from firstfault.agent.core import contract
from firstfault.effects import Broadcast, Send
from firstfault.sim.virtual.scheduler import Process

if TYPE_CHECKING:
    from firstfault.sim.virtual.host import Host


class AgentProcess(Process):
    def __init__(self, host: Host) -> None:
        super().__init__(host, host.name)
        self._host = host
        self._world = world = host.world
        self._regroup = 0
        # Those that have left a trace since the boot.
        remembered = host.memory.started if host.memory else ()
        keys = ((started.rank, started.generation) for started in remembered)
        self.adopted = {key: host.started[key] for key in keys if key in host.started}
        spare = host.name not in world.job.hosts
        self.core = world.cores.agent(
            contract.Settings(
                host=host.name, coordinators=world.scenario.coordinators, spare=spare
            ),
            host.rng.getrandbits(62),
            host.progress,
            host.now(),
            memory=host.memory,
            alive=list(self.adopted),
            spooled=list(host.spool.values()),
        )

    def tick(self) -> None:
        self.carry_out(self.core.tick(self._host.now()))

    def receive(self, coordinator: str, message: Any, sent: int) -> None:
        self._world.trace.message(coordinator, sent, self.name)
        self.carry_out(self.core.on_message(coordinator, message, self._host.now()))

    def connected(self, coordinators: Sequence[str]) -> None:
        for coordinator in coordinators:
            self.carry_out(self.core.on_connected(coordinator, "urgent", self._host.now()))
            self.carry_out(self.core.on_connected(coordinator, "bulk", self._host.now()))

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
                case contract.StopRank():
                    host.stop_rank(effect.rank, effect.generation)
                    world.observer.cue(world.injector.told, self.name)
        self.arm(self.core.wake_at)
