"""The API's requests and answers. `--json` on the command line prints the same objects."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from firstfault.attribution.verdict import Claim, Cleared, HostLead, Outcome, Verdict
from firstfault.evidence.events import Lane
from firstfault.job.diagnosis import TestResult
from firstfault.ledger.status import Quorum
from firstfault.observe.observed import SlowHost, StepTime, Suspect
from firstfault.pool.lifecycle import HostState
from firstfault.pool.standing import Kind
from firstfault.records import FollowUp, Plan
from firstfault.wire.members import Location

MAX_POSTED_EVENTS = 1000
MAX_PAGE_EVENTS = 5000

STALE_HEADER = "Firstfault-Stale"  # set when no majority confirmed that an answer is current

Standing = Literal[
    "holding", "spare", "quarantined", "suspect", "evicted", "absent", "held", "retired"
]
# later: its error was stored after the verdict, which therefore says nothing of it.
Relation = Literal["root", "candidate", "chain", "waits", "unrelated", "later"]
Stage = Literal["queued", "running", "passed", "failed", "inconclusive"]
# quiet: no step or move has come for a while, and no host calls that a stall. unheard: too little
# is heard to tell. held: no rank can make progress, and no plan is allowed.
Condition = Literal[
    "waiting",
    "starting",
    "training",
    "stalled",
    "degraded",
    "stopping",
    "ended",
    "quiet",
    "unheard",
    "held",
]


class Cost(Struct, frozen=True):
    """What the job lost. Once settled it is the same on every coordinator, and never changes."""

    lost_s: float | None  # by the replicas that trained on; None in an earlier release's ledger
    replica_steps_dropped: int
    settled: bool  # otherwise it is the cost so far
    shared: bool = False  # it is an equal share of what overlapping disturbances cost
    counts_redone: bool = True  # not for a script with no steps, whose redone work is unseen
    margin_s: float = 0.0  # by which `lost_s` may be off, going by how much the usual steps vary
    unheard_s: float = 0.0  # of `lost_s`, with no training host heard, so perhaps not lost
    brief: str = ""  # those three in words
    text: str = ""  # all of it in words


class DiagnosisRow(Struct, frozen=True):
    """One that has ended, as it concerns one host."""

    number: int
    slot: int  # of the entry that ordered it
    wall_ns: int  # when it ended
    outcome: Literal["passed", "failed", "inconclusive"]
    reason: str
    incident: int | None  # that led to it
    results: tuple[TestResult, ...]
    dead_paths: tuple[str, ...]  # the hosts to which it found one


class Tested(Struct, frozen=True):
    """How far the diagnosis of one of an incident's hosts has got."""

    host: str
    stage: Stage
    ended: DiagnosisRow | None = None  # the latest that the incident led to


class IncidentRow(Struct, frozen=True):
    number: int
    wall_ns: int
    epoch: int
    outcome: Outcome
    hosts: tuple[str, ...]
    summary: str
    status: str
    action: str  # what was done about it, or why nothing was
    closed: Literal["", "resumed", "replaced", "confirmed", "ended"] = ""  # "" while it is open
    closing: str = ""  # the same in words, with its reason
    cleared_by: int | None = None  # the incident that showed its hosts to be sound
    cost: Cost | None = None
    claim: Claim | None = None  # the verdict's, which never changes; None if it names nobody
    switches: tuple[str, ...] = ()
    broken: tuple[str, ...] = ()  # those of its hosts that it, or anything since, shows to be
    shown: str = ""  # those three in words
    tested: tuple[Tested, ...] = ()
    diagnosis: str = ""  # the same in words
    provisional: bool = False  # its hosts may return. The verdict's own flag never clears
    leads: tuple[HostLead, ...] = ()  # the likeliest first. None of them is blamed
    superseded_by: int | None = None  # the incident that restarted its replica before that trained
    supersedes: tuple[int, ...] = ()


class Against(Struct, frozen=True):
    """One of the reasons against a host. Its standing follows from the gravest."""

    kind: Kind
    text: str
    wall_ns: int
    incident: int | None = None


class HostRow(Struct, frozen=True):
    host: str
    standing: Standing
    place: int | None
    replicas: tuple[int, ...]
    doing: str  # as the answering coordinator sees it now; "" from a data directory
    strikes: int
    reason: str  # why it is set aside
    against: tuple[Against, ...] = ()  # oldest first
    state: HostState = HostState.RETIRED
    diagnosis: DiagnosisRow | None = None  # its latest
    awaits_diagnosis: bool = False  # or is in one
    unwell: str = ""  # why its latest health check failed


