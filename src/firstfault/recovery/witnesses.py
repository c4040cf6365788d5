"""Whose probes show that an idle host is on the job's side of the training network."""

from firstfault.observe.roster import Roster
from firstfault.recovery.placement import places_of
from firstfault.recovery.state import JobState


def witnesses(state: JobState, roster: Roster, now_s: float) -> tuple[list[str], bool]:
    """The hosts whose probes count, and whether those are the ones that the job trains on.

    Hosts that are cut off together still answer each other, and an idle one may be cut off too. So
    others count only while there is no such host, and then even those that wait to return do.
    """
    heard = {
        host
        for host in state.known
        if roster.silent_s(host, now_s) <= roster.patience_s and not roster.beats[host].unplugged
    }
    members = state.view.members(state.job) if state.running else ()
    holders = {state.view.holder(state.job, p) for p in places_of(state.topology, members)}
    holders.difference_update(state.aside, *(each.verdict.hosts for each in state.held()))
    return sorted(heard & holders or heard), not heard.isdisjoint(holders)
