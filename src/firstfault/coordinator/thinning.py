"""Keeps the ledger's volumes within `retention.ledger_gib`, by deleting the oldest bundles.

Bundles are nearly all of a ledger's bytes, and nothing is decided from them again. Every record
stays, so the state is still a fold over all of them, and a peer still catches up by copying them.
Each coordinator thins by itself, and needs no agreement. See journal/bounding-the-ledger.md.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import structlog
from msgspec import Raw, msgpack

from firstfault import records
from firstfault.config.cluster import RetentionTable
from firstfault.coordinator.ledger_files import LostVolume, Volumes
from firstfault.coordinator.local import NoQuorum
from firstfault.coordinator.machine import Machine
from firstfault.ledger import digests

LOOK_EVERY_S = 10.0

_log = structlog.get_logger()
_fields = msgpack.Decoder(dict[str, Raw]).decode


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
        self._volumes = Volumes(Path(f"/proc/self/fd/{os.open(data, os.O_DIRECTORY)}"))
        self._retention, self._machine = retention, machine
        self._done: set[int] = set()  # the first slots of volumes that have nothing more to give

    async def run(self, archived: Callable[[], Awaitable[int]]) -> None:
        """`archived` gives the slot before which the deciding process writes no volume again."""
        while True:
            with suppress(NoQuorum):
                await asyncio.to_thread(self.thin, await archived())
            await asyncio.sleep(LOOK_EVERY_S)

    def thin(self, end: int) -> None:
        """It blocks."""
        try:
            sizes = self._volumes.sizes()
            over_bytes = sum(sizes.values()) - self._retention.ledger_gib * 2**30
            for first, size_bytes in sizes.items():
                if over_bytes > 0 and first < end and first not in self._done:
                    over_bytes -= size_bytes - (self._thin(first) or size_bytes)
        except OSError as error:
            _log.warning("cannot delete the oldest bundles", error=str(error))

    def _thin(self, first: int) -> int:
        """Returns the volume's size, if that has changed."""
        try:
            volume = self._volumes.read(first)
        except LostVolume:  # whoever next needs it has it repaired
            self._done.add(first)
            return 0
        age_ns = self._machine.wall_ns() - records.decode(volume.values[-1]).wall_ns
        if abs(age_ns) < self._retention.keep_hours * 3600e9:
            return 0
        thin = volume.mapped(thinned)
        size_bytes = self._volumes.write(thin, self._machine.disk) if thin != volume else 0
        self._done.add(first)
        return size_bytes
