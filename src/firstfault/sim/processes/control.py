"""What the director, the shares and their packs say to each other.

These carry the scenario's faults one way and observations the other. None names a command.
"""

from typing import Literal

from msgspec import Struct

from firstfault.job.view import View
from firstfault.rank.run_folder import Assignment
from firstfault.sim.history import Observation
from firstfault.sim.physical.injector import Arrival, Change
from firstfault.sim.physical.stale import Life

Signal = Literal["stop", "continue", "kill"]
Moment = Literal["launched", "step", "symptom", "told", "acked", "resync", "recovered", "reached"]


class _Message(Struct, frozen=True, tag=True):
    pass


class Cue(_Message, frozen=True):
    """A moment that a fault's trigger may be waiting for."""

    what: Moment
    at_s: float
    host: str = ""
    epoch: int = 0  # for "resync" and "recovered", the rank's generation; for "step", its lineage
    view: int = 0
    rank: int = 0
    step: int = 0
    name: str = ""  # the donor of a "resync", or the fault that was "reached"


# Between the director and a share.


class Phase(_Message, frozen=True):
    """Hosts boot, and train. After the scenario's duration agents empty their spools."""

    name: Literal["boot", "training", "drain", "finish"]


class Directive(_Message, frozen=True):
    number: int  # from 0; a share that reconnects is sent them all again
    at_s: float  # on the director's clock
    body: Phase | Change | Arrival
    next_step: int  # one that no rank has begun
    step: int  # the latest step and view, for zombies to aim at
    view: View


class Done(_Message, frozen=True):
    phase: Literal["drain", "finish"]


class Sync(_Message, frozen=True):
    """Measures the offset of a share's clock."""

    asked_s: float
    answered_s: float = 0.0


ToDirector = Cue | Done | Sync
FromDirector = Directive | Sync

# Between a share and a pack. A *tenant* is an agent or a rank, and `number` is its process id
# in the simulated world.


class Turn(_Message, frozen=True):
    change: Change
    at_s: float  # on this machine's clock


class Boot(_Message, frozen=True):
    """Start a host's agent."""

    number: int
    host: str
    alive: tuple[tuple[int, int], ...]  # (rank, generation) of processes that it may adopt
    began_s: float  # when the host began to print
    unread_s: float  # lines printed before this were read by an earlier agent, or lost


class Launch(_Message, frozen=True):
    """Start a rank."""

    number: int
    assignment: Assignment
    stale: View | None = None  # the old settings from which a rebooted host starts it unasked


class Haunt(_Message, frozen=True):
    """Start the zombies of a `stale_rejoin`."""

    number: int
    fault: str
    life: Life
    view: View
    step: int


class SendSignal(_Message, frozen=True):
    """A signal for a tenant that has no process of its own."""

    number: int
    signal: Signal


class Afflict(_Message, frozen=True):
    """Carries an Act of the physical model to the rank that it hits."""

    number: int
    fault: str
    do: Literal["rank_fault", "rank_heal"]
    what: str
    next_step: int


class RankEnded(_Message, frozen=True):
    """Tells an agent of its rank's exit."""

    number: int
    rank: int
    generation: int
    code: int | None


class Report(_Message, frozen=True):
    observations: list[Observation]


class Want(_Message, frozen=True):
    """An agent asks its host's kernel to start or to kill a rank."""

    do: Literal["start", "stop"]
    assignment: Assignment


class Ended(_Message, frozen=True):
    """A tenant with no process of its own has exited."""

    number: int
    code: int


ToPack = Turn | Boot | Launch | Haunt | SendSignal | Afflict | RankEnded | Phase
FromPack = Report | Cue | Want | Ended | Done
