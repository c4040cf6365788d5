"""What a simulated rank asks of its shell, and what it lets the harness observe."""

from typing import Literal

from msgspec import Struct

from firstfault.rank.checkpoints import Learn, Load, Save
from firstfault.rank.fence import Sender
from firstfault.rank.routes import Address
from firstfault.sim.rank.messages import Message

StepPhase = Literal["compute", "allreduce", "commit"]


class Post(Struct, frozen=True, gc=False):
    """For the training network, which is reliable and keeps each pair's order."""

    to: tuple[Address, ...]
    message: Message


class Log(Struct, frozen=True, gc=False):
    text: str
    epoch: int  # in which it arose


class Applied(Struct, frozen=True, gc=False):
    rank: int
    generation: int
    lineage: int
    step: int  # steps applied, this one included
    view: int  # in which it was reduced
    members: tuple[int, ...]  # the replicas whose gradients it holds
    state: int
    took_s: float
    batches: tuple[int, ...] | None = None  # whose batches those were, in a job with shadows


class Extra(Struct, frozen=True, gc=False):
    """The rank's replica has more to do in a step than if the job had just `dp` replicas."""

    replica: int
    lineage: int
    step: int  # as in `Applied`


class Spoiled(Struct, frozen=True, gc=False):
    """The sum that the rank is about to apply holds a gradient that a fault made wrong."""

    lineage: int
    step: int  # as in `Applied`


class Computing(Struct, frozen=True, gc=False):
    """The rank begins the passes of a step. A new process's warm-up is not told."""

    rank: int
    step: int  # steps applied before it


class Loaded(Struct, frozen=True, gc=False):
    """The rank took its state from a checkpoint or a donor."""

    rank: int
    generation: int
    lineage: int
    step: int
    state: int


class ResyncBegan(Struct, frozen=True, gc=False):
    rank: int
    generation: int
    donor: str  # a host, or "" for a checkpoint


class Refused(Struct, frozen=True, gc=False):
    rank: int
    sender: Sender
    act: str
    reason: str


class Reached(Struct, frozen=True, gc=False):
    """The rank stands at the phase that it was asked to hold at."""

    rank: int
    phase: StepPhase


class Exit(Struct, frozen=True, gc=False):
    code: int  # negative for a signal


Effect = (
    Post | Log | Computing | Applied | Loaded | ResyncBegan | Refused | Reached | Exit
    | Extra | Spoiled | Save | Load | Learn
)  # fmt: skip
