"""Whose probes show that an idle host is on the job's side of the training network."""

from itertools import filterfalse

from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState


def witnesses(state: JobState, roster: Roster, now_s: float) -> tuple[list[str], bool]:
    """The hosts whose probes count, and whether those are the ones that the job trains on.

    Hosts that are cut off together still answer each other, and an idle one may be cut off too. So
    others count only while there is no such host, and then even those that wait to return do.
    """
    away, has_spoken = {*roster.not_heard(now_s), *roster.unplugged}, roster.beats.__contains__
    holders = state.places if state.running else ()
    if training := [
        *filter(has_spoken, filterfalse((away | _not_training(state)).__contains__, holders))
    ]:
        return training, True
    return sorted(filter(has_spoken, state.known.keys() - away)), False


def training_among(hosts: set[str], state: JobState, roster: Roster, now_s: float) -> list[str]:
    """Those of them that are witnesses and train, at a cost that does not grow with the job."""
    fit = hosts.difference(roster.unplugged, _not_training(state)) if state.running else ()
    return [host for host in fit if host in state.places and roster.is_heard(host, now_s)]


def _not_training(state: JobState) -> set[str]:
    view, topology = state.view, state.topology
    out = {*view.healing, *view.parked}
    places = (p for r in out for p in topology.places_of(r) if topology.replicas_at(p) <= out)
    named = (host for each in state.held() for host in each.verdict.hosts)
    return {*state.aside, *named, *(view.holder(state.job, place) for place in places)}
