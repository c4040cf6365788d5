"""Where a process is in its script, beside the job, and every way in which that can change."""

from enum import Enum, auto


class Stage(Enum):
    STARTING = auto()  # it has entered no loop
    BEHIND = auto()  # likewise, and runs lines that the checkpoint is past
    FIRST_LOOP = auto()
    BETWEEN = auto()  # its loops, or after the last
    LATER_LOOP = auto()
    ALONE = auto()  # it has left a loop otherwise than its twins
    CUT_SHORT = auto()  # by an operator's stop, so that only a rerun may export


class Event(Enum):
    FALLS_BEHIND = auto()
    CATCHES_UP = auto()
    ENTERS = auto()
    LEAVES = auto()  # a loop, with all its twins
    PARTS = auto()  # from them
    IS_STOPPED = auto()


_STARTS = {Event.FALLS_BEHIND: Stage.BEHIND, Event.CATCHES_UP: Stage.STARTING}
_ENDS = {Event.PARTS: Stage.ALONE, Event.IS_STOPPED: Stage.CUT_SHORT}
# A script may catch an error that kept it from leaving its loop, and come to the next.
_IN_A_LOOP = _ENDS | {Event.LEAVES: Stage.BETWEEN, Event.ENTERS: Stage.LATER_LOOP}

MOVES: dict[Stage, dict[Event, Stage]] = {
    Stage.STARTING: _STARTS | {Event.ENTERS: Stage.FIRST_LOOP},
    Stage.BEHIND: _STARTS | {Event.ENTERS: Stage.FIRST_LOOP},
    Stage.FIRST_LOOP: _IN_A_LOOP,
    Stage.BETWEEN: _ENDS | {Event.ENTERS: Stage.LATER_LOOP},
    Stage.LATER_LOOP: _IN_A_LOOP,
    Stage.ALONE: {Event.PARTS: Stage.ALONE, Event.IS_STOPPED: Stage.ALONE},
    Stage.CUT_SHORT: _ENDS,
}
OUT_OF_STEP = Stage.BEHIND, Stage.ALONE, Stage.CUT_SHORT  # it may neither lead nor export


class Opening(Enum):
    """How far a process that has entered no loop has come towards the job's, in this order."""

    TOP = auto()  # before `phases`
    AS_AT_FIRST = auto()  # on its way to that loop, with the `job.step` that it first had
    AS_SAVED = auto()  # with the checkpoint's
    PAST = auto()  # that loop's phase


def after(stage: Stage, event: Event) -> Stage:
    if event not in MOVES[stage]:
        raise RuntimeError(f"a process at {stage.name} cannot be one that {event.name}")
    return MOVES[stage][event]
