"""When a real rank saves and prunes, and what becomes of each way that can fail.

A save that fails is no fault of its host: the job trains on, and the rank publishes the trouble.

A thread of its own writes and prunes, one task at a time, so training waits only while a slice is
copied, or for the save before. A checkpoint counts as soon as any rank sees it whole: its writers
look when they have written, and a few others at each new view, in case a writer has died.

Each `view` is the one that the rank acts in. Only `show` may be called off the training thread.
"""

import threading
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec

from firstfault.job.rollback import Kept
from firstfault.job.view import Checkpoint, View
from firstfault.rank.disk import Stream, Unreadable
from firstfault.rank.fence import outdated
from firstfault.rank.folder import Fenced, Turn
from firstfault.rank.lineages import Unusable
from firstfault.rank.routes import informs_store
from firstfault.rank.run_folder import read_view
from firstfault.torch.checkpoints import metadata
from firstfault.torch.checkpoints.contents import Contents, Index
from firstfault.torch.checkpoints.loading import Late, Loading
from firstfault.torch.checkpoints.origin import StartFrom
from firstfault.torch.checkpoints.slices import Buffer, Incomplete, NotFinite, Slice
from firstfault.torch.refusal import RefusalError
from firstfault.torch.transport.runtime import Runtime

# A view's first step may have been left over from the view before. Its writer claims the folder
# after the second at the latest, and the third needs that writer's vote.
STEPS_UNTIL_CLAIMED = 3
RECORD_WAIT_S = 10.0  # at the job's end, for the ledger to hear of the last checkpoint
RECORD_POLL_S = 0.05
NEXT_STEP_WAIT_S = (
    0.5  # so that a job of quick steps is not restarted just before its witness is kept
)
FAILING_WAIT_S = 1.0  # a failing rank's twins wait for its death, so it spares a save only this


