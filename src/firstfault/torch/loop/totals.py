"""Tells `job.steps(job.step + 20)` from a rerun that asks for more steps on purpose.

Both give a higher total than the checkpoint holds. Only the first adds its loop's old length to
`job.step`, so that is what a rerun's `job.step` looks out for, on the way to the job's loop. What
is added to a copy cannot be seen, so a total that fits both readings is then refused.
"""

from collections.abc import Callable
from operator import index
from typing import Any

from firstfault.torch.refusal import RefusalError


def _copying(plain: Callable[..., Any]) -> Any:
    def method(step: "ResumedStep", *others: Any) -> Any:
        step.is_copied = True
        return plain(step, *others)

    return method


class ResumedStep(int):
    """An `int` that notes what is added to it. All that is worked out from it is plain."""

    def __init__(self, _: int) -> None:
        self._added: list[float] = []
        self._remaining: list[float] = []  # as in `total - job.step`, which may be added back
        self.is_copied = False

    __int__, __float__ = _copying(int.__int__), _copying(int.__float__)
    __sub__, __mul__, __rmul__ = _copying(int.__sub__), _copying(int.__mul__), _copying(int.__mul__)
    __round__ = _copying(int.__round__)
    __reduce__ = _copying(lambda step: (int, (index(step),)))

    def __add__(self, other: Any) -> Any:
        if isinstance(other, int | float) or hasattr(type(other), "is_integer"):
            self._added.append(other)
        return int(self) + other

    __radd__ = __add__

    def __rsub__(self, other: Any) -> Any:
        if isinstance(other, int | float):
            self._remaining.append(other - index(self))
        return other - index(self)

    def has_counted(self, length: int, total: int) -> bool:
        """Whether `total` is so many steps from here, or a limit that cuts those short."""
        step = index(self)
        if length in self._remaining:
            return False
        if length in self._added:
            return total <= step + length
        if self.is_copied and total == step + length:
            raise RefusalError(
                f"this rerun resumes a loop of {length} steps at step {step}, and asks for "
                f"{total}, which may have been counted anew from a copy of job.step. To finish "
                f"the loop, write job.steps(job.step + {length}); to train to step {total}, write "
                f"job.steps(job.step + ({total} - job.step))"
            )
        return False
