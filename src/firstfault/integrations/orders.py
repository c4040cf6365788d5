"""The samples in each batch of an epoch, as DDP's ranks would draw them, in any process.

Most samplers give an order that follows from the epoch's number. But one that groups by length or
draws by weight takes from a generator, and goes on from where the last epoch left it. Each loader
that begins also takes a seed from the global one, so evaluations move it too. Such an order is
*replayed* from the generators that the job began with, and the count of those evaluations.
"""

from collections.abc import Callable
from typing import Any

import torch

from firstfault.torch import Counts
from firstfault.torch.state import digests
from firstfault.torch.state.randomness import Randomness, aside

Order = list[list[Any]]  # the indices in each batch
Draws = tuple[tuple[Any, ...], list[torch.Tensor]]  # the global generators, and the sampler's own


def draws_of(sampler: Any) -> Draws:
    return tuple(Randomness.now()), [each.get_state() for each in _generators(sampler)]


class Orders:
    def __init__(
        self, draw: Callable[[int], Order], sampler: Any, first: Draws, takes_seeds: bool
    ) -> None:
        """`takes_seeds` says that the training loader takes one in each epoch after its first."""
        self._draw, self._sampler, self._takes_seeds = draw, sampler, takes_seeds
        self.evaluations = Counts(before={})  # to be tracked: how many came before each epoch
        self._first = self._draws = first
        self._replayed: tuple[int, ...] = ()  # the evaluations before each epoch that has been
        self._known: dict[tuple[int, ...], Order] = {}
        with aside():
            self._restore(first)
            draw(0)
            after = draws_of(sampler)
            self._restore(first)
        self.needs_evaluations = digests.of_tree(after[0]) != digests.of_tree(first[0])
        has_moved_its_own = not all(map(torch.equal, after[1], first[1]))
        is_seeded_anew = hasattr(sampler, "set_epoch")
        self._is_replayed = self.needs_evaluations or (has_moved_its_own and not is_seeded_anew)

    def note_evaluation(self, epoch: int, index: int, loaders: int = 1) -> None:
        """It comes before a rank's batch `index` of that epoch."""
        if self.needs_evaluations:
            counts, name = self.evaluations.before, str(epoch + bool(index))
            counts[name] = counts.get(name, 0) + loaders

    def key(self, epoch: int) -> tuple[int, ...]:
        """All that its order depends on."""
        if not self._is_replayed:
            return (epoch,)
        return tuple(self.evaluations.before.get(str(each), 0) for each in range(epoch + 1))

    def of(self, epoch: int) -> Order:
        if (key := self.key(epoch)) not in self._known:
            with aside():
                order = self._replay(key) if self._is_replayed else self._draw(epoch)
            self._known = dict([*self._known.items()][-1:]) | {key: order}
        return self._known[key]

    def _replay(self, key: tuple[int, ...]) -> Order:
        if key[:-1][: len(self._replayed)] != self._replayed:
            self._replayed, self._draws = (), self._first
        self._restore(self._draws)
        for epoch in range(len(self._replayed), len(key)):
            for _ in range(key[epoch] + (self._takes_seeds or not epoch)):
                torch.empty((), dtype=torch.int64).random_()  # as a loader does
            order = self._draw(epoch)
        self._replayed, self._draws = key, draws_of(self._sampler)
        return order

    def _restore(self, draws: Draws) -> None:
        Randomness(*draws[0]).restore()
        for generator, state in zip(_generators(self._sampler), draws[1], strict=False):
            generator.set_state(state)


def _generators(sampler: Any) -> list[torch.Generator]:
    own = getattr(sampler, "generator", None)
    return [own] if isinstance(own, torch.Generator) else []
