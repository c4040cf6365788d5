"""Which regroup a twin must have followed, for its word on where it stands to count.

Most begin the step's work anew, so that earlier word is void. One that only drops replicas leaves
the others where they were. So for a while it voids nothing, or a run of faults would hide a hang.
"""

from collections import deque

from firstfault.recovery.state import JobState

FOLLOWED_IN_SETTLES = 2


class Regroups:
    def __init__(self, state: JobState) -> None:
        self._state, self._view = state, state.view
        self._binding = state.view.regroup
        self._drops: deque[tuple[int, float]] = deque()  # since that one, each with its time

    def on_record(self, now_s: float) -> None:
        before, view = self._view, self._state.view
        self._view = view
        if view.regroup == before.regroup:
            return
        is_next = (view.lineage, view.size, view.number) == (
            before.lineage, before.size, before.number + 1,
        )  # fmt: skip
        if is_next and {*view.healing, *view.parked} > {*before.healing, *before.parked}:
            self._drops.append((view.regroup, now_s))
        else:
            self._binding, self._drops = view.regroup, deque()

    def binding(self, now_s: float) -> int:
        until_s = now_s - FOLLOWED_IN_SETTLES * self._state.job.timing.settle_s
        while self._drops and self._drops[0][1] <= until_s:
            self._binding, _ = self._drops.popleft()
        return self._binding
