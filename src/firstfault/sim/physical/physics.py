"""What each kind of fault does to the world. Both harnesses obey this one model.

A fault has one-off acts, which a harness carries out, and standing conditions, which it asks
about. Faults overlap: a host that two faults hold down comes back when the later one ends.
The model is a fold over the injector's changes, so every process can keep its own copy.
"""

from collections.abc import Iterator
from typing import Literal, TypeVar

from msgspec import Struct

from firstfault.sim import faults
from firstfault.sim.faults import Fault
from firstfault.sim.physical.injector import Change
from firstfault.sim.physical.links import Links
from firstfault.sim.scenario import Scenario

Deed = Literal[
    "kernel_log",  # print the line that firstfault.sim.lines calls `what`
    "rank_fault",  # `what` is an Ailment
    "rank_heal",  # the ailment `what` ends
    "power_off",
    "power_on",
    "freeze",  # every process of a host, or a coordinator
    "thaw",
    "kill_agent",
    "start_agent",
    "rejoin",
    "kill_coordinator",
    "start_coordinator",
]
Ailment = Literal[
    "hang",
    "dead_device",  # the GPU is gone, and the process has not been told
    "device_error",  # the process is told, and crashes
    "oom_kill",
    "segfault",
    "exception",
    "mismatch",
    "raise",
    "storage_stall",
    "storage_wait",
    "wrong_numbers",
    "bad_batch",
]
EVERY_GPU = -1
CUTS = faults.NicDown | faults.SwitchDown | faults.PathBlackhole  # of the training network

_F = TypeVar("_F")


class Act(Struct, frozen=True):
    on: str  # a host or a coordinator
    do: Deed
    fault: Fault
    what: str = ""
    gpu: int = 0  # the rank's position on its host, or EVERY_GPU
    after_s: float = 0.0


def _hold(fault: Fault) -> tuple[tuple[Deed, str], tuple[Deed, str]] | None:
    """For a fault that holds its target in some state: how that state begins and ends."""
    match fault:
        case faults.HostCrash():
            return ("power_off", ""), ("power_on", "")
        case faults.HostFreeze() | faults.CoordStall(what="process"):
            return ("freeze", ""), ("thaw", "")
        case faults.NicDown():
            return ("kernel_log", "port_down"), ("kernel_log", "port_up")
        case faults.ReporterCrash():
            return ("kill_agent", ""), ("start_agent", "")
        case faults.CoordCrash():
            return ("kill_coordinator", ""), ("start_coordinator", "")
    return None


def _ailment(fault: Fault) -> tuple[Ailment, int] | None:
    """For a lasting fault of ranks: what they suffer, and on which GPU."""
    match fault:
        case faults.GpuFatal():
            return "dead_device" if fault.report_delay_s else "device_error", fault.gpu
        case faults.GpuHang():
            return "hang", fault.gpu
        case faults.StorageWait():
            return "storage_wait", fault.gpu
        case faults.WrongNumbers(once=False):
            return "wrong_numbers", fault.gpu
        case faults.CollectiveMismatch():
            return "mismatch", fault.gpu
        case faults.CommonCause(mode="storage_stall"):
            return "storage_stall", EVERY_GPU
    return None


def _onset(fault: Fault, host: str) -> Iterator[Act]:
    match fault:
        case faults.GpuFatal():
            delay_s = fault.report_delay_s
            if delay_s:
                yield Act(host, "rank_fault", fault, "dead_device", fault.gpu)
            yield Act(host, "kernel_log", fault, fault.code, fault.gpu, delay_s)
            yield Act(host, "rank_fault", fault, "device_error", fault.gpu, delay_s)
        case faults.RankCrash():
            if fault.cause != "exception":
                yield Act(host, "kernel_log", fault, fault.cause, fault.gpu)
            yield Act(host, "rank_fault", fault, fault.cause, fault.gpu)
        case faults.CommonCause(mode="raise"):
            yield Act(host, "rank_fault", fault, "raise", EVERY_GPU)
        case faults.WrongNumbers(once=True):
            yield Act(host, "rank_fault", fault, "wrong_numbers", fault.gpu)
        case faults.BadBatch():
            yield Act(host, "rank_fault", fault, "bad_batch", EVERY_GPU)
        case faults.StaleRejoin():
            yield Act(host, "rejoin", fault)
        case _ if ailment := _ailment(fault):
            yield Act(host, "rank_fault", fault, *ailment)


