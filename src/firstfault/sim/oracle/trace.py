"""What really happened in a run: who heard from whom, and what each rank had really done.

A process is a rank (`h3/25`), an agent (`h3`) or a coordinator (`c0`). Happens-before is the
order within each process, plus the messages that were delivered, and nothing else: no clock and
no reported position enters it.
"""

from collections.abc import Iterable

from msgspec import Struct

from firstfault.evidence.batch import Batch
from firstfault.rank.progress import Progress

Line = tuple[str, int, str]  # a host, its wall clock when its agent read the line, and the text


class Onset(Struct, frozen=True):
    """The point at which a fault began."""

    position: int
    processes: dict[str, tuple[str, ...]]  # by host: those that it struck first-hand


class Truth(Struct, frozen=True):
    """Where a rank really was."""

    heard: bool  # it is alive, and the network holds back nothing that its host sent
    progress: Progress
    checked_by: frozenset[int]  # twins that have answered its check, which no counter shows


Truths = dict[tuple[str, int], Truth]  # by host and rank


class Trace:
    def __init__(self, faults: int) -> None:
        self.onsets: dict[str, Onset] = {}
        self.symptoms: dict[Line, list[tuple[str, int]]] = {}  # -> (process, position)
        self.sealed: list[tuple[float, Batch]] = []  # every batch that an agent made, and when
        # By slot: as each verdict was first seen, and each record that makes ranks drop their work.
        self.truths: dict[int, Truths] = {}
        self.lifts: dict[int, list[Truths]] = {}  # by the open slot: just before a fault ended
        self._faults = faults
        self._log: list[tuple[str, int, str]] = []  # (sender, the position of its send, receiver)

    def position(self) -> int:
        return len(self._log)

    def message(self, sender: str, sent: int, receiver: str) -> None:
        # Only a path from a symptom to a fault matters, and no other message can lie on one.
        if sent and len(self.onsets) < self._faults:
            self._log.append((sender, sent, receiver))

    def symptom(self, process: str) -> int:
        """Marks a point in a process's order, and returns its position."""
        self._log.append((process, 0, process))
        return len(self._log) - 1

    def fault(self, fault_id: str, processes: dict[str, tuple[str, ...]]) -> None:
        self.onsets[fault_id] = Onset(len(self._log), processes)

    def past(self, processes: Iterable[str], position: int) -> dict[str, int]:
        """What happened before this point: each process's doings below the position given."""
        horizon = dict.fromkeys(processes, position)
        for index in range(position - 1, -1, -1):
            sender, sent, receiver = self._log[index]
            if index < horizon.get(receiver, 0) and sent > horizon.get(sender, 0):
                horizon[sender] = sent
        return horizon
