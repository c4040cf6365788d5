"""Confirms that a store holds every batch that was acknowledged before a read began.

A majority has synced each such batch, and holds it again once repaired. So it is enough to ask
repaired peers that make a majority with this store what they hold, and to wait until that is here.
After its first answer, a peer lists only the streams that have grown since.
"""

from dataclasses import dataclass, field
from math import inf

from firstfault.effects import Now, Send
from firstfault.store.gaps import GapFiller
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Confirm, Confirmation, Have, Listing, WantListing

WHOLE_LIST_GAP_S = 2.0  # so that a peer which thaws is not left to make hundreds
FORGET_AFTER_S = 30.0  # what has not come by then may have expired at the peer


@dataclass
class _Source:
    count: int | None = None  # of batches that the peer had stored, at its latest answer
    ticket: int = 0  # that this answered
    lacking: Holdings = field(default_factory=Holdings)  # of all that it has listed
    clear_at_s: float = -inf  # when nothing last was, or the whole list was asked for


class Census:
    def __init__(self, gaps: GapFiller) -> None:
        self._gaps = gaps
        self._sources: dict[str, _Source] = {}
        self._peers: tuple[str, ...] = ()
        self._waiting: tuple[str, Confirm] | None = None  # only the latest, and who asked

    def begin(self, sender: str, ask: Confirm, peers: tuple[str, ...], now_s: float) -> list[Send]:
        """A repeat asks those again that have yet to answer."""
        self._waiting, self._peers, sends = (sender, ask), peers, []
        for peer in peers:
            source = self._sources.setdefault(peer, _Source())
            if source.lacking and now_s - source.clear_at_s > FORGET_AFTER_S:
                source = self._sources[peer] = _Source()
            is_asked = source.count is None and now_s - source.clear_at_s < WHOLE_LIST_GAP_S
            if is_asked or source.ticket == ask.ticket:
                continue
            if not self._gaps.less_known(source.lacking):
                source.clear_at_s = now_s
            sends.append(Send(peer, WantListing(ask.lane, ask.ticket, source.count)))
        return sends

    def on_listing(self, peer: str, listing: Listing, now: Now) -> None:
        source = self._sources.setdefault(peer, _Source())
        if listing.inventory is None:
            source.clear_at_s = -inf if source.count is None else source.clear_at_s
            return
        if listing.since is not None and (source.count is None or source.count < listing.since):
            return  # it was asked of an earlier life
        source.count = max(source.count or 0, listing.count)
        source.ticket = listing.ticket
        if lacking := self._gaps.lacking(listing.inventory):
            source.lacking.update(lacking)
            self._gaps.on_have(peer, Have(listing.lane, lacking.inventory()), now)

    def on_new_life(self, peer: str) -> None:
        self._sources.pop(peer, None)

    def start_over(self) -> None:
        self._sources.clear()

    def review(self) -> list[Send]:
        """Call it only while this store is repaired."""
        if self._waiting is None:
            return []
        sender, ask = self._waiting
        sources = filter(None, map(self._sources.get, self._peers))
        copied = sum(
            each.ticket == ask.ticket and not self._gaps.less_known(each.lacking)
            for each in sources
        )
        if 2 * (copied + 1) <= len(self._peers) + 1:
            return []
        self._waiting = None
        return [Send(sender, Confirmation(ask.ticket))]
