"""Messages between agents and coordinators. Batches are in firstfault.evidence.batch.

Bulk batches and their acks have a connection of their own. All else shares the urgent one.
"""

from functools import lru_cache
from typing import Literal, Self

from msgspec import Struct
from msgspec.structs import replace

from firstfault.evidence.clock import Setting
from firstfault.evidence.comparisons import Comparison
from firstfault.evidence.events import Lane
from firstfault.evidence.positions import Probe
from firstfault.job import hostlist
from firstfault.job.diagnosis import Test, TestResult
from firstfault.job.spec import MAX_RANKS, MAX_STALL_LIMIT_S, Job
from firstfault.job.view import Checkpoint, PassedOver, Saved, View

PAST_STEP = 1 << 30
MAX_UNRESOLVED = 256
LONG_STILL_S = MAX_STALL_LIMIT_S / 2  # a `most_still_s` that passes this is news, and no counter

# The least advanced of a replica's ranks on one host. "training" means that each has applied
# a step with the others since it was last admitted; "down", that one has crashed or is lost.
Phase = Literal["loading", "ready", "training", "down", "terminated", "finished"]

# What a rank that holds still is doing. It is in no operation, in one of its own replica's, or in
# one across replicas; or the kernel is not running its process, as after a SIGSTOP.
Doing = Literal["idle", "inside", "across", "suspended"]

# A stall that a host has not reported, because nobody has asked. Either all its stalled ranks wait
# for others, or waiting may end there.
Untold = Literal["", "waits", "ends"]


class Late(Struct, frozen=True, array_like=True, gc=False):
    """A rank that has held still for longer than it has lately needed to."""

    rank: int
    doing: Doing
    for_s: float  # less what it declared in advance, and any time that the agent was paused
    needed_s: float | None  # by its own history; None until it has been through a whole step
    channel: str = ""  # of the operation that it is in, if inside its replica or forming a group


class Lull(Struct, frozen=True, array_like=True, gc=False):
    """A rank held still here for a while, waiting on no other replica, and moved on."""

    step: int
    point: int  # as in `Duty.points`
    lasted_s: float


WHOLE_JOB = "the whole job is to restart"  # how a `Duty.restart` ends that speaks for every replica


class Duty(Struct, frozen=True, array_like=True, gc=False):
    """A host's part in one replica."""

    replica: int
    generation: int
    phase: Phase
    view: int  # the lowest that its ranks act in
    step: int  # the lowest that its ranks have applied
    moving: bool = False  # one of them is within its usual or declared stillness
    least_still_s: float = 0.0  # since any of them last moved
    most_still_s: float = 0.0  # since all of them had
    between_steps: bool = False  # one of them is in the script's own code, between two steps
    stepped_s: float = 0.0  # since they had all applied `step`
    # How far each, from `first_rank` on, is past `step`: twice the operations that it has
    # completed, and one more while it is in another. A rank that is in a later step has PAST_STEP.
    first_rank: int = 0
    points: tuple[int, ...] = ()
    waits_across: bool = False  # every one of them is in an operation across replicas
    late: tuple[Late, ...] = ()
    lulls: tuple[Lull, ...] = ()  # the longest in `step`, and in the one before it
    usual_s: float = 0.0  # their longest stillness in a typical step, but for waits across replicas
    computed_s: float = 0.0  # the longest that one of them computed for in `step`; 0 if not known
    long_passes_s: tuple[float, ...] = ()  # one's latest spells of computing, if all were long
    took_s: float = 0.0  # how long `step` took on this host's own clock; 0 if not known
    declared: bool = False  # one of them holds still in a section that its script declared
    only_waits: bool = False  # each of them that counts as moving is in an operation
    has_stopped: bool = False  # one of them no longer counts as moving, and is in no operation
    has_ended: bool = False  # every one of their processes is gone
    restart: str = ""  # why one of them asks that its replica start again, with nobody blamed
    whole_view: int = -1  # the latest in which one of them decided a step that every member took
    pauses: bool = False  # all are in the script's own code between steps, and wait on nothing
    shadows: bool = False  # each has no seat, and runs a step's passes for the first time
    attempt_s: float = 0.0  # as `computed_s`, for their latest passes, even if they sit out


class Overheard(Struct, frozen=True, array_like=True, gc=False):
    """What another host's latest heartbeat said, as it told the sender in answer to a probe."""

    host: str
    duties: tuple[Duty, ...]
    age_s: float


