"""Megatron-LM's loader, made to give any microbatch by its number.

Microbatch `n` has the samples from `n` times its size, as under any number of data-parallel ranks.
"""

from collections.abc import Iterator
from itertools import count, takewhile
from typing import Any

from firstfault.integrations.batches import Ticket, reader_like
from firstfault.torch import RefusalError


class Reader:
    """It passes for the loader's iterator, which Megatron-LM only hands on to its schedule."""

    def __init__(self, loader: Any, seed: int) -> None:
        self._size = int(loader.batch_sampler.micro_batch_size)
        self._total = len(loader.dataset) // self._size
        self._loader = reader_like(loader, seed, loader.num_workers)
        self._ahead: Iterator[Any] = iter(())
        self._expected: tuple[list[int], int] | None = None

    def __iter__(self) -> "Reader":
        return self

    def __next__(self) -> Any:
        raise RefusalError("only the forward step may read from Megatron-LM's data iterators")

    def read(self, numbers: list[int], stride: int) -> Iterator[Any]:
        """Workers fetch ahead as if each later call were for those numbers, a `stride` further."""
        if (last := max(numbers)) >= self._total:
            raise RefusalError(
                f"the data set ends after {self._total} microbatches, and number {last} is due"
            )
        if self._expected != (numbers, stride):
            later = (number + shift for shift in count(0, stride) for number in numbers)
            self._loader.sampler.tickets = map(self._ticket, takewhile(self._total.__gt__, later))
            self._ahead = iter(self._loader)
        self._expected = None
        for left in reversed(range(len(numbers))):
            batch = next(self._ahead)
            if not left:
                self._expected = [number + stride for number in numbers], stride
            yield batch

    def _ticket(self, number: int) -> Ticket:
        return Ticket(number, list(range(number * self._size, (number + 1) * self._size)))


def readers(data_iterator: Any) -> list[Reader | None]:
    """One for each chunk. Most ranks have no data."""
    found = data_iterator if isinstance(data_iterator, list) else [data_iterator]
    return [each and each.iterable for each in found]


def read(data_iterator: Any, numbers: list[int], stride: int) -> list[Any]:
    return [each and each.read(numbers, stride) for each in readers(data_iterator)]
