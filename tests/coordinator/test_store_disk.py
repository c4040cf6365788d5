"""What a store says of its disk."""

import asyncio
import errno
import time

from firstfault.coordinator import store_disk
from firstfault.store.core import EvidenceStore
from firstfault.store.disk import Disk
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Store
from firstfault.store.segments import Segments
from tests.store.batches import batch


class Full(Disk):
    is_full, failures = True, 0

    def write(self, fd, path, data, offset):
        if self.is_full and path.name != "extent":
            self.failures += 1
            raise OSError(errno.ENOSPC, "No space left on device")
        super().write(fd, path, data, offset)


def test_a_failed_write_is_shown_until_there_is_room_though_nothing_more_comes(
    tmp_path, monkeypatch
):
    async def until(holds):
        deadline_s = time.monotonic() + 30
        while not holds():
            assert time.monotonic() < deadline_s
            await asyncio.sleep(0.01)

    async def scenario():
        store = EvidenceStore("bulk", (), Holdings())
        shell = store_disk.StoreDisk(segments, store, lambda *_: None, print)
        shell.store(Store("bulk", (batch(),)))
        await until(lambda: disk.failures > 3)
        assert "No space left" in shell.status(0, 0).trouble
        disk.is_full = False
        await until(lambda: not shell.status(0, 0).trouble)

    monkeypatch.setattr(store_disk, "EXPIRY_GAP_S", 0.01)
    monkeypatch.setattr(store_disk, "TRIAL_GAP_S", 0.01, raising=False)
    segments = Segments(tmp_path, 1 << 20, 1 << 30, 3600, disk := Full())
    asyncio.run(scenario())
    assert not list(segments.recover()) and not list(tmp_path.glob("trial*"))
