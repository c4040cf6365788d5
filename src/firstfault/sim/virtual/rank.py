"""The shell around a simulated rank."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterable
from random import Random

from firstfault.effects import Now
from firstfault.evidence.events import SYMPTOM_ROLES
from firstfault.evidence.logs.classify import classify
from firstfault.job.view import View
from firstfault.rank import checkpoints
from firstfault.rank.driver.messages import Checked
from firstfault.sim import history as seen
from firstfault.sim.physical.ailments import afflict
from firstfault.sim.physical.physics import Act
from firstfault.sim.rank import effects
from firstfault.sim.rank.messages import Message
from firstfault.sim.virtual.ground import Ground
from firstfault.sim.virtual.scheduler import Machine, Process

STORAGE_S = 0.005  # one request to the checkpoint store


class RankHost(Machine, ABC):
    """What a rank needs of its host."""

    world: Ground
    rng: Random

    @abstractmethod
    def print(self, text: list[str], by: RankProcess, epoch: int, symptom: int | None) -> None: ...
    @abstractmethod
    def nudge_agent(self) -> None: ...
    @abstractmethod
    def hold(self) -> None: ...
    @abstractmethod
    def exited(self, process: RankProcess, code: int) -> None: ...


class RankProcess(Process):
    def __init__(self, host: RankHost, rank: int, generation: int, view: View) -> None:
        super().__init__(host, f"{host.name}/{rank}")
        self._host = host
        self._world = world = host.world
        self.rank, self.generation = rank, generation
        self.gpu = rank % world.job.ranks_per_host
        self.core = world.cores.rank(
            world.job.grown(view.span),
            rank,
            view,
            generation=generation,
            process=host.rng.getrandbits(62),
            host=host.name,
            now=host.now(),
            workload=world.workload,
            cascade_s=world.scenario.clock.cascade_ms / 1000,
        )
        self.core.use_links(world.physics.links)
        self._state = self.core.state
        self.checked_by: set[int] = set()  # the twins that have answered it, for the oracle
        self._noticed_s = -1.0
        self._is_mismatched = False
        self._applied_view = self._computing = -1

    def boot(self) -> None:
        """Takes on whatever already ails this host."""
        world, host = self._world, self._host
        self.carry_out(self.core.slow(world.physics.slowdown(host.name), host.now()))
        for act, step in world.pending.awaiting(host.name, self.gpu, self.core.latest.lineage):
            self.suffer(act, step)

    def suffer(self, act: Act, next_step: int) -> None:
        if self.alive:
            self.carry_out(afflict(self.core, act, next_step, self._host.now()))

    def tick(self) -> None:
        self.carry_out(self.core.tick(self._host.now()))

    def receive(self, message: Message, now: Now) -> None:
        if isinstance(message, Checked):
            self.checked_by.add(message.sender.rank)
        self.carry_out(self.core.on_message(message, now))

    def learn(self, view: View, sent: int) -> None:
        self._world.trace.message(self._host.name, sent, self.name)
        self.carry_out(self.core.on_view(view, self._host.now()))
        self._host.nudge_agent()

    def release(self) -> None:
        self.carry_out(self.core.release(self._host.now()))
        self._host.hold()

    def kill(self) -> None:
        """SIGKILL. The kernel resets its connections."""
        self.carry_out([self.core.resets(), effects.Exit(-9)])

    def carry_out(self, todo: Iterable[effects.Effect]) -> None:
        for effect in todo:
            if type(effect) is effects.Post:
                self._world.network.post(self._host.name, self.name, effect.to, effect.message)
            else:
                self._do(effect)
        core = self.core
        if core.state != self._state:
            self._state = core.state
            self._host.nudge_agent()
        if core.is_mismatched != self._is_mismatched:
            self._is_mismatched = core.is_mismatched
            if core.is_mismatched:
                self._world.observer.add(seen.Mismatched, self._host.name, self.rank)
        while core.struck_by:
            self._world.observer.add(seen.Struck, core.struck_by.pop())
        if core.wake_at < self.armed_at:
            self.arm(core.wake_at)

    def _do(self, effect: effects.Effect) -> None:
        host, world = self._host, self._world
        match effect:
            case effects.Log():
                self._log(effect.text, effect.epoch)
            case effects.Computing():
                if effect.step <= self._computing:
                    world.observer.add(seen.Repeated, self.rank, effect.step)
                self._computing = effect.step
            case effects.Extra():
                world.observer.add(seen.Extra, effect.replica, effect.lineage, effect.step)
            case effects.Spoiled():
                world.observer.add(seen.Spoiled, effect.lineage, effect.step)
            case effects.Applied():
                world.observer.applied(effect)
                if effect.view != self._applied_view:
                    self._applied_view = effect.view
                    host.nudge_agent()
            case effects.ResyncBegan():
                replica = world.topology.replica(self.rank)
                world.observer.cue(world.injector.resync, replica, self.generation)
            case effects.Reached():
                world.timer.soon(self._reached, effect.phase)
            case effects.Exit():
                self.alive = False
                host.exited(self, effect.code)
            case checkpoints.Save() | checkpoints.Load() | checkpoints.Learn():
                self.after(STORAGE_S, self._stored, world.store(effect))

    def _reached(self, phase: str) -> None:
        world = self._world
        for fault in world.pending.armed_on(self._host.name):
            if fault.step_phase == phase:
                del world.pending.armed[fault.id]
                world.injector.reached(fault.id, world.scheduler.now_s)
        world.timer.tick()
        self.soon(self.release)

    def _stored(self, reply: checkpoints.Reply) -> None:
        self.carry_out(self.core.on_stored(reply, self._host.now()))

    def _log(self, text: str, epoch: int) -> None:
        host, world = self._host, self._world
        position = None
        if classify(text).role in SYMPTOM_ROLES:
            position = world.trace.symptom(self.name)
            world.observer.cue(world.injector.symptom, host.name, epoch=epoch)
            if world.scheduler.now_s > self._noticed_s:
                self._noticed_s = world.scheduler.now_s
                world.observer.add(seen.Noticed, host.name, self.rank, epoch)
        host.print([text], self, epoch, position)
