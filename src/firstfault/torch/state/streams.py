"""Endless passes over a replica's own data, from which nothing is lost or read twice.

A stream never moves its source back. It keeps a copy of each item until the attempt that read it
has counted, and gives those again if it does not. Its state is the *place* after the last item that
was taken: the source's own state at some earlier item of the pass, and how many to skip from there.

Each item is read under random numbers that its place decides. So a shuffle that no state records
comes out the same in a new process, and reading draws nothing that the script's dropout would miss.
"""

import copy
import random
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import islice
from typing import Any, NamedTuple

import numpy
import torch
import xxhash

from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import dataloaders, digests, randomness

_PLACE = "the place of a stream"
_END = object()


class _Place(NamedTuple):
    seed: int
    number: int = 0  # of the pass
    read: int = 0  # items of it
    skip: int = 0  # those of them that came after `state`
    state: Any = None  # the source's; None is the start of the pass
    # The states of the loader's generators as the pass began, and with `state`.
    first: tuple[torch.Tensor, ...] = ()
    generators: tuple[torch.Tensor, ...] = ()
    opening: bytes = b""  # a digest of the source's state after the first item of the pass
    order: torch.Tensor | None = None  # what a bare loader's sampler drew this pass from


class _Read(NamedTuple):
    item: Any  # which the script has never had, and so cannot have changed
    place: _Place  # after it
    draws: tuple[
        tuple[torch.Tensor, torch.Tensor], ...
    ]  # the loader's generators, before and after


