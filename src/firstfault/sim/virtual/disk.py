"""A coordinator's disk: the ledger's log and the two lanes of evidence."""

import random
from collections.abc import Sequence
from typing import Generic, TypeVar

from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Lane
from firstfault.sim.faults import CoordCrash

CORRUPT_SHARE = 0.3  # of the records on a corrupt disk

_R = TypeVar("_R")


class File(Generic[_R]):
    def __init__(self) -> None:
        self._synced: list[tuple[float, _R]] = []
        self._unsynced: list[_R] = []

    def write(self, records: Sequence[_R]) -> None:
        self._unsynced.extend(records)

    def sync(self, now_s: float) -> None:
        self._synced.extend((now_s, record) for record in self._unsynced)
        self._unsynced.clear()

    def read(self) -> list[_R]:
        return [record for _, record in self._synced]

    def crash(self, fault: CoordCrash, now_s: float, copied_s: float, rng: random.Random) -> None:
        if fault.power_loss:
            self._unsynced.clear()
        self.sync(now_s)
        if fault.disk == "empty":
            self._synced.clear()
        elif fault.disk == "old":
            self._synced = [kept for kept in self._synced if kept[0] <= copied_s]
        elif fault.disk == "corrupt":
            self._synced = [kept for kept in self._synced if rng.random() >= CORRUPT_SHARE]


class Disk:
    def __init__(self, rng: random.Random) -> None:
        self.ledger: File[bytes] = File()
        self.lanes: dict[Lane, File[Batch]] = {"urgent": File(), "bulk": File()}
        self._rng = rng

    def sync_s(self) -> float:
        """How long one sync takes."""
        return self._rng.uniform(0.0005, 0.004)

    def crash(self, fault: CoordCrash, now_s: float) -> None:
        copied_s = self._rng.uniform(0.0, now_s)  # an old disk is a copy from some earlier time
        self.ledger.crash(fault, now_s, copied_s, self._rng)
        for file in self.lanes.values():
            file.crash(fault, now_s, copied_s, self._rng)
