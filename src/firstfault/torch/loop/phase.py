"""The phase that the script is in, and what its lines before and after the loop have done.

A script with no phases is in phase 0, whose opening lines are those after `track`.
"""

from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

import xxhash
from msgspec.structs import replace

from firstfault.torch.checkpoints.saving import IDLE_LINES, LINES, Checkpoints
from firstfault.torch.loop import callers, pruning
from firstfault.torch.loop.bookmark import Bookmark, Lines
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.course import Position, name_of
from firstfault.torch.loop.life import Opening
from firstfault.torch.loop.start import Start
from firstfault.torch.state import digests, plain_values, snapshot


class Phase:
    def __init__(self, point: CommitPoint, checkpoints: Checkpoints) -> None:
        self._point, self._checkpoints = point, checkpoints
        self.number = 0  # from 1
        self.item: object = None
        self.items = 0  # so many, if their number is known
        self.have_begun = False  # the script has called `phases`
        self._writes: list[int] = []  # before any loop or phase, and as this phase opened
        self._first_writes = 0
        self._write_sites: set[int] = set()  # on the way to the process's first loop
        self._pruned: tuple[tuple[int, str], ...] = ()  # as it opened
        self._at_opening = b""  # a digest of the shared state then, or as `track` returned
        self._versions: list[int] = []  # of the weights, as `track` returned
        self._at_end = b""  # a digest of all that a writer held as its loop ended
        self._state_at_end = b""  # and of its shared state alone
        self._marked = b"", b""  # the state and its setup, as it opened, or as its loop ended
        self.on_close: list[Callable[[], None]] = []

    def digest(self) -> bytes:
        with self._point.whole_state():
            return self._point.state.digest()

    def mark(self) -> None:
        self._marked = self._marks()

    def _marks(self) -> tuple[bytes, bytes]:
        setup = self._point.state.setup.whole()
        return self.digest(), digests.of_tree([setup["requires_grad"], setup["counts"]])

    def bookmark(self, start: Start | None) -> Bookmark:
        """For an export. `start` is there until the process has entered a loop."""
        course = self._point.course
        at = partial(Bookmark.of, course)
        if self.number > course.phase and not (start and start.is_again(self.number)):
            lines = Lines.NONE if self._marked == self._marks() else Lines.UNKNOWN
            return replace(at(lines), phase=self.number, name=name_of(self.item), has_ended=False)
        if self.have_begun and not self.number:
            return at(Lines.ALL)
        if start:
            is_as_loaded = start.knows_its_loop and not (course.is_closed or self.has_changed_state)
            return at(Lines.TO_THE_LOOP if is_as_loaded else Lines.UNKNOWN)
        has_run_on = self.number and course.ending and self._marked != self._marks()
        return at(Lines.SOME_AFTER_IT if has_run_on else Lines.TO_THE_LOOP)

    # Before its loop.

    def note_tracked(self, restores: bool) -> None:
        self._at_opening = self.digest() if restores else b""
        self._versions = self._versions_now()

    def begin(self, items: Iterable[object]) -> None:
        self.have_begun, self._first_writes = True, len(self._writes)
        self.items = len(items) if isinstance(items, list | tuple) else 0
        self._point.state.setup.note_first()

    def open(self, number: int, item: object, start: Start | None) -> None:
        self.number, self.item = number, item
        del self._writes[self._first_writes :]
        if start:
            start.open_phase(number)
        self._point.state.setup.note_opening()
        self.mark()
        self._at_opening, self._pruned = self._marked[0], pruning.pruned(self._point.state.modules)

    def note_write(
        self, path: Path, once: bool, start: Start | None, is_early: bool
    ) -> bool | None:
        """Whether a new process may repeat it, if that is known. `is_early` is before the loop."""
        if is_early and (self.number or not self.have_begun):
            self._writes.append(xxhash.xxh3_64_intdigest(bytes(path)))
            if start and start.is_rerun and not once:
                self._write_sites.add(callers.call_site())
                return True
            if start and start.has_written(self._writes, path):
                return False
        if start:
            self._write_sites.add(site := callers.call_site())
            if site in self._point.course.write_sites and not start.is_rerun:
                return True  # this line comes before the loop
        return None

    @property
    def has_changed_state(self) -> bool:
        return bool(self._at_opening) and self._at_opening != self.digest()

    @property
    def has_written_weights(self) -> bool:
        """Outside `phases`, where the script may have loaded the very weights that it had built."""
        return not self.number and self._versions != self._versions_now()

    def position(self, total: int, has_changed_state: bool, start: Start | None) -> Position:
        return Position(
            self.number,
            self.item if self.number and type(self.item) is int else None,
            total,
            tuple(self._writes),
            has_changed_state,
            name_of(self.item),
            self.items,
            tuple(self._write_sites),
            bool(start and start.opening is Opening.AS_AT_FIRST),
            self._pruned,
        )

    # After it.

    def note_end(self) -> None:
        course = self._point.course
        if self.number and self._checkpoints.has_begun(course.step):
            self._state_at_end = self._marked[0]
            self._at_end = self._digest_of_all() if course.ending == "total" else b""

    def close(self, ends_the_phases: bool = False) -> None:
        """A rerun can do without lines that change only plain values, and stay in the phases."""
        step, before, state = self._point.course.step, self._at_end, self._state_at_end
        notes = self.on_close
        self.forget_end()
        for note in notes:
            note()
        has_changed = bool(state) and state != self.digest()
        if before and not ends_the_phases and before == self._digest_of_all():
            values = plain_values.encode(self._point.state) if has_changed else b""
            if values is not None:
                self._checkpoints.note_lines(step, IDLE_LINES, values)
        if state:
            self._checkpoints.note_lines(step, LINES, b"changes" * has_changed)

    def forget_end(self) -> None:
        self._at_end = self._state_at_end = b""
        self.on_close = []

    def _digest_of_all(self) -> bytes:
        """Less the tracked objects' plain values."""
        point = self._point
        with point.whole_state():
            tree = point.state.tree()
            held = point.state.for_a_twin() | {k: snapshot.dense(v) for k, v in tree.items()}
            return digests.of_tree([held, point.metrics, point.is_to_stop])

    def _versions_now(self) -> list[int]:
        return [each._version for each in self._point.state.parameters()]
