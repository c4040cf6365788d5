"""What trusted records have said of this host's hardware. A record explains; an effect convicts.

Nothing here guesses which devices the job uses. A fatal record from the kernel or a monitor
*convicts* the host at once only if

- it names a rank's process, or the GPU that a rank has said is its own; or
- the host has no ranks, so it must not be given any.

Any other is *noted*. The job trains on, and the host is no ready spare. The note convicts when a
rank dies with no other cause, or once the host has no ranks. Reports carry it too, so that the
coordinators can convict a host whose ranks have stopped, but not as victims.

Two records are weaker. Advice to drain lets running work finish, so it is only ever noted while
ranks run. A contained error leaves the GPU fit for use: unless it names a rank's process, it may
explain a CUDA error for a minute, and is then forgotten.

A link's error may come from the GPU at its other end. It is told like any other, but only the
coordinators can tell whether it counts, so it does not make the host broken here. It is kept
until they put it down to another host, so that it can be told again.
"""

import re
from collections import deque
from math import inf

from msgspec.structs import astuple, replace

from firstfault.agent.core.contract import Gauge, Inventory, Memory, Record
from firstfault.agent.core.exits import Ending
from firstfault.agent.core.last_words import Clue
from firstfault.agent.core.supervisor import Supervisor
from firstfault.evidence.events import LINK_ERROR
from firstfault.evidence.logs.classify import MAX_LINE_CHARS, Reading
from firstfault.evidence.positions import NotedRecord
from firstfault.rank.progress import SLICE

CONTAINED = "ecc_contained"
DRAIN_ADVISED = "gpu_drain_advised"
ADAPTER_FAULT = "nic_fatal"
# A rank meets its GPU's fault at its next call, and the longest steps that we know take 47 s.
CONTAINED_FOR_S = 60.0
LINK_EVERY_S = 2.0  # each of a GPU's links logs its own error
MAX_GAUGES = 64
MAX_SERIES = 4096
MAX_NOTED_CHARS = 500  # it goes into every report

_GAUGE = re.compile(r"\b(DCGM_FI_\w+)\{(.*)\} (\d+)")
_SERIES = re.compile(r'\b(?:gpu|pci_bus_id|GPU_I_ID|err_code)="[^"]*"')
_INSTANCE = re.compile(r',GPU_I_ID="[^"]*"')  # which an earlier release did not remember
_LAST_XID = "DCGM_FI_DEV_XID_ERRORS"  # its `err_code` only repeats its value
_KILLS_NO_RANK = (DRAIN_ADVISED, ADAPTER_FAULT, "drive_failed")
_OF_EVERY_SLICE = ("gpu_off_bus", "gsp_")  # a GPU has one link to its host, and one firmware