class Heartbeat(Struct, frozen=True, array_like=True, gc=False, tag="heartbeat"):
    """Sent to every coordinator each `heartbeat_s`, and at once with news that a drop waits on."""

    incarnation: int
    slot: int  # of the latest orders, even if an earlier agent here got them; 0 before any
    begun: int  # `Orders.begun` of the job that it holds; 0 if none
    reported: int  # a watermark: the seq of its latest event with a snapshot; 0 if none
    duties: tuple[Duty, ...]  # empty only once every rank process on the host is gone
    healthy: bool  # no fatal record, ports up, and an idle host's health check has passed
    spare: bool = False  # asks to join the pool, if the job does not know this host
    code: str = ""
    checkpoint: Checkpoint | None = None  # the latest that its ranks know to be complete
    refused: int = 0  # acts of fenced ranks that this agent and its ranks have refused
    errors: int = 0  # hardware, software, link and symptom lines read since the epoch changed
    ledger: int = 0  # `Orders.ledger` of the ledger that all this is about; 0 before any
    broken: bool = False  # it has a fatal record, or its latest health check failed
    checkpoint_trouble: str = ""  # why a rank's latest checkpoint could not be saved
    refusal: str = ""  # why a rank gave up, where no restart could help
    checkpoint_folder: int = 0  # a hash of the path at which `checkpoint` was saved
    unplugged: bool = False  # a port that the job may use is down
    probes: tuple[Probe, ...] = ()  # how the hosts that it has been asked to probe respond
    overheard: tuple[Overheard, ...] = ()
    unanswered: tuple[str, ...] = ()  # hosts whose kernels answer none of its handshakes
    untold: Untold = ""
    # Nonzero if it tells of no trouble. Two with the same number differ only in their counters.
    calm: int = 0
    leaving: bool = False  # its launcher has been told to end, and is ending its ranks
    kernels_up: tuple[str, ...] = ()  # hosts whose kernels answer its handshakes
    mark: int = 0  # `Orders.mark` at `slot`; 0 if it is not known
    listed: int = 0  # the `digest` of the coordinators that it is sent to, if a file lists them
    wall_ns: int = 0  # by the host's clock, which dates its events
    setting: Setting = Setting()  # of that clock
    epoch: int = 0  # at `slot`
    address: str = ""  # what its name stands for on the training network, if it goes by name
    unresolved: tuple[str, ...] = ()  # hosts whose addresses it needs, and could not look up
    tested: tuple[TestResult, ...] = ()  # the results of the tests that it was lately asked for
    unwell: str = ""  # why its latest health check failed
    command: str = ""  # the digest of the one that its ranks run
    comparisons: tuple[Comparison, ...] = ()  # the latest that its ranks have lost to their twins
    unverified: str = ""  # why its ranks cannot be compared with those
    stuck: tuple[str, ...] = ()  # hosts that have acknowledged nothing of its ranks' for a while
    checkpoint_path: bytes = b""  # of the folder in which its ranks save
    passed_over: PassedOver | None = None  # the latest
    looked_s: float | None = None  # since the start of a look in that folder that has just ended
    has_priority: bool = False  # its stand-in would run however busy the host is
    keeps_batch: bool = False  # as in `Progress`
    standing_by: tuple[int, ...] = ()  # those of its replicas that have no seat
    still: int = 0  # as `calm`, if some of its ranks are late or stalled and nothing else is amiss
    sums_through_host: bool = False  # as in `Progress`
    by_batch: bool = False  # as in `Progress`
    kept: tuple[int, ...] = ()  # as in `Progress`
    may_thin: bool = False  # as in `Progress`


class PackedJob(Struct, frozen=True, array_like=True):
    """Every host is sent the list of all hosts, so it travels as a hostlist, with no switches."""

    shape: Job
    hosts: str
    spares: str

    @classmethod
    def of(cls, job: Job) -> Self:
        lists = map(hostlist.compress, (job.hosts, job.spares))
        return cls(replace(job, hosts=(), spares=(), switches=()), *lists)

    def unpack(self) -> Job:
        return replace(self.shape, hosts=_expand(self.hosts), spares=_expand(self.spares))


@lru_cache(maxsize=2)
def _expand(hosts: str) -> tuple[str, ...]:
    return tuple(hostlist.expand(hosts, MAX_RANKS))


