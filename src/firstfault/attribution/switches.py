"""Whether hosts that have left the network together did so for their switch.

A switch is named if it is over two or more of them, no host under it answers, and none has a fatal
record. A rack is often one replica, so ranks that stop together show nothing. Hosts that it does
not explain get a verdict of their own, so that a switch's verdict lists only those that it cut off.
But if they left in the same way and the same second, all have some wider cause, and none is named.
"""

from collections.abc import Collection, Iterator, Sequence
from itertools import product

from firstfault.attribution.case import Case
from firstfault.attribution.reach import WITNESSES_NEEDED
from firstfault.attribution.results import Draft, Need, Results
from firstfault.attribution.verdict import FIRST_PROVISIONAL_RULES

TOGETHER_S = 1.0


def idle_neighbours(case: Case) -> Results:
    """Nothing waits for a spare, so only a probe shows whether its switch still works."""
    for switch in case.reach.may_be_dark:
        yield Need(neighbours=case.facts.topology.fabric.under(switch) - case.reach.may_be_off)


def above(case: Case, away: Collection[str]) -> tuple[str, ...]:
    facts = case.facts
    gone = {host for host in away if not _is_on_the_network(case, host)}
    if len(gone) < 2 or facts.bundle.rules_version < FIRST_PROVISIONAL_RULES:
        return ()
    return tuple(facts.topology.fabric.enclosing(gone, _clearing(case, gone)))


def _is_on_the_network(case: Case, host: str) -> bool:
    """A handshake counts for a while, so one from before the outage yields to those that fail."""
    silence = case.facts.silences.get(host)
    if silence is None or len(silence.unanswered_by) >= WITNESSES_NEEDED:
        return False
    return case.reach.kernel_answers(host)


def _clearing(case: Case, gone: Collection[str]) -> Iterator[str]:
    """The hosts that speak against any switch above them."""
    facts, reach = case.facts, case.reach
    yield from (event.host for event in facts.faults if event.is_fatal_record)
    yield from (host for host in gone if (shot := facts.snapshots.get(host)) and shot.noted)
    named = (host for each in facts.bundle.ruled if each.away for host in each.hosts)
    off = {*gone, *reach.may_be_off, *(host for host in named if not reach.responds(host))}
    yield from case.reach.running_beside(gone, off)
    for host, results in reach.probes.items():
        answers = (by for by, p in results.items() if p.result != "silent" or p.kernel_answers)
        if host not in gone and any(by not in gone for by in answers):
            yield host


def apart(case: Case, hosts: Sequence[str]) -> list[list[str]]:
    """Those of them that a switch explains, and then the rest."""
    behind = _behind(case, above(case, hosts))
    parts = ([h for h in hosts if (h in behind) == is_behind] for is_behind in (True, False))
    return [part for part in parts if part]


def explained(case: Case, drafts: list[Draft]) -> tuple[list[Draft], tuple[str, ...]]:
    """The drafts that switches explain, with those switches. If there are none, all the drafts."""
    absent = [each for each in drafts if (each.trouble, each.outcome) == ("absent", "attributed")]
    while switches := above(case, {host for each in absent for host in each.hosts}):
        behind = _behind(case, switches)
        if (within := [each for each in absent if behind.issuperset(each.hosts)]) == absent:
            return absent, switches
        if any(_left_together(case, x, y) for x in absent if x not in within for y in within):
            break
        absent = within
    return drafts, ()


def _left_together(case: Case, one: Draft, other: Draft) -> bool:
    def ages_s(draft: Draft) -> list[float]:
        silences = filter(None, map(case.facts.silences.get, draft.hosts))
        return [each.for_s for each in silences] or [draft.proof.window_s if draft.proof else 0.0]

    pairs = product(ages_s(one), ages_s(other)) if one.rule == other.rule else ()
    return any(abs(ours - theirs) < TOGETHER_S for ours, theirs in pairs)


def _behind(case: Case, switches: Sequence[str]) -> frozenset[str]:
    return frozenset().union(*(case.facts.topology.fabric.under(each) for each in switches))


def by_older_rules(case: Case, drafts: list[Draft]) -> tuple[str, ...]:
    """The racks whose hosts in the job, if there are several, have all left the network."""
    facts = case.facts
    away = {host for draft in drafts if draft.trouble == "absent" for host in draft.hosts}
    size = facts.job.hosts_per_rack
    if len(away) < 2 or not size or facts.bundle.rules_version >= FIRST_PROVISIONAL_RULES:
        return ()
    racks: dict[int, list[str]] = {}
    for place, host in enumerate(facts.topology.listed_hosts()):
        if host in away or facts.is_running(host):
            racks.setdefault(place // size, []).append(host)
    dark = (rack for rack, hosts in racks.items() if len(hosts) > 1 and away.issuperset(hosts))
    return tuple(f"rack{rack}" for rack in dark)
