"""Watches a virtual run from outside: writes its history, and cues the injector."""

from collections.abc import Callable
from typing import Any

from firstfault import records
from firstfault.evidence.batch import Batch
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.recovery.state import JobState
from firstfault.sim import history as seen
from firstfault.sim.oracle.trace import Trace
from firstfault.sim.physical.injector import Injector, holds_hardware_record
from firstfault.sim.rank import effects
from firstfault.sim.virtual.scheduler import Timer

TOGETHER_S = 0.02  # ranks that apply a step this close together share one observation

_StepKey = tuple[int, int, int, tuple[int, ...], tuple[int, ...] | None]


class RunObserver:
    def __init__(
        self, topology: Topology, injector: Injector, timer: Timer, trace: Trace, state: JobState
    ) -> None:
        self.history = seen.History()
        self.step = 0  # the highest applied in the latest lineage
        self.stepped_s = 0.0  # when that was first applied
        self.members = 0  # how many replicas contributed to it
        self.ruled_s = 0.0  # when the latest verdict was first seen
        self.disturbed_s = 0.0  # when a fault last acted, a spare came or the view changed
        self.resumed_s = 0.0  # when the first step after that was applied
        self.slots = 0  # that any coordinator has learned
        # It is given each new entry, as bytes and as a record, and the view before it.
        self.on_entry: Callable[[bytes, records.Record, View], None] = lambda *_: None
        self._lineage = 0
        self._topology, self._injector, self._trace, self._state = topology, injector, trace, state
        self._timer, self._scheduler = timer, timer.machine.scheduler
        self._applying: dict[_StepKey, list[tuple[float, int, int, int]]] = {}
        self._recovered: set[tuple[int, int]] = set()

    def add(self, kind: Callable[..., seen.Observation], *fields: Any) -> None:
        self.history.add(kind(self._scheduler.now_s, *fields))

    def cue(self, tell: Callable[..., None], *what: Any, **more: Any) -> None:
        """Calls one of the injector's methods, whose last positional argument is the time."""
        tell(*what, self._scheduler.now_s, **more)
        self._timer.arm(self._injector.wake_at)

    def next_step(self) -> int:
        """One that no rank has begun. A full restart takes the count back to its checkpoint."""
        view = self._state.view
        if view.lineage == self._lineage:
            return self.step + 1
        return view.restore.step + 1 if view.restore else 1

    def chosen(self, coordinator: str, slot: int, value: bytes) -> None:
        self.add(seen.Chosen, coordinator, slot, value)
        if slot < self.slots:
            return
        self.slots = slot + 1
        entry = records.decode(value)
        state, view = self._state, self._state.view
        state.apply(entry)
        self._topology.grow(state.view.span)
        if state.view is not view:
            self.disturbed_s = self._scheduler.now_s
        if isinstance(entry.record, records.Ruling):
            self.ruled_s = self._scheduler.now_s
        self.on_entry(value, entry.record, view)
        self.cue(self._injector.chosen, entry.record)

    def spooled(self, batch: Batch) -> None:
        self._trace.sealed.append((self._scheduler.now_s, batch))
        self.add(seen.Spooled, batch.count)

    def acknowledged(self, batch: Batch) -> None:
        self.add(seen.Acked, (seen.receipt(batch),))
        if holds_hardware_record(batch):
            self.cue(self._injector.acked, batch.host)

    def applied(self, step: effects.Applied) -> None:
        now_s = self._scheduler.now_s
        key = step.lineage, step.view, step.step, step.members, step.batches
        rows = self._applying.get(key)
        if rows and now_s - rows[0][0] > TOGETHER_S:
            self._flush(key)
        self._applying.setdefault(key, []).append((now_s, step.rank, step.generation, step.state))
        if (step.lineage, step.step) > (self._lineage, self.step):
            self._lineage, self.step, self.stepped_s = step.lineage, step.step, now_s
            self.members = len(step.members)
            if self.resumed_s <= self.disturbed_s:
                self.resumed_s = now_s
            self.cue(self._injector.stepped, step.step)
            self.flush(before_s=now_s - TOGETHER_S)
        life = self._topology.replica(step.rank), step.generation
        if life not in self._recovered:
            self._recovered.add(life)
            self.cue(self._injector.recovered, *life)

    def flush(self, before_s: float) -> None:
        for key in [key for key, rows in self._applying.items() if rows[0][0] <= before_s]:
            self._flush(key)

    def _flush(self, key: _StepKey) -> None:
        times, ranks, generations, states = zip(*self._applying.pop(key), strict=True)
        self.history.add(seen.Applied(times[-1], *key[:4], ranks, generations, states, key[4]))
