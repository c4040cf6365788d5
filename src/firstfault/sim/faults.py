"""The `[[fault]]` tables of a scenario: one class for each kind, holding its parameters.

What a kind does to the world, and when, is in firstfault.sim.physical.
"""

from collections.abc import Iterator
from typing import Annotated, ClassVar, Literal, get_args

from pydantic import Field, PlainValidator

from firstfault.config.loading import Table

# "launch" is the moment the first rank starts, so that a fault can precede the first step.
Moment = Literal[
    "launch",
    "injected",
    "first_symptom",
    "target_notices",
    "root_acked",
    "verdict",
    "plan",
    "resync",
    "recovered",
]
StepPhase = Literal["compute", "allreduce", "commit"]
FatalCode = Literal["xid48", "xid79", "xid119"]
BenignCode = Literal["xid45", "xid63", "ecc_corrected", "ib_retry_exceeded", "unused_port_down"]
ZombieAction = Literal[
    "join", "send_gradient", "commit_step", "serve_state", "report_done", "resend_fault"
]

Seconds = Annotated[float, Field(ge=0, allow_inf_nan=False)]
Share = Annotated[float, Field(ge=0, le=1)]
Count = Annotated[int, Field(ge=0)]

MAX_LINES_PER_S = 10_000_000


class Trigger(Table):
    on: Moment
    of: str | None = None
    delay_s: Seconds = 0.0


class _Fault(Table):
    hits: ClassVar[Literal["hosts", "coordinators", "either"]] = "hosts"

    id: str = ""  # the scenario names an unnamed fault after its kind
    target: list[str] = Field(min_length=1)
    at_s: Seconds | None = None
    after_step: int | None = Field(default=None, ge=1)
    on: Moment | None = None
    of: str | None = None
    delay_s: Seconds = 0.0
    step_phase: StepPhase | None = None
    for_s: Seconds | None = None
    until: Trigger | None = None
    storm: bool = False
    hides: bool = False  # its hosts pass a diagnosis all the same

    def problems(self) -> Iterator[tuple[str, str]]:
        if sum(each is not None for each in (self.at_s, self.after_step, self.on)) != 1:
            yield "at_s", "give either at_s, or on and of, or after_step"
        if self.on is None and (self.of or (self.delay_s and not self.after_step)):
            yield "on", "of and delay_s go with on"
        if self.step_phase and self.hits == "coordinators":
            yield "step_phase", "only a fault of hosts can wait for a step's phase"


class RankFault(_Fault):
    """A fault that hits one rank of each target."""

    gpu: Count = 0


class GpuFatal(RankFault):
    kind: Literal["gpu_fatal"]
    code: FatalCode = "xid79"
    report_delay_s: Seconds = 0.0


class GpuHang(RankFault):
    kind: Literal["gpu_hang"]


class StorageWait(RankFault):
    kind: Literal["storage_wait"]
    own_mount: bool = False  # other hosts can read the file


class RankCrash(RankFault):
    kind: Literal["rank_crash"]
    cause: Literal["oom_kill", "segfault", "exception"] = "oom_kill"


class CollectiveMismatch(RankFault):
    kind: Literal["collective_mismatch"]


class WrongNumbers(RankFault):
    kind: Literal["wrong_numbers"]
    size: Literal["nan", "spike", "quiet"] = "nan"
    where: Literal["gradient", "weights"] = "gradient"
    once: bool = False


class BadBatch(_Fault):
    kind: Literal["bad_batch"]
    target: list[str] = Field(default=["all"])
    size: Literal["nan", "spike", "quiet"] = "spike"

    def problems(self) -> Iterator[tuple[str, str]]:
        yield from super().problems()
        if self.target != ["all"]:
            yield "target", "a bad batch is bad on every host, so it takes no target"


class HostCrash(_Fault):
    kind: Literal["host_crash"]


class HostFreeze(_Fault):
    kind: Literal["host_freeze"]


class Straggler(_Fault):
    kind: Literal["straggler"]
    factor: float = Field(default=2.0, ge=1, allow_inf_nan=False)


class NicDown(_Fault):
    kind: Literal["nic_down"]


class PathBlackhole(_Fault):
    kind: Literal["path_blackhole"]
    one_way: bool = False  # only what the first target sends to the second is lost


