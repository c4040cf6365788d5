"""Which replicas run the script's present lines, and waiting there for one of them.

No collective may span those lines, since any twin may be lost. A wait ends once the twin is out of
the job, has gone on, or is silent.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NoReturn

from firstfault.job.channels import pair_channel
from firstfault.rank.driver.core import RESEND_S
from firstfault.rank.watch.tracker import Part
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.interlude import start_up_s
from firstfault.torch.loop.passage import Passage
from firstfault.torch.transport.runtime import Runtime

FIRST_LOOK_S = 0.0005
LATENESS = 0.25  # a look comes at most so much later than what it looks for
SILENCE_S = 10.0  # two writers do no harm, so this only has to be rare


class Roll:
    def __init__(self, runtime: Runtime, point: CommitPoint, passage: Passage) -> None:
        self._runtime, self._point, self._passage = runtime, point, passage
        self.own = runtime.replica

    @property
    def lead(self) -> int:
        """Between loops no step can name another, so it is whichever now writes checkpoints."""
        course, writer = self._point.course, self._runtime.driver.writer
        is_between = course.ending and not self._passage.start
        return writer if is_between and writer is not None else course.lead

    @property
    def members(self) -> list[int]:
        """Those that took the latest step or began the job, unless this process is behind them."""
        runtime, dealt = self._runtime, self._point.course.dealt
        began = runtime.driver.latest.members(runtime.job)
        return list(began if self._passage.start else dealt) if self._passage.is_in_step else []

    @property
    def has_a_seat(self) -> bool:
        seated = self._point.course.seated
        return self.own in seated if seated else self.own < self._runtime.job.seats

    @property
    def patience_s(self) -> float:
        """For a silent twin, which before the first loop may still be starting."""
        return start_up_s(self._runtime) if self._passage.start else SILENCE_S

    def wait(self, replica: int, is_done: Callable[[], bool], silence_s: float = SILENCE_S) -> bool:
        """Returns whether it is done. If not, that replica will not do it."""
        runtime, moment = self._runtime, self._point.moment
        rank = runtime.topology.data_group(runtime.sender.rank)[replica]
        heard, began_s = runtime.passed_by(rank), time.monotonic()
        heard_s = began_s
        with self._waiting_for(rank):
            while not is_done():
                if (answer := runtime.passed_by(rank)) is not heard:
                    heard, heard_s = answer, time.monotonic()
                is_silent = time.monotonic() - heard_s > silence_s
                is_past = heard is not None and heard.moment >= moment
                if is_silent or is_past or not runtime.driver.latest.trains(replica):
                    return False
                runtime.ask_how_far(rank)
                pause_s = max(LATENESS * (time.monotonic() - began_s), FIRST_LOOK_S)
                time.sleep(min(pause_s, RESEND_S / 2))
        return True

    def restart(self, why: str) -> NoReturn:
        self._runtime.restart(why)

    @contextmanager
    def _waiting_for(self, rank: int) -> Iterator[None]:
        """So that a twin which hangs is named, and not those that wait for it."""
        tracker = self._runtime.tracker
        channel = pair_channel("write", rank, self._runtime.sender.rank)
        tracker.block(call := tracker.begin((Part(channel, "recv"),)))
        try:
            yield
        finally:
            tracker.withdraw(call)  # twins compare their counts of operations
