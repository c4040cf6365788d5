"""What is wrong beyond any one incident, and will not mend itself: somebody has to be told.

`status`, the metrics and the webhook all take their alarms from here.
"""

from collections.abc import Iterator
from typing import Literal

from msgspec import Struct

from firstfault.pool.diagnoses import Wanted
from firstfault.recovery.replicas import State
from firstfault.recovery.state import JobState
from firstfault.report import words
from firstfault.report.live import Live

AlarmKind = Literal["failed", "parked", "stopped", "no_spare", "no_plan", "checkpoints"]
SEEN: tuple[AlarmKind, ...] = ("no_spare", "no_plan", "checkpoints")  # no record tells of these


class Alarm(Struct, frozen=True):
    kind: AlarmKind
    text: str
    replicas: tuple[int, ...] = ()

    @property
    def parts(self) -> list[tuple[str, int]]:
        """Its kind with each of its replicas. Each part begins and ends by itself."""
        return [(self.kind, replica) for replica in self.replicas or (-1,)]


def standing(state: JobState, live: Live | None) -> list[Alarm]:
    return [*recorded(state), *(seen(state, live) if live else ())]


def recorded(state: JobState) -> Iterator[Alarm]:
    """Those that follow from the ledger alone."""
    if not state.running:
        if state.ended == "failed":
            cause = (state.failure or "`firstfault explain` shows the last cause").rstrip(".")
            yield Alarm("failed", f"The job failed: {cause}. Fix that, then start it again.")
        return
    if stopped := tuple(sorted(state.replicas.stopped)):
        cause = next(plan.reason for plan in reversed(state.plans) if plan.stopped)
        who = words.replicas(stopped).capitalize()
        text = f"{who} stopped: {cause}. Fix that, then run `firstfault resume`."
        yield Alarm("stopped", text, stopped)
    if vacant := tuple(sorted(state.replicas.that_are(State.PARKED))):
        text = (
            f"No host is free for {words.replicas(vacant)}. "
            "Run `firstfault spares add`, or `firstfault release` a repaired host."
        )
        yield Alarm("parked", text, vacant)


def awaited_tests(state: JobState, live: Live) -> dict[str, Wanted]:
    """Of the suspects that have kept their places. A pass lets the job restart."""
    return {
        host: wanted
        for host, why in state.aside.items()
        if why.standing == "suspect" and host in state.places and host not in live.unheard_s
        if not state.paused and (wanted := state.hosts.diagnoses.wanted(host)) is not None
    }


def needs_only_tests(state: JobState, live: Live) -> bool:
    """Whether no other place lacks a host. Tests that show nothing are repeated without end."""
    first = {host for host, wanted in awaited_tests(state, live).items() if not wanted.tries}
    named = (host for incident in state.held() for host in incident.verdict.hosts)
    lacking = state.places.keys() & {*named, *state.aside, *live.unheard_s}
    return bool(first) and lacking <= first


def seen(state: JobState, live: Live) -> Iterator[Alarm]:
    """Those that follow from what one coordinator hears."""
    if not state.running:
        return
    held = [each for each in state.held() if not each.early]  # whose hosts may yet return
    if live.blocked and held and not needs_only_tests(state, live):
        yield Alarm("no_plan", f"Incident {held[-1].number} has no plan: {live.blocked}.")
    if live.checkpoint_trouble:
        yield Alarm("checkpoints", f"Checkpoints are failing: {live.checkpoint_trouble}.")
    has_had_spares = state.job.spares or not set(state.job.hosts).issuperset(state.known)
    if (has_had_spares or state.pool()) and not live.ready_spares:
        yield Alarm("no_spare", "No spare is ready: the next broken host cannot be replaced.")