class Status(Struct, frozen=True, kw_only=True):
    coordinator: str  # that answered; "" for a data directory
    job: str
    condition: Condition
    headline: str
    attention: tuple[str, ...]  # what needs an operator now
    notes: tuple[str, ...]  # what can wait
    held: str = ""  # why, if the condition is "held"
    ended: str = ""  # how, if the condition is "ended": as `records.End` says
    failure: str = ""  # why, if the job ended as failed
    slot: int
    epoch: int
    view: int
    step: int
    progress_age_s: float | None = None  # since that step or, with no steps, since a rank moved
    checkpoint_step: int | None  # of the checkpoint that a full restart would load
    checkpoints: tuple[int, ...] = ()  # the steps that a rollback may name, the latest first
    ranks: int
    hosts: int
    replicas: int  # the standbys too
    training: int  # 0 while the job does not move
    standby: int = 0  # how many the job was given
    standbys_left: int = 0  # how many more replicas can leave with steps still at full strength
    standing_by: tuple[int, ...] = ()  # the replicas that train with no seat
    wanted_replicas: int = 0  # the standbys too, while a resize waits for its plan
    healing: tuple[int, ...]
    parked: tuple[int, ...]
    paused: bool
    observe_only: bool
    elastic: bool = False  # otherwise it cannot be asked for a checkpoint
    suspects: tuple[Suspect, ...]
    stalled_hosts: int
    unheard: tuple[str, ...]
    spares: tuple[str, ...]
    ready_spares: tuple[str, ...]
    aside: tuple[HostRow, ...]
    removed: dict[str, str] = {}  # by `spares remove`: each host, and who asked
    diagnosing: tuple[str, ...] = ()  # hosts whose tests are running
    incidents: int
    last_incident: IncidentRow | None
    quorum: Quorum | None


class Milestone(Struct, frozen=True):
    name: str
    after_s: float | None  # since the verdict, by coordinators' wall clocks; None until reached


class Sighting(Struct, frozen=True):
    """A host's first alarming record in an incident, placed by its clock and by cause."""

    host: str
    text: str
    clock_order: int | None  # from 1; None for a host that logged nothing
    after_ms: float | None  # since the earliest stamp
    relation: Relation


class Ordering(Struct, frozen=True):
    hosts: int  # that logged an alarming record
    sightings: tuple[Sighting, ...]  # the earliest few and the chain's, in causal order
    more: bool  # the store is not searched to its end yet; asking again goes on with that
    cleared: tuple[Cleared, ...] = ()  # by the errors read so far, until it has its follow-up


class Swap(Struct, frozen=True):
    place: int
    left: str  # "" if the place was vacant
    came: str  # "" if it is left vacant


class IncidentDetail(Struct, frozen=True, kw_only=True):
    incident: IncidentRow
    verdict: Verdict
    plan: Plan | None
    would_plan: Plan | None
    swaps: tuple[Swap, ...] = ()
    follow_up: FollowUp | None = None  # once its storm has passed
    completed: Verdict  # `verdict`, with the follow-up's waits and cleared hosts
    logged: str = ""  # the same storm, in words
    milestones: tuple[Milestone, ...]
    replacing: dict[str, str]  # each host that is still healing -> its phase
    spent_s: dict[str, float]  # from the fault to the survivors' regrouping, stage by stage
    advice: tuple[str, ...] = ()  # what to do about its hosts
    arose_in: int = 0  # the epoch that its events are stamped with
    sat_out_s: float | None  # how long the others had trained on without it, at the verdict
    sat_out_because: str = ""
    needed_by: int = 0  # ranks that could not end their step without its hosts, waiting yet or not
    storm: dict[str, int]  # stored events of the epoch in which it arose, by "role/kind"


class Mention(Struct, frozen=True):
    incident: int
    part: Literal[
        "root", "candidate", "lead", "cleared", "victim", "restarted", "replacement", "bystander"
    ]
    because: str
    claim: Claim | None = None  # for a root or a candidate


class Logged(Struct, frozen=True):
    """A host's errors while these incidents lasted, or else the rest of those in their epoch."""

    incidents: tuple[int, ...]
    kinds: dict[str, int]  # by "role/kind"
    roots: tuple[str, ...]  # that those incidents' verdicts name; none for the rest
    because: str
    path: tuple[str, ...]  # how it depended on them
    sample: str


class HistoryRow(Struct, frozen=True):
    slot: int
    wall_ns: int
    kind: str
    text: str
    by: str
    actor: str
    routine: bool = False  # a checkpoint, or a stamp of the job's pace


class Why(Struct, frozen=True):
    host: HostRow
    answer: str
    mentions: tuple[Mention, ...]  # newest first
    logged: tuple[Logged, ...] = ()  # in the latest incidents, newest first
    unsearched: int = 0  # older incidents, in which its errors were not looked for
    history: tuple[HistoryRow, ...] = ()  # its latest sit-outs, releases and the like, oldest first
    outside: Logged | None = None  # in the current epoch, if that has had no incident


class Share(Struct, frozen=True):
    cause: str
    times: int
    lost_s: float
    replica_steps_dropped: int
    label: str = ""  # the cause in words
    brief: str = ""  # `lost_s` and its margin in words, as in `Cost`


class Offender(Struct, frozen=True):
    host: str
    incidents: tuple[int, ...]
    lost_s: float  # of those incidents. The hosts that one names share its cost equally
    replica_steps_dropped: int
    brief: str = ""  # as in `Cost`


class Disturbance(Struct, frozen=True):
    wall_ns: int
    cause: str
    incident: int | None  # None for a sit-out or a plan that had no verdict
    cost: Cost


