"""The API's snapshots of its history, which spare a start the replay of the whole ledger."""

import asyncio

import structlog

from firstfault.coordinator.ledger_files import API, Volumes, code_digest
from firstfault.coordinator.local import LocalClient
from firstfault.ledger.snapshot import StateSnapshot
from firstfault.recovery import pickles
from firstfault.report.history import History

SAVE_AFTER_BYTES = 1 << 19  # of values: some thousands of small ones, or some dozens of verdicts

_log = structlog.get_logger()


class HistorySnapshots:
    def __init__(self, volumes: Volumes, local: LocalClient) -> None:
        self._volumes, self._local = volumes, local
        self._ahead: StateSnapshot | None = None  # on disk, and beyond the history when last seen
        self._unsaved_bytes, self._last = 0, b""

    async def further_than(self, slot: int) -> History | None:
        """From this disk's snapshot, once the ledger has reached it."""
        snapshot, self._ahead = self._ahead or self._volumes.snapshot(API), None
        if snapshot is None or snapshot.slot <= slot:
            return None
        if not (values := await self._local.entries(snapshot.slot - 1)):
            self._ahead = snapshot
            return None
        history: History | None = None
        if snapshot.ends_with(values[0]):
            history, self._unsaved_bytes = pickles.load(snapshot.data), 0
        return history

    def note(self, value: bytes) -> None:
        """The history has applied this."""
        self._unsaved_bytes, self._last = self._unsaved_bytes + len(value), value

    async def save(self, history: History) -> None:
        """If enough has been applied since the last. Call it when the history is up to date."""
        if self._unsaved_bytes < SAVE_AFTER_BYTES:
            return
        self._unsaved_bytes = 0
        data = pickles.dump(history)
        snapshot = StateSnapshot.after(history.state.slot, self._last, code_digest(), data)
        try:
            await asyncio.to_thread(self._volumes.save, API, snapshot)
        except OSError as error:
            _log.warning("cannot save a snapshot, so the next start is slower", error=str(error))
