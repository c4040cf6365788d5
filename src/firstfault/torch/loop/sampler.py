"""Turns the job's batch numbers into samples."""

from collections.abc import Callable, Collection

import torch

from firstfault.torch.refusal import RefusalError

Key = tuple[int, ...]  # what decides its order, and then what cuts that into batches
_OF_THE_ORDER = 3


class Sampler:
    """`sampler[step.batch]` is a list of indices. It holds no position, so there is none to lose.

    Each epoch goes once through all the samples, in an order that its number and the seed decide.
    """

    def __init__(
        self, samples: int, batch_size: int, shuffle: bool, seed: int, drop_last: bool
    ) -> None:
        if batch_size < 1:
            raise ValueError(f"batch_size must be at least 1, not {batch_size}")
        self._samples, self._batch_size = samples, batch_size
        self._shuffle, self._seed = shuffle, seed
        self._batches = samples // batch_size if drop_last else -(-samples // batch_size)
        if self._batches < 1:
            raise ValueError(f"{samples} samples make no batch of {batch_size}")
        self.key: Key = tuple(map(int, (samples, shuffle, seed, batch_size, self._batches)))
        self.on_read: Callable[[Key, int], object] | None = None
        self._orders: dict[int, torch.Tensor] = {}  # a step may span the end of an epoch

    def __getstate__(self) -> dict[str, object]:
        """A loader's workers may be sent it."""
        return vars(self) | {"on_read": None}

    def __len__(self) -> int:
        """Batches in an epoch, over all replicas."""
        return self._batches

    def __getitem__(self, batch: int) -> list[int]:
        if batch < 0:
            raise IndexError(f"a batch's number is at least 0, not {batch}")
        if self.on_read:
            self.on_read(self.key, batch)
        epoch, index = divmod(batch, self._batches)
        first = index * self._batch_size
        last = min(first + self._batch_size, self._samples)
        if not self._shuffle:
            return list(range(first, last))
        if epoch not in self._orders:
            generator = torch.Generator().manual_seed(self._seed + epoch)
            self._orders = {
                key: order for key, order in self._orders.items() if abs(key - epoch) < 2
            }
            self._orders[epoch] = torch.randperm(self._samples, generator=generator, device="cpu")
        indices: list[int] = self._orders[epoch][first:last].tolist()
        return indices

    __iter__ = None  # Python would otherwise go through `__getitem__` for ever

    def epoch(self, batch: int) -> int:
        return batch // self._batches


def check_cut_as_before(key: Key, before: Collection[Key], made: Collection[Key]) -> None:
    """In a loop's first step. The job counts batches, which only one size turns into samples."""
    for was in () if key in before else set(before).difference(made):
        if was[:_OF_THE_ORDER] == key[:_OF_THE_ORDER]:
            raise RefusalError(
                f"the checkpoint counts batches of {was[-2]} samples, {was[-1]} to a pass, and "
                f"job.sampler now makes {key[-1]} of {key[-2]}, so samples would be repeated and "
                "skipped; keep the batch size, or give it another seed to shuffle anew"
            )
