"""What each process of a generated loop notes down, in a way that survives its being killed."""

import os
import pickle
import time
from types import SimpleNamespace


class Journal:
    def __init__(self, folder, replica, shard):
        self._file = (folder / f"journal-{time.monotonic_ns()}-{os.getpid()}").open(
            "ab", buffering=0
        )
        self._who = {"process": self._file.name, "replica": replica, "shard": shard}

    def note(self, kind, **facts):
        self._file.write(
            pickle.dumps({"kind": kind, "at_s": time.monotonic(), **self._who, **facts})
        )


def read(folder):
    """All notes, in the order of the machine's clock."""
    notes = []
    for path in folder.glob("journal-*"):
        with path.open("rb") as file:
            try:
                while True:
                    notes.append(SimpleNamespace(**pickle.load(file)))
            except (EOFError, pickle.UnpicklingError):  # its end, or a note that a kill cut short
                pass
    return sorted(notes, key=lambda note: note.at_s)
