"""The scenario file: a job, the physical world around it, and what is expected to follow.

The system under test is given `Scenario.spec()` and nothing else.
"""

import math
import random
import re
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, Literal

from msgspec.structs import replace
from pydantic import AfterValidator, Field, field_validator, model_validator

from firstfault.config import loading
from firstfault.config.job import PolicyTable, ShapeTable, TimingTable
from firstfault.config.loading import ConfigError, FilePath, Table
from firstfault.job.spec import Job, Timing
from firstfault.job.switches import Fabric, Switch, fabric_of, regular
from firstfault.sim import targets, traces
from firstfault.sim.faults import (
    CoordPartition,
    Count,
    Fault,
    PathBlackhole,
    RankFault,
    Seconds,
    Share,
)

STORM_S = 60.0
MAX_SPARES = 100_000
MAX_MICROBATCHES = 4096
MAX_STORM_EVENTS = 1_000_000_000
DEFAULT_PASSES = 4  # in a step, unless that would make a pass longer than the next figure
LONGEST_DEFAULT_PASS_S = 1.0  # no pass in the published traces takes longer
MAX_PASSES = 10_000  # in a step; each rank keeps a list of its step's operations

Problems = Iterator[tuple[str, str]]

_ACCEPT = re.compile(r"unattributed|(root|ambiguous):[^,]+(,[^,]+)*")


def _ascending(span: list[int]) -> list[int]:
    if span[0] > span[1]:
        raise ValueError("must be [min, max]")
    return span


Span = Annotated[list[Count], Field(min_length=2, max_length=2), AfterValidator(_ascending)]
Millis = Annotated[float, Field(ge=-1e12, le=1e12)]


class SpareArrival(Table):
    at_s: Seconds
    count: int = Field(default=1, ge=1, le=MAX_SPARES)


class JobTable(ShapeTable):
    tp: int = Field(default=2, ge=1)
    pp: int = Field(default=2, ge=1)
    dp: int = Field(default=4, ge=1)
    hosts_per_rack: int = Field(default=16, ge=1)
    hosts: int | None = Field(default=None, ge=1)  # the shape decides it; given, it is checked
    coordinators: int = Field(default=3, ge=1, le=9)
    spares: int = Field(default=2, ge=0, le=MAX_SPARES)
    spare_arrivals: list[SpareArrival] = Field(default=[])
    elastic: bool = True  # false ranks behave as an unchanged script does
    # For each of `dp` replicas in a step of `step_s`. If it is set, the global batch is fixed.
    microbatches: int | None = Field(default=None, ge=1, le=MAX_MICROBATCHES)

    @model_validator(mode="before")
    @classmethod
    def _one_tensor_group_a_host(cls, table: Any) -> Any:
        tp = table.get("tp", 2) if isinstance(table, dict) else None
        return {"ranks_per_host": tp} | table if isinstance(tp, int) and tp > 0 else table

    def problems(self) -> Problems:
        yield from super().problems()
        yield from self.standby_problems(self.spares, self.elastic)
        if self.hosts not in (None, self.places):
            fill = f"{self.ranks} ranks at {self.ranks_per_host} a host fill {self.places} hosts"
            yield "hosts", f"{fill}, not {self.hosts}"


class PaceTable(TimingTable):
    """A scenario's [timing]. The system is told only the keys that `TimingTable` has."""

    pass_s: float | None = Field(default=None, gt=0)
    trace: FilePath | None = None
    uneven: Share = 0.0  # the standard deviation of the logarithm of a pass's time
    told_step_s: Seconds | None = None  # the site's guess, which the system gets for `step_s`

    def spec(self) -> Timing:
        return replace(super().spec(), step_s=self.told_step_s or self.step_s)

    @property
    def passes(self) -> int:
        """How many equal passes make a step, if there is no trace."""
        pass_s = self.pass_s or min(self.step_s / DEFAULT_PASSES, LONGEST_DEFAULT_PASS_S)
        # Rounded first, because 2.1 / 0.3 is a little over 7 in binary.
        return max(1, math.ceil(round(self.step_s / pass_s, 6)))

    def problems(self) -> Problems:
        if self.step_s > MAX_PASSES * (self.pass_s or LONGEST_DEFAULT_PASS_S):
            least = f"must be at least {self.step_s / MAX_PASSES:g}"
            yield "pass_s", f"{least}, since a step can have at most {MAX_PASSES:,} passes"


class Pause(Table):
    """A healthy script's break between steps. A rank is idle in it, with nothing pending."""

    kind: Literal["loader", "evaluation", "checkpoint"]
    every_steps: int = Field(default=10, ge=1)
    for_s: Seconds
    spread: Share = 0.0  # a replica finishes up to this share of `for_s` early
    declared: bool = False  # the script wraps it in `long_section(for_s)`
    replica: Count | None = None  # only this one pauses


class ClockTable(Table):
    skew_ms: Annotated[Millis, Field(ge=0)] = 0.0
    pin: dict[str, Millis] = Field(default={})
    cascade_ms: Annotated[Millis, Field(ge=0)] = 5.0


