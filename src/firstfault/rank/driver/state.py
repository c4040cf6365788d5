"""What one rank's state is as of. The shell holds the tensors, and this says what they mean."""

from typing import NamedTuple

from firstfault.rank.driver.regroup import NOTHING, NOWHERE, Mark
from firstfault.rank.seats import Seated


class Sum(NamedTuple):
    """A finished reduction. A rank that holds one is *prepared*."""

    view: int
    tag: int  # the same on all ranks, and on no other sum of this step
    members: tuple[int, ...]  # the replicas whose gradients are in it
    joined: tuple[int, ...]  # those of them that copied the state for this step
    flags: int = 0  # this rank's own
    leaving: tuple[int, ...] = ()  # as that view has it
    size: int = 0  # likewise


class State:
    def __init__(self) -> None:
        self.decided = NOWHERE
        self.applied = NOWHERE.step  # one behind `decided` while the script steps its optimizer
        self.held: Sum | None = None
        self.has_begun = False  # no copy has started since the script began its attempt
        self.since = NOTHING  # the step at which it last took its state from twins
        self.trained = False  # its whole replica holds the state, and has been in the job with it
        self.stop = False  # the last step's vote said so
        self.flags = 0  # that it gave
        self.had_joiner = False  # in the last step
        self.whole_view = NOTHING  # the latest in which every member took part in a step
        self.regroups: tuple[int, ...] = ()  # as in a claim; a rank with any is a *holder*
        self.seated: Seated = ()  # for the next step; empty where seats mean nothing

    @property
    def fresh(self) -> bool:
        """Whether the script's passes run on this state, so that its gradient can count."""
        return self.has_begun and self.decided != NOWHERE

    @property
    def prepared(self) -> Mark:
        return Mark(self.decided.step + 1, self.held.tag) if self.held else NOWHERE

    def load(self, mark: Mark, regroup: int) -> None:
        """From a checkpoint or from twins. The rank holds the state from that regroup on."""
        self.decided, self.applied, self.regroups = mark, mark.step, (regroup,)

    def void(self) -> None:
        self.decided, self.applied, self.held = NOWHERE, NOWHERE.step, None
        self.has_begun = self.trained = self.stop = self.had_joiner = False
        self.regroups, self.flags = (), 0
