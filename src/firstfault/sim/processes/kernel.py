"""Plays the kernel of each simulated host on this machine: processes, signals and its log.

A power loss must send no reset. So it stops a host's processes, and kills them only when the
power returns; their unsent events and shared memory are wiped then.
"""

import asyncio
import itertools
import shutil
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.run_folder import Assignment, read_view
from firstfault.sim import history as seen
from firstfault.sim import lines
from firstfault.sim.physical.injector import Change
from firstfault.sim.physical.physics import CUTS, EVERY_GPU, Act
from firstfault.sim.physical.stale import Life
from firstfault.sim.processes import control
from firstfault.sim.processes.nursery import Nursery
from firstfault.sim.processes.pipe import PackPipe
from firstfault.sim.processes.recorder import Recorder
from firstfault.sim.processes.setting import Setting

AGENTS, RANKS = "agents", "ranks"  # the fork server's roles for packs
_SIGNALS = {"stop": signal.SIGSTOP, "continue": signal.SIGCONT, "kill": signal.SIGKILL}
_FIRST_PID = 4000


@dataclass(eq=False)
class _Tenant:
    number: int
    host: "_Host"
    pipe: PackPipe
    assignment: Assignment | None  # None for an agent, and for a host's zombies
    stale: bool = False
    written_off: bool = False  # it was killed or lost power, so its exit is no news


@dataclass
class _Host:
    name: str
    began_s: float
    unread_s: float
    agent: _Tenant | None = None
    ranks: dict[int, _Tenant] = field(default_factory=dict)  # by number
    first_assignments: list[Assignment] = field(default_factory=list)  # of its first epoch
    settings: list[tuple[Assignment, View]] = field(
        default_factory=list
    )  # of what ran at a power loss
    powered: bool = True
    frozen: bool = False
    agent_allowed: bool = True
    reboot: bool = False  # the power is back, and the old processes are still being killed

    def tenants(self) -> list[_Tenant]:
        return [*([self.agent] if self.agent else []), *self.ranks.values()]


