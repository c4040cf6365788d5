"""When a real rank uses the checkpoint folder, and what becomes of each way that can fail.

A folder that no host could use is a refusal. A host that cannot see the folder fails with an
ordinary error, so that another takes its place. A save that fails is no fault of its host: the job
trains on, and the rank publishes the trouble.

A thread of its own writes and prunes, one task at a time, so training waits only while the state is
copied, or for the save before. A checkpoint counts as soon as any rank sees it whole: its writers
look when they have written, and a few others at each new view, in case a writer has died.

A shard gets its name only once twins have hashed its slices alike, or left their digest of that
step, or the driver has cleared the step. Until then the writer's update may be wrong, with nothing
in the folder to show it.

Each `view` is the one that the rank acts in. Only `show` may be called off the training thread.
"""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import BinaryIO, cast

import msgspec
from msgspec import Struct

from firstfault.job.view import Checkpoint, View
from firstfault.rank.disk import Disk, Stream
from firstfault.rank.fence import outdated
from firstfault.rank.folder import Folder, Turn
from firstfault.rank.lineages import Shape, Unusable, folder_of
from firstfault.rank.origins import Fenced
from firstfault.rank.routes import informs_store
from firstfault.rank.run_folder import read_view
from firstfault.torch.checkpoints.by_name import OtherModel
from firstfault.torch.checkpoints.foreign import Foreign, StartFrom
from firstfault.torch.checkpoints.gathering import Ring
from firstfault.torch.checkpoints.loading import Damaged, Sliced
from firstfault.torch.checkpoints.slices import Division, Index, Shared
from firstfault.torch.checkpoints.slicing import STORAGE_S, Slicing
from firstfault.torch.checkpoints.staging import Staging
from firstfault.torch.refusal import RefusalError, is_of_the_host
from firstfault.torch.state.snapshot import Snapshot
from firstfault.torch.transport.averaging import mean_metrics
from firstfault.torch.transport.runtime import Runtime

# A view's first step may have been left over from the view before. Its writer claims the folder
# after the second at the latest, and the third needs that writer's vote.
STEPS_UNTIL_CLAIMED = 3
RECORD_WAIT_S = 10.0  # at the job's end, for the ledger to hear of the last checkpoint
RECORD_POLL_S = 0.05
FAILING_WAIT_S = 1.0  # a failing rank's twins wait for its death, so it spares a save only this

LONGEST_POLL_S = 0.5
LIST_EVERY_S = 5.0  # an operator may delete an earlier run's checkpoints at any time

DIGESTS = "next-digest-a", "next-digest-b"  # two twins' of a checkpoint's state
UPDATE = "next-update"  # the name of a checkpoint's record of that
IDLE_LINES = "next-idle"  # the rest of its phase has run, and changed only these plain values
LINES = "next-lines"  # says that it has run, and is empty unless it changed a `state_dict`


class Late(Struct):
    """What one replica had yet to share at a checkpoint's step."""

    metrics: dict[str, float] = {}
    own: dict[int, bytes] = {}  # by loop, its own state, if that had moved after `reduce()`
    is_to_stop: bool = False


class _Needless(Exception):
    """A save is given up, since no twin has come to its step, or twins have saved a later one."""


