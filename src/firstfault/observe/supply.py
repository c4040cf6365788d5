"""What a plan is made from, beyond the ledger: one coordinator's sight of the hosts right now."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field

from firstfault.job.view import Checkpoint, PassedOver


@dataclass(frozen=True)
class Supply:
    spares: Sequence[str] = ()  # in the pool, healthy and idle; best first
    unreachable: Collection[str] = ()
    checkpoint: Checkpoint | None = None  # the latest that is complete
    suspected: Collection[str] = ()  # hosts that may soon need a spare of their own
    away: Collection[str] = ()  # hosts that are known to be off the training network
    lost_together: Collection[str] = ()  # hosts that lately fell silent as another one did
    timed_out: Collection[int] = ()  # incidents whose trouble has outlasted the time-out
    hopeless: Collection[int] = ()  # those that the job cannot get over, whether timed out or not
    wall_ns: int = 0
    unfit: Collection[str] = ()  # holders on which no rank may start: `supplies.is_unfit`
    unready: Collection[str] = ()  # holders that would not do as spares, if only for the moment
    dead: Collection[int] = ()  # replicas of which a process has ended
    finished: Collection[int] = ()  # replicas of which every script has run to its end
    ended: Mapping[str, int] = field(default_factory=dict)  # writers that can tell `ended_below`
    unseen: Callable[[], Collection[str]] = tuple  # writers that may have saved, unknown to all
    unstarted: Collection[str] = ()  # holders that are silent, and have run no rank of this job
    passed_over: PassedOver | None = None  # the latest

    @property
    def restore(self) -> Checkpoint | None:
        """What the ranks of a full restart would load."""
        if self.passed_over and self.passed_over.checkpoint == self.checkpoint:
            return Checkpoint(self.passed_over.checkpoint.lineage, self.passed_over.step)
        return self.checkpoint
