"""What a verdict means for the hosts that it names, once it is acted on.

| The finding | The host |
|---|---|
| Claims a `fault` | Is quarantined until it is released |
| Is of a failed process | Gets a strike, and is quarantined at `max_strikes` |
| Is of a witness that differed, on a host that has computed wrongly before | Is quarantined |
| Is of a process that got SIGTERM | Stays in service |
| Says silent, unplugged or rebooted | Is absent until it is heard and reached again |
| Claims any other `origin` | Is a suspect until it passes a diagnosis |
| Is of an error that followed the job | Is cleared, with every host that was named for it |

An absent host or a suspect comes back on probation, and a second origin within a week then
quarantines it. An origin counts only if it cost a restart, and not if its verdict was ambiguous, a
switch or a path explains it, or other hosts went away with it.

Only a confirmed verdict strikes, and not hosts that went away together. A root that is still
provisional is only kept out until it is back or tested.
"""

from collections.abc import Collection, Mapping

from firstfault.attribution.bundle import HANG
from firstfault.attribution.verdict import Failure, Finding, Trouble, Verdict, claim_of
from firstfault.pool.breaker import Breaker
from firstfault.pool.outages import OUTAGES
from firstfault.records import Aside, Closing, How
from firstfault.recovery.state import JobState

AGAIN = "not for the first time"

_DIFFERS = "WitnessError"  # ends a new process that does not compute as its twins do
_BY_RECORD: tuple[Trouble, ...] = ("broken", "crashed", "terminated", "lost", "raised", "recurring")
_AWAY: tuple[Trouble, ...] = ("absent", "cut")


def has_record(finding: Finding) -> bool:
    """Whether a process or a device is known to be gone, so that waiting cannot help."""
    return finding.trouble in _BY_RECORD and not finding.may_resume


def is_away(finding: Finding) -> bool:
    """Whether it is silent or unplugged. Unlike a live root, it is doing no work meanwhile."""
    return finding.trouble in _AWAY


def confirmation(state: JobState, host: str, reason: str) -> Closing | None:
    """For a host that has proved broken: confirms the verdict that only replaced it, if one did."""
    for each in state.standings.reasons.get(host, ()):
        incident = state.incidents[each.incident - 1] if each.incident else None
        if incident and incident.closing and incident.closing.how == "replaced":
            rest = incident.rest.hosts if incident.rest else ()
            return Closing(incident.number, "confirmed", reason, struck=(host,), rest=rest)
    return None


def may_be_cleared(state: JobState, host: str) -> bool:
    """Whether it is quarantined only for what may yet turn out to be the job's, or another's."""
    reasons = state.standings.reasons.get(host, ())
    return not state.standings.has(host, "diagnosis") and all(
        (each.aside and each.aside.in_doubt)
        or (each.incident and _may_come_back(state, each.incident, bool(each.rests_on)))
        for each in reasons
        if each.kind == "record" or (each.aside and each.aside.standing == "quarantined")
    )


def _may_come_back(state: JobState, number: int, is_a_failure: bool) -> bool:
    """Until the job has got past that point: in the same rank, and with the same batch.

    Slowness may, until another host has kept up in the same place.
    """
    incident = state.incidents[number - 1]
    if not state.running or incident.slot < state.begun:
        return False
    if not is_a_failure:
        return incident.verdict.findings[0].trouble == "slow" and incident.is_unconfirmed
    later = (each for each in state.unsettled.values() if each.number > number)
    if number in state.unsettled or any(f.repeats for each in later for f in each.failures()):
        return True
    rolled_back = incident.plan is not None and incident.plan.scope == "full"
    return bool(state.replicas.sitting or (rolled_back and state.full_restarts))


def outvoted(state: JobState) -> set[str]:
    """Hosts on probation for wrong numbers. Each may only join a job that trains, as a witness.

    A job that starts on one may have nothing to hold its gradients against.
    """
    return {host for host in state.standings.returned_at_ns if _was_an_origin(state, host, "wrong")}


def _was_an_origin(state: JobState, host: str, of: Trouble | None, since_ns: int = 0) -> bool:
    """Beyond doubt. An ambiguous verdict may have been another suspect's, test it as we may."""
    recent = (x for x in state.standings.of(host, "origin") if x.wall_ns >= since_ns)
    verdicts = (state.incidents.peek(x.incident - 1).verdict for x in recent if x.incident)
    findings = (finding for each in verdicts for finding in each.findings)
    findings = (each for each in findings if of in (None, each.trouble))
    return any(host in each.hosts and each.outcome != "ambiguous" for each in findings)


