"""Carries out the injector's changes, and the physical model's acts, in virtual time."""

from firstfault.rank import checkpoints
from firstfault.sim import faults
from firstfault.sim import history as seen
from firstfault.sim.physical import stale
from firstfault.sim.physical.injector import Arrival, Change
from firstfault.sim.physical.physics import Act
from firstfault.sim.rank import effects, zombie
from firstfault.sim.virtual.host import Host
from firstfault.sim.virtual.operator import VirtualOperator
from firstfault.sim.virtual.world import VirtualWorld


class Nature:
    def __init__(self, world: VirtualWorld) -> None:
        self._world, self._operator = world, VirtualOperator(world)
        world.timer.on_tick = self.tick

    def tick(self) -> None:
        for change in self._world.injector.due(self._world.scheduler.now_s):
            if isinstance(change, Arrival):
                self._world.add_hosts(change.hosts)
                self._world.observer.disturbed_s = self._world.scheduler.now_s
            else:
                self._apply(change)
        self._world.timer.arm(self._world.injector.wake_at)

    def _apply(self, change: Change) -> None:
        world, fault = self._world, self._world.scenario.fault(change.fault)
        hosts = [world.hosts[name] for name in change.targets if name in world.hosts]
        world.observer.disturbed_s = world.scheduler.now_s
        if change.stage == "arm":
            world.pending.armed[change.fault] = change
            for host in hosts:
                host.kernel.soon(host.hold)
            return
        if change.stage == "begin":
            world.observer.add(seen.Fired, change.fault, change.targets)
            world.trace.fault(change.fault, {h.name: self._processes(fault, h) for h in hosts})
        elif change.stage == "end":
            world.observer.add(seen.Lifted, change.fault)
            if hosts:
                world.trace.lifts.setdefault(world.state.slot, []).append(world.truth())
        for host in world.hosts.values() if change.stage == "storm" else hosts:
            host.noise.apply(change, world.scheduler.now_s)
            host.kernel.soon(host.kernel.tick)
        next_step = world.observer.next_step()
        for act in world.physics.apply(change):
            if isinstance(fault, faults.CommonCause | faults.BadBatch):
                world.pending.job_wide.setdefault(fault.id, (act, change.epoch, next_step))
            if act.after_s:
                world.last_act_s = max(world.last_act_s, world.scheduler.now_s + act.after_s)
                world.timer.after(act.after_s, self._act, act, next_step)
            else:
                self._act(act, next_step)
        self._conditions_changed(change, fault, hosts)
        self._operator.hear(change)

    def _processes(self, fault: faults.Fault, host: Host) -> tuple[str, ...]:
        ranks = tuple(process.name for process in host.struck_by(fault))
        return ranks if isinstance(fault, faults.RankFault) else (host.name, *ranks)

    def _conditions_changed(self, change: Change, fault: faults.Fault, hosts: list[Host]) -> None:
        world = self._world
        for name in change.targets:
            world.machine(name).wall_offset_ns = world.physics.wall_offset_ns(name)
        if isinstance(fault, faults.Straggler):
            for host in hosts:
                host.kernel.soon(host.set_pace, world.physics.slowdown(host.name))
        if change.stage == "end":
            world.network.release()
            if isinstance(fault, faults.MgmtPartition | faults.SwitchDown):
                world.network.reconnect(change.targets, world.scenario.coordinators)

    def _act(self, act: Act, next_step: int) -> None:
        world = self._world
        match act.do:
            case "freeze":
                world.machine(act.on).freeze()
            case "thaw":
                world.machine(act.on).thaw()
            case "kill_coordinator" if isinstance(act.fault, faults.CoordCrash):
                world.coordinators[act.on].kill(act.fault)
            case "start_coordinator":
                world.coordinators[act.on].start()
            case "power_off":
                world.hosts[act.on].power_off()
            case "power_on":
                world.hosts[act.on].power_on()
            case "kill_agent" if isinstance(act.fault, faults.ReporterCrash):
                world.hosts[act.on].kill_agent(act.fault.stand_in)
            case "start_agent":
                world.hosts[act.on].kernel.soon(world.hosts[act.on].start_agent)
            case "rejoin" if isinstance(act.fault, faults.StaleRejoin):
                self._rejoin(world.hosts[act.on], act.fault)
            case _:
                host = world.hosts[act.on]
                if host.kernel.alive and not host.is_behind:
                    host.suffer(act, next_step)
                else:
                    host.kernel.soon(host.suffer, act, next_step)

    def _rejoin(self, host: Host, fault: faults.StaleRejoin) -> None:
        """Only replaced ranks are zombies. They know the job's view and step: the worst case."""
        world, view, step = self._world, self._world.state.view, self._world.observer.step
        zombies = [
            old
            for old in host.first_ranks
            if old.generation < view.generation(world.topology.replica(old.rank))
        ]
        if not zombies:
            return
        for action in fault.actions:
            world.observer.add(seen.StaleAct, host.name, action)
        for old in zombies:
            for act in zombie.acts(
                world.job, old.core.sender, host.name, view, step, fault.actions
            ):
                if isinstance(act, effects.Post):
                    world.network.post(host.name, old.name, act.to, act.message)
                elif isinstance(act, checkpoints.Save):
                    # A store that nobody has told yet cannot fence. No vote completes that save.
                    told = world.stored_view.generation(act.replica) > old.generation
                    accepted = not world.store(act).error and told
                    world.observer.add(seen.StaleAct, host.name, "commit_step", accepted)
        life = stale.Life(host.name, [old.rank for old in zombies], zombies[0].generation)
        incarnation = host.rng.getrandbits(62)
        for message in stale.reports(world.job, life, fault.actions, incarnation, host.now()):
            world.network.report(host.name, world.scenario.coordinators, message)
