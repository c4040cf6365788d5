"""A rank that spins, or waits for its device, may only be waiting for another host.

No watcher sees an operation that bypasses PyTorch's dispatcher, such as a custom kernel. So a busy
rank is not named for its stall if a host that it may communicate with had stopped by then: one of
its replica and those tied to it, or any host of an unchanged script. It is a lead. If it outlasts
the stall limit, it is a candidate beside those hosts, and so gets its diagnosis.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import cached_property
from math import inf

import msgspec

from firstfault.attribution.case import Case, name_hosts, outcome_for
from firstfault.attribution.facts import waits_beyond_its_host
from firstfault.attribution.results import Draft
from firstfault.attribution.verdict import FIRST_PROVISIONAL_RULES
from firstfault.evidence.positions import Position

MAY_WAIT = "it spins, and may only be waiting for"


class Stops:
    """For how long each host has been stopped, going by the rules that have run so far."""

    def __init__(self, case: Case) -> None:
        self._case = case
        self._known = [(each.hosts, each.lasted_s) for each in case.leads]
        self._known += [(x.hosts, x.proof.window_s) for x in case.drafts if x.proof]

    def awaited_by(self, busy: Sequence[Position]) -> tuple[str, ...]:
        """The hosts that one host's idle ranks may all be waiting for."""
        facts, at = self._case.facts, max(busy, key=lambda each: each.still_s)
        host, timing = facts.host(at.rank), facts.timing
        may_wait = all(p.is_busy and p.state == "running" and not p.suspended for p in busy)
        has_own_cause = facts.snapshots[host].noted or facts.snapshots[host].port_down_s is not None
        if facts.bundle.rules_version < FIRST_PROVISIONAL_RULES or has_own_cause or not may_wait:
            return ()
        if any(host in x.hosts and x.outcome == "attributed" for x in facts.bundle.ruled):
            return ()  # it was shown to have stopped first, and reports are not all of one age
        # Whoever stopped only once this stall was already unusual did not cause it.
        since_s = at.still_s - at.allowed_s - timing.settled_after_s(at.usual_s)
        since_s -= timing.unseen_s
        tied = facts.topology.closure([facts.topology.replica(at.rank)])
        replicas = tied if facts.job.elastic else set(range(facts.job.dp))
        ours = (self._by_replica.get(replica, {}).items() for replica in replicas)
        stopped = {other for each in ours for other, for_s in each if for_s >= since_s}
        stopped.update(self._may_have_frozen(at, replicas))
        return tuple(sorted(stopped - {host}, key=facts.places.__getitem__))

    def _may_have_frozen(self, at: Position, replicas: set[int]) -> Iterator[str]:
        """A starved agent looks the same, so the silence must have begun just as the stall did."""
        facts, reach, timing = self._case.facts, self._case.reach, self._case.facts.timing
        longest_s = at.still_s + max(timing.step_s, at.usual_s) + timing.unseen_s
        for host, silence in facts.silences.items():
            is_mute = reach.kernel_answers(host) and not reach.is_up(host)
            is_then = at.still_s - at.usual_s <= silence.for_s <= longest_s
            is_ours = host in facts.places and replicas & facts.replicas_at(facts.places[host])
            if is_mute and is_then and is_ours:
                yield host

    @cached_property
    def _by_replica(self) -> dict[int, dict[str, float]]:
        facts, reach = self._case.facts, self._case.reach
        found: dict[int, dict[str, float]] = {}

        def note(replica: int, host: str, for_s: float) -> None:
            hosts = found.setdefault(replica, {})
            hosts[host] = max(for_s, hosts.get(host, 0.0))

        for at in self._case.graph.idle:
            if at.state not in ("finished", "ready", "failed"):
                note(facts.topology.replica(at.rank), facts.host(at.rank), at.still_s)
        known = [(host, for_s) for hosts, for_s in self._known for host in hosts]
        known += [(host, facts.bundle.ended_s.get(host, inf)) for host in facts.faulted]
        for host, for_s in (each for each in known if facts.is_running(each[0])):
            silence = facts.silences.get(host)
            # If its kernel answers, the silence may be only its agent's.
            gone_s = silence.for_s if silence and not reach.kernel_answers(host) else 0.0
            for replica in facts.replicas_at(facts.places[host]):
                note(replica, host, max(for_s, gone_s))
        return found


def beside(case: Case, hung: Draft, awaited: Sequence[str]) -> Draft | None:
    """None unless the list is complete: one of those may itself be waiting, for its data."""
    facts, (host,) = case.facts, hung.hosts
    hosts = tuple(sorted((host, *awaited), key=facts.places.__getitem__))
    theirs = (at for other in awaited for at in facts.positions_on(other) if not at.pending)
    if outcome_for(hosts) != "ambiguous" or any(map(waits_beyond_its_host, theirs)):
        return None
    return replace(
        hung,
        rule="spinning",
        outcome="ambiguous",
        summary=f"{hung.summary}, perhaps in wait for {name_hosts(awaited)} in an operation that "
        "is not watched",
        hosts=hosts,
        proof=hung.proof and msgspec.structs.replace(hung.proof, shape="spin"),
        check="If the job has no such operation, as a custom kernel, it stopped by itself.",
    )
