"""Carries out the ledger's disk effects, and keeps the deciding process's snapshots."""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import chain

import structlog

from firstfault.coordinator.core import CoordinatorCore, Effect
from firstfault.coordinator.ledger_files import DECIDER, LedgerFiles, LostVolume, code_digest
from firstfault.coordinator.machine import DiskThread, Machine
from firstfault.coordinator.superseded import find_orphans
from firstfault.ledger.chosen import Volume
from firstfault.ledger.memory import Orphan
from firstfault.ledger.messages import Recall, Write

SAVE_GAP_S = 1.0  # so a snapshot is taken apart from the decision that filled a volume

_log = structlog.get_logger()


class LedgerDisk:
    def __init__(
        self,
        files: LedgerFiles,
        core: CoordinatorCore,
        machine: Machine,
        carry_out: Callable[[Sequence[Effect]], None],
        on_damage: Callable[[], None],
    ) -> None:
        """After `on_damage`, `damage` says what is lost, and the coordinator must start again."""
        self.damage, self._on_damage = "", on_damage
        self._files, self._core, self._machine, self._carry_out = files, core, machine, carry_out
        self._writer, self._other = DiskThread(), DiskThread()  # no vote waits for a snapshot
        self._reading: set[str] = set()  # peers; each has at most one read of a volume queued
        self._saved_slot = core.replay.resumed_at
        self._has_sought_orphans = False
        asyncio.get_running_loop().call_later(SAVE_GAP_S, self._save)

    def write(self, write: Write) -> None:
        self._writer.run(partial(self._files.write, write), self._written)

    @property
    def is_whole(self) -> bool:
        return self._files.wholeness.is_whole

    def recall(self, recall: Recall) -> None:
        if recall.peer not in self._reading:
            self._reading.add(recall.peer)
            read = partial(self._files.volumes.read, recall.slot)
            self._other.run(read, partial(self._recalled, recall.peer))

    def _written(self, error: OSError | None) -> None:
        reason = str(error.strerror or error) if error else ""
        self._carry_out(self._core.on_written(self._machine.now(), reason))

    def _recalled(self, peer: str, volume: Volume | OSError) -> None:
        self._reading.remove(peer)
        if isinstance(volume, LostVolume):
            self.damage = str(volume)
            self._on_damage()
        elif isinstance(volume, OSError):
            _log.warning("cannot read the ledger for a peer", error=str(volume))
        else:
            self._carry_out(self._core.on_recalled(peer, volume, self._machine.now()))

    def review(self) -> None:
        """Once it has caught up, and that is synced, any damage has been made good."""
        member = self._core.ledger.member
        if member.caught_up and not self.is_whole and member.write_ahead.writing is None:
            self._writer.run(self._files.wholeness.repaired, lambda _: None)
        if member.caught_up and not self._has_sought_orphans:
            self._has_sought_orphans = True
            files, first, latest = self._files, self._core.entries.first, tuple(self._core.entries)

            def present() -> Iterator[bytes]:
                return chain(files.volumes.values(0, first), latest)

            self._other.run(partial(find_orphans, files.data, present), self._found)

    def _found(self, orphans: list[Orphan] | OSError) -> None:
        if isinstance(orphans, OSError):
            _log.warning("cannot read a superseded ledger", error=str(orphans))
        else:
            self._core.orphans.add(orphans)

    def _save(self) -> None:
        core = self._core
        if self._saved_slot < core.entries.first:
            snapshot = core.replay.snapshot(code_digest())
            self._saved_slot = snapshot.slot
            self._other.run(partial(self._files.volumes.save, DECIDER, snapshot), _stored)
        asyncio.get_running_loop().call_later(SAVE_GAP_S, self._save)


def _stored(error: OSError | None) -> None:
    if error:
        _log.warning("cannot save a snapshot, so the next start is slower", error=str(error))
