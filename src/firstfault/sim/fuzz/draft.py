"""A scenario being drawn: a job, and the faults added to it so far."""

import random

from pydantic import TypeAdapter

from firstfault.config.loading import validate
from firstfault.job.topology import Topology
from firstfault.sim.checker.verdicts import HEALTHY_SLOWDOWN, longest_pass_s
from firstfault.sim.faults import Fault
from firstfault.sim.fuzz import pace
from firstfault.sim.fuzz.pace import Tables
from firstfault.sim.scenario import LONGEST_DEFAULT_PASS_S, Scenario

SMALL_HOSTS = range(4, 21)
MAX_SMALL_RANKS = 48
UNCHANGED_SHARE = 0.25  # of scripts, which cannot regroup

# Seconds of one core, as measured in virtual time: for one rank's pass, and for one simulated
# second of a host or a coordinator. They only steer the draw, so a seed repeats on any machine.
PASS_COST_S, MACHINE_COST_S = 1.5e-4, 4e-4
USUAL_COST_S, MAX_COST_S = 1.0, 6.0
JOBS_TRIED = 8

BRIEF_JOB = {"tp": 8, "pp": 16, "dp": 192, "ranks_per_host": 8, "coordinators": 5, "spares": 32}


def small_job(rng: random.Random) -> Tables:
    """Hosts may hold part of a tensor group, several stages, or parts of two replicas."""
    while True:
        tp, pp = rng.choice((1, 2, 2, 4)), rng.choice((1, 2, 2, 3, 4))
        dp, per_host = rng.choice((1, 2, 2, 3, 3, 4, 4, 5, 6, 10)), rng.choice((1, 2, 2, 4))
        hosts, unfilled = divmod(tp * pp * dp, per_host)
        if not unfilled and hosts in SMALL_HOSTS and tp * pp * dp <= MAX_SMALL_RANKS:
            break
    return {
        "tp": tp, "pp": pp, "dp": dp, "ranks_per_host": per_host,
        "hosts_per_rack": rng.randint(2, max(2, hosts // 3)),
        "layout": rng.choice(("replica_major", "stage_major")),
        "coordinators": rng.choice((3, 3, 5)),
    }  # fmt: skip


def tied(rng: random.Random, job: Tables) -> Tables:
    """Now and then, adds groups that tie replicas together, or a floor on their number."""
    extras: list[Tables] = [{"min_replicas": rng.randint(1, job["dp"])}]
    if job["dp"] % 2 == 0:
        extras += [{"ep": 2}, {"shard": 2}]
    return job | rng.choice(extras) if rng.random() < 0.25 else job


def small(
    rng: random.Random, may_tie: bool = True, least_timeout_s: float = 0.0
) -> "ScenarioDraft":
    """A job with either kind of script, at any pace. A costly pace gets one of the smaller jobs."""
    script = {"elastic": rng.random() >= UNCHANGED_SHARE}
    while True:
        paced, drafts = pace.draw(rng, least_timeout_s), []
        for _ in range(JOBS_TRIED):
            job = tied(rng, small_job(rng)) if may_tie else small_job(rng)
            drafts.append(ScenarioDraft(rng, job | script, paced))
            if drafts[-1].cost_s() <= USUAL_COST_S:
                return drafts[-1]
        if (cheapest := min(drafts, key=ScenarioDraft.cost_s)).cost_s() <= MAX_COST_S:
            return cheapest


class ScenarioDraft:
    def __init__(self, rng: random.Random, job: Tables, paced: Tables) -> None:
        """`paced` holds the scenario's `timing` and `pause` tables."""
        self.rng = rng
        self.tables: Tables = {
            "job": job,
            **paced,
            "clock": {"skew_ms": 50.0, "cascade_ms": rng.choice((1.0, 5.0))},
            "fault": [],
            "expect": {},
        }
        if rng.random() < 0.5:
            rough = {"loss": 0.005, "duplicate": 0.02, "reorder": 0.05}
            self.tables["network"] = {"delay_ms": rng.choice((0.3, 2.0)), **rough}
        scenario = self._healthy = validate({"job": job, **paced}, Scenario)
        self.scenario, self.job = scenario, scenario.spec()
        self.racks = scenario.racks
        self.topology = Topology(self.job)
        self.step_s = self.job.timing.step_s
        self.limit_s = self.job.timing.stall_limit_s
        self.timeout_s = self.job.timing.collective_timeout_s
        self.longest_pass_s = longest_pass_s(scenario)
        self.pauses_s = sum(pause.for_s for pause in scenario.pauses)
        # A step's mean time, with its share of the pauses.
        self.round_s = self.step_s + sum(p.for_s / p.every_steps for p in scenario.pauses)

    def cost_s(self) -> float:
        """About what it takes to simulate one fault, until the job has settled again."""
        job, resync_s = self._healthy.job, self.job.timing.resync_s
        training_s = 2 * self.limit_s + 8 * self.round_s + (resync_s if job.elastic else 0)
        passes = training_s / self.round_s * self._healthy.timing.passes * job.ranks
        machine_s = (job.places + job.coordinators) * (training_s + resync_s)
        return passes * PASS_COST_S + machine_s * MACHINE_COST_S

    def rides_out_s(self, limit_s: float) -> float:
        """The longest block that stays clear of a limit, on top of the job's normal waits."""
        normal_s = max(0.0, self.longest_pass_s - LONGEST_DEFAULT_PASS_S)
        if limit_s == self.timeout_s:
            normal_s += (HEALTHY_SLOWDOWN - 1) * self.step_s if self._healthy.timing.uneven else 0
            for pause in self._healthy.pauses:
                normal_s += pause.for_s * (pause.spread if pause.declared else 1)
        return max(0.01 * limit_s, pace.WITHIN * limit_s - normal_s)

    def seconds(self, low: float, high: float) -> float:
        return round(self.rng.uniform(low, high), 3)

    def host(self) -> str:
        return self.rng.choice(self.job.hosts)

    def host_of(self, rank: int) -> str:
        return self.job.hosts[self.topology.place(rank)]

    def replicas(self, hosts: list[str]) -> set[int]:
        places = (self.job.hosts.index(host) for host in hosts)
        return self.topology.closure(set().union(*map(self.topology.replicas_at, places)))

    def faults(self) -> list[Fault]:
        return TypeAdapter(list[Fault]).validate_python(self.tables["fault"])

    def add(self, fault: Tables, when: Tables) -> str:
        """Returns the id that it gave the fault. An `until` is about the fault itself."""
        name = f"f{len(self.tables['fault']) + 1}"
        if "until" in fault:
            fault["until"]["of"] = name
        self.tables["fault"].append({"id": name, **fault, **when})
        return name