class Sanctions:
    """Drafts what one record holds against hosts."""

    def __init__(self, state: JobState, wall_ns: int, lost_together: Collection[str] = ()) -> None:
        self._state, self._standings = state, state.standings
        self._wall_ns, self._lost_together = wall_ns, lost_together
        self._were_out: set[str] = set()  # a silence and the reboot that ends it are one outage
        self._oldest_ns = wall_ns - int(state.job.policy.strike_age_s * 1e9)
        self._breaker = Breaker(state.standings, state.job, wall_ns)

    def close(
        self,
        number: int,
        verdict: Verdict,
        how: How,
        reason: str,
        spared: Collection[str] = (),
        provisional: Collection[str] = (),
    ) -> Closing:
        """Hosts that are `spared` stay in service. Nothing counts against the `provisional`."""
        confirmed = how == "confirmed"
        aside: dict[str, Aside] = {}
        struck: dict[str, None] = {}
        for finding in verdict.findings if not self._state.job.policy.observe_only else ():
            for host in finding.hosts if finding.trouble != "terminated" else ():
                if number in self._state.hosts.halted.get(host, ()):
                    continue  # it was held against the host while the plan waited
                is_its_own = not (finding.trouble in OUTAGES and self._is_shared(host, verdict))
                is_its_own &= host not in provisional
                counts = self._state.runs_ranks(host) and is_its_own and finding.trouble != "cut"
                why = None if host in spared else self._aside(host, finding, number, counts)
                if why:
                    aside[host] = why
                stays = not why or why.standing == "absent" or finding.trouble == "crashed"
                if confirmed and stays and is_its_own and self._is_news(host, finding.failure):
                    is_an_outage = finding.trouble in OUTAGES
                    if not (is_an_outage and host in self._were_out):
                        struck[host] = None
                    self._were_out.update([host] if is_an_outage else ())
        clears = tuple(n for f in verdict.findings if f.failure for n in f.failure.earlier)
        early = bool(provisional) and all(host in provisional for host in verdict.hosts)
        return Closing(number, how, reason, aside, tuple(struck), clears, early)

    def for_records(self, records: Mapping[str, str]) -> dict[str, Aside]:
        """For fatal records that get no verdict, each given in words under its host."""
        return {host: self._breaker.quarantine(host, text) for host, text in records.items()}

    def strikes(self, host: str) -> int:
        strikes = self._standings.strikes.get(host, ())
        return sum(strike.wall_ns >= self._oldest_ns for strike in strikes)

    def _aside(self, host: str, finding: Finding, number: int, counts: bool) -> Aside | None:
        summary, quarantine = finding.summary, self._breaker.quarantine
        if claim_of(finding) == "fault":
            return quarantine(host, summary, number)
        if (finding.trouble, finding.outcome) == ("crashed", "attributed"):
            differs = finding.failure is not None and _DIFFERS in finding.failure.signature
            if differs and self._was_an_origin(host, "wrong"):
                return quarantine(host, f"{AGAIN}, {summary}", number)
            count, is_news = self.strikes(host) + 1, self._is_news(host, finding.failure)
            is_out = is_news and count >= self._state.job.policy.max_strikes
            return quarantine(host, f"strike {count}: {summary}", number) if is_out else None
        if counts and finding.outcome != "ambiguous" and self._was_an_origin(host):
            return quarantine(host, f"{AGAIN}, {summary}", number)
        is_absent = finding.trouble in OUTAGES and finding.outcome == "attributed"
        return Aside("absent" if is_absent else "suspect", summary, number, True, counts)

    def _was_an_origin(self, host: str, of: Trouble | None = None) -> bool:
        return _was_an_origin(self._state, host, of, self._oldest_ns)

    def _is_shared(self, host: str, verdict: Verdict) -> bool:
        """Hosts that go away together have a switch or a power feed to blame."""
        if len(verdict.hosts) > 1 or verdict.switches or host in self._lost_together:
            return True
        return self._state.hosts.outages.is_shared(host, self._wall_ns)

    def _is_news(self, host: str, failure: Failure | None) -> bool:
        """A rank that fails again in the same way, where it was, says no more against its host.

        A host may well kill a rank twice, so for that there must have been no progress between.
        """
        if failure is None or failure.signature == HANG or not (failure.raised or failure.repeats):
            return True
        incidents, strikes = self._state.incidents, self._standings.strikes.get(host, ())
        earlier = (incidents[each.incident - 1] for each in strikes if each.incident)
        return not any(
            (each.rank, each.signature) == (failure.rank, failure.signature)
            for incident in earlier
            for each in incident.failures()
        )