class SwitchDown(_Fault):
    kind: Literal["switch_down"]


class SlowLink(_Fault):
    """Training traffic through a host's port, or out of a rack, takes longer. Nothing is logged."""

    kind: Literal["slow_link"]
    factor: float = Field(default=4.0, ge=1, allow_inf_nan=False)


class Maintenance(_Fault):
    """An operator evicts sound hosts, and releases them when it ends."""

    kind: Literal["maintenance"]


class Resize(_Fault):
    kind: Literal["resize"]
    target: list[str] = Field(default=[], max_length=0)
    replicas: int = Field(ge=1)


class Rollback(_Fault):
    kind: Literal["rollback"]
    target: list[str] = Field(default=[], max_length=0)
    step: int = Field(ge=1)


class MgmtPartition(_Fault):
    kind: Literal["mgmt_partition"]


class ReporterCrash(_Fault):
    kind: Literal["reporter_crash"]
    stand_in: bool = True  # false: the agent's stand-in dies with it


class TelemetryLag(_Fault):
    kind: Literal["telemetry_lag"]
    lag_s: Seconds = 1.0
    duplicate: Share = 0.0
    reorder: bool = False


class ClockStep(_Fault):
    hits = "either"

    kind: Literal["clock_step"]
    by_ms: float = Field(default=1000.0, ge=-1e12, le=1e12)


class BenignError(_Fault):
    kind: Literal["benign_error"]
    code: BenignCode = "xid63"
    count: int = Field(default=1, ge=1, le=MAX_LINES_PER_S)


class LogFlood(_Fault):
    kind: Literal["log_flood"]
    per_s: float = Field(default=1000.0, gt=0, le=MAX_LINES_PER_S)


class CommonCause(_Fault):
    kind: Literal["common_cause"]
    target: list[str] = Field(default=["all"], min_length=1)
    mode: Literal["raise", "storage_stall"] = "raise"


class StaleRejoin(_Fault):
    kind: Literal["stale_rejoin"]
    actions: list[ZombieAction] = Field(
        default=[
            "join", "send_gradient", "commit_step", "serve_state", "report_done", "resend_fault",
        ],
        min_length=1,
    )  # fmt: skip


class CoordCrash(_Fault):
    hits = "coordinators"

    kind: Literal["coord_crash"]
    power_loss: bool = False
    disk: Literal["intact", "empty", "old", "corrupt"] = "intact"


class CoordStall(_Fault):
    hits = "coordinators"

    kind: Literal["coord_stall"]
    what: Literal["process", "disk", "disk_full"] = "process"


class CoordPartition(_Fault):
    hits = "coordinators"

    kind: Literal["coord_partition"]
    target: list[str] = Field(default=[], max_length=0)
    sides: list[Annotated[list[str], Field(min_length=1)]] = Field(min_length=2)


_AnyFault = (
    GpuFatal | GpuHang | RankCrash | CollectiveMismatch | HostCrash | HostFreeze | Straggler
    | NicDown | PathBlackhole | SwitchDown | MgmtPartition | ReporterCrash | TelemetryLag
    | ClockStep | BenignError | LogFlood | CommonCause | StaleRejoin | StorageWait
    | WrongNumbers | BadBatch | CoordCrash | CoordStall | CoordPartition | Maintenance | Resize
    | Rollback | SlowLink
)  # fmt: skip
KINDS: dict[str, type[Table]] = {
    get_args(table.model_fields["kind"].annotation)[0]: table for table in get_args(_AnyFault)
}


class _Kind(Table):
    kind: str

    def problems(self) -> Iterator[tuple[str, str]]:
        if self.kind not in KINDS:
            yield "kind", f"should be one of {', '.join(KINDS)}"


def _by_kind(table: object) -> object:
    """pydantic's own choice of a class would put the kind into the key of every error."""
    if not isinstance(table, dict):
        return _Kind.model_validate(table)
    chosen = _Kind.model_validate({"kind": table["kind"]} if "kind" in table else {})
    return KINDS[chosen.kind].model_validate(table)


Fault = Annotated[_AnyFault, PlainValidator(_by_kind)]


def is_job_wide(fault: Fault) -> bool:
    """Whether it hits every rank, on whichever host that runs."""
    return isinstance(fault, CommonCause) and fault.target == ["all"]
