"""What a real elastic rank pays beside its passes and its messages' delay, in one table.

The rank is one of a 405-billion-parameter job with 10 s steps. It has 6 GB each of gradients and
weights, 44 GB of state, and a port of 400 Gbit/s. Eight share a host. Each row is what the shipped
code costs it by default, so a change to that code changes its row. A row is *measured* if it comes
from a rate that was timed on this code, and *estimated* if from the hardware's rates alone.

journal/an-honest-simulator.md has the earlier rows, and what each one cost the job.
"""

from typing import Literal, NamedTuple

from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank import copies

STEP_S = 10.0
SMALL_STEP_S = 2.0  # a job with shorter steps stands for a small one, whose fixed costs are less
COMPARE_STEPS = 100  # twins hash their whole state this often, and save a checkpoint
TEST_PASSES = 2  # for which a test holds the step. The driver decides this
FALSE_ALARM_SHARE = 0.0004  # of steps, which odd batches hold for a test. See docs/numbers.md


class Row(NamedTuple):
    seconds: float
    basis: Literal["measured", "estimated"]
    source: str
    per_replica_s: float = 0.0
    shared_s: float = 0.0  # which the replicas divide among them
    follows_the_model: bool = True  # so it is in proportion to the step

    def at(self, step_s: float, replicas: int) -> float:
        scale = step_s / STEP_S if self.follows_the_model else min(1.0, step_s / SMALL_STEP_S)
        return scale * (self.seconds + self.per_replica_s * replicas + self.shared_s / replicas)


TABLE = {
    "form_s": Row(
        0.7, "measured",
        "Aborting an NCCL group of a few ranks on one H200 and forming the next took 0.6 to 1.0 s",
        follows_the_model=False,
    ),
    "sum_s": Row(0.24, "estimated", "A ring's two passes over the gradients, at the port's rate"),
    "reports_s": Row(
        0.005, "estimated",
        "Two rounds over a tree of twins take 16 hops. They and the bookkeeping for each replica "
        "were measured at under 2 ms and at 3 microseconds of CPU",
        per_replica_s=3e-6, follows_the_model=False,
    ),
    "screen_s": Row(0.016, "estimated", "Eight passes over gradients, mean or weights, at 3 TB/s"),
    "digest_s": Row(0.02, "estimated", "1.3 passes over the state, at that rate"),
    "weights_s": Row(
        1.33, "estimated",
        "All of a host's copies come by TCP through its one address, so through one such port. "
        "benchmarks/joiner_copy.py measured 72% of a bare socket's rate",
    ),
    "hidden_s": Row(0.05, "estimated", "A manifest, the small tensors and a load, in Python"),
    "copy_s": Row(9.8, "estimated", "The whole state, at that rate"),
    "save_s": Row(
        0.01, "measured",
        "Listing 256 tensors took 10 ms. Copying and hashing slices of the state, and then of the "
        "next mean, ran at 4 GB/s on one CPU core. A GPU should be quicker",
        shared_s=15.0,
    ),
}  # fmt: skip


class Costs(NamedTuple):
    form_s: float  # for each new group across replicas, in the background
    sum_s: float  # which an unchanged script pays too, so `step_s` includes it
    reports_s: float  # with each sum, and twice when batches are lent
    screen_s: float  # with each sum
    digest_s: float  # of the whole state
    weights_s: float  # until a joiner can begin its passes
    hidden_s: float  # the same, if it begins them on old weights
    copy_s: float  # until it has the rest too
    save_s: float  # for which a checkpoint holds every replica
    replicas: int  # of the job that it pays for

    def hides_copy(self, job: Job, view: View, replica: int) -> bool:
        is_worth = copies.is_worth_hiding(self.weights_s, self.replicas, job.timing.step_s)
        return is_worth and replica not in view.switched

    @classmethod
    def of(cls, step_s: float, replicas: int) -> "Costs":
        """A job of one replica has nobody to check or to tell."""
        unpaid = ("reports_s", "screen_s", "digest_s") if replicas == 1 else ()
        paid = {
            name: row.at(step_s, replicas) * (name not in unpaid) for name, row in TABLE.items()
        }
        return cls(**paid, replicas=replicas)