GROWING = ("moved", "generations", "returned")  # of a view; within a lineage no key is removed


class Orders(Struct, frozen=True, array_like=True, gc=False, tag="orders"):
    """What the ledger adds up to, for an agent. A higher `slot` supersedes a lower."""

    slot: int  # how many records that is
    begun: int  # `slot` when the job began
    job: PackedJob | None  # left out when the agent is known to hold it
    view: View
    running: bool  # False once the job has ended: stop every rank
    # Replicas that have not trained in their generation yet. Only their ranks may be started;
    # any other rank that should run here and does not is lost, with its state.
    unproven: tuple[int, ...]
    released: dict[str, int]  # host -> `slot` when an operator last cleared its fatal records
    hlc: int
    ledger: int = 0  # tells this ledger from any other, whose slots and generations mean nothing
    # If set, `released` and the view's GROWING tables have only what has changed since this
    # slot. They grow with every swap, and every host is sent them at each record.
    amends: int = 0
    # Host -> the stamp up to which its links' errors are another's. In an amendment, the new ones.
    echoed: dict[str, int] = {}
    mark: int = 0  # tells the record before `slot` from one that takes its place after a restore
    renewals: dict[int, int] = {}  # each identity that a restore gave it -> `slot` at the time
    unrecorded: tuple[str, ...] = ()  # those of `released` of which no fatal record was known
    recovers: tuple[int, ...] = ()  # the `mark` of each `recover` among the records
    saved: Saved | None = None  # comes with `job`

    def after(self, held: "Orders | None") -> "Orders | None":
        """These orders in full, or None if they do not follow from what their receiver holds.

        They may amend others, or be of a history that a `recover` has given up.
        """
        known = held.recovers if held and held.ledger == self.ledger else ()
        if self.recovers[: len(known)] != known:
            return None
        if not self.amends:
            return self
        if held is None or held.ledger != self.ledger or held.slot < self.amends:
            return None
        old, new = held.view, self.view
        tables = {name: getattr(old, name) | getattr(new, name) for name in GROWING}
        view = replace(new, **tables)
        return replace(self, view=view, released=held.released | self.released, amends=0)


class Ask(Struct, frozen=True, array_like=True, gc=False, tag="ask"):
    """Asks an agent for evidence. Asking again changes nothing."""

    probe: tuple[str, ...] = ()  # probe these hosts, and report their results and any change
    relay: tuple[str, ...] = ()  # the same, and also pass on their faults and snapshots
    report: bool = False  # report now, if a rank has moved since the latest snapshot
    watch: bool = False  # for a while, let no report wait for its turn; `report` implies it
    refresh: bool = False  # report now even if nothing has moved, for the ages
    check: tuple[str, ...] = ()  # probe these too, but an answer is told only in heartbeats
    handshake: tuple[str, ...] = ()  # see if their kernels answer; one that does is a control
    addresses: dict[str, str] = {}  # by host, in answer to `Heartbeat.unresolved`
    test: Test | None = None  # run this, as part of a diagnosis
    look_in: bytes = b""  # the job's checkpoint folder, whose latest the heartbeats are to give
    look_up: tuple[str, ...] = ()  # report whether storage answers for these paths, and any change


class Ack(Struct, frozen=True, array_like=True, gc=False, tag="ack"):
    """These batches are synced on the sender's disk."""

    incarnation: int
    lane: Lane
    firsts: tuple[int, ...]
    # The latest life of each coordinator that the sender knows of, its own included. An ack
    # from a life that any other ack shows to be over does not count toward a majority.
    lives: dict[str, int]
    members: int = 0  # the number of the list of coordinators under which alone it counts
    listed: int = 0  # and that list's `digest`


class Unheard(Struct, frozen=True, array_like=True, gc=False, tag="unheard"):
    """Between coordinators: the hosts that the sender has missed heartbeats from, and how long."""

    silent_s: dict[str, float]
    asks: tuple[str, ...] = ()  # idle hosts that it does not hear: are they ready for a place?
    ready: dict[str, str] = {}  # those that it was asked about and are, each with its code
    # Hosts that it misses only since after a plan ended their ranks, each with that plan's stamp.
    outlived: dict[str, int] = {}
    hears_more: bool = False  # it is up to date, and hears a host that a peer has long missed
