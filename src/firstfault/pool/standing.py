"""Where each host stands, worked out from all the reasons against it. It is part of the fold.

Each fatal record, verdict, strike, eviction and absence is a reason of its own, and adding one
never disturbs another. A host's standing is that of the gravest reason that it has left.

| A reason | Goes when |
|---|---|
| A strike | It ages, its failure turns out to be the job's, or its outage to be shared |
| A suspicion | The host passes a diagnosis, or the failure is the job's |
| An absence | The host returns |
| An origin, which either of those leaves behind | As a strike does |
| A second origin, or too many strikes | A failure that it rests on is the job's |
| A verdict of slowness, or its origin | The next host in its place is slow too |
| A fatal record, a noted one, a failed diagnosis, or an eviction | Never by itself |

Only a release removes them all. Nothing is decided here: each record says what it means for its
hosts, so a change of policy never changes what an old ledger adds up to. Ages are by the entries'
own stamps, and an entry costs nothing for the hosts that it does not concern.
"""

import heapq
from collections.abc import Callable, Collection, Iterable
from typing import Literal, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from firstfault.attribution.verdict import Finding, Verdict, claim_of
from firstfault.pool.diagnoses import Wanted
from firstfault.records import Aside, Closing

Kind = Literal[
    "record", "noted", "diagnosis", "verdict", "origin", "strike", "eviction", "absence", "doubt"
]
FailureKey = tuple[int, str]  # an incident, and the signature of a process's failure in it

FENCED = ("suspect", "absent")

_T = TypeVar("_T")
_AGEING = ("strike", "origin")
_GRAVEST_FIRST = ("quarantined", "evicted", "held", "suspect", "absent")


class Reason(Struct, frozen=True):
    kind: Kind
    text: str
    wall_ns: int
    incident: int | None = None
    aside: Aside | None = None  # None for a strike, an origin or a note, which keep no host out
    rests_on: frozenset[FailureKey] = frozenset()  # clearing any of these removes it
    wanted: Wanted | None = None  # the diagnosis that can lift it, if it fences its host


