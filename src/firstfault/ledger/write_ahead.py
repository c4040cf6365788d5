"""Orders a member's writes and messages.

A reply that vouches for the member's state leaves only when everything written before it was
made is synced. One write is outstanding at a time, and what arrives meanwhile shares the next.
"""

from firstfault.effects import Broadcast, Send
from firstfault.ledger.chosen import Volume
from firstfault.ledger.messages import Recall, Write

Effect = Send | Broadcast | Write | Recall

MAX_HELD_REPLIES = 256  # behind a stuck disk; more are dropped, and those who asked ask again


class WriteAhead:
    def __init__(self) -> None:
        self.ready: list[Effect] = []
        self.writing: Write | None = None
        self._queued: list[bytes] = []
        self._volumes: tuple[Volume, ...] = ()
        self._after_writing: list[Send] = []
        self._after_queued: list[Send] = []

    def write(self, record: bytes) -> None:
        self._queued.append(record)

    def rewrite(self, records: list[bytes], volumes: tuple[Volume, ...]) -> None:
        """With the volumes, these records must say all that those written or queued so far do."""
        self._queued, self._volumes = records, volumes

    def send_when_synced(self, send: Send) -> None:
        if not self._queued and self.writing is None:
            self.ready.append(send)
            return
        held = self._after_queued if self._queued else self._after_writing
        if len(held) < MAX_HELD_REPLIES and send not in held:
            held.append(send)

    def synced(self) -> None:
        self.ready += self._after_writing
        self.writing, self._after_writing = None, []

    def take(self) -> list[Effect]:
        if self._queued and self.writing is None:
            self.writing, self._queued = Write(tuple(self._queued), self._volumes), []
            self._volumes = ()
            self._after_writing, self._after_queued = self._after_queued, []
            self.ready.append(self.writing)
        effects, self.ready = self.ready, []
        return effects
