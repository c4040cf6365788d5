"""Tells of what a review has found: in the rank's log, and to its agent as evidence."""

from collections.abc import Callable, Mapping
from functools import cached_property
from math import isfinite

from firstfault.evidence.comparisons import Comparison
from firstfault.rank.numbers.losses import WRECKED, Losses
from firstfault.rank.numbers.measures import Measure
from firstfault.rank.numbers.review import ALONE, GROSS, PATROL_STEPS, Memory, Review, Summary
from firstfault.torch.checks import untracked
from firstfault.torch.transport.runtime import Runtime


class WitnessError(RuntimeError):
    """A new process does not train as its twins do. On a second host, that is the script's."""

    __module__ = "firstfault.torch"


class Findings:
    def __init__(self, runtime: Runtime, weights: Callable[[], Measure]) -> None:
        self._runtime, self._replica = runtime, runtime.replica
        self._published: tuple[Comparison, ...] = ()
        self._unverified = ""
        self._weights, self._weights_norm = weights, -1.0  # as of the last patrol's step

    @cached_property
    def _losses(self) -> Losses:
        """Not sooner, since a prepared process has no generation."""
        return Losses(self._runtime.topology, self._runtime.sender)

    def note(
        self, review: Review, step: int, batches: Mapping[int, int], name: Callable[[int], str]
    ) -> None:
        """Raises WitnessError if this process is not to train."""
        batches = {replica: self._runtime.ties.batch(each) for replica, each in batches.items()}
        view = self._runtime.driver.view
        if failed := review.failed.get(self._replica):
            tensors = sorted(
                self._losses.comparison(failed, review, view, step, batches, name).tensors
            )
            if self._runtime.is_canary:
                self._runtime.halt_rollout(f"computes other gradients for {', '.join(tensors)}")
            raise WitnessError(
                "this process does not train as its twins do: from the same weights and batch, it "
                f"computes other gradients for {', '.join(tensors)}. Unless its host is broken, "
                "the script holds state that it does not track, such as a setting that was changed "
                "at an earlier step; give that to job.track"
            )
        for lost in self._losses.note(review, view, step, batches, name):
            self._runtime.say(lost.describe())
        self._publish()

    def is_suspect(self, step: int) -> bool:
        return self._losses.is_suspect(step)

    def note_weights(
        self, digests: Mapping[int, int], twins: Mapping[int, Summary], step: int
    ) -> None:
        """They are not all the same."""
        runtime, since = self._runtime, {replica: each.since for replica, each in twins.items()}
        others = {digests[r] for r, each in twins.items() if each.code != runtime.code}
        if runtime.is_updated and others and digests[self._replica] not in others:
            runtime.halt_rollout("makes another update from the same gradients")
        if not (others or untracked.may_explain_weights(self._replica, digests, since, step)):
            self._losses.note_weights(digests, step)
            self._publish()
        self.check_weights(digests, since, step)

    def check_weights(
        self, digests: Mapping[int, int], since: Mapping[int, int], step: int
    ) -> None:
        """They differ from a twin's, or one is about to copy them. Ending costs only time."""
        if self._losses.can_be_healed(digests, since, step) or not isfinite(self._weights_norm):
            return
        now = self._weights()
        if not now.is_finite or now.norm > GROSS * self._weights_norm > 0:
            raise RuntimeError(WRECKED)

    def _publish(self) -> None:
        if self._published != self._losses.latest:
            self._published = self._losses.latest
            self._runtime.position.publish(comparisons=self._published)

    def begin_from(self, memory: Memory) -> None:
        self._losses.begin_from(memory)

    def note_decided(
        self, review: Review, memory: Memory, step: int, batches: Mapping[int, int]
    ) -> None:
        runtime = self._runtime
        self._losses.note_decided(memory, step)
        self._publish()
        if self._weights_norm < 0 or step % PATROL_STEPS == 0:
            self._weights_norm = self._weights().norm
        if self._replica in review.bad_batches:
            batch = runtime.ties.batch(batches[self._replica])
            runtime.say(
                f"batch {batch} of step {step} gives an unusual gradient on every "
                "host that computes it, so it is the data's, and counts as it is"
            )

    def note_no_twins(self) -> None:
        self.note_unverified("", ALONE)

    def note_unverified(self, for_the_loop: str, for_now: str) -> None:
        """Before the step's update."""
        runtime, why = self._runtime, for_the_loop or for_now
        if why == self._unverified:
            return
        self._unverified = why
        runtime.position.publish(unverified=why)
        is_said = runtime.shard > 0 and why in (for_the_loop, ALONE)  # by the first shard
        if why and not is_said and (why == ALONE or runtime.driver.writer == self._replica):
            runtime.say(f"gradients are unverified{' for now' * (not for_the_loop)}, since {why}")
