"""When trouble that begins at a host for the second time within a week quarantines it.

Two verdicts that each name the host alone do so at once, and it is drained. An ambiguous one may
have been another suspect's. So it counts only once all its suspects have been tested and none has
proved broken, and only if this host is the one suspect that both verdicts share. Even then the host
may be sound, so it is kept out and not drained.
"""

from collections.abc import Iterator

from firstfault.attribution.verdict import Finding
from firstfault.records import Aside, Close, Closing
from firstfault.recovery.state import JobState

AGAIN = "not for the first time"


def suspects_beside(host: str, finding: Finding) -> set[str]:
    return set(finding.hosts) if finding.outcome == "ambiguous" else {host}


def origins(state: JobState, host: str, oldest_ns: int) -> Iterator[tuple[int, set[str]]]:
    """The incidents that count against it, each with the hosts at which it may have begun."""
    standings = state.standings
    for origin in standings.of(host, "origin"):
        if (number := origin.incident) is None or origin.wall_ns < oldest_ns:
            continue
        findings = state.incidents.peek(number - 1).verdict.findings
        suspects = suspects_beside(host, next(each for each in findings if host in each.hosts))
        may_be_anothers = number in state.hosts.explained or any(
            each.kind == "record" or (each.aside and each.incident == number)
            for other in suspects - {host}
            for each in standings.reasons.get(other, ())
        )
        if suspects == {host} or not may_be_anothers:
            yield number, suspects


def in_doubt(summary: str, incident: int) -> Aside:
    reason = f"{AGAIN}, if an ambiguous verdict was its own, so it is not drained: {summary}"
    return Aside("quarantined", reason, incident, in_doubt=True)


def after_the_tests(state: JobState, wall_ns: int) -> Close | None:
    """For a host that has passed its diagnosis. If a plan takes it first, it gets another try."""
    oldest_ns = wall_ns - int(state.job.policy.strike_age_s * 1e9)
    for host in sorted(state.hosts.untried.keys() - state.aside.keys()):
        if len(state.standings.of(host, "origin")) < 2:
            continue
        counted = dict(origins(state, host, oldest_ns))
        latest = counted.keys() & state.hosts.untried[host]  # one trouble can have two verdicts
        suspects = counted.get(number := max(latest, default=0), set())
        if any(counted[earlier] & suspects == {host} for earlier in counted.keys() - latest):
            incident = state.incidents.peek(number - 1)
            if was := incident.closing:
                aside = {host: in_doubt(incident.verdict.summary, number)}
                return Close((Closing(number, was.how, "no other suspect proved broken", aside),))
    return None
