"""Operators' actions that take time, and how each ended. It is part of the fold.

An *operation* is one record, under its request's id, that says what is wanted. Whichever
coordinator proposes next works towards that from the state alone, so none has anything to hand
over. No record says that it is done: `_VERBS` has a test of the state for each kind, which is
tried after every record. So all readers agree, and an older ledger has its operations too.

A new kind needs a line in `verb_of` and in `_VERBS`, and its words in firstfault.report.operations.
"""

from __future__ import annotations

from collections.abc import Callable
from operator import attrgetter
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from firstfault import records
from firstfault.job.code import Code
from firstfault.records import Entry, Record

if TYPE_CHECKING:
    from firstfault.recovery.state import JobState

ENDED_KEPT = 1000

Verb = Literal["evict", "restart", "rollback", "resize", "rollout"]
# withdrawn: an operator undid it first. cut_short: the job ended first. failed: a replica that it
# was to add is stopped. paused: a rollout waits for an operator's next turn.
Outcome = Literal["done", "withdrawn", "cut_short", "failed", "paused"]


class Operation(Struct):
    slot: int  # of its record, which also names it
    verb: Verb
    record: Record
    request_id: str
    actor: str
    wall_ns: int
    replicas: frozenset[int]  # that it is to start anew
    overrides_pause: bool  # it was asked for while plans were paused
    code: Code  # that the replicas are to run
    outcome: Outcome | None = None
    why: str = ""  # it was not done, if no operator knows
    ended_slot: int | None = None
    ended_wall_ns: int | None = None

    @property
    def hosts(self) -> tuple[str, ...]:
        return self.record.hosts if isinstance(self.record, records.Evict) else ()

    @property
    def size(self) -> int:
        return self.record.size if isinstance(self.record, records.Resize) else 0


def verb_of(record: Record) -> Verb | None:
    match record:
        case records.Evict():
            return "evict"
        case records.Rollout(turn) if turn != "pause":
            return "rollout"
        case records.Resize():
            return "resize"
        case records.Replan(plan) if plan.trigger == "operator":
            return "rollback" if plan.rollback else "restart"
    return None


def still_running(operation: Operation, state: JobState) -> list[str]:
    """Those of its hosts that have yet to lose their ranks."""
    parked = set(state.view.parked)
    return [host for host in operation.hosts if not state.replicas_on([host]) <= parked]


def _trains_again(operation: Operation, state: JobState) -> Outcome | None:
    waiting = (operation.replicas & state.replicas.untrained).difference(state.view.parked)
    return None if waiting else "done"


def _has_left(operation: Operation, state: JobState) -> Outcome | None:
    if not (hosts := still_running(operation, state)):
        return _trains_again(operation, state)
    return None if any(state.standings.has(host, "eviction") for host in hosts) else "withdrawn"


def _has_its_size(operation: Operation, state: JobState) -> Outcome | None:
    if operation.size != state.wanted_size:
        return "withdrawn"
    added = {replica for replica in operation.replicas if replica < operation.size}
    if added & state.replicas.stopped:
        return "failed"
    return None if state.size != operation.size or added & state.replicas.untrained else "done"


def _runs_its_code(operation: Operation, state: JobState) -> Outcome | None:
    if operation.code != state.codes.wanted:
        return "withdrawn"
    operation.why = state.codes.paused
    return "paused" if state.codes.paused else None if state.codes.new else "done"


_VERBS: dict[Verb, Callable[[Operation, JobState], Outcome | None]] = {
    "evict": _has_left,
    "restart": _trains_again,
    "rollback": _trains_again,
    "resize": _has_its_size,
    "rollout": _runs_its_code,
}


class Operations(Struct, eq=False):
    open: list[Operation] = []
    ended: list[Operation] = []  # the latest, in the order in which they ended

    def begin(self, record: Record, entry: Entry, state: JobState) -> None:
        """Before the record's plan is carried out."""
        if isinstance(record, records.Resize) and not entry.request_id:  # a refusal that came late
            for each in filter(attrgetter("size"), self.open):
                each.why = record.reason
            return
        if (verb := verb_of(record)) is None:
            return
        plan = records.plan_of(record)
        operation = Operation(
            state.slot - 1, verb, record, entry.request_id, entry.actor, entry.wall_ns,
            frozenset(plan.replicas if plan else ()), state.paused, state.codes.wanted,
        )  # fmt: skip
        if state.running:
            operation.replicas |= state.topology.closure(state.replicas_on(operation.hosts))
        if verb == "rollout":
            operation.replicas = frozenset(range(state.size)) - state.codes.updated
        if operation.size:
            operation.replicas = frozenset(range(*sorted((state.size, operation.size))))
        self.open.append(operation)

    def follow(self, state: JobState, wall_ns: int) -> None:
        """After each record."""
        for each in self.open:
            if state.running and each.slot >= state.begun:
                each.outcome = _VERBS[each.verb](each, state)
            else:
                each.outcome = "cut_short" if each.replicas else "done"
            if each.outcome:
                each.ended_slot, each.ended_wall_ns = state.slot - 1, wall_ns
                self.ended = [*self.ended[1 - ENDED_KEPT :], each]
        self.open = [each for each in self.open if not each.outcome]
