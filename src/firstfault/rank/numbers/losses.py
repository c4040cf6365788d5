"""The comparisons that one rank has lost, as evidence for its agent."""

from collections import Counter
from collections.abc import Callable, Mapping
from itertools import chain, pairwise
from math import inf
from typing import Literal

import numpy as np
from msgspec.structs import replace

from firstfault.evidence.comparisons import APART_TIMES, MAX_KEPT, MAX_TENSORS, Comparison, Result
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver.stepping import JOINER_STEPS
from firstfault.rank.driver.vote import odd_ones
from firstfault.rank.fence import Sender
from firstfault.rank.numbers.measures import Measure, distances
from firstfault.rank.numbers.review import Loss, Memory, Review

WRECKED = "this rank's last update has wrecked its weights, and no twins can heal it"
_BEGINNINGS = "outvoted", "tied"  # the kinds whose first a verdict needs, however many follow


class Losses:
    def __init__(self, topology: Topology, sender: Sender) -> None:
        self._topology, self._sender = topology, sender
        self._replica = topology.replica(sender.rank)
        self._kept: dict[tuple[str, int, int], Comparison] = {}
        self._untraced: set[tuple[str, int, int]] = set()  # of those. They could name no host yet
        self._clean_step = self._clean_checkpoint = -1  # its own, since it may miss a patrol

    @property
    def latest(self) -> tuple[Comparison, ...]:
        return tuple([each for key, each in self._kept.items() if key not in self._untraced])

    def is_suspect(self, step: int) -> bool:
        """Whether it has lost a test in a way that may last."""
        return any(
            each.wrong_results > 1 and (each.kind == "outvoted" or step - each.step <= MAX_KEPT)
            for each in self._kept.values()
            if each.kind != "tied"
        )

    def note(
        self,
        review: Review,
        view: View,
        step: int,
        batches: Mapping[int, int],
        name: Callable[[int], str],
    ) -> list[Comparison]:
        """Returns those that are new. A step's later reviews find them all again."""
        own = (each for each in review.losses if each.replica == self._replica)
        found = [self.comparison(loss, review, view, step, batches, name) for loss in own]
        self._kept = {key: each for key, each in self._kept.items() if not _is_over(each, review)}
        if review.doubt.waits:
            rank, generation = self._sender.rank, self._sender.generation
            found.append(Comparison(rank, generation, step, batches[self._replica], "alone"))
        return [each for each in found if self._keep(each, review.is_traced or not each.tensors)]

    def begin_from(self, memory: Memory) -> None:
        self._clean_step, self._clean_checkpoint = memory.clean_step, memory.clean_checkpoint

    def note_decided(self, memory: Memory, step: int) -> None:
        if self._kept and (memory.unverified or not memory.ties):
            self._kept = {key: each for key, each in self._kept.items() if each.kind != "tied"}
        if memory.clean_step in (step, self._clean_step):
            self.begin_from(memory)

    def note_weights(self, digests: Mapping[int, int | None], step: int) -> None:
        ((usual, count),) = Counter(digests.values()).most_common(1)
        if 2 * count > len(digests) and digests[self._replica] != usual:
            rank, generation = self._sender.rank, self._sender.generation
            self._keep(Comparison(rank, generation, step, -1, "weights"))

    def can_be_healed(
        self, digests: Mapping[int, int], since: Mapping[int, int], step: int
    ) -> bool:
        """Whether the vote will find its weights the odd ones, and has not said so too often.

        `since` is the step at which each replica last copied the state, or 0.
        """
        recent = [replica for replica, at in since.items() if at and step - at <= JOINER_STEPS]
        odd, is_split = odd_ones(digests, recent if len(recent) < len(digests) else ())
        heals = sum(each.kind == "weights" for each in self._kept.values())
        return self._replica in odd and not is_split and heals < MAX_KEPT

    def _keep(self, lost: Comparison, is_traced: bool = True) -> bool:
        is_new = (key := (lost.kind, lost.step, lost.batch)) not in self._kept
        if is_traced or is_new:
            lost = replace(
                lost, clean_step=self._clean_step, clean_checkpoint=self._clean_checkpoint
            )
            kept = [*(self._kept | {key: lost}).items()]
            firsts = ([each for each in kept if each[1].kind == kind][:1] for kind in _BEGINNINGS)
            self._kept = dict(chain(*firsts, kept[-MAX_KEPT:]))
            self._untraced &= self._kept.keys()
            (self._untraced.discard if is_traced else self._untraced.add)(key)
        return is_new

    def comparison(
        self,
        loss: Loss,
        review: Review,
        view: View,
        step: int,
        batches: Mapping[int, int],
        name: Callable[[int], str],
    ) -> Comparison:
        sender, twins = self._sender, self._topology.data_group
        results, (_, right, wrong, noise) = loss.results, loss.judgement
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
        ranks = self._topology.ranks_of(self._replica)
        onsets = sorted(o for o in review.doubt.onsets if o.of == loss.of and o.rank in ranks)
        tries = [measure for by, measure in results if by == self._replica]
        unsteady = [(distances(*pair) / noise).max() for pair in pairwise(tries)]
        is_untested = loss.is_tied or bool(loss.times)
        undecided: Literal["tied", "undecided"] = "tied" if loss.is_tied else "undecided"
        return Comparison(
            sender.rank,
            sender.generation,
            step,
            batches.get(loss.of, -1),
            "outvoted" if right else "alone" if review.is_alone else undecided,
            tuple(tensors),
            scale,
            tuple(
                Result(
                    twins(sender.rank)[by],
                    _norm(measure),
                    scale * float(each.max()),
                    view.generation(by),
                    review.since(by),
                )
                for (by, measure), each in zip(results, excess, strict=False)
            ),
            may_overflow=review.is_scaled and not all(results[at].measure.is_finite for at in ours),
            times=loss.times,
            was_applied=is_untested and loss.replica not in review.doubt.left_out,
            onsets=() if loss.is_tied else tuple(dict.fromkeys(onsets[:1] + onsets[-1:])),
            own_apart=scale * float(max(unsteady, default=0.0)),
            may_be_meant=loss.may_be_meant,
        )


def _is_over(lost: Comparison, review: Review) -> bool:
    """A wait for a twin."""
    return lost.kind == "alone" and not (lost.was_applied or review.doubt.waits)


def _norm(measure: Measure) -> float:
    """Never NaN, which would not equal itself in the next heartbeat."""
    return measure.norm if measure.is_finite else inf
