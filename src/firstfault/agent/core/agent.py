"""The agent's core: inputs and a time in, effects out.

It composes the parts of this package. `triage` reads lines, `hardware` weighs the host's records,
`reporter` takes snapshots, `recorder` turns lines and snapshots into batches, `supervisor` carries
out the orders, and `pulse` sends heartbeats. The core itself notices its own pauses, and records
the faults behind exits.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from math import inf

from msgspec.structs import replace

from firstfault.agent.core.checkup import Checkup
from firstfault.agent.core.contract import (
    Announce,
    Board,
    Datagram,
    Effect,
    Inventory,
    LookInFolder,
    Memory,
    NoInventory,
    Ping,
    Pong,
    Remember,
    Settings,
    Started,
    StartRank,
)
from firstfault.agent.core.deaths import Death, Deaths
from firstfault.agent.core.exits import Ending, Exit, judge, judge_exception
from firstfault.agent.core.handshakes import Handshaker
from firstfault.agent.core.hardware import Hardware
from firstfault.agent.core.last_words import Said
from firstfault.agent.core.pace import Pace
from firstfault.agent.core.ports import Ports
from firstfault.agent.core.probes import Prober, Purpose
from firstfault.agent.core.process import Process
from firstfault.agent.core.pulse import Pulse
from firstfault.agent.core.recorder import Recorder
from firstfault.agent.core.reporter import Reporter
from firstfault.agent.core.stillness import Pauses
from firstfault.agent.core.supervisor import Supervisor
from firstfault.agent.core.tester import Tester
from firstfault.agent.core.triage import FIRST_SCRAPE_S, Triage
from firstfault.agent.core.vitals import Vitals
from firstfault.effects import Now
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Event, Fault, Lane
from firstfault.evidence.logs.classify import Reading, classify
from firstfault.evidence.positions import Outage
from firstfault.job.diagnosis import TestResult
from firstfault.job.spec import Job
from firstfault.job.view import Checkpoint, View
from firstfault.wire.members import Members
from firstfault.wire.messages import Ack, Ask, Orders

SYNC_AFTER_S = 0.25  # from a hardware record, until what it means must survive a power loss
EXIT_S = 4.0  # from an uncaught exception, for an ordinary exit to finish undisturbed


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
        inventory: Inventory | None = None,
    ) -> None:
        """After a restart, `alive` lists the (rank, generation) of processes that still run."""
        memory, inventory = memory or Memory(), inventory or NoInventory()
        self._settings, self._inventory = settings, inventory
        self._out: list[Effect] = []
        self._pauses = Pauses()
        self._supervisor = Supervisor(settings.host, board)
        self._ports = Ports(memory.ports_down_at_s, now.mono_s)
        self._hardware = Hardware(inventory, self._supervisor, memory)
        self._prober = Prober(self._pauses, self._out)
        self._handshaker = Handshaker(self._out)
        self._tester = Tester(self._out, incarnation, memory.failed_test)
        self.pace = Pace(settings.host)
        self._deaths = Deaths(self.pace)
        self._recorder = Recorder(
            settings, incarnation, self._prober.relayed, self.pace, self._out, memory.setting
        )
        self._reporter = Reporter(
            self._supervisor,
            self._recorder,
            self._prober,
            self._ports,
            self._pauses,
            self.pace,
            inventory,
            now.mono_s,
        )
        self._triage = Triage(
            settings.host, classify, self._recorder, self._reporter, self._ports, self._hardware,
        )  # fmt: skip
        if not memory.slot:
            self._triage.is_new_until_s = now.mono_s + FIRST_SCRAPE_S
        self._orders: Orders | None = None
        self._view = memory.view
        adopted = tuple((started.rank, started.generation) for started in memory.started)
        old = memory.from_first_release
        self._from_first_release = adopted if old is None else old
        self._checkup = Checkup(settings)
        self._has_run = -1  # the latest generation of which it has seen a rank run
        self._vitals = Vitals(self._supervisor, self._pauses)
        self._pulse = Pulse(
            settings, self._supervisor, self._recorder, self._vitals, self._prober,
            self._handshaker, self._ports, now.mono_s,
        )  # fmt: skip
        self._pulse.ledger, self._pulse.mark = memory.ledger, memory.mark
        self._pulse.checkpoint = memory.checkpoint
        self._pulse.checkpoint_folder = memory.checkpoint_folder
        self._said = self._last_words()  # as they were last remembered
        self._sync_at_s = inf
        self.wake_at = now.mono_s
        self._set_job(memory.job)
        self._recorder.slot = memory.slot
        self._recorder.inherit(spooled, memory.ledger, now)
        self._out.extend(self._supervisor.adopt(memory, alive, now.mono_s))
        if memory.job:
            self._reporter.learn(memory.view, now.mono_s)

    @property
    def idle(self) -> bool:
        """No rank process is left on this host."""
        return all(p.ended or p.missing for p in self._supervisor.processes.values())

    @property
    def _may_be_tested(self) -> bool:
        return self.idle and not self._supervisor.has_ranks_to_start

    @property
    def is_being_tested(self) -> bool:
        return self._tester.is_asked

    @property
    def ledger(self) -> int:
        """Whose orders it follows. Another ledger's need a new core, made from `legacy`."""
        return self._pulse.ledger

    @property
    def skipped(self) -> dict[str, int]:
        """The counts of skipped lines that no event gives yet."""
        return dict(self._recorder.skipped)

    def is_released_by(self, orders: Orders) -> bool:
        """If so, pass on the host's logs to their ends first: the release is of those lines too."""
        return orders.released.get(self._settings.host, 0) > self._recorder.slot

    def legacy(self, ledger: int) -> Memory:
        """All that holds under another ledger: the ports, and ranks that have yet to be stopped."""
        held = self._supervisor.processes.values()
        running = (process for process in held if not process.ended and not process.missing)
        return Memory(
            job=self._job,
            started=tuple(Started(p.rank, p.generation, stopping=True) for p in running),
            ports_down_at_s=self._ports.down_at_s,
            ledger=ledger,
        )

    def tick(self, now: Now) -> list[Effect]:
        self._enter(now)
        return self._leave(now)

    def on_progress(self, now: Now) -> list[Effect]:
        """A rank's state has changed, which should not wait for the next heartbeat."""
        self._enter(now)
        return self._leave(now, look=True)

    def on_message(
        self, coordinator: str, message: Orders | Ask | Ack | Members, now: Now
    ) -> list[Effect]:
        self._enter(now)
        if isinstance(message, Ack):
            self._recorder.on_ack(coordinator, message, now)
        elif isinstance(message, Members):
            self._recorder.set_members(message)
        elif isinstance(message, Ask):
            for host in (*message.relay, *message.probe):
                if host != self._settings.host:
                    self._prober.ask(host, now.mono_s, relay=host in message.relay)
            for host in message.check:
                self._prober.ask(host, now.mono_s, Purpose.CHECK)
            silent = self._prober.silent  # only their agents may be, and their kernels can tell
            for host in (
                *message.handshake,
                *filter(silent.__contains__, message.relay + message.probe),
            ):
                self._handshaker.ask(host, now.mono_s)
            for host in message.handshake:
                self._prober.note_missed(host, now.mono_s)
            if message.report or message.watch:
                self._reporter.watch(now.mono_s)
            if message.report:
                self._reporter.want_if_moved(now.mono_s)
            for path in message.look_up:
                self._reporter.lookups.ask(path, now.mono_s)
            if message.refresh:
                self._reporter.refresh(now.mono_s)
            if message.test:
                self._tester.ask(message.test, self._may_be_tested, now.mono_s)
            if message.look_in and self._job:
                self._out.append(LookInFolder(message.look_in, self._job, self._view))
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
            pong = Pong(self._recorder.clock.stamp(now.wall_ns), events, self._pulse.duties)
            self._out.append(Datagram(host, pong))
            return self._leave(now)
        self._recorder.clock.observe(message.hlc)
        if not self._prober.is_standing(host):
            self._pulse.overhear(host, message.duties, now.mono_s)
        if self._prober.on_pong(host, message, now.mono_s):
            self._reporter.want("probe")
        return self._leave(now)

    def on_refused(self, host: str, now: Now) -> list[Effect]:
        """A ping reached the host, and no agent was listening."""
        self._enter(now)
        if self._prober.on_response(host, "refused", now.mono_s):
            self._reporter.want("probe")
        return self._leave(now)

    def on_answer(self, host: str, now: Now) -> list[Effect]:
        """The host's kernel has answered a handshake."""
        self._enter(now)
        self._handshaker.on_answer(host, now.mono_s)
        if self._prober.on_kernel_answer(host, now.mono_s):
            self._reporter.want("probe")
        return self._leave(now)

    def on_unsent(self, host: str, now: Now) -> list[Effect]:
        """A ping or a handshake never left this host."""
        self._enter(now)
        self._handshaker.on_unsent(host)
        if self._prober.on_unsent(host):
            self._reporter.want("probe")
        return self._leave(now)

    def on_lines(
        self,
        lines: Sequence[str],
        now: Now,
        source: tuple[int, int] | None = None,
        epoch: int | None = None,
        *,
        monitor: bool = False,
    ) -> list[Effect]:
        """`source` is a (rank, generation), or None for the kernel's log or a `monitor`'s."""
        self._enter(now)
        if source is None:
            epoch = self._recorder.epoch if epoch is None else epoch
            self._triage.read_host(lines, epoch, now, self.idle, monitor)
            return self._leave(now, look=self._hardware.changed or self._ports.changed)
        process = self._supervisor.processes.get(source)
        untroubled = False
        if process and not process.ended:
            # Not stored: the look that finds a move must be the one that reports it.
            published = self._supervisor.peek(process)
            epoch = published.epoch if epoch is None else epoch
            untroubled = not published.noticed
            if published.view > self._reporter.view:
                self._reporter.look(now.mono_s)
        if epoch is None:
            epoch = process.progress.epoch if process else source[1]
        live = process if process and not process.stopping else None
        self._triage.read_rank(lines, source[0], live, epoch, now, untroubled)
        return self._leave(now)

    def on_skipped(self, what: str, count: int, now: Now) -> list[Effect]:
        """So many lines will never be recorded. `what` follows their number in an event."""
        self._enter(now)
        self._recorder.skip(what, count, now)
        return self._leave(now)

    def on_gap(self, what: str, count: int, now: Now) -> list[Effect]:
        """The same, of the host's own logs."""
        self._enter(now)
        self._recorder.skip(what, count, now)
        self._triage.note_gap(f"{count} {what}", now)
        return self._leave(now)

    def on_undated_lines(self, lines: Sequence[str], now: Now, *, monitor: bool) -> list[Effect]:
        """Lines of the host's own logs that may be from before a repair."""
        self._enter(now)
        self._triage.read_undated(lines, now, monitor)
        return self._leave(now)

    def on_exit(self, rank: int, generation: int, code: int | None, now: Now) -> list[Effect]:
        """`code` is negative for a signal, and None if unknown. Pass on the last lines first."""
        self._enter(now)
        process = self._supervisor.processes.get((rank, generation))
        if process and not process.ended:
            if process.stopping:
                self._supervisor.forget(process)
            else:
                self._judge(process, code, now)
            if self.idle:
                self._checkup.forget()
            self._obey(now)
        return self._leave(now, look=True)

    def on_tested(self, result: TestResult, now: Now) -> list[Effect]:
        self._enter(now)
        self._tester.on_result(result, self._may_be_tested, now.mono_s)
        if result.convicts:
            self._remember(sync=True)
        return self._leave(now, look=True)

    def on_health(self, passed: bool, now: Now, why_not: str = "") -> list[Effect]:
        self._enter(now)
        self._checkup.note(passed, why_not, now.mono_s)
        self._obey(now)
        return self._leave(now, look=True)

    def on_checkpoint(
        self, view: View, found: Checkpoint | None, folder: int, took_s: float, now: Now
    ) -> list[Effect]:
        """What a look in the folder has found, which began under that view."""
        self._enter(now)
        if (view.ledger, view.lineage) == (self._view.ledger, self._view.lineage):
            self._pulse.note_checkpoint(found, folder)
            self._pulse.look = now.mono_s - took_s, now.mono_s
        return self._leave(now)

    def on_code(self, digest: str, now: Now) -> list[Effect]:
        """What this host would run has changed."""
        self._enter(now)
        self._settings = self._pulse.settings = replace(self._settings, code=digest)
        self._obey(now)
        return self._leave(now, look=True)

    def on_shutdown(self, now: Now) -> list[Effect]:
        """Its ranks have been signalled to end, and no others will start."""
        self._enter(now)
        self._pulse.leaving = True
        return self._leave(now, look=True)

    def flush(self, now: Now) -> list[Effect]:
        """Seals every open batch, as before the agent exits."""
        self._enter(now)
        self._record(self._deaths.take_all(), now)
        self._recorder.flush(now.mono_s)
        self._supervisor.changed |= self._last_words() != self._said  # no successor reads them
        return self._leave(now)

    def _enter(self, now: Now) -> None:
        late_s = now.mono_s - self.wake_at
        if late_s > self._pulse.period_s:
            self._pauses.add(self.wake_at, now.mono_s)
            frozen_s = late_s - self._inventory.ran_without_agent_s(self.wake_at)
            self._reporter.ended(Outage("paused", frozen_s), now.mono_s)
        elif late_s > 0:
            self._prober.allow_for(late_s)

    def _leave(self, now: Now, look: bool = False) -> list[Effect]:
        now_s, reporter = now.mono_s, self._reporter
        if self._prober.wake_at <= now_s and self._prober.tick(now_s):
            reporter.want("probe")
        if self._handshaker.wake_at <= now_s:
            self._handshaker.tick(now_s)
        look = look or self._pulse.look_at <= now_s or reporter.look_at <= now_s
        if look:
            reporter.look(now_s)
            self._triage.look(now)
            self._judge_slow_exits(now)
        if self._deaths.wake_at <= now_s:
            self._record(self._deaths.take(now_s), now)
        reporter.send_if_due(now)
        self._recorder.tick(now_s)
        if self._hardware.changed:  # a sync now would hold up a fault's own batch
            self._sync_at_s = min(self._sync_at_s, now_s + SYNC_AFTER_S)
        changed = self._supervisor.changed or self._ports.changed or self._hardware.changed
        if changed or self._recorder.changed or self._sync_at_s <= now_s:
            self._remember(sync=self._sync_at_s <= now_s)
        if look:
            sound = not self._hardware.broken and not self._ports.down_at_s
            is_checked = self._checkup.vouches(now_s, is_paused=self.is_being_tested)
            healthy = sound and (is_checked or not self.idle)
            failed_check = self._checkup.has_failed and self.idle
            self._pulse.broken = self._hardware.broken or failed_check
            self._pulse.unwell = self._checkup.why_not if failed_check else ""
            self._tester.look(self._may_be_tested, now_s)
            self._pulse.stuck = reporter.long_stuck
            self._pulse.untold, self._pulse.tested = reporter.untold, self._tester.results
            self._out += self._pulse.beat(self._orders, healthy, self._triage.errors, now)
        self.wake_at = min(
            self._pulse.look_at,
            reporter.look_at,
            reporter.report_at,
            self._prober.wake_at,
            self._handshaker.wake_at,
            self._deaths.wake_at,
            self._recorder.wake_at,
            self._sync_at_s,
        )
        effects = self._out.copy()
        self._out.clear()
        return effects

    def _set_job(self, job: Job | None) -> None:
        timing = job.timing if job else self._settings.timing
        self._job, self._pulse.period_s = job, timing.heartbeat_s
        self._ports.job, self._handshaker.timing = job, timing
        self._handshaker.is_hurried = bool(job and job.standby)
        self._reporter.set_job(job)
        self._vitals.set_job(job or Job(hosts=()))
        self._triage.hosts = job.hosts if job else ()

    def _on_orders(self, orders: Orders, now: Now) -> bool:
        """Whether they were news."""
        self._recorder.clock.observe(orders.hlc)
        held = self._orders
        if orders.slot < self._recorder.slot or (held and orders.slot == held.slot):
            return False
        if (whole := orders.after(held)) is None:
            return False  # the next heartbeat tells the sender how far behind it is
        orders = whole
        if not held or held.begun != orders.begun:
            if orders.job is None:
                return False  # the next heartbeat tells the sender that the job is needed
            self._set_job(orders.job.unpack())
        if self._job and self._job.dp < orders.view.span:
            self._set_job(self._job.grown(orders.view.span))
        if (orders.view.epoch, orders.running) != (self._view.epoch, True):
            self._record(self._deaths.take_all(), now)
        released, is_first = self.is_released_by(orders), self._recorder.slot == 0
        if any(p.generation < orders.view.generation(p.replica) for p in self._supervisor.current):
            self._reporter.record_last_positions(self._view.epoch, now)
        self._pulse.ledger, self._pulse.mark = orders.ledger, orders.mark
        self._supervisor.changed = True  # only a slot that is remembered can show a restore
        if orders.view.lineage != self._view.lineage:
            self._pulse.checkpoint, self._pulse.checkpoint_folder = None, 0
        self._orders, self._view, self._recorder.slot = orders, orders.view, orders.slot
        if self._job and (not held or held.view != orders.view or held.begun != orders.begun):
            self._out.append(Announce(self._job, orders.view, orders.saved))
        self._reporter.learn(orders.view, now.mono_s)
        if released:
            host = self._settings.host
            self._triage.release(orders.released[host], host in orders.unrecorded, now)
        if is_first:
            # A new agent reads no backlog, so its records came after any release. Coordinators
            # would take their slot of 0 to say otherwise.
            for event in list(self._recorder.faults) if released else ():
                is_own = event.incarnation == self._recorder.incarnation
                if is_own and event.is_fatal_record and not self._triage.doubts(event.text, now):
                    self._triage.convict(event.kind, event.text, now)
        self._triage.has_caught_up = True
        self._triage.forget_echoes(orders.echoed.get(self._settings.host, -1))
        fatal = self._hardware.fatal or next(iter(self._hardware.links), None)
        if not held and fatal and not self._recorder.faults:
            self._triage.repeat(fatal, now)  # a power loss or a restore may have taken its event
        elif not held and (noted := self._hardware.deferred):
            snapshot = self._reporter.snapshot(now)
            self._recorder.urgent("hardware", noted.kind, noted.line, now, snapshot=snapshot)
        self._obey(now)
        return True

    def _obey(self, now: Now) -> None:
        if not self._job or not self._orders:
            return
        # A host that has run this job's ranks need not wait for the check that their end began.
        self._note_running()
        may_skip = self._checkup.is_pending and self._has_run >= self._orders.view.first_epoch
        is_checked = self._checkup.vouches(now.mono_s) or may_skip or not self.idle
        may_start = is_checked and self._view.accepts(self._job, *self._settings.digests)
        effects, lost = self._supervisor.obey(self._job, self._orders, may_start, now.mono_s)
        self._note_running()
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
        deferred = self._hardware.deferred
        if deferred and self._orders.running and not self._supervisor.processes:
            self._triage.convict(deferred.kind, deferred.line, now)

    def _note_running(self) -> None:
        """Ranks that it only remembers may be from before a reboot."""
        for process in self._supervisor.processes.values():
            if not (process.stopping or process.missing or process.ended):
                self._has_run = max(self._has_run, process.generation)

    def _judge(self, process: Process, code: int | None, now: Now) -> None:
        self._reporter.look(now.mono_s)
        self._supervisor.changed = True
        if process.has_raised:
            process.ended = "crashed"
            self._reporter.want("stall")
        else:
            ending = judge(self._exit_of(process, code, now))
            process.ended = ending.state
            self._record_fault(process, ending, now)

    def _judge_slow_exits(self, now: Now) -> None:
        """A thread or an exit handler can keep a process alive once its script has died."""
        for process in self._supervisor.current:
            at_s = process.progress.raised_at_s
            if at_s is None or process.ended or process.has_raised or not self._job:
                continue
            is_slow = now.mono_s - at_s >= min(EXIT_S, self._job.timing.stall_limit_s / 2)
            if is_slow and (ending := judge_exception(self._exit_of(process, None, now))):
                process.has_raised = True
                self._record_fault(process, ending, now)

    def _exit_of(self, process: Process, code: int | None, now: Now) -> Exit:
        elastic = bool(self._job and self._job.elastic)
        if code == 0 and self._has_only_its_status(process):
            elastic = False
        return Exit(
            host=self._settings.host,
            rank=process.rank,
            elastic=elastic,
            reported=code,
            at=process.progress,
            words=process.words,
            kill=self._triage.recent_kill(now.mono_s),
            device=self._hardware.suspect(now.mono_s),
        )

    def _has_only_its_status(self, process: Process) -> bool:
        """As an unchanged script has. A rank that is started again has work left to do."""
        is_first = process.generation == self._view.first_epoch
        is_old = (process.rank, process.generation) in self._from_first_release
        return is_old or (is_first and not self._supervisor.has_published(process))

    def _record_fault(self, process: Process, ending: Ending, now: Now) -> None:
        if self._hardware.fatal_epoch == self._recorder.epoch:
            return  # a dead device takes its rank with it. That is one fault, and it is on record
        if record := self._hardware.explaining(ending, now.mono_s):
            self._triage.convict(record.reading.kind, record.line, now, (process.rank,))
        elif ending.cause:
            if ending.cause == "device":  # in its own words, which its host's other ranks will echo
                self._hardware.fatal_epoch = self._recorder.epoch
            beside = (p for p in self._supervisor.current if p.replica == process.replica)
            living = [p.progress for p in beside if not (p.ended or p.has_raised)]
            raised = sum(at.raised_at_s is not None for at in living)
            if ending.cause != "device":  # whose other ranks then get no record
                self._reporter.died_in = process.generation
            part = process.replica, process.generation
            self._deaths.add(process.rank, part, ending, len(living), raised, now.mono_s)
            self._record(self._deaths.take(now.mono_s), now)

    def _record(self, deaths: list[Death], now: Now) -> None:
        has_one_replica = len({process.replica for process in self._supervisor.current}) == 1
        self._reporter.awaits_a_record = has_one_replica and self._deaths.wake_at < inf
        for death in deaths:
            self._supervisor.changed |= death.is_first
            self._recorder.urgent(
                death.role, death.ending.kind, death.ending.text, now,
                rank=death.ranks[0], fault=death.fault, snapshot=self._reporter.snapshot(now),
            )  # fmt: skip

    def _testimony(self, now: Now) -> tuple[Event, ...]:
        """For a host that asks on behalf of coordinators that cannot hear this one."""
        self._reporter.want_for_relay(now.mono_s)
        self._reporter.send_if_due(now)
        faults, latest = self._recorder.faults, self._recorder.latest
        events = (*faults, latest) if latest and not latest.fault else faults
        return tuple(replace(event, relayed=()) for event in events)

    def _last_words(self) -> list[Said]:
        return [process.words.said() for process in self._supervisor.current if not process.ended]

    def _remember(self, sync: bool) -> None:
        self._said, self._sync_at_s = self._last_words(), inf if sync else self._sync_at_s
        self._supervisor.changed = self._ports.changed = self._hardware.changed = False
        memory = Memory(
            slot=self._recorder.slot,
            job=self._job,
            view=self._view,
            started=self._supervisor.started(self._deaths.unrecorded),
            ports_down_at_s=self._ports.down_at_s,
            ledger=self.ledger,
            mark=self._pulse.mark,
            checkpoint=self._pulse.checkpoint,
            checkpoint_folder=self._pulse.checkpoint_folder,
            from_first_release=self._from_first_release,
            setting=self._recorder.remembered(),
            failed_test=self._tester.failure,
        )
        self._out.append(Remember(self._hardware.remembered(memory), sync))
