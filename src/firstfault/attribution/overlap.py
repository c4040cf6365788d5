"""Whether a rank was still in an operation well after its peers had finished it.

Coordinators that are behind read some hosts seconds later than others. A waiter's old report
beside its peer's new one then shows a rank that is stuck though its peer has finished, which never
was so. A test here can only put a proof off, until the waiter has reported again.
"""

from collections.abc import Iterable, Sequence

from firstfault.attribution.facts import Facts
from firstfault.attribution.graph import Node
from firstfault.attribution.verdict import FIRST_PROVISIONAL_RULES
from firstfault.evidence.positions import Position

SKEW_S = 0.1


def stayed_as_peers_finished(facts: Facts, node: Node) -> bool:
    waiters, ranks = node.waiters, node.finished
    seen = [at for rank in ranks if (at := facts.positions[rank])]
    peers = [*seen, *(facts.last_seen[rank] for rank in ranks if rank in facts.last_seen)]
    longest = max(waiters, key=lambda each: each.still_s)
    has_stayed = _outlasts(facts, longest, peers) and not just_finished(facts, node)
    return has_stayed and are_later(facts, waiters, seen)


def just_finished(facts: Facts, node: Node) -> list[int]:
    """Those that then came to rest, but so lately that the others may be about to finish too.

    Even one report can fall between the ranks of a host, since the first to finish causes it.
    """
    peers = filter(None, map(facts.positions.__getitem__, node.finished if _applies(facts) else ()))
    return [at.rank for at in peers if at.state == "ready" and at.still_s < facts.timing.settle_s]


def _outlasts(facts: Facts, waiter: Position, peers: Iterable[Position]) -> bool:
    """Whether it has waited well beyond the pauses that its peers made meanwhile.

    Those began about when its wait did, so this compares no clocks.
    """
    paused_s = max(
        (
            sum(x.lasted_s for x in peer.pauses if (x.ago_s or 0.0) < waiter.still_s)
            for peer in peers
        ),
        default=0.0,
    )
    own_s = waiter.still_s - paused_s
    is_longer = not paused_s or own_s >= facts.timing.settled_after_s(waiter.usual_s)
    return is_longer or not _applies(facts)


def are_later(facts: Facts, waiters: Sequence[Position], peers: Iterable[Position]) -> bool:
    """Whether the waiters reported after the last move of all these, by their hybrid clocks.

    A declared section or a start-up is no pause, so only this covers those. A waiter's clock is
    never behind that of a peer which answers its probes.
    """
    if not _applies(facts):
        return True

    def at_s(position: Position) -> float:
        return facts.reports[facts.host(position.rank)].hlc / 1e9

    to_arrive_s = facts.timing.settle_s / 2
    moved_s = max(at_s(each) - max(0.0, each.still_s - to_arrive_s) for each in (*waiters, *peers))
    return min(map(at_s, waiters)) + SKEW_S >= moved_s


def _applies(facts: Facts) -> bool:
    return facts.bundle.rules_version >= FIRST_PROVISIONAL_RULES and not facts.bundle.final
