"""What the agent keeps on disk for its successor: batches, cursors, and its memory.

Batches and cursors share one log, so a cursor is never ahead of the lines spooled. The log is
not synced: it outlives the agent, and an event is promised only once it is acknowledged. A
failing disk is logged and costs only that copy; the agent goes on reporting from memory, and
writes all of it once the disk works again.
"""

import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
import structlog
from msgspec import Struct

from firstfault.agent.core.contract import MEMORY_FORMAT, Memory
from firstfault.agent.shell.follow import Cursor
from firstfault.evidence.batch import Batch
from firstfault.files import sync_folder, write_file
from firstfault.job.ledgers import supersedes
from firstfault.store.logfile import LogFile

MAX_DEAD_BYTES = 4 << 20  # of acknowledged batches, beyond as much again as is still waiting

_log = structlog.get_logger()


class StateError(OSError):
    """The agent's folder cannot be used."""


class Bookmarks(Struct, frozen=True, array_like=True, tag="bookmarks"):
    boot: str
    at_s: float  # on that boot's monotonic clock
    cursors: dict[str, Cursor]  # by path
    skipped: dict[str, int] = {}  # lines before the cursors that no spooled event counts
    stretches: tuple[tuple[int, int, Cursor], ...] = ()  # still unread, by rank and generation


class _Done(Struct, frozen=True, array_like=True, tag="done"):
    incarnation: int
    lane: str
    first: int


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Batch | _Done | Bookmarks).decode


def read_memory(folder: Path) -> Memory | None:
    """If a power loss has torn it, the last that was synced. Failing that, the orders must do."""
    if not (folder / "memory").exists():
        return None
    return _read_memory(folder / "memory") or _read_memory(folder / "memory.synced")


def _read_memory(path: Path) -> Memory | None:
    try:
        memory = msgspec.msgpack.decode(path.read_bytes(), type=Memory)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        _log.warning("the agent's memory is damaged", path=str(path), error=str(error))
        return None
    if memory.format != MEMORY_FORMAT:
        raise StateError(f"{path} has format {memory.format}; this release reads {MEMORY_FORMAT}")
    return memory


def _lock(folder: Path) -> int:
    lock = os.open(folder / "lock", os.O_RDWR | os.O_CREAT, 0o600)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(lock)
        raise StateError(f"another agent is using {folder}") from None
    return lock


class Spool:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._path = folder / "spool.log"
        self._lock = _lock(folder)
        for draft in folder.glob("*.draft"):
            draft.unlink(missing_ok=True)
        self._draft = folder / f"{os.urandom(8).hex()}.draft"
        self._file = LogFile(self._path, "spool")
        self._failing = self._is_behind = False
        self._unwritten: Memory | None = None
        self._waiting_bytes = 0
        self.waiting: dict[_Done, Batch] = {}
        self._unspooled: set[_Done] = set()  # of those, the ones that the disk refused
        self.bookmarks: Bookmarks | None = None
        for record in map(_decode, self._file.take_recovered()):
            self._apply(record)

    def memory(self) -> Memory | None:
        return read_memory(self._folder)

    def remember(self, memory: Memory, sync: bool) -> None:
        self._unwritten = memory
        with self._best_effort():
            try:
                with self._replacing(self._folder / "memory") as draft:
                    write_file(draft, _encode(memory), sync)
            except OSError:
                self._keep_lock()
                # A successor would trust the old one, and not look for the ranks started since.
                (self._folder / "memory").unlink(missing_ok=True)
                raise
            if sync:
                sync_folder(self._folder)
                (self._folder / "memory.synced").unlink(missing_ok=True)
                (self._folder / "memory.synced").hardlink_to(self._folder / "memory")
            self._unwritten = None

    def catch_up(self) -> None:
        """Writes what an earlier error has kept from the disk."""
        if self._unwritten:
            self.remember(self._unwritten, sync=True)
        if self._is_behind:
            with self._best_effort():
                if shutil.disk_usage(self._folder).free > self._waiting_bytes:
                    self._compact()
                    self._is_behind = False

    def add(self, record: Batch | Bookmarks) -> None:
        self._write(record)

    def remove(self, batch: Batch) -> None:
        self._write(_Done(batch.incarnation, batch.lane, batch.first))

    def keep_for(self, ledger: int, unstamped_are_of: int) -> None:
        """Bulk lines decide nothing, so those are kept for a ledger that has only begun anew."""
        for batch in list(self.waiting.values()):
            its = batch.ledger or unstamped_are_of
            if its != ledger and not (batch.lane == "bulk" and supersedes(ledger, its)):
                self.remove(batch)

    def close(self) -> None:
        self._file.close()
        # Explicitly, because a forked rank may share the descriptor.
        fcntl.flock(self._lock, fcntl.LOCK_UN)
        os.close(self._lock)

    def _write(self, record: Batch | _Done | Bookmarks) -> None:
        self._apply(record)
        was_behind, self._is_behind = self._is_behind, True
        if self._unspooled and isinstance(record, Bookmarks):
            return  # a successor must read those lines again
        with self._best_effort():
            try:
                self._file.append([_encode(record)], sync=False)
            except OSError:
                if isinstance(record, Batch):
                    self._unspooled.add(_Done(record.incarnation, record.lane, record.first))
                raise
            self._is_behind = was_behind
            if self._file.size_bytes > 2 * self._waiting_bytes + MAX_DEAD_BYTES:
                self._compact()

    def _apply(self, record: Batch | _Done | Bookmarks) -> None:
        if isinstance(record, Bookmarks):
            self.bookmarks = record
        elif isinstance(record, Batch):
            self.waiting[_Done(record.incarnation, record.lane, record.first)] = record
            self._waiting_bytes += len(record.payload)
        elif batch := self.waiting.pop(record, None):
            self._waiting_bytes -= len(batch.payload)
            self._unspooled.discard(record)

    def _keep_lock(self) -> None:
        """A folder that was emptied may be another agent's now."""
        path = self._folder / "lock"
        if not (path.exists() and os.path.samestat(os.fstat(self._lock), path.stat())):
            former, self._lock = self._lock, _lock(self._folder)
            os.close(former)

    @contextmanager
    def _replacing(self, path: Path) -> Iterator[Path]:
        """An agent that takes the folder after the check removes the draft, so the rename fails."""
        try:
            yield self._draft
            self._keep_lock()
            self._draft.replace(path)
        except OSError:
            self._draft.unlink(missing_ok=True)
            raise

    def _compact(self) -> None:
        self._draft.unlink(missing_ok=True)
        kept = [*self.waiting.values(), *([self.bookmarks] if self.bookmarks else [])]
        fresh = LogFile(self._draft, "spool")
        try:
            with self._replacing(self._path):
                fresh.append([_encode(record) for record in kept], sync=False)
        except OSError:
            fresh.close()
            raise
        self._file.close()
        self._file = fresh
        self._unspooled.clear()

    @contextmanager
    def _best_effort(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if not self._failing:
                _log.error("cannot write the spool", folder=str(self._folder), error=str(error))
            self._failing = True
        else:
            self._failing = False
