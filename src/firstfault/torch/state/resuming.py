"""Brings a new process's source to a recorded place in a pass.

A count is not a place: the same number of items may be other items. So one rule decides whether a
way there has arrived. What it has read must have the contents that the job trained on. The same
labels are enough only if the source stands as it did then, so that the rest can only be noise, or
the script's own settings. The ways are tried from the quickest on, and if none leads there, the
process stops before it trains on the wrong samples.
"""

import copy
import warnings
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, suppress
from math import inf
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader

from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import dataloaders, draws, trails
from firstfault.torch.state.ordering import Ordering, epochs_in
from firstfault.torch.state.passes import CHECKED_ITEMS, END, Failure, Pass, Place


class _Way(NamedTuple):
    loads: bool = False  # the source's state, in place of reading from the start of the pass
    draws_on: bool = False  # the source draws no order as it opens, but may draw for each item
    sets_counts: bool = False  # all that it had as the pass began, and not only its epoch
    opens_alike: bool = False  # or its state holds something from earlier passes, and is needed
    # Of each earlier pass, since a source or its workers may carry something on from those.
    earlier_items: float = 0
    earlier_passes: int | None = None  # only the first so many
    # The parts of its items that had begun again as in the first pass, which has since been read.
    carried: tuple[int, ...] | None = None


class Untouched(NamedTuple):
    """A source as its stream was loaded. What differs later is the script's doing."""

    epochs: dict[str, int]
    states: dict[str, Any]

    @classmethod
    def of(cls, source: object) -> "Untouched":
        ordering = Ordering(source)
        return cls(epochs_in(ordering.counts()), ordering.states())


