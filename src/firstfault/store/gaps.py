"""Fetches from peers what they hold and this coordinator lacks.

Each store tells one peer a round what it has. A peer that still lacks some of it a moment later
(batches on their way from agents are not gaps) makes a *pass* over that store's pages, newest
first, one at a time, until nothing is missing. So the cost follows the age of the gap, and
nothing is asked for faster than the disk takes it.

Each post from a monitor is a stream, so there can be millions. No routine message lists them all:
an offer has the streams that grew last and a part of the rest, which moves on each time.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from firstfault.effects import Now, Send
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Lane
from firstfault.store.expired import Expired
from firstfault.store.holdings import Holdings, Inventory
from firstfault.store.messages import FetchPage, Fill, Have, Reading
from firstfault.wire.lives import Lives

OFFER_GAP_S = 1.0
UNCHANGED_OFFER_GAP_S = 8.0
GRACE_S = 1.0
RETRY_S = 1.0
MAX_TRIES = 5
MAX_LISTED_STREAMS = 4096


@dataclass
class _Pass:
    inventory: Inventory
    began_s: float
    due_s: float  # inf while the last page's batches wait for the disk
    page: int | None = None
    tries: int = 0
    at_end: bool = False
    newer: Inventory | None = None  # what to go after next, if more is asked meanwhile
    left: Holdings | None = None  # of the inventory, as of the last page
    chased: bool = False  # a new life needs it, and no mere offer began it


class GapFiller:
    def __init__(self, lane: Lane, peers: tuple[str, ...], held: Holdings) -> None:
        self._expired = Expired(held)
        self.read_clock: Callable[[], Reading | None] = lambda: None
        self._put_off: dict[str, Holdings] = {}  # what each peer offered during a pass
        self._swept: dict[str, int] = {}  # how far each peer's offers have got through the streams
        self.missing = 0  # events that a peer is known to hold, and this store does not
        self._is_failing = False  # the last write did, which keeps putting the passes off
        self._lane, self._held = lane, held
        self._passes: dict[str, _Pass] = {}
        # What a peer listed, and could not wholly give: its retention has dropped the rest.
        self._exhausted: dict[str, Inventory] = {}
        self._counted = ("", Inventory())  # the peer and the list that `missing` was counted from
        self._offered_s: dict[str, float] = {}  # when each peer was told of the present holdings
        self._turn = 0
        self.set_peers(peers)

    def set_peers(self, peers: tuple[str, ...]) -> None:
        self._peers, self._offer_at_s = peers, 0.0 if peers else inf
        self._passes = {peer: each for peer, each in self._passes.items() if peer in peers}
        self._plan_wake()

    @property
    def busy(self) -> bool:
        return bool(self._passes)

    @property
    def chasing(self) -> bool:
        return any(each.chased or each.newer for each in self._passes.values())

    def on_expired(self, expired: Holdings, keep_s: float, now_s: float) -> None:
        self._expired.add(expired, keep_s, now_s)

    def wants(self, batch: Batch) -> bool:
        return not (self._held.covers(batch) or self._expired.covers(batch))

    def on_repeated(self, batch: Batch) -> None:
        """Its sender waits for a majority to hold it, so it is offered and fetched afresh."""
        self._expired.forget(batch)
        self._offered_s.clear()

    def lacking(self, inventory: Inventory) -> Holdings:
        return self.less_known(self._held.lack_of(inventory))

    def less_known(self, wanted: Holdings) -> Holdings:
        wanted.discard(self._held)
        self._expired.take_from(wanted)
        return wanted

    def covers(self, inventory: Inventory) -> bool:
        return not self.lacking(inventory) or self.is_exhausted(inventory)

    def is_exhausted(self, inventory: Inventory) -> bool:
        """Whether the peer that listed it has given all of it that it still has."""
        sought = any(inventory in (each.inventory, each.newer) for each in self._passes.values())
        return inventory in self._exhausted.values() and not sought

    def on_have(self, peer: str, have: Have, now: Now) -> None:
        if self.missing and not self.busy:  # a pass gave up, and the rest may have come since
            source, counted = self._counted
            self.missing = self.lacking(have.inventory if peer == source else counted).count()
        wanted = self._put_off.pop(peer, Holdings())
        wanted.update(self.lacking(have.inventory))
        if self._is_failing:
            self.missing = max(self.missing, self.less_known(wanted).count())
        if self.busy:  # one at a time, or every peer would send the same batches
            self._put_off[peer] = wanted
        elif self.less_known(wanted):
            self._passes[peer] = _Pass(wanted.inventory(), now.mono_s, now.mono_s + GRACE_S)
            self._plan_wake()

    def chase(self, peer: str, inventory: Inventory, now: Now) -> list[Send]:
        if under_way := self._passes.get(peer):
            if under_way.chased and under_way.inventory == inventory:
                return []  # a second pass would follow it, and a third, so none would count as last
            under_way.newer = inventory
            if under_way.tries or under_way.due_s == inf:
                return []  # to start again from the newest page each time might never end
        self._passes[peer] = _Pass(inventory, now.mono_s, now.mono_s, chased=True)
        return self._fetch_due(now.mono_s)

    def on_fill(self, peer: str, fill: Fill) -> None:
        found = self._passes.get(peer)
        if found and (found.began_s, found.page) == (fill.began_s, fill.page):
            found.page, found.at_end = fill.older, fill.older is None
            found.tries, found.due_s = 0, inf

    def on_new_life(self, peer: str) -> None:
        """A pass over an emptied disk would end like one over a disk whose batches have expired."""
        self._exhausted.pop(peer, None)
        self._passes.pop(peer, None)

    def on_changed(self) -> None:
        self._offered_s.clear()
        self._is_failing = False

    def on_settled(self, now_s: float) -> list[Send]:
        """Every batch that has been fetched is on disk."""
        if not self._passes:
            return []
        for each in self._passes.values():
            if each.due_s == inf:
                each.due_s = now_s
        return self._fetch_due(now_s)

    def on_lost(self, now_s: float) -> None:
        """Fetched batches may have been dropped, so no page counts as seen."""
        self._is_failing = True
        for peer, each in self._passes.items():
            self._passes[peer] = _Pass(
                each.newer or each.inventory, now_s + RETRY_S, now_s + RETRY_S
            )
        self._plan_wake()

    def tick(self, now: Now, lives: Lives | None = None) -> list[Send]:
        return self._offer(now.mono_s, lives or {}) + self._fetch_due(now.mono_s)

    def _offer(self, now_s: float, lives: Lives) -> list[Send]:
        if now_s < self._offer_at_s:
            return []
        self._offer_at_s, self._turn = now_s + OFFER_GAP_S, self._turn + 1
        peer = self._peers[self._turn % len(self._peers)]
        if not self._held or now_s < self._offered_s.get(peer, -inf) + UNCHANGED_OFFER_GAP_S:
            return []
        start = self._swept.pop(peer, 0)
        if start + 2 * MAX_LISTED_STREAMS < len(self._held):
            self._swept[peer] = start + MAX_LISTED_STREAMS
        else:
            self._offered_s[peer] = now_s
        sample = self._held.sample(start, MAX_LISTED_STREAMS)
        return [Send(peer, Have(self._lane, sample, lives, self.read_clock()))]

    def _fetch_due(self, now_s: float) -> list[Send]:
        sends = []
        for peer in [peer for peer, each in self._passes.items() if each.due_s <= now_s]:
            if fetch := self._next_fetch(peer, now_s):
                sends.append(Send(peer, fetch))
        self._plan_wake()
        return sends

    def _next_fetch(self, peer: str, now_s: float) -> FetchPage | None:
        current = self._passes[peer]
        left = Holdings(current.inventory) if current.left is None else current.left
        wanted = current.left = self.less_known(left)
        self.missing, self._counted = wanted.count(), (peer, current.inventory)
        if wanted and not current.at_end and current.tries < MAX_TRIES:
            current.tries, current.due_s = current.tries + 1, now_s + RETRY_S
            listed = wanted.inventory() if len(wanted) <= 2 * MAX_LISTED_STREAMS else None
            return FetchPage(self._lane, current.began_s, current.page, listed, self.read_clock())
        if wanted and current.at_end:
            self._exhausted[peer], self.missing = current.inventory, 0
        del self._passes[peer]
        if current.newer is None:
            return None
        self._passes[peer] = _Pass(current.newer, now_s, now_s, chased=True)
        return self._next_fetch(peer, now_s)

    def _plan_wake(self) -> None:
        self.wake_at = min([self._offer_at_s, *(each.due_s for each in self._passes.values())])
