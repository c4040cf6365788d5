"""The ledger on disk.

    ledger.log             votes, and the values since the last volume
    ledger/NUMBER.log      a volume: the values from that slot on, compressed. See `thinning`
    ledger/READER.snapshot what the deciding process, or the API, had made of the values

Volumes are durable before the log is replaced by one without their values, so a crash between the
two leaves some values twice. A damaged volume ends the run of them that counts: all after it is
fetched from peers again, as after any hole in the log.
"""

import hashlib
import sys
from bisect import bisect_right
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import msgspec
import structlog
import zstandard

from firstfault.ledger.chosen import SlotMark, Volume
from firstfault.ledger.messages import Write
from firstfault.ledger.snapshot import StateSnapshot
from firstfault.store.disk import REAL_DISK, Disk, make_folder
from firstfault.store.extent import Extent
from firstfault.store.logfile import LogFile, flaw_of, read_records, write_records
from firstfault.store.wholeness import Wholeness

LEDGER_FILE, LEDGER_KIND = "ledger.log", "ledger"
DECIDER, API = READERS = ("decider", "api")
VOLUMES_FOLDER, _VOLUME, _SNAPSHOT = "ledger", "volume", "snapshot"

_log = structlog.get_logger()


class LostVolume(OSError):
    """It is damaged or gone. Only a new start fetches its values again."""


@cache
def code_digest() -> str:
    """Of this package's source and of what pickles it. Any change makes snapshots start afresh."""
    digest = hashlib.sha256(f"{sys.version_info[:2]} {msgspec.__version__}".encode())
    for path in sorted(Path(__file__).parents[1].rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:32]


class Volumes:
    """Any process may read them at any time. Methods block, and raise OSError."""

    def __init__(self, data: Path) -> None:
        self._folder = data / VOLUMES_FOLDER

    def end(self) -> SlotMark:
        """Checks every volume, and says how far they go with none missing or damaged."""
        end = SlotMark()
        while (path := self._path(end.slot)).exists():
            found = read_records(path, _VOLUME)
            if len(found) != 2 or (marks := _decode_marks(found[0]))[0] != end:
                break
            end = marks[1]
        return end

    def is_damaged_at(self, end: SlotMark) -> bool:
        """Whether `end` stopped at a damaged volume."""
        return self._path(end.slot).exists() and self.end() == end

    def read(self, slot: int) -> Volume:
        """From that slot to the end of its volume."""
        firsts = self._firsts()
        path = self._path(firsts[bisect_right(firsts, slot) - 1] if firsts else 0)
        found = read_records(path, _VOLUME) if firsts else []
        if len(found) == 2 and (marks := _decode_marks(found[0]))[0].slot <= slot < marks[1].slot:
            return Volume(*marks, _decode_values(zstandard.decompress(found[1]))).since(slot)
        raise LostVolume(f"{path} is damaged; a restart of this coordinator repairs it from peers")

    def values(self, first: int, end: int) -> Iterator[bytes]:
        while first < end:
            volume = self.read(first)
            yield from volume.values[: end - first]
            first = volume.end.slot

    def write(self, volume: Volume, disk: Disk = REAL_DISK) -> int:
        """Returns its size."""
        make_folder(self._folder)
        marks = msgspec.msgpack.encode((volume.start, volume.end))
        values = zstandard.compress(msgspec.msgpack.encode(volume.values))
        write_records(path := self._path(volume.start.slot), _VOLUME, [marks, values], disk)
        return path.stat().st_size

    def sizes(self) -> dict[int, int]:
        """By first slot, in order."""
        return {first: self._path(first).stat().st_size for first in self._firsts()}

    def snapshot(self, reader: str) -> StateSnapshot | None:
        """None unless there is a sound one that this code made."""
        try:
            (body,) = read_records(self._folder / f"{reader}.{_SNAPSHOT}", _SNAPSHOT)
            found = msgspec.msgpack.decode(body, type=StateSnapshot)
        except (OSError, ValueError, msgspec.DecodeError):
            return None
        return found if found.code == code_digest() else None

    def save(self, reader: str, snapshot: StateSnapshot) -> None:
        make_folder(self._folder)
        path = self._folder / f"{reader}.{_SNAPSHOT}"
        write_records(path, _SNAPSHOT, [msgspec.msgpack.encode(snapshot)])

    def _firsts(self) -> list[int]:
        return sorted(int(path.stem) for path in self._folder.glob("[0-9]" * 12 + ".log"))

    def _path(self, first: int) -> Path:
        return self._folder / f"{first:012}.log"


class LedgerFiles:
    """For the one process that writes. Methods block, and raise OSError."""

    def __init__(self, data: Path, disk: Disk = REAL_DISK) -> None:
        self.data, self.volumes, self._disk = data, Volumes(data), disk
        self.wholeness, path = Wholeness(data, disk=disk), data / LEDGER_FILE
        self.wholeness.note(path, flaw_of(path, LEDGER_KIND))
        self._had_log = path.exists()
        self.log = LogFile(path, LEDGER_KIND, disk)
        self._archived = 0  # the slot at which the volumes end
        self.has_lost_its_end = False  # and not by an operator's restoring or removing it
        if self.log.damage != "none":
            self.wholeness.note(path, flaw_of(path, LEDGER_KIND))
            _log.warning("the ledger's log is damaged", damage=self.log.damage)

    def recover(self) -> tuple[list[bytes], SlotMark]:
        """The log's facts, and where the volumes end. Call it once."""
        facts, archived = self.log.take_recovered(), self.volumes.end()
        if self.volumes.is_damaged_at(archived):
            _log.warning("a volume of the ledger is damaged", slot=archived.slot)
            self.wholeness.spoil()
        self._archived, extent = archived.slot, self.wholeness.extent
        # A further volume may have come with a shorter log, just before a crash.
        reached = Extent(last=archived.slot, open_bytes=self.log.size_bytes)
        if extent.found and reached < extent.found:
            _log.warning("the end of the ledger is missing")
            self.wholeness.spoil()
            is_moved_aside = not (self._had_log or archived.slot)
            self.has_lost_its_end = not (extent.is_suspect or is_moved_aside)
        return facts, archived

    def write(self, write: Write) -> None:
        if not write.volumes:
            self.log.append(write.records, then=self._save_extent)
            return
        for volume in write.volumes:
            self.volumes.write(volume, self._disk)
        write_records(self.log.path, LEDGER_KIND, write.records, self._disk)
        old, self.log = self.log, LogFile(self.log.path, LEDGER_KIND, self._disk)
        self.log.take_recovered()
        old.close()
        self._archived = write.volumes[-1].end.slot
        self._save_extent(self.log.size_bytes)

    def _save_extent(self, log_bytes: int) -> None:
        self.wholeness.reach(Extent(last=self._archived, open_bytes=log_bytes))


_decode_marks = msgspec.msgpack.Decoder(tuple[SlotMark, SlotMark]).decode
_decode_values = msgspec.msgpack.Decoder(tuple[bytes, ...]).decode
