"""How long a store was away, so that what its peers have since deleted is not given back to them.

Each folder counts its own running time, and tells its peers. A folder that returns, or is restored,
compares a peer's count with the one that it had saved. It believes no more than its wall clock
shows too. So neither a wrong wall clock nor a late message can age anything, and nor does a time in
which all were down.
"""

import secrets
import time

from msgspec import Struct

from firstfault.store.messages import Reading


class Mark(Struct, frozen=True, array_like=True):
    """One moment, by every clock that is known."""

    wall_s: float
    own: Reading
    peers: dict[str, Reading]  # each as far as it can have got


class RunningClock:
    """Any thread may call."""

    def __init__(self, saved: Mark | None) -> None:
        own = saved.own if saved else Reading(secrets.randbits(63), 0.0)
        self._saved, self._started_s = saved, time.monotonic()
        self._own = Reading(own.folder, own.run_s - self._started_s)  # less the monotonic clock
        self._peers: dict[str, Reading] = {}  # likewise
        self.away_s = 0.0  # from the saved mark to this start, as far as a peer has shown
        self.has_news = False  # a folder that no mark has yet

    def read(self) -> Reading:
        return _moved(self._own, time.monotonic())

    def hear(self, peer: str, reading: Reading) -> None:
        now_s, known, saved = time.monotonic(), self._peers.get(peer), self._saved
        if saved and (then := saved.peers.get(peer)) and then.folder == reading.folder:
            passed_s = min(reading.run_s - then.run_s, time.time() - saved.wall_s)
            self.away_s = max(self.away_s, passed_s - (now_s - self._started_s))
        self._peers = self._peers | {peer: _moved(reading, -now_s)}
        self.has_news |= known is None or known.folder != reading.folder

    def mark(self) -> Mark:
        now_s, self.has_news = time.monotonic(), False
        peers = {peer: _moved(reading, now_s) for peer, reading in self._peers.items()}
        return Mark(time.time(), _moved(self._own, now_s), peers)


def _moved(reading: Reading, by_s: float) -> Reading:
    return Reading(reading.folder, reading.run_s + by_s)
