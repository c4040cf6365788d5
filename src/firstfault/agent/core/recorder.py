"""Numbers and stamps events, and seals them into batches.

- An event with a snapshot is sealed at once, unless held. Any other waits for company, for
  under 100 ms. In a large job a bulk batch then waits for its host's turn (see `pace`).
- A bulk batch stays open, for up to a second, while an earlier one is unacknowledged. Coordinators
  pay per batch, so the busier they are, the fewer they get.
- A batch holds one epoch's events. Bulk lines that alternate between epochs are gathered first.
- While the bulk spool is full, bulk lines are counted instead of recorded, and the count is
  recorded once there is room. Reading never stops, since a fatal record may be the next line.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from itertools import groupby
from math import inf
from operator import attrgetter

from msgspec.structs import replace

from firstfault.agent.core.contract import Effect, Settings, Spool
from firstfault.agent.core.outbox import Outbox
from firstfault.agent.core.pace import Pace
from firstfault.effects import Now
from firstfault.evidence.batch import Batch, seal, unseal
from firstfault.evidence.clock import NOTABLE_NS, HybridClock, Setting
from firstfault.evidence.events import Event, Fault, Lane, Role
from firstfault.evidence.positions import Snapshot
from firstfault.wire.members import Members
from firstfault.wire.messages import Ack

MAX_BATCH_AGE_S = 0.09
MAX_HELD_AGE_S = 1.0
MAX_BATCH_CHARS = 500_000  # at four bytes each, still inside one frame
EVENT_OVERHEAD_CHARS = 50
MAX_TEXT_CHARS = 2000
MAX_URGENT_SPOOL_BYTES = 8 << 20
MAX_RELAYED_FAULTS = 4
URGENT_RESEND_S = 1.0
BULK_RESEND_S = 2.0
SPOOL_FULL = "lines were not recorded while the spool was full"


class _Stream:
    def __init__(self, outbox: Outbox) -> None:
        self.outbox = outbox
        self.seq = 0
        self.open: list[Event] = []
        self.chars = 0
        self.seal_from_s = inf

    @property
    def seal_at_s(self) -> float:
        held = self.open and self.open[0].lane == "bulk" and self.outbox.busy
        return self.seal_from_s + (MAX_HELD_AGE_S - MAX_BATCH_AGE_S if held else 0.0)


class Recorder:
    def __init__(
        self,
        settings: Settings,
        incarnation: int,
        relayed: Callable[[], tuple[Event, ...]],
        pace: Pace,
        out: list[Effect],
        setting: Setting,
    ) -> None:
        """`relayed` goes with each snapshot, so that a host's latest event is all that matters."""
        self._relayed, self._pace = relayed, pace
        self._host = settings.host
        self.incarnation = incarnation
        self._out = out
        names = settings.coordinators
        self._urgent = _Stream(Outbox(names, URGENT_RESEND_S, MAX_URGENT_SPOOL_BYTES, out))
        self._bulk = _Stream(Outbox(names, BULK_RESEND_S, settings.max_spool_bytes, out))
        self._streams = {"urgent": self._urgent, "bulk": self._bulk}
        self._order = 0
        self.skipped = Counter[str]()  # by what became of them; no event gives these yet
        self.clock = HybridClock()
        self._setting = setting
        self.changed = False  # since the core last remembered that
        self._zero_ns: int | None = None  # the wall clock at the monotonic one's 0, in that setting
        self.slot = 0
        self.epoch = 0
        self.faults: deque[Event] = deque(maxlen=MAX_RELAYED_FAULTS)
        self.latest: Event | None = None  # with a snapshot

    @property
    def wake_at(self) -> float:
        urgent, bulk = self._urgent, self._bulk
        return min(urgent.seal_at_s, bulk.seal_at_s, urgent.outbox.wake_at, bulk.outbox.wake_at)

    @property
    def urgent_is_full(self) -> bool:
        """If so, only faults may be added. Their number is bounded by the host's ranks."""
        return self._urgent.outbox.full

    def setting(self, now: Now) -> Setting:
        """Notes whether the wall clock has jumped, so that earlier events can still be dated."""
        zero_ns = now.wall_ns - int(now.mono_s * 1e9)
        if self._zero_ns is None:
            self._zero_ns = zero_ns
        elif abs(by_ns := zero_ns - self._zero_ns) > NOTABLE_NS:
            former = Setting() if self._setting.agent else self._setting
            self._setting = Setting(former.number + 1, self._order, by_ns / 1e9, former.after)
            self._zero_ns, self.changed = zero_ns, True
        return self._setting

    def remembered(self) -> Setting:
        """For the next agent to tell of, since no coordinator may have heard this one."""
        setting, self.changed = self._setting, False
        return (
            replace(setting, agent=setting.agent or self.incarnation) if setting.number else setting
        )

    def inherit(self, spooled: Iterable[Batch], ledger: int, now: Now) -> None:
        """Takes over what an earlier incarnation left unacknowledged."""
        for batch in spooled:
            faults = [e for e in unseal(batch) if e.fault] if batch.lane == "urgent" else []
            if batch.ledger in (0, ledger):  # a relayed event does not say which it is of
                self.faults.extend(faults)
            self._streams[batch.lane].outbox.submit(batch, now.mono_s, first=bool(faults))

    def bulk(
        self,
        role: Role,
        kind: str,
        text: str,
        rank: int,
        epoch: int,
        now: Now,
        snapshot: Snapshot | None = None,
    ) -> None:
        stream = self._bulk
        if stream.outbox.full:
            self.skipped[SPOOL_FULL] += 1
            return
        stream.seq += 1
        self.setting(now)
        self._order += 1
        event = Event(
            self._host, self.incarnation, "bulk", stream.seq, self._order,
            self.clock.stamp(now.wall_ns), now.wall_ns, epoch, self.slot,
            role, kind, text[:MAX_TEXT_CHARS], rank, None, snapshot,
        )  # fmt: skip
        self._append(stream, event, now.mono_s)

    def urgent(
        self,
        role: Role,
        kind: str,
        text: str,
        now: Now,
        *,
        rank: int = -1,
        fault: Fault | None = None,
        snapshot: Snapshot | None = None,
        peer: str = "",
        hold_s: float = 0.0,
        telling: bool = False,
        logged_ns: int = 0,
    ) -> None:
        """`logged_ns` dates an event that is told again."""
        stream = self._urgent
        stream.seq += 1
        self.setting(now)
        self._order += 1
        event = Event(
            self._host, self.incarnation, "urgent", stream.seq, self._order,
            self.clock.stamp(now.wall_ns), logged_ns or now.wall_ns, self.epoch, self.slot,
            role, kind, text[:MAX_TEXT_CHARS], rank, fault, snapshot,
            self._relayed() if snapshot else (), peer,
        )  # fmt: skip
        self._append(stream, event, now.mono_s)
        if fault:
            self.faults.append(event)
        if snapshot:
            self.latest = event
        if hold_s and len(stream.open) == 1:
            stream.seal_from_s = now.mono_s + hold_s
        elif snapshot:
            self._seal(stream, now.mono_s, telling)

    def on_ack(self, coordinator: str, ack: Ack, now: Now) -> None:
        self._streams[ack.lane].outbox.on_ack(coordinator, ack, now.mono_s)
        if self.skipped:
            self._tell_skipped(now)

    def skip(self, what: str, count: int, now: Now) -> None:
        self.skipped[what] += count
        self._tell_skipped(now)

    @property
    def coordinators(self) -> tuple[str, ...]:
        return self._urgent.outbox.members.names

    def set_members(self, members: Members) -> None:
        for stream in self._streams.values():
            stream.outbox.set_members(members)

    def on_connected(self, coordinator: str, lane: Lane) -> None:
        self._streams[lane].outbox.on_connected(coordinator)

    def tick(self, now_s: float) -> None:
        for stream in (self._urgent, self._bulk):
            if stream.seal_at_s <= now_s:
                self._seal(stream, now_s)
            if stream.outbox.wake_at <= now_s:
                stream.outbox.tick(now_s)

    def flush(self, now_s: float) -> None:
        self._seal(self._urgent, now_s)
        self._seal(self._bulk, now_s)

    def _tell_skipped(self, now: Now) -> None:
        while self.skipped and not self._bulk.outbox.full:
            what, count = self.skipped.popitem()
            self.bulk("report", "skipped", f"{count} {what}", -1, self.epoch, now)

    def _append(self, stream: _Stream, event: Event, now_s: float) -> None:
        if not stream.open:
            due_s = now_s + MAX_BATCH_AGE_S
            stream.seal_from_s = self._pace.bulk_turn_s(due_s) if stream is self._bulk else due_s
        stream.open.append(event)
        stream.chars += len(event.text) + EVENT_OVERHEAD_CHARS
        if stream.chars >= MAX_BATCH_CHARS:
            self._seal(stream, now_s)

    def _seal(self, stream: _Stream, now_s: float, telling: bool = False) -> None:
        ordered = _by_epoch(stream.open) if stream is self._bulk else stream.open
        stream.outbox.crowd_s = self._pace.gap_s
        for _, (*events,) in groupby(ordered, key=attrgetter("epoch")):
            batch = seal(events, telling)
            # Sending comes first: no incarnation is reused, so nothing depends on the spool's copy.
            stream.outbox.submit(batch, now_s, first=events[-1].fault is not None)
            self._out.append(Spool(batch))
        stream.open, stream.chars, stream.seal_from_s = [], 0, inf


def _by_epoch(events: list[Event]) -> list[Event]:
    """Nothing has seen their `seq` yet, and `order` keeps the order in which they were read."""
    ordered = sorted(events, key=attrgetter("epoch"))
    return [
        event if event is former else replace(event, seq=former.seq)
        for event, former in zip(ordered, events, strict=True)
    ]
