"""Keeps the ledger's volumes within their limit, by deleting the oldest bundles.

Bundles are nearly all of a ledger's bytes, and nothing is decided from them again. Every record
stays, so the state is still a fold over all of them, and a peer still catches up by copying them.
Each coordinator thins by itself, and needs no agreement. It thins only volumes that it has held
for `keep_hours` of its own running time, all of it with a notice in `status`. So no wall clock is
trusted, and an upgrade deletes nothing at once. See journal/bounding-the-ledger.md.
"""

import asyncio
import os
import shutil
from contextlib import suppress
from pathlib import Path

import structlog
from msgspec import DecodeError, Raw, Struct, msgpack

from firstfault import records
from firstfault.config.cluster import LEAST_LEDGER_GIB, RetentionTable
from firstfault.coordinator.ledger_files import VOLUMES_FOLDER, LostVolume, Volumes
from firstfault.coordinator.local import LocalClient, NoQuorum
from firstfault.coordinator.machine import Machine
from firstfault.ledger import digests
from firstfault.store.logfile import read_records, write_records

LOOK_EVERY_S = 5.0
NOTICE_FILE = NOTICE_KIND = "notice"
NOTICE_SHARE = 0.5  # of the limit
FREE_SHARE = 0.1  # of the disk, which a ledger with no limit of its own leaves free

_log = structlog.get_logger()
_fields = msgpack.Decoder(dict[str, Raw]).decode


class _Notice(Struct, array_like=True):
    """In a file, for as long as the limit is near."""

    ran_s: float  # since the volumes ended at `end`
    end: int
    due: int = 0  # the volumes before this slot have had their time
    due_after_s: float = 0.0  # which was this long


def thinned(before: bytes, value: bytes) -> bytes:
    """The value without its bundle. All else stays as its proposer's release wrote it."""
    if b"bundle" not in value or not _may_lose_its_bundle(records.decode(value).record):
        return value
    entry = _fields(value)
    record = _fields(entry["record"]) | {"bundle": b""}
    thin = msgpack.encode(entry | {"record": record, "thinned": digests.stamp(before, value)})
    return thin if len(thin) < len(value) else value


def _may_lose_its_bundle(record: records.Record) -> bool:
    if isinstance(record, records.Ruling) and record.verdict.findings[0].trouble == "slow":
        return False  # `report` costs a slow host from the times in its bundle
    return bool(getattr(record, "bundle", b""))


class Thinner:
    def __init__(self, data: Path, retention: RetentionTable, machine: Machine) -> None:
        # It may be paused, and wake once another directory has taken this one's name.
        self._data = data = Path(f"/proc/self/fd/{os.open(data, os.O_DIRECTORY)}")
        self._volumes, self._notice_path = Volumes(data), data / VOLUMES_FOLDER / NOTICE_FILE
        self.notice = ""  # for `status`
        self._retention, self._machine = retention, machine
        self._done: set[int] = set()  # the first slots of volumes that have nothing more to give

    async def run(self, local: LocalClient) -> None:
        while True:
            await asyncio.sleep(
                LOOK_EVERY_S
            )  # first, so that no start counts time that it never ran
            with suppress(NoQuorum):
                await asyncio.to_thread(self.thin, await local.archived(), LOOK_EVERY_S)
            local.notes = (self.notice,) if self.notice else ()

    def thin(self, end: int, ran_s: float = 0.0) -> None:
        """The deciding process writes no volume before `end` again. It blocks.

        `ran_s` is how long the coordinator has run since the last call.
        """
        try:
            sizes = self._volumes.sizes()
            limit_gib = self._limit_gib(used_gib := sum(sizes.values()) / 2**30)
            over_bytes = (used_gib - limit_gib) * 2**30
            due = self._give_notice(used_gib, limit_gib, end, ran_s)
            for first, size_bytes in sizes.items():
                if over_bytes > 0 and first < min(due, end) and first not in self._done:
                    over_bytes -= size_bytes - (self._thin(first) or size_bytes)
        except OSError as error:
            _log.warning("cannot delete the oldest bundles", error=str(error))

    def _limit_gib(self, used_gib: float) -> float:
        """Unless one is set, it is what the disk has room for."""
        if self._retention.ledger_gib is not None:
            return self._retention.ledger_gib
        disk = shutil.disk_usage(self._data)
        return max(LEAST_LEDGER_GIB, used_gib + (disk.free - FREE_SHARE * disk.total) / 2**30)

    def _give_notice(self, used_gib: float, limit_gib: float, end: int, ran_s: float) -> int:
        """Returns the slot before which volumes have had it for long enough."""
        if used_gib < NOTICE_SHARE * limit_gib:
            self.notice = ""
            self._notice_path.unlink(missing_ok=True)
            return 0
        remedy = (
            "raise `retention.ledger_gib`" if self._retention.ledger_gib else "enlarge its disk"
        )
        self.notice = (
            f"The ledger takes {used_gib:.3g} GiB. Past {limit_gib:.3g}, the oldest verdicts lose"
            f" their bundles. To keep those, {remedy} or take a backup."
        )
        try:
            found = msgpack.decode(
                b"".join(read_records(self._notice_path, NOTICE_KIND)), type=_Notice
            )
            found.ran_s += ran_s
        except (FileNotFoundError, ValueError, DecodeError):
            found = _Notice(0.0, end)
        keep_s = self._retention.keep_hours * 3600
        if found.ran_s >= keep_s:
            found = _Notice(0.0, end, found.end, found.ran_s)
        write_records(self._notice_path, NOTICE_KIND, [msgpack.encode(found)], self._machine.disk)
        return found.due if found.due_after_s >= keep_s else 0

    def _thin(self, first: int) -> int:
        """Returns the volume's size, if that has changed."""
        try:
            volume = self._volumes.read(first)
        except LostVolume:  # whoever next needs it has it repaired
            self._done.add(first)
            return 0
        thin = volume.mapped(thinned)
        size_bytes = self._volumes.write(thin, self._machine.disk) if thin != volume else 0
        self._done.add(first)
        return size_bytes
