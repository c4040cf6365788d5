"""Where one run ends and the next begins, in a file that a requeued or restarted job appends to.

A process announces itself once, so a second announcement for the same GPU begins a new run, if
anything has happened in between. A slow rank's first one never does, whatever errors precede it.
A job that the scheduler has ended and that then starts or trains again is also in a new run.
"""

from bisect import bisect_right

from firstfault.analyze.read.who import NOBODY, Who
from firstfault.evidence.logs.classify import Reading

STEPS_OF_A_RUN = 2  # one more may have been under way when the last run ended
GRACE_STEPS = 20  # a job that is warned of its time limit may take a few more before it is killed


class Restarts:
    def __init__(self) -> None:
        self.boundary = 0  # the last line that is known to be of an earlier run
        self._earlier: list[tuple[int, int]] = []  # the lines of earlier runs, as sorted spans
        self._first_line: dict[Who, int] = {}  # of each label
        self._started: dict[tuple[object, object], tuple[int, object]] = {}  # line and pid, by GPU
        self._last_error = self._last_end = self._last_step = 0
        self._step = -1
        self._steps_allowed: int | None = None  # set once the scheduler has ended the job

    def is_earlier(self, number: int) -> bool:
        at = bisect_right(self._earlier, number, key=lambda span: span[0])
        return at > 0 and number <= self._earlier[at - 1][1]

    def started(self, number: int, label: Who, reading: Reading) -> None:
        fields = reading.fields
        gpu, pid = (fields.get("printed_by"), fields.get("gpu")), fields.get("pid")
        began, was = self._started.get(gpu, (0, None))
        first = self._first_line.setdefault(label, number)
        last = max(self._last_error, self._last_step)
        moved_on = max(self._last_end, self._last_step)
        if self._steps_allowed is not None and (
            reading.kind == "launched" or self._last_step > self.boundary
        ):
            self._cut(0, last)
        elif pid and began > self.boundary and (pid == was or moved_on > began):
            # Each label's lines may lie together, as when kubectl prints one pod after another.
            self._cut(0 if label == NOBODY else first, max(last, began))
        self._started[gpu] = number, pid

    def stepped(self, number: int, step: object) -> None:
        """Takes each new step."""
        went_back = isinstance(step, int) and step <= self._step
        self._last_step, self._step = number, step if isinstance(step, int) else -1
        if self._steps_allowed is not None:
            if went_back:
                self._steps_allowed = min(self._steps_allowed, STEPS_OF_A_RUN)
            self._steps_allowed -= 1
            if self._steps_allowed <= 0:
                self._cut(0, self._last_error)

    def failed(self, number: int, reading: Reading, is_exit: bool) -> None:
        self._last_error = number
        if is_exit:
            self._last_end = number
        if reading.kind == "cancelled":
            self._last_end = number
            if self._steps_allowed is None:
                self._steps_allowed = GRACE_STEPS if "reason" in reading.fields else STEPS_OF_A_RUN
        elif is_exit and self._steps_allowed is not None:
            self._steps_allowed = min(self._steps_allowed, STEPS_OF_A_RUN)

    def _cut(self, first: int, last: int) -> None:
        while self._earlier and self._earlier[-1][1] >= first:
            before = self._earlier.pop()
            first, last = min(first, before[0]), max(last, before[1])
        self._earlier.append((first, last))
        self.boundary, self._steps_allowed = last, None
