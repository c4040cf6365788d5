"""Which ranks a host had only in an earlier start of the job.

Each start numbers the hosts anew, so with a standby or after a requeue a rank may move. A host's
last life says which ranks it has. A host that was lost has no later life, and shows only in that
another has its rank. No clock is compared.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

from firstfault.analyze import layout, lives

if TYPE_CHECKING:
    from firstfault.analyze.identities import Line

Seat = tuple[str, int]  # a host, and a rank that a line puts on it


def former(lines: Sequence[Line], hosts: Iterable[str]) -> tuple[set[Seat], set[str]]:
    """The seats that are not of the last start, and the hosts that may have had no part in it.

    Of two hosts that claim a rank, it is the one's that saw the job fail. If both did, neither's.
    """
    if not (earlier := lives.before_the_last(lines)):
        return set(), set()
    ranked = ((line, line.who.rank) for line in lines if line.who.host)
    seated = {line: (line.who.host, rank) for line, rank in ranked if rank is not None}
    ended = {x.who.host for x in lines if x.role != "benign" and x not in earlier}
    current = set(seated.values())
    if not _fit(seated):
        claims: dict[int, set[str]] = defaultdict(set)
        for host, rank in (seat for line, seat in seated.items() if line not in earlier):
            claims[rank].add(host)
        holders = ((by & ended or by, rank) for rank, by in claims.items())
        current = {(min(by), rank) for by, rank in holders if len(by) == 1}
    seats = set(seated.values()) - current
    stayed = {host for host, _ in current}.union(line.who.host for line in earlier)
    stayed |= ended - {host for host, _ in seats}
    return seats, set(hosts) - stayed


def _fit(seated: dict[Line, Seat]) -> bool:
    ties = layout.Ties()
    for line, (host, rank) in seated.items():
        local_rank = line.who.local_rank
        if ties.hosts.setdefault(rank, host) != host:
            return False
        if local_rank is not None and ties.local_ranks.setdefault(rank, local_rank) != local_rank:
            return False
    return layout.is_in_blocks(ties)
