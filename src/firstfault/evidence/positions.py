"""Where a host's ranks are. Positions are the job's own clock: a sparse vector of counts.

A channel inside a replica belongs to that replica's generation. Its members compare its counts
whatever views they act in. A channel across replicas belongs to one view, and only members that act
in that view compare its counts. Twins compare `(step, enqueued)`.
"""

from typing import Literal

from msgspec import Struct

# Linux refuses one probe a second. A refusal stands this long, so that two in a row may be lost.
REFUSAL_GAP_S = 3.5

RankState = Literal[
    "loading",  # starting up, loading a checkpoint, or copying state from a donor
    "ready",  # a healing rank that has caught up, and waits to be admitted
    "running",  # computing, or waiting in its oldest pending operation
    "failed",  # gave up on an operation (a time-out, a peer's error); alive or not, a victim
    "crashed",  # the script ended by a cause on this host; a fault event says which
    "terminated",  # ended by a SIGTERM that the agent did not send
    "finished",  # exited with status 0, and had given up on no operation
]
# What a rank that holds still outside any operation waits for. This can clear its host, and never
# convict it: any wait may be the effect of something that nobody has seen.
BlockedOn = Literal[
    "device",  # a call into its accelerator's driver
    "file",  # a read, write, open or lock of a file or pipe
    "store",  # a key of the job's key-value store
    "loader",  # its data loader's workers
    "thread",  # a lock, queue, thread or child of its own process
    "unknown",  # it computes or sleeps, or the host could not look
]
SHARED_WAITS = ("file", "store", "loader")  # these may be another host's doing
NOT_YET_READ = "not yet read"  # the name of an unknown wait, while the first look is under way
# A rank that has left its process group blocks nobody, however long it then takes.
UNWATCHED_S = 365 * 86_400.0


class Op(Struct, frozen=True, array_like=True, gc=False):
    channel: str  # see firstfault.job.channels
    seq: int  # counts from 1 in each channel, alike for all members that act in one view
    name: str  # "all_reduce"; compared between members, except on a send-and-receive channel


class Pause(Struct, frozen=True, array_like=True, gc=False):
    """A rank held still at this point for longer than it usually does, and then moved on."""

    step: int
    enqueued: int
    lasted_s: float
    waiting: bool = False  # in an operation, and not idle
    between_steps: bool = False
    ago_s: float | None = None  # since it ended
    usual_s: float | None = None  # how much of that is its ordinary work, once it has learned that


class Position(Struct, frozen=True, array_like=True, gc=False):
    rank: int
    generation: int
    view: int  # the number of the view that it acts in (a healing rank: the latest it knows)
    step: int  # steps applied; 0 where steps are not known
    enqueued: int  # operations enqueued since that step; twins compare (view, step, enqueued)
    state: RankState
    pending: tuple[Op, ...]  # enqueued and not completed, oldest first; kept after a failure
    done: dict[str, int]  # channel -> the last seq completed
    still_s: float  # since it last moved, less any time that the agent itself was paused
    allowed_s: float = 0.0  # stillness declared in advance: start-up, or a long section
    noticed: bool = False  # it has seen a peer's error or a time-out in this view
    # Ranks whose messages its oldest pending operation still lacks, where it can know that.
    # A replacement that has none gives the twin that it asks where the job is. No rank is blamed
    # for being here.
    awaits: tuple[int, ...] = ()
    # Its oldest pending operation has a name that it has completed in that channel before.
    familiar: bool = False
    # The time-out that the script gave the group of that operation; 0 if it gave none.
    timeout_s: float = 0.0
    # The longest that it holds still in a typical step, in this kind of operation or in none.
    usual_s: float = 0.0
    pauses: tuple[Pause, ...] = ()  # its latest, which show how long its twins may need there
    # It is in the script's own code, after one step and before the next. Never so without steps.
    between_steps: bool = False
    # Since it last completed an operation of the channel that it waits in, less its own pauses.
    # The other members were last known to move then.
    apart_s: float = 0.0
    joining: bool = False  # it waits for a step whose passes it has not run, so it is no control
    warming_up: bool = False  # it is `loading`, but runs a step's passes, and so meets their errors
    # How long it has spent on loading, less its waits. None if its start was not seen.
    loaded_s: float | None = None
    failed_after_s: float = 0.0  # how long it had been still when it was seen to give up
    suspended: bool = False  # the kernel is not running it, so it is neither working nor waiting
    woken: Pause | None = None  # the latest time that it was suspended, once that has ended
    in_thread: bool = False  # a second thread began its oldest pending operation, or its last move
    blocked_on: BlockedOn = "unknown"  # looked for only once it is stalled with nothing pending
    blocked_name: str = ""  # the path or the key, where there is one
    # Since its main thread moved, if that waits for no operation or thread, and others move.
    main_still_s: float = 0.0
    exiting: bool = False  # it has `crashed` by an exception, and its process has yet to end
    # Its main thread has not run for the stall limit, behind an undeclared allowance or a thread.
    # Behind a thread, it may also have spun for so long. Or its storage has not answered since.
    dormant: bool = False
    # Its main thread sleeps and wakes, runs an event loop or joins a thread, for who knows what.
    polls: bool = False
    spins: bool = False  # its main thread runs without a break, and makes no move
    waited_s: float = 0.0  # how far into this stillness it was last seen to sleep or wait
    excused_s: float = 0.0  # the same, of a wait for a file, a key or its data, or of polling

    @property
    def is_busy(self) -> bool:
        """Whether it waits for nothing outside its host, so that it is at work or has hung."""
        return self.spins or self.blocked_on == "device"


