"""What becomes of a host that was replaced: it proves broken, or sound and back in the pool."""

from firstfault.recovery import records
from firstfault.recovery.records import Record
from firstfault.recovery.roster import Roster
from firstfault.recovery.sanctions import confirmation
from firstfault.recovery.state import JobState


def candidates(state: JobState, roster: Roster, now_s: float) -> list[str]:
    """Hosts that may return as soon as a probe shows them to be on the training network."""
    return [
        host
        for host, why in state.aside.items()
        if why.returns and roster.is_ready_spare(host, "", now_s)
    ]


def next_record(state: JobState, roster: Roster, now_s: float) -> Record | None:
    for host in state.aside:
        if (beat := roster.beats.get(host)) and beat.broken:
            why = f"{host} has a fatal record, or failed its health check"
            if closing := confirmation(state, host, why):
                return records.Close((closing,))
    sound = [host for host in candidates(state, roster, now_s) if roster.answers(host, now_s)]
    return records.Return(tuple(sound)) if sound else None
