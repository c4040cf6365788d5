"""A host: its kernel, its agent, its ranks and what it keeps on disk."""

from __future__ import annotations

from collections import deque
from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from firstfault.agent.core.contract import Memory, Ping, Pong
from firstfault.evidence.batch import Batch
from firstfault.job.view import View
from firstfault.rank.progress import Progress
from firstfault.sim import faults, lines
from firstfault.sim import history as seen
from firstfault.sim.physical.physics import EVERY_GPU, Act
from firstfault.sim.physical.storm import Noise
from firstfault.sim.rank.messages import Message
from firstfault.sim.virtual.agent import AgentHost, AgentProcess, StandInProcess
from firstfault.sim.virtual.ground import Ground
from firstfault.sim.virtual.network import ManagedProcess
from firstfault.sim.virtual.rank import RankHost, RankProcess
from firstfault.sim.virtual.scheduler import Process

BOOT_S = 0.2  # agents start at different times within this
CONNECT_S = 0.5  # a sender keeps trying this long to reach a rank that is not up yet
MAX_EARLY_MESSAGES = 4096  # that wait on one host for such ranks
STAND_IN_S = 1.0  # for an interpreter to start
NOISE_TICK_S = 0.05  # noise is printed in lumps at most this often
# Linux limits the ICMP errors that it sends to each peer: `icmp_ratelimit` and XRLIM_BURST_FACTOR.
REFUSAL_EVERY_S, REFUSAL_BURST = 1.0, 6


class _Printed(NamedTuple):
    text: list[str]
    by: RankProcess | None
    epoch: int | None
    symptom: int | None


class Kernel(Process):
    """One boot of a host. Its timer prints the host's noise."""

    def __init__(self, host: Host) -> None:
        super().__init__(host, f"{host.name}'s kernel")
        self._host = host
        self._refused_until_s: dict[str, float] = {}  # by sender: when its credit is whole again

    def may_refuse(self, sender: str) -> bool:
        now_s = self._host.scheduler.now_s
        until_s = max(now_s, self._refused_until_s.get(sender, now_s)) + REFUSAL_EVERY_S
        if allowed := until_s <= now_s + REFUSAL_BURST * REFUSAL_EVERY_S:
            self._refused_until_s[sender] = until_s
        return allowed

    def tick(self) -> None:
        host, now_s = self._host, self._host.scheduler.now_s
        for printed in host.noise.due(now_s, next(iter(host.ranks), 0)):
            host.world.observer.add(seen.Offered, len(printed.lines))
            host.print(printed.lines, None, printed.epoch)
        self.arm(max(host.noise.wake_at, now_s + NOISE_TICK_S) - host.booted_s)


