"""What a replica with no twin makes of a gradient that stands out, and did again when repeated.

It also repeats its *control*: its own batch of the latest step that had no test. A host that
has begun to compute wrongly spoils that one too, and a bad batch does not.

| The control | The gradient |
|---|---|
| Has leapt too | Waits for a twin |
| Is as it was | Counts. If it is not finite, it first waits for any twin that is on its way |
| Cannot be run | Waits if twins would leave it out, or one that could test it is on its way |
"""

from enum import Enum, auto
from math import isfinite
from typing import NamedTuple

from firstfault.rank.numbers.measures import Measure
from firstfault.rank.numbers.screen import LIMITS


class Control(Enum):
    MISSING = auto()
    STEADY = auto()
    LEAPT = auto()


class Alone(NamedTuple):
    """What only the rank itself knows."""

    expects_twin: bool = False  # one has processes, and is not yet let in
    is_suspect: bool = False  # it has lost a test, so even a usual gradient may be wrong
    control_norm: float | None = None  # when that batch counted
    control: Measure | None = None  # now
    may_skip: bool = False  # the script sees the gradient before an optimizer does

    def compare(self, usual_norm: float) -> Control:
        if self.control is None or self.control_norm is None or not isfinite(self.control_norm):
            return Control.MISSING
        most = LIMITS[0] * max(self.control_norm, usual_norm)
        is_steady = self.control.is_finite and self.control.norm <= most
        return Control.STEADY if is_steady else Control.LEAPT

    def leaves_it_to_the_script(self, control: Control) -> bool:
        """What is not finite, if nothing will ever tell. An update that takes it ends the rank."""
        return self.may_skip and control == Control.MISSING and not self.expects_twin

    def must_wait(self, control: Control, is_ruinous: bool, is_testable: bool) -> bool:
        """Any two results that are not finite agree, so an error that comes and goes could pass."""
        if control == Control.STEADY:
            return is_ruinous and self.expects_twin
        return control == Control.LEAPT or is_ruinous or (is_testable and self.expects_twin)