class StormTable(Table):
    events: int = Field(default=10_000, ge=0, le=MAX_STORM_EVENTS)
    burst_share: Share = 0.6
    burst_s: float = Field(default=5.0, gt=0, le=STORM_S)
    loud_hosts: Count = 2
    loud_share: Share = 0.5
    background_per_host_s: float = Field(default=0.0, ge=0, le=1e6)


class NetworkTable(Table):
    """Ordinary imperfection. Only `backoff` applies to real processes as well as virtual time."""

    delay_ms: float = Field(default=0.3, gt=0, le=60_000)  # one way, give or take half
    loss: Share = 0.0
    duplicate: Share = 0.0
    reorder: Share = 0.0
    # TCP's back-off, which shows faults that hide in the time after a cut heals. It is off because
    # it can nearly double a cut, and a scenario's job rides out any cut under its time-out. Turn it
    # on to test what follows a healed cut. See journal/an-awkward-world.md.
    backoff: bool = False


class ExpectedIncident(Table):
    faults: list[str] = Field(min_length=1)
    accept: list[str] = Field(default=[])
    must_leave: list[str] = Field(default=[])
    must_swap: list[str] = Field(default=[])

    def problems(self) -> Problems:
        for answer in self.accept:
            if not _ACCEPT.fullmatch(answer):
                yield "accept", f"{answer!r} is not like root:h3, ambiguous:h3,h7 or unattributed"


class ExpectTable(Table):
    plans: Span | None = None
    full_restarts: Span | None = None
    restarts: dict[Annotated[int, Field(strict=False, ge=0)], Span] | None = None
    final_replicas: Count | None = None
    incidents: list[ExpectedIncident] = Field(default=[], alias="incident")


