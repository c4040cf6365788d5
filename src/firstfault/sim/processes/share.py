"""One machine's share of a run: its coordinators and hosts, and what it observes of them."""

import asyncio
import math
import random
import shutil
import signal
import socket
import tempfile
import time
from collections.abc import Callable
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from firstfault import tasks
from firstfault.agent.shell.setup import SHARED_MEMORY
from firstfault.config.cluster import load_config
from firstfault.config.writing import dump_toml
from firstfault.coordinator.process import allow_many_files, run_coordinator
from firstfault.evidence.logs.classify import classify
from firstfault.files import replace_file
from firstfault.job.topology import Topology
from firstfault.sim import faults, lines
from firstfault.sim import history as seen
from firstfault.sim.physical.injector import Arrival, Change
from firstfault.sim.physical.physics import Act, Physics
from firstfault.sim.processes import control, storage
from firstfault.sim.processes.coordinators import SimulatedMachine
from firstfault.sim.processes.kernel import AGENTS, RANKS, Kernel
from firstfault.sim.processes.layout import Layout, usable_cores
from firstfault.sim.processes.meter import Meter
from firstfault.sim.processes.nursery import Nursery
from firstfault.sim.processes.pack import run_pack
from firstfault.sim.processes.pipe import PackPipe
from firstfault.sim.processes.recorder import Cues, Recorder
from firstfault.sim.processes.setting import Setting
from firstfault.sim.scenario import STORM_S
from firstfault.store.reader import EvidenceReader

CONFIG_NAME = "cluster.toml"
LOG_NAME = "processes.log"
GATHER_S = 0.05
QUIET_S = 3.0  # with no acknowledgement for this long, what is left in the spools is stuck
LAST_GASP_S = 0.1  # for a killed coordinator's children to go, and for last reports to arrive

STORAGE_ROLE = "checkpoint storage"
MEMORY_BYTES_PER_HOST = 512 << 10

Sink = Callable[[seen.Observation], None]


