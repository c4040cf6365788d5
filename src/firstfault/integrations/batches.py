"""A framework's loader, made into batches that any replica can read by their numbers.

With R replicas, batch `n` is what rank `n % R` would read as its `n // R`th under DDP, counted
through all epochs. Those with this replica's remainder are its *own*, and are fetched ahead.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from itertools import count
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader

from firstfault.torch import Training
from firstfault.torch.loop.work import seed_for
from firstfault.torch.state.randomness import aside

Order = Callable[[int], list[list[Any]]]  # the indices in each batch of an epoch


class _Ticket(NamedTuple):
    number: int
    epoch: int
    indices: list[Any]


class _Reader(NamedTuple):
    """What a data set or a collator draws at random is the same in any process."""

    dataset: Any
    collate: Callable[[list[Any]], Any]
    seed: int

    def __call__(self, ticket: _Ticket) -> Any:
        with aside():
            seed_for(f"data {self.seed}", ticket.number)
            if hasattr(self.dataset, "set_epoch"):
                self.dataset.set_epoch(ticket.epoch)
            if get_all := getattr(self.dataset, "__getitems__", None):
                return self.collate(get_all(ticket.indices))
            return self.collate([self.dataset[index] for index in ticket.indices])


class _Tickets:
    """The sampler and the data set of a loader whose `collate_fn` is a `_Reader`."""

    tickets: Iterable[_Ticket] = ()

    def __iter__(self) -> Iterator[_Ticket]:
        return iter(self.tickets)

    def __getitem__(self, ticket: _Ticket) -> _Ticket:
        return ticket

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return _Tickets, ()  # a worker that is spawned needs none of them


class Batches:
    def __init__(
        self, job: Training, loader: Any, order: Order, length: int, accumulated: int, seed: int
    ) -> None:
        """One rank has `length` batches in an epoch, and `accumulated` in a step."""
        self._replica, self._replicas = job.replica, job.replicas
        self.length, self._accumulated, self.seed = length, accumulated, seed
        self.in_a_step = accumulated * job.replicas
        self._plain_order, self._order = order, lru_cache(2)(self._seeded_order)
        self._own = _like(loader, seed, loader.num_workers)
        self._others = _like(loader, seed, min(loader.num_workers, 1))
        self._ahead: Iterator[Any] = iter(())
        self._next = -1  # that it will give
        self._kept: dict[int, Any] = {}

    def of_step(self, epoch: int, index: int) -> range:
        """The numbers in the step that begins at a rank's `index`. An epoch's last may be short."""
        places = (epoch, index), self.after(epoch, index)
        return range(*((epoch * self.length + index) * self._replicas for epoch, index in places))

    def after(self, epoch: int, index: int) -> tuple[int, int]:
        """Where the step after that begins."""
        index += self._accumulated - index % self._accumulated
        return (epoch, index) if index < self.length else (epoch + 1, 0)

    def peek(self, number: int) -> Any:
        """Reads a batch that is to be trained on later."""
        self._kept[number] = batch = self.read(number)
        return batch

    def forget_before(self, number: int) -> None:
        self._kept = {each: batch for each, batch in self._kept.items() if each >= number}

    def read(self, number: int) -> Any:
        if number in self._kept:
            return self._kept.pop(number)
        if number % self._replicas != self._replica or number < self._next:
            self._others.sampler.tickets = [self._ticket(number)]
            return next(iter(self._others))
        if number > self._next:
            self._own.sampler.tickets = map(self._ticket, count(number, self._replicas))
            self._ahead = iter(self._own)
        self._next = number + self._replicas
        return next(self._ahead)

    def _ticket(self, number: int) -> _Ticket:
        epoch, index = divmod(number, self.length * self._replicas)
        return _Ticket(number, epoch, self._order(epoch)[index])

    def _seeded_order(self, epoch: int) -> list[list[Any]]:
        with aside():
            seed_for(f"order {self.seed}", epoch)
            return self._plain_order(epoch)


def rewind(sampler: Any, epoch: int) -> None:
    """Within an `Order`, so that it does not matter which epochs this process has been through."""
    if hasattr(sampler, "set_epoch"):
        sampler.set_epoch(epoch)
    if isinstance(getattr(sampler, "generator", None), torch.Generator):
        sampler.generator.manual_seed(torch.initial_seed())


def _like(loader: Any, seed: int, workers: int) -> Any:
    return DataLoader(
        tickets := _Tickets(),
        batch_size=None,
        sampler=tickets,
        collate_fn=_Reader(loader.dataset, loader.collate_fn, seed),
        num_workers=workers,
        persistent_workers=workers > 0,
        prefetch_factor=loader.prefetch_factor,
        worker_init_fn=loader.worker_init_fn,
        multiprocessing_context=loader.multiprocessing_context,
        pin_memory=loader.pin_memory and torch.accelerator.is_available(),
        timeout=loader.timeout,
        generator=torch.Generator(),  # or each iterator would draw from the passes' numbers
    )
