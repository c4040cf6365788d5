"""What is known of a link that slows the job, and stops nothing."""

from msgspec import Struct

from firstfault.job.spec import Timing

MIN_WINDOW_S = 2.0


def window_s(timing: Timing) -> float:
    """What stands for a step, in a script that shows none."""
    return max(timing.step_s, MIN_WINDOW_S)


class Waited(Struct, frozen=True, array_like=True, gc=False):
    """A rank's time in operations during its latest step, from its own arrivals to their ends."""

    inside_s: float = 0.0  # in its replica's, or in any of a script that has no steps
    across_s: float = 0.0  # in the sum over replicas


class Group(Struct, frozen=True):
    """The least time that any member of a group spent in its operations, in each of a few steps."""

    name: str  # of those operations, in words
    took_s: float
    usual_s: float
    by_twins: bool  # that is what its twin groups take, and not what it used to take

    @property
    def delay_s(self) -> float:
        return self.took_s - self.usual_s


class Transfer(Struct, frozen=True, array_like=True, gc=False):
    source: str
    target: str
    bytes_per_s: float
    is_floor: bool = False  # one of the hosts set the pace, so the network may be quicker


class SlowLink(Struct, frozen=True, tag="slow_link"):
    """A host's port, or the uplink of `switches`."""

    hosts: tuple[str, ...]  # of the job, that are behind it
    switches: tuple[str, ...]
    slow: tuple[Transfer, ...]  # over it
    controls: tuple[Transfer, ...]  # quick ones, over the links that those share beyond it
    usual_bytes_per_s: float
    group: Group  # that it slows most
    step_s: float
    may_be_a_port: bool = False  # its one host is the only one under `switches` that was timed

    @property
    def delay_s(self) -> float:
        """What it adds to a step. The rest of its group's delay may be congestion."""
        return min(self.group.delay_s, self.group.took_s * (1 - 1 / self.ratio))

    @property
    def ratio(self) -> float:
        return self.usual_bytes_per_s / max(each.bytes_per_s for each in self.slow)