class Hardware:
    def __init__(self, inventory: Inventory, supervisor: Supervisor, memory: Memory) -> None:
        self._inventory, self._supervisor = inventory, supervisor
        self._contained = memory.contained
        self._gauges = deque(memory.gauges, maxlen=MAX_GAUGES)  # that have been taken for records
        # Each slot is how many ledger records the agent knew of, so a later release clears it.
        self.fatal_slot = memory.fatal_slot
        self.fatal, self.fatal_epoch = memory.fatal, memory.fatal_epoch
        self.deferred, self.links = memory.deferred, memory.links
        self._seen: set[tuple[str, str]] = set()  # series, so that any other value is a change
        self._link_told_at_s = -inf
        self.changed = False  # since the core last remembered it

    @property
    def broken(self) -> bool:
        return self.fatal_slot is not None or self.deferred is not None

    @property
    def noted(self) -> NotedRecord | None:
        if (record := self.deferred) is None:
            return None
        return NotedRecord(record.kind, record.line[:MAX_NOTED_CHARS], record.wall_ns)

    def remembered(self, memory: Memory) -> Memory:
        return replace(
            memory,
            fatal_slot=self.fatal_slot,
            fatal=self.fatal,
            fatal_epoch=self.fatal_epoch,
            deferred=self.deferred,
            links=self.links,
            contained=self._contained,
            gauges=tuple(self._gauges),
        )

    def follow_gauge(self, line: str, is_new_here: bool) -> None:
        """For a monitor's line with no fault. Once a gauge is reset, it can show a new one."""
        shown = _gauge(line) if self._gauges or is_new_here else None
        if shown and is_new_here and len(self._seen) < MAX_SERIES:
            self._seen.add(_series(shown))
        if shown:
            self._forget_replaced(shown)

    def _forget_replaced(self, shown: Gauge) -> None:
        if not int(shown.value) or _series(shown)[0] == _LAST_XID:
            same = {shown, _of_the_whole_gpu(shown)}
            series = set(map(_series, same))
            for each in [g for g in self._gauges if g not in same and _series(g) in series]:
                self._gauges.remove(each)
                self.changed = True

    def weigh(self, clue: Clue, idle: bool, slot: int, wall_ns: int) -> bool:
        """Whether the record convicts now. If not, it may be noted."""
        reading, before = clue.reading, self.deferred
        if self.fatal_slot is not None:
            return False
        if reading.kind == LINK_ERROR and clue.at_s - self._link_told_at_s < LINK_EVERY_S:
            return False
        if self._convicts(reading, idle):
            if reading.kind == LINK_ERROR:
                self._link_told_at_s = clue.at_s
            return True
        if reading.kind == CONTAINED:
            if not self.is_anothers(reading):
                self._contained, self.changed = clue, True
        elif not before or _supersedes(reading.kind, wall_ns, before):
            self.deferred, self.changed = Record(reading.kind, clue.line, slot, wall_ns), True
        return False

    def suspect(self, now_s: float) -> Clue | None:
        """The record that would explain a rank's CUDA error now."""
        if self._contained and 0 <= now_s - self._contained.at_s <= CONTAINED_FOR_S:
            return self._contained
        record = self.deferred
        return Clue(Reading("hardware", record.kind, {}), record.line, now_s) if record else None

    def explaining(self, ending: Ending, now_s: float) -> Clue | None:
        """The record that a rank's death confirms, if the death has no other cause."""
        if ending.cause == "device":
            return self.suspect(now_s)
        unexplained = ending.cause == "killed" and ending.kind != "oom_kill"
        return self.suspect(now_s) if unexplained and self.deferred else None

    def convict(self, record: Record, epoch: int) -> None:
        if record.kind == LINK_ERROR:
            self.links = (*self.links[:1], record)
        else:
            self.fatal, self.fatal_slot, self.fatal_epoch = record, record.slot, epoch
        self.changed = True
        if self.fatal or (self.deferred and self.deferred.kind == LINK_ERROR):
            self.deferred = None

    def release(self, slot: int) -> None:
        """Forgets what was recorded before an operator released the host at that slot."""
        if self.fatal_slot is not None and slot > self.fatal_slot:
            self.fatal = self.fatal_slot = None
        if self.fatal_slot is None:
            self.fatal_epoch = None
        if self.deferred and slot > self.deferred.slot:
            self.deferred = None
        self.links = tuple(each for each in self.links if slot <= each.slot)
        self._contained, self._link_told_at_s, self.changed = None, -inf, True

    def forget_echoes(self, to_ns: int) -> None:
        """Another host's dead GPU explains the errors of links up to this stamp."""
        before, self.links = self.links, tuple(each for each in self.links if each.wall_ns > to_ns)
        self.changed |= self.links != before
        if (noted := self.deferred) and noted.kind == LINK_ERROR and 0 < noted.wall_ns <= to_ns:
            self.deferred, self.changed = None, True

    def is_anothers(self, reading: Reading) -> bool:
        """Whether the record names a process that is known not to be the job's."""
        return self._process_use(reading) == "unused"

    def is_a_ranks_by_now(self, reading: Reading) -> bool:
        """For the noted record. A link's is left out, since only its own moment shows an echo."""
        return _weight(reading.kind) > _weight(LINK_ERROR) and self._names_a_ranks_gpu(reading)

    def is_stale(self, clue: Clue) -> bool:
        """A gauge shows a GPU's last fault for ever, so only its first sighting is a record."""
        shown = _gauge(clue.line) if "gauge" in clue.reading.fields else None
        if shown is None:
            return False
        self._forget_replaced(shown)
        if shown in self._gauges:
            return True
        self._gauges.append(shown)
        self.changed = True
        whole = _of_the_whole_gpu(shown)
        return whole != shown and whole in self._gauges

    def may_be_old(self, reading: Reading, line: str) -> bool:
        """For an agent that is new here: whether it is a gauge that was not seen to change."""
        shown = _gauge(line) if "gauge" in reading.fields else None
        if shown is None or _series(shown) in self._seen or len(self._seen) >= MAX_SERIES:
            return False
        self._seen.add(_series(shown))
        return True

    def _convicts(self, reading: Reading, idle: bool) -> bool:
        if reading.kind == CONTAINED:
            return self._process_use(reading) == "used"
        if idle or reading.kind in _KILLS_NO_RANK:
            return idle
        # A dead GPU is dead for all, and its record names whichever process touched it first.
        return self._names_a_ranks_gpu(reading) or self._process_use(reading) == "used"

    def _names_a_ranks_gpu(self, reading: Reading) -> bool:
        supervisor = self._supervisor
        said = {supervisor.peek(process).gpu for process in supervisor.processes.values()}
        if reading.kind.startswith(_OF_EVERY_SLICE):
            said = {each.removesuffix(SLICE) for each in said}
        whole = {_pci_slot(each) for each in said if each and not each.endswith(SLICE)}
        return _pci_slot(str(reading.fields.get("pci", ""))) in whole

    def _process_use(self, reading: Reading) -> str:
        pid, name = reading.fields.get("pid"), str(reading.fields.get("process", ""))
        return self._inventory.process(pid, name) if isinstance(pid, int) else "unknown"


def _supersedes(kind: str, wall_ns: int, noted: Record) -> bool:
    """A link's later error is news, since the earlier one may turn out to be an echo."""
    is_again = kind == noted.kind == LINK_ERROR and wall_ns - noted.wall_ns > LINK_EVERY_S * 1e9
    return is_again or _weight(noted.kind) < _weight(kind)


def _weight(kind: str) -> int:
    """How well a record of this kind explains a rank's death."""
    return 0 if kind in _KILLS_NO_RANK else 1 if kind == LINK_ERROR else 2


def _gauge(line: str) -> Gauge | None:
    found = _GAUGE.search(line[:MAX_LINE_CHARS])
    return Gauge(found[1], ",".join(_SERIES.findall(found[2])), found[3]) if found else None


def _of_the_whole_gpu(gauge: Gauge) -> Gauge:
    return replace(gauge, series=_INSTANCE.sub("", gauge.series))


def _series(gauge: Gauge) -> tuple[str, str]:
    name, labels, _ = astuple(gauge)
    kept = (each for each in labels.split(",") if name != _LAST_XID or "err_code=" not in each)
    return name, ",".join(kept)


def _pci_slot(address: str) -> str:
    """An Xid gives no function, and NVIDIA's tools give a domain of eight digits."""
    return address.lower().partition(".")[0][-len("0000:00:00") :]
