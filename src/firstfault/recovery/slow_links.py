"""When to time the links, and what to record about a slow one.

| What is seen | Follows |
|---|---|
| A group's operations have become slow | A survey of its hosts, and of a few others |
| It finds a slow link in that group | A verdict, and a swap once that costs less than keeping it |
| It finds none | A note in `status` |
| A link has such a verdict, or hosts wait for it | A small survey of it, again and again |
| That finds it quick | Its verdict closes as resumed, or a switch's hosts return to the pool |

A host that is swapped for its own port is a suspect, and its diagnosis times that port again.
"""

import dataclasses
from collections.abc import Iterator
from functools import partial
from itertools import chain, islice
from math import inf

from firstfault import records
from firstfault.attribution.slow import NOTED_RATIO
from firstfault.attribution.slow_links import Located, Timings, told
from firstfault.attribution.verdict import Verdict
from firstfault.effects import Now, Send
from firstfault.evidence.links import Group, SlowLink, window_s
from firstfault.incident import Incident
from firstfault.job.diagnosis import SPEED_KEPT_S
from firstfault.job.switches import fabric_of
from firstfault.observe.operations import Operations, Wait
from firstfault.observe.roster import Roster
from firstfault.observe.survey import Survey, neighbours
from firstfault.records import Plan, Record
from firstfault.recovery.laggards import BEATS_TO_HEAR_ALL, LOST_ITS_PLACE, MAX_NAMED, ROUND_EVERY_S
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies, behind_slow_switches
from firstfault.recovery.swaps import ruling, swap

MIN_HOSTS = 3  # of two, either could be the slow one
MIN_LAPS, MAX_LAPS = 2, 4
ENOUGH_HOSTS = 128  # further slow groups wait for the next survey
MAX_GAP_S = 4.0  # between laps, so that they meet different parts of a step
CONTROLS = 8  # hosts from elsewhere, and half as many from behind each link that is watched
MAX_TRIES = 3  # surveys of one slowdown that leave something open

_SUM = "the sum of shard {} over replicas"