class Report(Struct, frozen=True, kw_only=True):
    from_ns: int
    to_ns: int
    trained_s: float  # from each job's first step to its end, within the period
    goodput: float  # the share of that which was neither lost nor missed by a replica
    lost_s: float
    margin_s: float = 0.0  # as in `Cost`
    unheard_s: float = 0.0  # likewise. It counts against `goodput`, which may so be too low
    brief: str = ""  # likewise
    goodput_brief: str = ""  # `goodput` in words, as a bound or a range if it is not known
    replica_steps_dropped: int  # that no standby made up for
    standby: int = 0  # as in `Status`, now
    standbys_left: int = 0
    unmeasured: int  # disturbances of unknown cost: they have `unheard_s`, or count as nothing
    counts_redone: bool = True  # as in `Cost`. If not, or with any unmeasured, goodput is a bound
    causes: tuple[Share, ...]  # worst first
    hosts: tuple[str, ...]  # with incidents, worst first: by their number, then by their cost
    offenders: tuple[Offender, ...]  # the same hosts
    slow: tuple[SlowHost, ...]  # than their twins now, costliest first
    steps: tuple[StepTime, ...]  # the latest that the answering coordinator has seen
    disturbances: tuple[Disturbance, ...]  # the latest, oldest first


class Layout(Struct, frozen=True):
    """Where the grid's cells are. It changes only when a job begins."""

    begun: int
    stages: tuple[str, ...]  # the label of each of a replica's cells
    places: tuple[tuple[int, ...], ...]  # for each replica
    hosts: tuple[str, ...]  # the first holder of each place
    ledger: str = ""  # tells this cluster's `begun` from another's at the same address


class Grid(Struct, frozen=True):
    begun: int
    moved: dict[int, str]
    marks: dict[str, list[str]]  # what hosts are doing -> those hosts, unless they train
    ledger: str = ""
    replicas: int = 0  # if the layout has another number, the job has been resized since


class EventQuery(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    hosts: str = ""  # a hostlist
    epoch: int | None = None
    lane: Lane | None = None
    role: str = ""
    kind: str = ""
    text: str = ""  # a part of the line, in any case
    cursor: str = ""  # a page's `cursor`, or "end" to skip what is stored so far
    limit: Annotated[int, Meta(ge=1, le=MAX_PAGE_EVENTS)] = 100


class EventRow(Struct, frozen=True):
    id: str
    host: str
    wall_ns: int
    hlc: int
    epoch: int
    rank: int | None
    role: str
    kind: str
    text: str


class EventPage(Struct, frozen=True):
    events: tuple[EventRow, ...]
    cursor: str  # only the coordinator that gave it takes it
    more: bool  # a page may be short, even empty, while there is more to search
    missing: int = 0  # events that peers hold and this coordinator is still fetching; 1 if unknown


class Posted(Struct, frozen=True, forbid_unknown_fields=True):
    """Log lines about one host, from another monitor. They are read as its agent reads them."""

    id: Annotated[str, Meta(min_length=1, max_length=200)]  # posting it again counts once
    host: Annotated[str, Meta(max_length=253)]
    lines: Annotated[
        tuple[Annotated[str, Meta(max_length=4096)], ...],
        Meta(min_length=1, max_length=MAX_POSTED_EVENTS),
    ]


class Acknowledged(Struct, frozen=True):
    events: tuple[str, ...]  # their ids


class Action(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    request_id: Annotated[str, Meta(max_length=200)] = ""  # a retry with the same id counts once
    actor: Annotated[str, Meta(max_length=200)] = ""  # as the caller states it, for the history
    reason: Annotated[str, Meta(max_length=2000)] = ""
    hosts: tuple[str, ...] = ()  # names or hostlists
    # For `start`: a job file's [job] table, with `timing` and `policy` in it. Else the last job.
    job: dict[str, Any] | None = None
    now: bool = False  # for `stop`: with no new checkpoint; for `evict`: not in turn
    failure: Annotated[str, Meta(max_length=2000)] = ""  # for `stop`: end it at once, as failed
    fresh: bool = False  # for `start`: from step 0 instead of the latest checkpoint
    # For `start`: the digest of the command that every agent must have, if it matters.
    command: Annotated[str, Meta(max_length=64)] = ""
    replicas: Annotated[int, Meta(ge=0, le=1 << 21)] = 0  # for `resize`, less the standbys
    step: Annotated[int, Meta(ge=0, lt=1 << 62)] = 0  # for `rollback`
    absent_lost: bool = False  # for `recover`: give up what only the absent coordinators hold
    # For `release`: lift only the evictions that gave this reason.
    eviction: Annotated[str, Meta(max_length=2000)] = ""


class Change(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Adds, moves or retires one coordinator."""

    verb: Literal["add", "move", "retire"]
    name: Annotated[str, Meta(max_length=253)]
    location: Location | None = None  # to add or move it; it should be running there already
    request_id: Annotated[str, Meta(max_length=200)] = ""
    actor: Annotated[str, Meta(max_length=200)] = ""


class Done(Struct, frozen=True):
    entry: HistoryRow
    plan: Plan | None = None


class Problem(Struct, frozen=True):
    detail: str
