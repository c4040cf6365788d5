"""Endless passes over a replica's own data, from which nothing is lost or read twice.

A stream never moves its source back. It keeps a copy of each item until the attempt that read it
has counted, and gives those again if it does not. Its state is the *place* after the last item that
was taken. `passes` records that, and `resuming` comes to it again.
"""

import copy
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any, NamedTuple

import torch
from torch.overrides import TorchFunctionMode

from firstfault.torch import skeleton
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import dataloaders, draws, randomness, readers, trails, workers
from firstfault.torch.state.edits import Edits
from firstfault.torch.state.ordering import Ordering
from firstfault.torch.state.passes import END, Failure, Pass, Place
from firstfault.torch.state.randomness import Randomness
from firstfault.torch.state.resuming import Resuming, Untouched

_PLACE = "the place of a stream"
_SHUFFLED = b"within its pass"  # which no new process can bring about

_Draw = tuple[torch.Generator, torch.Tensor, torch.Tensor]  # with its states before and after


class _Read(NamedTuple):
    item: Any  # which the script has never had, and so cannot have changed; or a `Failure`
    place: Place  # after it
    draws: list[_Draw]
    make: Callable[[], Any] | None


class Stream:
    def __init__(
        self,
        source: Any,
        on_pass: Callable[[int], object] | None,
        number: int,
        is_checked: bool = True,
        rereading: Callable[[], AbstractContextManager[object]] = nullcontext,
    ) -> None:
        """`rereading` is entered for each item that a new process reads on its way to its place."""
        if not (isinstance(source, Iterable) or hasattr(source, "__next__")):
            raise RefusalError(f"job.stream needs a loader, and not a {type(source).__name__}")
        self.source, self._on_pass, self._number = source, on_pass or int, number
        self.is_checked, self._rereading = is_checked, rereading
        self._pass: Pass | None = None
        self._is_unseeded = False  # before this attempt
        self.tracked: list[torch.Generator] = []  # in `own=` beside it
        self.edits = Edits()
        self._seeds: draws.Seeds = ()
        self._at_top: draws.Seeds = ()  # for a first read in this attempt
        self._left: draws.Seeds = ()  # as the last block left the generators, until that read
        self._randomness: Randomness | None = None  # as its last read left them
        self._untouched = Untouched({}, {})
        self._counted = Place()
        self._taken: list[_Read] = []  # since the last attempt that counted
        self._held: deque[_Read] = deque()  # to be given next
        self._lent: deque[Any] | None = None  # a twin's, for an attempt that repeats its batch
        self._lent_count = 0
        self._last_count = 0  # of the items that the last attempt took
        self._was_tried = False  # an attempt at this step has taken some
        self._settings: dict[str, Any] | None = None  # of its source, from the top until a read
        self._held_under: dict[str, Any] | None = None  # its settings, as items were given back
        self._taken_under: dict[str, Any] = {}  # and as an attempt last took its first
        self._are_stale = False  # those items, since this block has set its source otherwise
        self._is_steered = False  # a block has changed those before it read
        self.readers: list[object] = []  # through which it was last read, and that outlast a call
        self.latest: Any = None  # the item that it has given last
        self._latest_size = 0
        self.given = 0  # of its own items, even if again
        self.is_open = False  # the script is in a block, before `reduce()`
        self.was_read_outside = self.has_run_out = False

    def __iter__(self) -> "Stream":
        return self

    def __next__(self) -> Any:
        if self.is_open and not self._taken:
            self.readers = list(readers.keepers(sys._getframe().f_back))
        self.latest = self._give()
        self._latest_size = _size_of(self.latest)
        return self.latest

    def _give(self) -> Any:
        if self._lent:
            return self._lent.popleft()
        self.has_run_out |= self._lent is not None
        self.was_read_outside |= not self.is_open
        if self._pass and self._settings is not None:
            self._note_steering(self._settings, self._pass.ordering.settings())
        if self._held:
            if self._are_stale:
                self._held[0] = self._made_again(self._held[0])
            item = _copy_of((read := self._held.popleft()).item)
            for generator, before, after in read.draws:
                if generator.get_state().equal(before):  # it is in `own=`, and has been set back
                    generator.set_state(after)
        else:
            item = (read := self._read()).item
            read = read._replace(item=_copy_of(item) if self.is_open else None)
        if self.is_open:
            if self._pass and not self._taken:
                self._taken_under = self._pass.ordering.settings()
            self._taken.append(read)
        else:
            self._counted, self._taken = read.place, []
        if type(item) is Failure:
            raise item.error
        self.given += 1
        return item

    # For `Own`.

    def open(self) -> None:
        """Its seeds follow from the script's own, as that first reads it or passes it by."""
        self._is_unseeded = not self._seeds
        self.is_open = True
        self._seeds = self._seeds or draws.seeds_now(self._number)
        if not self._counted.read:  # a new process may begin in a phase that is seeded otherwise
            self._counted = self._counted._replace(seeds=self._seeds)
            self._at_top = draws.reseeded(self._at_top or self._seeds, self._left, self._number)
        self._settings = self._settings_now()
        self._are_stale = False
        if self._held_under not in (None, self._settings):
            self._held = deque(map(self._made_again, self._held))
            self._held_under = self._settings = self._settings_now()
            self._taken_under = self._settings or {}

    def shut(self) -> None:
        if self.is_open and not self._counted.read:
            self._left = draws.seeds_now(self._number)
        self.is_open = False

    def counted(self) -> None:
        self._at_top = ()
        self._counted, self._last_count = self._place(), len(self.taken())
        self._taken, self._was_tried = [], False

    def give_again(self) -> None:
        self._last_count = len(self.taken()) or self._last_count
        self._was_tried |= bool(self._taken) and self._lent is None
        self._held.extendleft(reversed(self._taken))
        if self._taken and self._pass:
            self._held_under = self._pass.ordering.settings()
        self._taken, self._lent = [], None

    def taken(self) -> list[Any]:
        return [read.item for read in self._taken if type(read.item) is not Failure]

    def ahead(self) -> list[Any]:
        """What the next attempt will take, if it takes as many as the last, or nothing.

        An error is held for the script's own call, where it may be caught.
        """
        items: list[Any] = []
        while len(items) < self._last_count and not self._is_steered:
            if len(self._held) == len(items):
                self._read_ahead()
                if len(self._held) == self._last_count:
                    self._note_state(self._held)
            items.append(self._held[len(items)].item)
            if type(items[-1]) is Failure:
                return []
        return items

    def lend(self, items: Iterable[Any]) -> None:
        self._lent, self.has_run_out = deque(items), False
        self._lent_count = len(self._lent)

    @property
    def was_passed_over(self) -> bool:
        """A repeat has taken nothing from it, though both its lender and this replica did."""
        return bool(self._lent and self._was_tried and len(self._lent) == self._lent_count)

    @property
    def is_latest_whole(self) -> bool:
        return self._latest_size == _size_of(self.latest)

    @property
    def took_what_was_lent(self) -> bool:
        return not (self._lent or self.has_run_out)

    def parts(self) -> list[object]:
        """All that its source reaches, which is for the stream to bring back."""
        found = self._ordering()
        return [self, *found.parts.values(), *found.variables().values()]

    def settings(self) -> dict[str, Any]:
        """For the seal."""
        return self.edits.note(self._ordering())

    @property
    def holds_stale_items(self) -> bool:
        """They were made under other settings than its source has now, and only once."""
        are_stale = self._held_under not in (None, self._settings_now())
        return are_stale and any(each.make is None for each in self._held)

    def is_divided_as_before(self) -> bool:
        """Reads its pass from the start, whatever state its source has, to see that."""
        place = self._counted
        if not (place.read and self.is_checked):
            return True
        if not place.trail or place.length != dataloaders.length_of(self.source):
            return False
        self._counted = place._replace(state=None, latest=None, skip=place.read, last=None)
        try:
            self._read_ahead()
        except RefusalError:
            return False
        return True

    def state_dict(self) -> dict[str, Any]:
        if self._taken and not self._held:
            self._note_state(self._taken)
        return {_PLACE: self._place()._asdict()}

    def load_state_dict(self, state: Any) -> None:
        is_own = isinstance(state, dict) and _PLACE in state
        place = Place(**state[_PLACE]) if is_own else self._place_of_bare(state)
        reads = [*self._taken, *self._held]
        at = [(each.place.number, each.place.read, each.place.errors) for each in reads]
        if (wanted := (place.number, place.read, place.errors)) in at:
            reads = reads[at.index(wanted) + 1 :]
        else:
            reads, self._pass, self._untouched = [], None, Untouched.of(self.source)
            self._randomness = self._randomness if place.read else None
        if not self.is_checked:
            place = place._replace(trail=None, state_trail=None)
            if place.latest is not None:
                place = place._replace(state=place.latest, latest=None, skip=0)
        self._counted, self._seeds = place, place.seeds or self._seeds
        self._taken, self._held = [], deque(reads)

    def _place_of_bare(self, state: Any) -> Place:
        """From what the source saved when it was in `own=` by itself."""
        order = state.get(dataloaders.ORDER, state.get("epoch")) if type(state) is dict else None
        if type(order) is not int and self._on_pass is not int and self.is_checked:
            raise RefusalError(
                f"the checkpoint does not say which pass its {type(self.source).__name__} was in, "
                "so on_pass would resume it in another order. If that was pass N, write "
                "`job.stream(loader, on_pass=lambda n: set_epoch(N + n), checked=False)`"
            )
        place = Place(number=order if type(order) is int else 0, read=1, state=state)
        return place._replace(order=order if isinstance(order, torch.Tensor) else None)

    # Reading.

    def _ordering(self) -> Ordering:
        return self._pass.ordering if self._pass else Ordering(self.source, self._on_pass)

    def _settings_now(self) -> dict[str, Any] | None:
        return self._pass.ordering.settings() if self._pass else None

    def _note_steering(self, at_top: dict[str, Any], now: dict[str, Any]) -> None:
        """At an attempt's first read. What it was given back may be of an earlier step."""
        steered = dict(now.items() - at_top.items())
        self._is_steered |= at_top != now
        self._are_stale = self._held_under is not None and not (
            steered.items() <= self._taken_under.items()
        )
        self._settings = self._held_under = None

    def _place(self) -> Place:
        return self._taken[-1].place if self._taken else self._counted

    def _note_state(self, reads: list[_Read] | deque[_Read]) -> None:
        """The last of these is where the source stands."""
        if self._pass:
            with self._own_randomness():
                self._pass.note_state()
            reads[-1] = reads[-1]._replace(place=self._pass.place)

    def _read_ahead(self) -> None:
        """The source may fill the same buffer with its next item."""
        read = self._read()
        self._held.append(read._replace(item=_copy_of(read.item)))

    def _read(self) -> _Read:
        found = self._ordering()
        generators = [each for each in found.generators.values() if type(each) is torch.Generator]
        before = [each.get_state() for each in generators]
        try:
            with self._own_randomness(), self.edits.reading(self._ordering):
                item = self._next()
        except RefusalError:
            raise
        except Exception as error:  # as a pass began
            item = Failure(error)
        drawn = [(g, was, g.get_state()) for g, was in zip(generators, before, strict=True)]
        if self._pass and self.is_checked:
            place, shuffled = self._pass.place, dict.fromkeys(self.edits.shuffled, _SHUFFLED)
            carried = place.carried | shuffled if shuffled and place.read > 1 else place.carried
            self._pass.place = place._replace(
                carried=carried,
                moves=place.moves or self._moves_its_data(),
                worker_passes=workers.earlier_passes(self.source, place.number),
            )
        self.edits.shuffled.clear()
        make = self._pass.maker() if self._pass and type(item) is not Failure else None
        return _Read(item, self._pass.place if self._pass else self._counted, drawn, make)

    def _moves_its_data(self) -> bool:
        return self.edits.moves_its_data or workers.move_their_data(self.source)

    def _made_again(self, read: _Read) -> _Read:
        """It leaves each generator where it was, since the order may depend on those."""
        states = (ordering := Ordering(self.source)).states()
        try:
            with randomness.aside(), self.edits.reading(self._ordering):
                return read._replace(item=_copy_of(read.make())) if read.make else read
        except Exception as error:
            return read._replace(item=Failure(error))
        finally:
            ordering.set_states(states)

    def _next(self) -> Any:
        source, place, item = self.source, self._counted, END
        if self._pass:
            item, place = self._pass.next(), self._pass.place
        elif place.read:
            way = Resuming(
                source, place, self._on_pass, self._rereading, self._untouched, self.tracked
            )
            self._pass, item = way.reach()
            self.edits.first = self.edits.first or self._pass.condition
        if item is END:
            if self._is_unseeded or not self._seeds:
                self._seeds, self._is_unseeded = draws.seeds_now(self._number), False
            elif not (place.read or self._randomness):
                self._seeds = self._at_top or self._seeds
            place = Place(
                number=place.number + bool(place.read),
                seeds=self._seeds,
                reorders=place.reorders,
                original_parts=place.original_parts,
                carried=place.carried,
                length=dataloaders.length_of(source),
                trail=trails.EMPTY if self.is_checked else None,
            )
            new, item = Pass.begun(source, place, self._on_pass)
            carried = self.edits.carried(new.ordering, new.condition, place.carried)
            self._pass, new.place = new, new.place._replace(carried=carried)
        if item is END:
            raise RuntimeError(
                f"pass {place.number} over {type(source).__name__} has no items; give "
                "job.stream a loader that starts again each time that it is iterated"
            )
        return item

    @contextmanager
    def _own_randomness(self) -> Iterator[None]:
        with randomness.aside(), dataloaders.own_workers(self.source):
            if self._randomness:
                self._randomness.restore()
            try:
                yield
            finally:
                self._randomness = Randomness.now()


class _ViewsApart(TorchFunctionMode):  # type: ignore[misc]
    """`deepcopy` would copy the whole shard that a batch is a slice of."""

    def __torch_function__(self, call: Any, _: Any, arguments: Any = (), by: Any = None) -> Any:
        if call is torch.Tensor.__deepcopy__ and skeleton.is_dense(view := arguments[0]):
            is_a_slice = view.untyped_storage().nbytes() > 2 * view.nbytes
            if is_a_slice and not view.requires_grad:
                return view.clone()
        return call(*arguments, **by or {})


def _size_of(item: Any) -> int:
    """Of one that a reader could use up bit by bit."""
    return len(item) if type(item) in (list, deque) else 0


def _copy_of(item: Any) -> Any:
    try:
        with _ViewsApart():
            return item if type(item) is Failure else copy.deepcopy(item)
    except Exception:  # an open file, a tensor with a history, or a `__getattr__` of its own
        return item
