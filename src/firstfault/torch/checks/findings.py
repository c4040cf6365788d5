"""Tells of what a review has found: in the rank's log, and to its agent as evidence."""

from collections.abc import Callable, Mapping

from firstfault.rank.numbers.losses import ALONE, Losses
from firstfault.rank.numbers.review import Review
from firstfault.rank.numbers.summary import Memory
from firstfault.torch.transport.runtime import Runtime


class WitnessError(RuntimeError):
    """A new process does not train as its twins do. On a second host, that is the script's."""

    __module__ = "firstfault.torch"


class Findings:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime, self._replica = runtime, runtime.replica
        self.losses = Losses(runtime.topology, runtime.sender)
        self._unverified = ""

    def note(
        self, review: Review, step: int, batches: Mapping[int, int], name: Callable[[int], str]
    ) -> None:
        """Raises WitnessError if this process is not to train."""
        if failed := review.failed.get(self._replica):
            tensors = sorted(self.losses.comparison(failed, review, step, batches, name).tensors)
            raise WitnessError(
                "this process does not train as its twins do: from the same weights and batch, it "
                f"computes other gradients for {', '.join(tensors)}. Unless its host is broken, "
                "the script holds state that it does not track, such as a setting that was changed "
                "at an earlier step, or a count of steps; give that to job.track"
            )
        for lost in self.losses.note(review, step, batches, name):
            what = "is wrong" if lost.kind == "outvoted" else "is far from its twins'"
            self._runtime.say(
                f"rank {lost.rank}'s gradient for batch {lost.batch} of step {lost.step} {what}, "
                "and is not applied"
            )
        if review.losses or review.confirmed:
            self._runtime.position.publish(comparisons=self.losses.latest)

    def check_may_train_alone(self, step: int, memory: Memory) -> None:
        if self.losses.bars_training_alone(step, memory):
            raise RuntimeError(ALONE)

    def note_weights(self, digests: Mapping[int, int | None], step: int, memory: Memory) -> None:
        self.losses.note_weights(digests, step, memory)
        self._runtime.position.publish(comparisons=self.losses.latest)

    def note_decided(self, review: Review, step: int, batches: Mapping[int, int]) -> None:
        runtime, why = self._runtime, review.memory.unverified
        if self._replica in review.bad_batches:
            runtime.say(
                f"batch {batches[self._replica]} of step {step} gives an unusual gradient on every "
                "host that computes it, so it is the data's, and counts as it is"
            )
        if why != self._unverified:
            self._unverified = why
            runtime.position.publish(unverified=why)
            if why and runtime.shard == 0 and runtime.driver.writer == self._replica:
                runtime.say(f"gradients are unverified, since {why}")
