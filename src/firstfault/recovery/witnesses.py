"""Whose probes show that an idle host is on the job's side of the training network."""

from itertools import filterfalse

from firstfault.observe.roster import Roster
from firstfault.recovery.by_slot import by_slot
from firstfault.recovery.placement import places_of
from firstfault.recovery.state import JobState


def witnesses(state: JobState, roster: Roster, now_s: float) -> tuple[list[str], bool]:
    """The hosts whose probes count, and whether those are the ones that the job trains on.

    Hosts that are cut off together still answer each other, and an idle one may be cut off too. So
    others count only while there is no such host, and then even those that wait to return do.
    """
    unfit = roster.out_of_touch(state.known, now_s)
    holders = list(filterfalse(unfit.__contains__, training_hosts(state)))
    return holders or sorted(filterfalse(unfit.__contains__, state.known)), bool(holders)


@by_slot
def training_hosts(state: JobState) -> dict[str, None]:
    """By name."""
    view, holders = state.view, dict.fromkeys(sorted(state.places) if state.running else ())
    for place in places_of(state.topology, {*view.healing, *view.parked}):
        if not any(map(view.trains, state.topology.replicas_at(place))):
            holders.pop(view.holder(state.job, place), None)
    for hosts in (state.aside, *(each.verdict.hosts for each in state.held())):
        for host in hosts:
            holders.pop(host, None)
    return holders
