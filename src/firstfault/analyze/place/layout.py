"""Which host ran which rank.

The files tie some ranks to hosts. Launchers fill the hosts in order, with equal numbers of ranks,
so a few ties place the rest. A job file is used only if it agrees with every tie.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import groupby
from math import gcd

from firstfault.analyze.read.jobfile import JobFile
from firstfault.job.spec import Job

MAX_RANKS_PER_HOST = 128  # tried when there is no job file
# If this many hosts' first ranks are known, their spacing is taken to be no accident.
FIRST_RANKS_FOR_A_SIZE = 3
# Stands in for a name that no file gives. No host's name has a space.
UNNAMED = "the host of "
_DIGITS = re.compile(r"\d+")


@dataclass
class Ties:
    """What the files themselves show of the placement."""

    hosts: dict[int, str] = field(default_factory=dict)  # by rank
    local_ranks: dict[int, int] = field(default_factory=dict)  # by rank
    order: dict[str, int] = field(default_factory=dict)  # of the hosts, by their launchers' tasks
    ran: set[str] = field(default_factory=set)  # hosts that ran some of the job
    ranks: int = 0  # the job has at least this many
    size_is_stated: bool = False


@dataclass(frozen=True)
class Layout:
    hosts: Sequence[str]  # by rank
    axes: dict[str, tuple[int, int]] = field(default_factory=dict)  # name -> stride and size
    size_is_stated: bool = False

    @property
    def ranks(self) -> int:
        return len(self.hosts)

    def host(self, rank: int) -> str:
        return self.hosts[rank]

    def ranks_on(self, host: str) -> Sequence[int]:
        return self.by_host.get(host, ())

    @cached_property
    def by_host(self) -> dict[str, list[int]]:
        ranks = defaultdict(list)
        for rank, host in enumerate(self.hosts):
            ranks[host].append(rank)
        return dict(ranks)

    @cached_property
    def is_uneven(self) -> bool:
        """Whether a host has more ranks than another. The last may have some that no file shows."""
        named = {host: len(here) for host, here in self.by_host.items() if UNNAMED not in host}
        whole = [size for host, size in named.items() if host != self.hosts[-1]]
        return bool(whole) and max(named.values()) > min(whole)

    def leaves_out(self, host: str) -> bool:
        """Whether every rank is on another host. A name of another form may be an alias of one."""
        return host not in self.by_host and _DIGITS.sub("0", host) in self._forms_if_complete

    def may_leave_out(self, host: str) -> bool:
        """Whether it does, unless this is another name for one of its hosts."""
        return self.is_complete and host not in self.by_host and not host.startswith(UNNAMED)

    @cached_property
    def is_complete(self) -> bool:
        """Whether every rank's host is known by name."""
        is_named = bool(self.hosts) and not any(x.startswith(UNNAMED) for x in self.by_host)
        return self.size_is_stated and is_named

    @cached_property
    def _forms_if_complete(self) -> set[str]:
        return {_DIGITS.sub("0", host) for host in self.by_host} if self.is_complete else set()

    def group(self, rank: int, axis: str) -> range:
        stride, size = self.axes[axis]
        first = rank - rank // stride % size * stride
        return range(first, first + stride * size, stride)

    def job(self, others: Iterable[str]) -> Job:
        """The job as the rules take it, in equal blocks of ranks.

        If a host's ranks are not one such block, its further blocks get names of their own. Hosts
        whose ranks are unknown get blocks beyond the job's last rank.
        """
        runs = [len(list(run)) for _, run in groupby(self.hosts)]
        size = runs[0] if runs and max(runs) == min(runs[:-1] or runs) else gcd(*runs) or 1
        blocks = [
            host if self.by_host[host][0] == at * size else f"{host} (block {at})"
            for at, host in enumerate(self.hosts[::size])
        ]
        beyond = sorted(set(others) - set(blocks)) or ([] if blocks else [f"{UNNAMED}rank 0"])
        # The rules ask a job's shape only for a rank's twins, which `dp` and its stride fix.
        ranks = size * (len(blocks) + len(beyond)) if beyond else self.ranks
        stride, dp = self.axes.get("dp", (ranks, 1)) if self.axes and not beyond else (1, ranks)
        return Job(
            tp=stride,
            dp=dp,
            pp=ranks // stride // dp,
            elastic=False,
            layout="stage_major",
            ranks_per_host=size,
            hosts=(*blocks, *beyond),
        )


