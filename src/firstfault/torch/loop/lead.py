"""Which replica does what is to be done once, such as an export.

Every replica that comes to a `write` waits there until the file is in place, so each still has the
state to write it from. They take turns, the eldest first. A replica's turn has passed once it is
out of the job, has gone on without writing, or is silent.

But nobody writes for an elder that has gone on. It has seen steps that this process missed, so it
knows better whether the file is due, as by a best loss that the script does not track.
"""

import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import BinaryIO

from firstfault.job.channels import pair_channel
from firstfault.rank.disk import Stream
from firstfault.rank.driver.core import RESEND_S
from firstfault.rank.folder import Turn
from firstfault.rank.watch.tracker import Part
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.files import Exports
from firstfault.torch.loop.passage import Passage
from firstfault.torch.transport.runtime import Runtime

FIRST_LOOK_S = 0.002
SILENCE_S = 10.0  # two writers do no harm, so this only has to be rare


class Lead:
    def __init__(
        self,
        runtime: Runtime,
        point: CommitPoint,
        checkpoints: Checkpoints,
        passage: Passage,
        folder: Path,
    ) -> None:
        self._replaced = folder / "replaced"
        self._runtime, self._point = runtime, point
        self._checkpoints, self._passage = checkpoints, passage
        self._exports = Exports(checkpoints)

    @property
    def is_here(self) -> bool:
        return self._passage.is_in_step and self._replica == self._runtime.replica

    def write(self, path: str | os.PathLike[str], write: Stream) -> bool:
        passage, place, lead = self._passage, Path(path).absolute(), self._replica
        if not passage.note_write(place):
            if passage.is_cut_short and lead == self._runtime.replica:
                self._runtime.say(
                    f"{path} is not written, since the job was stopped before that line"
                )
            return False
        if passage.is_tracking:
            self._point.state.settle()  # a device that hangs is no slow storage
        # Between loops, twins wait for a write as they do for a checkpoint.
        with nullcontext() if passage.loop else self._checkpoints.on_storage():
            turn = self._exports.next_turn(place, self._point.course.step)
            write = partial(self._keep_and_write, place, turn, write)
            if lead == self._runtime.replica:
                return self._exports.write(place, turn, write)
            order = sorted(range(self._runtime.job.dp), key=self._point.course.youth)
            earlier = dict.fromkeys([lead, *order[: order.index(self._runtime.replica)]])
            for replica in earlier:
                if self._await_writer(replica, place, turn):
                    return False
                if self._knows_better(replica):
                    self._runtime.say(
                        f"{path} is not written, since replica {replica} has seen more steps and "
                        "did not ask for it; track the state that decides whether to write"
                    )
                    return False
            return self._exports.stand_in(place, turn, write)

    def _keep_and_write(self, place: Path, turn: Turn, write: Stream, file: BinaryIO) -> None:
        """No process remembers why a file from before a restart was written. It may be the best."""
        # It is opened before the marks are read, so that it is no later than they say.
        with suppress(FileNotFoundError), place.open("rb") as old:
            last = max(self._checkpoints.turns_at(place), default=turn)
            if (last.job, last.epoch) < (turn.job, turn.epoch):
                kept = self._replaced / str(last) / place.relative_to(place.anchor)
                try:
                    _copy(old, kept)
                except OSError:  # that folder is full or broken, and a second name needs no room
                    kept = place.with_name(f"{place.name}.replaced-{last}")
                    with suppress(FileExistsError):
                        kept.hardlink_to(place)
                self._runtime.say(f"{place}, as of step {last.step}, is kept in {kept}")
        write(file)

    @property
    def _replica(self) -> int:
        """Between loops no step can name another, so it is the eldest in the view."""
        course, view = self._point.course, self._runtime.driver.view
        if not course.ending or self._passage.start:
            return course.lead
        return min(
            view.members(self._runtime.job),
            key=lambda each: (view.generation(each) > course.generation, course.youth(each)),
            default=course.lead,
        )

    def _twin(self, replica: int) -> int:
        return self._runtime.topology.data_group(self._runtime.sender.rank)[replica]

    def _knows_better(self, replica: int) -> bool:
        runtime, course = self._runtime, self._point.course
        heard = runtime.passed_by(self._twin(replica))
        has_gone_on = heard is not None and self._point.moment <= heard.moment < (inf, 0)
        is_older = course.youth(replica)[:-1] < course.youth(runtime.replica)[:-1]
        return has_gone_on and is_older and runtime.driver.latest.trains(replica)

    def _await_writer(self, replica: int, place: Path, turn: Turn) -> bool:
        """Returns whether the file is in place. If not, that replica's turn has passed."""
        runtime, moment = self._runtime, self._point.moment
        rank = self._twin(replica)
        heard, heard_s, pause_s = runtime.passed_by(rank), time.monotonic(), FIRST_LOOK_S
        with self._waiting_for(rank):
            while not self._exports.is_written(place, turn):
                if (answer := runtime.passed_by(rank)) is not heard:
                    heard, heard_s = answer, time.monotonic()
                is_silent = time.monotonic() - heard_s > SILENCE_S
                is_past = heard is not None and heard.moment >= moment
                if is_silent or is_past or not runtime.driver.latest.trains(replica):
                    return self._exports.is_written(place, turn)
                runtime.ask_how_far(rank)
                time.sleep(pause_s)
                pause_s = min(2 * pause_s, RESEND_S / 2)
        return True

    @contextmanager
    def _waiting_for(self, rank: int) -> Iterator[None]:
        """So that a writer which hangs is named, and not those that wait for it."""
        tracker = self._runtime.tracker
        channel = pair_channel("write", rank, self._runtime.sender.rank)
        tracker.block(call := tracker.begin((Part(channel, "recv"),)))
        try:
            yield
        finally:
            tracker.withdraw(call)  # twins compare their counts of operations


def _copy(file: BinaryIO, to: Path) -> None:
    to.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=to.parent, prefix=".") as draft:
        shutil.copyfileobj(file, draft)
        draft.flush()
        os.fsync(draft.fileno())
        with suppress(FileExistsError):  # every writer has the same bytes for it
            to.hardlink_to(draft.name)
