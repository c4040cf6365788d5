"""`job.step` in a rerun, on the way to a loop that does not open as it first did.

That is a loop outside `phases`, whose opening is the script's whole top, or one that the script
left early, which a test of `job.step` may have to leave out. There `job.step` is the checkpoint's.
So `job.steps(job.step + 20)` asks for a higher total than before, as does a script that wants more
steps on purpose. Only the first has added the loop's old length to `job.step`. What is added to a
copy cannot be seen, so a total that fits both readings is then refused.
"""

import math
from collections import deque
from collections.abc import Callable
from numbers import Real
from operator import index
from typing import Any

from firstfault.torch.refusal import RefusalError

MAX_LIMITS = 64


def _copying(plain: Callable[..., Any]) -> Any:
    def method(step: "ResumedStep", *others: Any) -> Any:
        step.is_copied = True
        return plain(step, *others)

    return method


class Counted(int):
    """A sum with a `ResumedStep`, which an equal number from elsewhere is not."""

    of: "ResumedStep"

    def __add__(self, other: Any) -> Any:
        self.of.is_copied = True
        return index(self) + other

    def __gt__(self, other: Any) -> Any:
        """As `min` asks, of whichever side this is on."""
        self.of.compared.append((index(self), other))
        return index(self) > other

    def __lt__(self, other: Any) -> Any:
        self.of.compared.append((index(self), other))
        return index(self) < other

    def __sub__(self, other: Any) -> Any:
        return self + -other

    def __reduce__(self) -> tuple[type, tuple[int]]:
        return int, (index(self),)


class ResumedStep(int):
    """An `int` that notes what is added to it."""

    def __init__(self, _: int) -> None:
        self._remaining: list[float] = []  # as in `total - job.step`, which may be added back
        self.compared: deque[tuple[int, object]] = deque(maxlen=MAX_LIMITS)  # sums, with limits
        self.is_copied = False

    __int__, __float__ = _copying(int.__int__), _copying(int.__float__)
    __sub__, __mul__, __rmul__ = _copying(int.__sub__), _copying(int.__mul__), _copying(int.__mul__)
    __round__ = _copying(int.__round__)
    __reduce__ = _copying(lambda step: (int, (index(step),)))

    def __add__(self, other: Any) -> Any:
        if not isinstance(total := index(self) + other, Real) or total % 1:
            return total
        (counted := Counted(math.floor(total))).of = self
        return counted

    __radd__ = __add__

    def __rsub__(self, other: Any) -> Any:
        if isinstance(other, int | float):
            self._remaining.append(other - index(self))
        return other - index(self)

    def is_added_to(self, total: int) -> bool:
        return isinstance(total, Counted) and index(total) - index(self) not in self._remaining

    def has_counted(self, length: int, total: int) -> bool:
        """Whether `total` is so many steps from here, or a limit that cuts those short."""
        step = index(self)
        if length in self._remaining:
            return False
        if isinstance(total, Counted):
            return total == step + length
        limits = (limit for asked, limit in self.compared if asked == step + length >= total)
        if any(isinstance(each, Real) and each == total for each in limits):
            return True
        if self.is_copied and total == step + length:
            raise RefusalError(
                f"this rerun resumes a loop of {length} steps at step {step}, and asks for "
                f"{total}, which may have been counted anew from a copy of job.step. To finish "
                f"the loop, write job.steps(job.step + {length}); to train to step {total}, write "
                f"job.steps(job.step + ({total} - job.step))"
            )
        return False
