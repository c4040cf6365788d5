"""The agent's shell: it owns the sockets, files and clocks, and carries out the core's effects.

It keeps no state in its process, so any number can share one event loop. Closing one is the
same as its crash, less the last second of reading: ranks train on, and a successor on the same
paths adopts them and sends what was left unacknowledged.
"""

import asyncio
import os
import secrets
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import ParamSpec

import structlog
from msgspec import Struct
from msgspec.structs import replace

from firstfault.agent.core import contract
from firstfault.agent.core.agent import Agent
from firstfault.agent.core.contract import Effect, Memory, Ping, Pong
from firstfault.agent.core.renewal import with_hardware_of
from firstfault.agent.diagnosis.runner import TestProcesses
from firstfault.agent.shell import rendezvous, stand_in
from firstfault.agent.shell.checkpoints import FolderLooks
from firstfault.agent.shell.datagrams import ProbeSocket
from firstfault.agent.shell.follow import (
    Cursor,
    Follower,
    KernelFollower,
    backlog,
    follow,
)
from firstfault.agent.shell.health import HealthCheck
from firstfault.agent.shell.inventory import HostInventory
from firstfault.agent.shell.launch import Launcher, SeesProcesses
from firstfault.agent.shell.links import Links
from firstfault.agent.shell.names import Names
from firstfault.agent.shell.rank_processes import Key, RankProcesses
from firstfault.agent.shell.recall import recall
from firstfault.agent.shell.setup import CodeFile, Paths, Seams, classifier_for, settings_for
from firstfault.agent.shell.spawn import boot_id
from firstfault.agent.shell.spool import Bookmarks, Spool
from firstfault.agent.shell.users import WRITES, run_as
from firstfault.config.cluster import Config
from firstfault.effects import Broadcast, Now, Send
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Lane
from firstfault.evidence.logs.kernel import Numbering
from firstfault.job.diagnosis import TestResult
from firstfault.job.ledgers import supersedes
from firstfault.job.view import Checkpoint, View
from firstfault.rank import run_folder as files
from firstfault.wire.members import Members
from firstfault.wire.messages import Ack, Ask, Heartbeat, Orders
from firstfault.wire.network import Network
from firstfault.wire.peers import Peer

BOOKMARK_S = 1.0  # this much reading, or one bulk turn's, is repeated after a crash
ACK_POLL_S = 0.02
# What follows the number in a `skipped` event.
OVERWRITTEN = "kernel records were overwritten before they were read"
ROTATED_AWAY = "gaps may be in the host's logs, where one was cut, compressed or unreadable"
ABANDONED = "lines of a rank that had ended were not recorded before the agent stopped"
# Kinds of a kernel's record that a reboot causes, or ends.
_OF_A_REBOOT = (
    "port_down", "nic_fatal", "pcie_fatal", "host_memory_error", "mce_fatal", "kernel_panic",
    "drive_failed", "unproven_disk_error",
)  # fmt: skip
_LASTING_GAUGE = "DCGM_FI_DEV_ROW_REMAP_FAILURE"  # a reboot resets the others, and may show no 0

_log = structlog.get_logger()

Input = Callable[[Now], list[Effect]]
_P = ParamSpec("_P")


def _never_excused(act: Callable[_P, None]) -> Callable[_P, None]:
    """In a socket's callback, the event loop would take an OSError for the connection's own.

    The core holds its effects done, so the agent must end, and leave them to its successor.
    """

    def guarded(*args: _P.args, **named: _P.kwargs) -> None:
        try:
            act(*args, **named)
        except OSError as error:
            raise RuntimeError(f"the agent could not act: {error}") from error

    return guarded


def _fatal_records(memory: Memory) -> set[contract.Record]:
    return set(filter(None, (memory.fatal, memory.deferred)))


