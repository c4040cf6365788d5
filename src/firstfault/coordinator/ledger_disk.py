"""Carries out the ledger's disk effects, and keeps and shares the deciding process's snapshots."""

import asyncio
import time
from collections.abc import Callable, Sequence
from functools import partial
from math import inf

import structlog

from firstfault.coordinator.core import CoordinatorCore, Effect
from firstfault.coordinator.ledger_files import DECIDER, READERS, LedgerFiles, code_digest
from firstfault.coordinator.machine import DiskThread, Machine
from firstfault.effects import Send
from firstfault.ledger.chosen import Volume
from firstfault.ledger.messages import Recall, Write
from firstfault.ledger.snapshot import Snapshots, StateSnapshot, WantSnapshots

SAVE_GAP_S = 1.0  # so a snapshot is taken apart from the decision that filled a volume
ASK_GAP_S = 2.0
FAR_BEHIND = 4096  # values; fewer are applied sooner than a snapshot would come

_log = structlog.get_logger()


class LedgerDisk:
    def __init__(
        self,
        files: LedgerFiles,
        core: CoordinatorCore,
        machine: Machine,
        carry_out: Callable[[Sequence[Effect]], None],
    ) -> None:
        self._files, self._core, self._machine, self._carry_out = files, core, machine, carry_out
        self._writer, self._other = DiskThread(), DiskThread()  # no vote waits for a snapshot
        self._reading: set[str] = set()  # peers; each has at most one read of a volume queued
        self._saved_slot, self._asked_at_s = core.replay.resumed_at, -inf
        asyncio.get_running_loop().call_later(SAVE_GAP_S, self._save)

    def write(self, write: Write) -> None:
        self._writer.run(partial(self._files.write, write), self._written)

    def recall(self, recall: Recall) -> None:
        if recall.peer not in self._reading:
            self._reading.add(recall.peer)
            read = partial(self._files.volumes.read, recall.slot)
            self._other.run(read, partial(self._recalled, recall.peer))

    def hear_count(self, peer: str, count: int) -> None:
        """A peer holds so many values. If that is many more, its snapshots spare their replay."""
        if count - self._core.replay.goal < FAR_BEHIND or peer not in self._core.peers:
            return
        if (now_s := time.monotonic()) - self._asked_at_s >= ASK_GAP_S:
            self._asked_at_s = now_s
            self._carry_out([Send(peer, WantSnapshots(code_digest()))])

    def on_message(self, peer: str, message: WantSnapshots | Snapshots) -> None:
        if peer not in self._core.peers:
            return
        if isinstance(message, WantSnapshots):
            if message.code == code_digest():
                self._other.run(self._read_snapshots, partial(self._send_snapshots, peer))
            return
        for reader in READERS:
            snapshot = message.by_reader.get(reader)
            if snapshot and snapshot.code == code_digest():
                if reader == DECIDER:
                    self._core.replay.skip_to(snapshot)
                else:
                    self._store(reader, snapshot)

    def _written(self, error: OSError | None) -> None:
        reason = str(error.strerror or error) if error else ""
        self._carry_out(self._core.on_written(self._machine.now(), reason))

    def _recalled(self, peer: str, volume: Volume | OSError) -> None:
        self._reading.remove(peer)
        if isinstance(volume, OSError):
            _log.warning("cannot read the ledger for a peer", error=str(volume))
        else:
            self._carry_out(self._core.on_recalled(peer, volume, self._machine.now()))

    def _read_snapshots(self) -> Snapshots:
        found = {reader: self._files.volumes.snapshot(reader) for reader in READERS}
        return Snapshots({reader: each for reader, each in found.items() if each})

    def _send_snapshots(self, peer: str, snapshots: Snapshots | OSError) -> None:
        if isinstance(snapshots, Snapshots):
            self._carry_out([Send(peer, snapshots)])

    def _save(self) -> None:
        core = self._core
        if self._saved_slot < core.entries.first and core.replay.is_current:
            snapshot = core.replay.snapshot(code_digest())
            self._saved_slot = snapshot.slot
            self._store(DECIDER, snapshot)
        asyncio.get_running_loop().call_later(SAVE_GAP_S, self._save)

    def _store(self, reader: str, snapshot: StateSnapshot) -> None:
        self._other.run(partial(self._files.volumes.save, reader, snapshot), _stored)


def _stored(error: OSError | None) -> None:
    if error:
        _log.warning("cannot save a snapshot, so the next start is slower", error=str(error))
