"""Tells what the script has set on a stream's source from what reading that has changed.

The script's settings are the seal's matter. All else that changes is *carried* from pass to pass,
and a new process must bring it about before it may take other contents for augmentation.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch

from firstfault.torch.state import dataloaders
from firstfault.torch.state.counts import Counts
from firstfault.torch.state.ordering import Ordering
from firstfault.torch.state.survey import FEW, Cover, Survey, is_under

Condition = dict[str, bytes]


def condition_of(found: Ordering) -> Condition:
    """Of all that decides what its items hold. A sampler's part is shown by its indices."""
    source = found.parts[""]
    roots = {"": source}
    if dataloaders.is_indexed(source):
        roots = {".dataset": source.dataset, ".collate_fn": source.collate_fn}
    return condition_of_all(roots | found.variables())


def condition_of_all(roots: dict[str, object]) -> Condition:
    seen = Survey(roots, Cover((), kinds=(torch.nn.Module, Counts)), ())
    return {name: seen.value(name) + seen.plain.get(name, b"") for name in seen.depths}


class Edits:
    def __init__(self) -> None:
        self.tracked: Sequence[object] = ()  # shared state, which the source may read
        self.by_script: set[str] = set()
        self.shuffled: set[str] = set()  # since the last read
        self.moves_its_data = False  # reading has changed the data set
        self._samples: set[str] = set()  # those of the script's that are no settings
        self._as_left: dict[str, Any] | None = None
        self.first: Condition = {}  # as this process's first pass began

    def note(self, found: Ordering) -> dict[str, Any]:
        """Returns the settings, which only the script can have changed since the last read."""
        before, now = self._as_left, found.settings()
        for path, mark in now.items() - before.items() if before is not None else ():
            if not found.is_restored(path, self.tracked):
                self.by_script.add(path)
                was = (before or {}).get(path)
                if type(mark) is type(was) is tuple and mark[0] == was[0] > FEW:
                    self._samples.add(path)
                    self.shuffled.add(_named(path))
        self._as_left = now
        return now

    @contextmanager
    def reading(self, found: Callable[[], Ordering]) -> Iterator[None]:
        before = self.note(found())
        try:
            yield
        finally:
            self._as_left = found().settings()
            moved = {path for path, _ in self._as_left.items() - before.items()}
            self.by_script -= moved
            self.moves_its_data |= any(each.startswith(".dataset.") for each in moved)

    def carried(self, found: Ordering, now: Condition, before: Condition) -> Condition:
        """As a pass begins: what is not as it was in the first, or was carried into the last."""
        first = self.first = self.first or now
        values = found.parts | found.variables()
        tracked = (path for path, each in values.items() if any(each is t for t in self.tracked))
        settings = [*map(_named, (*tracked, *self.by_script - self._samples))]
        names = {name for name, _ in now.items() ^ first.items()}.union(before)
        return {name: now.get(name, b"") for name in sorted(names) if not is_under(name, settings)}


def _named(path: str) -> str:
    """As a survey has it."""
    return re.sub(r"\[\d+]", "", path)
