"""The load of an ingest benchmark: who sends how much, and when. It all follows from the seed.

The load is open-loop: nothing here depends on how fast the coordinators answer. A run is a number
of equal *rounds*. A storm's round opens with a GPU's death; a steady run is one long round.
"""

import random
from dataclasses import dataclass
from functools import cached_property
from math import gcd

from firstfault.evidence.events import Role
from firstfault.job.spec import Job, Timing, slack_for

LOUD_HOSTS = 8  # or one in HOSTS_PER_LOUD, if that is more
HOSTS_PER_LOUD = 384
LOUD_SHARE = 0.5
BURST_S, BURST_SHARE = 5.0, 0.6
STORM_S = 15.0  # a real storm's tail takes a minute; this one has the same events
STORM_EVENTS, STORM_HOSTS = 2_400_000, 3072
STEP_S = 10.0
SPARES = 32
PROBES_PER_S = 40  # fatal records, sent only to time their acknowledgement
TIMED_HOSTS = 48

Line = tuple[Role, str, str]  # role, kind and text


@dataclass(frozen=True)
class Traffic:
    seed: int
    hosts: int
    storms: int  # 0 for a steady rate
    events_per_s: float  # of a steady run
    steady_s: float
    lines: tuple[Line, ...]
    calm_steps: int = 0  # before the load, with only heartbeats and each rank's metrics
    storm_events: int = STORM_EVENTS  # as at STORM_HOSTS; a storm grows with the job

    @property
    def rounds(self) -> int:
        return self.storms or 1

    @property
    def round_s(self) -> float:
        return STORM_S if self.storms else self.steady_s

    @cached_property
    def job(self) -> Job:
        stages = gcd(self.hosts, 16)
        stages = stages if self.hosts // stages > self.storms else 1
        return Job(
            tp=8,
            pp=stages,
            dp=self.hosts // stages,
            hosts=tuple(f"h{index}" for index in range(self.hosts)),
            spares=tuple(f"spare{index}" for index in range(SPARES + self.storms)),
            timing=Timing(STEP_S, 600.0, 15.0, slack_for(self.hosts)),
        )

    @cached_property
    def shares(self) -> dict[str, float]:
        """A few hosts send half. The others' shares are log-normal."""
        draw = random.Random(self.seed)
        few = max(LOUD_HOSTS, self.hosts // HOSTS_PER_LOUD)
        loud = draw.sample(self.job.hosts, max(1, min(few, self.hosts // 4)))
        weights = {host: draw.lognormvariate(0, 1) for host in self.job.hosts if host not in loud}
        scale = (1 - LOUD_SHARE) / sum(weights.values())
        shares = {host: weight * scale for host, weight in weights.items()}
        return shares | dict.fromkeys(loud, LOUD_SHARE / len(loud))

    @cached_property
    def roots(self) -> list[str]:
        """The host that fails in each storm, each in a replica of its own."""
        draw, job = random.Random(self.seed + 1), self.job
        replicas = draw.sample(range(job.dp), self.storms)
        return [job.hosts[replica * job.pp + draw.randrange(job.pp)] for replica in replicas]

    @cached_property
    def timed(self) -> list[str]:
        """The hosts that send fatal records."""
        drawn = random.Random(self.seed + 3).sample(
            self.job.hosts, min(TIMED_HOSTS, self.hosts // 2)
        )
        return list(dict.fromkeys(self.roots + drawn))

    def hosts_of(self, driver: int, drivers: int) -> list[str]:
        """Driver 0 has only the timed hosts, lest their delays be mostly a busy driver's own."""
        rest = [host for host in self.job.hosts + self.job.spares if host not in self.timed]
        return rest[driver - 1 :: drivers - 1] if driver else self.timed

    @cached_property
    def probes(self) -> list[tuple[float, str]]:
        """When, and from which host. In storms they fall inside the bursts."""
        draw = random.Random(self.seed + 2)
        span_s = BURST_S if self.storms else self.steady_s
        return sorted(
            (index * self.round_s + draw.uniform(0, span_s), draw.choice(self.timed))
            for index in range(self.rounds)
            for _ in range(round(PROBES_PER_S * span_s))
        )

    def offered(self, at_s: float) -> float:
        """Bulk events from all hosts, up to this time."""
        at_s = min(at_s, self.rounds * self.round_s)
        if not self.storms:
            return self.events_per_s * at_s
        whole, into_s = divmod(at_s, STORM_S)
        burst = BURST_SHARE * min(into_s / BURST_S, 1)
        tail = (1 - BURST_SHARE) * max(into_s - BURST_S, 0) / (STORM_S - BURST_S)
        return self.storm_events / STORM_HOSTS * self.hosts * (whole + burst + tail)
