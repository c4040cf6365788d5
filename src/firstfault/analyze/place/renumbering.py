"""Which ranks a host had only in an earlier start of the job.

Each start numbers the hosts anew, so with a standby or after a requeue a rank may move. A host's
last life says which ranks it has. A host that was lost has no later life, and shows only in that
another has its rank. If nothing shows which of the two came later, it is neither's.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from firstfault.analyze.place import layout, torchrun_restarts
from firstfault.analyze.place.lines import Line
from firstfault.evidence.logs.stamps import CLOCK_SLACK_S, Stamp, middle

Seat = tuple[str, int]  # a host, and a rank that a line puts on it


def former(
    lines: Sequence[Line], hosts: Iterable[str], listed: Collection[str]
) -> tuple[set[Seat], set[str]]:
    """The seats that are not of the last start, and the hosts that may have had no part in it.

    `listed` are those of the job file, which may be of any start.
    """
    earlier, ran_again = (
        torchrun_restarts.before_the_last(lines),
        torchrun_restarts.failed_alike_again(lines),
    )
    if not (earlier or ran_again):
        return set(), set()
    ranked = ((line, line.who.rank) for line in lines if line.who.host)
    seated = {line: (line.who.host, rank) for line, rank in ranked if rank is not None}
    last = [line for line in lines if line not in earlier]
    ended = {line.who.host for line in last if line.role != "benign"}
    ran_again |= {line.who.host for line in earlier} & {line.who.host for line in last}
    stayed = ran_again | {line.who.host for line in last}
    current, ousted = {seat for seat in seated.values() if seat[0] in stayed}, set[str]()
    if not _fit(seated):
        claims: dict[int, set[str]] = defaultdict(set)
        for host, rank in (seat for line, seat in seated.items() if line not in earlier):
            claims[rank].add(host)
        signs = ran_again, _at_the_last_step(last, ran_again), set(listed), ended
        stamps = {x.who.host: x.stamp for x in sorted(last, key=lambda x: x.note.last) if x.stamp}
        ends = [stamp for host, stamp in stamps.items() if host in ended]
        ended_at = middle(ends) if ends else None
        for by in claims.values():
            ousted |= by - {_there_at(ended_at, by, stamps) or _holder(by, signs, stamps)}
        current = {(host, rank) for rank, by in claims.items() for host in by - ousted}
    seats = set(seated.values()) - current
    stayed = {host for host, _ in current} | ran_again | (ended - {host for host, _ in seats})
    return seats, ousted | (set(hosts) - stayed)


def contested(lines: Sequence[Line], former: Collection[Seat]) -> dict[int, set[str]]:
    """The ranks that are still on several hosts, as when nothing shows where a start ends."""
    claims: dict[int, set[str]] = defaultdict(set)
    for who in {line.who for line in lines}:
        if who.host and who.rank is not None and (who.host, who.rank) not in former:
            claims[who.rank].add(who.host)
    return {rank: hosts for rank, hosts in claims.items() if len(hosts) > 1}


def _at_the_last_step(last: Sequence[Line], ran_again: set[str]) -> set[str]:
    steps = {(x.who.host, x.number("step")) for x in last if x.kind == "progress"}
    reached = {step for host, step in steps if host in ran_again}
    return {host for host, step in steps if step in reached}


def _there_at(end: Stamp | None, claimants: set[str], stamps: Mapping[str, Stamp]) -> str:
    """The one whose last date is that of the job's end, if all the others' are well before it."""
    if end is None or not claimants <= stamps.keys():
        return ""
    left = [host for host in claimants if end.since(stamps[host]) <= CLOCK_SLACK_S]
    return left[0] if len(left) == 1 and stamps[left[0]].since(end) <= CLOCK_SLACK_S else ""


def _holder(claimants: set[str], signs: Iterable[set[str]], stamps: Mapping[str, Stamp]) -> str:
    """The one that these signs single out, the best first. Clocks can only put that in doubt."""
    left = claimants
    for sign in signs:
        left = left & sign or left
    if len(left) > 1:
        return ""
    own = stamps.get(host := min(left))
    others = filter(None, map(stamps.get, claimants - left))
    return "" if own and any(each.since(own) > CLOCK_SLACK_S for each in others) else host


def _fit(seated: dict[Line, Seat]) -> bool:
    ties = layout.Ties()
    for line, (host, rank) in seated.items():
        local_rank = line.who.local_rank
        if ties.hosts.setdefault(rank, host) != host:
            return False
        if local_rank is not None and ties.local_ranks.setdefault(rank, local_rank) != local_rank:
            return False
    return layout.is_in_blocks(ties)
