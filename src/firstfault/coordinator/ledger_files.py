"""The ledger on disk: `ledger.log` has the votes, and the values since the last of its `volumes`.

Volumes are durable before the log is replaced by one without their values, so a crash between the
two leaves some values twice.
"""

from pathlib import Path

import structlog

from firstfault.coordinator.volumes import Volumes
from firstfault.ledger.chosen import SlotMark
from firstfault.ledger.messages import Write
from firstfault.store.disk import REAL_DISK, Disk
from firstfault.store.extent import Extent
from firstfault.store.logfile import LogFile, flaw_of, write_records
from firstfault.store.wholeness import Wholeness

LEDGER_FILE, LEDGER_KIND = "ledger.log", "ledger"
CHECKED_AT_START_BYTES = 1 << 30  # of volumes, which takes a second. `tidy` checks the rest

_log = structlog.get_logger()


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
        facts, archived = self.log.take_recovered(), self.volumes.end(CHECKED_AT_START_BYTES)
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

    def tidy(self, archived: int) -> bool:
        """Compacts or checks a volume, if any is due. Another thread than the writer's may."""
        volumes = self.volumes
        try:
            if volumes.compact_one(archived, self._disk) or volumes.check_one(archived):
                return True
        except OSError:
            volumes.note_damage(True)
            raise
        volumes.note_damage(False)
        return False

    def _save_extent(self, log_bytes: int) -> None:
        self.wholeness.reach(Extent(last=self._archived, open_bytes=log_bytes))