class Probe(Struct, frozen=True, array_like=True, gc=False):
    """How another host responds on the training network."""

    host: str
    result: Literal["answered", "refused", "silent"]  # refused: the host is up, its agent is not
    for_s: float  # how long it has given this result without a break
    # It was silent until lately. TCP backs off, so training traffic may not have resumed yet.
    recovering: bool = False
    kernel_answers: bool = False  # only its agent is silent, so the path to it is open


LookupResult = Literal["answered", "failed", "stuck"]
LOOKUP_S = 10.0  # a result counts once it has stood this long, as storage returns host by host


class Lookup(Struct, frozen=True, array_like=True, gc=False):
    """How storage responds on this host, when asked about a path."""

    path: str
    result: LookupResult
    for_s: float  # how long it has given this result without a break


class PortUse(Struct, frozen=True, array_like=True, gc=False):
    """One of the host's network ports, going by its traffic counters."""

    name: str
    used: bool  # it has carried traffic while this host's ranks communicated
    down_s: float | None = None  # how long it has been down, if it is
    resent: float = 0.0  # the share of its latest packets that had to be sent again


class Resending(Struct, frozen=True, array_like=True, gc=False):
    """The ranks' own connections to another host are losing packets, whatever probes say."""

    host: str
    resent: float  # the share of the latest packets that had to be sent again
    stuck_s: float = 0.0  # for how long nothing that was sent has been acknowledged


class Outage(Struct, frozen=True, array_like=True, gc=False):
    """A disturbance of this host that outlasted the stall limit, and then ended."""

    kind: Literal["paused", "port_down", "hang"]
    lasted_s: float


class NotedRecord(Struct, frozen=True, array_like=True, gc=False):
    """A trusted, fatal hardware record that concerns nothing that a rank has said is its own.

    It convicts only if this host's ranks die or stop with no other cause, and not as victims.
    """

    kind: str
    text: str
    wall_ns: int = 0  # when it was read; 0 if that is not known


class Snapshot(Struct, frozen=True, array_like=True, gc=False):
    """One host at one moment. It is complete in itself, so only a host's latest one matters."""

    view: int  # the highest view number known to the agent or to any of its ranks
    view_age_s: float  # since the host learned of the latest view that took effect at once
    positions: tuple[Position, ...]
    port_down_s: float | None = None  # how long a port that the job may use has been down
    probes: tuple[Probe, ...] = ()
    outage: Outage | None = None  # forgotten when a step is applied or the generation changes
    # A port has only just come back, so failed probes to or from this host may be out of date.
    port_just_back: bool = False
    noted: NotedRecord | None = None  # kept until the host is convicted or released
    # The Python stack of one rank that has stalled and waits on nobody, innermost frame first.
    stacks: dict[int, tuple[str, ...]] = {}
    watched_s: float | None = None  # since this agent started; it knows of no earlier pause
    # The exception that one such rank printed after its last move, as when it is slow to exit.
    raised: dict[int, str] = {}
    ports: tuple[PortUse, ...] = ()  # those that are down or losing packets
    resending: tuple[Resending, ...] = ()
    has_unseen_flows: bool = False  # `resending` would not show that one is dropped, as over RDMA
    lookups: tuple[Lookup, ...] = ()
