"""One shard's training state: what twins hold alike, and how a step changes it.

The script may compute on any CUDA streams, and a donor reads the state from another thread, which
has a stream of its own. So each method waits for the whole device before it reads or writes the
state, and again after it has queued any work.
"""

import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer

from firstfault.torch import codec
from firstfault.torch.guards import Guards
from firstfault.torch.refusal import RefusalError
from firstfault.torch.tracked import Stateful, Tracked

# Encoding and digesting run at 300 MB/s on an idle host. A busy one is allowed ten times as long.
SLOWEST_COPY_BYTES_PER_S = 30e6
# An optimizer makes its state at its first step, and Adam's is twice the size of the model.
STATE_GROWTH = 3


class Update(NamedTuple):
    """A prepared step. Applying it needs nothing else, so a follower can replay it."""

    gradients: list[torch.Tensor]  # as `State.gradients` lays them out
    batches: list[int]  # the numbers of those that went into them


class State:
    def __init__(self, objects: Sequence[Stateful]) -> None:
        tracked = self.tracked = Tracked(objects)
        self._averaged = dict.fromkeys(p for p in tracked.parameters() if p.requires_grad)
        buckets = defaultdict(list)
        for parameter in self._averaged:
            buckets[parameter.dtype, parameter.device].append(parameter)
        self._buckets: list[list[torch.Tensor]] = list(buckets.values())
        self._buffers = [buffer for module in tracked.modules for buffer in _saved_buffers(module)]
        self._marked: list[torch.Tensor] = []  # the buffers, as an open attempt found them
        # Held to change the state or read it, since a donor reads it on another thread.
        self.lock = threading.Lock()
        self.batches = 0  # used by all the steps applied so far
        self._skipped: list[int] = []  # unused, though a later batch has been used
        self.guards = Guards(tracked)
        # What cannot be sent must fail now, and not in a recovery.
        self.load(data := self.dump())
        if self.dump() != data:
            raise RefusalError("a tracked load_state_dict does not bring back what state_dict gave")
        self.copy_limit_s = STATE_GROWTH * len(data) / SLOWEST_COPY_BYTES_PER_S
        self.guards.install()

    def begin(self) -> None:
        """Before each attempt at a step."""
        self.guards.reduced = False
        with self._settled():
            for parameter in self.tracked.parameters():
                parameter.grad = None
            self._marked = [buffer.detach().clone() for buffer in self._buffers]

    def next_batches(self, count: int) -> list[int]:
        """The lowest unused numbers."""
        fresh = self.batches + len(self._skipped)
        return [*self._skipped, *range(fresh, fresh + count)][:count]

    def rewind(self) -> None:
        """Undoes what an abandoned attempt did to buffers, such as batch statistics."""
        with self._settled():
            for buffer, marked in zip(self._buffers, self._marked, strict=False):
                if not torch.equal(buffer, marked):
                    buffer.detach().copy_(marked)
        self._marked = []

    def gradients(self) -> list[torch.Tensor]:
        """A copy, as one flat tensor for each dtype and device, fit to be summed over replicas.

        Each ends with a flag for each parameter, which stays 0 if no replica had a gradient for it.
        """
        if any(p.grad is not None and p not in self._averaged for p in self.tracked.parameters()):
            raise RefusalError(
                "a parameter was unfrozen or added after track(), so its gradient would not be "
                "averaged; call track() with all that will ever train, and freeze some afterwards"
            )
        with self._settled():
            return [_flat_gradient(bucket) for bucket in self._buckets]

    def set_gradients(self, gradients: list[torch.Tensor]) -> None:
        with self._settled():
            for bucket, flat in zip(self._buckets, gradients, strict=True):
                sizes = [*map(torch.numel, bucket), len(bucket)]
                *pieces, flags = flat.to(bucket[0].device).split(sizes)
                for parameter, piece, used in zip(bucket, pieces, flags.tolist(), strict=True):
                    parameter.grad = piece.view(parameter.shape) if used else None

    def apply(self, update: Update) -> None:
        self.set_gradients(update.gradients)
        with self._settled(), self.guards.applying():
            for optimizer in self.tracked.optimizers:
                optimizer.step()
            self.guards.check_schedules()  # a hook may have stepped one
            for scheduler in self.tracked.schedulers:
                scheduler.step()
        self._marked = []
        last, used = max(update.batches), set(update.batches)
        passed = range(self.batches + len(self._skipped), last)
        self._skipped = [batch for batch in (*self._skipped, *passed) if batch not in used]
        self.batches += len(used)

    def replay(self, update: bytes) -> None:
        self.apply(Update(*codec.decode(update)))

    def dump(self) -> bytes:
        with self._settled():
            states = [each.state_dict() for each in self.tracked.objects]
        return codec.encode([self.batches, states, *self._skipped])

    def load(self, data: bytes | memoryview) -> None:
        self.batches, states, *self._skipped = codec.decode(data)
        objects = self.tracked.objects
        if len(states) != len(objects):
            raise ValueError(
                f"it holds {len(states)} objects, and track() was given {len(objects)}"
            )
        with self._settled():
            for each, state in zip(objects, states, strict=True):
                each.load_state_dict(state)
                if isinstance(each, Optimizer):
                    _restore_dtypes(each, state)
        self._marked = []
        self.guards.note_schedules()

    @contextmanager
    def _settled(self) -> Iterator[None]:
        tensors = (*(bucket[0] for bucket in self._buckets), *self._buffers)
        devices = {tensor.device for tensor in tensors if tensor.is_cuda}
        for device in devices:
            torch.cuda.synchronize(device)
        yield
        for device in devices:
            torch.cuda.synchronize(device)


def _flat_gradient(bucket: list[torch.Tensor]) -> torch.Tensor:
    gradients = (p.new_zeros(p.numel()) if p.grad is None else p.grad.flatten() for p in bucket)
    return torch.cat([*gradients, bucket[0].new_tensor([p.grad is not None for p in bucket])])


def _saved_buffers(module: torch.nn.Module) -> list[torch.Tensor]:
    saved = module.state_dict()
    return [buffer for name, buffer in module.named_buffers() if name in saved]


def _restore_dtypes(optimizer: Optimizer, saved: dict[str, Any]) -> None:
    """`load_state_dict` casts all state to its parameter's dtype, which rounds a finer one."""
    for group, saved_group in zip(optimizer.param_groups, saved["param_groups"], strict=True):
        for parameter, index in zip(group["params"], saved_group["params"], strict=True):
            for name, value in saved["state"].get(index, {}).items():
                loaded = optimizer.state[parameter][name]
                if isinstance(value, torch.Tensor) and loaded.dtype != value.dtype:
                    optimizer.state[parameter][name] = value.to(loaded.device)
