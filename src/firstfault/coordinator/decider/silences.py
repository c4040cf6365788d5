"""What is known of a host that the coordinators do not hear.

A stalled agent and a dead host are both silent on both networks. They differ in whether the job
went on with that host's ranks. Once that is known, it holds until the agent is heard again, even if
the job is restarted meanwhile. So does the host's last report, until something shows otherwise.
"""

from msgspec.structs import replace

from firstfault.attribution.bundle import Silence
from firstfault.attribution.facts import is_held
from firstfault.coordinator.decider.docket import Docket
from firstfault.recovery.roster import Roster
from firstfault.recovery.state import JobState


class Silences:
    def __init__(self, state: JobState, roster: Roster, docket: Docket) -> None:
        self._state, self._roster, self._docket = state, roster, docket
        self._served: set[str] = set()

    def forget(self, host: str) -> None:
        self._served.discard(host)

    def describe(self, unheard_s: dict[str, float], now_s: float) -> tuple[Silence, ...]:
        state, job, motion = self._state, self._state.job, self._roster.motion
        silences = self._roster.silences(unheard_s, now_s)
        for silence in silences:
            replicas = state.replicas_on([silence.host])
            needed = any(state.view.trains(r) and r not in state.unproven for r in replicas)
            if not silence.for_s:  # it responds to probes, so any silence starts afresh
                self.forget(silence.host)
            elif needed and motion.went_on_after(now_s - silence.for_s, job.timing, job.elastic):
                self._served.add(silence.host)
        dropped = {host for each in state.sitting.values() for host in each.hosts}
        marked = (
            replace(
                each,
                served=each.host in self._served,
                unheard_s=unheard_s[each.host],
                dropped=each.host in dropped,
            )
            for each in silences
        )
        return tuple(self._with_last_report(each, now_s) for each in marked)

    def _with_last_report(self, silence: Silence, now_s: float) -> Silence:
        state, timing = self._state, self._roster.timing
        if not (last := self._docket.last_report(silence.host, now_s)):
            return silence
        report, ago_s = last
        never_answered = silence.for_s >= silence.unheard_s - timing.settle_s
        if report.port_down_s is not None and never_answered:
            silence = replace(silence, unplugged_s=report.port_down_s + ago_s)
        replica_of, view = state.topology.replica, state.view
        idle = [
            each
            for each in report.positions
            if each.state == "running" and is_held(each, timing)
            if not each.pending or each.view < view.regroup <= report.view  # it was left behind
            if each.generation == view.generation(replica_of(each.rank))
        ]
        if not idle:
            return silence
        return replace(
            silence,
            idle_ranks=tuple(each.rank for each in idle),
            idle_s=min(each.still_s - each.allowed_s for each in idle) + ago_s,
        )
