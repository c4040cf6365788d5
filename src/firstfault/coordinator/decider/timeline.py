"""Which of a host's reports held at the moment up to which all hosts have been read.

A coordinator that is behind has read some hosts seconds later than others. Their latest reports
would show one as having gone on while its peers, which did too, held still. So a bundle is of one
moment, and a report that came after it waits.
"""

from collections import deque
from math import inf

from msgspec import Struct

from firstfault.evidence.events import Event
from firstfault.wire.arrivals import Arrival

MAX_KEPT = 8  # of one host's reports


class _Held(Struct, gc=False):
    event: Event
    from_s: float
    until_s: float = inf


class Timeline:
    def __init__(self) -> None:
        self._held: dict[str, deque[_Held]] = {}  # by host, the latest last
        self.next_s = inf  # the earliest of those that `at` has passed over

    def outdate(self, host: str, by: Arrival) -> None:
        """The host has made a later report than any here."""
        if held := self._held.get(host):
            held[-1].until_s = min(held[-1].until_s, by.at_s if by.is_prompt else -inf)

    def add(self, event: Event, arrival: Arrival, read_to_s: float, now_s: float) -> None:
        self.outdate(event.host, arrival)
        held = self._held.setdefault(event.host, deque(maxlen=MAX_KEPT))
        while held and held[0].until_s <= read_to_s:
            held.popleft()
        held.append(_Held(event, min(arrival.at_s, now_s)))

    def at(self, host: str, read_to_s: float, margin_s: float) -> Event | None:
        """The last that had arrived by the margin after that moment, if it still held then."""
        for each in reversed(self._held[host]):
            if each.from_s - margin_s <= read_to_s:
                is_latest = each is self._held[host][-1]  # so heartbeats say whether it holds
                return each.event if is_latest or read_to_s < each.until_s else None
            self.next_s = min(self.next_s, each.from_s - margin_s)
        return None
