"""Tells a stalled agent from a dead host, by whether the job went on with that host's ranks.

Both are silent on both networks. Once it is known, it holds until the agent is heard again, even if
the job is restarted meanwhile.
"""

from msgspec.structs import replace

from firstfault.attribution.bundle import Silence
from firstfault.recovery.roster import Roster
from firstfault.recovery.state import JobState


class Service:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._served: set[str] = set()

    def forget(self, host: str) -> None:
        self._served.discard(host)

    def mark(self, silences: tuple[Silence, ...], now_s: float) -> tuple[Silence, ...]:
        state, job, motion = self._state, self._state.job, self._roster.motion
        for silence in silences:
            replicas = state.replicas_on([silence.host])
            needed = any(state.view.trains(r) and r not in state.unproven for r in replicas)
            if not silence.for_s:  # it responds to probes, so any silence starts afresh
                self.forget(silence.host)
            elif needed and motion.went_on_after(now_s - silence.for_s, job.timing, job.elastic):
                self._served.add(silence.host)
        return tuple(replace(each, served=each.host in self._served) for each in silences)
