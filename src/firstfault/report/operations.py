"""Operations and prepared successors, in words."""

from collections.abc import Iterator

from firstfault.job import hostlist
from firstfault.job.view import Preparation
from firstfault.recovery.operations import Operation, Outcome, Verb, still_running
from firstfault.recovery.state import JobState
from firstfault.report import words
from firstfault.report.live import Live
from firstfault.report.models import CodeRow, OperationRow, SuccessorRow

_NAMES: dict[Verb, str] = {
    "evict": "the eviction of {hosts}",
    "restart": "the full restart",
    "rollback": "the rollback",
    "rollout": "the rollout of {code}",
    "resize": "the resize to {size}",
}
_OUTCOMES: dict[Outcome, str] = {
    "done": "is done",
    "withdrawn": "was withdrawn",
    "cut_short": "was cut short by the job's end",
    "paused": "is paused",
    "failed": "has failed, since a replica cannot start",
}
_READINESS = {"waiting": "waits for its plan", "ready": "is ready"}


def successors(state: JobState, live: Live | None) -> Iterator[SuccessorRow]:
    return (_successor(each, live) for each in state.successors.open)


def row(operation: Operation, state: JobState, live: Live | None) -> OperationRow:
    return OperationRow(
        slot=operation.slot,
        verb=operation.verb,
        request_id=operation.request_id.removeprefix(f"{operation.verb}/"),
        actor=operation.actor,
        wall_ns=operation.wall_ns,
        hosts=operation.hosts,
        replicas=tuple(sorted(operation.replicas)),
        outcome=operation.outcome,
        ended_slot=operation.ended_slot,
        text=ending(operation) or f"{_name(operation)}: {_progress(operation, state, live)}",
    )


def ending(operation: Operation) -> str:
    why = f": {operation.why}" if operation.why else ""
    return f"{_name(operation)} {_OUTCOMES[operation.outcome]}{why}" if operation.outcome else ""


def _name(operation: Operation) -> str:
    size = words.count(operation.size, "replica")
    return _NAMES[operation.verb].format(
        hosts=hostlist.brief(operation.hosts), size=size, code=operation.code.name
    )


def _progress(operation: Operation, state: JobState, live: Live | None) -> str:
    to_move, stages = state.replicas_on(still_running(operation, state)), dict[str, list[int]]()
    for replica in sorted(operation.replicas):
        if prepared := state.view.preparation_of(replica):
            is_ready = _successor(prepared, live).readiness in _READINESS
            stage = "about to switch" if is_ready else "training while a successor starts"
        elif operation.size not in (0, state.size):
            stage = "to be added" if replica < operation.size else "to be removed"
        elif replica in to_move or _awaits_its_code(replica, operation, state):
            stage = "waiting to move"
        else:
            stage = state.replicas[replica].state.value
        stages.setdefault(stage, []).append(replica)
    return ", ".join(f"{words.replicas(some)} {stage}" for stage, some in stages.items())


def _awaits_its_code(replica: int, operation: Operation, state: JobState) -> bool:
    is_due = replica not in state.codes.updated and replica not in state.view.parked
    return operation.verb == "rollout" and is_due


def codes(state: JobState) -> Iterator[CodeRow]:
    """None until a rollout has changed what the agents were started with."""
    codes, old = state.codes, set(range(state.size)) - state.codes.updated
    for code, replicas in ((codes.code, old), (codes.new, codes.updated)):
        if code and replicas and (codes.new or code.file):
            text = f"{words.replicas(sorted(replicas))}: {code.name}"
            yield CodeRow(code.file, code.digest, tuple(sorted(replicas)), text)


def paused_rollout(state: JobState) -> str:
    if not (state.running and state.codes.paused):
        return ""
    return (
        f"The rollout of {state.codes.wanted.name} is paused: {state.codes.paused.rstrip('.')}. "
        f"{words.AFTER_A_PAUSE}"
    )


def _successor(prepared: Preparation, live: Live | None) -> SuccessorRow:
    spares = tuple(prepared.moves.values())
    readiness = live.prepared.get(prepared.ticket) if live else None
    what = f"A successor to {words.replicas(prepared.replicas)} on {hostlist.brief(spares)}"
    text = f"{what} {_READINESS.get(readiness or '', 'is starting')}."
    return SuccessorRow(prepared.replicas, spares, readiness, text)
