"""Which link explains the slow ones of some timed transfers, and the verdict on it.

A transfer crosses its source's port, the uplinks between the two hosts, and its target's port. A
quick one clears each of those in that direction. A link is named for slow transfers that nothing
beyond it could have slowed. Congestion that all share leaves no quick transfer to compare with, and
so names nobody. The figures are explained in journal/slow-links.md.
"""

from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import permutations
from typing import NamedTuple

from firstfault.attribution.bundle import RULES_VERSION, Bundle
from firstfault.attribution.verdict import Finding, Link, Outcome, Proof, Verdict
from firstfault.evidence.links import SlowLink, Transfer
from firstfault.job.hostlist import brief
from firstfault.job.switches import Fabric
from firstfault.job.topology import Topology

STEPS = 3  # in a row, in which a group's operations must have been slow
MIN_STEP_SHARE = 0.01  # that they must have gained
SLOW_RATIO = 1.8  # so that a port at half its speed is found
QUICK_RATIO = 1.3  # a transfer between the two shows nothing
MIN_SLOW, MIN_PEERS = 3, 2
MAX_SHOWN = 4


class Hop(NamedTuple):
    """One direction of a host's port, or of a switch's uplink."""

    name: str
    is_port: bool
    outward: bool


class Located(NamedTuple):
    behind: frozenset[str]
    switches: tuple[str, ...]
    slow: tuple[Transfer, ...]
    controls: tuple[Transfer, ...]

    @property
    def may_be_a_port(self) -> bool:
        return bool(self.switches) and len(self.behind) == 1


