"""What ranks contribute to the protocol's two reductions, and what the results mean.

Both reductions are associative, commutative and idempotent, and their results stay small however
many ranks take part, so any tree or all-gather can carry them.
"""

from collections.abc import Collection

from msgspec import Struct

from firstfault.job.view import View

NOTHING = -1  # in place of a tag, a view number or a step


class Ballot(Struct, frozen=True, omit_defaults=True):
    """Says "I am prepared". The rest is business that has to happen at an agreed boundary."""

    view: View | None = None  # a later view, to enter after this step
    stop: bool = False
    saved: tuple[int, ...] = ()  # the distinct steps of the writers' latest checkpoints

    def merge(self, other: "Ballot") -> "Ballot":
        if other == self:
            return self
        views = [view for view in (self.view, other.view) if view is not None]
        return Ballot(
            max(views, key=lambda view: view.number, default=None),
            self.stop or other.stop,
            tuple(sorted({*self.saved, *other.saved})),
        )


class Claim(Struct, frozen=True, array_like=True):
    """What a holder of the state brings to a regroup. The reduction is a union of claims."""

    regroups: tuple[int, ...]  # the last that it saw through, then each that it entered since
    step: int  # steps applied
    tag: int  # the view in which the last of them was reduced
    held: int  # the view in which it prepared the next one


class Mark(Struct, frozen=True):
    """Where a view starts: after `step` steps, the last of which was reduced in view `tag`."""

    step: int
    tag: int


def with_a_say(claims: Collection[Claim]) -> list[Claim]:
    """Leaves out ranks that were dropped from a view without hearing of it."""
    latest = max((claim.regroups[0] for claim in claims), default=NOTHING)
    return [claim for claim in claims if latest in claim.regroups]


def settle(claims: Collection[Claim]) -> Mark | None:
    """Decides the step that was in flight. None if no rank of the view holds the state.

    A rank applies a step only once all are prepared. So if any rank, dead or alive, has applied
    it, each claim has either applied it too or holds it with that same tag.
    """
    current = with_a_say(claims)
    if not current:
        return None
    ahead = max(current, key=lambda claim: (claim.step, claim.tag))
    if ahead.held != NOTHING and all(
        (claim.step, claim.held) == (ahead.step, ahead.held) for claim in current
    ):
        return Mark(ahead.step + 1, ahead.held)
    return Mark(ahead.step, ahead.tag)
