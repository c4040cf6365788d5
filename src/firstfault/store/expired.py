"""What retention has lately dropped, so that it is not fetched back from a peer that still has it.

A post that is made again has the identity of the first, and another stamp. Stamps come from wall
clocks, so they are only compared for equality. A store takes each stamp once, and so no copies go
round for ever.
"""

from firstfault.evidence.batch import Batch
from firstfault.store.holdings import Holdings, Stream
from firstfault.wire.members import MAX_COORDINATORS


class Expired:
    def __init__(self, held: Holdings) -> None:
        self._held = held
        self._periods = [Holdings(), Holdings()]  # the present one, and the one before
        self._since_s: float | None = None
        self._stamps: dict[Stream, tuple[int, ...]] = {}  # of each post's copies, the latest first

    def add(self, expired: Holdings, keep_s: float, now_s: float) -> None:
        """A peer that fetched a batch late keeps it for up to one more retention period."""
        if self._since_s is None or now_s - self._since_s > keep_s:
            self._periods, self._since_s = [Holdings(), self._periods[0]], now_s
            about = {*self._held.posts, *self._periods[1].posts, *expired.posts}
            self._stamps = {stream: self._stamps[stream] for stream in about & self._stamps.keys()}
        self._periods[0].update(expired)
        for stream, stamp in expired.posts.items():
            if stamp not in (known := self._stamps.get(stream, ())):
                self._stamps[stream] = (stamp, *known[:MAX_COORDINATORS])

    def covers(self, batch: Batch) -> bool:
        is_new = self._is_new((batch.host, batch.incarnation), batch.posted_s)
        return not is_new and any(period.covers(batch) for period in self._periods)

    def forget(self, batch: Batch) -> None:
        for period in self._periods:
            period.discard(Holdings.of([batch]))

    def take_from(self, wanted: Holdings) -> None:
        new = {stream for stream, stamp in wanted.posts.items() if self._is_new(stream, stamp)}
        for period in self._periods:
            wanted.discard(period, but=new)

    def _is_new(self, stream: Stream, stamp: int) -> bool:
        return bool(stamp) and stamp not in self._stamps.get(stream, ())
