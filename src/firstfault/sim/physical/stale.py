"""What a `stale_rejoin` tells the coordinators, in the name of ranks that were replaced.

What such ranks send to their peers is in firstfault.sim.rank.zombie.
"""

from collections.abc import Collection, Iterator, Sequence

from msgspec import Struct

from firstfault.effects import Now
from firstfault.evidence.batch import Batch, seal
from firstfault.evidence.clock import HybridClock
from firstfault.evidence.events import Event, Fault
from firstfault.evidence.positions import Position, Snapshot
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.sim import lines
from firstfault.wire.messages import Duty, Heartbeat, Phase


class Life(Struct, frozen=True):
    """The ranks that a host ran in its first epoch."""

    host: str
    ranks: Sequence[int]
    generation: int


def reports(
    job: Job, life: Life, actions: Collection[str], incarnation: int, now: Now
) -> Iterator[Heartbeat | Batch]:
    """`incarnation` must be fresh, so that only its epoch marks a message as old."""
    generation = life.generation
    if "report_done" in actions:
        replicas = sorted({Topology(job).replica(rank) for rank in life.ranks})
        phases: tuple[Phase, ...] = ("ready", "training", "finished")
        for phase in phases:
            duties = tuple(Duty(replica, generation, phase, 0, 0) for replica in replicas)
            yield Heartbeat(incarnation, 1, 1, 0, duties, healthy=True)
    if "resend_fault" in actions:
        gone = tuple(
            Position(rank, generation, 0, 0, 0, "crashed", (), {}, 0.0) for rank in life.ranks
        )
        event = Event(
            life.host, incarnation, "urgent", 1, 1, HybridClock().stamp(now.wall_ns), now.wall_ns,
            generation, 1, "software", "oom_kill", lines.render("oom_kill", life.host, now.mono_s),
            life.ranks[0], Fault("killed", (life.ranks[0],)), Snapshot(0, 0.0, gone),
        )  # fmt: skip
        yield seal([event])
