"""The record of one run: what clients sent and got back, and what was done to the cluster.

Every note has a `kind` and `at_s`. All processes share one machine, so times are on its wall clock,
which is also the clock of a ledger entry's `wall_ns`.
"""

import json
import threading
import time
from pathlib import Path
from typing import Any

FORMAT = 3
Note = dict[str, Any]


class History:
    """Appends notes to a file from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()
        self.note("format", version=FORMAT)

    def note(self, kind: str, **fields: Any) -> None:
        with self._lock:
            self._file.write(json.dumps({"kind": kind, "at_s": time.time(), **fields}) + "\n")

    def close(self) -> None:
        self._file.close()


def load(path: Path) -> list[Note]:
    with path.open(encoding="utf-8") as lines:
        notes = [json.loads(line) for line in lines]
    if not notes or notes[0].get("version") != FORMAT:
        raise ValueError(f"{path} is not a history of format {FORMAT}")
    return notes


def of(notes: list[Note], *kinds: str) -> list[Note]:
    return [note for note in notes if note["kind"] in kinds]
