"""What a rank tells its agent."""

from msgspec import Struct

from firstfault.evidence.comparisons import Comparison
from firstfault.evidence.positions import BlockedOn, Op, RankState
from firstfault.job.view import Checkpoint, PassedOver

START_ALLOWANCE_S = 10.0  # beyond twice the job's `resync_s`, until a rank first publishes
SLICE = " slice"  # follows the address of a GPU of which a rank has only a MIG instance


class Progress(Struct, frozen=True, array_like=True, gc=False):
    """What a rank publishes. The first six fields, and any namesake, are as in `Position`."""

    view: int
    step: int
    enqueued: int
    state: RankState  # loading, ready, running or failed; finished just before a clean exit
    pending: tuple[Op, ...]
    done: dict[str, int]
    moved_at_s: float  # on the host's monotonic clock. Giving up on an operation is not a move
    allowed_s: float = 0.0
    noticed: bool = False
    epoch: int = 0  # of the view that it acts in
    regroup: int = 0  # likewise
    trained: bool = False  # it has applied a step with the others since it was last admitted
    checkpoint: Checkpoint | None = None  # the latest that it knows to be complete
    refused: int = 0  # acts of fenced ranks that it has refused
    awaits: tuple[int, ...] = ()
    familiar: bool = False
    timeout_s: float = 0.0
    checkpoint_trouble: str = ""  # why its latest checkpoint could not be saved
    refusal: str = ""  # why it is about to exit, where no restart could help
    between_steps: bool = False
    stepped_at_s: float = 0.0  # when it applied `step`, on the same clock as `moved_at_s`
    gpu: str = ""  # the PCI address of the GPU that it computes on, once it has one
    checkpoint_folder: int = 0  # a hash of the path at which it saves
    suspended: bool = False  # set by the agent: the kernel is not running the process
    computed_s: float = 0.0  # in all, inside steps: not waiting in operations, nor between steps
    step_computed_s: float = 0.0  # the same, for the step that it last applied
    joining: bool = False  # it waits for the job's state, or runs its first step on a copy
    warming_up: bool = False
    in_thread: bool = False
    # What the rank itself knows that it waits for. Otherwise the agent asks the kernel.
    blocked_on: BlockedOn = "unknown"
    blocked_name: str = ""
    restart: str = ""  # why its replica must start again, for no fault of any host
    comparisons: tuple[Comparison, ...] = ()  # the latest that it has lost
    unverified: str = ""  # why replicas cannot check each other's gradients
    # When its main thread last moved, if only others have since, and it waits for none of them.
    main_moved_at_s: float | None = None
    raised_at_s: float | None = None  # when an uncaught exception ended its script
    is_declared: bool = False  # the script itself has asked for its allowance
    whole_view: int = -1  # the latest in which it has decided a step that every member took
    checkpoint_path: bytes = b""  # of the folder in which it saves
    passed_over: PassedOver | None = None  # the latest
    stands_by: bool = False  # its replica has no seat, so the next step loses nothing without it
    keeps_batch: bool = False  # its loop has a global batch, so an absence makes steps longer
    # Twins are known to have this much more to compute before its wait can end, in steps' passes.
    awaited_load: float = 0.0
    sums_through_host: bool = False  # though its gradients are on a GPU. One twin says so for all
    shadows: bool = False  # it has no seat, and is not known to have more to do in this step
    attempt_s: float = 0.0  # as `step_computed_s`, for the latest passes that it has ended
    by_batch: bool = False  # any replica can train any batch of its loop
    kept: tuple[int, ...] = ()  # the steps that a rollback may name, the latest first
    may_thin: bool = (
        False  # it may delete the checkpoints that it tells of, unless a look marks them
    )
