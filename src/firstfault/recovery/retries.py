"""When another try cannot help, so that the job is held for an operator instead.

| What keeps failing | It is not tried again after |
|---|---|
| The same error, with no progress between | `MAX_REPEATS` repeats |
| A replica's healing, with nobody blamed | `MAX_HEALING_RETRIES` restarts in a row |
| A replica's start, whoever is blamed | `MAX_FAILED_STARTS` restarts in a row |
| The whole job, with no new checkpoint | `policy.max_full_restarts` restarts in a row |
| The whole job, whatever it has saved | `policy.max_restarts` restarts in all |

`firstfault resume` starts the first, third and fourth counts afresh.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from itertools import islice

from firstfault.attribution.verdict import Finding, Verdict
from firstfault.job.view import Checkpoint
from firstfault.records import Plan, Trigger, is_a_try
from firstfault.recovery.state import JobState

MAX_REPEATS = 2
MAX_HEALING_RETRIES = 3
MAX_FAILED_STARTS = 6  # each may use up a spare, and so many are not all broken
AFTER_A_FIX = "fix the cause, then run `firstfault resume`"
_TO_ASK_FOR_RESTARTS = (
    "if the script resumes from its own checkpoint, run `firstfault resume` to restart it once, "
    "or start the job with policy.max_full_restarts = 3"
)
_TO_EVICT = (
    "if the script resumes from its own checkpoint, run `firstfault resume` to allow one restart, "
    "and evict again"
)


@dataclass(frozen=True)
class Hold:
    """Why a plan that is due cannot be made."""

    reason: str
    advice: str = ""  # for an operator; a job that is about to exit has none
    until_spares: bool = False  # it does not bar a plan that takes the roots out of the job

    def __str__(self) -> str:
        return f"{self.reason}; {self.advice}" if self.advice else self.reason


class RestartCap:
    """The limits on a full restart that would answer `verdicts`, and load `checkpoint`."""

    def __init__(
        self,
        state: JobState,
        checkpoint: Checkpoint | None,
        verdicts: Mapping[int, Verdict],
        trigger: Trigger,
    ) -> None:
        self._trigger = trigger
        self._state, self._checkpoint, self._verdicts = state, checkpoint, verdicts

    def follows_progress(self) -> bool:
        """For a script whose checkpoints are not seen: it ran, and then met some other fault."""
        state = self._state
        has_saved = self._checkpoint and self._checkpoint.lineage >= state.view.first_epoch
        if state.job.elastic or has_saved or not state.has_trained:
            return False
        if self._trigger == "failure" and not self._verdicts:
            return False  # nothing shows that it is not the same fault again
        before = self._roots_of(islice(self._tries(), 1))
        findings = (each for verdict in self._verdicts.values() for each in verdict.findings)
        return all(each.hosts and before.isdisjoint(each.hosts) for each in findings)

    def hold(self, roots: Collection[str], reason: str) -> Hold | None:
        state, policy = self._state, self._state.job.policy
        if policy.max_restarts is not None and state.restarts >= policy.max_restarts:
            allowed = f"its {policy.max_restarts} restarts are used up"
            return Hold(f"{reason}, and {allowed if state.restarts else 'no restart is allowed'}")
        in_vain = not state.is_progress(self._checkpoint) and not self.follows_progress()
        repeats = state.full_restarts if in_vain else 0
        if repeats < policy.max_full_restarts:
            return None
        if policy.max_full_restarts:
            reason += f", and {repeats} full restarts have reached no new checkpoint"
            tries = islice((each for each in self._tries() if is_a_try(each)), repeats)
            if self._roots_of(tries).isdisjoint(roots):
                return Hold(reason, AFTER_A_FIX)
            # One of those tries kept this host for want of a spare, so one without it is no repeat.
            return Hold(reason, f"add spares, or {AFTER_A_FIX}", until_spares=True)
        if any(state.slot_of(number) < state.retried for number in self._verdicts):
            return None  # an operator has asked for this one
        if self._trigger == "eviction":
            asked = state.retried > state.planned
            return None if asked else Hold("an eviction would restart the job", _TO_EVICT)
        return Hold(f"{reason}, and no restart is allowed", _TO_ASK_FOR_RESTARTS)

    def _tries(self) -> Iterable[Plan]:
        """The latest first."""
        return (plan for plan in reversed(self._state.plans) if not plan.false_start)

    def _roots_of(self, plans: Iterable[Plan]) -> set[str]:
        answered = (self._state.incidents[n - 1] for plan in plans for n in plan.incidents)
        return {host for incident in answered for host in incident.verdict.hosts}


def futile(state: JobState, findings: Iterable[Finding]) -> list[Finding]:
    """The findings that another try cannot help, unless an operator has asked for one since.

    That goes by when the failure happened, since its report may come after the request.
    """
    return [
        finding
        for finding in findings
        if state.job.elastic
        and (failure := finding.failure)
        and failure.repeats >= MAX_REPEATS
        and failure.view > state.resumed_in_view
    ]
