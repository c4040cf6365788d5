"""How long a rank may hold still, given how long such a stillness is known to have needed.

Agents and coordinators use the same limits. The figures are measured in
journal/late-is-not-stopped.md and journal/standing-by.md.
"""

from firstfault.job.spec import STOPPED_FACTOR, Timing

LATE_FACTOR = 1.5  # an agent samples its ranks, so it can overstate a short stillness so much
# In place of STOPPED_FACTOR, where a standby makes a mistake cheap. At 2, uneven jobs made some.
COVERED_FACTOR = 3.0
MAX_FLOOR_S = 1.8  # a garbage collection or a busy disk can hold any process up for a second
FEW_STEPS_FACTORS = {1: 2.0, 2: 1.5}


def widened_s(needed_s: float, steps: int) -> float:
    """For a need that was seen in only so many steps, which may have been quick by chance."""
    return needed_s * FEW_STEPS_FACTORS.get(steps, 1.0)


class Limits:
    def __init__(self, timing: Timing) -> None:
        self._floor_s = min(timing.settle_s, MAX_FLOOR_S)
        self.suspended_s = self._floor_s / 2  # a profiler stops a process for less
        self.lull_s = self._floor_s / 2  # a shorter stillness is not worth telling twins of
        self.forming_s = timing.stall_limit_s / 2  # a first communicator can be slow to make
        # A wait this long has been reported, and probes have then had time to find a cut behind it.
        self.probed_s = min(2 * timing.settle_s, self.forming_s)
        self.warm_up_s = timing.step_s  # for a process that has not yet been through a step

    def late_s(self, needed_s: float) -> float:
        """Past this, a rank is late. That is enough to show that a silent host holds it up."""
        return max(self._floor_s / 2, LATE_FACTOR * needed_s)

    def stopped_s(self, needed_s: float, covered_s: float = 0.0) -> float:
        """Past this, it has stopped, though nothing else is known against its host.

        If a standby is ready, `covered_s` is the part of its need that its own history shows.
        """
        sooner_s = (STOPPED_FACTOR - COVERED_FACTOR) * covered_s
        return max(self._floor_s, STOPPED_FACTOR * needed_s - sooner_s)
