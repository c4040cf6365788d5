"""What trusted records have said of this host's hardware, and whether that is this job's affair.

A record from the kernel or a monitor *convicts* the host at once when it is tied to the job:

    a contained error (Xid 94)    it names one of the job's processes
    a GPU's fault                 the job uses that GPU, or nothing says that it is another's
    an adapter's fault            the job is seen to use that adapter
    advice to drain (Xid 154)     never, while ranks run
    any of these but the first    the host has no ranks, so it must not be given any

Any other is *deferred*. The job trains on, and the host is no ready spare. The record convicts
later if a rank dies of a CUDA error soon after it, or once the host has no ranks. A contained error
leaves the GPU fit for use, so it may explain such a death, and is otherwise forgotten.
"""

from math import inf

from firstfault.agent.core.contract import Inventory, Memory, Record
from firstfault.agent.core.last_words import Clue
from firstfault.evidence.logs.classify import Reading

CONTAINED = "ecc_contained"
DRAIN_ADVISED = "gpu_drain_advised"
ADAPTER_FAULT = "nic_fatal"
# A rank meets its GPU's fault at its next call, and the longest steps that we know take 47 s.
SUSPECT_FOR_S = 60.0


class Hardware:
    def __init__(self, inventory: Inventory, memory: Memory) -> None:
        self._inventory = inventory
        self._suspect: Clue | None = None
        # Each slot is how many ledger records the agent knew of, so a later release clears it.
        self.fatal_slot = memory.fatal_slot
        self.fatal_epoch: int | None = None
        self.deferred = memory.deferred
        self.changed = False  # since the core last remembered it

    @property
    def broken(self) -> bool:
        return self.fatal_slot is not None or self.deferred is not None

    def weigh(self, clue: Clue, idle: bool, slot: int) -> bool:
        """Whether the record convicts now."""
        reading = clue.reading
        if self.fatal_slot is not None:
            return False
        if self._is_tied(reading, idle):
            return True
        if reading.kind != CONTAINED and self.deferred is None:
            self.deferred, self.changed = Record(reading.kind, clue.line, slot), True
        anothers = reading.kind == CONTAINED and self.is_anothers(reading)
        if reading.kind != ADAPTER_FAULT and not anothers:
            self._suspect = clue
        return False

    def suspect(self, now_s: float) -> Clue | None:
        """The record that would explain a rank's CUDA error now."""
        at_s = self._suspect.at_s if self._suspect else -inf
        return self._suspect if now_s - at_s <= SUSPECT_FOR_S else None

    def convict(self, slot: int, epoch: int) -> None:
        self.fatal_slot, self.fatal_epoch, self.deferred, self.changed = slot, epoch, None, True

    def release(self, slot: int) -> None:
        """Forgets what was recorded before an operator released the host at that slot."""
        if self.fatal_slot is not None and slot > self.fatal_slot:
            self.fatal_slot = self.fatal_epoch = None
        if self.deferred and slot > self.deferred.slot:
            self.deferred = None
        self._suspect, self.changed = None, True

    def is_anothers(self, reading: Reading) -> bool:
        """Whether the record names a process that is known not to be the job's."""
        return self._process_use(reading) == "unused"

    def _is_tied(self, reading: Reading, idle: bool) -> bool:
        if reading.kind == CONTAINED:
            return self._process_use(reading) == "used"
        if idle or reading.kind == DRAIN_ADVISED:
            return idle
        device = str(reading.fields.get("pci") or reading.fields.get("device", ""))
        if reading.kind == ADAPTER_FAULT:
            return self._inventory.device(device) == "used"
        # A dead GPU is dead for all, and its record names whichever process touched it first.
        process = self._process_use(reading)
        use = "used" if process == "used" else self._inventory.device(device)
        return process != "unused" if use == "unknown" else use == "used"

    def _process_use(self, reading: Reading) -> str:
        pid, name = reading.fields.get("pid"), str(reading.fields.get("process", ""))
        return self._inventory.process(pid, name) if isinstance(pid, int) else "unknown"