class Stream:
    def __init__(self, source: Any, on_pass: Callable[[int], object] | None, replica: int) -> None:
        if not (isinstance(source, Iterable) or hasattr(source, "__next__")):
            raise RefusalError(f"job.stream needs a loader, and not a {type(source).__name__}")
        self.source, self._on_pass = source, on_pass
        self._items: Iterator[Any] | None = None
        self._counted = self._head = _Place(_seed_of(torch.initial_seed(), replica))
        self._taken: list[_Read] = []  # since the last attempt that counted
        self._held: deque[_Read] = deque()  # to be given next
        self._lent: deque[Any] | None = None  # a twin's, for an attempt that repeats its batch
        self._lent_count = 0
        self._last_count = 0  # of the items that the last attempt took
        self.given = 0  # of its own items, even if again
        self.is_open = False  # the script is in a block, before `reduce()`
        self.was_read_outside = self.has_run_out = False

    def __iter__(self) -> "Stream":
        return self

    def __next__(self) -> Any:
        if self._lent:
            return self._lent.popleft()
        self.has_run_out |= self._lent is not None
        self.was_read_outside |= not self.is_open
        self.given += 1
        if self._held:
            item = _copy_of((read := self._held.popleft()).item)
            self._draw_again(read)
        else:
            item = (read := self._read()).item
            read = read._replace(item=_copy_of(item) if self.is_open else None)
        if self.is_open:
            self._taken.append(read)
        else:
            self._counted, self._taken = read.place, []
        return item

    # For `Own`.

    def counted(self) -> None:
        self._counted, self._last_count = self._place(), len(self._taken)
        self._taken = []

    def give_again(self) -> None:
        self._last_count = len(self._taken) or self._last_count
        self._held.extendleft(reversed(self._taken))
        self._taken, self._lent = [], None

    def taken(self) -> list[Any]:
        return [read.item for read in self._taken]

    def ahead(self) -> list[Any]:
        """What the next attempt will take, if it takes as many as the last."""
        while len(self._held) < self._last_count:
            self._held.append(self._read())
        return [read.item for read in islice(self._held, self._last_count)]

    def lend(self, items: Iterable[Any]) -> None:
        self._lent, self.has_run_out = deque(items), False
        self._lent_count = len(self._lent)

    @property
    def was_passed_over(self) -> bool:
        """A repeat has taken nothing from it, though both its lender and this replica did."""
        return bool(self._lent and self._last_count and len(self._lent) == self._lent_count)

    @property
    def took_what_was_lent(self) -> bool:
        return not (self._lent or self.has_run_out)

    def state_dict(self) -> dict[str, Any]:
        if self._taken and not self._held and hasattr(self.source, "state_dict"):
            self._head = self._head._replace(
                skip=0, state=copy.deepcopy(self.source.state_dict()), generators=self._generators()
            )
            self._taken[-1] = self._taken[-1]._replace(place=self._head)
        return {_PLACE: self._place()._asdict()}

    def load_state_dict(self, state: Any) -> None:
        """It also takes what the source saved when it was in `own=` by itself."""
        if isinstance(state, dict) and _PLACE in state:
            place = _Place(**state[_PLACE])
        else:
            order = state.get(dataloaders.ORDER, state.get("epoch")) if type(state) is dict else 0
            place = _Place(self._head.seed, order if type(order) is int else 0, 1, state=state)
            place = place._replace(order=order if isinstance(order, torch.Tensor) else None)
        self._counted, self._head, self._items = place, place, None
        self._taken, self._held = [], deque()

    # Reading.

    def _place(self) -> _Place:
        return self._taken[-1].place if self._taken else self._counted

    def _read(self) -> _Read:
        before = self._generators()
        with randomness.aside():
            item = self._open() if self._items is None else self._next(self._items)
            if item is _END and self._head.read:
                self._head = _Place(self._head.seed, self._head.number + 1)
                item = self._open()
        if item is _END:
            raise RuntimeError(
                f"pass {self._head.number} over {type(self.source).__name__} has no items; give "
                "job.stream a loader that starts again each time that it is iterated"
            )
        self._head = self._head._replace(read=self._head.read + 1, skip=self._head.skip + 1)
        return _Read(item, self._head, tuple(zip(before, self._generators(), strict=False)))

    def _draw_again(self, read: _Read) -> None:
        """A generator that is in `own=` too has been set back with the attempt that read it."""
        generators = dataloaders.generators_of(self.source)
        for each, (before, after) in zip(generators, read.draws, strict=False):
            if each.get_state().equal(before):
                each.set_state(after)

    def _open(self) -> Any:
        """Begins the pass at `_head`, and returns the first item after that."""
        place, source = self._head, self.source
        self._seed(0)
        if self._on_pass:
            self._on_pass(place.number)
        self._set_generators(place.first)
        self._head = place._replace(first=self._generators())
        if place.state is not None:
            source.load_state_dict(copy.deepcopy(place.state))  # it may keep what it is given
        dataloaders.draw_as_if_new(source)
        with _drawing_from(place.order, source):
            items = self._items = iter(source) if isinstance(source, Iterable) else source
            start = place.read - place.skip
            if place.state is not None:
                dataloaders.mend_after_load(source, place.state)
                if dataloaders.draws_as_it_loads(items):
                    self._set_generators(place.generators)
                    self._seed(start)
            item = next(items, _END)
        if item is not _END and hasattr(source, "state_dict"):
            if (now := digests.of_tree([source.state_dict()])) == place.opening:
                start = 0  # many an `__iter__` starts its object afresh, whatever was loaded
            self._head = self._head._replace(opening=place.opening if start else now)
        for index in range(start + 1, place.read + 1):
            self._seed(index)
            item = next(items, _END)
        return item

    def _next(self, items: Iterator[Any]) -> Any:
        self._seed(self._head.read)
        return next(items, _END)

    def _seed(self, index: int) -> None:
        seed = _seed_of(self._head.seed, self._head.number, index)
        torch.default_generator.manual_seed(seed)
        random.seed(seed)
        numpy.random.seed(seed)

    def _generators(self) -> tuple[torch.Tensor, ...]:
        return tuple(each.get_state() for each in dataloaders.generators_of(self.source))

    def _set_generators(self, states: Iterable[torch.Tensor]) -> None:
        for each, state in zip(dataloaders.generators_of(self.source), states, strict=False):
            each.set_state(state)


@contextmanager
def _drawing_from(order: torch.Tensor | None, source: object) -> Iterator[None]:
    """Makes one of PyTorch's samplers draw the order that it drew in an earlier release."""
    with ExitStack() as undo:
        for loader in dataloaders.within(source) if order is not None else ():
            sampler, generator = dataloaders.sampler_of(loader), torch.Generator().set_state(order)
            if sampler.generator is None and type(sampler) is torch.utils.data.RandomSampler:
                seed = torch.empty((), dtype=torch.int64).random_(generator=generator)
                generator.manual_seed(int(seed))
            undo.callback(setattr, sampler, "generator", sampler.generator)
            sampler.generator = generator
        yield


def _seed_of(*numbers: int) -> int:
    return xxhash.xxh32_intdigest(repr(numbers).encode())


def _copy_of(item: Any) -> Any:
    try:
        return copy.deepcopy(item)
    except (TypeError, RuntimeError):  # such as an open file, or a tensor with a history
        return item
