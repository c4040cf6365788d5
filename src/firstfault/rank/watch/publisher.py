"""Decides which of a rank's processes writes its position, since a board has one writer.

A rank's children inherit its assignment. A data loader's worker may give a hint, and PyTorch's
asynchronous checkpointing makes a process group of its own in a child. So the first process to
communicate takes the board, and holds it until it exits. Until then, only the process that the
agent started may write, so that a long section can come before the first operation.
"""

import fcntl
import os
import time
from collections.abc import Callable, Sequence
from functools import cache

from firstfault.rank.client import RankClient
from firstfault.rank.progress import START_ALLOWANCE_S, Progress
from firstfault.rank.run_folder import Assignment
from firstfault.rank.watch.tracker import Tracker


class Publisher:
    def __init__(self) -> None:
        self.client = RankClient(Assignment.from_environment())
        job, view = self.client.orders()
        self.rank, self.ranks, self.lineage = self.client.assignment.rank, job.ranks, view.lineage
        self.world: Sequence[int] = range(job.ranks)  # the job's rank for each of torch's
        self._pass_on: Callable[[Progress], None] = self.client.publish
        start = Progress(
            view.number, 0, 0, "loading", (), {}, time.monotonic(),
            allowed_s=2 * job.timing.resync_s + START_ALLOWANCE_S,
            epoch=self.client.assignment.generation, regroup=view.regroup,
        )  # fmt: skip
        self.tracker = Tracker(self._publish, time.monotonic, start)
        self._board = os.open(
            self.client.assignment.path("board"), os.O_RDWR
        )  # closing it would unlock
        self._writes = os.getsid(0) == os.getpid()  # the agent gives each rank its own session
        os.register_at_fork(after_in_child=self._disown)

    def claim(self) -> None:
        """A POSIX lock is not inherited by a child, and ends with its process."""
        try:
            fcntl.lockf(self._board, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._writes = True
        except (BlockingIOError, PermissionError):  # fcntl(2) allows either for a held lock
            self._writes = False

    def hand_over(self, world: Sequence[int], pass_on: Callable[[Progress], None]) -> None:
        """For `firstfault.torch`, whose default world is one replica. It adds to each position."""
        self.claim()
        self.world, self._pass_on = world, pass_on

    def _disown(self) -> None:
        """Another thread may have held the tracker's lock at the fork, so the child starts anew."""
        self._writes = False
        publisher.cache_clear()

    def _publish(self, progress: Progress) -> None:
        if self._writes:
            self._pass_on(progress)


publisher = cache(Publisher)