class Share:
    """Making one forks its fork server, so do that before the event loop starts."""

    def __init__(
        self, layout: Layout, machine: int, folder: Path, credentials: Path | None, sink: Sink
    ) -> None:
        self.layout, self.machine, self.scenario = layout, machine, layout.scenario
        self.offset_s = 0.0  # what to add to this machine's clock to get the director's
        self.finished = asyncio.Event()
        self.upward: Callable[[control.Cue | control.Done], None] = _ignore
        self.config_path = folder / CONFIG_NAME
        replace_file(self.config_path, dump_toml(layout.config(credentials)).encode())
        self.config = load_config(self.config_path)
        self._sink = sink
        self._physics = Physics(self.scenario)
        crashes = [fault for fault in self.scenario.faults if isinstance(fault, faults.CoordCrash)]
        loses_power = any(crash.power_loss for crash in crashes)
        self._keeps_old_disks = any(crash.disk == "old" for crash in crashes)
        self._machines = {
            name: SimulatedMachine(
                name, self.config.names, self.config.coordinator(name).data, loses_power
            )
            for name in layout.coordinators_of(machine)
        }
        allow_many_files()
        _load_before_forking()
        memory = _memory_folder(folder, len(layout.hosts_of[machine]))
        self._setting = Setting(layout, self.config, folder, memory)
        self._nursery = Nursery(self._child, folder / LOG_NAME, memory)
        self._recorder = Recorder(self._keep, GATHER_S)
        self._kernel = Kernel(self._setting, self._nursery, self._recorder, self._receive)
        self._running: dict[str, int] = {}  # coordinator -> the number of its process
        self._down: dict[str, faults.Fault] = {}  # anywhere; with the fault that killed it
        self._wrecked: dict[str, faults.Fault] = {}  # killed here, and not started since
        self._directives = 0
        self._cues = Cues(lambda cue: self.upward(replace(cue, at_s=cue.at_s + self.offset_s)))
        self._recording = True
        self._step = (0, 0)  # the latest lineage, and its highest step
        self._acked_at_s = -math.inf
        self._draining: set[PackPipe] = set()
        self._began_s = time.monotonic()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self._nursery.close()

    def start(self) -> None:
        if self.machine == 0:
            died = partial(self._died, STORAGE_ROLE)
            self._nursery.start(next(self._kernel.numbers), STORAGE_ROLE, died).close()
        for name, machine in self._machines.items():
            machine.update(self._physics)
            self._start_coordinator(name)

    def obey(self, directive: control.Directive) -> None:
        if directive.number != self._directives:
            return
        self._directives += 1
        mine = self.layout.hosts_of[self.machine]
        match body := directive.body:
            case control.Phase("boot"):
                names = (*mine, *self._machines)
                self._recorder.add(
                    seen.Placed(time.monotonic(), self.machine, usable_cores(), names)
                )
                Meter(self.machine, lambda: self._nursery.roles, self._recorder.add).read()
                later = set(self.scenario.all_spares) - set(self.scenario.spares)
                for host in mine:
                    if host not in later:
                        self._kernel.boot(host)
            case control.Phase("training") if self._keeps_old_disks:
                for machine in self._machines.values():
                    machine.keep_a_copy()
            case control.Phase("drain"):
                tasks.start(self._drain(body))
            case control.Phase("finish"):
                tasks.start(self._finish(body))
            case Arrival():
                for host in body.hosts:
                    if host in mine:
                        self._kernel.boot(host)
            case Change():
                self._change(body, directive)

    def _change(self, change: Change, directive: control.Directive) -> None:
        at_s, acts = directive.at_s - self.offset_s, self._physics.apply(change)
        for machine in self._machines.values():
            machine.update(self._physics)
        # After a real reboot, a share is told the whole story again. Old deeds are not redone.
        for act in acts if at_s >= self._began_s else ():
            if act.after_s:
                asyncio.get_running_loop().call_later(act.after_s, self._act, act, directive)
            else:
                self._act(act, directive)
        self._kernel.tell(control.Turn(change, at_s))

    def _act(self, act: Act, directive: control.Directive) -> None:
        name = act.on
        if name not in self.scenario.coordinators:
            self._kernel.act(act, directive)
            return
        if act.do == "kill_coordinator":
            self._down[name] = self._wrecked[name] = act.fault
        elif act.do == "start_coordinator":
            self._down.pop(name, None)
            self._revive(name)
        deeds = {
            "kill_coordinator": signal.SIGKILL,
            "freeze": signal.SIGSTOP,
            "thaw": signal.SIGCONT,
        }
        if name in self._running and act.do in deeds:
            self._nursery.signal(self._running[name], deeds[act.do])

    def _start_coordinator(self, name: str) -> None:
        self._running[name] = number = next(self._kernel.numbers)

        def on_exit(code: int) -> None:
            asyncio.get_running_loop().call_later(LAST_GASP_S, self._gone, name, code)

        self._nursery.start(number, name, on_exit).close()

    def _gone(self, name: str, code: int) -> None:
        del self._running[name]
        if name not in self._wrecked:
            self._died(f"coordinator {name}", code)
        elif isinstance(fault := self._wrecked[name], faults.CoordCrash) and fault.power_loss:
            self._machines[name].lose_power()
        self._revive(name)

    def _died(self, who: str, code: int) -> None:
        self._recorder.add(seen.Trouble(time.monotonic(), f"{who} exited with status {code}"))

    def _revive(self, name: str) -> None:
        """Starts a crashed coordinator, once its fault has ended and its old process is gone."""
        if name not in self._machines or name in self._down or name in self._running:
            return
        if isinstance(fault := self._wrecked.pop(name, None), faults.CoordCrash):
            draw = random.Random(f"{self.scenario.seed}/{fault.id}/{name}")
            self._machines[name].swap_disk(fault.disk, draw)
            self._start_coordinator(name)

    def _child(self, role: str, pipe: socket.socket) -> None:
        if role in (AGENTS, RANKS):
            run_pack(self._setting, pipe)
        elif role == STORAGE_ROLE:
            folder = self._setting.folder / "checkpoints"
            shards = Topology(self.layout.job).shards
            storage.serve(self.layout.storage_address, self.config.credentials, folder, shards)
        else:
            run_coordinator(self.config, role, self._machines[role].seams)

    def _receive(
        self, pipe: PackPipe, message: control.Report | control.Cue | control.Done
    ) -> None:
        match message:
            case control.Report():
                for observation in message.observations:
                    self._observe(observation)
            case control.Cue():
                self._cues.give(message)
            case control.Done():
                self._draining.discard(pipe)

    def _observe(self, observed: seen.Observation) -> None:
        self._recorder.add(observed)
        at_s = observed.at_s
        match observed:
            case seen.Acked():
                self._acked_at_s = at_s
            case seen.Applied() if (observed.lineage, observed.step) > self._step:
                self._step = observed.lineage, observed.step
                self._cues.give(
                    control.Cue("step", at_s, epoch=observed.lineage, step=observed.step)
                )

    def _keep(self, observations: list[seen.Observation]) -> None:
        for each in observations if self._recording else ():
            self._sink(replace(each, at_s=each.at_s + self.offset_s))

    async def _drain(self, phase: control.Phase) -> None:
        self._draining = self._kernel.awake_agents()
        self._kernel.tell(phase)
        lags = (fault for fault in self.scenario.faults if isinstance(fault, faults.TelemetryLag))
        patience_s = QUIET_S + 2 * max((lag.lag_s for lag in lags), default=0.0)
        self._acked_at_s = time.monotonic()
        limit_s = self._acked_at_s + STORM_S + 2 * patience_s  # a stuck job may report for ever
        while self._draining and time.monotonic() < min(self._acked_at_s + patience_s, limit_s):
            await asyncio.sleep(GATHER_S)
        self.upward(control.Done("drain"))

    async def _finish(self, phase: control.Phase) -> None:
        """Stops the record first, so that nothing in it is an effect of the shutdown."""
        self._kernel.tell(phase)
        await asyncio.sleep(LAST_GASP_S)
        self._recorder.flush()
        self._recording = False
        self.upward(control.Done("finish"))
        self.finished.set()

    def read_back(self) -> None:
        """Call it once closed. A disk counts only if its coordinator survived, or most died."""
        minority_down = 2 * len(self._down) < len(self.scenario.coordinators)
        at_s, found = time.monotonic() + self.offset_s, set[seen.Receipt]()
        for name in self._machines:
            if name not in self._down or not minority_down:
                batches = EvidenceReader(self.config.coordinator(name).data).batches()
                news = set(map(seen.receipt, batches)) - found
                found |= news
                self._sink(seen.ReadBack(at_s, name, tuple(news)))
        processes = self.layout.rank_processes(self.machine)
        self._sink(seen.Finished(at_s, "processes", processes, self.layout.packing()))


def _load_before_forking() -> None:
    """What loads on first use would otherwise load in a thousand processes, at the first fault."""
    import_module("firstfault.coordinator.api.server")
    for name in (*lines.KERNEL, *lines.RANK):
        classify(lines.render(name, "host", 0.0))


def _memory_folder(folder: Path, hosts: int) -> Path:
    """Stands for each host's shared memory. A container may allow too little of the real thing."""
    enough = hosts * MEMORY_BYTES_PER_HOST
    roomy = SHARED_MEMORY.is_dir() and shutil.disk_usage(SHARED_MEMORY).free >= enough
    return Path(tempfile.mkdtemp(prefix="firstfault-sim-", dir=SHARED_MEMORY if roomy else folder))


def _ignore(value: object) -> None:
    pass
