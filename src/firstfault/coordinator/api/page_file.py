"""Keeps the pages of the API's packed lists on disk, so that its memory does not grow with them.

The file has no name, and goes when the process does. Each start fills it again from a snapshot.
"""

import os
import tempfile
import weakref
from pathlib import Path

from firstfault.recovery.packed import Filed


class PageFile:
    def __init__(self, folder: Path) -> None:
        self._folder, self._size_bytes = folder, 0
        self._fd = -1  # until the first page

    def put(self, page: bytes) -> Filed | None:
        try:
            if self._fd < 0:
                with tempfile.TemporaryFile(dir=self._folder) as file:
                    self._fd = os.dup(file.fileno())
                weakref.finalize(self, os.close, self._fd)
            if os.pwrite(self._fd, page, self._size_bytes) < len(page):
                return None
        except OSError:  # the API must go on answering when the disk is full
            return None
        self._size_bytes += len(page)
        return Filed(self._size_bytes - len(page), len(page))

    def get(self, filed: Filed) -> bytes:
        return os.pread(self._fd, filed.size_bytes, filed.offset)
