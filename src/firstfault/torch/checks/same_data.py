"""Refuses a job whose replicas all read the same data.

That shows as equal gradients, unless dropout or augmentation hides it. So what the replicas read
from their streams, loaders and samplers is compared too.

A test may give every replica one constant batch on purpose. So gradients are compared only if the
script has some way to choose its data, and that way is not `step.batch`: a rank within its replica,
a loader, or random numbers.
"""

from collections.abc import Sequence
from functools import wraps
from typing import Any, ClassVar
from weakref import WeakSet

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader, DistributedSampler

from firstfault.torch import skeleton
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import dataloaders, digests, draws, randomness, trails
from firstfault.torch.state.counts import Counts
from firstfault.torch.state.own import Own
from firstfault.torch.state.streams import Stream

EQUAL_STEPS = 3  # with equal items, which is then no coincidence

_BESIDE = b" beside "
_ADVICE = (
    "dist.get_rank() and DistributedSampler divide the data only within one replica; use "
    "job.sampler(dataset, batch_size)[step.batch], or divide and seed it by job.replica"
)


class SameData:
    # One that is given the replica's size is sound if its data set is the replica's own.
    has_a_local_sampler = has_asked_for_a_rank = False
    defaults: ClassVar[WeakSet[object]] = WeakSet()  # samplers that are still as DDP had them

    @classmethod
    def watch(cls, replica_size: int) -> None:
        plain_init, plain_rank = DistributedSampler.__init__, dist.get_rank

        @wraps(plain_init)
        def init(own: Any, dataset: Any, num_replicas: Any = None, *more: Any, **by: Any) -> None:
            plain_init(own, dataset, num_replicas, *more, **by)
            if num_replicas is None:
                cls.defaults.add(own)
            cls.has_a_local_sampler |= own.num_replicas <= replica_size

        @wraps(plain_rank)
        def get_rank(*arguments: Any, **options: Any) -> Any:
            cls.has_asked_for_a_rank = True
            return plain_rank(*arguments, **options)

        DistributedSampler.__init__, dist.get_rank = init, get_rank

    @classmethod
    def is_in_doubt(cls, asked_for_batch: bool, has_a_source: bool) -> bool:
        chooses = cls.has_asked_for_a_rank or has_a_source
        return cls.has_a_local_sampler or (chooses and not asked_for_batch)


class SameItems:
    """Compares what the replicas read in a loop's first steps."""

    def __init__(self, own: Own, replica_size: int) -> None:
        self._own, self._replica_size = own, replica_size
        self._shards: dict[int, bytes] = {}  # by loader
        self._equal: set[bytes] = set()
        self.sampled: list[tuple[int, ...]] = []  # what `job.sampler` has given in this attempt

    def digest(self, asked_for_batch: bool) -> bytes:
        """Of this attempt's data. Empty if something else may choose what it trains on."""
        own = self._own
        sources = [each for each in own.streams if each.taken()] + own.bare
        if not (sources or self.sampled) or not all(each.is_checked for each in own.streams):
            return b""
        if sources and all(shards := [self._shard_of(each) for each in sources]):
            orders = (dataloaders.sampler_of(_loaders_of(each)[0]) for each in sources)
            is_default = all(each in SameData.defaults for each in orders)
            if is_default or not asked_for_batch:
                return (b"default " if is_default else b"shards ") + b"".join(shards)
        if asked_for_batch or own.bare:
            return b""
        counts = skeleton.leaves(
            [each.state_dict() for each in own.objects if type(each) is Counts]
        )
        places = [leaf for _, leaf in counts if not _is_a_measure(leaf)]
        items = trails.of_all([each.taken() for each in own.streams] if sources else self.sampled)
        return b"items " + items + _BESIDE + digests.of_tree(places)

    def compare(self, twins: Sequence[bytes], is_verified: bool) -> None:
        """In a loop that is not verified, each replica may take its own part of equal items."""
        if len(twins) > 1 and twins[0] and len(set(twins)) == 1:
            self._equal.add(twins[0].partition(_BESIDE)[0])
            is_certain = twins[0].startswith(b"shards") or len(self._equal) >= EQUAL_STEPS
            if twins[0].startswith(b"default") or (is_verified and is_certain):
                raise RefusalError(
                    f"all replicas read the same data; {_ADVICE}. If that is as you intend, write "
                    "`job.stream(loader, checked=False)`"
                )

    def _shard_of(self, source: object) -> bytes:
        """Names the data of a loader that divides it only within the replica, less augmentation."""
        for loader in _loaders_of(source)[:1]:
            order = dataloaders.sampler_of(loader)
            if isinstance(order, DistributedSampler) and order.num_replicas <= self._replica_size:
                if id(loader) not in self._shards:
                    self._shards[id(loader)] = trails.of_all(_samples_of(loader))
                place = [order.rank, order.num_replicas, order.seed, order.epoch, len(order)]
                return self._shards[id(loader)] + trails.of_all(place)
        return b""


def _is_a_measure(value: object) -> bool:
    """Such as a sum of losses, which differs under dropout and chooses no data."""
    return isinstance(value, float) or (
        isinstance(value, torch.Tensor) and value.is_floating_point()
    )


def _loaders_of(source: object) -> list[Any]:
    return dataloaders.within(source.source if type(source) is Stream else source)


def _samples_of(loader: Any) -> list[Any]:
    """One batch, from end to end. A data set may keep files open that workers must not inherit."""
    size = loader.batch_size or 2
    with randomness.aside():
        draws.seed_all(0, 0, 0)
        probe = DataLoader(
            loader.dataset,
            batch_size=None if loader.batch_sampler is None else size,
            sampler=[at * len(loader.dataset) // size for at in range(size)],
            collate_fn=loader.collate_fn,
            num_workers=min(loader.num_workers, 1),
            worker_init_fn=loader.worker_init_fn,
            multiprocessing_context=loader.multiprocessing_context,
        )
        return list(probe)


def digest(parameters: Sequence[torch.Tensor]) -> bytes:
    """Of this step's gradient, or empty if it could be the same for any data."""
    parts = [skeleton.local(each.grad) for each in parameters if each.grad is not None]
    telling = (p for p in parts if skeleton.is_dense(p) and p.any() and p.isfinite().all())
    return digests.of_tree(parts) if next(telling, None) is not None else b""


def compare(twins: Sequence[bytes]) -> None:
    if len(twins) > 1 and twins[0] and len(set(twins)) == 1:
        raise RefusalError(
            f"all replicas have computed the same gradient, so they read the same data; {_ADVICE}"
        )
