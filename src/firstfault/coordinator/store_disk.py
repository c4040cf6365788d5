"""Carries out a store's disk effects on its segments, and applies retention."""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

import structlog

from firstfault.coordinator.machine import DiskThread
from firstfault.evidence.batch import Batch
from firstfault.store import copies
from firstfault.store.core import EvidenceStore
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Confirm, Copies, Findings, LoadPage, Store, WantCopies
from firstfault.store.segments import LostEvidence, Segments
from firstfault.store.status import StoreStatus

EXPIRY_GAP_S = 1.0
SLOW_WRITE_S = 2.0
TRIAL_GAP_S = 10.0  # a quiet lane would otherwise show a failed write for ever
SWEEP_GAP_S = 10.0  # between looks for files that are gone or short, though nobody reads them
MAX_SEARCHES = 64  # queued; whoever is not answered asks again

T = TypeVar("T")

_log = structlog.get_logger()


class StoreDisk:
    def __init__(
        self,
        segments: Segments,
        store: EvidenceStore,
        on_stored: Callable[[Store, bool], None],
        on_loaded: Callable[[LoadPage, list[Batch], int | None], None],
        on_damage: Callable[[], None] = lambda: None,
    ) -> None:
        """After `on_damage`, `damage` says what is lost, and the coordinator must start again."""
        self.damage, self._on_damage = "", on_damage
        self._checking = self._checked = 0  # tickets
        self._segments, self._store = segments, store
        self._on_stored, self._on_loaded = on_stored, on_loaded
        self._thread, self._searcher = DiskThread(), DiskThread()  # no write waits for a search
        self._checker = DiskThread()  # and no confirmation for either
        self._searches: dict[int, tuple[WantCopies, Callable[[Copies], None]]] = {}  # by ticket
        self._loading: set[str] = set()  # peers; each has at most one read queued
        self._writing_since_s: float | None = None
        self._trouble, self._tried_at_s = "", 0.0
        self._is_noting = False
        store.has_reserve_for = segments.has_reserve_for
        store.hear_clock, store.gaps.read_clock = segments.clock.hear, segments.clock.read
        self._note_size()
        self._expire()
        self._sweep_later()

    def confirm(self, ask: Confirm, then: Callable[[], None]) -> None:
        """Calls `then` unless the asker's findings show a loss. Whoever waits asks again."""

        def checked(error: OSError | None) -> None:
            self._checking = 0
            if error:
                _log.warning("cannot check the evidence", error=str(error))
            else:
                self._checked = ask.ticket
                then()

        if self.damage:
            return
        if ask.ticket == self._checked or not self._segments.doubted(ask.findings):
            then()
        elif not self._checking:
            self._checking = ask.ticket
            self._read(self._checker, partial(self._segments.check, ask.findings), checked)

    def _sweep_later(self, _: object = None) -> None:
        sweep = partial(self._segments.check, Findings())
        loop = asyncio.get_running_loop()
        loop.call_later(SWEEP_GAP_S, self._read, self._searcher, sweep, self._sweep_later)

    def _read(
        self, thread: DiskThread, call: Callable[[], T], then: Callable[[T | OSError], None]
    ) -> None:
        def read() -> T | LostEvidence:
            try:
                return call()
            except LostEvidence as loss:
                return loss

        def done(found: T | LostEvidence | OSError) -> None:
            if isinstance(found, LostEvidence):
                self._give_up(str(found))
                found = OSError(self.damage)  # what is intact is still read until the restart
            then(found)

        thread.run(read, done)

    def _give_up(self, damage: str) -> None:
        self.damage = damage
        self._store.give_up()
        self._on_damage()

    def store(self, effect: Store) -> None:
        self._writing_since_s = time.monotonic()
        append = partial(self._segments.append, effect.batches)
        self._thread.run(append, partial(self._stored, effect))

    def load(self, effect: LoadPage) -> None:
        if effect.peer not in self._loading:
            self._loading.add(effect.peer)
            read = partial(self._segments.page, effect.fetch.page)
            self._read(self._thread, read, partial(self._loaded, effect))

    def search(self, ask: WantCopies, reply: Callable[[Copies], None]) -> None:
        if ask.ticket in self._searches or len(self._searches) >= MAX_SEARCHES:
            reply(Copies(ask.ticket, self._store.lane, None, self._is_repaired))
            return
        self._searches[ask.ticket] = ask, reply
        if len(self._searches) == 1:
            self._search_next()

    @property
    def _is_repaired(self) -> bool:
        return self._store.serving and self._store.is_repaired()

    def _search_next(self) -> None:
        def searched(found: list[copies.Found] | OSError) -> None:
            replies = [self._searches.pop(ask.ticket)[1] for ask in asks]
            if self._searches:
                self._search_next()
            if isinstance(found, OSError):
                _log.warning("cannot search the evidence for a post", error=str(found))
                return
            for ask, reply, each in zip(asks, replies, found, strict=True):
                reply(Copies(ask.ticket, self._store.lane, each, is_repaired))

        waiting, is_repaired = [ask for ask, _ in self._searches.values()], self._is_repaired
        asks = [ask for ask in waiting if ask.host == waiting[0].host]
        batches = self._segments.with_hardware_of(asks[0].host)
        self._read(self._searcher, partial(copies.find, asks, batches), searched)

    def review(self, then: Callable[[], None] = lambda: None) -> None:
        """Records on disk that the store is repaired, once it is, and calls `then`."""

        def noted(error: OSError | None) -> None:
            self._is_noting = False
            if not error:
                then()

        wholeness, store = self._segments.wholeness, self._store
        if not (wholeness.is_whole or self._is_noting) and store.serving and store.is_repaired():
            self._is_noting = True
            self._thread.run(wholeness.repaired, noted)

    def status(self, hosts: int, refusals: int) -> StoreStatus:
        waited_s = time.monotonic() - (self._writing_since_s or time.monotonic())
        slow = f"a write has taken {waited_s:.0f} s so far" if waited_s > SLOW_WRITE_S else ""
        full = "the retention limit is reached" if self._store.full else ""
        return StoreStatus(
            folder=self._segments.folder.name,
            size_bytes=self._segments.size_bytes,
            limit_bytes=self._segments.limit_bytes,
            trouble=self.damage or slow or self._trouble or full,
            damage=self.damage,
            stored_events=self._store.stored_events,
            is_whole=self._segments.wholeness.is_whole and not self.damage,
            streams=len(self._store.held),
            missing_events=self._store.gaps.missing,
            deferred_batches=self._store.deferred_batches,
            hosts=hosts,
            refusals=refusals,
        )

    def _stored(self, effect: Store, error: OSError | None) -> None:
        self._writing_since_s = None
        self._note_write(error)
        self._note_size()
        self._on_stored(effect, error is None)

    def _note_write(self, error: OSError | None) -> None:
        trouble = f"writes fail: {error.strerror or error}" if error else ""
        if trouble != self._trouble:
            _log.warning(trouble or "writes succeed again", folder=str(self._segments.folder))
        self._trouble, self._tried_at_s = trouble, time.monotonic()

    def _note_size(self) -> None:
        if (full := self._segments.full) and not self._store.full:
            _log.warning("the retention limit is reached", folder=str(self._segments.folder))
        self._store.full = full

    def _loaded(self, effect: LoadPage, page: tuple[list[Batch], int | None] | OSError) -> None:
        self._loading.remove(effect.peer)
        if isinstance(page, OSError):
            _log.warning("cannot read evidence for a peer", error=str(page))
        else:
            self._on_loaded(effect, *page)

    def _expire(self) -> None:
        if self._trouble and time.monotonic() - self._tried_at_s >= TRIAL_GAP_S:
            self._thread.run(self._segments.try_a_write, self._note_write)
        self._thread.run(partial(self._segments.expire, time.monotonic()), self._expired)

    def _expired(self, held: Holdings | OSError | None) -> None:
        if (path := self._segments.dropped_unread) and not self.damage:
            self._give_up(f"{path} could not be read when it expired")
        if isinstance(held, Holdings):
            self._store.forget(held, self._segments.keep_s)
            self._note_size()
            self._expire()
            return
        if held is not None:
            _log.warning("cannot apply retention", error=str(held))
        asyncio.get_running_loop().call_later(EXPIRY_GAP_S, self._expire)
