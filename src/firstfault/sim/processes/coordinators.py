"""Real coordinators, on machines that misbehave.

A coordinator is several processes, with threads for its disk. So its machine's conditions are
in memory that all of them share with the harness, and its seams read them on every call.
"""

import errno
import mmap
import os
import random
import shutil
import struct
import time
from pathlib import Path

from firstfault.coordinator.machine import Machine
from firstfault.sim.physical.physics import Physics
from firstfault.store.disk import Disk
from firstfault.wire.peers import Peer

_CONDITIONS = struct.Struct("qqq")  # wall offset in ns; disk trouble; a bit for each peer cut off
_TROUBLES = (None, "disk", "disk_full")
_SYNCED = struct.Struct("q")
_POLL_S = 0.005
_FLIPPED_BYTES = 16


class SimulatedMachine(Disk):
    """One coordinator's. Make it before the fork server, so that both sides share its memory."""

    def __init__(self, name: str, everyone: tuple[str, ...], data: Path, loses_power: bool) -> None:
        self._name, self._everyone, self._data = name, everyone, data
        self._memory = mmap.mmap(-1, _CONDITIONS.size)
        self._old = data.with_name(f"{name}.old")
        # How much of each file has been synced. Keeping that costs, so only where it matters.
        self._marks = data.with_name(f"{name}.synced") if loses_power else None

    def update(self, physics: Physics) -> None:
        name = self._name
        cut = (not physics.coordinators_open(name, other) for other in self._everyone)
        bits = sum(is_cut << number for number, is_cut in enumerate(cut))
        trouble = _TROUBLES.index(physics.disk_trouble(name))
        self._memory[:] = _CONDITIONS.pack(physics.wall_offset_ns(name), trouble, bits)

    def seams(self) -> Machine:
        return Machine(disk=self, gate=self._gate, wall_ns=self._wall_ns)

    def write(self, fd: int, path: Path, data: bytes, offset: int) -> None:
        if self._wait_for_disk() == "disk_full":
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))
        if self._marks and not self._mark(self._marks, path).exists():
            self._set_mark(self._marks, path, offset)
        super().write(fd, path, data, offset)

    def sync(self, fd: int, path: Path) -> None:
        self._wait_for_disk()
        size = os.fstat(fd).st_size
        super().sync(fd, path)
        if self._marks:
            self._set_mark(self._marks, path, size)

    def keep_a_copy(self) -> None:
        """The disk as it is now is the one that an "old" disk goes back to."""
        if not self._old.exists():
            shutil.copytree(self._data, self._old, ignore=_not_regular)

    def lose_power(self) -> None:
        """Drops every write that was not synced."""
        for path in self._files():
            if self._marks and (mark := self._mark(self._marks, path)).exists():
                (synced,) = _SYNCED.unpack(mark.read_bytes() or bytes(_SYNCED.size))
                os.truncate(path, min(synced, path.stat().st_size))

    def swap_disk(self, disk: str, draw: random.Random) -> None:
        if disk == "intact":
            return
        if self._marks:
            shutil.rmtree(self._marks, ignore_errors=True)
        if disk == "corrupt":
            for path in self._files():
                _flip_bytes(path, draw)
            return
        shutil.rmtree(self._data, ignore_errors=True)
        if disk == "old" and self._old.exists():
            shutil.copytree(self._old, self._data)

    def _files(self) -> list[Path]:
        return sorted(self._data.rglob("*.log"))

    def _wall_ns(self) -> int:
        return time.time_ns() + int(_CONDITIONS.unpack_from(self._memory)[0])

    def _gate(self, peer: Peer, outbound: bool) -> bool:
        if peer.role != "coordinator":
            return True  # a host that is cut off drops its own traffic
        return not _CONDITIONS.unpack_from(self._memory)[2] >> self._everyone.index(peer.name) & 1

    def _wait_for_disk(self) -> str | None:
        while (trouble := _TROUBLES[int(_CONDITIONS.unpack_from(self._memory)[1])]) == "disk":
            time.sleep(_POLL_S)
        return trouble

    def _mark(self, marks: Path, path: Path) -> Path:
        return marks / f"{path.parent.name}-{path.name}"

    def _set_mark(self, marks: Path, path: Path, size: int) -> None:
        marks.mkdir(exist_ok=True)
        # Overwritten in place, so that being killed here cannot erase an earlier mark.
        fd = os.open(self._mark(marks, path), os.O_WRONLY | os.O_CREAT, 0o600)
        os.pwrite(fd, _SYNCED.pack(size), 0)
        os.close(fd)


def _not_regular(folder: str, names: list[str]) -> list[str]:
    return [name for name in names if Path(folder, name).is_socket()]


def _flip_bytes(path: Path, draw: random.Random) -> None:
    with path.open("r+b") as file:
        file.seek(at := draw.randrange(path.stat().st_size or 1))
        flipped = bytes(byte ^ 0xFF for byte in file.read(_FLIPPED_BYTES))
        file.seek(at)
        file.write(flipped)
