"""Which groups' operations take longer than their twin groups' do, or than they used to.

A group's time is the least that any member waited (see firstfault.rank.waits). A host that computes
slowly arrives last, and waits no longer than before, so it does not show here. The hosts of a
replica are one group, and those that sum the same shard over replicas are another.

This names nobody. It says when links are worth timing, and what a slow one costs.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from statistics import median, median_low
from typing import NamedTuple

from firstfault.attribution.slow import NAMED_RATIO
from firstfault.attribution.slow_links import MIN_STEP_SHARE, STEPS
from firstfault.evidence.links import Group

PAST_STEPS = 20
MIN_DELAY_S = 0.01  # a busy machine's scheduler adds as much


class Wait(NamedTuple):
    host: str
    kind: str  # words for the operations of twin groups, with {} for the group's number
    number: int
    waited_s: float


@dataclass
class _Times:
    hosts: list[str] = field(default_factory=list)
    latest_s: deque[float] = field(default_factory=lambda: deque(maxlen=STEPS))
    past_s: deque[float] = field(default_factory=lambda: deque(maxlen=PAST_STEPS))
    slow: Group | None = None
    checked_s: float = 0.0  # what it took when its links were last timed

    @property
    def is_news(self) -> bool:
        return self.slow is not None and self.slow.took_s >= NAMED_RATIO * self.checked_s


class Operations:
    def __init__(self) -> None:
        self._groups: dict[tuple[str, int], _Times] = {}

    @property
    def has_news(self) -> bool:
        return any(each.is_news for each in self._groups.values())

    def slow(self) -> Iterator[tuple[Group, list[str]]]:
        """Each with its hosts."""
        return ((each.slow, each.hosts) for each in self._groups.values() if each.slow)

    def longest_s(self, kind: str) -> float:
        ours = (each for key, each in self._groups.items() if key[0] == kind and each.latest_s)
        return max((min(each.latest_s) for each in ours), default=0.0)

    def take_round(self, waits: Iterable[Wait], step_s: float, *, is_explained: bool) -> None:
        """A slow group's times become its usual ones, unless a slow link explains them, or may."""
        members: dict[tuple[str, int], list[Wait]] = {}
        for wait in waits:
            members.setdefault((wait.kind, wait.number), []).append(wait)
        members = {key: each for key, each in members.items() if len(each) > 1}
        for key in self._groups.keys() - members.keys():
            self._groups[key] = _Times(past_s=self._groups[key].past_s)
        alike: dict[str, list[float]] = {}
        for key, each in members.items():
            times = self._groups.setdefault(key, _Times())
            times.hosts = [wait.host for wait in each]
            if len(times.latest_s) == STEPS and not (
                times.is_news or (times.slow and is_explained)
            ):
                times.past_s.append(times.latest_s[0])
            times.latest_s.append(min(wait.waited_s for wait in each))
            alike.setdefault(key[0], []).append(median(times.latest_s))
        twins_s = {kind: median_low(each) for kind, each in alike.items()}
        for kind, number in members:
            times = self._groups[kind, number]
            times.slow = _slow(kind.format(number), times, twins_s[kind], step_s)
            times.checked_s = times.checked_s if times.slow else 0.0

    def unchecked(self, enough: int) -> set[str]:
        """The hosts of whole groups that are news, in an order that all coordinators share."""
        hosts: set[str] = set()
        news = (key for key, each in self._groups.items() if each.is_news)
        for key in sorted(news):
            hosts.update(self._groups[key].hosts if len(hosts) < enough else ())
        return hosts

    def note_checked(self, hosts: set[str]) -> None:
        for each in self._groups.values():
            if each.slow and hosts.issuperset(each.hosts):
                each.checked_s = each.slow.took_s

    def start_afresh(self) -> None:
        """Other hosts have places now, or a link has mended. Only what is usual still holds."""
        self._groups = {key: _Times(past_s=each.past_s) for key, each in self._groups.items()}


def _slow(name: str, times: _Times, twins_s: float, step_s: float) -> Group | None:
    took_s = min(times.latest_s) if len(times.latest_s) == STEPS else 0.0
    past = [Group(name, took_s, median_low(times.past_s), False)] if times.past_s else []
    least_s = max(MIN_DELAY_S, MIN_STEP_SHARE * step_s)
    for group in (*past, Group(name, took_s, twins_s, True)):
        if took_s >= NAMED_RATIO * group.usual_s and group.delay_s >= least_s:
            return group
    return None
