"""Takes the heartbeats that say nothing new of their hosts, a group at a time and undecoded.

Such a one differs from its host's last only in counters, such as how far the ranks have got, or in
the *kind* that it shares with a crowd of others (see `coordinator.kinds`). It becomes the host's
latest, and shows that the host is there, so nothing is lost.

What follows from counters and kinds, such as the job's step and whether it moves, is the same for
all hosts of one kind. So one of each takes the usual way, and a lone mover in a stall, or a lone
stopped host in a job that moves, is always among those.
"""

from collections.abc import Iterator
from itertools import compress
from math import inf

import numpy as np

from firstfault.coordinator.decider.investigation import Investigation
from firstfault.coordinator.decider.orders import Dispatcher
from firstfault.effects import Broadcast
from firstfault.observe.beats import decode
from firstfault.observe.motion import is_in_the_view
from firstfault.observe.roster import Roster
from firstfault.recovery.sit_out.core import SitOuts
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat
from firstfault.wire.repeats import Alike, Repeats

FEW = 2  # so short a run takes the usual way whole, and so does nearly all of a small job
CROWD_HOSTS = 1024  # in a smaller job, all is made of each change
SAMPLE_EVERY_S = 0.015  # of each kind, which is once for each round of the fronts


class _Kind:
    def __init__(self, beat: Heartbeat) -> None:
        self.beat = beat  # any of them
        # When one last took the usual way, by which of its duties are in the view.
        self.sampled_at_s: dict[tuple[bool, ...], float] = {}


class Repeater:
    def __init__(
        self,
        state: JobState,
        roster: Roster,
        sit_outs: SitOuts,
        investigation: Investigation,
        dispatcher: Dispatcher,
    ) -> None:
        self._state, self._roster, self._dispatcher = state, roster, dispatcher
        self._sit_outs, self._investigation = sit_outs, investigation
        self._kinds: dict[int, _Kind] = {}  # since the latest record
        self._apart: set[str] = set()  # their next must take the usual way

    def hear(self, host: str, is_taken: bool) -> None:
        """Of one that takes the usual way. `is_taken` if all can be made of it that it says."""
        (self._apart.discard if is_taken else self._apart.add)(host)

    def on_record(self) -> None:
        self._kinds.clear()

    def take(self, run: Repeats, now_s: float) -> tuple[list[tuple[str, bytes]], list[Broadcast]]:
        """Returns those that must take the usual way, and orders for others that lack them."""
        if sum(len(each.hosts) for each in run.groups) <= FEW or self._roster.has_just_woken(now_s):
            return run.each(), []
        rest: list[tuple[str, bytes]] = []
        orders: list[Broadcast] = []
        for group in run.groups:
            if (kind := self._kinds.get(group.kind)) is None:
                kind = self._kinds[group.kind] = _Kind(decode(group.beats[-1]))
            is_small = group.spots and len(self._roster.beats) < CROWD_HOSTS
            if is_small or self._dispatcher.answers_each(kind.beat, now_s):
                rest += zip(group.hosts, group.beats, strict=True)
                continue
            usual, taken = self._take(group, kind, now_s)
            rest += ((group.hosts[at], group.beats[at]) for at in sorted(usual))
            orders += self._dispatcher.catch_up_all(taken, kind.beat, now_s)
        self._roster.errors.update((host, errors) for errors, host in run.loudest)
        return rest, orders

    def _take(self, group: Alike, kind: _Kind, now_s: float) -> tuple[set[int], list[str]]:
        """Returns where in the group those are that it leaves, and the hosts that it takes."""
        hosts, beats, spots = group.hosts, group.beats, group.spots
        roster, reach = self._roster, self._sit_outs.reach
        rows = roster.numbering.rows(hosts)
        usual = {*reach.late_among(rows, now_s), *self._samples(hosts, kind, now_s)}
        if self._apart and not self._apart.isdisjoint(hosts):
            usual.update(at for at, host in enumerate(hosts) if host in self._apart)
        if usual:
            is_taken = np.ones(len(hosts), bool)
            is_taken[list(usual)] = False
            rows, chosen = rows[is_taken], is_taken.tolist()
            hosts, beats = list(compress(hosts, chosen)), list(compress(beats, chosen))
            spots = list(compress(spots, chosen))
        if hosts:
            roster.hear_again(hosts, rows, beats, now_s)
            reach.hear_again(rows, now_s)
        if spots:
            roster.hear_alike(hosts, kind.beat)
            self._sit_outs.hear_alike(hosts, spots, kind.beat, now_s)
            self._investigation.hear_alike(hosts, kind.beat)
        return usual, hosts

    def _samples(self, hosts: list[str], kind: _Kind, now_s: float) -> Iterator[int]:
        """Only ranks of the view speak for the job, so it goes on until it finds some."""
        view, standing, met = self._state.view, self._roster.beats.standing, set()
        for at in reversed(range(len(hosts))):
            if (beat := standing.get(hosts[at])) is None:
                yield at
                continue
            parts = tuple([is_in_the_view(duty, view) for duty in beat.duties])
            if parts not in met and now_s - kind.sampled_at_s.get(parts, -inf) >= SAMPLE_EVERY_S:
                kind.sampled_at_s[parts] = now_s
                yield at
            if all(parts) or not any(duty.phase == "training" for duty in beat.duties):
                return
            met.add(parts)