class HostAgent:
    def __init__(
        self,
        config: Config,
        host: str,
        paths: Paths,
        launcher: Launcher,
        *,
        spare: bool = False,
        seams: Seams | None = None,
    ) -> None:
        self.host = host
        self._config, self._paths, self._seams = config, paths, seams or Seams()
        self._settings = settings_for(config, host, spare)
        self._code = CodeFile(config.agent.code_file, self._settings.code)
        self._rank_processes = RankProcesses(
            host, paths.run, paths.logs, launcher, self._on_lines, self._on_exit, self._seams.screen
        )
        real = isinstance(launcher, SeesProcesses)
        self._names = Names(config, host, paths.run)
        self._has_real_ranks, self._inventory = real, self._seams.inventory
        if real:
            pids = self._rank_processes.pids
            self._inventory = HostInventory(pids, paths.run, self._names.host_at)
        self._health = HealthCheck(config.agent, self._on_health, paths.user)
        self._folder_looks = FolderLooks(self._on_checkpoint, paths.user)
        self._logs: dict[str, Follower] = {}
        self._cursors: dict[str, Cursor] = {}
        self._numbering = Numbering(None)
        self._bell: int | None = None
        self._bell_path = paths.run / files.AGENT_BELL
        self._cleanup = ExitStack()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = inf
        self._bookmark_at_s = inf
        self.ledgers: set[int] = set()  # that it has had orders from, if it serves one job
        self._own_job: int | None = None  # the slot at which it began
        self._has_priority: bool | None = None  # its stand-in, which is posted after its start
        self._open = False

    async def start(self) -> None:
        """Raises OSError, StateError, PatternError or CredentialsError, with the cause."""
        self._loop = asyncio.get_running_loop()
        await self._names.find_own()
        try:
            self._start()
        except BaseException:
            self._open = False
            self._cleanup.close()
            raise

    def note_shutdown(self) -> None:
        self.apply(self._core.on_shutdown)

    async def finish(self, timeout_s: float) -> None:
        """For an agent that will have no successor: stores or counts every line, if it can."""
        if count := self._rank_processes.abandon_stretches():
            self.apply(partial(self._core.on_skipped, ABANDONED, count))
        deadline_s = time.monotonic() + timeout_s
        self.apply(self._core.flush)
        while self.unacknowledged and time.monotonic() < deadline_s:
            await asyncio.sleep(ACK_POLL_S)
            self.apply(self._core.flush)

    def close(self, for_good: bool = False) -> None:
        """The run folder goes first. Once the lock is given up, it may be the next agent's."""
        if self._open:
            try:
                self._bookmark()
            except Exception:  # its successor then reads a second's lines again, as after a crash
                _log.exception("the agent could not note how far it had read")
            self._open = False
            # Otherwise ranks still use it, or a successor must learn their ends.
            if for_good or self._rank_processes.empty:
                self._paths.remove_run_folder()
            self._cleanup.close()

    @property
    def idle(self) -> bool:
        return self._core.idle

    @property
    def probe_descriptor(self) -> int:
        return self._probes.descriptor

    @property
    def unacknowledged(self) -> int:
        """How many sealed batches still wait for a majority."""
        return len(self._spool.waiting)

    def feed(self, lines: Sequence[str], epoch: int | None = None) -> None:
        """Takes lines as if the kernel had logged them."""
        self.apply(lambda now: self._core.on_lines(lines, now, None, epoch))

    @_never_excused
    def apply(self, step: Input) -> None:
        """Every input to the core comes through here."""
        if not self._open:
            return
        effects = step(Now(time.monotonic(), self._seams.wall_ns()))
        if self._core.wake_at < self._timer_at_s:
            self._arm()
        self._carry_out(effects)

    def _start(self) -> None:
        later = self._cleanup.callback
        self._classify = classifier_for(self._config)
        later(self._names.close)
        me, gate = Peer("host", self.host), self._seams.gate
        network = Network(me, self._config.credentials, gate, self._names.book)
        self._paths.create()
        self._spool = Spool(self._paths.state)
        later(self._spool.close)
        stand_in.relieve(self._paths)  # only now is it certain that its agent has gone
        if self._has_real_ranks:
            self._cleanup.enter_context(rendezvous.reserving(self._config.agent.master_port))
        self._probes = ProbeSocket(
            self._config, self.host, self._names, gate, self._on_datagram, self._on_refused,
            self._on_answer, self._on_unsent,
        )  # fmt: skip
        later(self._probes.close)
        later(self._rank_processes.close)
        later(self._health.set_idle, False)
        self._tests = self._seams.tests or TestProcesses(
            self._config.agent,
            self.host,
            self._names.address_of,
            self._probes.address,
            run_as(self._paths.user),
        )
        later(self._tests.stop)
        later(self._disarm)
        memory = self._without_the_unstarted(self._spool.memory() or recall(self._paths.run))
        if (marks := self._spool.bookmarks) and marks.boot != boot_id():
            memory = replace(memory, ports_down_at_s={}, contained=None)  # timed by another uptime
            gauges = tuple(each for each in memory.gauges if each.metric == _LASTING_GAUGE)
            memory = replace(memory, gauges=gauges)
            self._spool.remember(memory, sync=False)  # the next bookmark will be of this boot
        found = self._adopt(memory)
        self._core = self._new_core(memory, found)
        self._follow_host_logs()
        later(self._close_bell)
        self._open_bell()
        self._links = Links(self._config, network, self._on_message, self._on_connected)
        later(self._links.close)
        self._open = True
        if marks := self._spool.bookmarks:
            for rank, generation, stretch in marks.stretches:
                self._rank_processes.read_later((rank, generation), stretch)
            for what, count in marks.skipped.items():
                self.apply(partial(self._core.on_skipped, what, count))
        self._bookmark()
        # With no word from its launcher, a rank is judged by its board and logs alone.
        for key in [key for key, watched in found.items() if not watched]:
            self._on_exit(key, None)

    def _new_core(self, memory: Memory, alive: Collection[Key]) -> Agent:
        self._memory = memory
        if memory.ledger:  # a power loss or a full disk may have undone this since `_join`
            self._spool.keep_for(memory.ledger, memory.ledger)
        return Agent(
            self._settings, secrets.randbits(63), self._rank_processes.progress,
            Now(time.monotonic(), self._seams.wall_ns()), memory=memory, alive=alive,
            spooled=list(self._spool.waiting.values()), classify=self._classify,
            inventory=self._inventory,
        )  # fmt: skip

    def _join(self, orders: Orders) -> None:
        """Slots and generations start again in a new ledger, so nothing said of the old holds."""
        self.apply(self._core.flush)
        memory = with_hardware_of(self._memory, self._core.legacy(orders.ledger), orders)
        _log.warning(
            "the coordinators have a new ledger; leaving the old one's job",
            ranks=len(memory.started),
            unacknowledged_batches=self.unacknowledged,
        )
        self._spool.keep_for(orders.ledger, self._core.ledger)
        self._rank_processes.disown()
        self._tests.stop()
        self._links.start_over()
        self._carry_out([contract.Remember(memory, sync=True)])
        self._core = self._new_core(memory, {(s.rank, s.generation) for s in memory.started})

    def _without_the_unstarted(self, memory: Memory) -> Memory:
        """So that they are started now, and not taken for ranks that have died."""
        job, marks = memory.job, self._spool.bookmarks
        if job is None or marks is None or marks.boot != boot_id():
            return memory
        started = (
            each
            for each in memory.started
            if each.ended
            or not self._rank_processes.never_started((each.rank, each.generation), job)
        )
        return replace(memory, started=tuple(started))

    def _adopt(self, memory: Memory) -> dict[Key, bool]:
        """The ranks that have left a trace since the boot, and whether each was adopted."""
        marks = self._spool.bookmarks
        if marks and marks.boot != boot_id():
            return {}
        if marks:
            self._cursors = marks.cursors
        found = {}
        for started in memory.started:
            key = (started.rank, started.generation)
            running = (
                self._rank_processes.adopt(key, memory.job, self._cursors) if memory.job else None
            )
            if running is not None:
                found[key] = running
        return found

    def _follow_host_logs(self) -> None:
        """Each is read from where an earlier agent stopped, or else from its end.

        Of what a kernel logged around a reboot, only GPUs' records and a site's own are news.
        Unused ports go down at boot, and firmware tells of the last one.
        """
        marks = self._spool.bookmarks
        left = marks.cursors if marks and marks.boot != boot_id() else None
        sinks = dict.fromkeys(self._config.agent.logs, self._on_monitor_lines)
        if kernel := self._paths.kernel_log:
            sinks.setdefault(kernel, self._on_kernel_lines)
        for path, sink in sinks.items():
            cursor = self._cursors.get(str(path))
            if left and str(path) in left and path.is_file():
                counts = partial(self._outlasts_a_reboot, path)
                news, undated, cursor = backlog(path, left[str(path)], counts, self._on_lost_log)
                is_a_monitors = path in self._config.agent.logs
                self._loop.call_soon(self._on_undated_lines, undated, is_a_monitors)
                self._loop.call_soon(sink, news, None)
            log = self._logs[str(path)] = follow(path, sink, cursor, self._on_lost_log)
            self._cleanup.callback(log.close)
            if isinstance(log, KernelFollower):
                self._numbering = Numbering(log.cursor.offset)
                old, log.passed_over = log.passed_over, []
                if left is not None:
                    news = [line for line in old if self._outlasts_a_reboot(path, line)]
                    self._loop.call_soon(self.feed, news)

    def _outlasts_a_reboot(self, path: Path, line: str) -> bool:
        is_a_kernels = path not in self._config.agent.logs or " kernel: " in line
        if is_a_kernels and "NVRM: " in line:
            return True
        if "DCGM_FI_" in line:  # a gauge is shown again, if it still holds
            return False
        reading = self._classify(line)
        passing = _OF_A_REBOOT if is_a_kernels else ("port_down",)
        return reading.role == "hardware" and reading.kind not in passing

    def _open_bell(self) -> None:
        def rung() -> None:
            files.silence(bell)
            self.apply(self._core.on_progress)

        bell = self._bell = files.open_bell(self._bell_path)
        if user := self._paths.user:
            user.share(self._bell_path, WRITES)
        self._loop.add_reader(bell, rung)

    def _close_bell(self) -> None:
        if self._bell is not None:
            self._loop.remove_reader(self._bell)
            os.close(self._bell)
            self._bell = None

    def _keep_run_folder(self) -> None:
        """By default, logind empties /dev/shm of a user's files when that user logs out."""
        if os.path.exists(self._bell_path) and self._rank_processes.announced:
            return
        _log.warning("the run folder was removed; putting it back", folder=str(self._paths.run))
        with suppress(OSError):  # it is still being removed, or has no room; the next look will do
            self._paths.create()
            self._close_bell()
            self._open_bell()
            self._rank_processes.put_back()

    def _on_kernel_lines(self, lines: list[str], epoch: int | None) -> None:
        if missing := self._numbering.missing(lines):
            self.apply(partial(self._core.on_gap, OVERWRITTEN, missing))
        self.feed(lines, epoch)

    def _on_lost_log(self) -> None:
        self.apply(partial(self._core.on_gap, ROTATED_AWAY, 1))

    def _on_undated_lines(self, lines: list[str], monitor: bool) -> None:
        self.apply(partial(self._core.on_undated_lines, lines, monitor=monitor))

    def _on_monitor_lines(self, lines: list[str], epoch: int | None) -> None:
        self.apply(lambda now: self._core.on_lines(lines, now, None, epoch, monitor=True))

    def _drain_host_logs(self) -> None:
        for log in self._logs.values():
            log.drain()

    @_never_excused
    def _on_message(self, coordinator: str, message: Orders | Ask | Ack | Members) -> None:
        if isinstance(message, Orders):
            if self._is_of_another_job(message) or supersedes(self._core.ledger, message.ledger):
                return
            if self._core.ledger not in (0, message.ledger):
                self._join(message)
            self._check_code()
            if self._core.is_released_by(message):
                self._drain_host_logs()
        elif isinstance(message, Ask) and message.addresses:
            self._names.learn(message.addresses)
            self._names.keep()
        self.apply(partial(self._core.on_message, coordinator, message))

    def _is_of_another_job(self, orders: Orders) -> bool:
        """Its ranks are left to the next agent, which has that job's command."""
        if (first := self._seams.one_job_from) is None:
            return False
        self.ledgers.add(orders.ledger)
        if len(self.ledgers) > 1:
            return True
        if self._own_job is None and orders.running and orders.begun >= first:
            self._own_job = orders.begun
        return orders.running if self._own_job is None else orders.begun != self._own_job

    def _on_connected(self, coordinator: str, lane: Lane) -> None:
        self.apply(partial(self._core.on_connected, coordinator, lane))

    def _on_datagram(self, host: str, message: Ping | Pong) -> None:
        self.apply(partial(self._core.on_datagram, host, message))

    def _on_refused(self, host: str) -> None:
        self.apply(partial(self._core.on_refused, host))

    def _on_answer(self, host: str) -> None:
        self.apply(partial(self._core.on_answer, host))

    def _on_unsent(self, host: str) -> None:
        self.apply(partial(self._core.on_unsent, host))

    def _on_health(self, trouble: str) -> None:
        self.apply(partial(self._core.on_health, not trouble, why_not=trouble))

    def _on_checkpoint(
        self, view: View, found: Checkpoint | None, folder: int, took_s: float
    ) -> None:
        self.apply(partial(self._core.on_checkpoint, view, found, folder, took_s))

    def _on_tested(self, result: TestResult) -> None:
        self.apply(partial(self._core.on_tested, result))

    def _on_lines(self, key: Key, lines: list[str], epoch: int | None) -> None:
        self.apply(lambda now: self._core.on_lines(lines, now, key, epoch))

    def _on_exit(self, key: Key, code: int | None) -> None:
        if not self._open:
            return
        self._drain_host_logs()
        self._rank_processes.drain(key)
        self.apply(partial(self._core.on_exit, *key, code))

    def _disarm(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _arm(self) -> None:
        self._disarm()
        self._timer_at_s = self._core.wake_at
        # uvloop rounds a delay to the nearest millisecond, and waking early achieves nothing.
        delay_s = max(self._timer_at_s - time.monotonic(), 0.0) + 0.001
        self._timer = self._loop.call_later(delay_s, self._wake)

    def _wake(self) -> None:
        self._timer, self._timer_at_s = None, inf
        if self._bookmark_at_s <= time.monotonic():
            self._bookmark()
        else:
            self.apply(self._core.tick)

    def _bookmark(self) -> None:
        """Spools every line read so far, then notes how far that is."""
        now_s = time.monotonic()
        self._bookmark_at_s = self._core.pace.bulk_turn_s(now_s + BOOKMARK_S)  # since it seals
        cursors = {
            path: log.cursor for path, log in self._logs.items()
        } | self._rank_processes.cursors()
        stretches, marks = self._rank_processes.stretches(), self._spool.bookmarks
        fresh = marks and marks.boot == boot_id()
        where = (cursors, self._core.skipped, stretches)
        if marks and fresh and (marks.cursors, marks.skipped, marks.stretches) == where:
            self.apply(self._core.tick)
        else:
            self.apply(self._core.flush)
            self._spool.add(Bookmarks(boot_id(), now_s, *where))
            self._rank_processes.trim_logs()
        self._spool.catch_up()
        self._keep_run_folder()
        self._names.keep()
        self._rank_processes.catch_up()
        self._check_code()
        self._check_health()

    def _bookmark_a_record(self) -> None:
        """A successor that read its line again after a release could not tell it from a new one."""
        if self._open:
            self._bookmark()

    def _check_code(self) -> None:
        if self._code.has_changed():
            self._settings = replace(self._settings, code=self._code.digest)
            self.apply(partial(self._core.on_code, self._code.digest))

    def _check_health(self) -> None:
        if self._settings.checks_health:
            self._health.set_idle(self._core.idle and not self._core.is_being_tested)

    def _carry_out(self, effects: list[Effect]) -> None:
        for effect in effects:
            if self._seams.observe:
                self._seams.observe(effect)
            match effect:
                case Broadcast():
                    self._send(effect.to, effect.message)
                case contract.Spool():
                    self._spool.add(self._stamped(effect.batch))
                case contract.Acknowledged():
                    self._spool.remove(effect.batch)
                case Send():
                    self._send((effect.to,), effect.message)
                case contract.Datagram():
                    self._probes.send(effect.to, effect.message)
                case contract.Handshake():
                    self._probes.handshake(effect.to)
                case contract.Announce():
                    self._keep_run_folder()
                    self._rank_processes.announce(effect.job, effect.view, effect.saved)
                    self._names.follow(effect.job, effect.view)
                case contract.Remember():
                    before, self._memory = self._memory, effect.memory
                    if _fatal_records(self._memory) - _fatal_records(before):
                        self._loop.call_soon(self._bookmark_a_record)
                    self._spool.remember(effect.memory, effect.sync)
                    self._rank_processes.keep_only(
                        {(s.rank, s.generation) for s in effect.memory.started}
                    )
                    self._check_health()
                case contract.StartRank():
                    self._keep_run_folder()
                    self._rank_processes.start((effect.rank, effect.generation))
                case contract.RunTest():
                    self._check_health()  # which would compete for the same devices
                    self._tests.start(effect.test, self._on_tested)
                case contract.StopTest():
                    self._tests.stop()
                case contract.LookInFolder():
                    self._folder_looks.begin(effect)
                case contract.StopRank():
                    self._rank_processes.stop((effect.rank, effect.generation))

    def _stamped(self, batch: Batch) -> Batch:
        """Its slots and epochs mean something only in the ledger that it was made under."""
        return batch if batch.ledger else replace(batch, ledger=self._core.ledger)

    def _send(self, names: Sequence[str], message: Struct) -> None:
        if isinstance(message, Batch):
            message = self._stamped(message)
        elif isinstance(message, Heartbeat):
            if self._has_priority is None and self._has_real_ranks:
                self._has_priority = stand_in.has_priority(self._paths.run)
            message = replace(self._names.complete(message), has_priority=bool(self._has_priority))
        if self._seams.courier and isinstance(message, Batch):
            self._seams.courier(message, partial(self._links.send, names, message))
        else:
            self._links.send(names, message)
