"""Puts off the removal of a framework's checkpoint while the job may go back to it.

The job's own checkpoints hold the path of the best model so far. Rotation would remove that as
soon as there is a better one, which a restart or a rollback may never train again.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from firstfault.rank.disk import numbered
from firstfault.torch.state.tracked import Uncompared


class Rotation(Uncompared):
    def __init__(self, checkpoints: Path, interval: int, remove: Callable[[Path], object]) -> None:
        self._checkpoints, self._interval, self._remove = checkpoints, interval, remove
        self._since: dict[str, int] = {}  # the step from which the job's state names each
        self._until: dict[str, int] = {}  # for those that are to go, in that order

    def state_dict(self) -> dict[str, Any]:
        since, until = list(self._since.items()), list(self._until.items())
        return {"since": since, "until": until, "of": str(self._checkpoints)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """In a copy of the job's folder, those files are another run's, which may need them."""
        if state.get("of") == str(self._checkpoints):
            self._since, self._until = dict(state["since"]), dict(state["until"])

    def note(self, path: str | Path, step: int = 0) -> None:
        """The state names it, from that step unless it did before."""
        self._since.setdefault(str(path), step)
        self._until.pop(str(path), None)

    def remove(self, path: Path, step: int) -> None:
        """One that was never noted goes at once."""
        if str(path) not in self._since:
            self._remove(path)
            return
        self._until.setdefault(str(path), step)
        saved = {*numbered((each.name for each in self._checkpoints.glob("lineage-*/*")), "step-")}
        # The latest may be named by a checkpoint that is out of turn, and has no folder yet.
        for old, until in list(self._until.items())[:-1]:
            due = until - until % self._interval
            steps = saved | {due} if due > max(saved, default=0) else saved
            if not any(self._since[old] <= each <= until for each in steps):
                self._drop(old)

    def end(self) -> None:
        """After the loop, whose last checkpoint names none of those."""
        for old in list(self._until):
            self._drop(old)

    def _drop(self, path: str) -> None:
        del self._since[path], self._until[path]
        self._remove(Path(path))
