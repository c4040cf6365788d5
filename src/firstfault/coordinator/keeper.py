"""The keeper: the one process that stores the urgent lane, and acknowledges it.

Fronts give it each batch, and it answers them. So an ack waits for a sync and for nothing that the
deciding process does. That process only tells it the ledger's standing, and carries what it says
to its peers and to the APIs.

The decider gets its own copy of a batch from the front. If the front had no room for that, the
keeper says from which segment on the decider must read for itself. All of a coordinator's
processes end together, and a decider that starts reads every segment, so none misses a batch.
"""

import asyncio
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from firstfault.config.cluster import Config
from firstfault.coordinator.calls import Acks, Kept, Relay, ToKeep
from firstfault.coordinator.endpoint import refusal
from firstfault.coordinator.keeping import KeeperCore, ToKeeper
from firstfault.coordinator.machine import Alarm, Machine
from firstfault.coordinator.store_disk import StoreDisk
from firstfault.effects import Send
from firstfault.evidence.batch import Batch
from firstfault.store.core import Effect
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Confirm, Fill, LoadPage, Store, WantCopies
from firstfault.store.segments import URGENT_FOLDER, URGENT_SEGMENT_BYTES, Segments, segment_numbers
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack
from firstfault.wire.pipe import Pipe

LEAST_REPORT_GAP_S, REPORT_GAP_S = 0.02, 0.5


class Keeper:
    def __init__(
        self, config: Config, name: str, machine: Machine, stop: Callable[[], None]
    ) -> None:
        me, self._machine = config.coordinator(name), machine
        self._folder = me.data / URGENT_FOLDER
        segments = Segments(
            self._folder,
            URGENT_SEGMENT_BYTES,
            int(config.retention.urgent_gib * 2**30),
            config.retention.keep_hours * 3600,
            machine.disk,
        )
        self._core = KeeperCore(Holdings.of(segments.recover()))
        self._store, self._has_news = self._core.store, asyncio.Event()
        self._expired, self._expiries = Holdings(), 0  # yet to be told of; and how often it has
        self._store.on_forget = self._on_forget
        self._store_disk = StoreDisk(
            segments, self._store, self._on_stored, self._on_loaded, self._has_news.set
        )
        self._parent = Pipe(ToKeeper, self._on_parent, stop)
        self._fronts = [
            Pipe(ToKeep, partial(self._on_front, index), stop)
            for index in range(len(me.urgent_ports))
        ]
        self._front_of: dict[str, Pipe] = {}  # by host
        self._alarm = Alarm(self._tick)
        self._unseen_from: int | None = None  # a segment
        self._unseen_writes = 0  # so many more may hold what the decider has not seen
        self._has_written_unseen = False

    async def run(self, fronts: Sequence[socket.socket], parent: socket.socket) -> None:
        await asyncio.gather(self._parent.open(parent), *map(Pipe.open, self._fronts, fronts))
        while True:
            self._has_news.clear()
            self._store_disk.review(then=self._has_news.set)
            self._report()
            await asyncio.sleep(LEAST_REPORT_GAP_S)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._has_news.wait(), REPORT_GAP_S)

    def _report(self) -> None:
        status = replace(self._store_disk.status(0, 0), lives=self._store.lives)
        expired = self._expired.inventory() if self._expired else None
        unseen_from = self._unseen_from if self._has_written_unseen else None
        if not self._parent.send(frame(Kept(status, expired, unseen_from))):
            return
        if expired:
            self._expired = Holdings()
        self._has_written_unseen = False
        if not self._unseen_writes:
            self._unseen_from = None

    def _on_forget(self, expired: Holdings) -> None:
        self._expiries += bool(expired and not self._expired)
        self._expired.update(expired)
        self._has_news.set()

    def _note_unseen(self) -> None:
        """Of what is about to be stored. It goes with the write after the one under way."""
        if self._unseen_from is None:
            self._unseen_from = max(segment_numbers(self._folder), default=0)
        self._unseen_writes = 2

    def _on_front(self, index: int, run: ToKeep) -> None:
        front, effects = self._fronts[index], []
        if not all(map(self._store.knows, run.unseen)):
            self._note_unseen()
        for batch in (*run.batches, *run.unseen):
            self._front_of[batch.host] = front
            effects += self._store.on_batch(batch.host, batch)
        self._carry_out(effects)

    def _on_parent(self, message: ToKeeper) -> None:
        store, standing = self._store, message.standing
        if (standing.caught_up, standing.lives) != (store.serving, store.lives):
            self._has_news.set()
        self._carry_out(self._core.follow(standing))
        if message.expiries != self._expiries and isinstance(message.errand, Batch | Fill):
            self._note_unseen()  # the decider may have taken a post for one that has expired
        refusal(self._run_errand, message.party, message)

    def _run_errand(self, party: str, message: ToKeeper) -> None:
        errand = message.errand
        if isinstance(errand, WantCopies):
            self._store_disk.search(errand, lambda found: self._carry_out([Send(party, found)]))
        elif isinstance(errand, Confirm):
            self._store_disk.confirm(errand, partial(self._confirm, party, errand))
        elif errand is not None:
            self._carry_out(self._core.on_errand(party, errand, self._machine.now()))

    def _confirm(self, party: str, ask: Confirm) -> None:
        self._carry_out(self._store.on_confirm(party, ask, self._machine.now()))

    def _on_stored(self, effect: Store, ok: bool) -> None:
        self._has_written_unseen |= bool(self._unseen_writes)
        self._unseen_writes = max(0, self._unseen_writes - 1)
        self._has_news.set()
        self._carry_out(self._store.on_stored(ok))

    def _on_loaded(self, load: LoadPage, batches: list[Batch], older: int | None) -> None:
        self._carry_out(self._store.on_loaded(load, batches, older))

    def _tick(self) -> None:
        self._carry_out(self._store.tick(self._machine.now()))

    def _carry_out(self, effects: Sequence[Effect]) -> None:
        acks: dict[Pipe, list[tuple[str, bytes]]] = {}
        for effect in effects:
            if isinstance(effect, Store):
                self._store_disk.store(effect)
            elif isinstance(effect, LoadPage):
                self._store_disk.load(effect)
            elif isinstance(effect.message, Ack) and (front := self._front_of.get(effect.to)):
                acks.setdefault(front, []).append((effect.to, frame(effect.message)))
            else:
                self._parent.send(frame(Relay(effect.to, frame(effect.message))))
        for front, frames in acks.items():
            front.send(frame(Acks(frames)))
        for answer in self._core.covered():
            self._parent.send(frame(answer))
        self._alarm.no_later_than(self._store.wake_at)
