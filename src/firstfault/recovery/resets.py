"""A group across replicas has failed, and nothing is amiss: one of its connections was reset.

Ranks cannot form it again by themselves, since some may hold the sum. So they get a `Regroup`, once
any death or cut behind the reset has had time to show. That is tried once in a step. If the group
fails again, the stall runs to its limit, and the rules say why.
"""

from math import inf

from firstfault import records
from firstfault.attribution import bundle as bundles
from firstfault.attribution.case import Case
from firstfault.attribution.elimination import paths_are_open
from firstfault.attribution.facts import TRAINING
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState

RESET = "a connection across replicas was reset, and nothing else is amiss"


class Resets:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._since_s = inf  # for which nothing has explained the failure
        self._tried_in: tuple[int, int] | None = None  # a lineage and a step

    def on_record(self, record: records.Record) -> None:
        if isinstance(record, records.Regroup):
            self._since_s, self._tried_in = inf, self._step

    def next_record(self, case: Case | None, now_s: float) -> records.Regroup | None:
        read_s = self._roster.read_s(now_s)
        if not (case and self._may_act() and self._is_unexplained(case, now_s)):
            self._since_s = inf
            return None
        self._since_s = min(self._since_s, now_s)
        if read_s - self._since_s < self._roster.timing.settle_s:
            return None
        return records.Regroup(RESET, bundles.encode(case.facts.bundle))

    @property
    def _step(self) -> tuple[int, int]:
        return self._state.view.lineage, self._roster.step

    def _may_act(self) -> bool:
        state, job = self._state, self._state.job
        is_held = state.paused or job.policy.observe_only or state.is_rescuing
        return job.elastic and state.has_trained and not is_held and self._tried_in != self._step

    def _is_unexplained(self, case: Case, now_s: float) -> bool:
        state, facts = self._state, case.facts
        if case.has_a_root(TRAINING) or any(
            lead.hosts for lead in case.leads_by_circle().get(TRAINING, ())
        ):
            return False
        failed = [
            at
            for snapshot in facts.snapshots.values()
            for at in snapshot.positions
            if at.state == "failed" and at.view >= state.view.regroup and at.pending
            if state.view.trains(state.topology.replica(at.rank))
        ]
        if not (
            failed and all(state.topology.spans_replicas(p.pending[0].channel) for p in failed)
        ):
            return False
        away = self._roster.out_of_touch(state.places, now_s).intersection(state.places)
        is_anyone_away = any(map(state.view.trains, state.replicas_on(away)))
        return not is_anyone_away and paths_are_open(case, facts.hosts(at.rank for at in failed))
