"""A rank's part in a save in slices: writing its own, and for a writer, awaiting its twins'.

Within a loop, such a save is only an attempt. If it fails, a rank asks with its next vote for
another. Whoever needs that very step has the driver ask again.

At a loop's end the writer's state stands still, so it depends on no twin. It takes those of their
slices that are its own state's, and writes the rest itself.
"""

import enum
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import BinaryIO, NamedTuple

import torch
import xxhash

from firstfault.job.view import View
from firstfault.rank.disk import Stream
from firstfault.rank.folder import Folder
from firstfault.rank.lineages import Unusable
from firstfault.torch.checkpoints.slices import Differ, Division, Index, Name, Shared
from firstfault.torch.checkpoints.staging import Staging
from firstfault.torch.state import memory, snapshot
from firstfault.torch.state.snapshot import Snapshot
from firstfault.torch.transport.runtime import Runtime

STORAGE_S = 600.0  # for one rank to write or read its shard
# Training waits for a slice only so long from its start, since one host's mount may hang.
PATIENCE_S, SLOWEST_BYTES_PER_S = 10.0, 20e6
# A twin that has come to a second save since has written its slice of the first, or never will.
MOST_AWAITED = 2
LOOKS = 20  # for twins' slices at a loop's end, over as long again as the writer's own took


class Again(enum.IntEnum):
    """How the job is to save once more."""

    NO = 0
    IN_SLICES = 1
    WHOLE = 2


class Awaited(NamedTuple):
    view: View
    step: int
    division: Division
    places: list[int]
    rest: Snapshot  # with the whole manifest, and a copy of what is in no slice
    give_up_s: float


class _Begun(NamedTuple):
    view: View
    step: int
    writer: int
    twins: Sequence[int]


