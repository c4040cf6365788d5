"""The desired state of the running job, small enough to hand to every rank."""

from itertools import islice

from msgspec import Struct

from firstfault.job.spec import Job

MASTER_PORTS = 8  # on which an unchanged script's lives meet, in turn
MAX_KEPT = 100  # checkpoints that a heartbeat lists
UNSEEN = 0  # in `ended`, for a silent writer whose folder nobody has seen. None is known to have
PORT_TAKEN = "the ranks cannot meet on port"  # begins the one refusal that a restart can mend


class Checkpoint(Struct, frozen=True, order=True, array_like=True):
    """Names an immutable checkpoint. A rollback repeats step numbers, so a step is not enough."""

    lineage: int
    step: int  # the state after this many steps


Saved = dict[int, Checkpoint]  # the last of a ledger's earlier jobs, by the hash of a folder's path


class PassedOver(Struct, frozen=True, order=True, array_like=True):
    """A checkpoint that its own job cannot go on from, such as one at a `break`."""

    checkpoint: Checkpoint
    step: int  # that a restart begins at in its place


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
    rescuer: int | None = None  # a replica that is to save its state before a full restart
    under_way: bool = False  # the lineage has trained, so `restore` is no state to start from
    first_epoch: int = 0  # in which this job began
    fresh: bool = False  # the job began at step 0, whatever its checkpoint folder holds
    ledger: int = 0  # tells this ledger's views and lineages from those of any other
    # The checkpoint that the ledger holds, so no later plan names an earlier one. Orders bring
    # it up to date under the same `number`, since it changes nothing for the step protocol.
    recorded: Checkpoint | None = None
    last_folder: int = 0  # only in what releases up to 0.4.0 stored; now see `Saved`
    false_starts: int = 0  # this job's restarts that were begun again on another port
    halted: tuple[str, ...] = ()  # holders that end their ranks, to be tested before a held plan
    command: str = ""  # the digest of the ranks' command line, if `start` was given one
    leaving: tuple[int, ...] = ()  # replicas that are to give up their seats; none in a `regroup`
    # Only a `regroup` changes these two, and both are 0 until the job is resized.
    size: int = 0  # its seats. Replicas beyond those and the standbys are retired, and `parked`
    span: int = 0  # the most replicas that it has had, which is the `dp` that `Job.grown` takes
    rollback: int = 0  # the epoch of this job's latest. Nothing that was saved before it is pruned

    def accepts(self, job: Job, code: str, command: str) -> bool:
        """Whether a host with these digests would run what the job is to run."""
        return job.code in ("", code) and self.command in ("", command)

    def trains(self, replica: int) -> bool:
        return replica not in self.healing and replica not in self.parked

    def members(self, job: Job) -> list[int]:
        out = {*self.healing, *self.parked}
        return [replica for replica in range(job.dp) if replica not in out]

    def may_write(self, job: Job) -> list[int]:
        """The lowest replica with a seat saves checkpoints, and only ranks know which have none.

        Only these replicas' first shards are sure to hear of each one that is `recorded`.
        """
        return list(islice(filter(self.trains, range(job.dp)), job.standby + 1))

    def generation(self, replica: int) -> int:
        return self.generations.get(replica, self.lineage)

    def holder(self, job: Job, place: int) -> str:
        """A place that a later resize adds has none."""
        return self.moved.get(place, job.hosts[place] if place < len(job.hosts) else "")

    def places(self, job: Job) -> dict[str, int]:
        """Each holder's place."""
        holders = list(job.hosts)
        for place, host in self.moved.items():
            if 0 <= place < len(holders):
                holders[place] = host
        places = dict(zip(holders, range(len(holders)), strict=True))
        places.pop("", None)
        return places
