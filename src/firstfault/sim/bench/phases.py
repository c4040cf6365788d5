"""Each fault's recovery, phase by phase, beside the least time that the hardware could need.

The limit takes the network and the disks as free, and the simulated devices at their nominal times.
A fault that leaves a record or a silence could be known at once, and a hang after one pass. No wait
that policy adds counts in it. Times are in seconds since the fault.
"""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

from firstfault import records
from firstfault.job.view import View
from firstfault.sim import faults
from firstfault.sim import history as seen
from firstfault.sim.checker.deadline import struck_s
from firstfault.sim.checker.run import Decision, Injected, Run, Step
from firstfault.sim.checker.verdicts import served
from firstfault.sim.physical.physics import Physics
from firstfault.sim.rank.workload import Workload
from firstfault.sim.scenario import STORM_S

PHASES = (
    "symptom", "detection", "sit-out", "view delivered", "regroup", "step committed", "verdict",
    "plan", "storm acknowledged", "restart", "rejoin",
)  # fmt: skip

Times = dict[str, float]  # by host or coordinator


class Phase(NamedTuple):
    finished_s: Times
    limit_s: float


class Recovery(NamedTuple):
    hit: Injected
    step: Step  # the first without its replicas
    into_step_s: float
    lost_limit_s: float
    phases: dict[str, Phase]  # those that were seen


