"""The desired state of the running job, small enough to hand to every rank."""

from collections.abc import Iterable
from typing import Literal, get_args

from msgspec import Struct
from msgspec.structs import replace

from firstfault.job.code import Code
from firstfault.job.rollback import Rollback
from firstfault.job.spec import Job

MASTER_PORTS = 8  # on which an unchanged script's lives meet, in turn
PORT_TAKEN = "the ranks cannot meet on port"  # begins the one refusal that a restart can mend

# How far a prepared process has got, least first. One that is "waiting" has own state to load
# before it can warm up. One that is "ready" has warmed up, and can join within a step.
Readiness = Literal["failed", "loading", "waiting", "ready"]


class Checkpoint(Struct, frozen=True, order=True, array_like=True, omit_defaults=True):
    """Names an immutable checkpoint. A rollback repeats step numbers, so a step is not enough."""

    lineage: int
    step: int  # the state after this many steps
    before_break: int = -1  # if it was saved at a `break`, the step of the latest that was not

    def for_a_restart(self) -> "Checkpoint | None":
        """A restarted script could not run the lines after a `break`. None is step 0."""
        if self.before_break < 0:
            return self
        return Checkpoint(self.lineage, self.before_break) if self.before_break else None


class Preparation(Struct, frozen=True, array_like=True):
    """Successors of these replicas run on reserved spares, and wait for a plan to adopt them.

    Their processes have the `ticket` in place of a generation. It is negative, and so below every
    generation: whoever fences replaced ranks refuses these too.
    """

    ticket: int
    replicas: tuple[int, ...]
    moves: dict[int, str]  # every place of those replicas -> the spare that is reserved for it
    is_updated: bool = False  # they run the view's `new_code`


def least_ready(each: Iterable[Readiness]) -> Readiness:
    return min(each, key=get_args(Readiness).index)


def is_ticket(generation: int) -> bool:
    return generation < 0


class View(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Who trains, where, and under which fencing tokens. A higher `number` supersedes a lower.

    A view whose `regroup` is above the number of the view that a rank acts in takes effect at
    once. Any other (an admission, a refill, a stop) takes effect at a step boundary that the
    ranks agree on in their vote.
    """

    number: int = 0
    epoch: int = 0
    regroup: int = 0  # the number of the latest view that took effect at once
    lineage: int = 0  # the epoch that last started every rank
    restore: Checkpoint | None = None  # what ranks of generation `lineage` load; None is step 0
    ended: dict[str, int] = {}  # whose later checkpoints they may load instead; see `Plan.ended`
    healing: tuple[int, ...] = ()  # replicas that run, and catch up, but do not train yet
    parked: tuple[int, ...] = ()  # replicas with no processes, for want of a host
    admitted: tuple[int, ...] = ()  # replicas that train now, and did not in view `regroup`
    returned: dict[int, int] = {}  # replica -> the view that last admitted it, if any has
    generations: dict[int, int] = {}  # replica -> generation, where that is not `lineage`
    moved: dict[int, str] = {}  # place -> holder ("" if vacant), where that is not the first
    stopping: bool = False  # checkpoint at the next step boundary, then exit
    rescuer: int | None = None  # a replica that sits out, and is to save the state that it holds
    under_way: bool = False  # the lineage has trained, so `restore` is no state to start from
    first_epoch: int = 0  # in which this job began
    fresh: bool = False  # the job began at step 0, whatever its checkpoint folder holds
    ledger: int = 0  # tells this ledger's views and lineages from those of any other
    # The checkpoint that the ledger holds, so no later plan names an earlier one. Orders bring
    # it up to date under the same `number`, since it changes nothing for the step protocol.
    recorded: Checkpoint | None = None
    last_folder: int = 0  # a hash of the path at which the ledger's earlier jobs last saved
    false_starts: int = 0  # this job's restarts that were begun again on another port
    prepared: tuple[Preparation, ...] = ()
    tickets: dict[int, int] = {}  # replica -> that of the processes that its generation adopted
    switched: tuple[int, ...] = ()  # replicas whose successors view `regroup` lets in at once
    rollback: Rollback | None = None  # the job's latest
    # Counts of replicas, which change only in a view that regroups. 0 stands for the job's `dp`.
    first_size: int = 0  # as the job's file gave it
    size: int = 0  # after any resize. Higher replicas are retired, and are among the `parked`
    span: int = 0  # the most that it has had, which is its `dp` in this view
    code: Code = Code()  # that replicas run, unless they are `updated`
    new_code: Code | None = None  # while a rollout is under way
    updated: tuple[int, ...] = ()  # the replicas that run that
    is_accepted: bool = False  # its gradients may differ from those of `code`

    @property
    def goes_back_to(self) -> int | None:
        """A rollback's step. It overrides `restore` until the ledger has a checkpoint after it."""
        if self.rollback and not (self.restore and self.restore.lineage >= self.rollback.epoch):
            return self.rollback.step
        return None

    @property
    def first_step(self) -> int:
        """Of its lineage, as far as the ledger knows."""
        return self.goes_back_to or (self.restore.step if self.restore else 0)

    def trains(self, replica: int) -> bool:
        is_out = replica in self.healing or replica in self.parked
        return not (is_out or 0 < self.span <= replica)

    def sized(self, job: Job) -> Job:
        return job.with_replicas(self.span or job.dp)

    def members(self, job: Job) -> list[int]:
        out = {*self.healing, *self.parked}
        return [replica for replica in range(self.span or job.dp) if replica not in out]

    def generation(self, replica: int) -> int:
        return self.generations.get(replica, self.lineage)

    def started_as(self, replica: int) -> int:
        """The generation or the ticket that its present processes are started with."""
        return self.tickets.get(replica) or self.generation(replica)

    def code_of(self, replica: int, started_as: int) -> Code:
        prepared = next((each for each in self.prepared if each.ticket == started_as), None)
        is_updated = prepared.is_updated if prepared else replica in self.updated
        return self.new_code if self.new_code and is_updated else self.code

    def preparation_of(self, replica: int) -> Preparation | None:
        return next((each for each in self.prepared if replica in each.replicas), None)

    def has_ended(self, replica: int, started_as: int) -> bool:
        """Whether the processes that were started so have been replaced, or are not wanted."""
        if not is_ticket(started_as):
            return started_as < self.generation(replica)
        return self.as_prepared(started_as) is None

    def as_prepared(self, ticket: int) -> "View | None":
        """The view in which that ticket's processes find each other. It is theirs alone."""
        adopted = Preparation(ticket, tuple(r for r, t in self.tickets.items() if t == ticket), {})
        own = next((each for each in self.prepared if each.ticket == ticket), adopted)
        if not own.replicas:
            return None
        return replace(
            self,
            moved=self.moved | own.moves,
            generations=self.generations | dict.fromkeys(own.replicas, ticket),
            healing=tuple(sorted({*self.healing, *own.replicas})),
        )

    def holder(self, job: Job, place: int) -> str:
        return self.moved.get(place, job.hosts[place] if place < len(job.hosts) else "")

    def places(self, job: Job) -> dict[str, int]:
        """Each holder's place."""
        holders = dict(enumerate(job.hosts))
        holders.update((place, host) for place, host in self.moved.items() if place in holders)
        places = dict(zip(holders.values(), holders, strict=True))
        places.pop("", None)
        return places
