"""The [job], [timing] and [policy] tables.

Their defaults are those of firstfault.job.spec, which suit a simulated job. Where those would get
a healthy host of a real job blamed, a cluster's or a job's file has cautious ones instead.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from math import lcm
from pathlib import Path
from typing import Annotated, Literal

from msgspec.structs import replace
from pydantic import FailFast, Field

from firstfault.config.agent import AgentTable
from firstfault.config.loading import (
    ConfigError,
    FilePath,
    Hostlist,
    Table,
    Title,
    read_toml,
    validate,
)
from firstfault.config.switches import SwitchTable, read_slurm
from firstfault.job import hostlist
from firstfault.job.spec import (
    CAUTIOUS_TIMING,
    MAX_RANKS,
    NO_TIMER_S,
    Job,
    Layout,
    Policy,
    Timing,
    slack_for,
)
from firstfault.job.switches import Fabric, Switch, regular
from firstfault.job.topology import Topology

MAX_SECONDS = 7 * 86_400
MAX_IN_A_ROW = 1000
MAX_STANDBY = 256

Count = Annotated[int, Field(ge=1, le=MAX_RANKS)]
Seconds = Annotated[float, Field(gt=0, le=MAX_SECONDS)]
SecondsOrZero = Annotated[float, Field(ge=0, le=MAX_SECONDS)]

_JOB = Job(hosts=())


class TimingTable(Table):
    step_s: Seconds = _JOB.timing.step_s
    collective_timeout_s: Seconds = _JOB.timing.collective_timeout_s
    resync_s: SecondsOrZero = _JOB.timing.resync_s

    def spec(self) -> Timing:
        return Timing(**{key: getattr(self, key) for key in TimingTable.model_fields})


class RealTimingTable(TimingTable):
    step_s: Seconds = CAUTIOUS_TIMING.step_s
    collective_timeout_s: Seconds = CAUTIOUS_TIMING.collective_timeout_s
    resync_s: SecondsOrZero = CAUTIOUS_TIMING.resync_s


class PolicyTable(Table):
    swap: Literal["replica", "root"] = _JOB.policy.swap
    sit_out: bool = _JOB.policy.sit_out
    observe_only: bool = _JOB.policy.observe_only
    max_strikes: Count = _JOB.policy.max_strikes
    strike_age_s: Annotated[float, Field(gt=0, le=100 * MAX_SECONDS)] = _JOB.policy.strike_age_s
    max_full_restarts: Annotated[int, Field(ge=0, le=MAX_IN_A_ROW)] = _JOB.policy.max_full_restarts
    max_restarts: Annotated[int, Field(ge=0, lt=1 << 63)] | None = _JOB.policy.max_restarts
    startup_timeout_s: Seconds | None = _JOB.policy.startup_timeout_s
    join_timeout_s: Seconds = _JOB.policy.join_timeout_s
    max_hold_s: Seconds = _JOB.policy.max_hold_s

    def spec(self) -> Policy:
        return Policy(**{key: getattr(self, key) for key in PolicyTable.model_fields})


class ShapeTable(Table):
    """The part of [job] that a cluster's file and a scenario's have in common."""

    tp: Count = _JOB.tp
    pp: Count = _JOB.pp
    dp: Count = _JOB.dp
    cp: Count = _JOB.cp
    ep: Count = _JOB.ep
    shard: Count = _JOB.shard
    groups: Annotated[tuple[Annotated[tuple[int, ...], FailFast()], ...], FailFast()] = ()
    layout: Layout = _JOB.layout
    ranks_per_host: Count = _JOB.ranks_per_host
    hosts_per_rack: Count | None = _JOB.hosts_per_rack
    racks_per_pod: Count | None = None
    min_replicas: Count = _JOB.min_replicas
    standby: Annotated[int, Field(ge=0, le=MAX_STANDBY)] = _JOB.standby

    @property
    def ranks(self) -> int:
        return self.tp * self.cp * self.pp * self.dp

    @property
    def places(self) -> int:
        """How many hosts the job needs."""
        return -(-self.ranks // self.ranks_per_host)

    @property
    def all_ranks(self) -> int:
        return self.ranks // self.dp * (self.dp + self.standby)

    @property
    def standby_hosts(self) -> int:
        """How many spares the standbys take."""
        return -(-self.all_ranks // self.ranks_per_host) - self.places

    def standby_problems(self, spares: int, is_elastic: bool) -> Iterator[tuple[str, str]]:
        if not self.standby:
            return
        if not is_elastic:
            yield "standby", "needs an elastic job, whose script uses firstfault.torch"
        if spares < self.standby_hosts:
            need = f"is {self.standby}, which takes {self.standby_hosts} of the spares"
            yield "standby", f"{need}, but the job has {spares}"
        if self.standby % (tie := lcm(self.ep, self.shard)):
            yield "standby", f"is {self.standby}, but ep and shard tie replicas together by {tie}"
        if self.groups:
            yield "standby", "does not go with groups, which cannot list a standby's ranks"

    def problems(self) -> Iterable[tuple[str, str]]:
        if self.ranks > MAX_RANKS:
            yield "dp", f"tp * cp * pp * dp is {self.ranks} ranks, and the limit is {MAX_RANKS}"
        elif self.all_ranks > MAX_RANKS:
            yield "standby", f"makes {self.all_ranks} ranks, and the limit is {MAX_RANKS}"
        if self.min_replicas > self.dp:
            yield "min_replicas", f"is {self.min_replicas}, but there are {self.dp} replicas (dp)"
        for key, size in (("ep", self.ep), ("shard", self.shard)):
            if self.dp % size:
                yield key, f"is {size}, which does not divide the {self.dp} replicas (dp)"
        for index, group in enumerate(self.groups):
            if strays := [rank for rank in group if not 0 <= rank < self.ranks]:
                yield f"groups[{index}]", f"rank {strays[0]} is not in 0..{self.ranks - 1}"

    def spec(
        self, hosts: Iterable[str], spares: Iterable[str], timing: Timing, policy: Policy
    ) -> Job:
        keys = [key for key in Job.__struct_fields__ if key in type(self).model_fields]
        given = {key: getattr(self, key) for key in keys}
        given.update(dp=self.dp + self.standby, hosts=(), policy=policy, switches=())
        job, holders, pool = Job(**given), list(hosts), iter(spares)
        for place in Topology(job).standby_places():
            holders.insert(place, next(pool))
        timing = replace(timing, slack=slack_for(len(holders)))
        return replace(job, hosts=tuple(holders), spares=tuple(pool), timing=timing)


class JobTable(ShapeTable):
    name: Title = _JOB.name
    hosts: Hostlist
    spares: Hostlist = ()
    elastic: bool = False  # an unchanged script that is taken for elastic would look hung
    code: str = _JOB.code
    checkpoints: str = _JOB.checkpoints
    topology: FilePath | None = None
    switches: tuple[SwitchTable, ...] = ()

    def with_tables(self, timing: TimingTable, policy: PolicyTable) -> Job:
        """As under torchrun, an unchanged script gets only the timer and restarts asked for."""
        times, rules = timing.spec(), policy.spec()
        if not self.elastic and "collective_timeout_s" not in timing.model_fields_set:
            times = replace(times, collective_timeout_s=NO_TIMER_S)
        if not self.elastic and "max_full_restarts" not in policy.model_fields_set:
            rules = replace(rules, max_full_restarts=min(policy.max_restarts or 0, MAX_IN_A_ROW))
        return self.spec(self.hosts, self.spares, times, rules)

    def with_switches(self, job: Job) -> Job:
        """Raises ConfigError. Slurm's file is read only here, so agents need not have it."""
        switches = tuple(each.spec() for each in self.switches)
        if self.topology:
            if problem := self._why_no_fabric(switches := read_slurm(self.topology)):
                raise ConfigError(str(self.topology), [f"it {problem}"])
        elif self.hosts_per_rack and self.racks_per_pod:
            switches = regular([self.hosts], self.hosts_per_rack, self.racks_per_pod)
        return replace(job, switches=switches)

    def _why_no_fabric(self, switches: tuple[Switch, ...]) -> str:
        try:
            fabric = Fabric(switches)
        except hostlist.HostlistError as error:
            return f"has a bad list: {error}"
        except ValueError as error:
            return str(error)
        if host := next(filter(fabric.doubled.__contains__, (*self.hosts, *self.spares)), None):
            return f"lists host {host} twice, under {fabric.doubled[host]}"
        unlisted = [host for host in self.hosts if host not in fabric]
        return f"puts {hostlist.brief(unlisted)} under no switch" if unlisted else ""

    def _switch_problems(self) -> Iterator[tuple[str, str]]:
        given = [key for key in ("topology", "switches", "racks_per_pod") if getattr(self, key)]
        if given[1:]:
            yield given[0], f"does not go with `{given[1]}`: give one of the two"
        elif self.racks_per_pod and not self.hosts_per_rack:
            yield "racks_per_pod", "needs `hosts_per_rack`"
        elif self.switches and (why := self._why_no_fabric((*(x.spec() for x in self.switches),))):
            yield "switches", why

    def problems(self) -> Iterator[tuple[str, str]]:
        yield from super().problems()
        yield from self._switch_problems()
        yield from self.standby_problems(len(self.spares), self.elastic)
        if len(self.hosts) != self.places:
            need = f"{self.ranks} ranks at {self.ranks_per_host} a host need {self.places}"
            yield "hosts", f"lists {len(self.hosts)} hosts, but {need}"
        for key, names in (("hosts", self.hosts), ("spares", self.spares)):
            if repeated := [name for name, times in Counter(names).items() if times > 1]:
                yield key, f"lists {hostlist.brief(repeated)} more than once"
        if self.checkpoints and not (self.checkpoints[0] == "/" and self.checkpoints.isprintable()):
            yield "checkpoints", "must be an absolute path"
        if both := set(self.hosts).intersection(self.spares):
            yield "spares", f"{hostlist.brief(both)} cannot be both in the job and spare"


class JobFile(Table):
    job: JobTable
    timing: RealTimingTable = Field(default_factory=RealTimingTable)
    policy: PolicyTable = Field(default_factory=PolicyTable)

    def spec(self) -> Job:
        return self.job.with_switches(self.job.with_tables(self.timing, self.policy))


class _AgentFile(Table):
    agent: AgentTable


def load_command(path: Path) -> tuple[str, ...]:
    """The ranks' command, if a cluster's file gives one."""
    tables = {"agent": read_toml(path).get("agent", {})}
    return validate(tables, _AgentFile, str(path)).agent.command


def load_job(path: Path) -> Job:
    """Reads a file with only a job's tables, or takes those tables from a cluster's file."""
    data = read_toml(path)
    if "coordinator" in data:
        data = {key: table for key, table in data.items() if key in JobFile.model_fields}
    return validate(data, JobFile, str(path), path.absolute().parent).spec()
