"""Merges observations and drops repeated cues, since thousands of ranks make each alike."""

import asyncio
from collections.abc import Callable
from itertools import chain
from typing import Any

from msgspec.structs import replace

from firstfault.sim.history import (
    Acked,
    Applied,
    Exited,
    Observation,
    Offered,
    Passed,
    Spent,
    Spooled,
    Started,
    Timed,
)
from firstfault.sim.processes.control import Cue

# For each kind that can be merged: the fields that must be equal, and those that are added up.
_MERGES: dict[type, tuple[tuple[str, ...], tuple[str, ...]]] = {
    Applied: (
        ("lineage", "view", "step", "members", "batches"),
        ("ranks", "generations", "states"),
    ),
    Started: (("host", "generation"), ("ranks",)),
    Exited: (("host", "generation"), ("ranks",)),
    Acked: ((), ("batches",)),
    Spooled: ((), ("events",)),
    Offered: ((), ("lines",)),
    Passed: (("what", "number"), ("hosts",)),
    Spent: (("step",), ("ranks", "seconds")),
    Timed: (("what",), ("counts",)),
}


class Recorder:
    """A merged observation has the time of its earliest part."""

    def __init__(self, sink: Callable[[list[Observation]], None], gather_s: float) -> None:
        self._sink, self.gather_s = sink, gather_s
        self._gathered: list[Observation] = []

    def add(self, observation: Observation) -> None:
        if not self._gathered:
            asyncio.get_running_loop().call_later(self.gather_s, self.flush)
        self._gathered.append(observation)

    def flush(self) -> None:
        groups: dict[object, list[Observation]] = {}
        for number, seen in enumerate(self._gathered):
            merge = _MERGES.get(type(seen))
            key = (type(seen), *[getattr(seen, name) for name in merge[0]]) if merge else number
            groups.setdefault(key, []).append(seen)
        self._gathered = []
        if groups:
            self._sink([_merged(group) for group in groups.values()])


class Cues:
    """Of a host's many ranks, only the first to get to a moment is news."""

    def __init__(self, sink: Callable[[Cue], None]) -> None:
        self._sink = sink
        self._given: set[Cue] = set()

    def give(self, cue: Cue) -> None:
        if cue.what not in ("step", "acked"):
            if (moment := replace(cue, at_s=0.0)) in self._given:
                return
            self._given.add(moment)
        self._sink(cue)


def _merged(group: list[Observation]) -> Observation:
    if len(group) == 1:
        return group[0]
    at_s = min(seen.at_s for seen in group)
    totals: dict[str, object] = {"at_s": at_s}
    for name in _MERGES[type(group[0])][1]:
        totals[name] = _total([getattr(seen, name) for seen in group])
    if passed := [seen for seen in group if isinstance(seen, Passed)]:
        totals["after_ms"] = tuple(
            ms + round(1000 * (seen.at_s - at_s)) for seen in passed for ms in seen.after_ms
        )
    return replace(group[0], **totals)


def _total(parts: list[Any]) -> object:
    if isinstance(parts[0], dict):
        return {key: sum(part.get(key, 0) for part in parts) for key in set(chain(*parts))}
    return sum(parts) if isinstance(parts[0], int) else tuple(chain(*parts))
