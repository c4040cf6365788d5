"""The noise that hosts print: background lines, storms, floods and alarming but harmless errors.

The load is open loop. How many lines a host has printed is a function of the time alone, so a
slow reader does not lower it, and the hosts' shares of a storm add up to its exact size.
"""

import math
import random
from collections.abc import Callable
from functools import partial

from msgspec import Struct

from firstfault.sim import faults, lines, targets
from firstfault.sim.physical.injector import Change
from firstfault.sim.scenario import STORM_S, Scenario, StormTable

MAX_LINES_AT_ONCE = 20_000  # from one source; the rest stay due


class Printed(Struct, frozen=True):
    lines: list[str]
    kernel: bool  # in the kernel's log; otherwise in a rank's
    epoch: int | None = None  # of a storm: the epoch that caused it
    ends: int | None = None  # if they are a storm's last, its fault's index in the scenario


class _Source(Struct):
    names: tuple[str, ...]  # in firstfault.sim.lines, printed in turn
    total: float
    due_s: Callable[[int], float]  # when its nth line is due, from 0
    epoch: int | None = None
    fault: int | None = None
    printed: int = 0

    def next_s(self) -> float:
        return self.due_s(self.printed) if self.printed < self.total else math.inf


def shares(scenario: Scenario) -> dict[str, int]:
    """Each host's lines in one storm. Hosts that a fault names print none."""
    named = {
        host
        for fault in scenario.faults
        for word in fault.target
        for host in targets.hosts(word.removeprefix("holder:"), scenario.racks)
    }
    hosts = [host for host in scenario.hosts if host not in named] or list(scenario.hosts)
    random.Random(f"{scenario.seed}/loud").shuffle(hosts)
    storm = scenario.storm
    loud, quiet = hosts[: storm.loud_hosts], hosts[storm.loud_hosts :]
    from_loud = storm.events if not quiet else round(storm.events * storm.loud_share) if loud else 0
    return _deal(from_loud, loud) | _deal(storm.events - from_loud, quiet)


def _deal(count: int, hosts: list[str]) -> dict[str, int]:
    each, extra = divmod(count, len(hosts) or 1)
    return {host: each + (turn < extra) for turn, host in enumerate(hosts)}


def _storm_due_s(storm: StormTable, start_s: float, total: int, phase: float, line: int) -> float:
    share = (line + phase) / total
    if share < storm.burst_share:
        return start_s + storm.burst_s * share / storm.burst_share
    tail = (share - storm.burst_share) / (1 - storm.burst_share)
    return start_s + storm.burst_s + (STORM_S - storm.burst_s) * tail


def _steady_due_s(start_s: float, per_s: float, line: int) -> float:
    return start_s + line / per_s


class Noise:
    """One host's noise. `share` is its entry in `shares`, which costs too much to ask for each."""

    def __init__(self, scenario: Scenario, host: str, share: int, now_s: float) -> None:
        self._scenario = scenario
        self._host = host
        self._share = share
        self._phase = random.Random(f"{scenario.seed}/{host}").random()  # so hosts do not align
        self._sources: dict[str, _Source] = {}
        self._begun: set[str] = set()
        if per_s := scenario.storm.background_per_host_s:
            due_s = partial(_steady_due_s, now_s + self._phase / per_s, per_s)
            self._sources[""] = _Source(lines.BACKGROUND, math.inf, due_s)

    def apply(self, change: Change, now_s: float) -> None:
        """Applying a change twice does nothing."""
        key = f"{change.fault}/{'storm' if change.stage == 'storm' else 'own'}"
        if change.stage == "end":
            self._sources.pop(key, None)
        elif key not in self._begun and (source := self._source(change, now_s)):
            self._begun.add(key)
            self._sources[key] = source

    @property
    def wake_at(self) -> float:
        return min((source.next_s() for source in self._sources.values()), default=math.inf)

    @property
    def storming(self) -> bool:
        """Whether part of a storm is still to be printed."""
        return any(s.epoch is not None and s.printed < s.total for s in self._sources.values())

    def due(self, now_s: float, rank: int = 0) -> list[Printed]:
        """The lines to print now. `rank` is the one that rank lines name."""
        printed = []
        for source in self._sources.values():
            batch: list[str] = []
            while source.next_s() <= now_s and len(batch) < MAX_LINES_AT_ONCE:
                serial = source.printed = source.printed + 1
                name = source.names[serial % len(source.names)]
                batch.append(lines.render(name, self._host, now_s, 0, 4000, rank, serial))
            if batch:
                ends = source.fault if source.printed == source.total else None
                printed.append(Printed(batch, source.names[0] in lines.KERNEL, source.epoch, ends))
        return printed

    def _source(self, change: Change, now_s: float) -> _Source | None:
        if change.stage == "storm":
            due_s = partial(_storm_due_s, self._scenario.storm, now_s, self._share, self._phase)
            index = [fault.id for fault in self._scenario.faults].index(change.fault)
            return _Source(lines.STORM, self._share, due_s, change.epoch, index)
        if change.stage == "begin" and self._host in change.targets:
            match fault := self._scenario.fault(change.fault):
                case faults.LogFlood():
                    return _Source(
                        lines.FLOOD, math.inf, partial(_steady_due_s, now_s, fault.per_s)
                    )
                case faults.BenignError():
                    per_s = fault.count / fault.for_s if fault.for_s else math.inf
                    return _Source((fault.code,), fault.count, partial(_steady_due_s, now_s, per_s))
        return None
