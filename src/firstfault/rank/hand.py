"""One rank's share of the step in flight, as twins deal it anew. `shares` has the rules.

A share changes only with an answer of the driver, which all ranks of a replica get alike.
"""

from collections.abc import Collection, Mapping
from functools import lru_cache
from typing import NamedTuple

from msgspec import Struct

from firstfault.job.spec import Job
from firstfault.rank import seats, shares
from firstfault.rank.driver.doubt import NO_DOUBT, Doubt
from firstfault.rank.driver.effects import Reduce
from firstfault.rank.shares import Share

MAX_ROOM = 2  # each spare place costs every step a transfer: journal/spare-places-in-a-pipeline.md


class Said(NamedTuple):
    """What a rank tells its twins before a sum."""

    total: int
    deals_homes: bool
    computed: Share
    counts: bool


class Deal(NamedTuple):
    """What all that twins have said adds up to. Each works out the same, or one does for all."""

    changed: dict[int, Share]  # the shares that are to count, where those differ from what does
    deals_homes: bool
    again: tuple[int, ...]  # replicas that must begin again, whatever their shares
    fits: bool  # so the shares can be summed
    most: int  # the batches that any one replica has yet to compute


class Hand(Struct):
    job: Job
    replica: int
    total: int
    deals_homes: bool = False
    keeps_room: bool = False  # the script's schedule can leave places empty
    step: int = -1
    share: Share = ()
    members: tuple[int, ...] = ()  # of the step before
    seated: seats.Seated = ()  # if the rest are shadows
    heard: dict[int, Share] = {}  # within this step
    is_dealt: bool = False  # likewise, another share or its principal's. It then shadows nobody
    has_taken: bool = False  # likewise, any deal
    awaited_load: float = 0.0  # likewise, by how much a twin's further work outlasts its own
    first: tuple[int, int] = (-1, -1)  # the latest group, and its first step
    # What is to hold once the driver says so.
    dealt: Share = ()
    most: int = 0
    is_to_count: bool = False
    is_to_deal_homes: bool = False
    is_to_begin_again: bool = False

    @property
    def homes(self) -> int:
        return self.job.seats if self.seated or self.deals_homes else self.job.dp

    @property
    def home(self) -> Share:
        return self._home_of(self.replica)

    @property
    def room(self) -> int:
        """The spare places that each round needs, so that the rest can take one lost share."""
        if not self.keeps_room or self.deals_homes or self.job.pp == 1 or self.homes == 1:
            return 0
        needed = -(-self.total // (self.homes * (self.homes - 1)))
        return needed if needed <= MAX_ROOM else 0

    def open(self, step: int, total: int, members: tuple[int, ...], seated: seats.Seated) -> None:
        self.step, self.total, self.members, self.seated = step, total, members, seated
        self.heard, self.is_dealt, self.has_taken, self.awaited_load = {}, False, False, 0.0
        self.share = self.share_of(self.replica)

    def share_of(self, replica: int) -> Share:
        if replica in self.heard:
            return self.heard[replica]
        if self.seated:
            opening = seats.opening(self.seated, self.homes, self.total, self.deals_homes)
            return opening[self._principal(replica)]
        if len(self.members) == self.job.dp == self.homes:
            return self._home_of(replica)
        opening = shares.opening(self.members, self.homes, self.total, self.deals_homes)
        return opening.get(replica, ())

    def shadows(self, present: Collection[int]) -> dict[int, int]:
        """As `seats.shadows`. Only its own entry is sure, since twins' shares may have changed."""
        found = seats.shadows(self.job, self.seated, present, self.step) if self.seated else {}
        return {r: of for r, of in found.items() if r != self.replica or not self.is_dealt}

    def is_due(self, order: Reduce) -> bool:
        """Whether twins must compare. In a group's later steps, the opening shares are right."""
        if self.first[0] != order.group:
            self.first = order.group, order.step
        doubt = order.doubt
        return self.first[1] == order.step or any([doubt.left_out, doubt.anew, doubt.deals_homes])

    def say(self, is_witness: bool, is_shadow: bool) -> Said:
        computed = () if is_witness else self.share
        return Said(self.total, self.deals_homes, computed, not (is_witness or is_shadow))

    def compare(self, said: Mapping[int, Said], doubt: Doubt) -> tuple[bool, list[int]]:
        """Whether the shares can be summed, and whose are not what this rank last knew."""
        held = {replica: each.computed for replica, each in said.items() if each.counts}
        changed = [replica for replica, share in held.items() if share != self.share_of(replica)]
        own = said[self.replica]
        if not (own.counts or own.computed or self.heard):  # it was lent a share as that is now
            changed = []
        self.heard = self.heard | held
        self.hear(deal := self.deal(said, doubt), own)
        return deal.fits, [*changed, *deal.again]

    def foresee(self, present: tuple[int, ...], has_room: bool = False) -> Deal | None:
        """What comparing would show, unless twins may no longer have their opening shares."""
        self.awaited_load = max(self.awaited_load, self.load_of(1))  # for its own pipeline to drain
        if self.heard or self.has_taken:
            return None
        opening = self.step, self.total, self.members, self.seated
        said, deal = _foreseen(self.job, self.deals_homes, self.room * has_room, opening, present)
        if deal.fits:
            return None
        self.hear(deal, said.get(self.replica) or self.say(True, False))
        return deal

    def fill(self, present: tuple[int, ...]) -> Share:
        """Takes the deal that it foresees, if its spare places hold what it gains. Returns that."""
        if not present or self.foresee(present, has_room=True) is None or self.is_to_count:
            return ()
        kept = len(self.share)
        if self.dealt[:kept] != self.share or len(self.dealt) > kept + self.room:
            return ()
        gained = self.take_dealt() or ()
        self.awaited_load = self.load_of(self.most)  # a twin may have been too far on
        return gained

    def deal(self, said: Mapping[int, Said], doubt: Doubt) -> Deal:
        held = {replica: each.computed for replica, each in said.items() if each.counts}
        sound = {replica: share for replica, share in held.items() if replica not in doubt.left_out}
        homes = doubt.deals_homes or any(each.deals_homes for each in said.values())
        dealt = dict.fromkeys(held, ()) | self._deal(sound, homes)
        if dealt != held and self.seated:  # a shadow that begins again takes no longer than others
            free = (r for r, each in said.items() if each.computed and r not in held)
            wider = self._deal(dict.fromkeys(set(free) - doubt.left_out, ()) | sound, homes)
            dealt |= {r: share for r, share in wider.items() if share or r in held}
        switching = [replica for replica, each in said.items() if each.deals_homes != homes]
        again = {r for r in switching if not self._stands(said[r].computed, dealt.get(r))}
        again = set(said) if doubt.anew > doubt.deals else again
        changed = {replica: share for replica, share in dealt.items() if share != held.get(replica)}
        to_do = (_to_do(said[r].computed, share, r in again) for r, share in dealt.items())
        fits = not (changed or switching or again)
        return Deal(changed, homes, tuple(sorted(again)), fits, max(to_do, default=0))

    def hear(self, deal: Deal, own: Said) -> None:
        self.dealt = deal.changed.get(self.replica, self.share)
        self.is_to_deal_homes, self.is_to_begin_again = deal.deals_homes, self.replica in deal.again
        self.is_to_count = self.replica in deal.changed and not own.counts
        self.most = deal.most

    def take_dealt(self) -> Share | None:
        """The places that it has gained, or None if it must begin again."""
        before, self.share, self.deals_homes = self.share, self.dealt, self.is_to_deal_homes
        self.has_taken = True
        self.is_dealt |= self.share != before or self.is_to_count
        to_do = _to_do(before, self.share, self.is_to_begin_again)
        self.awaited_load = max(0.0, self.load_of(self.most) - self.load_of(to_do))
        is_kept = self.share[: len(before)] == before and not self.is_to_begin_again
        return self.share[len(before) :] if is_kept else None

    def load_of(self, batches: int) -> float:
        """How long a round of so many takes, beside a step with no standby and nobody away."""
        bubble = self.job.pp - 1
        return (batches + bubble) / (-(-self.total // self.job.seats) + bubble) if batches else 0.0

    def _deal(self, held: Mapping[int, Share], homes: bool) -> dict[int, Share]:
        if homes:
            return shares.deal_homes(held, self.job.seats, self.total)
        return shares.deal(held, self.total)

    def _stands(self, computed: Share, dealt: Share | None) -> bool:
        """Whether passes that knew of no homes have computed at most one, and stay at that."""
        if not computed:
            return True
        return dealt == computed == shares.home(computed[0], self.job.seats, self.total)

    def _home_of(self, replica: int) -> Share:
        at = self.seated.index(self._principal(replica)) if self.seated else replica
        return shares.home(at, self.homes, self.total) if at < self.homes else ()

    def _principal(self, replica: int) -> int:
        return seats.principal(self.job, self.seated, replica, self.step)


@lru_cache(maxsize=2)  # the simulated ranks of one process all ask the same
def _foreseen(
    job: Job,
    deals_homes: bool,
    room: int,
    opening: tuple[int, int, tuple[int, ...], seats.Seated],
    present: tuple[int, ...],
) -> tuple[Mapping[int, Said], Deal]:
    """Only the last step's members count on being dealt anything."""
    hand = Hand(job, present[0], opening[1], deals_homes)
    hand.open(*opening)
    shadows, known = hand.shadows(present), sorted(set(present).intersection(hand.members))
    said = {r: Said(hand.total, deals_homes, hand.share_of(r), r not in shadows) for r in known}
    counted = {replica: each for replica, each in said.items() if each.counts}
    # A shadow would have to drop its gradient, and so could not take a part within its round.
    if room and counted and (deal := hand.deal(counted, NO_DOUBT)).most <= room:
        return said, deal
    return said, hand.deal(said, NO_DOUBT)


def _to_do(computed: Share, dealt: Share, begins_again: bool) -> int:
    is_kept = dealt[: len(computed)] == computed and not begins_again
    return len(dealt) - len(computed) * is_kept