class Host(AgentHost, RankHost):
    def __init__(self, world: Ground, name: str, storm_share: int) -> None:
        self.rng = world.random(name)
        super().__init__(world.scheduler, name, self.rng.uniform(100, 10_000))
        self.world = world
        self.wall_offset_ns = world.physics.wall_offset_ns(name)
        self.noise = Noise(world.scenario, name, storm_share, world.scheduler.now_s)
        self.kernel = Kernel(self)
        self.agent: AgentProcess | None = None
        self._stand_in: StandInProcess | None = None
        self._stand_in_at_s = inf
        self.ranks: dict[int, RankProcess] = {}  # that are alive
        self.started: dict[tuple[int, int], RankProcess] = {}  # by the agent, since the boot
        self._codes: dict[tuple[int, int], int] = {}  # of those, as their waiters record them
        self.latest: dict[int, RankProcess] = {}  # the last that it started as each rank
        self.first_ranks: list[RankProcess] = []  # of its first epoch
        self.view = View()  # the latest that the agent announced
        self.memory: Memory | None = None
        self.synced_memory: Memory | None = None
        self.spool: dict[tuple[int, str, int], Batch] = {}
        self._settings: list[tuple[int, int, View]] = []  # of the ranks that ran at a power loss
        self._unread: list[_Printed] = []  # log lines that wait for an agent
        self._early: deque[tuple[float, int, Message, str, int]] = deque(maxlen=MAX_EARLY_MESSAGES)
        self._frozen_s = self._thawed_s = -inf
        self._nudged: AgentProcess | None = None

    @property
    def listener(self) -> ManagedProcess | None:
        return self.agent

    @property
    def _reader(self) -> AgentProcess | None:
        """Whichever reads the ranks' boards and logs, and answers probes."""
        return self.agent or (self._stand_in if self._stand_in and self._stand_in.alive else None)

    def start_agent(self) -> None:
        if self.agent is None:
            self.kill_agent()
            self.agent = AgentProcess(self, self._traces())
            unread, self._unread = self._unread, []
            self._catch_up(self.agent, unread)
            self.kernel.soon(self.kernel.tick)

    def _start_stand_in(self, at_s: float) -> None:
        """It reads the end of each rank's log, and the kernel's from now on."""
        if at_s == self._stand_in_at_s and self.ranks:
            self._stand_in = StandInProcess(self, self._traces())
            self._catch_up(self._stand_in, [printed for printed in self._unread if printed.by])

    def _traces(self) -> list[tuple[int, int]]:
        """The remembered ranks that have left a trace since the boot."""
        remembered = self.memory.started if self.memory else ()
        keys = ((started.rank, started.generation) for started in remembered)
        return [key for key in keys if key in self.started]

    def _catch_up(self, reader: AgentProcess, unread: list[_Printed]) -> None:
        traces = self._traces()
        for printed in unread:
            self._read(reader, printed)
        for key in traces:
            if not self.started[key].alive:
                self._reap(*key)
        reader.soon(reader.tick)

    def reconnect(self, coordinators: Sequence[str]) -> None:
        if self.agent:
            self.agent.after(self.rng.uniform(0, BOOT_S), self.agent.connected, coordinators)

    def kill_agent(self, stand_in: bool = False) -> None:
        if self.agent and stand_in:
            self._stand_in_at_s = self.scheduler.now_s + STAND_IN_S
            self.kernel.after(STAND_IN_S, self._start_stand_in, self._stand_in_at_s)
        elif not stand_in:
            self._stand_in_at_s = inf
            if self._stand_in:
                self._stand_in.alive, self._stand_in = False, None
        if self.agent:
            self.agent.alive, self.agent = False, None

    def power_off(self) -> None:
        self._settings = [(p.rank, p.generation, p.core.latest) for p in self.ranks.values()]
        for process in list(self.ranks.values()):
            process.alive = False
            self._bury(process)
        self.kill_agent()
        self.kernel.alive = False
        self.memory = self.synced_memory and replace(self.synced_memory, ports_down_at_s={})
        self.backlog = None
        for volatile in (self.spool, self._unread, self._early):
            volatile.clear()
        self.world.network.forget(self.name)

    def power_on(self) -> None:
        """Its init system starts the ranks that it last ran, and the agent knows none of them."""
        self.booted_s = self.scheduler.now_s
        self.kernel = Kernel(self)
        self.started.clear()
        self._codes.clear()
        while self.noise.due(self.scheduler.now_s):
            pass  # what it would have printed while it was off
        self.start_agent()
        for settings in self._settings:
            self._spawn(*settings)

    @property
    def is_behind(self) -> bool:
        """Whether it is frozen, or has yet to go through what came while it was."""
        return self.backlog is not None or self._thawed_s == self.scheduler.now_s

    def freeze(self) -> None:
        self._frozen_s = self.scheduler.now_s
        super().freeze()

    def thaw(self) -> None:
        if self.backlog is not None:
            super().thaw()
            paused_s, self._thawed_s = self.scheduler.now_s - self._frozen_s, self.scheduler.now_s
            for process in list(self.ranks.values()):
                process.carry_out(process.core.resumed(paused_s, self.now()))

    def suffer(self, act: Act, next_step: int) -> None:
        struck = [p for p in self.ranks.values() if act.gpu in (p.gpu, EVERY_GPU)]
        if act.do == "kernel_log":
            self.print([lines.render(act.what, self.name, self.now().mono_s, act.gpu, 4000)])
        else:
            for process in struck:
                process.suffer(act, next_step)

    def struck_by(self, fault: faults.Fault) -> list[RankProcess]:
        gpu = fault.gpu if isinstance(fault, faults.RankFault) else None
        return [process for process in self.ranks.values() if gpu in (None, process.gpu)]

    def hold(self) -> None:
        """Makes a rank stop at the phase that the first armed fault waits for."""
        for fault in self.world.pending.armed_on(self.name):
            if fault.step_phase:
                for process in self.struck_by(fault)[:1]:
                    process.carry_out(process.core.hold(fault.step_phase, self.now()))
                return

    def set_pace(self, factor: float) -> None:
        for process in list(self.ranks.values()):
            process.carry_out(process.core.slow(factor, self.now()))

    def announce(self, view: View) -> None:
        self.view = view
        for process in self.started.values():
            process.soon(process.learn, view, self.world.trace.position())

    def start_rank(self, rank: int, generation: int) -> None:
        self.world.observer.add(seen.Started, self.name, (rank,), generation)
        self.world.observer.cue(self.world.injector.launched)
        process = self.started[rank, generation] = self._spawn(rank, generation, self.view)
        self.latest[rank] = process
        if not self.first_ranks or self.first_ranks[0].generation == generation:
            self.first_ranks.append(process)

    def stop_rank(self, rank: int, generation: int) -> None:
        process = self.started.get((rank, generation))
        if process and process.alive:
            process.kill()
        else:
            self.kernel.soon(self._reap, rank, generation)

    def progress(self, rank: int, generation: int) -> Progress | None:
        process = self.started.get((rank, generation))
        if process is None:
            return None
        return replace(process.core.progress(), gpu=lines.gpu_address(process.gpu))

    def deliver(self, to: list[tuple[str, int]], message: Message, sender: str, sent: int) -> None:
        now = self.now()
        for _, rank in to:
            if process := self.ranks.get(rank):
                if sent:
                    self.world.trace.message(sender, sent, process.name)
                process.receive(message, now)
            elif self.kernel.alive:
                self._early.append((self.scheduler.now_s, rank, message, sender, sent))

    def on_datagram(self, source: str, message: Ping | Pong | None, sent: int) -> None:
        if agent := self._reader:
            if message is None:
                agent.carry_out(agent.core.on_refused(source, self.now()))
            else:
                self.world.trace.message(source, sent, self.name)
                agent.carry_out(agent.core.on_datagram(source, message, self.now()))
        elif isinstance(message, Ping) and self.kernel.may_refuse(source):
            self.world.network.probe(self.name, source, None)

    def print(
        self,
        text: list[str],
        by: RankProcess | None = None,
        epoch: int | None = None,
        symptom: int | None = None,
    ) -> None:
        """`symptom` is the position in the trace of a line that is one."""
        if by and self.started.get((by.rank, by.generation)) is not by:
            return  # no agent follows a stray's log
        printed = _Printed(text, by, epoch, symptom)
        if self.agent is None:
            self._unread.append(printed)
        if reader := self._reader:
            self._read(reader, printed)

    def _read(self, reader: AgentProcess, printed: _Printed) -> None:
        (text, by, epoch, symptom), now, trace = printed, self.now(), self.world.trace
        if by and symptom is not None:
            trace.symptoms.setdefault((self.name, now.wall_ns, text[0]), []).append(
                (by.name, symptom)
            )
            trace.message(by.name, symptom + 1, self.name)
        source = (by.rank, by.generation) if by else None
        reader.carry_out(reader.core.on_lines(text, now, source, epoch))

    def nudge_agent(self) -> None:
        """A rank has news for the agent. One look serves all that have it at this instant."""
        if self.agent and self._nudged is not self.agent:
            self._nudged = self.agent
            self.agent.soon(self._look, self.agent)

    def exited(self, process: RankProcess, code: int) -> None:
        if self._bury(process):
            self._codes[process.rank, process.generation] = code
            if reader := self._reader:
                reader.soon(self._reap, process.rank, process.generation)

    def _look(self, agent: AgentProcess) -> None:
        self._nudged = None
        agent.look()

    def _reap(self, rank: int, generation: int) -> None:
        if agent := self._reader:
            code = self._codes.get((rank, generation))
            agent.carry_out(agent.core.on_exit(rank, generation, code, self.now()))

    def _bury(self, process: RankProcess) -> bool:
        """Whether it was one that the agent started."""
        del self.ranks[process.rank]
        known = self.started.get((process.rank, process.generation)) is process
        if known:
            self.world.observer.add(seen.Exited, self.name, (process.rank,), process.generation)
        return known

    def _spawn(self, rank: int, generation: int, view: View) -> RankProcess:
        if rank in self.ranks:
            self.ranks[rank].kill()
        process = self.ranks[rank] = RankProcess(self, rank, generation, view)
        process.soon(self._boot, process)
        return process

    def _boot(self, process: RankProcess) -> None:
        process.boot()
        self.hold()
        since_s, to = self.scheduler.now_s - CONNECT_S, [(self.name, process.rank)]
        for at_s, rank, message, sender, sent in list(self._early):
            if rank == process.rank and at_s >= since_s:
                self.deliver(to, message, sender, sent)
