"""What a script sees of tied replicas, which all the rest of a rank takes for one.

Each still has a number and a batch of its own, so the same samples are trained however many are
tied. Twins have the same place in other worlds. What they have averaged or added up is then pooled
within each world. Gradients are not, since only the script knows how those are divided.
"""

from collections.abc import Callable, Sequence
from typing import Any

import msgspec
import torch
import torch.distributed as dist

from firstfault.job import channels
from firstfault.job.worlds import Worlds
from firstfault.rank.watch.tracker import Tracker
from firstfault.torch.refusal import RefusalError
from firstfault.torch.transport.averaging import mean_metrics
from firstfault.torch.transport.totals import flattened


class Ties:
    def __init__(self, worlds: Worlds, rank: int, tracker: Tracker) -> None:
        self._worlds, self._tracker = worlds, tracker
        self.size, self.replica = worlds.size, worlds.plain.replica(rank)
        self.group: Any = None  # on the host, of the ranks with this one's place in each replica
        self._operations: list[int] = []  # between tied replicas, by this process's first steps

    def batch(self, of_world: int) -> int:
        """This replica's part of a world's batch."""
        return of_world * self.size + self.replica % self.size

    def batches(self, by_world: dict[int, Any]) -> dict[int, Any]:
        """By replica. Each has a batch, or with global batches a tuple of them."""
        if (size := self.size) == 1:
            return by_world
        return {
            replica: own * size + at if isinstance(own, int) else tuple(b * size + at for b in own)
            for world, own in by_world.items()
            for at, replica in enumerate(self._worlds.replicas(world))
        }

    def for_worlds(self, global_batches: int) -> int:
        if global_batches % self.size:
            raise RefusalError(
                f"global_batches is {global_batches}, but must be a multiple of {self.size}, since "
                "the replicas that shard and ep tie together run their passes together"
            )
        return global_batches // self.size

    # Every rank of the world calls these, once a step is decided.

    def mean(self, metrics: dict[str, float]) -> dict[str, float]:
        return metrics if self.size == 1 else mean_metrics(self.gather(metrics))

    def gather(self, value: object) -> list[Any]:
        """Each replica's, which must be plain."""
        data = msgspec.msgpack.encode(value)
        lengths = torch.zeros(self.size, 1, dtype=torch.int64, device="cpu")
        dist.all_gather(list(lengths), lengths.new_tensor([len(data)]), self.group)
        width = int(lengths.max()) + 1
        rows = torch.empty(self.size, width, dtype=torch.uint8, device="cpu")
        own = torch.frombuffer(bytearray(data.ljust(width)), dtype=torch.uint8)
        dist.all_gather(list(rows), own, self.group)
        sent = (bytes(row[: int(n)]) for row, n in zip(rows.numpy(), lengths, strict=True))
        return list(map(msgspec.msgpack.decode, sent))

    def add_up(self, sums: Sequence[torch.Tensor]) -> None:
        if self.size > 1 and sums:
            flat, totals = flattened(sums)
            dist.all_reduce(flat, group=self.group)
            for own, total in zip(sums, totals, strict=True):
                own.copy_(total)

    def check_are_used(self, parameters: Callable[[], list[torch.Tensor]]) -> None:
        """Otherwise each would train a model of its own, which its twins would agree with."""
        if self.size == 1 or len(self._operations) > 1:
            return
        counts = self._tracker.issued_by_channel().items()
        self._operations.append(sum(count for name, count in counts if self._is_the_scripts(name)))
        if self._operations[1:] == self._operations[:1] and any(
            p.requires_grad for p in parameters()
        ):
            raise RefusalError(
                f"shard and ep tie {self.size} replicas together, but they exchanged nothing in a "
                "whole step. reduce() averages only between such worlds, so average the gradients "
                "within each as well, as FSDP and DistributedDataParallel over job.tied_group do"
            )

    def _is_the_scripts(self, channel: str) -> bool:
        replicas = set(map(self._worlds.plain.replica, channels.members(channel)))
        return len(replicas) > 1 and channels.label(channel) != f"pg{self.group.group_name}"
