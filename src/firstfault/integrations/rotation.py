"""Puts off the removal of a framework's checkpoint while the job may go back to it.

The job's own checkpoints hold the path of the best model so far. Rotation would remove that as
soon as there is a better one, which a restart or a rollback may never train again.

A file that is saved again under its name, or is still needed as training ends, goes on the `Shelf`.
If the job then goes back to it, it returns as training ends.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from firstfault.integrations.shelf import Shelf
from firstfault.rank.disk import numbered
from firstfault.torch.state.tracked import Uncompared


class Rotation(Uncompared):
    def __init__(
        self,
        checkpoints: Path,
        interval: int,
        remove: Callable[[Path], object],
        shelf: Shelf,
        lineage: str,
    ) -> None:
        self._checkpoints, self._interval, self._remove = checkpoints, interval, remove
        self._shelf, self._lineage, self._has_ended = shelf, lineage, False
        self._versions: dict[str, str] = {}  # of each that is not on the shelf itself
        self._since: dict[str, int] = {}  # the step from which the job's state names each
        self._until: dict[str, int] = {}  # for those that are to go, in that order

    def state_dict(self) -> dict[str, Any]:
        since, until = list(self._since.items()), list(self._until.items())
        versions = list(self._versions.items())
        return {"since": since, "until": until, "versions": versions, "of": str(self._checkpoints)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """In a copy of the job's folder, those files are another run's, which may need them."""
        if state.get("of") == str(self._checkpoints):
            self._since, self._until = dict(state["since"]), dict(state["until"])
            self._versions = dict(state.get("versions", dict.fromkeys(self._since, "0.4.0")))

    def note(self, path: str | Path, step: int = 0) -> None:
        """The state names it, from that step unless it did before."""
        self._since.setdefault(str(path), step)
        self._versions.setdefault(str(path), f"{self._lineage}-{step}")
        self._until.pop(str(path), None)

    def make_way(self, path: Path, step: int) -> None:
        """Before it is saved, perhaps over a file that the job can go back to."""
        name = str(path)
        if self._has_ended:
            return
        is_replaced = self._since.get(name, step) < step
        # Replicas drop old ones at different times, but must all come to each write.
        self._shelf.keep({name: self._versions[name]} if is_replaced else {})
        if is_replaced:
            place = str(self._shelf.place(name, self._versions.pop(name)))
            self._since[place] = self._since.pop(name)
            self._until[place] = self._until.pop(name, step)
            self._drop_the_needless()

    def remove(self, path: Path, step: int) -> None:
        """One that was never noted goes at once."""
        if str(path) not in self._since:
            self._remove(path)
            return
        self._until.setdefault(str(path), step)
        self._drop_the_needless()

    def end(self) -> None:
        """After the loop, whose last checkpoint names none of those that are to go."""
        self._has_ended, saved = True, self._saved_steps()
        needed = [old for old in self._until if self._is_named_at(old, saved)]
        visible = {old: self._versions[old] for old in needed if old in self._versions}
        self._shelf.keep(visible)
        for old in list(self._until):
            if old in visible:
                self._remove(Path(old))
            elif old not in needed:
                self._drop(old)
        for path in sorted(self._versions.keys() - self._until.keys()):
            self._shelf.put_back(path, self._versions[path])

    def _drop_the_needless(self) -> None:
        saved = self._saved_steps()
        # The latest may be named by a checkpoint that is out of turn, and has no folder yet.
        for old, until in list(self._until.items())[:-1]:
            due = until - until % self._interval
            if not self._is_named_at(old, saved | {due} if due > max(saved, default=0) else saved):
                self._drop(old)

    def _saved_steps(self) -> set[int]:
        return {*numbered((each.name for each in self._checkpoints.glob("lineage-*/*")), "step-")}

    def _is_named_at(self, old: str, steps: set[int]) -> bool:
        return any(self._since[old] <= each <= self._until[old] for each in steps)

    def _drop(self, path: str) -> None:
        del self._since[path], self._until[path]
        self._remove(Path(path))
        version = self._versions.pop(path, None)
        if version and (place := self._shelf.place(path, version)).exists():
            self._remove(place)