class Physics:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._offsets_ms = scenario.offsets_ms()
        self._applied: set[tuple[str, str]] = set()
        self._active: dict[str, list[tuple[Fault, Change]]] = {}  # by target
        # Targets whose training network some fault affects, so that most messages skip the rules.
        self.cut: set[str] = set()
        self.links = Links(scenario)

    def apply(self, change: Change) -> list[Act]:
        """Applying a change twice does nothing."""
        if change.stage not in ("begin", "end") or (change.fault, change.stage) in self._applied:
            return []
        self._applied.add((change.fault, change.stage))
        fault = self._scenario.fault(change.fault)
        if isinstance(fault, faults.SlowLink) and change.stage == "begin":
            self.links.begin(fault, change.targets)
        elif isinstance(fault, faults.SlowLink):
            self.links.end(fault)
        acts: list[Act] = []
        for name in change.targets:
            if change.stage == "begin":
                acts.extend(self._begin(fault, name))
                self._active.setdefault(name, []).append((fault, change))
            else:
                self._active[name] = [on for on in self._active.get(name, ()) if on[0] is not fault]
                acts.extend(self._end(fault, name))
            self.cut.discard(name)
            if self._isolated(name) or any(self._on(name, faults.PathBlackhole)):
                self.cut.add(name)
        return acts

    def standing(self, host: str, gpu: int) -> list[Act]:
        """What a rank suffers if it is started on this GPU now."""
        return [
            Act(host, "rank_fault", fault, ailment[0], gpu)
            for fault, _ in self._active.get(host, ())
            if (ailment := _ailment(fault)) and ailment[1] in (gpu, EVERY_GPU)
        ]

    def lasting(self, name: str) -> list[tuple[Fault, tuple[str, ...]]]:
        """The faults that are on it now, each with all its targets."""
        return [(fault, change.targets) for fault, change in self._active.get(name, ())]

    def training_open(self, source: str, destination: str) -> bool:
        """Whether the network carries a packet. Ranks of one host do not use it."""
        if source == destination or (source not in self.cut and destination not in self.cut):
            return True
        if self._isolated(source, destination) or self._isolated(destination, source):
            return False
        return not any(
            destination in change.targets and (not fault.one_way or source == change.targets[0])
            for fault, change in self._active.get(source, ())
            if isinstance(fault, faults.PathBlackhole)
        )

    def storage_answers(self, host: str) -> bool:
        """For the file on which ranks block."""
        waits = ((name, f) for name, active in self._active.items() for f, _ in active)
        return not any(
            (isinstance(fault, faults.StorageWait) and (name == host or not fault.own_mount))
            or (isinstance(fault, faults.CommonCause) and fault.mode == "storage_stall")
            for name, fault in waits
        )

    def kernel_runs(self, host: str) -> bool:
        stopping = faults.HostCrash | faults.HostFreeze
        return not any(isinstance(fault, stopping) for fault, _ in self._active.get(host, ()))

    def management_open(self, host: str) -> bool:
        return host not in self._active or not any(
            isinstance(fault, faults.MgmtPartition | faults.SwitchDown)
            for fault, _ in self._active[host]
        )

    def coordinators_open(self, one: str, other: str) -> bool:
        return not any(
            other in change.targets and not any(one in side and other in side for side in sides)
            for _, change in self._active.get(one, ())
            if (sides := change.sides)
        )

    def port_down(self, host: str) -> bool:
        return any(self._on(host, faults.NicDown))

    def lag(self, host: str) -> faults.TelemetryLag | None:
        if host not in self._active:
            return None
        return max(self._on(host, faults.TelemetryLag), key=lambda lag: lag.lag_s, default=None)

    def slowdown(self, host: str) -> float:
        return max((fault.factor for fault in self._on(host, faults.Straggler)), default=1.0)

    def wall_offset_ns(self, name: str) -> int:
        steps_ms = sum(fault.by_ms for fault in self._on(name, faults.ClockStep))
        return round((self._offsets_ms.get(name, 0.0) + steps_ms) * 1e6)

    def disk_trouble(self, coordinator: str) -> Literal["disk", "disk_full"] | None:
        """Whether its writes block ("disk") or fail ("disk_full")."""
        for fault in self._on(coordinator, faults.CoordStall):
            if fault.what != "process":
                return fault.what
        return None

    def _on(self, name: str, kind: type[_F]) -> Iterator[_F]:
        return (fault for fault, _ in self._active.get(name, ()) if isinstance(fault, kind))

    def _isolated(self, host: str, other: str = "") -> bool:
        """The racks of a pod whose switch is down still reach themselves."""
        downs, scenario = list(self._on(host, faults.SwitchDown)), self._scenario
        if not downs or self.port_down(host):
            return self.port_down(host)
        if scenario.fabric.leaf(host) != scenario.fabric.leaf(other):
            return True
        return not all(word.startswith("pod") for fault in downs for word in fault.target)

    def _held_by_another(self, fault: Fault, name: str) -> bool:
        return any(_hold(other) == _hold(fault) for other, _ in self._active.get(name, ()))

    def _begin(self, fault: Fault, name: str) -> Iterator[Act]:
        yield from _onset(fault, name)
        if (hold := _hold(fault)) and not self._held_by_another(fault, name):
            yield Act(name, hold[0][0], fault, hold[0][1])

    def _end(self, fault: Fault, name: str) -> Iterator[Act]:
        others = [other for other, _ in self._active[name]]
        if (ailment := _ailment(fault)) and ailment not in map(_ailment, others):
            yield Act(name, "rank_heal", fault, *ailment)
        if (hold := _hold(fault)) and not self._held_by_another(fault, name):
            yield Act(name, hold[1][0], fault, hold[1][1])
        if isinstance(fault, faults.HostCrash):
            # Broken hardware is still broken after a reboot, and the kernel says so again.
            for other in others:
                if isinstance(other, faults.NicDown):
                    yield Act(name, "kernel_log", other, "port_down")
                elif isinstance(other, faults.GpuFatal):
                    yield Act(name, "kernel_log", other, other.code, other.gpu)
