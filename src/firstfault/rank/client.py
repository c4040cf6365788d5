"""A rank's side of its agent. It has no thread and no event loop, and needs no live agent."""

import os
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank import run_folder as files
from firstfault.rank.board import BoardFile
from firstfault.rank.gpu import OwnGpu
from firstfault.rank.progress import Progress
from firstfault.rank.run_folder import Assignment

# An agent puts back a run folder that was removed within a second, or as soon as it restarts.
FOLDER_WAIT_S = 30.0
FOLDER_POLL_S = 0.05


class RankClient:
    """Calls must not overlap: a rank with several threads holds a lock around `publish`."""

    def __init__(self, assignment: Assignment) -> None:
        self.assignment = assignment
        self._run_dir = Path(assignment.run_dir)
        deadline_s = time.monotonic() + FOLDER_WAIT_S
        while not (self._run_dir / "view").exists() and time.monotonic() < deadline_s:
            time.sleep(FOLDER_POLL_S)
        self._bell = files.open_bell(assignment.path("bell"))
        self._board = BoardFile(assignment.path("board"))
        self._log = _open_log(assignment)
        self._job = files.read_job(self._run_dir)
        self._view = files.read_view(self._run_dir)
        self.saved = files.read_saved(self._run_dir)
        self._gpu = OwnGpu()
        self._standing: object = None
        self._epoch: int | None = None

    def fileno(self) -> int:
        """Readable once there is a new view, until `orders` is called."""
        return self._bell

    def orders(self) -> tuple[Job, View]:
        files.silence(self._bell)
        with suppress(FileNotFoundError):  # the agent rings once it has put the folder back
            self._view = files.read_view(self._run_dir)
        return self._job, self._view

    def publish(self, progress: Progress) -> None:
        """Costs no system call, unless it has news that should not wait for a heartbeat."""
        gpu = progress.gpu or self._gpu.address(progress)
        self._board.write(replace(progress, gpu=gpu) if gpu != progress.gpu else progress)
        standing = (progress.state, progress.trained)
        if standing != self._standing:
            self._standing = standing
            files.ring(self._run_dir / files.AGENT_BELL)
        if progress.epoch != self._epoch:
            self._epoch = progress.epoch
            self.log([f"\n{files.EPOCH_PREFIX}{progress.epoch}"])

    def log(self, lines: Iterable[str]) -> None:
        """Lines count toward the epoch last published, so log a view's end before leaving it."""
        with suppress(OSError):  # a full disk costs these lines, and not the rank
            os.write(self._log, "".join([f"{line}\n" for line in lines]).encode(errors="replace"))

    def close(self) -> None:
        self._board.close()
        os.close(self._bell)
        os.close(self._log)


def _open_log(assignment: Assignment) -> int:
    """By the same way as the process's own output, if that has a waiter, so both stay in order."""
    try:
        return os.open(assignment.path("out"), os.O_RDWR)
    except FileNotFoundError:
        return os.open(assignment.log_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