class Resuming:
    def __init__(
        self,
        source: Any,
        place: Place,
        on_pass: Callable[[int], object],
        rereading: Callable[[], AbstractContextManager[object]],
        untouched: Untouched,
        tracked: list[torch.Generator],
    ) -> None:
        self._tracked = [(each, each.get_state()) for each in tracked]  # which are in place
        self._source, self._place, self._on_pass = source, place, on_pass
        self._rereading, self._ordering = rereading, Ordering(source)
        now = Untouched.of(source)
        self._scripts_epochs = dict(now.epochs.items() - untouched.epochs.items())
        self._scripts_states = {p: now.states[p] for p in _changed(untouched.states, now.states)}

    def reach(self) -> tuple[Pass, Any]:
        """Returns the pass, and the first item after that place."""
        place, source = self._place, self._source
        unloaded = list(self._unloaded()) if place.state is not None and place.trail else []
        for tried, way in enumerate(self._ways()):
            if tried and place.skip < place.read and way == _Way():
                warnings.warn(
                    f"the state of {type(source).__name__} does not give the items that came after "
                    f"it, so its stream reads {place.read} again; if they differ only by "
                    "augmentation, write `job.stream(loader, checked=False)`",
                    stacklevel=1,
                )
            if way.earlier_passes:
                warnings.warn(
                    f"reading changes the data set in the workers of {type(source).__name__}, so "
                    f"its stream reads {way.earlier_passes} earlier passes again; if that changes "
                    "only augmentation, write `job.stream(loader, checked=False)`",
                    stacklevel=1,
                )
            if tried:
                dataloaders.drop_workers(source)
                for each, state in unloaded:
                    each.load_state_dict(copy.deepcopy(state))
            with dataloaders.drawing_from(place.order, source):
                if reached := self._go(way, place.trail):
                    return reached
        # Its items may depend on what the script has set on it since, as under a curriculum.
        if place.latest is not None:
            self._place = place._replace(state=place.latest, skip=0, state_trail=place.trail)
            self._ordering.set_states(self._scripts_states)
            if reached := self._go(_Way(loads=True), None):
                warnings.warn(
                    f"no reading of {type(source).__name__} gives the items that the job has "
                    "trained on, so its stream goes on from its latest state, unchecked",
                    stacklevel=1,
                )
                return reached
        if place.read == place.last:  # nothing of that pass is left to repeat or to skip
            self._draw_as_then(place.read, set())
            self._ordering.set_counts(self._scripts_epochs)
            for generator, state in self._tracked:
                generator.set_state(state)
            return Pass(source, place, self._on_pass), END
        raise self._other_items()

    def _other_items(self) -> RefusalError:
        place, source = self._place, self._source
        return RefusalError(
            f"the first {place.read} items of pass {place.number} over {type(source).__name__} are "
            "not those that the job has trained on, so going on from that count would repeat and "
            "skip samples. Keep the data, its division and the batch size as they were, and "
            "shuffle by the global generators or by on_pass. If that is as you intend, write "
            "`job.stream(loader, checked=False)`"
        )

    def _ways(self) -> Iterator[_Way]:
        place, source = self._place, self._source
        start = _Way(earlier_items=int(place.reorders))
        loads = [_Way(loads=True)] * (place.state is not None)
        if (
            place.moves
            and dataloaders.is_indexed(source)
            and not hasattr(source.dataset, "state_dict")
        ):
            loads = []  # a load would skip the reads that move it
        if loads and (place.trail or place.reorders):
            is_untested = place.skip < CHECKED_ITEMS
            if dataloaders.is_indexed(source) and not any(self._unloaded()):
                if is_untested or place.reorders:  # a load shuffles once more than the pass did
                    loads = []
            elif is_untested and not place.reorders:
                yield _Way(opens_alike=True)
        yield start._replace(loads=bool(loads))
        if not place.trail:
            return
        if loads:
            yield from (_Way(loads=True, draws_on=True), _Way())
        if place.worker_passes and (place.reorders or not dataloaders.keeps_workers(source)):
            passes = place.number if place.reorders else place.worker_passes
            yield (again := _Way(earlier_items=inf, earlier_passes=passes))
            yield again._replace(sets_counts=True)
        yield _Way(sets_counts=True)
        if place.number and dataloaders.keeps_workers(source) and not place.reorders:
            yield from (_Way(earlier_items=1), _Way(earlier_items=inf))

    def _go(self, way: _Way, wanted: trails.Trail | None) -> tuple[Pass, Any] | None:
        place = self._place
        first = _Way(earlier_items=int(place.reorders))
        self._read_earlier(way)
        with self._rereading():
            now, kept = self._open(way)
        is_first = True
        is_alike = all(now.condition.get(name, b"") == was for name, was in place.carried.items())
        is_alike |= way.loads and not dataloaders.is_indexed(self._source)  # its state says so
        by_labels = is_alike and self._are_workers_alike(way)
        while True:
            is_there = now.place.read == place.read
            if is_there and wanted and not trails.agree(now.place.trail, wanted, by_labels):
                return None
            if way.draws_on or not is_first:
                self._draw_as_then(now.place.read, kept)
            if is_there:
                for generator, state in () if is_first else self._tracked:
                    generator.set_state(state)
                errors = max(place.errors, now.place.errors)
                now.place = place._replace(errors=errors)
            with self._rereading():
                item = now.next()
            if is_first and wanted and not way.loads and not _begins_otherwise(now.place, place):
                is_other = not (is_alike or trails.agree(now.place.first_trail, place.first_trail))
                if way.carried is not None:
                    if not self._has_caught_up(item, way.carried):
                        raise self._other_items()
                elif (carried := _begun_again(item, place)) or (
                    is_other and place.number and way == first
                ):
                    self._read_on(now, inf)
                    return self._go(_Way(earlier_items=inf, carried=carried), wanted)
            if is_first and way.loads and (is_there or not wanted) and item is not END:
                if place.opening and now.shown() == place.opening:
                    # Many an `__iter__` starts its object afresh, whatever was loaded.
                    now.place, is_there, wanted = now.place._replace(read=1), False, None
                elif is_there:
                    self._draw_as_then(place.read, kept)
            if is_first and way.opens_alike and now.shown() != place.opening:
                return None
            is_first = False
            if is_there:
                self._ordering.set_counts(self._scripts_epochs)
                return now, item
            if type(item) is Failure and now.place.errors > place.errors:
                raise item.error
            if item is END or (wanted and _begins_otherwise(now.place, place)):
                return None if wanted else (now, END)

    def _are_workers_alike(self, way: _Way) -> bool:
        source = self._source
        holder = source.dataset if dataloaders.is_indexed(source) else source
        is_loaded = way.loads and hasattr(holder, "state_dict")
        return is_loaded or way.earlier_items == inf or not self._place.worker_passes

    def _has_caught_up(self, item: Any, carried: tuple[int, ...]) -> bool:
        """Workers that persist augment otherwise after any resume."""
        now, then = dict(enumerate(trails.of_parts(item))), self._place.first_parts
        persist = any(loader.persistent_workers for loader in dataloaders.within(self._source))
        original = self._place.original_parts  # if it is still so, a setting had made it differ
        return persist or all(now.get(at) in (then[at], original[at]) for at in carried)

    def _open(self, way: _Way) -> tuple[Pass, set[str]]:
        """With the generators that the script or the source's own state has put in place."""
        place, source, ordering = self._place, self._source, self._ordering
        read, trail = place.read - place.skip, place.state_trail
        if not way.loads:
            read, trail = 0, place.trail and trails.EMPTY
        now = Pass(source, place._replace(read=read, trail=trail, errors=0), self._on_pass)
        is_by_itself = way.loads and not dataloaders.is_indexed(source)
        kept = set(self._scripts_states if is_by_itself and not place.skip else ())
        ordering.set_states({p: s for p, s in place.first_states.items() if p not in kept})
        counts = place.first_counts
        ordering.set_counts(counts if way.sets_counts else epochs_in(counts))
        now.announce()
        dataloaders.set_generators(source, place.first)
        before = ordering.states()
        if way.loads:
            source.load_state_dict(copy.deepcopy(place.state))  # it may keep what it is given
        now.open()
        if way.loads:
            dataloaders.mend_after_load(source, place.state)
            if not place.seeds and dataloaders.draws_as_it_loads(now.items):
                dataloaders.set_generators(source, place.generators)
                now.seed_item(read)
        return now, kept | _changed(before, ordering.states()) if is_by_itself else kept

    def _draw_as_then(self, read: int, kept: set[str]) -> None:
        of_all, of_source = self._place.drawn.get(read, ([], {}))
        for generator, state in zip(draws.GLOBAL, of_all, strict=False):
            draws.set_state(generator, state)
        self._ordering.set_states({p: s for p, s in of_source.items() if p not in kept})

    def _read_earlier(self, way: _Way) -> None:
        items, end = way.earlier_items, way.earlier_passes or self._place.number
        for number in range(way.carried is not None, end if items else 0):
            earlier = Pass(
                self._source, Place(number=number, seeds=self._place.seeds), self._on_pass
            )
            with self._rereading():
                earlier.announce()
                earlier.open()
            self._read_on(earlier, items)

    def _read_on(self, now: Pass, items: float) -> None:
        while now.place.read + now.place.errors < items:
            with self._rereading():
                if now.next() is END:
                    break

    def _unloaded(self) -> Iterator[tuple[Any, Any]]:
        """The states that undo a load. A loader would start its workers to show its own."""
        source = self._source
        is_a_loader = isinstance(source, DataLoader)
        for each in (source.dataset, dataloaders.sampler_of(source)) if is_a_loader else [source]:
            with suppress(Exception):  # it may have none, or none before its first item
                yield each, copy.deepcopy(each.state_dict())


def _changed(before: dict[str, Any], now: dict[str, Any]) -> set[str]:
    return {path for path in before if trails.of_all(before[path]) != trails.of_all(now.get(path))}


def _begun_again(item: Any, then: Place) -> tuple[int, ...]:
    """The parts of a pass's first item that are as in the first pass, and were not before."""
    parts = zip(trails.of_parts(item), then.original_parts, then.first_parts, strict=False)
    return tuple(
        at for at, (now, original, before) in enumerate(parts) if now == original != before
    )


def _begins_otherwise(now: Place, then: Place) -> bool:
    """By its labels, since the rest may not count."""
    own, first = now.trail, then.first_trail
    return now.read == 1 and own is not None and first is not None and own[0] != first[0]
