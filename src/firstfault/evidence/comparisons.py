"""What ranks have found by computing one batch several times."""

from typing import Literal

from msgspec import Struct

APART_TIMES = 10.0  # the noise, before two gradients differ
MAX_KEPT = 3  # of a rank's latest comparisons, beside its first of each kind
MAX_TENSORS = 3


class Result(Struct, frozen=True, array_like=True, gc=False):
    """One computation of the batch. Neither figure need be finite."""

    rank: int
    norm: float  # of the whole gradient
    apart: float  # from the result that is taken as right, in the worst tensor, over its norm


class Comparison(Struct, frozen=True, array_like=True, gc=False):
    """One that `rank` has lost."""

    rank: int
    generation: int
    step: int
    batch: int
    # outvoted: two replicas agree against it, or it disagrees with itself while a twin does not.
    # undecided: it stands out, but only agrees with itself, or could not be repeated.
    # weights: its weights came out other than a majority's, from the same sum.
    kind: Literal["outvoted", "undecided", "weights"]
    tensors: tuple[str, ...] = ()  # that differed, the worst first
    noise: float = 0.0  # in the worst tensor, on the scale of `Result.apart`
    results: tuple[Result, ...] = ()
    may_overflow: bool = False  # a GradScaler's gradient is not finite, as a sound one can just be
    clean_step: int = -1  # the latest at which its replica's gradient matched a twin's

    @property
    def wrong_results(self) -> int:
        own = (each for each in self.results if each.rank == self.rank)
        count = sum(each.apart > APART_TIMES * self.noise for each in own)
        return min(count, 1) if self.may_overflow else count

    @property
    def is_lasting(self) -> bool:
        """It was outvoted at every try, so the difference has stayed with its host."""
        own = [each.apart for each in self.results if each.rank == self.rank]
        return self.kind == "outvoted" and len(own) > 1 and min(own) > APART_TIMES * self.noise


class Lost(Struct, frozen=True):
    """All that the ranks of one replica's generation say that they have lost."""

    replica: int
    comparisons: tuple[Comparison, ...]
