"""What becomes of a host that was replaced: it proves broken, or sound and back in the pool.

An absent host returns as soon as it is heard, healthy and reached. A suspect must also pass a
diagnosis, which the pool conducts. This file gives it what only the job knows, and says what a
failure means for the verdict that named the host.
"""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from firstfault import records
from firstfault.effects import Now, Send
from firstfault.job.spec import Job
from firstfault.observe.roster import Roster
from firstfault.pool.breaker import Breaker
from firstfault.pool.conductor import Conductor
from firstfault.pool.standing import is_fenced
from firstfault.records import Closing, Record
from firstfault.recovery.sanctions import confirmation
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies
from firstfault.recovery.witnesses import witnesses

_ANY_JOB = Job(hosts=())


def candidates(state: JobState, roster: Roster, now_s: float) -> list[str]:
    """Idle hosts of which a probe must show that they are on the training network."""
    fenced = (host for host, why in state.aside.items() if is_fenced(why))
    tested = (host for each in state.hosts.diagnoses.open.values() for host in each.members)
    return [
        host
        for host in dict.fromkeys((*fenced, *tested))
        if roster.is_heard(host, now_s) and not roster.beats[host].duties
        if not roster.beats[host].unplugged
    ]


def reached(state: JobState, roster: Roster, hosts: Sequence[str], now_s: float) -> set[str]:
    """Those that answer a witness's probe, and fail none of a host that trains."""
    if not hosts or len(state.known) == 1:
        return set(hosts)
    asked, they_train = witnesses(state, roster, now_s)
    ours, found = set(asked), set()
    for host in hosts:
        results = {p.result for by, p in roster.probes_of(host, now_s).items() if by in ours}
        if "answered" in results and not (they_train and "silent" in results):
            found.add(host)
    return found


def next_record(state: JobState, roster: Roster, now: Now) -> Record | None:
    for host in state.aside:
        if roster.is_heard(host, now.mono_s) and roster.beats[host].broken:
            why = f"{host} has a fatal record, or failed its health check"
            if closing := confirmation(state, host, why):
                return records.Close((closing,))
    absent = (host for host, why in state.aside.items() if why.standing == "absent")
    ready = [host for host in absent if roster.is_ready_spare(host, state, _ANY_JOB, now.mono_s)]
    sound = reached(state, roster, ready, now.mono_s)
    return records.Return(tuple(host for host in ready if host in sound)) if sound else None


class Diagnosing:
    def __init__(
        self, state: JobState, roster: Roster, supplies: Supplies, first_job: Job | None = None
    ) -> None:
        self._state, self._first_job = state, first_job
        self._conductor = Conductor(state, roster, supplies.idle, partial(reached, state, roster))

    def look(self, now_s: float) -> list[Send]:
        return self._conductor.look(now_s)

    def next_record(self, now: Now) -> Record | None:
        state, record = self._state, self._conductor.next_record(now)
        job = state.job if state.begun else self._first_job or state.job
        if not isinstance(record, records.Diagnosed) or job.policy.observe_only:
            return record
        breaker, aside = Breaker(state.standings, job, now.wall_ns), {}
        closings: dict[int, Closing] = {}
        diagnoses = state.hosts.diagnoses
        for host, found in record.conclusions.items():
            if found.outcome != "failed":
                continue
            wanted = (diagnoses.testing(host) or diagnoses.latest[host]).wanted[host]
            reason = f"{host} failed its diagnosis: {found.reason}"
            aside[host] = breaker.quarantine(host, reason, wanted.incident)
            if closing := confirmation(state, host, reason):
                closings[closing.incident] = replace(closing, struck=())
        return replace(record, aside=aside, closings=tuple(closings.values()))