class Kernel:
    def __init__(
        self,
        setting: Setting,
        nursery: Nursery,
        recorder: Recorder,
        on_message: Callable[[PackPipe, control.Report | control.Cue | control.Done], None],
    ) -> None:
        self.numbers = itertools.count(_FIRST_PID)
        self._setting, self._layout, self._nursery = setting, setting.layout, nursery
        self._recorder, self._on_message = recorder, on_message
        self._hosts: dict[str, _Host] = {}
        self._tenants: dict[int, _Tenant] = {}
        # If the run is packed: by their first host, and whether they hold agents or ranks.
        self._packs: dict[tuple[str, bool], PackPipe] = {}
        self._told: list[control.Turn | control.Phase] = []  # what a new process must catch up on

    def boot(self, name: str) -> None:
        self._setting.paths(name).create()
        self._setting.kernel_log(name).touch()
        now_s = time.monotonic()
        self._hosts[name] = host = _Host(name, now_s, now_s)
        self._start_agent(host)

    def tell(self, news: control.Turn | control.Phase) -> None:
        """Tells every process that it concerns, a fault's own targets first."""
        self._told.append(news)
        tenants = list(self._tenants.values())
        if isinstance(news, control.Turn):
            hit = (self._hosts[name] for name in news.change.targets if name in self._hosts)
            if not self._concerns_every_rank(news.change):
                tenants = [tenant for tenant in tenants if tenant.assignment is None]
            tenants = [*(each for host in hit for each in host.tenants()), *tenants]
        for pipe in dict.fromkeys([*(tenant.pipe for tenant in tenants), *self._packs.values()]):
            pipe.send(news)

    def _concerns_every_rank(self, change: Change) -> bool:
        """To wake them all takes as much of a machine as a new view does, and at the same time."""
        fault = self._setting.scenario.fault(change.fault)
        return change.stage != "storm" and isinstance(fault, CUTS)

    def awake_agents(self) -> set[PackPipe]:
        hosts = (host for host in self._hosts.values() if host.powered and not host.frozen)
        return {host.agent.pipe for host in hosts if host.agent}

    def act(self, act: Act, directive: control.Directive) -> None:
        next_step = directive.next_step
        if (host := self._hosts.get(act.on)) is None:
            return  # it is on another machine
        match act.do:
            case "kernel_log" if host.powered:
                self._log(host, act)
            case "rank_fault" | "rank_heal":
                for rank in host.ranks.values():
                    if rank.assignment and act.gpu in (rank.assignment.local_rank, EVERY_GPU):
                        rank.pipe.send(
                            control.Afflict(rank.number, act.fault.id, act.do, act.what, next_step)
                        )
            case "rejoin":
                self._haunt(host, act, directive)
            case "freeze" | "thaw":
                host.frozen = act.do == "freeze"
                for tenant in host.tenants() if host.powered else ():
                    self._signal(tenant, "stop" if host.frozen else "continue")
            case "kill_agent" | "start_agent":
                host.agent_allowed = act.do == "start_agent"
                if host.agent and host.powered and not host.agent_allowed:
                    host.unread_s, host.agent.written_off = time.monotonic(), True
                    self._signal(host.agent, "kill")
            case "power_off":
                self._power_off(host)
            case "power_on":
                host.reboot = True
                for tenant in host.tenants():
                    self._signal(tenant, "kill")
        self._bring_up(host)

    def _haunt(self, host: _Host, act: Act, directive: control.Directive) -> None:
        """Only ranks that a plan has replaced can be stale."""
        view, replica = directive.view, Topology(self._setting.job).replica
        assignments = [
            s for s in host.first_assignments if s.generation < view.generation(replica(s.rank))
        ]
        if assignments:
            life = Life(
                host.name,
                [assignment.rank for assignment in assignments],
                assignments[0].generation,
            )
            zombies, step = self._tenant(host, None), directive.step
            zombies.pipe.send(control.Haunt(zombies.number, act.fault.id, life, view, step))

    def _power_off(self, host: _Host) -> None:
        host.powered = host.reboot = False
        if assignments := [
            rank.assignment for rank in host.ranks.values() if rank.assignment and not rank.stale
        ]:
            view = read_view(self._setting.paths(host.name).run)
            host.settings = [(assignment, view) for assignment in assignments]
        for tenant in host.tenants():
            self._signal(tenant, "stop")
            self._record_exit(tenant)
            tenant.written_off = True

    def _bring_up(self, host: _Host) -> None:
        """Starts whatever should be running and is not."""
        if host.frozen:
            return
        if host.reboot and not host.tenants():
            paths = self._setting.paths(host.name)
            shutil.rmtree(paths.run, ignore_errors=True)
            (paths.state / "spool.log").unlink(missing_ok=True)
            host.powered, host.reboot, host.unread_s = True, False, time.monotonic()
            for assignment, view in host.settings:
                self._launch(host, assignment, view)
        if host.powered and host.agent_allowed and host.agent is None:
            self._start_agent(host)

    def _start_agent(self, host: _Host) -> None:
        host.agent = agent = self._tenant(host, None, is_agent=True)
        assignments = (rank.assignment for rank in host.ranks.values() if not rank.stale)
        alive = tuple(
            (assignment.rank, assignment.generation) for assignment in assignments if assignment
        )
        agent.pipe.send(control.Boot(agent.number, host.name, alive, host.began_s, host.unread_s))

    def _launch(self, host: _Host, assignment: Assignment, stale: View | None = None) -> None:
        rank = self._tenant(host, assignment)
        rank.stale, host.ranks[rank.number] = stale is not None, rank
        rank.pipe.send(control.Launch(rank.number, assignment, stale))
        if stale is None:
            if (
                not host.first_assignments
                or host.first_assignments[0].generation == assignment.generation
            ):
                host.first_assignments.append(assignment)
            now_s = time.monotonic()
            self._recorder.add(
                seen.Started(now_s, host.name, (assignment.rank,), assignment.generation)
            )
        if host.frozen:
            self._signal(rank, "stop")

    def _tenant(
        self, host: _Host, assignment: Assignment | None, is_agent: bool = False
    ) -> _Tenant:
        """Agents and ranks never share a pack: on a real host, a storm does not slow the ranks."""
        number, role = next(self.numbers), AGENTS if is_agent else RANKS
        if not self._layout.packs:
            pipe = self._spawn(number, role, partial(self._ended, number))
        elif (pack := (self._layout.first_in_pack[host.name], is_agent)) in self._packs:
            pipe = self._packs[pack]
        else:
            died = partial(self._trouble, f"the pack of {pack[0]}")
            pipe = self._packs[pack] = self._spawn(next(self.numbers), role, died)
        self._tenants[number] = _Tenant(number, host, pipe, assignment)
        return self._tenants[number]

    def _spawn(self, number: int, role: str, on_exit: Callable[[int], None]) -> PackPipe:
        """An exit is taken up only once all that the process said has been read."""
        loop = asyncio.get_running_loop()
        code: asyncio.Future[int] = loop.create_future()
        pipe: PackPipe = PackPipe(
            self._nursery.start(number, role, code.set_result),
            control.FromPack,
            lambda message: self._receive(pipe, message),
            lambda: code.add_done_callback(lambda _: on_exit(code.result())),
        )
        for news in self._told:
            pipe.send(news)
        return pipe

    def _receive(self, pipe: PackPipe, message: control.FromPack) -> None:
        match message:
            case control.Ended():
                self._ended(message.number, message.code)
            case control.Want():
                self._serve(self._hosts[message.assignment.host], message)
            case _:
                self._on_message(pipe, message)

    def _serve(self, host: _Host, want: control.Want) -> None:
        if not host.powered:
            return
        for rank in list(host.ranks.values()):
            # Starting a rank takes its GPU from any stale process that a reboot left there.
            in_the_way = (
                rank.stale
                and rank.assignment
                and rank.assignment.local_rank == want.assignment.local_rank
            )
            if in_the_way or (want.do == "stop" and rank.assignment == want.assignment):
                self._signal(rank, "kill")
        if want.do == "start":
            self._launch(host, want.assignment)

    def _signal(self, tenant: _Tenant, name: control.Signal) -> None:
        if self._layout.packs:
            tenant.pipe.send(control.SendSignal(tenant.number, name))
        else:
            self._nursery.signal(tenant.number, _SIGNALS[name])

    def _ended(self, number: int, code: int) -> None:
        tenant = self._tenants.pop(number)
        host, assignment = tenant.host, tenant.assignment
        if tenant is host.agent:
            host.agent = None
            if not tenant.written_off:
                host.agent_allowed = False
                self._trouble(f"the agent of {host.name}", code)
        elif assignment:
            del host.ranks[number]
            self._record_exit(tenant)
            if host.agent and not tenant.stale and not tenant.written_off:
                ended = control.RankEnded(
                    host.agent.number, assignment.rank, assignment.generation, code
                )
                host.agent.pipe.send(ended)
        self._bring_up(host)

    def _record_exit(self, tenant: _Tenant) -> None:
        if (assignment := tenant.assignment) and not tenant.stale and not tenant.written_off:
            now_s = time.monotonic()
            self._recorder.add(
                seen.Exited(now_s, assignment.host, (assignment.rank,), assignment.generation)
            )

    def _trouble(self, who: str, code: int) -> None:
        self._recorder.add(seen.Trouble(time.monotonic(), f"{who} exited with status {code}"))

    def _log(self, host: _Host, act: Act) -> None:
        on_gpu = (
            r.number
            for r in host.ranks.values()
            if r.assignment and r.assignment.local_rank == act.gpu
        )
        uptime_s = time.monotonic() - host.began_s
        line = lines.render(act.what, host.name, uptime_s, act.gpu, next(on_gpu, 0))
        with self._setting.kernel_log(host.name).open("a") as log:
            log.write(line + "\n")
