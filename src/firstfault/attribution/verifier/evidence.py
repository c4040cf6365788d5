"""A bundle as the verifier reads it, and what every shape of proof asks of it."""

from functools import cached_property

from firstfault.attribution.bundle import Bundle
from firstfault.attribution.verdict import (
    FIRST_CLAIMING_RULES,
    Witness,
)
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Op, Position, Probe, Snapshot
from firstfault.job import channels
from firstfault.job.spec import MAX_STALL_LIMIT_S
from firstfault.job.topology import Topology


class Rejected(Exception):
    """Why a certificate does not hold."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Rejected(otherwise)


class Evidence:
    """A bundle, indexed."""

    def __init__(self, bundle: Bundle) -> None:
        self.bundle, self.job, self.view = bundle, bundle.job, bundle.views[-1]
        self.longest_limit_s = MAX_STALL_LIMIT_S  # for the finding that is being checked
        self.claims = bundle.rules_version >= FIRST_CLAIMING_RULES
        self.events = {event.id: event for event in bundle.events}
        self.silences = {silence.host: silence for silence in (*bundle.leavers, *bundle.silences)}
        reports = sorted(
            (event for event in self.events.values() if event.snapshot),
            key=lambda event: (event.hlc, event.incarnation, event.order),
        )
        self.latest = {event.host: event for event in reports}
        self.probes: dict[str, dict[str, Probe]] = {}  # target -> prober -> result
        for host, event in self.latest.items():
            for probe in event.snapshot.probes if event.snapshot else ():
                self.probes.setdefault(probe.host, {})[host] = probe
        for target, results in self.probes.items():  # one that answers has stopped refusing
            if any(probe.result == "answered" for probe in results.values()):
                self.probes[target] = {by: p for by, p in results.items() if p.result != "refused"}

    def event(self, name: str) -> Event:
        require(name in self.events, f"event {name} is not in the bundle")
        return self.events[name]

    def report(self, name: str) -> Snapshot:
        event = self.event(name)
        if not event.snapshot or self.latest[event.host] is not event:
            raise Rejected(f"{name} is not the latest report of {event.host}")
        return event.snapshot

    def host(self, rank: int) -> str:
        require(0 <= rank < self.job.ranks, f"the job has no rank {rank}")
        return self.view.holder(self.job, rank // self.job.ranks_per_host)

    def includes(self, channel: str, host: str) -> bool:
        """It does not go through the members, since a vote's are the whole job."""
        require(channels.is_within(channel, self.job.ranks), f"{channel} is not of the job's ranks")
        place, members = self.places.get(host), channels.members(channel)
        ranks = () if place is None else Topology(self.job).ranks_at(place)
        return any(rank in members for rank in ranks)

    @cached_property
    def places(self) -> dict[str, int]:
        return self.view.places(self.job)

    @cached_property
    def heard(self) -> set[str]:
        return self.places.keys() - self.silences.keys()

    def position(self, rank: int) -> Position | None:
        report = self.latest.get(self.host(rank))
        return position_in(report, rank) if report else None

    def witness(self, witness: Witness | None, role: str) -> Position:
        if witness is None:
            raise Rejected(f"it has no {role}")
        self.report(witness.event)
        position = position_in(self.event(witness.event), witness.rank)
        if not position or self.event(witness.event).host != self.host(witness.rank):
            raise Rejected(f"{witness.event} does not show its {role}, rank {witness.rank}")
        return position


def is_awaited(waiter: Position, hosts: set[str], evidence: Evidence) -> None:
    members = channels.members(waiter.pending[0].channel) if waiter.pending else ()
    require(
        any(evidence.host(rank) in hosts for rank in members), "its waiter is not waiting on it"
    )


def limit_s(evidence: Evidence, waiter: Position | None = None) -> float:
    timeout_s = (waiter.timeout_s if waiter else 0.0) or evidence.job.timing.collective_timeout_s
    return min(timeout_s, evidence.longest_limit_s)


def is_in(position: Position, op: Op) -> bool:
    return any((each.channel, each.seq) == (op.channel, op.seq) for each in position.pending[:1])


def owes(position: Position, op: Op) -> bool:
    return position.done.get(op.channel, 0) < op.seq


def position_in(event: Event, rank: int) -> Position | None:
    positions = event.snapshot.positions if event.snapshot else ()
    return next((position for position in positions if position.rank == rank), None)