class Timeline:
    def __init__(self, run: Run) -> None:
        self._run, self._costs = run, Workload(run.scenario).costs
        self._passed: dict[str, dict[int, Times]] = defaultdict(lambda: defaultdict(dict))
        self._stepped: dict[int, list[tuple[str, float]]] = defaultdict(list)
        for passed in run.history.of(seen.Passed):
            times = self._passed[passed.what][passed.number]
            for host, after_ms in zip(passed.hosts, passed.after_ms, strict=True):
                at_s = passed.at_s - run.zero_s + after_ms / 1000
                if passed.what == "stepped":
                    self._stepped[passed.number].append((host, at_s))
                else:
                    times.setdefault(host, at_s)
        self._chosen: dict[int, list[seen.Chosen]] = defaultdict(list)
        for chosen in run.history.of(seen.Chosen):
            self._chosen[chosen.slot].append(chosen)
        self._noticed = run.history.of(seen.Noticed)
        self._noticed_s = [each.at_s - run.zero_s for each in self._noticed]
        self.machine_of = {
            name: placed.machine for placed in run.history.of(seen.Placed) for name in placed.names
        }

    @cached_property
    def recoveries(self) -> list[Recovery]:
        """Of the faults that took a replica out, earliest first."""
        hits = sorted(map(self._felt, self._run.faults.values()), key=lambda hit: hit.at_s)
        return [found for hit in hits if (found := self._recovery(hit))]

    def stepped(self, step: Step) -> Times:
        """A full restart repeats numbers, so a time belongs to the nearest step of its number."""
        alike = [each.at_s for each in self._run.steps if each.step == step.step]
        return {
            host: at_s
            for host, at_s in reversed(self._stepped[step.step])
            if min(alike, key=lambda each_s: abs(each_s - at_s)) == step.at_s
        }

    def _felt(self, hit: Injected) -> Injected:
        """A job-wide cause strikes at the next step, and is timed from then."""
        if isinstance(hit.fault, faults.CommonCause):
            return replace(hit, at_s=struck_s(self._run, hit, hit.fault.mode))
        return hit

    def _recovery(self, hit: Injected) -> Recovery | None:
        run, timing, costs = self._run, self._run.scenario.timing, self._costs
        views = [*(made.before for made in run.decisions[1:]), run.view]
        later = [
            pair for pair in zip(run.decisions, views, strict=False) if pair[0].at_s > hit.at_s
        ]
        away = served(run, later[0][0].before, hit.targets) if later else set()
        drop = next((pair for pair in later if _takes_out(pair[0].before, pair[1], away)), None)
        if drop is None:
            return None
        made, view = drop
        without = (at for at, step in enumerate(run.steps) if step.view >= view.number)
        if not (at := next(without, 0)):
            return None
        step, began_s = run.steps[at], run.steps[at - 1].at_s - hit.at_s
        hangs = isinstance(hit.fault, faults.GpuHang | faults.StorageWait)
        known_s = timing.step_s / timing.passes if hangs else 0.0
        due_s, microbatches = began_s + timing.step_s, run.scenario.job.microbatches
        committed_s = max(due_s, known_s + costs.form_s + costs.sum_s)
        if microbatches:  # some replicas take one more, while their pipelines are still full
            committed_s += timing.step_s / (microbatches + run.job.pp - 1)
        found = {
            "symptom": (self._symptoms(hit.at_s, step.at_s), 0.0),
            "detection": (self._proposed(made), known_s),
            "sit-out": (self._learned(made), known_s),
            "view delivered": (self._first_from("told", view), known_s),
            "regroup": (self._first_from("formed", view), known_s + costs.form_s),
            "step committed": (self.stepped(step), committed_s),
            "storm acknowledged": (self._stormed(hit), STORM_S),
        }
        found |= {name: (times, known_s + more_s) for name, times, more_s in self._swap(hit, away)}
        phases = {
            name: Phase({who: at_s - hit.at_s for who, at_s in times.items()}, limit_s)
            for name, (times, limit_s) in found.items()
            if times
        }
        return Recovery(hit, step, -began_s, committed_s - due_s + costs.weights_s, phases)

    def _swap(self, hit: Injected, away: set[int]) -> Iterable[tuple[str, Times, float]]:
        run, timing = self._run, self._run.scenario.timing
        for made in run.decisions:
            ruling = made.record
            if made.at_s > hit.at_s and isinstance(ruling, records.Ruling) and _names(ruling, hit):
                yield "verdict", self._learned(made), 0.0
                break
        for made, plan in run.plans:
            if made.at_s > hit.at_s and away & {*plan.replicas}:
                yield "plan", self._learned(made), 0.0
                started = {
                    each.host: each.at_s - run.zero_s
                    for each in run.history.of(seen.Started)
                    if each.generation == plan.epoch
                }
                yield "restart", started, 0.0
                back = (
                    s for s in run.steps if s.view > made.before.number and away <= {*s.members}
                )
                stepped = next((self.stepped(step) for step in back), {})
                rejoined = {host: stepped[host] for host in started.keys() & stepped.keys()}
                yield "rejoin", rejoined, timing.resync_s + timing.step_s
                break

    def _symptoms(self, from_s: float, to_s: float) -> Times:
        zero_s = self._run.zero_s
        first, last = bisect_left(self._noticed_s, from_s), bisect_right(self._noticed_s, to_s)
        return {each.host: each.at_s - zero_s for each in reversed(self._noticed[first:last])}

    def _stormed(self, hit: Injected) -> Times:
        if hit.at_s + STORM_S > self._run.end_s:
            return {}  # the rest of it was printed in a hurry
        return self._passed["stormed"][self._run.scenario.faults.index(hit.fault)]

    def _first_from(self, what: seen.Milestone, view: View) -> Times:
        """A host may skip a view. One that was not in the job then is left out."""
        holders = self._run.places(view)
        replica, ranks_at = self._run.topology.replica, self._run.topology.ranks_at
        times: Times = {}
        for number in sorted(self._passed[what], reverse=True):
            if number >= view.number:
                times |= self._passed[what][number]
        return {
            host: at_s
            for host, at_s in times.items()
            if host in holders and view.trains(replica(ranks_at(holders[host])[0]))
        }

    def _learned(self, made: Decision) -> Times:
        told = reversed(self._chosen[made.slot])
        return {chosen.coordinator: chosen.at_s - self._run.zero_s for chosen in told}

    def _proposed(self, made: Decision) -> Times:
        """By the proposer's own stamp, moved to the run's clock."""
        run, chosen = self._run, self._chosen[made.slot][0]
        entry = records.decode(chosen.value)
        machine = self.machine_of.get(entry.by)
        dials = (used for used in run.history.of(seen.Used) if used.machine == machine)
        dial = min(dials, key=lambda used: math.fabs(used.at_s - chosen.at_s), default=None)
        if dial is None:
            return {}
        wall_ns = entry.wall_ns - Physics(run.scenario).wall_offset_ns(entry.by)
        return {entry.by: dial.at_s - run.zero_s + (wall_ns - dial.wall_ns) / 1e9}


def _names(ruling: records.Ruling, hit: Injected) -> bool:
    if isinstance(hit.fault, faults.CommonCause):
        return not ruling.verdict.hosts
    return not set(ruling.verdict.hosts).isdisjoint(hit.targets)


def _takes_out(before: View, after: View, replicas: set[int]) -> bool:
    return not all(map(after.trains, replicas)) or bool(replicas and after.lineage > before.lineage)
