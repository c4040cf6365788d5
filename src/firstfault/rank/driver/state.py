"""What one rank's state is as of. The shell holds the tensors, and this says what they mean."""

from typing import NamedTuple

from firstfault.rank.driver.regroup import NOTHING, NOWHERE, Mark


class Sum(NamedTuple):
    """A finished reduction. A rank that holds one is *prepared*."""

    view: int
    members: tuple[int, ...]  # the replicas whose gradients are in it
    present: tuple[int, ...]  # the replicas that took part


class State:
    def __init__(self) -> None:
        self.decided = NOWHERE
        self.applied = NOWHERE.step  # one behind `decided` while the script steps its optimizer
        self.held: Sum | None = None
        self.fresh = False  # the script's passes run on this state, so its gradient can count
        self.began_again = False  # that is so only because it dropped an attempt after a copy
        self.since = NOTHING  # the step at which it last took its state from twins
        self.trained = False  # its whole replica holds the state, and has been in the job with it
        self.stop = False  # the last step's vote said so
        self.had_joiner = False  # in the last step
        self.regroups: tuple[int, ...] = ()  # as in a claim; a rank with any is a *holder*

    @property
    def prepared(self) -> Mark:
        return Mark(self.decided.step + 1, self.held.view) if self.held else NOWHERE

    def load(self, mark: Mark, regroup: int) -> None:
        """From a checkpoint or from twins. The rank holds the state from that regroup on."""
        self.decided, self.applied, self.regroups = mark, mark.step, (regroup,)

    def void(self) -> None:
        self.decided, self.applied, self.held = NOWHERE, NOWHERE.step, None
        self.fresh = self.began_again = self.trained = self.stop = self.had_joiner = False
        self.regroups = ()
