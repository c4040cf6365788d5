"""Works a thing out once for each record, where each look would otherwise walk the whole job."""

from collections.abc import Callable
from functools import wraps
from typing import TypeVar
from weakref import WeakKeyDictionary

from firstfault.recovery.state import JobState

_T = TypeVar("_T")


def by_slot(find: Callable[[JobState], _T]) -> Callable[[JobState], _T]:
    """For what follows from the state alone, between records. No caller may change the result."""
    known: WeakKeyDictionary[JobState, tuple[int, _T]] = WeakKeyDictionary()

    @wraps(find)
    def found(state: JobState) -> _T:
        if state not in known or known[state][0] != state.slot:
            known[state] = state.slot, find(state)
        return known[state][1]

    return found


pool_of = by_slot(JobState.pool)
