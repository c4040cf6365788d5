"""Decides which of a rank's processes writes its position, since a board has one writer.

A rank's children inherit its assignment. A data loader's worker may give a hint, and PyTorch's
asynchronous checkpointing makes a process group of its own in a child. So the first process to
communicate takes the board, and holds it until it exits. Until then, only the process that the
agent started may write, so that a long section can come before the first operation.
A child that has outlived its rank, or that a scheduler runs elsewhere, writes nothing.
"""

import concurrent.futures.process
import concurrent.futures.thread  # noqa: F401  # so that their joins at exit come after our look
import fcntl
import os
import sys
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache

from firstfault.rank.client import RankClient
from firstfault.rank.progress import START_ALLOWANCE_S, Progress
from firstfault.rank.run_folder import Assignment
from firstfault.rank.watch.tracker import Tracker


class Publisher:
    def __init__(self) -> None:
        assignment = Assignment.from_environment()
        self.rank, self.ranks, self.lineage = 0, 1, 0
        self._board: int | None = None
        self.is_handed_over = False
        self._writes = self._has_given_up = self._has_other_hosts = False
        start = Progress(0, 0, 0, "loading", (), {}, time.monotonic())
        if _has_an_agent(assignment):
            self.client = RankClient(assignment)
            job, view = self.client.orders()
            self.rank, self.ranks, self.lineage = assignment.rank, job.ranks, view.lineage
            self._has_other_hosts = len(job.hosts) > 1
            self._pass_on: Callable[[Progress], None] = self.client.publish
            start = Progress(
                view.number, 0, 0, "loading", (), {}, time.monotonic(),
                allowed_s=2 * job.timing.resync_s + START_ALLOWANCE_S,
                epoch=assignment.generation, regroup=view.regroup,
            )  # fmt: skip
            self._board = os.open(assignment.path("board"), os.O_RDWR)  # closing it would unlock
            self._writes = is_the_rank(assignment)
        self.world: Sequence[int] = range(self.ranks)  # the job's rank for each of torch's
        self.tracker = Tracker(self._publish, time.monotonic, start)
        self._is_the_rank = self._writes  # a wrapper may get over its child's failure
        os.register_at_fork(after_in_child=self._disown)
        # Unlike `atexit`, this runs before Python waits for threads, and before any exit handler.
        with suppress(RuntimeError):  # the process is exiting already
            threading._register_atexit(self._on_script_end)  # type: ignore[attr-defined]

    def claim(self) -> None:
        """A POSIX lock is not inherited by a child, and ends with its process."""
        if self._board is None:
            return
        try:
            fcntl.lockf(self._board, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._writes = True
        except (BlockingIOError, PermissionError):  # fcntl(2) allows either for a held lock
            self._writes = False

    def give_up(self) -> None:
        """The rank is several processes of one world. What one of them waits for shows nothing.

        It would get another host named, unless there is none.
        """
        if self._has_other_hosts:
            self.tracker.leave()
            self._has_given_up = True

    def hand_over(self, world: Sequence[int], pass_on: Callable[[Progress], None]) -> None:
        """For `firstfault.torch`, whose default world is one replica. It adds to each position."""
        self.claim()
        self.world, self._pass_on, self._is_the_rank = world, pass_on, True
        self.is_handed_over = True

    def _on_script_end(self) -> None:
        if self._writes and isinstance(getattr(sys, "last_value", None), Exception):
            self.tracker.crash(ends_the_rank=self._is_the_rank)

    def _disown(self) -> None:
        """Another thread may have held the tracker's lock at the fork, so the child starts anew."""
        self._writes = False
        publisher.cache_clear()

    def _publish(self, progress: Progress) -> None:
        if self._writes and not self._has_given_up:
            self._pass_on(progress)


def _has_an_agent(assignment: Assignment) -> bool:
    """If the rank's waiter is above it, a run folder that is missing will be put back."""
    if assignment.path("board").exists():
        return True
    import psutil

    for parent in psutil.Process().parents():
        with suppress(psutil.Error):
            if str(assignment.path("exit")) in parent.cmdline():
                return True
    return False


def is_the_rank(assignment: Assignment) -> bool:
    """The agent gives each rank its own session, but a rank may give a child one too."""
    if os.getsid(0) != os.getpid():
        return False
    with suppress(OSError):
        return assignment.path("pid").read_text().startswith(f"{os.getpid()} ")
    return True


publisher = cache(Publisher)
