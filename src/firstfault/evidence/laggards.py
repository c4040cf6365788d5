"""What is known of a host that keeps the job waiting without ever stopping it for good."""

from math import exp

from msgspec import Struct

LUCKY_SPREADS = 2.0


class Sample(Struct, frozen=True, array_like=True, gc=False):
    """A host's compute time in one step. Waiting in operations is left out."""

    own_s: float
    twins_s: float  # their median
    peers_ratio: float = 1.0  # how the rest of its replica compared with their twins: the median

    @property
    def ratio(self) -> float:
        return self.own_s / self.twins_s

    def own_ratio(self, spread: float) -> float:
        """Less what its whole replica shared, as it does a batch of long or short sequences.

        Peers that are quicker than this job's unevenness allows only have slow twins themselves.
        """
        return self.ratio / max(self.peers_ratio, exp(-LUCKY_SPREADS * spread))


class Slowness(Struct, frozen=True, tag="slowness"):
    """A host's compute time beside its twins'."""

    host: str
    samples: tuple[Sample, ...]  # oldest first
    # How much the logarithms of a host's `ratio` and `own_ratio` vary between steps in this job.
    spread: float
    own_spread: float
    delay_s: float  # what it adds to each of the job's steps, beyond the next slowest host
    step_s: float  # the job's step, with that delay
    # It is so slow that it sits out, and ends no step. The times are of successive passes, and
    # its twins' is the longest that they take over one.
    of_passes: bool = False
    sits_out: bool = False  # it is a shadow that nobody waits for, and the times are of its trials


class Upsets(Struct, frozen=True, tag="upsets"):
    """The times that a host alone froze or lost its port, so that its replica had to sit out."""

    host: str
    slots: tuple[int, ...]  # of those records in the ledger
    reasons: tuple[str, ...]
    within_s: float
    out_s: float  # until its replica had trained again, summed over those that are over
    wall_ns: tuple[int, ...] = ()  # of each, for people


class Spell(Struct, frozen=True, array_like=True, gc=False):
    ago_s: float  # since it began
    peers: tuple[str, ...]  # some of the hosts to or from which nothing got through


class Losses(Struct, frozen=True, tag="losses"):
    """The times that the job's connections were stuck between a host and several others."""

    host: str
    spells: tuple[Spell, ...]  # oldest first


Laggard = Slowness | Upsets | Losses
