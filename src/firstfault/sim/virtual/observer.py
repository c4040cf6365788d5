"""Watches a virtual run from outside: writes its history, and cues the injector."""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from firstfault.coordinator.api.history import History as LedgerHistory
from firstfault.coordinator.api.status import status
from firstfault.evidence.batch import Batch
from firstfault.recovery import records
from firstfault.sim import history as seen
from firstfault.sim.checker.status import ASK_EVERY_S
from firstfault.sim.physical.injector import holds_hardware_record
from firstfault.sim.rank import effects

if TYPE_CHECKING:
    from firstfault.sim.virtual.world import World

TOGETHER_S = 0.02  # ranks that apply a step this close together share one observation

_StepKey = tuple[int, int, int, tuple[int, ...]]


class Observer:
    def __init__(self, world: World) -> None:
        self.history = seen.History()
        self.step = 0  # the highest applied in the latest lineage
        self.stepped_s = 0.0  # when that was first applied
        self.members = 0  # how many replicas contributed to it
        self.ruled_s = 0.0  # when the latest verdict was first seen
        self.disturbed_s = 0.0  # when a fault last acted, a spare came or the view changed
        self._lineage = 0
        self._world = world
        self._scheduler = world.scheduler
        self._injector = world.injector
        self._slots = 0
        self._ledger = LedgerHistory()
        self._ask_at_s = 0.0
        self._moved_s = 0.0
        self._applying: dict[_StepKey, list[tuple[float, int, int, int]]] = {}
        self._recovered: set[tuple[int, int]] = set()

    def add(self, kind: Callable[..., seen.Observation], *fields: Any) -> None:
        self.history.add(kind(self._scheduler.now_s, *fields))

    def cue(self, tell: Callable[..., None], *what: Any, **more: Any) -> None:
        """Calls one of the injector's methods, whose last positional argument is the time."""
        tell(*what, self._scheduler.now_s, **more)
        self._world.nature.recheck()

    def ask_status(self) -> None:
        """Asks each coordinator that has a quorum and the whole ledger, as an operator might."""
        world, now_s = self._world, self._scheduler.now_s
        if now_s < self._ask_at_s:
            return
        self._ask_at_s = now_s + ASK_EVERY_S
        still_s = now_s - self._last_move_s()
        for name, machine in world.coordinators.items():
            if machine.process and machine.backlog is None:
                core, now = machine.process.core, machine.now()
                quorum = core.quorum(now)
                if quorum.has_quorum and len(core.entries) == self._slots:
                    said = status(self._ledger, core.live(now), quorum, ())
                    self.add(seen.Reported, name, said.condition, still_s)

    def _last_move_s(self) -> float:
        """Ranks that are catching up do not count: their moves train nothing."""
        world = self._world
        for host in world.hosts.values():
            for rank, process in host.ranks.items():
                if world.state.view.trains(world.topology.replica(rank)):
                    moved_s = host.booted_s + process.core.progress().moved_at_s
                    self._moved_s = max(self._moved_s, moved_s)
            if self._scheduler.now_s - self._moved_s < ASK_EVERY_S:
                break  # recent enough, and a large job has many more ranks
        return self._moved_s

    def next_step(self) -> int:
        """One that no rank has begun. A full restart takes the count back to its checkpoint."""
        view = self._world.state.view
        if view.lineage == self._lineage:
            return self.step + 1
        return view.restore.step + 1 if view.restore else 1

    def chosen(self, coordinator: str, slot: int, value: bytes) -> None:
        self.add(seen.Chosen, coordinator, slot, value)
        if slot < self._slots:
            return
        self._slots = slot + 1
        entry = records.decode(value)
        state, view = self._world.state, self._world.state.view
        state.apply(entry)
        self._ledger.apply(value)
        if state.view is not view:
            self.disturbed_s = self._scheduler.now_s
        if isinstance(entry.record, records.Ruling) or state.view.regroup != view.regroup:
            self._world.trace.truths[slot] = self._world.truth()
        if isinstance(entry.record, records.Ruling):
            self.ruled_s = self._scheduler.now_s
            for host in map(self._world.hosts.__getitem__, entry.record.verdict.hosts):
                for rank, process in host.ranks.items():
                    for_s = host.now().mono_s - process.core.progress().moved_at_s
                    self.add(seen.Stopped, host.name, rank, for_s)
        self.cue(self._injector.chosen, entry.record)

    def spooled(self, batch: Batch) -> None:
        self._world.trace.sealed.append((self._scheduler.now_s, batch))
        self.add(seen.Spooled, batch.count)

    def acknowledged(self, batch: Batch) -> None:
        self.add(seen.Acked, (seen.receipt(batch),))
        if holds_hardware_record(batch):
            self.cue(self._injector.acked, batch.host)

    def applied(self, step: effects.Applied) -> None:
        now_s, key = self._scheduler.now_s, (step.lineage, step.view, step.step, step.members)
        rows = self._applying.get(key)
        if rows and now_s - rows[0][0] > TOGETHER_S:
            self._flush(key)
        self._applying.setdefault(key, []).append((now_s, step.rank, step.generation, step.state))
        if (step.lineage, step.step) > (self._lineage, self.step):
            self._lineage, self.step, self.stepped_s = step.lineage, step.step, now_s
            self.members = len(step.members)
            self.cue(self._injector.first_step)
            self.flush(before_s=now_s - TOGETHER_S)
        life = self._world.topology.replica(step.rank), step.generation
        if life not in self._recovered:
            self._recovered.add(life)
            self.cue(self._injector.recovered, *life)

    def flush(self, before_s: float) -> None:
        for key in [key for key, rows in self._applying.items() if rows[0][0] <= before_s]:
            self._flush(key)

    def _flush(self, key: _StepKey) -> None:
        times, ranks, generations, states = zip(*self._applying.pop(key), strict=True)
        self.history.add(seen.Applied(times[-1], *key, ranks, generations, states))
