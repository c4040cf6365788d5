"""Reads one pass over a source, and records how a new process can come to the same place.

A pass begins under random numbers that its stream's seeds and its number decide, and they run on
from item to item. So a shuffle that no state records comes out the same in a new process.
"""

import copy
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any, NamedTuple

import torch

from firstfault.torch.state import dataloaders, digests, draws, edits, trails, workers
from firstfault.torch.state.ordering import Ordering
from firstfault.torch.state.trails import Trail

CHECKED_ITEMS = 4  # a source's state is kept from so far back, so that reading on tests its load
END = object()


class Place(NamedTuple):
    seed: int = 0  # in format 4, which has no `seeds`, and seeded each item anew
    number: int = 0  # of the pass
    read: int = 0  # items of it
    skip: int = 0  # those of them that came after `state`
    state: Any = None  # the source's; None is the start of the pass
    latest: Any = None  # its state at this very place, unless that is `state`, or a sampler's
    opening: bytes = b""  # a digest of the source's state after the first item of the pass
    seeds: draws.Seeds = ()
    # The source's generators and counts as the pass began.
    first_states: dict[str, Any] = {}  # noqa: RUF012
    first_counts: dict[str, int] = {}  # noqa: RUF012
    reorders: bool = False  # a pass has shuffled a sequence in place, on which the next builds
    length: int | None = None  # of the pass, where that is known without reading
    last: int | None = None  # the number of its items, likewise
    errors: int = 0  # that the pass has raised in place of an item
    # The global generators and the source's, by the number of items that had been read.
    drawn: dict[int, tuple[list[Any], dict[str, Any]]] = {}  # noqa: RUF012
    # The trail to here, to `state` and to the first item. None is unknown.
    trail: Trail | None = None
    state_trail: Trail | None = None
    first_trail: Trail | None = None
    # Digests of all that the first item holds, in this pass and in the stream's first.
    first_parts: tuple[bytes, ...] = ()
    original_parts: tuple[bytes, ...] = ()
    # What of the source was not as in the first pass, as this one began.
    carried: edits.Condition = {}  # noqa: RUF012
    moves: bool = False  # reading changes its data set
    # In formats 3 and 4: the loader's generators as the pass began, and with `state`, and what a
    # bare loader's sampler drew the pass from.
    first: tuple[torch.Tensor, ...] = ()
    generators: tuple[torch.Tensor, ...] = ()
    order: torch.Tensor | None = None
    worker_passes: int = 0  # the first so many have changed the data set in workers that persist


class Failure(NamedTuple):
    """In place of an item."""

    error: Exception


