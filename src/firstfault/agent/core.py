"""The agent's core: inputs and a time in, effects out.

It composes the parts of this package. `triage` reads lines, `reporter` takes snapshots,
`recorder` turns both into batches, `crew` carries out the orders, and `pulse` sends
heartbeats. The core itself notices its own pauses, and records the faults behind exits.
"""

from collections.abc import Callable, Collection, Iterable, Sequence

from msgspec.structs import replace

from firstfault.agent.contract import (
    Announce,
    Board,
    Datagram,
    Effect,
    Memory,
    Ping,
    Pong,
    Remember,
    Settings,
    Started,
    StartRank,
)
from firstfault.agent.crew import Crew
from firstfault.agent.pace import Pace
from firstfault.agent.ports import Ports
from firstfault.agent.probes import Prober
from firstfault.agent.process import Process
from firstfault.agent.pulse import Pulse
from firstfault.agent.recorder import Recorder
from firstfault.agent.reporter import Reporter
from firstfault.agent.stillness import Pauses
from firstfault.agent.triage import Triage
from firstfault.effects import Now
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Event, Fault, Lane
from firstfault.evidence.positions import Outage
from firstfault.job.spec import Job, Timing
from firstfault.logs.classify import Reading, classify
from firstfault.wire.messages import Ack, Ask, Orders

UNKNOWN_SLOT = -1  # a fatal record came before any orders, so no release so far can be of it