class Checkpoints:
    def __init__(self, root: Path, keep: int | None, runtime: Runtime) -> None:
        self._keep, self._runtime = keep, runtime
        self._assignment, topology, job = runtime.client.assignment, runtime.topology, runtime.job
        self._replica = topology.replica(self._assignment.rank)
        self._shard = topology.shard(self._assignment.rank)
        self._folder = Folder(Disk(root), Shape(job.tp, job.pp), self._shard)
        self.path_hash = self._folder.path_hash
        self._folder.last_saved = runtime.client.saved.get(self.path_hash)
        self.trouble = ""
        self.is_rerun = False  # what it has loaded is not this job's own
        self.ending_stands = False  # but a rollback has named it, and its job had trained past it
        self.job_name = f"job{runtime.driver.view.ledger}-{runtime.driver.view.first_epoch}"
        self._job_number = 0  # in the folder, as last seen
        self._origin: Checkpoint | None = None
        self.start_from: StartFrom | None = None
        self._foreign: Foreign | None = None
        # Its shard stays open, since twins may train on and prune it while this rank is paused.
        self._opened: tuple[BinaryIO, int] | None = None
        self._files = ExitStack()
        self._saved_step: int | None = None
        self._staging = Staging(runtime.job.ranks_per_host)
        self.slicing = Slicing(self._folder, runtime)
        self.doubted_step: int | None = None  # a twin may have saved it from a wrong state
        self._begun_step: int | None = None  # of the latest save
        self._is_at_an_end = False  # of a loop, so that a restart may need the one before
        self._has_claimed = self._is_shared = False
        self._steps_in_view = (-1, 0)  # a view's number, and how many
        self._awaits_ledger = False  # it could prune more, if the ledger had caught up
        self._pruned_by: Checkpoint | None = None
        self._listed_s: float | None = None  # when it last told what is kept, if that still stands
        self._task = threading.Thread()
        self._is_written, self._gives_up = threading.Event(), threading.Event()  # of that task
        self._is_written.set()
        self._error: Exception | None = None  # of a task, for the training thread to raise
        self._folder.check_seen(self._ordered())

    @property
    def speaks(self) -> bool:
        """Whether this is the rank that tells what the whole job has loaded."""
        members = self._runtime.driver.view.members(self._runtime.job)
        return self._shard == 0 and self._replica == min(members, default=0)

    def on_storage(self) -> AbstractContextManager[None]:
        """Shared storage may keep a sound host waiting."""
        return self._runtime.tracker.long_section(STORAGE_S)

    def first_step(self, view: View) -> int:
        """For a rank that loads: the step that its lineage starts from."""
        with self._starting(view):
            self._origin = self._folder.origin(view)
            # To save that step again would claim the folder for a run that has trained nothing.
            self._saved_step = self._origin.step if self._origin else None
            self.is_rerun = not (self._origin and self._folder.is_of_job(view, self._origin))
            self.ending_stands = bool(self._origin and self._folder.has_gone_on_from(self._origin))
            if correction := self._folder.correction(view):
                self._runtime.tell(self._runtime.driver.found, correction)
        if self._origin and self.speaks:
            self._runtime.say(f"resuming from {self._folder.root / folder_of(self._origin)}")
        elif (
            self.speaks
            and not (view.fresh or self.start_from)
            and self._folder.has_trained_before()
        ):
            self._runtime.say(f"{self._folder.root} holds no checkpoint; starting at step 0")
        return self._origin.step if self._origin else 0

    def read(self, view: View, read: Stream) -> None:
        """After `first_step`, as often as needed. At step 0 there is nothing to read."""
        if self._origin is None:
            return
        with self._starting(view):
            try:
                file, start = self._opened = self._opened or self._open(view, self._origin)
                file.seek(start)
                read(file)
            except Damaged as error:
                raise self._folder.unreadable(view, self._origin, str(error)) from None
            except (RuntimeError, ValueError, KeyError, TypeError) as error:
                if is_of_the_host(error):
                    raise
                raise Unusable(
                    f"{self._folder.root / folder_of(self._origin)} does not fit what this script "
                    "tracks; run the script that wrote it, or give this job a new folder "
                    f"({' '.join(str(error).split())})"
                ) from None

    def read_foreign(self, read: Callable[[Foreign], object]) -> None:
        """Likewise, if there is nothing to `read`, and the script has named a folder for that."""
        if self._origin or (start := self.start_from) is None:
            return
        try:
            if self._foreign is None:
                self._foreign = Foreign(start, self._runtime.job, self._shard)
                if self.speaks:
                    self._runtime.say(f"starting from {start.folder}")
            read(self._foreign)
        except (RuntimeError, ValueError, KeyError, TypeError, OtherModel) as error:
            if is_of_the_host(error):
                raise
            why = " ".join(str(error).split())
            raise RefusalError(f"the job cannot start from {start.folder}: {why}") from None

    def _open(self, view: View, origin: Checkpoint) -> tuple[BinaryIO, int]:
        file = self._folder.open(view, origin, self._files)
        if index := Index.read(file):
            ring = Ring(self._runtime, sorted({*view.members(self._runtime.job), self._replica}))
            open_slice = partial(self._folder.open_slice, view, origin)
            file = cast(BinaryIO, Sliced(file, index, open_slice, self._files, ring))
        return file, file.tell()

    def close_origin(self) -> None:
        self._opened = None
        self._files.close()

    def note_shared(self, view: View, step: int, means: dict[str, float]) -> None:
        """What twins shared just after a checkpoint's step is averaged only in the next one."""
        if means and step == self._begun_step:
            # After an error, the checkpoint still holds its writer's own values.
            with self.on_storage(), suppress(OSError, Unusable):
                self._folder.save_shared(view, step, means)

    def has_begun(self, step: int) -> bool:
        return step == self._begun_step

    def note_next(
        self, view: View, step: int, pack: Callable[[], bytes], name: str = "next"
    ) -> None:
        """For a restart's witness, which can do without it. So training never waits for it."""

        def write() -> None:
            with suppress(OSError, Unusable):
                if data := pack():
                    self._folder.save_next(view, step, data, name)

        threading.Thread(target=write, name="witness", daemon=True).start()

    def note_update(self, step: int, data: bytes) -> None:
        self.note_next(self._runtime.driver.view, step, lambda: data, UPDATE)

    def note_lines(self, step: int, name: str, data: bytes = b"") -> None:
        with self.on_storage(), suppress(OSError, Unusable):
            self._folder.save_next(self._runtime.driver.view, step, data, name)

    def next_after_origin(self, name: str = "next") -> bytes | None:
        with self.on_storage(), suppress(OSError, Unusable):
            if self._origin:
                return self._folder.read_next(self._runtime.driver.view, self._origin, name)
        return None

    def late_after_origin(self) -> Late:
        view, origin = self._runtime.driver.view, self._origin
        with self.on_storage():
            data = self._folder.read_late(view, origin, self._replica) if origin else None
        return msgspec.msgpack.decode(data, type=Late) if data else Late()

    def pass_over_origin(self, is_first: bool) -> bool:
        """Whether another restart would now begin before what this one has loaded."""
        with self.on_storage(), suppress(OSError, Unusable):
            view = self._runtime.driver.view
            if self._origin and self._folder.pass_over(view, self._origin, is_first):
                self._tell_of(view, self._origin.step)
                return True
        return False

    def shared_after_origin(self, replicas: int) -> dict[str, float] | None:
        """What this replica is to share again, if the folder knows. So many had saved."""
        if self._origin is None:
            return None
        view = self._runtime.driver.view
        if (means := self._folder.read_shared(view, self._origin)) is not None:
            return means
        sharers = self._folder.late_replicas(view, self._origin)
        read = [self._replica] if replicas == self._runtime.job.seats else sharers
        files = filter(None, (self._folder.read_late(view, self._origin, each) for each in read))
        lates = (msgspec.msgpack.decode(data, type=Late) for data in files)
        return mean_metrics(late.metrics for late in lates) if sharers else None

    def note_waiting(self, view: View, step: int, late: Late) -> None:
        """For the checkpoint of `step`, in case no later step takes it up."""
        if late != Late():
            data = msgspec.msgpack.encode(late)
            with self.on_storage(), suppress(OSError, Unusable):  # a save reports the trouble
                self._folder.save_late(view, self._replica, step, data)

    def mark(self, name: str) -> None:
        """For other processes of this lineage."""
        with self.on_storage(), suppress(OSError, Unusable):
            self._folder.mark(self._runtime.driver.view, name)

    def mark_once(self, name: str) -> bool:
        """Whether this lineage now has that mark, and the job's lineage before it had not."""
        view = self._runtime.driver.view
        with self.on_storage(), suppress(OSError, Unusable):
            self._folder.mark(view, name)
            return self._folder.is_marked(view, name) and not self._folder.was_marked(view, name)
        return False

    def is_marked(self, name: str, in_any_lineage: bool = False) -> bool:
        with self.on_storage(), suppress(OSError, Unusable):
            return self._folder.is_marked(self._runtime.driver.view, name, in_any_lineage)
        return False

    def applied(self, view: View) -> None:
        """After each step. As a rule it touches no file."""
        self._raise_error()
        number, steps = self._steps_in_view
        self._steps_in_view = _, steps = view.number, steps + 1 if number == view.number else 1
        # A writer that takes over has seen the claim, and must not wait for the storage again.
        if self._leads() and not (self._has_claimed or self._is_shared):
            with self._reporting("no checkpoint can be saved"):
                self._folder.claim(view)
                self._has_claimed = True
                self._tell_of_kept(view)
        if steps >= STEPS_UNTIL_CLAIMED and not self._is_shared:
            with self._starting(view):
                self._folder.check_shared(view, self._assignment.generation)
            self._is_shared = True
        if not self._runtime.driver.writes_checkpoints:
            self._staging.release()
            if self.trouble:
                self._report("")
        if not self._task.is_alive():
            self._tend(view)

    def _tend(self, view: View) -> None:
        """Works out what is due from the folder, since this rank may have just taken over."""
        age_s = math.inf if self._listed_s is None else time.monotonic() - self._listed_s
        if self.slicing.has_lost_its_writer():
            self._begin(self.slicing.look_for_the_writers)
        elif self._can_prune_further() or (self._leads() and age_s > LIST_EVERY_S):
            self._listed_s = time.monotonic()  # even if it cannot
            self._begin(lambda: self._prune(view))
        elif (
            2 * LIST_EVERY_S < age_s < math.inf
        ):  # by when the rank that prunes has told of its own
            self._listed_s = None
            self._runtime.position.publish(kept=())

    def save(
        self,
        view: View,
        step: int,
        state: Callable[[], Snapshot],
        is_last: bool,
        by_break: bool,
        shared: Shared | None = None,
    ) -> None:
        """Tells the driver once it is done. After a loop's last, there is nothing to go on with."""
        self._end_task()
        self._is_at_an_end = is_last
        self.slicing.forget()
        if self._saved_step == step:
            return self._runtime.tell(self._runtime.driver.saved, step, True)
        own, self._begun_step = state(), step
        copy = None if is_last else self._staging.copy(own)
        write: Stream = (copy or own).write
        if shared and is_last:
            write = self.slicing.at_rest(view, step, shared, own)
        if copy is None and self._runtime.driver.is_cleared(step):
            with self.on_storage():
                return self._save(view, step, write, by_break)
        write = partial(self._write_and_hold, view, step, write)
        self._begin(lambda: self._save(view, step, write, by_break))
        if copy is None:
            self.wait()
        return None

    def save_in_slices(self, view: View, step: int, division: Division, state: Snapshot) -> bool:
        """Whether it will try, in place of `save`. The driver hears only if that works."""
        self._end_task()
        if not self.slicing.expect(view, step, division, state):
            return False
        self._is_at_an_end, self._begun_step = False, step
        self._staging.release()
        self._runtime.tell(self._runtime.driver.put_off, step)
        self._begin(self._await_slices)
        return True

    def decline(self, step: int, why: str) -> None:
        """In place of `save`, so that sound checkpoints are not pruned for one that is not."""
        self._report(f"the checkpoint of step {step} was not saved: {why}")
        self._runtime.tell(self._runtime.driver.saved, step, False)

    def wait(self) -> None:
        """Until a save has been written. It may then still await a twin, or this rank's vote."""
        self.slicing.wait()
        if not self._is_written.is_set():
            with self.on_storage():
                self._is_written.wait()
        self._raise_error()

    def finish(self, view: View) -> None:
        """Before the process exits, so that the job leaves no more than it was to keep."""
        self._end_task()
        self.slicing.wait()
        self._is_at_an_end = False
        self._prune(view)
        deadline_s = time.monotonic() + RECORD_WAIT_S
        while self._awaits_ledger and not self.trouble and time.monotonic() < deadline_s:
            time.sleep(RECORD_POLL_S)
            if self._can_prune_further():
                self._prune(view)

    def close(self) -> None:
        if self._task.is_alive():
            self._task.join(FAILING_WAIT_S)

    def show(self, view: View) -> None:
        """For each view that a rank which has trained learns of, to fence whom it replaces."""
        if informs_store(self._runtime.topology, view, self._assignment.rank):
            threading.Thread(target=self._show, args=[view], daemon=True).start()

    # For `Exports`. A script must be able to save its model when this folder is broken.

    def turn(self, step: int, earlier: int) -> Turn:
        view = self._runtime.driver.view
        with suppress(OSError, Unusable):
            self._job_number = max(self._job_number, self._folder.turn(view, step, earlier).job)
        return Turn(self._job_number, view.lineage, step, earlier)

    def take_turn(self, path: Path, turn: Turn) -> bool | None:
        """None if the folder could take no mark, and nothing says that the turn has passed."""
        driver, generation = self._runtime.driver, self._assignment.generation
        try:
            self._folder.check_not_fenced(driver.view, self._replica, generation)
            return self._folder.take_turn(path, turn)
        except Fenced:
            return False
        except Unusable as error:
            raise RefusalError(f"{path} is not written, since {error}") from None
        except OSError:
            is_late = any(map(turn.yields_to, self.turns_at(path)))
            return False if is_late or outdated(driver.latest, self._replica, generation) else None

    def turns_at(self, path: Path) -> list[Turn]:
        with suppress(OSError):
            return self._folder.turns_at(path)
        return []

    # Tasks.

    def _begin(self, task: Callable[[], None]) -> None:
        def run() -> None:
            try:
                task()
            except Exception as error:
                self._error = error
            finally:
                self._is_written.set()

        self._is_written.clear()
        self._gives_up.clear()
        self._task = threading.Thread(target=run, name="checkpoints", daemon=True)
        self._task.start()

    def _end_task(self) -> None:
        if self._task.is_alive():
            self._gives_up.set()
            with self.on_storage():
                self._task.join()
        self._raise_error()

    def _write_and_hold(self, view: View, step: int, write: Stream, file: BinaryIO) -> None:
        write(file)
        poll_s = RECORD_POLL_S / 16
        while not self._is_checked(view, step):
            if self._gives_up.is_set():
                raise _Needless
            self._is_written.set()
            self._gives_up.wait(poll_s := min(2 * poll_s, LONGEST_POLL_S))

    def _await_slices(self) -> None:
        """If it is told to give up, the next task goes on with those that it still awaits."""
        self._is_written.set()
        poll_s, is_last_look = RECORD_POLL_S / 16, False
        while self.slicing.awaited and not is_last_look:
            is_last_look = self._gives_up.wait(poll_s := min(2 * poll_s, LONGEST_POLL_S))
            self.slicing.look(self._save_index)

    def _save_index(self, view: View, step: int, write: Stream) -> bool:
        if is_saved := self._write(view, step, write, by_break=False):
            self._runtime.tell(self._runtime.driver.saved, step, True)
            self._prune(view)
        return is_saved

    def _is_checked(self, view: View, step: int) -> bool:
        is_cleared = self._runtime.driver.is_cleared(step)
        return is_cleared or self._folder.has_next(view, step, DIGESTS)

    def _raise_error(self) -> None:
        if self._error:
            raise self._error

    def _save(self, view: View, step: int, write: Stream, by_break: bool) -> None:
        self._runtime.tell(
            self._runtime.driver.saved, step, self._write(view, step, write, by_break)
        )
        self._prune(view)

    def _write(self, view: View, step: int, write: Stream, by_break: bool) -> bool:
        # There may be room only without what the failed saves left.
        if self.trouble or self.slicing.has_left_files:
            self.slicing.has_left_files = False
            with suppress(OSError, Unusable):
                self._folder.clear_failed(view, step, only_own=not self.trouble)
        if self._keep and self._leads():
            with suppress(OSError, Unusable):  # nor can it then prune
                self._runtime.position.publish(may_thin=self._folder.may_thin(self._ordered()))
        failure = f"the checkpoint of step {step} was not saved"
        with suppress(_Needless), self._reporting(failure), self._unless_pruned(view, step):
            generation, host = self._assignment.generation, self._assignment.host
            replaces = step == self.doubted_step
            self._folder.save(
                view, self._replica, generation, step, write, host, by_break, replaces
            )
            self._saved_step = step
            self._report("")
            self._look_for_complete(view)
        return self._saved_step == step

    def _look_for_complete(self, view: View) -> None:
        if complete := self._folder.latest_complete(view):
            self._tell_of(view, complete.step)

    def _tell_of(self, view: View, step: int) -> None:
        if passed_over := self._folder.passed_over(view, step):
            self._runtime.position.publish(passed_over=passed_over)
        if step == self._saved_step:  # a rollback waits for a list that has it
            self._tell_of_kept(view)
        self._runtime.tell(self._runtime.driver.found, Checkpoint(view.lineage, step))

    def _tell_of_kept(self, view: View) -> None:
        self._listed_s = time.monotonic()
        self._runtime.position.publish(kept=self._folder.kept(view, self._keep))

    def _leads(self) -> bool:
        """One of the writers claims and prunes."""
        return self._shard == 0 and self._runtime.driver.writes_checkpoints

    def _ordered(self) -> View:
        """The agent's view, whose `recorded` is newer than that of the rank's own."""
        return read_view(Path(self._assignment.run_dir))

    def _prune(self, view: View) -> None:
        self._awaits_ledger = False
        if self._leads():
            with suppress(OSError, Unusable):  # the next save tries again
                self._tell_of_kept(view)
                ordered = self._ordered()
                if (ordered.ledger, ordered.lineage) == (view.ledger, view.lineage):
                    self._pruned_by = ordered.recorded
                    keep = 2 if self._keep == 1 and self._is_at_an_end else self._keep
                    self._awaits_ledger = self._folder.prune(ordered, keep)

    def _can_prune_further(self) -> bool:
        with suppress(OSError):
            return self._awaits_ledger and self._ordered().recorded != self._pruned_by
        return False

    def _show(self, view: View) -> None:
        with suppress(OSError, Unusable):  # the next save shows it again, and reports any trouble
            self._folder.show(view)
            self._look_for_complete(view)

    @contextmanager
    def _starting(self, view: View) -> Iterator[None]:
        try:
            yield
        except (Unusable, NotADirectoryError, PermissionError) as error:
            if view.lineage != view.first_epoch and not isinstance(error, Unusable):
                raise  # the job has used this path before, so this host is what differs
            raise RefusalError(f"cannot use the checkpoint folder: {error}") from None

    @contextmanager
    def _unless_pruned(self, view: View, step: int) -> Iterator[None]:
        """A writer that was paused may find that its twins have taken its folder away."""
        try:
            yield
        except FileNotFoundError:
            if (latest := self._folder.latest_complete(view)) and latest.step > step:
                raise _Needless from None
            raise

    @contextmanager
    def _reporting(self, failure: str) -> Iterator[None]:
        try:
            yield
        except (OSError, Fenced) as error:
            self._report(f"{failure}: {error}")
        except Unusable as error:
            raise RefusalError(str(error)) from None

    def _report(self, trouble: str) -> None:
        if trouble and trouble != self.trouble:
            self._runtime.say(trouble)
        self.trouble = trouble
        self._runtime.position.publish(checkpoint_trouble=trouble)
