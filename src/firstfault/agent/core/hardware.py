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
"""

from collections import deque

from firstfault.agent.core.contract import Inventory, Memory, Record
from firstfault.agent.core.last_words import Clue
from firstfault.agent.core.process import Ending
from firstfault.agent.core.supervisor import Supervisor
from firstfault.evidence.logs.classify import Reading
from firstfault.evidence.positions import NotedRecord

CONTAINED = "ecc_contained"
DRAIN_ADVISED = "gpu_drain_advised"
ADAPTER_FAULT = "nic_fatal"
# A rank meets its GPU's fault at its next call, and the longest steps that we know take 47 s.
CONTAINED_FOR_S = 60.0
MAX_GAUGES = 64
MAX_NOTED_CHARS = 500  # it goes into every report

_KILLS_NO_RANK = (DRAIN_ADVISED, ADAPTER_FAULT)  # so any other record explains a death better


class Hardware:
    def __init__(self, inventory: Inventory, supervisor: Supervisor, memory: Memory) -> None:
        self._inventory, self._supervisor = inventory, supervisor
        self._contained: Clue | None = None
        self._gauges: deque[tuple[str, str]] = deque(maxlen=MAX_GAUGES)
        # Each slot is how many ledger records the agent knew of, so a later release clears it.
        self.fatal_slot = memory.fatal_slot
        self.fatal_epoch: int | None = None
        self.deferred = memory.deferred
        self.changed = False  # since the core last remembered it

    @property
    def broken(self) -> bool:
        return self.fatal_slot is not None or self.deferred is not None

    @property
    def noted(self) -> NotedRecord | None:
        record = self.deferred
        return NotedRecord(record.kind, record.line[:MAX_NOTED_CHARS]) if record else None

    def weigh(self, clue: Clue, idle: bool, slot: int) -> bool:
        """Whether the record convicts now. If not, it may be noted."""
        reading, before = clue.reading, self.deferred
        if self._is_stale(reading) or self.fatal_slot is not None:
            return False
        if self._convicts(reading, idle):
            return True
        if reading.kind == CONTAINED:
            self._contained = self._contained if self.is_anothers(reading) else clue
        elif not before or (before.kind in _KILLS_NO_RANK and reading.kind not in _KILLS_NO_RANK):
            self.deferred, self.changed = Record(reading.kind, clue.line, slot), True
        return False

    def suspect(self, now_s: float) -> Clue | None:
        """The record that would explain a rank's CUDA error now."""
        if self._contained and now_s - self._contained.at_s <= CONTAINED_FOR_S:
            return self._contained
        record = self.deferred
        return Clue(Reading("hardware", record.kind, {}), record.line, now_s) if record else None

    def explaining(self, ending: Ending, now_s: float) -> Clue | None:
        """The record that a rank's death confirms, if the death has no other cause."""
        if ending.cause == "device":
            return self.suspect(now_s)
        unexplained = ending.cause == "killed" and ending.kind != "oom_kill"
        return self.suspect(now_s) if unexplained and self.deferred else None

    def convict(self, slot: int, epoch: int) -> None:
        self.fatal_slot, self.fatal_epoch, self.deferred, self.changed = slot, epoch, None, True

    def release(self, slot: int) -> None:
        """Forgets what was recorded before an operator released the host at that slot."""
        if self.fatal_slot is not None and slot > self.fatal_slot:
            self.fatal_slot = self.fatal_epoch = None
        if self.deferred and slot > self.deferred.slot:
            self.deferred = None
        self._contained, self.changed = None, True

    def is_anothers(self, reading: Reading) -> bool:
        """Whether the record names a process that is known not to be the job's."""
        return self._process_use(reading) == "unused"

    def _is_stale(self, reading: Reading) -> bool:
        """A gauge shows a GPU's last fault for ever, so only its first sighting is a record."""
        shown = str(reading.fields.get("pci", "")), reading.kind
        if "gauge" not in reading.fields or shown in self._gauges:
            return "gauge" in reading.fields
        self._gauges.append(shown)
        return False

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
        return _pci_slot(str(reading.fields.get("pci", ""))) in set(map(_pci_slot, said - {""}))

    def _process_use(self, reading: Reading) -> str:
        pid, name = reading.fields.get("pid"), str(reading.fields.get("process", ""))
        return self._inventory.process(pid, name) if isinstance(pid, int) else "unknown"


def _pci_slot(address: str) -> str:
    """An Xid gives no function, and NVIDIA's tools give a domain of eight digits."""
    return address.lower().partition(".")[0][-len("0000:00:00") :]
