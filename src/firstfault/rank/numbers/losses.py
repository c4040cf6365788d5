"""The comparisons that one rank has lost, as evidence for its agent."""

from collections import Counter
from collections.abc import Callable, Mapping
from math import inf

import numpy as np

from firstfault.evidence.comparisons import APART_TIMES, MAX_KEPT, MAX_TENSORS, Comparison, Result
from firstfault.job.topology import Topology
from firstfault.rank.fence import Sender
from firstfault.rank.numbers.comparing import Outcome
from firstfault.rank.numbers.measures import Measure, distances
from firstfault.rank.numbers.review import Loss, Review
from firstfault.rank.numbers.summary import Memory, Standing

ALONE = "this rank has just computed wrong gradients, and no twin is left to check its next"
SLIPS_STEPS = 10_000  # for which a slip is remembered
MAX_ALIKE = 2  # of one replica's right results in a comparison, and of its wrong ones


class Losses:
    def __init__(self, topology: Topology, sender: Sender) -> None:
        self._topology, self._sender = topology, sender
        self._replica = topology.replica(sender.rank)
        self._kept: dict[tuple[str, int, int], Comparison] = {}
        self._slips: dict[int, int] = {}  # by step
        self._losing_step = -1
        self._unconfirmed: Comparison | None = None  # that it has lost as a shadow
        self._is_convicted = False

    @property
    def latest(self) -> tuple[Comparison, ...]:
        return tuple(self._kept.values())

    def standing(self, step: int) -> Standing:
        """By earlier steps. One that has lost enough to be named is never trusted again."""
        if self._is_convicted:
            return Standing.CONVICTED
        lost = [each for each in self._kept.values() if each.kind != "weights" and each.step < step]
        recent = [each for each in lost if step - each.step <= MAX_KEPT]
        if any(each.kind == "undecided" for each in recent):
            return Standing.SUSPECT
        has_slipped = recent or any(0 < step - at <= MAX_KEPT for at in self._slips)
        is_named = sum(each.kind == "outvoted" for each in lost) > 1
        return Standing.WATCHED if has_slipped or is_named else Standing.SOUND

    def slips(self, step: int) -> int:
        return sum(count for at, count in self._slips.items() if 0 < step - at < SLIPS_STEPS)

    def bars_training_alone(self, step: int, memory: Memory) -> bool:
        """Its error may last, and a rollback costs only time."""
        recent = (each for each in self._kept.values() if step - each.step <= MAX_KEPT)
        lasting = (each for each in recent if each.kind == "undecided" or each.wrong_results > 1)
        return memory.is_trusted and (step == self._losing_step or any(lasting))

    def note(
        self, review: Review, step: int, batches: Mapping[int, int], name: Callable[[int], str]
    ) -> list[Comparison]:
        """Returns those that are new. A step's later reviews find them all again."""
        own = (each for each in review.losses if each.replica == self._replica)
        found = [self.comparison(loss, review, step, batches, name) for loss in own]
        if stray := review.strays.get(self._replica):
            self._unconfirmed = self.comparison(stray, review, step, batches, name)
        if self._unconfirmed and self._replica in review.confirmed:
            found.append(self._unconfirmed)
        self._is_convicted |= any(each.is_lasting and each.wrong_results > 1 for each in found)
        self._losing_step = step if self._replica in review.losing else -1
        if count := review.slips[self._replica]:
            recent = {at: each for at, each in self._slips.items() if step - at < SLIPS_STEPS}
            self._slips = recent | {step: count}
        return [each for each in found if self._keep(each)]

    def note_weights(self, digests: Mapping[int, int | None], step: int, memory: Memory) -> None:
        ((usual, count),) = Counter(digests.values()).most_common(1)
        if 2 * count > len(digests) and digests[self._replica] != usual:
            rank, generation = self._sender.rank, self._sender.generation
            self._keep(
                Comparison(rank, generation, step, -1, "weights", clean_step=memory.clean_step)
            )

    def _keep(self, lost: Comparison) -> bool:
        """The first of each kind stays, since many steps may pass between two heartbeats."""
        is_new = (key := (lost.kind, lost.step, lost.batch)) not in self._kept
        kept = [*(self._kept | {key: lost}).items()]
        firsts = {each[1].kind: each for each in reversed(kept)}.values()
        self._kept = dict(each for each in kept if each in (*firsts, *kept[-MAX_KEPT:]))
        return is_new

    def comparison(
        self,
        loss: Loss,
        review: Review,
        step: int,
        batches: Mapping[int, int],
        name: Callable[[int], str],
    ) -> Comparison:
        sender, twins = self._sender, self._topology.data_group
        results, (outcome, right, wrong), noise = loss.results, loss.judgement, review.noise
        ours = [at for at in wrong or range(len(results)) if results[at].by == self._replica]
        theirs = right or [at for at, each in enumerate(results) if each.by != self._replica]
        excess = np.zeros((max(len(results), 1), len(noise)))  # over the noise, in each tensor
        if ours and theirs:
            excess = np.array(
                [distances(m, results[theirs[0]].measure) / noise for _, m in results]
            )
        own = excess[ours[0] if ours else 0]
        order = np.argsort(-own, kind="stable")[:MAX_TENSORS]
        scale = float(noise[order[0]])
        tensors = [name(int(at)) for at in order if own[at] > APART_TIMES]
        kinds = [(each.by, at in wrong) for at, each in enumerate(results)]
        shown = [at for at, kind in enumerate(kinds) if kinds[:at].count(kind) < MAX_ALIKE]
        return Comparison(
            sender.rank,
            sender.generation,
            step,
            batches.get(loss.of, -1),
            "outvoted" if outcome == Outcome.DECIDED else "undecided",
            tuple(tensors),
            scale,
            tuple(
                Result(twins(sender.rank)[by], _norm(measure), scale * float(each.max()))
                for (by, measure), each in ((results[at], excess[at]) for at in shown)
            ),
            may_overflow=review.is_scaled and not all(results[at].measure.is_finite for at in ours),
            clean_step=review.memory.clean_step,
        )


def _norm(measure: Measure) -> float:
    """Never NaN, which would not equal itself in the next heartbeat."""
    return measure.norm if measure.is_finite else inf
