"""What the claims of a new view add up to. The root of the view's tree works it out for all.

1. A rank decides a step only once all are prepared. So if any rank, dead or alive, has decided it,
   each holder has either decided it too or holds its sum under the same tag.
2. The ranks of a replica run one script together, and their own collectives cannot be interrupted.
   So they all leave an offer in the same way, or none does. A replica that is out of the view
   settles this among its own ranks.
"""

from collections import defaultdict
from collections.abc import Collection
from functools import reduce
from operator import or_

from msgspec import Struct
from msgspec.structs import replace

from firstfault.job.view import Checkpoint

NOTHING = -1  # in place of a tag or a view's number
NO_STATE, UNALIGNED = -2, -1  # in place of a step: twins are made alike by a round before step 0


class Mark(Struct, frozen=True, order=True, array_like=True, gc=False):
    """A point in a lineage: after `step` steps, the last of which had the sum with this `tag`."""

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
    held: int  # the tag of the sum with which it prepared the next step
    fresh: bool  # its passes run on this state, and not on one that a copy has overwritten
    attempts: int  # how often it has begun a step again after a copy
    since: int  # the step from which its script has run every one
    stop: bool  # its last step's vote said so
    laps: int  # how often it knows the job to have left a loop
    trained_laps: int  # the same, when the job last trained. A new process begins there
    heard_step: int  # the job's, as a twin told it
    checkpoint: Checkpoint | None
    flags: int = 0  # that its last step's vote gave
    held_flags: int = 0  # its own, for the next
    has_room: bool = False  # it may yet come to spare places in the step after its latest sum
    granted_in: int = NOTHING  # the latest view in which its replica has agreed to fill them
    has_dealt: bool = False  # its replica has taken a deal of the next step, or agreed to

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
    again: tuple[int, ...] = ()  # replicas that are to begin the step again, on a copied state
    attempts: dict[int, int] = {}  # replica -> the most that a rank has begun, if the rest lag
    back: tuple[int, ...] = ()  # replicas that have the state, but were not all known to hold it
    stop: bool = False
    laps: int = 0
    trained_laps: int = 0
    heard_step: int = 0
    checkpoint: Checkpoint | None = None
    flags: int = 0
    has_room: bool = False  # some rank has
    has_dealt: bool = False  # likewise
    granted_in: dict[int, int] = {}  # replica -> the latest that a rank knows of, if the rest lag

    @property
    def is_in_a_loop(self) -> bool:
        """Whether a vote is sure to come. A job that has left a loop may never enter another."""
        return self.mark.step > UNALIGNED and self.trained_laps == self.laps


def with_a_say(claims: Collection[Claim]) -> list[Claim]:
    """The holders, less any whose process started too late to know that it had been dropped."""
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
        is_aligned = claim.prepared == mark and mark.step == 0  # which its script never sees
        replicas[claim.replica].append(replace(claim, at=mark) if is_aligned else claim)
    tries = {r: {claim.attempts for claim in own} for r, own in replicas.items()}
    grants = {r: {claim.granted_in for claim in own} for r, own in replicas.items()}
    working = {r for r, own in replicas.items() if _works_from(own, mark, max(tries[r]))}
    whole = {r for r, own in replicas.items() if {claim.at for claim in own} == {mark} != {NOWHERE}}
    copied, stale = whole - working, replicas.keys() - whole - working
    working = working or copied  # if every replica with a gradient is lost, they carry the job
    unproven = {claim.replica for claim in everyone.difference(with_a_say(everyone))}
    return Settlement(
        mark=mark,
        idle={r: _script_at(own) for r, own in sorted(replicas.items()) if r not in working},
        stale=tuple(sorted(stale)),
        eldest=min((c.since for c in everyone if c.replica in working), default=NOTHING),
        again=tuple(sorted(stale | copied)),
        attempts={r: max(each) for r, each in sorted(tries.items()) if len(each) > 1},
        back=tuple(sorted(copied | (working & unproven))),
        stop=any(claim.stop and claim.at == mark for claim in everyone),
        laps=max(claim.laps for claim in everyone),
        trained_laps=max(claim.trained_laps for claim in everyone),
        heard_step=max(claim.heard_step for claim in everyone),
        checkpoint=max((c.checkpoint for c in everyone if c.checkpoint), default=None),
        flags=_flags(everyone, mark),
        has_room=any(
            claim.has_room and max(claim.at, claim.prepared) == mark for claim in everyone
        ),
        has_dealt=any(claim.has_dealt and claim.at == mark for claim in everyone),
        granted_in={r: max(each) for r, each in sorted(grants.items()) if len(each) > 1},
    )


def _flags(claims: Collection[Claim], mark: Mark) -> int:
    """Those of the step's vote, or if none here has seen that end, of the ranks that are here."""
    voted = [claim.flags for claim in claims if claim.at == mark]
    return reduce(or_, voted + [c.held_flags for c in claims if c.prepared == mark], 0)


def _works_from(own: list[Claim], mark: Mark, attempts: int) -> bool:
    """Whether this replica's next gradient is, or will be, one of the state at `mark`."""
    return mark != NOWHERE and all(
        claim.fresh or claim.attempts < attempts if claim.at == mark else claim.prepared == mark
        for claim in own
    )


def _script_at(own: list[Claim]) -> Mark:
    """The furthest that any of a replica's ranks has gone on from, which the rest must follow."""
    return max((claim.at for claim in own if claim.fresh), default=NOWHERE)
