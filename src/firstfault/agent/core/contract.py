"""What goes into the agent's core, and the effects that come out."""

from collections.abc import Callable
from math import inf
from typing import Literal, Protocol

from msgspec import Struct

from firstfault.agent.core.last_words import Clue, Said
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch
from firstfault.evidence.clock import Setting
from firstfault.evidence.events import Event
from firstfault.evidence.positions import BlockedOn, RankState
from firstfault.job.diagnosis import Test, TestResult
from firstfault.job.spec import Job, Timing
from firstfault.job.view import Checkpoint, Saved, View
from firstfault.rank.progress import Progress
from firstfault.wire.messages import Duty

MEMORY_FORMAT = 1
METRIC_PREFIX = "firstfault: metric "  # a rank's log line that starts so is a step's figure


class Settings(Struct, frozen=True, kw_only=True):
    host: str
    coordinators: tuple[str, ...]
    spare: bool = False  # ask to join the pool, if the job does not know this host
    code: str = ""  # the digest of what this host would run
    command: str = ""  # likewise, of its ranks' command line
    checks_health: bool = False  # an idle host is unhealthy until `on_health` says otherwise
    health_lasts_s: float = inf  # for which a pass vouches
    max_spool_bytes: int = 64 << 20  # of unacknowledged bulk batches, compressed
    timing: Timing = Timing()  # until it has a job; see `timing_before`

    @property
    def digests(self) -> tuple[str, str]:
        return self.code, self.command


# (rank, generation) -> what that process last published, even if it has since died.
Board = Callable[[int, int], Progress | None]


Use = Literal["used", "unused", "unknown"]  # by this host's ranks


# How a main thread passes the time: "" if it sleeps in one call, or nothing shows.
Manner = Literal["", "spins", "polls", "joins"]


class Wait(Struct, frozen=True):
    """What a rank that holds still is seen to wait on."""

    on: BlockedOn = "unknown"
    name: str = ""
    stack: tuple[str, ...] = ()  # innermost frame first
    unwoken_s: float = 0.0  # since it last ran, if it waits for nothing that could explain that
    manner: Manner = ""
    is_served: bool = False  # it waits for a file, but keeps waking, so its storage answers


class Count(Struct, frozen=True, gc=False):
    """Traffic so far, through a port or to another host."""

    bytes: int = 0  # both ways
    packets: int = 0  # sent
    resent: int = 0
    stuck_s: float = 0.0  # as in `Resending`


class Counters(Struct, frozen=True, gc=False):
    at_s: float
    ports: dict[str, Count]
    aliases: dict[str, str]  # a port's other names
    peers: dict[str, Count]  # by host; one to which nothing was sent again may be left out
    rdma_bytes: int = 0  # through all ports. `peers` does not count those

    def port(self, name: str) -> Count | None:
        return self.ports.get(self.aliases.get(name, name))


class Inventory(Protocol):
    """What the host's kernel can tell. No call waits, so some give what was last read."""

    def process(self, pid: int, name: str) -> Use:
        """Of a process that a record names."""

    def wait(self, rank: int, generation: int, moved_at_s: float) -> Wait:
        """Unknown until it has been read, which the first call for a stillness begins."""

    def counters(self, now_s: float) -> Counters | None: ...

    def look_up(self, path: str, now_s: float) -> tuple[float, bool] | None:
        """When storage last answered for the path, and whether its folder was there."""

    def ran_without_agent_s(self, since_s: float) -> float:
        """For how much of the agent's pause since then another process is known to have run."""


class NoInventory:
    def process(self, pid: int, name: str) -> Use:
        return "unknown"

    def wait(self, rank: int, generation: int, moved_at_s: float) -> Wait:
        return Wait()

    def counters(self, now_s: float) -> Counters | None:
        return None

    def look_up(self, path: str, now_s: float) -> tuple[float, bool] | None:
        return now_s, False

    def ran_without_agent_s(self, since_s: float) -> float:
        return 0.0


class Record(Struct, frozen=True, array_like=True):
    """A hardware record, and how many ledger records the agent knew of when it read it."""

    kind: str
    line: str
    slot: int
    wall_ns: int = 0  # of its event, if it has had one