class Agent:
    def __init__(
        self,
        settings: Settings,
        incarnation: int,
        board: Board,
        now: Now,
        *,
        memory: Memory | None = None,
        alive: Collection[tuple[int, int]] = (),
        spooled: Iterable[Batch] = (),
        classify: Callable[[str], Reading] = classify,
    ) -> None:
        """After a restart, `alive` lists the (rank, generation) of processes that still run."""
        memory = memory or Memory()
        self._settings = settings
        self._out: list[Effect] = []
        self._pauses = Pauses()
        self._crew = Crew(settings.host, board)
        self._ports = Ports(memory.ports_down_at_s, now.mono_s)
        self._prober = Prober(self._pauses, self._out)
        self._recorder = Recorder(settings, incarnation, self._prober.relayed, self._out)
        self._reporter = Reporter(
            self._crew,
            self._recorder,
            self._prober,
            self._ports,
            self._pauses,
            Pace(settings.host),
            now.mono_s,
        )
        self._triage = Triage(settings.host, classify, self._recorder, self._reporter, self._ports)
        self._orders: Orders | None = None
        self._view = memory.view
        self._fatal_slot = memory.fatal_slot
        self._triage.fatal = memory.fatal_slot is not None
        # None: the check has not run since the host last had ranks.
        self._passed_check: bool | None = None if settings.checks_health else True
        self._pulse = Pulse(settings, self._crew, self._recorder, now.mono_s)
        self._pulse.ledger = memory.ledger
        self.wake_at = now.mono_s
        self._set_job(memory.job)
        self._recorder.slot = memory.slot
        self._recorder.inherit(spooled, now)
        self._out.extend(self._crew.adopt(memory, alive, now.mono_s))
        if memory.job:
            self._reporter.learn(memory.view, now.mono_s)

    @property
    def idle(self) -> bool:
        """No rank process is left on this host."""
        return all(p.ended or p.missing for p in self._crew.processes.values())

    @property
    def ledger(self) -> int:
        """Whose orders it follows. Another ledger's need a new core, made from `legacy`."""
        return self._pulse.ledger

    def legacy(self, ledger: int) -> Memory:
        """All that holds under another ledger: the ports, and ranks that have yet to be stopped."""
        held = self._crew.processes.values()
        running = (process for process in held if not process.ended and not process.missing)
        return Memory(
            job=self._job,
            started=tuple(Started(p.rank, p.generation, stopping=True) for p in running),
            ports_down_at_s=dict(self._ports.down_at_s),
            ledger=ledger,
        )

    def tick(self, now: Now) -> list[Effect]:
        self._enter(now)
        return self._leave(now)

    def on_progress(self, now: Now) -> list[Effect]:
        """A rank's state has changed, which should not wait for the next heartbeat."""
        self._enter(now)
        return self._leave(now, look=True)

    def on_message(self, coordinator: str, message: Orders | Ask | Ack, now: Now) -> list[Effect]:
        self._enter(now)
        if isinstance(message, Ack):
            self._recorder.on_ack(coordinator, message, now)
        elif isinstance(message, Ask):
            for host in (*message.relay, *message.probe):
                if host != self._settings.host:
                    self._prober.ask(host, host in message.relay, now.mono_s)
            if message.report or message.watch:
                self._reporter.watch(now.mono_s)
            if message.report:
                self._reporter.want_if_moved(now.mono_s)
            if message.refresh:
                self._reporter.refresh(now.mono_s)
        else:
            return self._leave(now, look=self._on_orders(message, now))
        return self._leave(now)

    def on_connected(self, coordinator: str, lane: Lane, now: Now) -> list[Effect]:
        self._enter(now)
        self._recorder.on_connected(coordinator, lane)
        if lane == "urgent":
            self._pulse.due_at_s = now.mono_s
        return self._leave(now)

    def on_datagram(self, host: str, message: Ping | Pong, now: Now) -> list[Effect]:
        self._enter(now)
        if isinstance(message, Ping):
            events = self._testimony(now) if message.relay else ()
            self._out.append(Datagram(host, Pong(self._recorder.clock.stamp(now.wall_ns), events)))
            return self._leave(now)
        self._recorder.clock.observe(message.hlc)
        if self._prober.on_pong(host, message, now.mono_s):
            self._reporter.want("probe")
        return self._leave(now)

    def on_refused(self, host: str, now: Now) -> list[Effect]:
        """A ping reached the host, and no agent was listening."""
        self._enter(now)
        if self._prober.on_response(host, "refused", now.mono_s):
            self._reporter.want("probe")
        return self._leave(now)

    def on_lines(
        self,
        lines: Sequence[str],
        now: Now,
        source: tuple[int, int] | None = None,
        epoch: int | None = None,
    ) -> list[Effect]:
        """`source` is a (rank, generation), or None for the host's own logs."""
        self._enter(now)
        process = self._crew.processes.get(source) if source else None
        untroubled = False
        if process and not process.ended:
            # Not stored: the look that finds a move must be the one that reports it.
            published = self._crew.peek(process)
            epoch = published.epoch if epoch is None else epoch
            untroubled = not published.noticed
            if published.view > self._reporter.view:
                self._reporter.look(now.mono_s)
        if epoch is None:
            fallback = source[1] if source else self._recorder.epoch
            epoch = process.progress.epoch if process else fallback
        live = process if process and not process.stopping else None
        rank = source[0] if source else -1
        self._triage.read(lines, rank, live, epoch, now, untroubled=untroubled)
        broke = self._triage.fatal and self._fatal_slot is None
        if broke:
            self._fatal_slot = self._orders.slot if self._orders else UNKNOWN_SLOT
            self._remember(sync=False)  # a sync would hold up the fault's own batch
        return self._leave(now, look=broke or self._ports.changed)

    def on_exit(self, rank: int, generation: int, code: int | None, now: Now) -> list[Effect]:
        """`code` is negative for a signal, and None if unknown. Pass on the last lines first."""
        self._enter(now)
        process = self._crew.processes.get((rank, generation))
        if process and not process.ended:
            if process.stopping:
                self._crew.forget(process)
            else:
                self._judge(process, code, now)
            self._obey(now)
            if self._settings.checks_health and self.idle:
                self._passed_check = None
        return self._leave(now, look=True)

    def on_health(self, passed: bool, now: Now) -> list[Effect]:
        self._enter(now)
        self._passed_check = passed
        return self._leave(now, look=True)

    def flush(self, now: Now) -> list[Effect]:
        """Seals every open batch, as before the agent exits."""
        self._enter(now)
        self._recorder.flush(now.mono_s)
        return self._leave(now)

    def _enter(self, now: Now) -> None:
        late_s = now.mono_s - self.wake_at
        if late_s > self._pulse.period_s:
            self._pauses.add(self.wake_at, now.mono_s)
            self._reporter.ended(Outage("paused", late_s), now.mono_s)

    def _leave(self, now: Now, look: bool = False) -> list[Effect]:
        now_s, reporter = now.mono_s, self._reporter
        if self._prober.wake_at <= now_s and self._prober.tick(now_s):
            reporter.want("probe")
        look = look or self._pulse.due_at_s <= now_s or reporter.look_at <= now_s
        if look:
            reporter.look(now_s)
        reporter.send_if_due(now)
        self._recorder.tick(now_s)
        if self._crew.changed or self._ports.changed:
            self._remember(sync=False)
        if look:
            sound = self._fatal_slot is None and not self._ports.down_at_s
            healthy = sound and (self._passed_check or not self.idle)
            failed_check = self._passed_check is False and self.idle
            self._pulse.broken = self._fatal_slot is not None or failed_check
            self._out += self._pulse.beat(self._orders, healthy, self._triage.errors, now_s)
        self.wake_at = min(
            self._pulse.due_at_s,
            reporter.look_at,
            reporter.report_at,
            self._prober.wake_at,
            self._recorder.wake_at,
        )
        effects = self._out.copy()
        self._out.clear()
        return effects

    def _set_job(self, job: Job | None) -> None:
        timing = job.timing if job else Timing()
        self._job, self._pulse.period_s = job, timing.heartbeat_s
        self._reporter.set_timing(timing)
        self._reporter.pace.set_job(job)
        self._triage.hosts = job.hosts if job else ()

    def _on_orders(self, orders: Orders, now: Now) -> bool:
        """Whether they were news."""
        self._recorder.clock.observe(orders.hlc)
        held = self._orders
        if orders.slot < self._recorder.slot or (held and orders.slot == held.slot):
            return False
        if not held or held.begun != orders.begun:
            if orders.job is None:
                return False  # the next heartbeat tells the sender that the job is needed
            self._set_job(orders.job.unpack())
        self._pulse.ledger = orders.ledger
        self._orders, self._view, self._recorder.slot = orders, orders.view, orders.slot
        if self._job and (not held or held.view != orders.view or held.begun != orders.begun):
            self._out.append(Announce(self._job, orders.view))
        self._reporter.learn(orders.view, now.mono_s)
        if self._fatal_slot == UNKNOWN_SLOT:
            self._fatal_slot = orders.slot
            self._remember(sync=False)
        released = orders.released.get(self._settings.host, 0)
        if self._fatal_slot is not None and released > self._fatal_slot:
            self._fatal_slot, self._triage.fatal, self._triage.fatal_epoch = None, False, None
            self._remember(sync=False)
        self._obey(now)
        return True

    def _obey(self, now: Now) -> None:
        if not self._job or not self._orders:
            return
        may_start = self._job.code in ("", self._settings.code)
        effects, lost = self._crew.obey(self._job, self._orders, may_start, now.mono_s)
        if lost:
            ranks = tuple(process.rank for process in lost)
            text = f"ranks {', '.join(map(str, ranks))} are gone, and no exit was seen"
            snapshot = self._reporter.snapshot(now)
            self._recorder.urgent(
                "software", "lost", text, now, fault=Fault("lost", ranks), snapshot=snapshot
            )
        if effects:
            # A start is synced first, or a reboot could start this generation a second time.
            self._remember(sync=any(isinstance(effect, StartRank) for effect in effects))
        self._out.extend(effects)

    def _judge(self, process: Process, code: int | None, now: Now) -> None:
        self._reporter.look(now.mono_s)
        elastic = bool(self._job and self._job.elastic)
        kill = self._triage.recent_kill(now.mono_s)
        ending = process.judge(code, kill, elastic, self._settings.host)
        process.ended, self._crew.changed = ending.state, True
        # A dead device takes its rank with it. That is one fault, and it is on record.
        if ending.cause and self._triage.fatal_epoch != self._recorder.epoch:
            fault = Fault(ending.cause, (process.rank,), ending.signature)
            snapshot = self._reporter.snapshot(now)
            self._recorder.urgent(
                "hardware" if ending.cause == "device" else "software", ending.kind, ending.text,
                now, rank=process.rank, fault=fault, snapshot=snapshot,
            )  # fmt: skip
            if ending.cause == "device":
                self._triage.fatal, self._triage.fatal_epoch = True, self._recorder.epoch
                self._fatal_slot = self._recorder.slot

    def _testimony(self, now: Now) -> tuple[Event, ...]:
        """For a host that asks on behalf of coordinators that cannot hear this one."""
        self._reporter.want_for_relay(now.mono_s)
        self._reporter.send_if_due(now)
        faults, latest = self._recorder.faults, self._recorder.latest
        events = (*faults, latest) if latest and not latest.fault else faults
        return tuple(replace(event, relayed=()) for event in events)

    def _remember(self, sync: bool) -> None:
        self._crew.changed = self._ports.changed = False
        memory = Memory(
            slot=self._recorder.slot,
            job=self._job,
            view=self._view,
            started=self._crew.started(),
            fatal_slot=self._fatal_slot,
            ports_down_at_s=dict(self._ports.down_at_s),
            ledger=self.ledger,
        )
        self._out.append(Remember(memory, sync))
