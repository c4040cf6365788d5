"""A wait for a file is its host's trouble if storage does not answer there, and does elsewhere."""

from dataclasses import replace
from itertools import chain, islice

from firstfault.attribution.case import Case, name_hosts
from firstfault.attribution.results import Draft, Need
from firstfault.attribution.verdict import Link
from firstfault.evidence.positions import LOOKUP_S, Position, Snapshot

WITNESSES = 3
MIN_WITNESSES = 2  # if the job has no more


def need(case: Case, at: Position) -> Need:
    """The agent of a blocked rank looks its path up, and so do those of a few other hosts."""
    if not (path := _path(at)):
        return Need()
    hosts = [case.facts.host(at.rank), *_witnesses(case, at)]
    return Need(ages=hosts, lookups=[(host, path) for host in hosts])


def with_stuck_mount(case: Case, hung: Draft, at: Position) -> Draft | None:
    facts, host, path = case.facts, hung.hosts[0], _path(at)
    if not (path and _shows(facts.snapshots[host], path, "stuck")):
        return None
    others = _witnesses(case, at)
    if len(others) < MIN_WITNESSES:
        return None
    if not all(_shows(facts.snapshots.get(each), path, "answered") for each in others):
        return None
    text = f"storage answers for {path} on {name_hosts(others)}, and not on {host}"
    return replace(
        hung,
        rule="stuck_mount",
        summary=f"rank {at.rank} on {host} waits for {path}, which only {host} cannot reach",
        links=[*hung.links, Link("probe", others[0], text, facts.cite(host, *others))],
    )


def _path(at: Position) -> str:
    is_a_path = at.blocked_on in ("file", "loader") and at.blocked_name.startswith("/")
    return at.blocked_name if is_a_path else ""


def _witnesses(case: Case, at: Position) -> list[str]:
    """Twins come first, since they read the same data."""
    facts, own = case.facts, case.facts.host(at.rank)
    twins = facts.hosts(case.controls.twins(at.rank)[: 2 * WITNESSES])
    hosts = dict.fromkeys(chain(twins, islice(facts.places, 4 * WITNESSES)))
    return [host for host in hosts if host != own and host not in facts.silences][:WITNESSES]


def _shows(snapshot: Snapshot | None, path: str, result: str) -> bool:
    lookups = snapshot.lookups if snapshot else ()
    return any((x.path, x.result) == (path, result) and x.for_s >= LOOKUP_S for x in lookups)
