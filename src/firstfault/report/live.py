"""What one coordinator sees right now, beyond the ledger. For operators; never decided on."""

from msgspec import Struct

from firstfault.evidence.comparisons import Lost
from firstfault.observe.observed import SlowHost, StepTime, Suspect
from firstfault.records import Pace
from firstfault.recovery.retries import Hold


class Live(Struct, frozen=True, kw_only=True):
    slot: int
    step: int  # the highest that any host has reported in this lineage
    waiting_for: str  # why the decider is doing nothing, in one sentence; "" if all is well
    suspects: tuple[Suspect, ...]
    stalled: tuple[str, ...]  # hosts with a rank that holds still
    unheard_s: dict[str, float]  # hosts whose heartbeats are overdue here
    moving: bool | None  # None if this coordinator has not heard enough to tell
    quiet_s: float = 0.0  # since one really did or a step ended, once that is well over a step
    blocked: Hold | None = None  # why a plan that is due cannot be made
    checkpoint_trouble: str = ""
    ready_spares: tuple[str, ...]
    phases: dict[str, str]  # host -> its least advanced phase, where that is not "training"
    refused: int  # acts of fenced ranks refused by ranks and agents
    # incident -> seconds spent in "commit", "deliver" and "regroup", as measured here
    spent_s: dict[int, dict[str, float]]
    slow: tuple[SlowHost, ...] = ()  # slower than their twins beyond doubt; the costliest first
    pace: Pace | None = None
    step_times: tuple[StepTime, ...] = ()  # the latest, oldest first
    jumped_ns: int = 0  # by which the clock has been set, and that of `pace` has not
    unwell: dict[str, str] = {}  # idle hosts whose latest health checks failed, and why
    unverified: str = ""  # why replicas cannot check each other's gradients
    lost: tuple[Lost, ...] = ()  # replicas that have lost such a check
    mismatched: tuple[str, ...] = ()  # holders that would run other code than the job does
    behind_s: float = 0.0  # for how long what hosts have sent may have been waiting to be read
    sums_through_host: bool = False  # gradients on GPUs cross replicas without NCCL
    kept: tuple[int, ...] = ()  # the steps that a rollback may name, the latest first
