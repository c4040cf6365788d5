"""The hosts that a verdict does not name, and that are worth a look. Nothing is decided on them."""

from collections.abc import Iterator, Sequence
from itertools import chain

from firstfault.attribution.case import MAX_AMBIGUOUS_HOSTS, Case
from firstfault.attribution.earlier import circles_of
from firstfault.attribution.results import Draft
from firstfault.attribution.spinners import MAY_WAIT
from firstfault.attribution.verdict import HostLead


def ranked(case: Case, drafts: Sequence[Draft]) -> tuple[HostLead, ...]:
    if case.facts.bundle.final:  # `analyze` knows more of collected logs
        return ()
    named = {host for draft in drafts for host in draft.hosts}
    found: dict[str, str] = {}
    for host, why in chain(_open_ends(case, drafts), _spinning(case), _out_of_sight(case, drafts)):
        if host not in named:
            found.setdefault(host, why)
    return tuple(HostLead(*each) for each in found.items())[:MAX_AMBIGUOUS_HOSTS]


def _open_ends(case: Case, drafts: Sequence[Draft]) -> Iterator[tuple[str, str]]:
    """Of a stall with no name: its own ranks, then lone suspects, and the oldest of those first."""
    facts, nameless = case.facts, [each for each in drafts if not each.hosts]
    for draft in nameless:
        if len(hosts := facts.hosts(draft.ranks)) <= MAX_AMBIGUOUS_HOSTS:
            yield from ((host, draft.summary) for host in hosts)
    circles = set[int]().union(*(circles_of(facts, each) for each in nameless))
    by_circle = case.leads_by_circle() if circles else {}
    leads = (lead for circle in sorted(circles) for lead in by_circle.get(circle, ()))
    for lead in sorted(leads, key=lambda x: (not x.hosts, len(x.hosts) > 1, -x.lasted_s)):
        if len(hosts := lead.hosts or lead.among) <= MAX_AMBIGUOUS_HOSTS:
            yield from ((host, lead.because) for host in hosts)


def _spinning(case: Case) -> Iterator[tuple[str, str]]:
    yield from ((x.hosts[0], x.because) for x in case.leads if x.because.startswith(MAY_WAIT))
    for draft in (each for each in case.drafts if each.rule == "spinning"):
        yield case.facts.host(draft.ranks[0]), draft.summary


def _out_of_sight(case: Case, drafts: Sequence[Draft]) -> Iterator[tuple[str, str]]:
    """A host that froze as another hung leaves the same evidence as one whose agent is starved."""
    facts, reach = case.facts, case.reach
    circles = set[int]().union(*(circles_of(facts, each) for each in drafts))
    for host in filter(facts.is_running, facts.silences):
        is_mute = reach.kernel_answers(host) and not reach.responds(host)
        if is_mute and host not in facts.named and not circles.isdisjoint(facts.circles([host])):
            yield host, "its kernel answers and its agent does not, so it may have frozen"
