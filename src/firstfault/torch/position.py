"""What an elastic rank publishes: its watched operations, its place in the step, and the driver's.

It follows the training thread, so a rank that hangs shows as one, whatever its other threads do.
The watcher's tracker calls in here with its own lock held. So nothing may call the tracker while it
holds the runtime's lock.
"""

import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any

from msgspec.structs import replace

from firstfault.rank.driver.core import Driver
from firstfault.rank.progress import Progress
from firstfault.rank.watch.publisher import Publisher

TICK_S = 0.05  # a backward pass need not show more moves than this


class Position:
    def __init__(
        self, publisher: Publisher, driver: Driver, lock: AbstractContextManager[object]
    ) -> None:
        self._client, self._tracker = publisher.client, publisher.tracker
        self._driver, self._lock = driver, lock
        self._watched: Progress | None = None
        self._said: dict[str, Any] = {"state": "loading"}  # in place of the watcher's fields
        self._enqueued_before = self._driver_moves = 0
        self._moved_at_s = 0.0
        self._is_in_passes = self._is_busy = False
        self._computed_s = self._computed_before_s = 0.0
        publisher.hand_over(driver.topology.ranks_of(driver.replica), self._take)

    def publish(self, **fields: Any) -> None:
        """Sets fields of `Progress` that the watcher cannot know."""
        with self._lock:
            self._said |= fields
            # The driver takes a thread that works at the commit point, or runs a step again, to be
            # waiting. But then its views are no moves of this thread, which is ready for nothing.
            works = self._is_in_passes or self._is_busy
            if self._driver_moves != self._driver.moves and not works:
                self._driver_moves, self._moved_at_s = self._driver.moves, time.monotonic()
            if watched := self._watched:
                own = replace(
                    watched,
                    enqueued=max(watched.enqueued - self._enqueued_before, 0),
                    moved_at_s=max(watched.moved_at_s, self._moved_at_s),
                    computed_s=self._computed_s,
                    **self._said,
                )
                if watched.state == "failed":
                    own = replace(own, state="failed")
                whole = self._driver.progress(own)
                if works:
                    state = own.state if whole.state in ("ready", "failed") else whole.state
                    whole = replace(
                        whole,
                        state=state,
                        noticed=own.noticed,
                        pending=own.pending,
                        awaits=(),
                        enqueued=own.enqueued,
                    )
                self._client.publish(whole)

    def move(self, **fields: Any) -> None:
        with self._lock:
            self._said |= fields
        self._tracker.move()

    def tick(self) -> None:
        """A move, from a place that is passed very often."""
        if self._watched and time.monotonic() - self._watched.moved_at_s > TICK_S:
            self._tracker.move()

    @contextmanager
    def busy(self, is_busy: bool = True) -> Iterator[None]:
        """For the thread's own work at the commit point, in which it waits on nobody."""
        before, self._is_busy = self._is_busy, is_busy
        self.move()
        try:
            yield
        finally:
            self._is_busy = before
            self.move()

    def waiting(self) -> AbstractContextManager[None]:
        """For a wait on twins within that work."""
        return self.busy(False)

    def begin_passes(self) -> None:
        self.move(state="running", between_steps=False)
        self._is_in_passes, self._computed_before_s = True, self._computed_s
        self.publish()

    def end_passes(self) -> None:
        self.move()
        self._is_in_passes = False

    def applied(self) -> None:
        """Just before the driver is told, which publishes it."""
        with self._lock:
            self._enqueued_before = self._watched.enqueued if self._watched else 0
            self._moved_at_s = time.monotonic()
            self._said |= {
                "between_steps": True,
                "stepped_at_s": self._moved_at_s,
                "step_computed_s": self._computed_s - self._computed_before_s,
            }

    def _take(self, progress: Progress) -> None:
        with self._lock:
            before, self._watched = self._watched, progress
            if self._is_in_passes and before and not before.pending:
                self._computed_s += progress.moved_at_s - before.moved_at_s
            self.publish()
