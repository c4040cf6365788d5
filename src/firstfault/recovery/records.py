"""The ledger's records. All job state is a fold over them (see firstfault.recovery.state)."""

from typing import Literal

import msgspec
from msgspec import Struct

from firstfault.attribution.verdict import Verdict
from firstfault.job.spec import Job
from firstfault.job.view import Checkpoint

FORMAT = 1

Escalation = Literal[
    "no_live_holder",
    "closure_is_whole_job",
    "below_min_replicas",
    "no_root",
    "operator",
]
Trigger = Literal["failure", "refill", "eviction", "stalled_healing", "operator"]


class Plan(Struct, frozen=True, kw_only=True):
    """The one plan of an epoch. It states a result, so carrying it out twice does nothing."""

    epoch: int
    scope: Literal["partial", "full"]
    trigger: Trigger
    reason: str
    escalation: Escalation | None = None  # set exactly when the scope is full
    replicas: tuple[int, ...]  # whose processes are fenced, and started anew unless parked
    parked: tuple[int, ...] = ()  # those of them that lack a host
    moves: dict[int, str] = {}  # place -> its new holder, or "" to leave it vacant
    restore: Checkpoint | None = None  # what a full restart loads; None is step 0
    incidents: tuple[int, ...] = ()  # the verdicts that it answers


class _Record(Struct, frozen=True, kw_only=True, tag=True):
    pass


class Begin(_Record, frozen=True):
    """A job starts. Epochs, quarantine and history carry over from any earlier job."""

    job: Job
    restore: Checkpoint | None = None
    moves: dict[int, str] = {}  # the decider fills these in, for hosts that may not run ranks
    parked: tuple[int, ...] = ()


class Ruling(_Record, frozen=True):
    """A verdict, with its evidence. Incidents are numbered from 1 in ledger order."""

    verdict: Verdict
    bundle: bytes  # as firstfault.attribution.bundle.encode gives it
    plan: Plan | None = None
    held: str = ""  # why a plan that is needed has to wait
    would_plan: Plan | None = None  # in observe-only mode
    spent_s: dict[str, float] = {}  # "notice", "acknowledge" and "decide"


class Replan(_Record, frozen=True):
    """A plan with no new verdict: one that had to wait, a refill, or an operator's."""

    plan: Plan


class Dismiss(_Record, frozen=True):
    """The job moved again before its time-out, so these incidents close with no plan."""

    incidents: tuple[int, ...]


class SitOut(_Record, frozen=True):
    replicas: tuple[int, ...]
    reason: str
    bundle: bytes


class Regroup(_Record, frozen=True):
    """Ranks gave up on an operation and no cause remains. All redo the step; none restarts."""

    reason: str
    bundle: bytes


class Admit(_Record, frozen=True):
    replicas: tuple[int, ...]


class Healed(_Record, frozen=True):
    """These replicas have trained with the others, so they hold the state."""

    replicas: tuple[int, ...]


class Checkpointed(_Record, frozen=True):
    checkpoint: Checkpoint


class AddSpares(_Record, frozen=True):
    hosts: tuple[str, ...]


class Release(_Record, frozen=True):
    hosts: tuple[str, ...]


class Pause(_Record, frozen=True):
    reason: str = ""


class Resume(_Record, frozen=True):
    pass


class Stop(_Record, frozen=True):
    """The ranks are to checkpoint and exit."""


class End(_Record, frozen=True):
    reason: Literal["finished", "stopped", "terminated"]
    checkpoint: Checkpoint | None = None


class Note(_Record, frozen=True):
    """A fact with no effect on the job: a hook was delivered, an operator ran `recover`."""

    topic: str
    text: str


class Evict(_Record, frozen=True):
    """An operator takes hosts out of service. The decider fills in the plan."""

    hosts: tuple[str, ...]
    reason: str = ""
    plan: Plan | None = None


class FullRestart(_Record, frozen=True):
    """An operator's request, which is recorded as a Replan."""

    reason: str


Record = (
    Begin | Ruling | Replan | Dismiss | SitOut | Regroup | Admit | Healed | Checkpointed
    | AddSpares | Release | Pause | Resume | Stop | End | Note | Evict
)  # fmt: skip
Request = Begin | AddSpares | Release | Pause | Resume | Stop | Note | Evict | FullRestart


class Entry(Struct, frozen=True, kw_only=True):
    """The value in one ledger slot."""

    format: int = FORMAT
    record: Record
    by: str  # the coordinator that proposed it
    wall_ns: int  # by that coordinator's clock, for display
    actor: str = ""  # the operator who asked for it, if one did
    request_id: str = ""  # makes an operator's retry count once


_decoder = msgspec.msgpack.Decoder(Entry)


def encode(entry: Entry) -> bytes:
    return msgspec.msgpack.encode(entry)


def decode(value: bytes) -> Entry:
    entry = _decoder.decode(value)
    if entry.format != FORMAT:
        raise ValueError(f"a ledger record has format {entry.format}; this release reads {FORMAT}")
    return entry


def plan_of(record: Record) -> Plan | None:
    return record.plan if isinstance(record, Ruling | Replan | Evict) else None
