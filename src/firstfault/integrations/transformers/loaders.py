"""The batches that accelerate would give each rank. In a *round*, each rank reads one."""

from collections.abc import Callable, Iterator
from itertools import chain, cycle, islice
from types import SimpleNamespace
from typing import Any

import accelerate
import torch
from torch.utils.data import BatchSampler, IterableDataset
from transformers.trainer_pt_utils import find_batch_size

from firstfault.integrations.batches import read_samples, set_epoch
from firstfault.integrations.orders import Order


def rounds_in(sampler: Any, ranks: int) -> int:
    drops_the_rest = getattr(sampler, "drop_last", False)
    return len(sampler) // ranks if drops_the_rest else -(-len(sampler) // ranks)


def order(sampler: Any, total: int, epoch: int) -> Order:
    """All ranks get whole batches, by going on with the epoch's first samples."""
    set_epoch(sampler, epoch)
    set_epoch(getattr(sampler, "sampler", None), epoch)
    drawn = list(sampler)
    if (size := getattr(sampler, "batch_size", None)) is None:
        return list(islice(cycle(drawn), total))
    samples = cycle(chain.from_iterable(drawn))
    return [list(islice(samples, size)) for _ in range(total)]


def tell_the_data_set(loader: Any, ranks: int, epoch: int) -> None:
    """Whether accelerate calls its `set_epoch` depends on the sampler that a rank would have."""
    sampler = SimpleNamespace(batch_sampler=loader.batch_sampler) if ranks > 1 else None
    as_under_ddp = SimpleNamespace(
        iteration=epoch, batch_sampler=sampler or loader.batch_sampler, dataset=loader.dataset
    )
    for _ in "by the trainer", "by the loader, as it begins":
        accelerate.data_loader.DataLoaderShard.set_epoch(as_under_ddp, epoch)


def give_a_generator(sampler: Any) -> None:
    """As accelerate does, so that its ranks shuffle alike."""
    if getattr(sampler, "generator", True) is None:
        seed = int(torch.empty((), dtype=torch.int64).random_())
        sampler.generator = torch.Generator().manual_seed(seed)


class Rounds:
    """An evaluation's loader, read a round at a time, since each loss is divided by its `items`."""

    def __init__(self, loader: Any, ranks: int, count: Callable[[list[Any]], Any]) -> None:
        self._loader, self._ranks, self._count = loader, ranks, count
        self.items: Any = None
        sampler, is_a_stream = loader.batch_sampler, isinstance(loader.dataset, IterableDataset)
        is_plain = isinstance(sampler, BatchSampler) and not is_a_stream and ranks > 1
        self._sampler = sampler if is_plain else None

    def __len__(self) -> int:
        if self._sampler is None:
            return len(self._loader)
        return min(len(self._loader), rounds_in(self._sampler, self._ranks) * self._ranks)

    def __getattr__(self, name: str) -> Any:
        return getattr(vars(self).get("_loader"), name)

    def __iter__(self) -> Iterator[Any]:
        if (sampler := self._sampler) is None:
            yield from self._batches()
            return
        plain, sampler.sampler = sampler.sampler, list(sampler.sampler)  # which may be drawn
        try:
            yield from self._batches()
        finally:
            sampler.sampler = plain

    def _batches(self) -> Iterator[Any]:
        """The loader's flag tells accelerate to cut the repeated samples off a batch's results."""
        loader, left = self._loader, None if self._sampler is None else len(self)
        batches, is_last = iter(loader), left == 0
        while not is_last and (own := self._next_round(batches)):
            left = None if left is None else left - len(own)
            is_last = loader.end_of_dataloader or left == 0
            filled = self._last_round() if is_last and left is not None else own
            items = self._count(filled)
            sizes = [find_batch_size(each) or 1 for each in own]
            for at, batch in enumerate(filled[: len(own)], 1):
                self.items = items
                if left is None and items is not None:  # nothing has filled a short round
                    self.items = items * (self._ranks * sizes[at - 1] / sum(sizes))
                loader.end_of_dataloader = is_last and at == len(own)
                yield batch
        for _ in batches:  # so that accelerate knows that it has ended
            pass

    def _next_round(self, batches: Iterator[Any]) -> list[Any]:
        found = []
        for batch in batches:
            found.append(batch)
            if len(found) == self._ranks or self._loader.end_of_dataloader:
                break
        return found

    def _last_round(self) -> list[Any]:
        loader, total = self._loader, rounds_in(self._sampler, self._ranks) * self._ranks
        last = order(self._sampler, total, 0)[-self._ranks :]
        return [loader.collate_fn(read_samples(loader.dataset, indices)) for indices in last]