class Standings:
    def __init__(self) -> None:
        self.reasons: dict[str, list[Reason]] = {}  # oldest first
        # These three follow from `reasons`.
        self.aside: dict[str, Aside] = {}
        self.strikes: dict[str, list[Reason]] = {}
        self.noted: dict[str, Reason] = {}
        self.returned_at_ns: dict[str, int] = {}  # the hosts that are on probation, and since when
        self._ageing: list[tuple[int, str]] = []  # a heap of each strike's and return's stamp

    @property
    def unplaceable(self) -> set[str]:
        """The hosts that may be given no new place."""
        return self.aside.keys() | self.noted.keys()

    def has(self, host: str, kind: Kind) -> bool:
        return bool(self.of(host, kind))

    def of(self, host: str, kind: Kind) -> list[Reason]:
        return [reason for reason in self.reasons.get(host, ()) if reason.kind == kind]

    def is_condemned(self, host: str) -> bool:
        """Whether it is out for a fault of its own already, so that a verdict would add nothing."""
        asides = (reason.aside for reason in self.reasons.get(host, ()) if reason.aside)
        out = any(why.standing in ("quarantined", "held") and not why.returns for why in asides)
        return out or self.has(host, "record")

    def add(self, host: str, reason: Reason) -> None:
        if is_fenced(reason.aside) and not reason.wanted:
            reason = replace(reason, wanted=Wanted(reason.text, reason.incident))
        self._set(host, [*self.reasons.get(host, ()), reason])
        if reason.kind in _AGEING:
            heapq.heappush(self._ageing, (reason.wall_ns, host))

    def close(self, closing: Closing, verdict: Verdict, wall_ns: int, slot: int) -> None:
        """Adds what the closing holds against the hosts of its verdict."""
        findings = {host: finding for finding in verdict.findings for host in finding.hosts}
        for host, why in closing.aside.items():
            finding = findings.get(host)
            kind, rests_on = _kind(why, finding), _failures(closing.incident, finding)
            if kind == "record" and any(
                x.incident == closing.incident for x in self.of(host, kind)
            ):
                continue  # it was held against the host while the plan waited
            if finding and not why.returns:  # it took the earlier strikes or origins as well
                before: Kind = "strike" if finding.trouble == "crashed" else "origin"
                rests_on = rests_on.union(*(each.rests_on for each in self.of(host, before)))
            rests_on = rests_on if kind == "verdict" else frozenset()
            reason = Reason(kind, why.reason, wall_ns, closing.incident, why, rests_on)
            if is_fenced(why):
                reason = replace(reason, wanted=_wanted(host, reason, finding, slot))
            self.add(host, reason)
        for host in closing.struck:
            finding = findings.get(host)
            text = finding.summary if finding else closing.reason
            rests_on = _failures(closing.incident, finding)
            self.add(host, Reason("strike", text, wall_ns, closing.incident, None, rests_on))

    def clear(self, hosts: Iterable[str], failures: Collection[FailureKey]) -> None:
        self._remove(hosts, lambda reason: not reason.rests_on.isdisjoint(failures))

    def withdraw(self, hosts: Iterable[str], incident: int) -> None:
        kinds = ("verdict", "origin")
        self._remove(hosts, lambda reason: reason.kind in kinds and reason.incident == incident)

    def excuse(self, host: str, incidents: Collection[int]) -> None:
        """These outages were not its own. It must still be shown to be back."""
        kept = []
        for each in self.reasons.get(host, ()):
            if each.incident in incidents and each.aside:
                kept.append(replace(each, aside=replace(each.aside, counts=False)))
            elif each.incident not in incidents:
                kept.append(each)
        self._set(host, kept)

    def aside_without(self, failures: Collection[FailureKey]) -> set[str]:
        """The hosts that would still be set aside, were these failures cleared."""
        return {
            host
            for host in self.aside
            if any(each.aside and each.rests_on.isdisjoint(failures) for each in self.reasons[host])
        }

    def behind(self, host: str, standings: Collection[str]) -> list[Reason]:
        """Its reasons for these `standings`."""
        reasons = self.reasons.get(host, ())
        return [each for each in reasons if each.aside and each.aside.standing in standings]

    def bring_back(self, host: str, standings: Collection[str], wall_ns: int) -> None:
        """Lifts its reasons of these `standings`, and puts it on probation."""
        lifted = self.behind(host, standings)
        self._remove([host], lifted.__contains__)
        for each in lifted:
            if each.aside and each.aside.counts:
                self.add(
                    host, replace(each, kind="origin", aside=None, wall_ns=wall_ns, wanted=None)
                )
        self.returned_at_ns[host] = wall_ns
        heapq.heappush(self._ageing, (wall_ns, host))

    def evictions_for(self, host: str, text: str) -> list[Reason]:
        return [reason for reason in self.of(host, "eviction") if reason.text == text]

    def lift(self, hosts: Iterable[str], text: str) -> None:
        for host in hosts:
            self._remove([host], self.evictions_for(host, text).__contains__)

    def release(self, hosts: Iterable[str]) -> None:
        for host in hosts:
            self._set(host, [])
            self.returned_at_ns.pop(host, None)

    def age(self, oldest_ns: int) -> None:
        """Forgets the strikes, origins and returns from before then."""
        while self._ageing and self._ageing[0][0] < oldest_ns:
            _, host = heapq.heappop(self._ageing)
            self._remove([host], lambda each: each.kind in _AGEING and each.wall_ns < oldest_ns)
            if self.returned_at_ns.get(host, oldest_ns) < oldest_ns:
                del self.returned_at_ns[host]

    def _remove(self, hosts: Iterable[str], is_gone: Callable[[Reason], bool]) -> None:
        for host in hosts:
            self._set(host, [each for each in self.reasons.get(host, ()) if not is_gone(each)])

    def _set(self, host: str, reasons: list[Reason]) -> None:
        gravest = min((each for each in reasons if each.aside), key=_gravity, default=None)
        _put(self.reasons, host, reasons)
        _put(self.aside, host, gravest.aside if gravest else None)
        _put(self.strikes, host, [each for each in reasons if each.kind == "strike"])
        _put(self.noted, host, next(filter(_is_a_note, reasons), None))


def is_fenced(why: Aside | None) -> bool:
    """Whether it is out only until it is shown to be sound."""
    return why is not None and why.standing in FENCED


def cleared_by(closing: Closing, verdict: Verdict) -> set[FailureKey]:
    """The earlier failures that this one repeats. Others that shared their verdicts stand."""
    failures = (finding.failure for finding in verdict.findings if finding.failure)
    return {(n, each.signature) for each in failures for n in each.earlier if n in closing.clears}


def _is_a_note(reason: Reason) -> bool:
    return reason.kind in ("noted", "record") and reason.aside is None


def _kind(why: Aside, finding: Finding | None) -> Kind:
    if why.standing == "absent":
        return "absence"
    return "record" if finding and claim_of(finding) == "fault" else "verdict"


def _wanted(host: str, reason: Reason, finding: Finding | None, slot: int) -> Wanted:
    if finding is None:
        return Wanted(reason.text, reason.incident, slot=slot)
    is_of_two = finding.outcome == "ambiguous" and len(finding.hosts) == 2
    pair = finding.hosts[finding.hosts[0] == host] if is_of_two else ""
    of_a_path, of_a_link = is_of_two and finding.trouble == "cut", finding.trouble == "broken"
    return Wanted(finding.summary, reason.incident, pair, of_a_path, of_a_link, slot=slot)


def _failures(incident: int, finding: Finding | None) -> frozenset[FailureKey]:
    failure = finding.failure if finding else None
    return frozenset([(incident, failure.signature)] if failure else [])


def _gravity(reason: Reason) -> tuple[bool, int, bool]:
    """Lowest for the gravest. One that lasts until a release comes before any that does not."""
    rank = _GRAVEST_FIRST.index(reason.aside.standing) if reason.aside else len(_GRAVEST_FIRST)
    return reason.kind == "absence", rank, reason.kind != "record"


def _put(index: dict[str, _T], host: str, value: _T | None) -> None:
    if value:
        index[host] = value
    else:
        index.pop(host, None)