def place(ties: Ties, named: Sequence[str], described: JobFile | None) -> tuple[Layout, str]:
    """The layout, and how the files contradict the job file, if they do."""
    if described is None:
        return Layout(_inferred(ties, named), {}, ties.size_is_stated), ""
    size = described.ranks_per_host
    listed = [described.hosts[rank // size] for rank in range(described.ranks)]
    if not (contradiction := _contradiction(ties, listed, size)):
        return Layout(listed, described.axes, size_is_stated=True), ""
    hosts = _inferred(ties, named)
    axes = described.axes if len(hosts) == len(listed) else {}
    return Layout(hosts, axes, ties.size_is_stated), contradiction


def is_in_blocks(ties: Ties) -> bool:
    return _block_size(ties, {}) is not None


def _contradiction(ties: Ties, listed: Sequence[str], size: int) -> str:
    if ties.ranks > len(listed):
        return f"it has {len(listed):,} ranks, but the files show at least {ties.ranks:,}"
    for rank, host in sorted(ties.hosts.items()):
        if host != listed[rank] and not host.startswith(UNNAMED):
            return f"it puts rank {rank} on {listed[rank]}, but the files put it on {host}"
    for rank, local_rank in sorted(ties.local_ranks.items()):
        if rank % size != local_rank:
            return f"it has {size} ranks a host, but rank {rank} has local rank {local_rank}"
    places = {host: at for at, host in enumerate(listed[::size])}
    for host, at in sorted(ties.order.items()) if not ties.hosts else ():
        if places.get(host) != at and not host.startswith(UNNAMED):
            return f"it does not have {host} in place {at}, where its launcher ran"
    return ""


def _inferred(ties: Ties, named: Sequence[str]) -> list[str]:
    # Launchers' tasks are in the order of their ranks as a rule, but a rendezvous need not keep it.
    for order in (ties.order, {}):
        if size := _block_size(ties, order):
            break
    else:
        return [ties.hosts.get(rank) or f"{UNNAMED}rank {rank}" for rank in range(ties.ranks)]
    holders = {at: host for host, at in order.items()} if ties.ranks else {}
    holders |= {rank // size: host for rank, host in ties.hosts.items()}
    ranks = max(ties.ranks, size * max(holders, default=-1) + size * bool(order))
    vacant = [at for at in range(-(-ranks // size)) if at not in holders]
    placed = set(holders.values())
    others = sorted(ties.ran - placed or set(named) - placed)
    if holders and not vacant and not ties.size_is_stated and len(ties.ran - placed) == 1:
        vacant, ranks = [len(holders)], size * (len(holders) + 1)  # the last host said nothing
    if holders and len(vacant) == len(others) == 1:
        holders[vacant.pop()] = others.pop()
    holders |= {at: f"{UNNAMED}rank {at * size}" for at in vacant}
    return [holders[rank // size] for rank in range(ranks)]


def _block_size(ties: Ties, order: dict[str, int]) -> int | None:
    """The fewest ranks a host that fit the ties, since that claims the least about other ranks."""
    hosts = len(set(ties.hosts.values()))

    def fits(size: int) -> bool:
        if any(rank % size != local_rank for rank, local_rank in ties.local_ranks.items()):
            return False
        pairs = {(rank // size, host) for rank, host in ties.hosts.items()}
        in_order = all(order.get(host, at) == at for at, host in pairs)
        return in_order and len(pairs) == len(dict(pairs)) == hosts

    firsts = {rank - local_rank for rank, local_rank in ties.local_ranks.items()}
    likely = [gcd(*firsts)] if len(firsts) >= FIRST_RANKS_FOR_A_SIZE else []
    if order and ties.ranks:
        likely.append(-(-ties.ranks // (max(order.values()) + 1)))
        likely = [size for size in likely if ties.ranks <= size * (max(order.values()) + 1)]
    possible = range(1, MAX_RANKS_PER_HOST + 1)
    return next(filter(fits, (*filter(possible.__contains__, likely), *possible)), None)
