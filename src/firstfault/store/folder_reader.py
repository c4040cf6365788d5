"""Reads the segments of a folder that another process writes, and remembers what was amiss.

A hole may have been repaired long ago, and a missing file may have expired. Only the writer can
tell, so it is shown the `findings` before a search is called complete.
"""

import threading
from pathlib import Path

from firstfault.store.extent import ExtentFile
from firstfault.store.logfile import HEADER_BYTES, LogRecord, Scan, scan
from firstfault.store.messages import Findings
from firstfault.store.segments import KIND, segment_numbers, segment_path, size_of
from firstfault.store.wholeness import repaired_flaws


def scan_segment(segment: Path, offset: int = 0) -> Scan:
    try:
        return scan(segment, KIND, offset)
    except FileNotFoundError:
        return Scan([], "none", b"")  # it has just expired, or else `findings` will lack it


class FolderReader:
    """Any thread may use it."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._read_to: dict[int, int] = {}
        self._holes: dict[tuple[int, int, int], bool] = {}  # and whether each has been checked
        self._lock = threading.Lock()

    def read(self, number: int, offset: int) -> list[LogRecord]:
        """Less any record that is not yet synced, and so may be undone and stored elsewhere."""
        extent, before = ExtentFile(self._folder), self._read_to.get(number, 0)
        reach = None if extent.is_suspect else extent.found
        synced = (reach.last, reach.open_bytes) if reach else (number + 1, 0)
        found = scan_segment(segment_path(self._folder, number), offset)
        end = found.records[-1].end if found.records else offset
        holes = [hole for hole in found.holes(offset) if (number, hole[0]) < synced]
        if end < before:
            holes.append((end, before))
        if found.damage == "corrupt" and not found.marker:
            holes.append((0, HEADER_BYTES))
        with self._lock:
            if found.records:
                self._read_to[number] = max(end, self._read_to.get(number, 0))
            for hole in holes:
                self._holes.setdefault((number, *hole), False)
        return [record for record in found.records if (number, record.end) <= synced]

    @property
    def has_unchecked_holes(self) -> bool:
        with self._lock:
            return not all(self._holes.values())

    def findings(self) -> Findings:
        numbers = set(segment_numbers(self._folder))
        with self._lock:
            self._read_to = {n: end for n, end in self._read_to.items() if n in numbers}
            self._holes = {at: checked for at, checked in self._holes.items() if at[0] in numbers}
            unchecked = frozenset(at for at, checked in self._holes.items() if not checked)
            return Findings(dict(self._read_to), unchecked)

    def shows_a_loss(self) -> bool:
        """Whether a start would find one in what has been read. For a folder with no writer."""
        extent, repaired = ExtentFile(self._folder).found, repaired_flaws(self._folder)
        paths = {n: segment_path(self._folder, n) for n in segment_numbers(self._folder)}
        sizes = {number: size_of(path) for number, path in paths.items()}
        if repaired is None or (extent and not extent.is_reached_by(sizes)):
            return True
        holed = {paths[number] for number, _, _ in self.findings().holes if number in paths}
        return any(scan_segment(path).flaw not in (0, repaired.get(path.name)) for path in holed)

    def clear(self, findings: Findings) -> None:
        with self._lock:
            self._holes |= dict.fromkeys(findings.holes, True)