class Scenario(Table):
    name: str = "scenario"
    about: str = ""
    seed: int = 0
    duration_s: float = Field(default=20.0, gt=0, allow_inf_nan=False)
    operator_resumes: bool = False  # whenever the job waits for that; only in virtual time
    job: JobTable = Field(default_factory=JobTable)
    timing: PaceTable = Field(default_factory=PaceTable)
    policy: PolicyTable = Field(default_factory=PolicyTable)
    clock: ClockTable = Field(default_factory=ClockTable)
    storm: StormTable = Field(default_factory=StormTable)
    network: NetworkTable = Field(default_factory=NetworkTable)
    pauses: list[Pause] = Field(default=[], alias="pause")
    faults: list[Fault] = Field(default=[], alias="fault")
    expect: ExpectTable = Field(default_factory=ExpectTable)

    @field_validator("faults")
    @classmethod
    def _name_the_unnamed(cls, faults: list[Fault]) -> list[Fault]:
        kinds = Counter(fault.kind for fault in faults)
        names = (f.kind if kinds[f.kind] == 1 else f"{f.kind}{n}" for n, f in enumerate(faults, 1))
        return [
            fault.model_copy(update={"id": fault.id or name})
            for fault, name in zip(faults, names, strict=True)
        ]

    @cached_property
    def hosts(self) -> tuple[str, ...]:
        return tuple(f"h{place}" for place in range(self.job.places))

    @cached_property
    def all_spares(self) -> tuple[str, ...]:
        count = self.job.spares + sum(arrival.count for arrival in self.job.spare_arrivals)
        return tuple(f"spare{number}" for number in range(count))

    @property
    def spares(self) -> tuple[str, ...]:
        """Those that are there from the start."""
        return self.all_spares[: self.job.spares]

    @property
    def coordinators(self) -> tuple[str, ...]:
        return tuple(f"c{number}" for number in range(self.job.coordinators))

    @cached_property
    def switches(self) -> tuple[Switch, ...]:
        """The job's racks, then the spares', and the pods above them."""
        groups = (self.hosts, self.all_spares)
        every_rack = len(self.hosts) + len(self.all_spares)
        return regular(groups, self.job.hosts_per_rack, self.job.racks_per_pod or every_rack)

    @cached_property
    def fabric(self) -> Fabric:
        return fabric_of(self.switches)

    @cached_property
    def racks(self) -> dict[str, tuple[str, ...]]:
        """The hosts of each rack, and of each pod."""
        under: dict[str, list[str]] = {each.name: [] for each in self.switches}
        for host in (*self.hosts, *self.all_spares):
            for switch in self.fabric.above(host):
                under[switch].append(host)
        return {name: tuple(hosts) for name, hosts in under.items()}

    @cached_property
    def recording(self) -> traces.Recording | None:
        """The trace. It is read when the scenario is checked, so before any process is forked."""
        return traces.read(self.timing.trace) if self.timing.trace else None

    def spec(self) -> Job:
        job = self.job.spec(self.hosts, self.spares, self.timing.spec(), self.policy.spec())
        return replace(job, switches=self.switches)

    def fault(self, fault_id: str) -> Fault:
        return self._faults_by_id[fault_id]

    def arrivals(self) -> list[tuple[float, tuple[str, ...]]]:
        """When later spares arrive, and their names, earliest first."""
        later, arrivals = self.all_spares[self.job.spares :], []
        for arrival in sorted(self.job.spare_arrivals, key=lambda arrival: arrival.at_s):
            arrivals.append((arrival.at_s, later[: arrival.count]))
            later = later[arrival.count :]
        return arrivals

    def offsets_ms(self) -> dict[str, float]:
        """How far each host's and coordinator's wall clock is from the true time."""
        draw = random.Random(f"{self.seed}/skew").uniform
        reach_ms = self.clock.skew_ms / 2
        names = (*self.hosts, *self.all_spares, *self.coordinators)
        return {name: draw(-reach_ms, reach_ms) for name in names} | self.clock.pin

    @cached_property
    def _faults_by_id(self) -> dict[str, Fault]:
        return {fault.id: fault for fault in self.faults}

    def problems(self) -> Problems:
        known = {*self.hosts, *self.all_spares}
        for name in self.clock.pin:
            if name not in known and name not in self.coordinators:
                yield f"clock.pin.{name}", "there is no such host or coordinator"
        for index, fault in enumerate(self.faults):
            found = (*self._timing_problems(fault), *self._target_problems(fault, known))
            yield from ((f"fault[{index}].{key}", message) for key, message in found)
        yield from (("timing.trace", problem) for problem in self._trace_problems())
        replicas = self.job.dp + self.job.standby
        for index, pause in enumerate(self.pauses):
            if pause.replica is not None and pause.replica >= replicas:
                yield f"pause[{index}].replica", f"the job has only {replicas} replicas"
        for replica in self.expect.restarts or ():
            if replica >= replicas:
                yield f"expect.restarts.{replica}", f"the job has only {replicas} replicas"
        for index, incident in enumerate(self.expect.incidents):
            key = f"expect.incident[{index}]"
            for name in incident.faults:
                if name not in self._faults_by_id:
                    yield f"{key}.faults", f"no fault has the id {name!r}"
            for field in ("must_leave", "must_swap"):
                for word in getattr(incident, field):
                    if not self._names_hosts(word, known):
                        yield f"{key}.{field}", f"{word!r} names no host of this scenario"

    def _trace_problems(self) -> Iterator[str]:
        try:
            recording, job = self.recording, self.job
        except traces.TraceError as error:
            yield f"{self.timing.trace}: {error}"
            return
        if recording is None:
            return
        if job.pp != recording.stages:
            yield f"has {recording.stages} stages, but job.pp is {job.pp}"
        if job.dp + job.standby > recording.replicas:
            more = f", and job.standby is {job.standby}" if job.standby else ""
            yield f"has only {recording.replicas} replicas, but job.dp is {job.dp}{more}"
        if job.ranks_per_host != job.tp * job.cp:
            yield f"needs one host for each stage: set job.ranks_per_host to {job.tp * job.cp}"

    def _timing_problems(self, fault: Fault) -> Problems:
        if self.fault(fault.id) is not fault:
            yield "id", f"another fault has the id {fault.id!r}"
        if fault.at_s is not None and fault.at_s > self.duration_s:
            yield "at_s", f"is after the run's end (duration_s = {self.duration_s:g})"
        if fault.of == fault.id:
            yield "of", "a fault cannot wait for itself"
        for key, trigger in (("of", fault), ("until.of", fault.until)):
            if trigger is None or trigger.on is None:
                continue
            if trigger.on == "launch":
                if trigger.of:
                    yield key, 'does not go with on = "launch"'
            elif trigger.of not in self._faults_by_id:
                yield key, f"must be one of the faults' ids: {', '.join(self._faults_by_id)}"

    def _target_problems(self, fault: Fault, known: set[str]) -> Problems:
        key, words = "target", fault.target
        if isinstance(fault, CoordPartition):
            key, words = "sides", [word for side in fault.sides for word in side]
        for word in words:
            if targets.names_coordinators(word, fault):
                if word not in (*self.coordinators, "leader", "follower", "rest", "all"):
                    yield key, f"{word!r} names none of the {len(self.coordinators)} coordinators"
            elif not self._names_hosts(word, known):
                yield key, f"{word!r} names no host (there are h0..{self.hosts[-1]}, and spares)"
        if isinstance(fault, RankFault) and fault.gpu >= self.job.ranks_per_host:
            yield "gpu", f"a host has only GPUs 0 to {self.job.ranks_per_host - 1}"
        ends = {host for word in words for host in targets.hosts(word, self.racks)}
        if isinstance(fault, PathBlackhole) and len(ends) != 2:
            yield key, "a path has exactly two ends"

    def _names_hosts(self, word: str, known: set[str]) -> bool:
        role, _, name = word.rpartition(":")
        if role:
            first = self.hosts + self.spares[: self.job.standby_hosts]
            return role in ("holder", "donor") and name in first
        named = targets.hosts(word, self.racks)
        return word == "all" or (bool(named) and known.issuperset(named))


def load(path: Path, *, endless: bool = False) -> Scenario:
    """Raises ConfigError, which lists every problem with its key."""
    if not (tables := loading.read_toml(path)):
        raise ConfigError(str(path), ["it is empty: give at least a [job] table or a [[fault]]"])
    tables |= {"duration_s": sys.float_info.max} if endless else {}
    return loading.validate(tables, Scenario, str(path), path.absolute().parent)