class Checkpoints(Loading):
    def __init__(
        self, root: Path, keep: int | None, runtime: Runtime, start_from: StartFrom | None = None
    ) -> None:
        super().__init__(root, runtime, start_from)
        self._keep = keep
        self.path_hash = self._folder.path_hash
        self.trouble = ""
        self.clean_steps = -1, -1  # as `Numbers` gives them
        self.can_skip = False  # as in `Kept`
        self.job_name = f"job{runtime.driver.view.ledger}-{runtime.driver.view.first_epoch}"
        self._job_number = 0  # in the folder, as last seen
        self._for_state, self._for_update = (Buffer(runtime.job.ranks_per_host) for _ in range(2))
        self._writers: tuple[int, tuple[int, ...]] = -1, ()  # the latest save's step, and replicas
        self.incomplete_step: int | None = None  # of the latest save that another try might mend
        self._saved_step: int | None = None
        self._begun_step: int | None = None  # of the latest save
        self._has_claimed = self._is_shared = False
        self._steps_in_view = (-1, 0)  # a view's number, and how many
        self._awaits_ledger = False  # it could prune more, if the ledger had caught up
        self._pruned_by: Checkpoint | None = None
        self._task = self._update_task = threading.Thread()
        self._witnesses: list[threading.Thread] = []  # that write what the step after it showed
        self._is_next_over = threading.Event()
        self._error: Exception | None = None  # of a task, for the training thread to raise
        self._folder.check_seen(self._ordered())

    def find_origin(self, view: View) -> None:
        super().find_origin(view)
        if self._assignment.rank == 0 and (damaged := self._folder.passed_over(view)):
            self._report(f"the checkpoint of step {damaged.step} was damaged, and was passed over")

    def note_shared(self, view: View, step: int, means: dict[str, float]) -> None:
        """What twins shared just after a checkpoint's step is averaged only in the next one."""
        if means and step == self._begun_step:
            with suppress(OSError, Unusable):  # the checkpoint holds its writer's own values
                self._folder.save_shared(view, step, means)

    def has_begun(self, step: int) -> bool:
        return step == self._begun_step

    def note_next(self, view: View, step: int, pack: Callable[[], bytes]) -> None:
        def write() -> None:
            if data := pack():
                self._folder.save_next(view, step, data)

        self._keep_for_a_witness(write)

    def has_a_slice(self, step: int) -> bool:
        return step == self._writers[0] and self._replica in self._writers[1]

    def slice_of_update(self, contents: Contents, members: Collection[int]) -> Slice | None:
        """For the step after the latest save, which has the same writers."""
        if self._update_task.is_alive():
            with self.on_storage():
                self._update_task.join()
        part = Slice(contents, self._writers[1], self._replica)
        is_due = self._replica in part.writers and set(part.writers) <= set(members)
        return part if is_due and part.let_go(self._for_update) else None

    def note_update(self, part: Slice | None) -> None:
        """That step is over, or has nothing to keep."""
        view, step = self._runtime.driver.view, self._writers[0]

        def write(part: Slice) -> None:
            folder = self._place_of(view, step)
            slices = f"{folder}/update-slices-{self._shard}"
            if part.place:
                return part.write(self._disk, slices)
            index = self._complete(view, slices, part)
            return self._disk.create(
                f"{folder}/update-{self._shard}", index.writer(self._disk, folder)
            )

        if part:
            self._update_task = self._keep_for_a_witness(partial(write, part))
        self._is_next_over.set()

    def note_waiting(self, view: View, step: int, metrics: dict[str, float]) -> None:
        """For the checkpoint of `step`, in case no later step averages them."""
        if metrics:
            data = msgspec.msgpack.encode(Late(metrics))
            with self.on_storage(), suppress(OSError, Unusable):  # a save reports the trouble
                self._folder.save_late(view, self._replica, step, data)

    def mark(self, name: str) -> None:
        """For other processes of this lineage."""
        with self.on_storage(), suppress(OSError, Unusable):
            self._folder.mark(self._runtime.driver.view, name)

    def is_marked(self, name: str) -> bool:
        with self.on_storage(), suppress(OSError, Unusable):
            return self._folder.is_marked(self._runtime.driver.view, name)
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
        if steps >= STEPS_UNTIL_CLAIMED and not self._is_shared:
            with self._starting(view):
                self._folder.check_shared(view, self._runtime.sender.generation)
            self._is_shared = True
        if self.trouble and not self._runtime.driver.writes_checkpoints:
            self._report("")
        if not self._task.is_alive() and self._can_prune_further():
            self._begin(lambda: self._prune(view))

    def save(
        self, view: View, step: int, take: Callable[[], Slice], is_last: bool, by_break: bool
    ) -> None:
        """For the first writer. It tells the driver once it is done.

        After a loop's last, there is nothing to go on with.
        """
        self.wait()
        if self._saved_step == step:
            return self._runtime.tell(self._runtime.driver.saved, step, True)
        part, self._begun_step = take(), step
        self._writers = step, part.writers
        if not is_last and part.let_go(self._for_state):
            self._is_next_over.clear()
            return self._begin(lambda: self._save(view, step, part, by_break))
        with self.on_storage():
            return self._save(view, step, part, by_break)

    def save_slice(self, view: View, step: int, part: Slice, is_last: bool) -> None:
        """For the others. If one fails, the first finds no receipt."""

        def write() -> None:
            try:
                part.write(self._disk, f"{self._place_of(view, step)}/slices-{self._shard}")
            except (OSError, Fenced, Unusable) as error:
                self._runtime.say(f"this rank's slice of step {step} was not saved: {error}")

        if self._replica in part.writers:
            self.wait()
            self._writers = step, part.writers
            if not is_last and part.let_go(self._for_state):
                return self._begin(write)
            with self.on_storage():
                write()
        return None

    def expect_break(self, view: View, step: int) -> None:
        """Before that is saved, so that no rank tells of it as one that a restart could load."""
        with self.on_storage(), suppress(OSError, Unusable):
            if (earlier := self._folder.before_break(view, step)) < step:
                at_break = Checkpoint(view.lineage, step, earlier)
                self._runtime.tell(self._runtime.driver.expect_break, at_break)

    def wait(self) -> None:
        self._is_next_over.set()
        if self._task.is_alive():
            with self.on_storage():
                self._task.join()
        self._raise_error()

    def look_again(self, view: View) -> None:
        """For a checkpoint whose first writer has been lost."""
        with self.on_storage(), suppress(OSError, Unusable):
            self._look_for_complete(view)

    def list_kept(self, view: View) -> None:
        with suppress(OSError, Unusable):
            kept = Kept(view.lineage, self._folder.kept(view), self.can_skip)
            self._runtime.position.publish(kept=kept)

    def finish(self, view: View) -> None:
        """Before the process exits, so that the job leaves no more than it was to keep."""
        self.wait()
        self.clean_steps = -1, self.clean_steps[1]  # no patrol is left to find anything
        self._prune(view)
        deadline_s = time.monotonic() + RECORD_WAIT_S
        while self._awaits_ledger and not self.trouble and time.monotonic() < deadline_s:
            time.sleep(RECORD_POLL_S)
            if self._can_prune_further():
                self._prune(view)

    def close(self) -> None:
        self._is_next_over.set()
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
        driver, generation = self._runtime.driver, self._runtime.sender.generation
        try:
            self._folder.check_not_fenced(driver.view, self._replica, generation)
            return self._folder.take_turn(path, turn)
        except (Fenced, Unusable):
            return False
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

        self._task = threading.Thread(target=run, name="checkpoints", daemon=True)
        self._task.start()

    def _keep_for_a_witness(self, write: Callable[[], None]) -> threading.Thread:
        """A restart can do without it, so no error counts."""

        def run() -> None:
            with suppress(OSError, Unusable, Fenced, Incomplete):
                write()

        (thread := threading.Thread(target=run, name="witness", daemon=True)).start()
        self._witnesses = [*filter(threading.Thread.is_alive, self._witnesses), thread]
        return thread

    def _raise_error(self) -> None:
        if self._error:
            raise self._error

    def _place_of(self, view: View, step: int) -> str:
        generation = self._runtime.sender.generation
        if folder := self._folder.place_of(view, self._replica, generation, step):
            return folder
        raise OSError(f"this host does not see the job's files in {self._folder.root}")

    def _complete(self, view: View, folder: str, part: Slice) -> Index:
        def is_gone(replica: int) -> bool:
            latest = self._runtime.driver.latest
            is_replaced = latest.generation(replica) != view.generation(replica)
            return is_replaced or not latest.trains(replica)

        return part.complete(self._disk, folder, is_gone, self._have_all_begun)

    def _have_all_begun(self) -> bool:
        """A twin may still be at the script's lines before the top, until it has voted."""
        return self._is_next_over.is_set() or self._runtime.driver.decided > self._writers[0]

    def _write_slices(self, view: View, step: int, part: Slice) -> Stream:
        """Returns what writes their index."""
        self._folder.claim(view)
        folder = self._place_of(view, step)
        try:
            index = self._complete(view, f"{folder}/slices-{self._shard}", part)
        except NotFinite:
            self._folder.clear_failed(view, step + 1)
            raise
        self._is_next_over.wait(NEXT_STEP_WAIT_S)
        for thread in self._witnesses:
            thread.join()
        return index.writer(self._disk, folder)

    def _save(self, view: View, step: int, part: Slice, by_break: bool) -> None:
        # There may be room only without what the failed saves left.
        if self.trouble or self.incomplete_step is not None:
            with suppress(OSError, Unusable):
                self._folder.clear_failed(view, step)
        self.incomplete_step = None
        with self._reporting(f"the checkpoint of step {step} was not saved"):
            generation, host = self._runtime.sender.generation, self._assignment.host
            write = self._write_slices(view, step, part)
            self._folder.save(view, self._replica, generation, step, write, host, by_break)
            self._saved_step = step
            self._report("")
            self._look_for_complete(view)
        self._runtime.tell(self._runtime.driver.saved, step, self._saved_step == step)
        self._prune(view)

    def _look_for_complete(self, view: View) -> None:
        if complete := self._folder.latest_complete(view):
            try:
                with suppress(Unreadable):  # it has been pruned, or a load will find the damage
                    if folder := self._folder.folder_of(view, complete.step):
                        metadata.write(self._disk, folder, self._shape.shards)
            finally:
                self._runtime.tell(self._runtime.driver.found, complete)

    def _leads(self) -> bool:
        """One of the writers claims and prunes."""
        return self._shard == 0 and self._runtime.driver.writes_checkpoints

    def _ordered(self) -> View:
        """The agent's view, whose `recorded` is newer than that of the rank's own."""
        return self._runtime.worlds.view(read_view(Path(self._assignment.run_dir)))

    def _prune(self, view: View) -> None:
        self._awaits_ledger = False
        if self._leads():
            with suppress(OSError, Unusable):  # the next save tries again
                ordered = self._ordered()
                if (ordered.ledger, ordered.lineage) == (view.ledger, view.lineage):
                    self._pruned_by = ordered.recorded
                    self._awaits_ledger = self._folder.prune(ordered, self._keep, self.clean_steps)
            self.list_kept(view)

    def _can_prune_further(self) -> bool:
        with suppress(OSError):
            return self._awaits_ledger and self._ordered().recorded != self._pruned_by
        return False

    def _show(self, view: View) -> None:
        with suppress(OSError, Unusable):  # the next save shows it again, and reports any trouble
            self._folder.show(view)
            self._look_for_complete(view)

    @contextmanager
    def _reporting(self, failure: str) -> Iterator[None]:
        try:
            yield
        except (OSError, Fenced, NotFinite) as error:
            self._report(f"{failure}: {error}")
        except Incomplete as error:
            self.incomplete_step = self._begun_step
            self._runtime.say(f"{failure}, since {error}; a later step will be")
        except Unusable as error:
            raise RefusalError(str(error)) from None

    def _report(self, trouble: str) -> None:
        if trouble and trouble != self.trouble:
            self._runtime.say(trouble)
        self.trouble = trouble
        self._runtime.position.publish(checkpoint_trouble=trouble)