class Slicing:
    def __init__(self, folder: Folder, runtime: Runtime) -> None:
        self._folder, self._runtime = folder, runtime
        self._staging = Staging(runtime.job.ranks_per_host)
        self._thread, self._patient_until_s = threading.Thread(), 0.0
        self._took_s = 0.0  # to write its latest
        self._has_lost_a_twin = False  # in the latest that it has awaited
        self._begun: _Begun | None = None  # the latest save, while its writer is in the job
        self.awaited: list[Awaited] = []  # the oldest first
        self.again = Again.NO
        self.has_left_files = False  # of a checkpoint that will never be complete

    # In each twin.

    def write(self, view: View, step: int, shared: Shared, is_needed: bool = True) -> None:
        """Training waits for the write only if the host has no room for a copy."""

        def fail(why: str) -> None:
            if is_needed:
                self._fail(step, why)

        def write(name: Name, tensors: Sequence[torch.Tensor]) -> None:
            began_s = time.monotonic()
            try:
                self._write(view, step, name, tensors)
            except (OSError, Unusable) as error:
                fail(f"replica {name.replica} could not write its own: {error}")
            self._took_s = time.monotonic() - began_s

        if is_needed and (writer := self._runtime.driver.writer) is not None:
            self._begun = _Begun(view, step, writer, shared.division.writers)
        if (replica := self._runtime.replica) not in shared.division.writers:
            return self._staging.release()
        if not self.wait():
            return fail(f"replica {replica} is still writing its last slice")
        if (found := shared.slice_of(replica)) is None:
            return fail("some of its values are not finite")
        tensors, name = found
        if (copies := self._staging.copy_of(tensors)) is None:
            with self._runtime.tracker.long_section(STORAGE_S):
                return write(name, tensors) if is_needed else None
        size = sum(each.nbytes for each in copies)
        self._patient_until_s = time.monotonic() + PATIENCE_S + size / SLOWEST_BYTES_PER_S
        self._thread = threading.Thread(
            target=write, args=[name, copies], name="slice", daemon=True
        )
        return self._thread.start()

    def wait(self) -> bool:
        """Whether its latest slice is out of its hands."""
        if self._thread.is_alive():
            with self._runtime.tracker.long_section(STORAGE_S):
                self._thread.join(max(self._patient_until_s - time.monotonic(), 0))
        return not self._thread.is_alive()

    def has_lost_its_writer(self) -> bool:
        """Whether nobody awaits the latest save any more, and this is the twin to see to that."""
        begun, latest = self._begun, self._runtime.driver.latest
        if begun is None or not _has_left(begun.writer, begun.view, latest):
            return False
        staying = (each for each in begun.twins if not _has_left(each, begun.view, latest))
        return next(staying, None) == self._runtime.replica

    def look_for_the_writers(self) -> None:
        """Asks for another save, unless that writer had completed its own."""
        begun, self._begun, complete = self._begun, None, None
        if begun is None:
            return
        with suppress(OSError, Unusable):  # then a save reports the trouble
            complete = self._folder.latest_complete(begun.view)
        if complete is None or complete.step < begun.step:
            why = f"replica {begun.writer} has left before it completed it"
            self._fail(begun.step, why, Again.IN_SLICES)

    def _write(self, view: View, step: int, name: Name, tensors: Sequence[torch.Tensor]) -> str:
        def write(file: BinaryIO) -> str:
            hasher = xxhash.xxh3_128()
            for data in map(snapshot.readable, snapshot.pieces(tensors)):
                hasher.update(data)
                file.write(data)
            return str(name._replace(digest=hasher.hexdigest()))

        return self._folder.save_slice(view, step, write)

    # In the checkpoint's writer. Its tasks and its training thread take turns.

    def at_rest(self, view: View, step: int, shared: Shared, state: Snapshot) -> Stream:
        """What writes the shard's file, while the state stands still."""
        if (places := shared.division.places_in(state.manifest)) is None:
            return state.write
        wanted, listed = shared.all_slices(), dict[Name, str]()

        def is_there(name: Name) -> bool:
            if name not in listed:
                found = filter(None, map(Name.parse, self._folder.slices(view, step)))
                listed.update({each._replace(digest=""): str(each) for each in found})
            return name in listed

        def write(file: BinaryIO) -> None:
            self._thread.join(max(self._patient_until_s - time.monotonic(), 0))
            give_up_s = time.monotonic() + self._took_s
            for tensors, name in wanted:
                while not is_there(name) and time.monotonic() < give_up_s:
                    time.sleep(self._took_s / LOOKS)
                if name not in listed:
                    listed[name] = self._write(view, step, name, tensors)
            index = Index(places, [listed[name] for _, name in wanted])
            self._write_index(view, step, index, _rest_of(state, places), file)

        return write

    def expect(self, view: View, step: int, division: Division, state: Snapshot) -> bool:
        """False if it must save the state whole."""
        if (places := division.places_in(state.manifest)) is None:
            return False
        rest = memory.stage(_rest_of(state, places), self._runtime.job.ranks_per_host)
        if rest is None:
            return False
        if len(self.awaited) >= MOST_AWAITED:
            self._fail(self.awaited.pop(0).step, "a twin has not written its own")
        give_up_s = time.monotonic() + STORAGE_S
        self.awaited.append(Awaited(view, step, division, places, rest, give_up_s))
        return True

    def look(self, save: Callable[[View, int, Stream], bool]) -> None:
        """Saves the index of each whose slices are all there, and gives up any that is hopeless."""
        for each in list(self.awaited):
            try:
                if not self._conclude(each, save):
                    continue
            except (OSError, Unusable, Differ) as error:
                self._fail(each.step, str(error))
            self.awaited.remove(each)

    def forget(self) -> None:
        """A whole save takes their place."""
        self.has_left_files |= bool(self.awaited)
        self.awaited, self._has_lost_a_twin = [], False

    def _conclude(self, awaited: Awaited, save: Callable[[View, int, Stream], bool]) -> bool:
        view, step, division = awaited[:3]
        latest, listed = self._runtime.driver.latest, self._folder.slices(view, step)
        if not (missing := division.missing(listed)):
            index = Index(awaited.places, division.names(listed))
            if not save(view, step, partial(self._write_index, view, step, index, awaited.rest)):
                self._fail(step, "its index could not be written")
            self._has_lost_a_twin = False
        elif lost := [each for each in missing if _has_left(each, view, latest)]:
            again = Again.WHOLE if self._has_lost_a_twin else Again.IN_SLICES
            self._has_lost_a_twin = True
            self._fail(step, f"replica {lost[0]} has left before it wrote its own", again)
        elif time.monotonic() > awaited.give_up_s:
            self._fail(step, f"replica {missing[0]} has not written its own")
        else:
            return False
        return True

    def _write_index(
        self, view: View, step: int, index: Index, rest: Snapshot, file: BinaryIO
    ) -> None:
        self._folder.hold_slices(view, step, index.names)
        index.write(file)
        rest.write(file)

    def _fail(self, step: int, why: str, again: Again = Again.WHOLE) -> None:
        self.again, self.has_left_files = max(again, self.again), True
        self._runtime.say(f"step {step} was not saved in slices, since {why}; the job saves again")


def _rest_of(state: Snapshot, places: Sequence[int]) -> Snapshot:
    sliced = set(places)
    return Snapshot(state.manifest, [t for at, t in enumerate(state.tensors) if at not in sliced])


def _has_left(replica: int, then: View, now: View) -> bool:
    is_another = now.generation(replica) != then.generation(replica)
    return is_another or not now.trains(replica) or now.returned.get(replica, -1) > then.number
