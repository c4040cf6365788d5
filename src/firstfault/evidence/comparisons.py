"""What ranks have found by computing one batch several times."""

from typing import Literal

from msgspec import Struct

APART_TIMES = 10.0  # the noise, before two gradients differ
MATCH_TIMES = 3.0  # as far apart as sound ranks' inputs, before another's do not match them
GRADIENT = "gradient"  # in place of an operation
MAX_KEPT = 3  # of a rank's latest comparisons
MAX_TENSORS = 3


class Result(Struct, frozen=True, array_like=True, gc=False):
    """One computation of the batch. Neither figure need be finite."""

    rank: int
    norm: float  # of the whole gradient
    apart: float  # from the result that is taken as right, in the worst tensor, over its norm
    generation: int | None = None  # of that rank
    since: int = 0  # its script has run every step from this one on; 0 if it has missed none


class Onset(Struct, frozen=True, order=True, array_like=True, gc=False):
    """A rank's first output that differed from its twins', though all its inputs had matched."""

    rank: int
    of: int  # the replica whose batch it computed
    operation: str  # that it gave this output to
    apart: float  # from theirs, over its norm
    noise: float
    inputs: int  # the tensors that it had received by then
    inputs_apart: float  # the worst of them
    twins_apart: float  # the worst of all that had crossed two twins' operations


class Comparison(Struct, frozen=True, array_like=True, gc=False):
    """One that `rank` has lost."""

    rank: int
    generation: int
    step: int
    batch: int
    # outvoted: two replicas agree against it, or it disagrees with itself while a twin does not.
    # undecided: it stands out, but only agrees with itself, or could not be repeated.
    # weights: its weights came out other than a majority's, from the same sum.
    # alone: it has no twin, and doubts its gradient. Unless that was applied, the job waits.
    # tied: it differs from its only twin, and nothing speaks against either. The elder says so.
    kind: Literal["outvoted", "undecided", "weights", "alone", "tied"]
    tensors: tuple[str, ...] = ()  # that differed, the worst first
    noise: float = 0.0  # in the worst tensor, on the scale of `Result.apart`
    results: tuple[Result, ...] = ()
    may_overflow: bool = False  # a GradScaler's gradient is not finite, as a sound one can just be
    clean_step: int = -1  # the latest at which its replica's gradient matched a twin's
    times: float = 0.0  # the usual norm, if no twin could test it
    was_applied: bool = False
    onsets: tuple[Onset, ...] = ()  # of all in its replica, those of the lowest and highest ranks
    clean_checkpoint: int = -1  # the step of the latest that is no later than `clean_step`
    own_apart: float = 0.0  # its own results from each other, on the scale of `Result.apart`
    may_be_meant: bool = False  # its replica has never matched a twin, and is not grossly off

    @property
    def wrong_results(self) -> int:
        own = (each for each in self.results if each.rank == self.rank)
        count = sum(each.apart > APART_TIMES * self.noise for each in own)
        return min(count, 1) if self.may_overflow else count

    def describe(self) -> str:
        if self.kind == "weights":
            return f"rank {self.rank}'s weights differed from its twins' at step {self.step}"
        gradient = f"rank {self.rank}'s gradient for batch {self.batch} of step {self.step}"
        if self.kind == "tied":
            return f"{gradient} differs from its only twin's, and is applied unverified"
        if self.was_applied:
            return (
                f"{gradient} is {self.times:.3g} times the usual. No twin can repeat that batch, "
                "so it is applied unverified, as DDP would, though its host may be the cause"
            )
        if self.kind == "alone":
            return (
                f"{gradient} may be wrong, and only a twin can tell. The job waits for one, so "
                "add a spare if none is on its way, or start the job again with one replica"
            )
        what = "is wrong" if self.kind == "outvoted" else "is far from its twins'"
        return f"{gradient} {what}, and is not applied"


class Lost(Struct, frozen=True):
    """All that the ranks of one replica's generation say that they have lost."""

    replica: int
    comparisons: tuple[Comparison, ...]
