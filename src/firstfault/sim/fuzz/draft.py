"""A scenario being drawn: a job, and the faults added to it so far."""

import random
from typing import Any

from firstfault.config.loading import validate
from firstfault.job.topology import Topology
from firstfault.sim.scenario import Scenario

Tables = dict[str, Any]

SMALL_HOSTS = range(4, 21)
MAX_SMALL_RANKS = 48

BRIEF_JOB = {"tp": 8, "pp": 16, "dp": 192, "ranks_per_host": 8, "coordinators": 5, "spares": 32}
BRIEF_TIMING = {"step_s": 2.0, "collective_timeout_s": 6.0, "resync_s": 15.0}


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


def small_timing(rng: random.Random) -> Tables:
    step_s, timeout_s = rng.choice(((0.5, 3.0), (0.5, 2.0), (1.0, 4.0), (2.0, 6.0), (1.0, 10.0)))
    return {"step_s": step_s, "collective_timeout_s": timeout_s, "resync_s": rng.choice((1.0, 3.0))}


class Draft:
    def __init__(self, rng: random.Random, job: Tables, timing: Tables) -> None:
        self.rng = rng
        self.tables: Tables = {
            "job": job,
            "timing": timing,
            "clock": {"skew_ms": 50.0, "cascade_ms": rng.choice((1.0, 5.0))},
            "fault": [],
            "expect": {},
        }
        if rng.random() < 0.5:
            rough = {"loss": 0.005, "duplicate": 0.02, "reorder": 0.05}
            self.tables["network"] = {"delay_ms": rng.choice((0.3, 2.0)), **rough}
        scenario = validate({"job": job, "timing": timing}, Scenario)
        self.job = scenario.spec()
        self.racks = scenario.racks
        self.topology = Topology(self.job)
        self.step_s = self.job.timing.step_s
        self.limit_s = self.job.timing.stall_limit_s

    def seconds(self, low: float, high: float) -> float:
        return round(self.rng.uniform(low, high), 3)

    def host(self) -> str:
        return self.rng.choice(self.job.hosts)

    def host_of(self, rank: int) -> str:
        return self.job.hosts[self.topology.place(rank)]

    def replicas(self, hosts: list[str]) -> set[int]:
        places = (self.job.hosts.index(host) for host in hosts)
        return self.topology.closure(set().union(*map(self.topology.replicas_at, places)))

    def add(self, fault: Tables, when: Tables) -> str:
        """Returns the id that it gave the fault. An `until` is about the fault itself."""
        name = f"f{len(self.tables['fault']) + 1}"
        if "until" in fault:
            fault["until"]["of"] = name
        self.tables["fault"].append({"id": name, **fault, **when})
        return name
