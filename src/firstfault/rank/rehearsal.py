"""The scratch folder of `firstfault run --rehearse`, in which its ranks note what has happened."""

import os
from contextlib import suppress
from enum import StrEnum
from pathlib import Path

VARIABLE = "FIRSTFAULT_REHEARSAL"  # tells ranks where the folder is

# A rehearsal goes in rounds of so many steps, and no loop outlasts its round.
ROUND_STEPS = 10
KILL_AT, CHECKPOINT_STEPS, RESTART_AT = 2, 5, 7


class Event(StrEnum):
    FAULT = "fault"  # with the words for the latest one
    REJOINED = "rejoined"  # a replacement's own gradient has counted
    RESUMED = "resumed"  # a restarted job has repeated a step from before, and gone on
    DIFFERED = "differed"  # a replica's state had to be corrected from its twins'
    UNVERIFIED = "unverified"  # with the reason


class Scratch:
    def __init__(self, folder: Path) -> None:
        self.folder, self.checkpoints = folder, folder / "checkpoints"

    @classmethod
    def from_environment(cls) -> "Scratch | None":
        return cls(Path(folder)) if (folder := os.environ.get(VARIABLE)) else None

    def export(self, path: str | os.PathLike[str]) -> Path:
        """Where a file goes that the script has asked for at `path`."""
        return self.folder.joinpath("exports", *Path(os.path.abspath(path)).parts[1:])

    def is_first(self, name: str) -> bool:
        """True for one call with that name, in all processes."""
        with suppress(FileExistsError):
            (self.folder / name).touch(exist_ok=False)
            return True
        return False

    def note(self, event: Event, text: str = "") -> None:
        (self.folder / event).write_text(text, "utf-8")

    def noted(self, event: Event) -> str | None:
        with suppress(FileNotFoundError):
            return (self.folder / event).read_text("utf-8", "replace")
        return None