class Timings:
    def __init__(self, transfers: Sequence[Transfer], fabric: Fabric) -> None:
        self._fabric = fabric
        self._hosts = {each.source for each in transfers} | {each.target for each in transfers}
        # One slow port of three spoils two thirds of the transfers.
        rates = sorted(each.bytes_per_s for each in transfers) or [0.0]
        self.usual_bytes_per_s = usual = rates[len(rates) * 3 // 4]
        self.slow = [t for t in transfers if t.bytes_per_s * SLOW_RATIO <= usual and not t.is_floor]
        quick = (each for each in transfers if each.bytes_per_s * QUICK_RATIO >= usual)
        self._cleared = {hop: t for t in quick for side in self._sides(t) for hop in side}
        self._one_sided = [  # slow transfers, each with a near side, and a far one that is cleared
            (transfer, near, far)
            for transfer in self.slow
            for near, far in permutations(self._sides(transfer))
            if self._cleared.keys() >= set(far)
        ]

    def is_quick(self, name: str, *, is_port: bool) -> bool:
        return all(Hop(name, is_port, outward) in self._cleared for outward in (True, False))

    def located(self) -> list[Located]:
        """Of two links in a row, only the outer."""
        found: dict[tuple[frozenset[str], tuple[str, ...]], list[tuple[Transfer, list[Hop]]]] = {}
        for transfer, near, far in self._one_sided:
            if link := self._only_cause(near):
                found.setdefault(link, []).append((transfer, near + far))
        links = [
            Located(*link, tuple(transfer for transfer, _ in slow), self._controls(slow))
            for link, slow in found.items()
            if len(slow) >= MIN_SLOW
            if len({end for t, _ in slow for end in (t.source, t.target)} - link[0]) >= MIN_PEERS
        ]
        return [one for one in links if not any(one.behind < other.behind for other in links)]

    def unexplained(self, links: Sequence[Located]) -> list[Transfer]:
        behind = frozenset[str]().union(*(each.behind for each in links))
        return [t for t in self.slow if t.source not in behind and t.target not in behind]

    def _only_cause(self, hops: list[Hop]) -> tuple[frozenset[str], tuple[str, ...]] | None:
        """The one link of these that is not cleared, or a switch under which none is."""
        behind = {hop: self._behind(hop) for hop in hops if hop not in self._cleared}
        widest = max(behind.values(), key=len, default=frozenset[str]())
        alike = [hop for hop, hosts in behind.items() if hosts == widest]
        if not alike or (len(alike) < len(behind) and not widest <= self._slowed):
            return None
        if alike[0].is_port:  # a switch with no other timed host cannot be told from that port
            shared = [hop.name for hop in alike[1:] if len(self._fabric.under(hop.name)) > 1]
            return widest, tuple(self._fabric.lowest(shared))
        switches = tuple(self._fabric.lowest([hop.name for hop in alike]))
        return self._fabric.under(switches[0]), switches

    @cached_property
    def _slowed(self) -> set[str]:
        """The hosts that are behind a slow link, whichever of a transfer's links that is.

        One that was timed only against slow ones is not cleared, and may yet be sound.
        """
        sides = ([h for h in near if h not in self._cleared] for _, near, _ in self._one_sided)
        return {host for hops in sides if hops for host in min(map(self._behind, hops), key=len)}

    def _behind(self, hop: Hop) -> frozenset[str]:
        return frozenset([hop.name]) if hop.is_port else self._fabric.under(hop.name) & self._hosts

    def _controls(self, slow: list[tuple[Transfer, list[Hop]]]) -> tuple[Transfer, ...]:
        quick = (self._cleared.get(hop) for _, hops in slow for hop in hops)
        return tuple(dict.fromkeys(filter(None, quick)))

    def _sides(self, transfer: Transfer) -> tuple[list[Hop], list[Hop]]:
        """The hops up from its source, and down to its target. An unlisted host is outside all."""
        ours, theirs = self._fabric.above(transfer.source), self._fabric.above(transfer.target)
        up, down = ours - theirs, theirs - ours
        return _hops(transfer.source, up, True), _hops(transfer.target, down, False)


def _hops(host: str, switches: Iterable[str], outward: bool) -> list[Hop]:
    return [Hop(host, True, outward), *(Hop(name, False, outward) for name in sorted(switches))]


def verdict(bundle: Bundle, seen: SlowLink) -> Verdict:
    job, view, group, first = bundle.job, bundle.views[-1], seen.group, seen.hosts[0]
    topology, places = Topology(job), view.places(job)
    ranks = tuple(sorted(rank for host in seen.hosts for rank in topology.ranks_at(places[host])))
    what = f"the port of {first}"
    outcome: Outcome = "ambiguous" if seen.may_be_a_port else "attributed"
    if seen.may_be_a_port:
        what += f", or the uplink of {brief(seen.switches)},"
    elif seen.switches:
        what = f"the uplink of {brief(seen.switches)}, above {brief(seen.hosts)},"
    unit = "step" if job.elastic else f"{seen.step_s:.3g} s of work"
    cost = f"it adds {seen.delay_s:.2g} s to each {unit}"
    usual = "in twin groups" if group.by_twins else "before"
    took = f"from the last arrival, {group.name} took {group.took_s:.3g} s or more in each {unit}"
    quick = f"transfers that avoid it ran at {rate(seen.usual_bytes_per_s)}"
    chain = (
        Link("measure", first, f"{took}, and {group.usual_s:.3g} s {usual}"),
        *(
            Link("probe", each.source, told(each), on_host=each.target)
            for each in seen.slow[:MAX_SHOWN]
        ),
        Link("twin", first, quick),
        Link("symptoms", first, cost),
    )
    summary = f"{what} is {seen.ratio:.1f} times slower than other links; {cost}"
    finding = Finding(
        rule="slow_link",
        outcome=outcome,
        hosts=seen.hosts,
        ranks=ranks,
        summary=summary,
        chain=chain,
        may_resume=True,
        check="No other host under that switch could be timed. Check both." * seen.may_be_a_port,
        waiting_ranks=max(0, len(view.members(job)) * topology.shards - len(ranks)),
        trouble="slow_switch" if seen.switches else "slow_port",
        proof=Proof("laggard", bytes_per_s=seen.usual_bytes_per_s / SLOW_RATIO),
        claim="origin",
    )
    return Verdict(
        outcome, seen.hosts, ranks, summary, (finding,), (), RULES_VERSION,
        claim="origin", switches=seen.switches,
    )  # fmt: skip


def told(transfer: Transfer) -> str:
    return f"{transfer.source} sent to {transfer.target} at {rate(transfer.bytes_per_s)}"


def rate(bytes_per_s: float) -> str:
    return f"{bytes_per_s * 8e-9:.3g} Gbit/s"
