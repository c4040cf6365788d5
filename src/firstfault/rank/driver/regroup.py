"""What the claims of a new view add up to. The root of the view's tree works it out for all.

1. A rank decides a step only once all are prepared. So if any rank, dead or alive, has decided it,
   each holder has either decided it too or holds its sum under the same tag.
2. The ranks of a replica run one script together, and their own collectives cannot be interrupted.
   So they all leave an offer in the same way, or none does. A replica that is out of the view
   settles this among its own ranks.
"""

from collections import defaultdict
from collections.abc import Collection

from msgspec import Struct

from firstfault.job.view import Checkpoint

NOTHING = -1  # in place of a tag or a view's number
NO_STATE, UNALIGNED = -2, -1  # in place of a step: twins are made alike by a round before step 0


class Mark(Struct, frozen=True, order=True, array_like=True, gc=False):
    """A point in a lineage: after `step` steps, the last of which was reduced in view `tag`."""

    step: int
    tag: int


NOWHERE = Mark(NO_STATE, NOTHING)


class Claim(Struct, frozen=True, array_like=True):
    """What one rank brings to a regroup. A replica's ranks mostly bring the same."""

    replica: int
    # The last regroup that it saw through, then each that it entered since. Empty unless it has
    # been part of every view since it got its state, as far as it knows.
    regroups: tuple[int, ...]
    at: Mark  # decided
    held: int  # the view in which it prepared the next step
    fresh: bool  # its passes run on this state, and not on one that a copy has overwritten
    since: int  # the step from which its script has run every one
    stop: bool  # its last step's vote said so
    laps: int  # how often it knows the job to have left a loop
    trained_laps: int  # the same, when the job last trained. A new process begins there
    heard_step: int  # the job's, as a twin told it
    checkpoint: Checkpoint | None

    @property
    def prepared(self) -> Mark:
        return NOWHERE if self.held == NOTHING else Mark(self.at.step + 1, self.held)


class Claims(Struct, frozen=True, array_like=True, tag=True):
    each: frozenset[Claim]

    def merge(self, other: "Claims") -> "Claims":
        return Claims(self.each | other.each)


class Settlement(Struct, frozen=True, array_like=True, omit_defaults=True, tag=True):
    """Where a view starts. It names only the replicas that are not simply there."""

    mark: Mark = NOWHERE
    idle: dict[int, Mark] = {}  # replica with no gradient for the next step -> where its script is
    stale: tuple[int, ...] = ()  # those of them that must copy the state first
    eldest: int = NOTHING  # the least `since` among the rest
    stop: bool = False
    laps: int = 0
    trained_laps: int = 0
    heard_step: int = 0
    checkpoint: Checkpoint | None = None


def with_a_say(claims: Collection[Claim]) -> list[Claim]:
    """The holders, less those that were dropped from a view without hearing of it."""
    latest = max((claim.regroups[0] for claim in claims if claim.regroups), default=NOTHING)
    return [claim for claim in claims if latest in claim.regroups]


def decide(claims: Collection[Claim]) -> Mark:
    """Whether the step in flight counts. NOWHERE if no rank of the view holds the state."""
    holders = with_a_say(claims)
    prepared = {claim.prepared for claim in holders}
    all_hold = prepared.pop() if len(prepared) == 1 else NOWHERE
    return max([all_hold, *(claim.at for claim in holders)])


def settle(claims: Claims) -> Settlement:
    everyone, mark = claims.each, decide(claims.each)
    replicas: dict[int, list[Claim]] = defaultdict(list)
    for claim in everyone:
        replicas[claim.replica].append(claim)
    there = {r for r, own in replicas.items() if mark != NOWHERE and _all_at(own, mark)}
    working = {r for r, own in replicas.items() if mark != NOWHERE and _works_from(own, mark)}
    # If every replica with a gradient is lost, those that have just copied the state begin again.
    working = working or there
    return Settlement(
        mark,
        {r: _script_at(own) for r, own in sorted(replicas.items()) if r not in working},
        tuple(sorted(replicas.keys() - working - there)),
        min((claim.since for claim in everyone if claim.replica in working), default=NOTHING),
        any(claim.stop and claim.at == mark for claim in everyone),
        max(claim.laps for claim in everyone),
        max(claim.trained_laps for claim in everyone),
        max(claim.heard_step for claim in everyone),
        max((claim.checkpoint for claim in everyone if claim.checkpoint), default=None),
    )


def _all_at(own: list[Claim], mark: Mark) -> bool:
    return all(claim.at == mark for claim in own)


def _works_from(own: list[Claim], mark: Mark) -> bool:
    """Whether this replica's next gradient is, or will be, one of the state at `mark`."""
    if _all_at(own, mark):
        return any(claim.fresh for claim in own)
    ends_the_attempt = mark.step > 0  # aligning does not, so it makes no stale gradient good
    return all(
        (claim.fresh and claim.at == mark)
        or (claim.prepared == mark and (claim.fresh or ends_the_attempt))
        for claim in own
    )


def _script_at(own: list[Claim]) -> Mark:
    """The furthest that any of a replica's ranks has gone on from, which the rest must follow."""
    return max((claim.at for claim in own if claim.fresh), default=NOWHERE)