class SlowLinks:
    def __init__(self, state: JobState, roster: Roster, supplies: Supplies) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies
        self._operations = Operations()
        self._step, self._round_at_s, self._rounded_at_s = 0, inf, -inf
        self._survey: Survey | None = None
        self._suspects: set[str] = set()  # the hosts of the slow groups that it is of
        self._tries, self._rest_until_s = 0, -inf
        # What the latest survey showed, and how many records there were when it began.
        self._timings, self._links = Timings((), fabric_of(())), list[Located]()
        self._slot = self._began_at_slot = 0

    @property
    def note(self) -> str:
        """Of a slowdown that no link explains."""
        groups = [group for group, _ in self._operations.slow() if not group.by_twins]
        groups = [each for each in groups if each.delay_s >= (NOTED_RATIO - 1) * self._step_s]
        is_checked = self._timings.usual_bytes_per_s and not self._operations.has_news
        if self._links or not (groups and is_checked):
            return ""
        worst, slow = max(groups, key=lambda each: each.delay_s), self._timings.slow
        took = f"{worst.name} takes {worst.took_s:.3g} s, and took {worst.usual_s:.3g} s before"
        if slow:
            return f"{took}. No one link explains that {told(slow[0])}"
        return f"{took}. Timed transfers find no link slower than the rest, so look for congestion"

    def on_record(self, record: Record) -> None:
        if isinstance(record, records.Begin):
            self._operations, self._survey, self._links = Operations(), None, []
        elif records.plan_of(record) or isinstance(record, records.Dismiss):
            closed = (self._state.incidents[c.incident - 1] for c in records.closings_of(record))
            if hosts := {h for each in closed if _is_ours(each) for h in each.verdict.hosts}:
                self._operations.start_afresh()
                self._links = [each for each in self._links if each.behind.isdisjoint(hosts)]

    def look(self, now_s: float) -> list[Send]:
        state = self._state
        if not state.running:
            return []
        self._time_operations(now_s)
        if self._survey is None and now_s >= self._rest_until_s:
            self._begin_survey(now_s)
        sends = self._survey.look(now_s) if self._survey else []
        if self._survey and self._survey.is_between_laps:
            self._end_lap(self._survey, now_s)
        return sends

    def next_record(self, now: Now) -> Record | None:
        state = self._state
        if not state.running or state.view.stopping:
            return None
        kept = self._kept()
        named = {host for each in (*kept, *state.held()) for host in each.verdict.hosts}
        news = (link for link in self._links if (link.behind & state.places.keys()) - named)
        due = chain(
            (self._follow_up(each, now) for each in kept),
            (self._name(link, now) for link in news if len(self._links) <= MAX_NAMED),
            (self._return(each, hosts, now) for each, hosts in behind_slow_switches(state)),
        )
        return next(filter(None, due), None)

    @property
    def _step_s(self) -> float:
        timing = self._roster.timing
        return self._roster.motion.step_s(timing) if self._state.job.elastic else window_s(timing)

    def _time_operations(self, now_s: float) -> None:
        """Takes a round once every host has had time to tell of a new step."""
        roster, timing = self._roster, self._roster.timing
        if not self._state.job.elastic:
            self._round_at_s = self._rounded_at_s + window_s(timing)
        elif self._round_at_s == inf and roster.step != self._step:
            heard_s = now_s + BEATS_TO_HEAR_ALL * timing.heartbeat_s
            self._round_at_s = max(heard_s, self._rounded_at_s + ROUND_EVERY_S * timing.slack)
        if now_s >= self._round_at_s:
            self._step, self._round_at_s, self._rounded_at_s = roster.step, inf, now_s
            self._operations.take_round(
                self._waits(now_s), self._step_s, is_explained=bool(self._kept())
            )

    def _waits(self, now_s: float) -> Iterator[Wait]:
        state, roster, out = self._state, self._roster, self._state.replicas.unproven
        for host in (host for host in state.places if roster.is_heard(host, now_s)):
            for duty in roster.beats[host].duties:
                if duty.replica in out or not (waited := duty.waited):
                    continue
                shard = state.topology.shard(
                    duty.first_rank or state.topology.ranks_at(state.places[host])[0]
                )
                yield Wait(host, "the traffic within replica {}", duty.replica, waited.inside_s)
                if state.job.elastic:
                    yield Wait(host, _SUM, shard, waited.across_s)
                else:  # nothing says which of its operations are sums over replicas
                    yield Wait(host, "the traffic of shard {}", shard, waited.inside_s)

    def _begin_survey(self, now_s: float) -> None:
        """A fault's storm slows operations too, and its plan must not wait behind a survey."""
        state, self._suspects = self._state, self._operations.unchecked(ENOUGH_HOSTS)
        watched = [each.verdict.hosts for each in self._kept()]
        watched += [tuple(hosts) for _, hosts in behind_slow_switches(state)]
        if not (self._suspects or watched) or any(each.early for each in state.held()):
            return
        holders = sorted(state.places, key=state.places.__getitem__)
        chosen = self._suspects.union(holders[:: max(1, len(holders) // CONTROLS)])
        chosen.update(neighbours(self._suspects, holders, fabric_of(state.job.switches)))
        hosts = [host for host in holders if host in chosen]
        hosts += (host for each in watched for host in each[:: max(1, 2 * len(each) // CONTROLS)])
        hosts += islice(state.pool(), CONTROLS)
        hosts = [h for h in dict.fromkeys(hosts) if h not in state.hosts.diagnoses.taking_part]
        if len(hosts) < MIN_HOSTS:
            self._operations.note_checked(self._suspects)
            return
        self._survey = Survey(hosts, fabric_of(state.job.switches), self._roster)
        self._survey.begin_lap(now_s)
        self._began_at_slot = state.slot

    def _end_lap(self, survey: Survey, now_s: float) -> None:
        timings = Timings(survey.transfers, fabric_of(self._state.job.switches))
        links = timings.located() if survey.laps >= MIN_LAPS else []
        is_open = bool(timings.unexplained(links))
        if is_open and survey.laps < MAX_LAPS:
            survey.begin_lap(now_s + min(self._step_s / 3, MAX_GAP_S))
            return
        self._timings, self._links, self._slot = timings, links, self._began_at_slot
        self._survey, self._rest_until_s = None, now_s + SPEED_KEPT_S
        timed = {each.source for each in survey.transfers}
        is_open |= not timed >= self._suspects
        under, places = fabric_of(self._state.job.switches).under, self._state.places.keys()
        doubted = (name for link in links if link.may_be_a_port for name in link.switches)
        is_open |= any(places & under(name) - timed for name in doubted)
        if self._suspects:
            self._tries = (self._tries + 1) % MAX_TRIES if is_open else 0
            if not self._tries:
                self._operations.note_checked(timed | self._suspects)

    def _kept(self) -> list[Incident]:
        """The verdicts whose hosts train on."""
        return [each for each in self._state.laggards() if _is_ours(each) and not each.closing]

    def _follow_up(self, incident: Incident, now: Now) -> Record | None:
        state, verdict = self._state, incident.verdict
        if state.places.keys().isdisjoint(verdict.hosts):
            return records.Close((records.Closing(incident.number, "replaced", LOST_ITS_PLACE),))
        if self._has_mended(incident):
            return records.Dismiss((incident.number,))
        link = next((each for each in self._links if each.behind >= {*verdict.hosts}), None)
        plan = self._plan(incident.number, verdict, link, now) if link else None
        return records.Replan(plan) if plan and not state.job.policy.observe_only else None

    def _return(self, incident: Incident, hosts: list[str], now: Now) -> Record | None:
        ready = tuple(host for host in hosts if self._roster.is_ready_spare(host, "", now.mono_s))
        return records.Return(ready) if ready and self._has_mended(incident) else None

    def _has_mended(self, incident: Incident) -> bool:
        verdict, is_quick = incident.verdict, self._timings.is_quick
        ports = verdict.hosts if verdict.outcome == "ambiguous" or not verdict.switches else ()
        return (
            self._slot > incident.slot
            and all(is_quick(host, is_port=True) for host in ports)
            and all(is_quick(switch, is_port=False) for switch in verdict.switches)
        )

    def _name(self, link: Located, now: Now) -> Record | None:
        state = self._state
        if now.mono_s >= self._rest_until_s or (group := self._slowed_by(link)) is None:
            return None
        if link.behind.isdisjoint(self._suspects) or (link.may_be_a_port and self._tries):
            return None  # the next survey may time another host there
        hosts = tuple(sorted(link.behind & state.places.keys(), key=state.places.__getitem__))
        usual = self._timings.usual_bytes_per_s
        seen = SlowLink(
            hosts,
            link.switches,
            link.slow,
            link.controls,
            usual,
            group,
            self._step_s,
            link.may_be_a_port,
        )
        return ruling(state, seen, partial(self._plan, link=link, now=now))

    def _slowed_by(self, link: Located) -> Group | None:
        slow = self._operations.slow()
        crossing = (group for group, hosts in slow if 0 < len(link.behind & {*hosts}) < len(hosts))
        return max(crossing, key=lambda each: each.delay_s, default=None)

    def _plan(self, number: int, verdict: Verdict, link: Located, now: Now) -> Plan | None:
        state, supply, step_s = self._state, self._supplies.at(now), self._step_s
        slow = frozenset[str]().union(*(each.behind for each in self._links))
        supply = dataclasses.replace(supply, spares=[h for h in supply.spares if h not in slow])
        # A coordinator that has started since the verdict does not know what the sums used to take.
        kept_share = max(each.bytes_per_s for each in link.slow) / self._timings.usual_bytes_per_s
        group = self._slowed_by(link)
        took_s = group.took_s if group else self._operations.longest_s(_SUM)
        delay_s = min(group.delay_s if group else inf, took_s * (1 - kept_share))
        going = slow & state.places.keys()
        return swap(
            state, supply, number, verdict, going=going, lost_share=delay_s / step_s, step_s=step_s
        )


def _is_ours(incident: Incident) -> bool:
    return incident.verdict.findings[0].trouble in ("slow_port", "slow_switch")
