"""Whom to ask for positions, in a job so large that hosts report a stall only when asked.

A heartbeat says that its host has a stall to tell of, and whether waiting may end there. That says
whom to ask, and is never evidence. Once a host has told of a stall it reports each change until the
stall is over, so no report that the rules see is stale.

| Hosts | Asked |
|---|---|
| In a replica that is out of the view | All |
| Where waiting may end | All, unless they are a crowd, which has one cause |
| That only wait | The first few, since a stall spreads outward from its root |
| The rest | Only if the answers so far lead nowhere, and then some at a time |

Answers that are on their way count against these limits. A coordinator that is behind does not
ask the rest: the stall may be over, and their answers would keep it behind. Nor does one ask
them soon after a regroup, which ends the waits that it was for.
"""

from collections import deque
from collections.abc import Iterable
from itertools import chain, islice, repeat
from math import inf

from firstfault.attribution.case import MAX_AMBIGUOUS_HOSTS, Case
from firstfault.attribution.facts import TRAINING
from firstfault.coordinator.decider.open_evidence import OpenEvidence
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Untold

SAMPLE_HOSTS = 128  # more than the rules need in order to see a crowd
MAX_ASKED_HOSTS = 2048  # at a time


class Pull:
    def __init__(self, state: JobState, open_evidence: OpenEvidence) -> None:
        self._state, self._open_evidence = state, open_evidence
        self._ends: dict[str, None] = {}  # each in the order in which they were heard
        self._waits: dict[str, None] = {}
        self._untold_since_s, self._regroup = inf, -1
        self.changes = 0  # to `untold`

    @property
    def untold(self) -> list[str]:
        return [*self._ends, *self._waits]

    @property
    def untold_ends(self) -> int:
        return len(self._ends)

    def hear(self, host: str, untold: Untold) -> None:
        """Call it when a host's heartbeat says something else than its last did."""
        self.changes += 1
        self._ends.pop(host, None)
        self._waits.pop(host, None)
        if untold:
            (self._ends if untold == "ends" else self._waits)[host] = None

    def hear_alike(self, hosts: list[str], untold: Untold) -> None:
        self.changes += 1
        for told, flagged in (("ends", self._ends), ("waits", self._waits)):
            if told == untold:
                flagged.update(dict.fromkeys(hosts))
            elif flagged:
                deque(map(flagged.pop, hosts, repeat(None)), 0)

    def hosts(self, case: Case | None, is_behind: bool, now_s: float) -> list[str]:
        ends, waits = self._ends, self._waits
        if not (self._first(chain(ends, waits), 1, now_s) and self._state.running):
            self._untold_since_s = inf
            return []
        if self._regroup != self._state.view.regroup:
            self._regroup, self._untold_since_s = self._state.view.regroup, inf
        self._untold_since_s = min(self._untold_since_s, now_s)
        out = self._out_of_the_view()
        asked = [host for host in out if host in ends or host in waits]
        on_their_way = len(self._open_evidence.lagging_since_s)
        if not is_behind and now_s - self._untold_since_s >= self._patience_s(case):
            room = max(SAMPLE_HOSTS, MAX_ASKED_HOSTS - on_their_way)
            return self._first(chain(asked, ends, waits), room, now_s)
        room = SAMPLE_HOSTS - len(self._open_evidence.stalled.keys() - out) - on_their_way
        is_crowd = len(ends) > SAMPLE_HOSTS
        return [
            *self._first(asked, MAX_ASKED_HOSTS, now_s),
            *self._first(ends, SAMPLE_HOSTS + room if is_crowd else SAMPLE_HOSTS, now_s),
            *self._first(waits, room, now_s),
        ]

    def _first(self, hosts: Iterable[str], count: int, now_s: float) -> list[str]:
        """Of those that can answer."""
        places, open_evidence = self._state.places, self._open_evidence
        in_touch = (
            host for host in hosts if host in places and open_evidence.is_current(host, now_s)
        )
        return list(islice(in_touch, max(0, count)))

    def _out_of_the_view(self) -> list[str]:
        state, view = self._state, self._state.view
        places = (place for replica in view.healing for place in state.topology.places_of(replica))
        return [view.holder(state.job, place) for place in places]

    def _patience_s(self, case: Case | None) -> float:
        """How long to go by the few that have answered, before asking the rest."""
        timing = self._state.job.timing
        # Their answers cost a large job's coordinators seconds, in which a late step has ended or a
        # dead host been found. No verdict that needs them comes before the stall limit.
        crowds = len(self._state.places) / MAX_ASKED_HOSTS
        least_s = max(timing.settle_s, min(crowds * timing.settle_s, timing.stall_limit_s / 3))
        if case is None:
            return least_s

        def holds_up_the_view(hosts: tuple[str, ...]) -> bool:
            return len(hosts) <= MAX_AMBIGUOUS_HOSTS and TRAINING in case.facts.circles(hosts)

        if any(each.trouble == "stalled" or holds_up_the_view(each.hosts) for each in case.drafts):
            return inf
        has_lead = any(holds_up_the_view(lead.hosts) for lead in case.leads)
        if has_lead or any(map(case.controls.is_crowded, case.graph.idle)):
            return timing.stall_limit_s + timing.settle_s  # by when it should have been proved
        return least_s