class Gauge(Struct, frozen=True, array_like=True):
    """What an exporter shows of one GPU."""

    metric: str
    series: str  # the GPU, and the error code where each has a series of its own
    value: str


class Started(Struct, frozen=True, array_like=True):
    rank: int
    generation: int
    ended: RankState | None = None  # how, once its exit has been judged
    stopping: bool = False
    moved_at_s: float | None = None  # by then, so that a successor does not time it afresh
    said: Said | None = None


class Memory(Struct, frozen=True, kw_only=True):
    """What an agent must still know after its own restart."""

    format: int = MEMORY_FORMAT
    slot: int = 0  # orders older than this are stale
    job: Job | None = None
    view: View = View()
    started: tuple[Started, ...] = ()
    fatal_slot: int | None = None  # set by a fatal record; a later release clears it
    deferred: Record | None = None  # a fatal record that is noted, and has convicted nobody yet
    ports_down_at_s: dict[str, float] = {}
    ledger: int = 0  # that all this is about; 0 before any orders
    # Adopted ranks of release 0.1.0, which never say that they have finished. That release's
    # memory has None here, which stands for all of `started`.
    from_first_release: tuple[tuple[int, int], ...] | None = None
    fatal: Record | None = None  # the one that set `fatal_slot`
    fatal_epoch: int | None = None
    contained: Clue | None = None
    gauges: tuple[Gauge, ...] = ()
    links: tuple[Record, ...] = ()  # the first and last errors of links that may be this host's
    mark: int = 0  # `Orders.mark` at `slot`
    # The latest that its ranks knew to be complete. The ledger may not have heard of it.
    checkpoint: Checkpoint | None = None
    checkpoint_folder: int = 0
    setting: Setting = Setting()  # the wall clock's latest jump
    failed_test: TestResult | None = None  # the ledger may not have heard of it


class Ping(Struct, frozen=True, array_like=True, gc=False, tag="ping"):
    relay: bool


class Pong(Struct, frozen=True, array_like=True, gc=False, tag="pong"):
    hlc: int
    events: tuple[Event, ...] = ()  # for a relay: the sender's faults and latest snapshot
    duties: tuple[Duty, ...] = ()  # of its latest heartbeat, which coordinators may not have heard


class Datagram(Struct, frozen=True, gc=False):
    """Send this to another host's agent on the training network. It may be lost."""

    to: str
    message: Ping | Pong


class Handshake(Struct, frozen=True, gc=False):
    """Open a TCP connection to this host, and call `on_answer` if it is accepted or refused."""

    to: str


class Spool(Struct, frozen=True, gc=False):
    """Keep this batch, and hand it to the agent's successor unless it is acknowledged."""

    batch: Batch


class Acknowledged(Struct, frozen=True, gc=False):
    """A majority of coordinators has synced this batch. Comes once for each batch."""

    batch: Batch


class Remember(Struct, frozen=True, gc=False):
    """Replace the stored memory before carrying out any later effect."""

    memory: Memory
    sync: bool  # whether it must also survive a power loss


class Announce(Struct, frozen=True, gc=False):
    """Hand this view to every rank on the host, those started later included."""

    job: Job
    view: View
    saved: Saved | None = None  # comes with a job's first, and holds for those that follow


class StartRank(Struct, frozen=True, gc=False):
    rank: int
    generation: int


class StopRank(Struct, frozen=True, gc=False):
    """Kill this process, and call `on_exit` once it is gone."""

    rank: int
    generation: int


class RunTest(Struct, frozen=True, gc=False):
    """Run this test of a diagnosis, and call `on_tested` with its result."""

    test: Test


class StopTest(Struct, frozen=True, gc=False):
    """Kill the test that is running. Its result is not wanted."""


class LookInFolder(Struct, frozen=True, gc=False):
    """Call `on_checkpoint` with the latest that is complete there, of this view's lineage."""

    path: bytes
    job: Job
    view: View


# Send and Broadcast are for coordinators, and carry a Batch or a Heartbeat.
Effect = (
    Send | Broadcast | Datagram | Handshake | Spool | Acknowledged | Remember | Announce | StartRank
    | StopRank | RunTest | StopTest | LookInFolder
)  # fmt: skip