class Pass:
    """It expects the global generators to be its own while it begins or reads."""

    def __init__(self, source: Any, place: Place, on_pass: Callable[[int], object]) -> None:
        self._source, self.place, self._on_pass = source, place, on_pass
        self.ordering = Ordering(source, on_pass)
        self._indices = trails.Indices(source)
        self._states: deque[tuple[int, Any, Trail | None, Any]] = deque()  # each after so many
        self._is_opening = True  # until its first item, with which a generator draws its order
        self._iterators: list[tuple[Any, Any]] = []  # by loader, as its last read left them
        self.items: Iterator[Any]
        self.condition: edits.Condition = {}  # of its source, as it opens

    @classmethod
    def begun(
        cls, source: Any, place: Place, on_pass: Callable[[int], object]
    ) -> tuple["Pass", Any]:
        """With its first item."""
        new = cls(source, place, on_pass)
        ordering, orders = new.ordering, new.ordering.orders()
        new.place = place._replace(first_states=ordering.states(), first_counts=ordering.counts())
        orders |= ordering.named_orders()
        new.announce()
        announced = ordering.named_orders()  # a read may only count or cache in those
        new.open()
        item, now = new.next(), ordering.orders() | announced
        reorders = any(now.get(key, order) != order for key, order in orders.items())
        parts = trails.of_parts(item) if place.trail and type(item) is not Failure else ()
        new.place = new.place._replace(
            reorders=place.reorders or reorders,
            opening=b"" if item is END else new.shown(),
            last=dataloaders.batches_in(source),
            first_parts=parts,
            original_parts=place.original_parts if place.number else parts,
        )
        return new, item

    def announce(self) -> None:
        place = self.place
        if place.seeds:
            draws.seed_all(*(draws.seed_of(each, place.number) for each in place.seeds[:-1]))
        self.seed_item(0)
        self._on_pass(place.number)
        self.condition = edits.condition_of(self.ordering) if place.trail else {}

    def seed_item(self, index: int) -> None:
        if not (place := self.place).seeds:
            draws.seed_all(*[draws.seed_of(place.seed, place.number, index)] * 3)

    def open(self) -> None:
        source = self._source
        dataloaders.keep_in_order(source)
        workers.drop_unwatched(source)
        dataloaders.draw_as_if_new(source)
        with self._reading():
            self.items = iter(source) if isinstance(source, Iterable) else source

    def next(self) -> Any:
        """An item, a `Failure` or `END`."""
        if not self._is_opening:
            self.seed_item(self.place.read)
        try:
            with self._reading():
                item = next(self.items, END)
        except Exception as error:
            item = Failure(error)
        self._is_opening = False
        place, indices = self.place, self._indices.take(self.items)
        if type(item) is Failure and indices is None:
            self.place = place._replace(errors=place.errors + 1)
        elif item is not END:
            trail = place.trail and trails.extended(place.trail, item, indices)
            self.place = place._replace(
                read=place.read + 1,
                skip=place.skip + 1,
                latest=None,
                trail=trail,
                first_trail=place.first_trail if place.read else trail,
            )
        return item

    def maker(self) -> Callable[[], Any] | None:
        """Makes the last item again, if a loader with no workers made it from indices."""
        fetcher, indices = getattr(self.items, "_dataset_fetcher", None), self._indices.last
        return (
            partial(fetcher.fetch, copy.copy(indices)) if fetcher and indices is not None else None
        )

    def shown(self) -> bytes:
        has_state = hasattr(self._source, "state_dict")
        return digests.of_tree([self._source.state_dict()]) if has_state else b""

    def note_state(self) -> None:
        """Once for each attempt, since a state may be large."""
        place, source, states = self.place, self._source, self._states
        self._take_back_iterators()
        state = source.state_dict() if hasattr(source, "state_dict") else None
        if state is None or (place.seeds and dataloaders.only_counts(source, state)):
            self.place = place._replace(drawn={place.read: ([], self.ordering.states())})
            return
        drawn = [*map(draws.state_of, draws.GLOBAL)], self.ordering.states()
        states.append((place.read, copy.deepcopy(state), place.trail, drawn))
        lag = CHECKED_ITEMS * bool(place.trail)
        while len(states) > 1 and states[1][0] <= place.read - lag:
            states.popleft()
        read, state, trail, then = states[0]
        if place.state is not None and read > place.read - lag:  # as it was resumed from
            read, state, trail = place.read - place.skip, place.state, place.state_trail
            then = place.drawn.get(read, drawn)
        has_drawn = then is not drawn and trails.of_all(then) != trails.of_all(drawn)
        self.place = place._replace(
            skip=place.read - read,
            state=state,
            latest=None if read == place.read or dataloaders.is_indexed(source) else states[-1][1],
            state_trail=trail,
            drawn={read: then, place.read: drawn} if has_drawn else {place.read: drawn},
            generators=() if place.seeds else dataloaders.states_of_generators(source),
        )

    def _take_back_iterators(self) -> None:
        """A loader shows the state of its latest iterator, which the script may have made."""
        for loader, iterator in self._iterators:
            loader._iterator = iterator

    def _note_iterators(self) -> None:
        """A source that is its own iterator may be given another on purpose, as by a `reset()`."""
        within = [] if hasattr(self._source, "__next__") else dataloaders.within(self._source)
        loaders = (each for each in within if not each.persistent_workers)
        self._iterators = [(each, each._iterator) for each in loaders if each._iterator is not None]

    @contextmanager
    def _reading(self) -> Iterator[None]:
        place = self.place
        self._take_back_iterators()
        with ExitStack() as stack:
            stack.callback(self._note_iterators)
            stack.enter_context(self._indices.watching())
            stack.enter_context(workers.watching(self._source, place.number))
            if place.seeds:
                key = place.seeds[-1], place.number, self._is_opening or (place.read, place.errors)
                # Workers that begin from a state would draw again what they drew at the start.
                entropy = draws.Entropy(key, not hasattr(self._source, "state_dict"))
                stack.enter_context(entropy.standing_in())
            yield
