"""The objects that a script tracks, and the tensors in them.

The script may compute on any CUDA streams, so whoever reads or writes the state waits for the
whole device first.
"""

import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import chain
from typing import Any, Protocol

import torch
from torch.optim import Optimizer

from firstfault.torch import skeleton
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import digests, snapshot
from firstfault.torch.state.attributes import Attributes
from firstfault.torch.state.given import Given
from firstfault.torch.state.loading import holders_of_groups
from firstfault.torch.state.own import Own
from firstfault.torch.state.setup import Setup, parameters_of
from firstfault.torch.state.snapshot import Snapshot
from firstfault.torch.state.submodules import Submodules

LOOSE = "parameters in no module"  # a part of the tree that no tracked object holds


class Stateful(Protocol):
    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> Any: ...


class Uncompared:
    """Shared state that is copied and saved, but may differ between twins, as it holds times."""


class Objects:
    def __init__(self, shared: Sequence[Stateful], own: Sequence[Any]) -> None:
        self.objects = list({id(each): each for each in shared}.values())
        self.modules = [each for each in self.objects if isinstance(each, torch.nn.Module)]
        self._submodules = list(map(Submodules, self.modules))
        self.optimizers = [each for each in self.objects if isinstance(each, Optimizer)]
        self.own, self.given = Own(own), Given(self.objects)
        self._carriers: dict[tuple[object, ...], torch.Tensor] = {}
        self.sums: list[torch.Tensor] = []  # that the latest `reduce()` was given
        self._names = list(_names(self.objects))
        self.setup = Setup(self.parameters, self.objects)
        self.attributes = Attributes(self.submodules, lambda: self.own.moved())
        # What could not be sent must fail now, and not in a recovery.
        self.check_plain()
        self._built_infinite = self._infinite()  # as a mask is

    def parameters(self) -> list[torch.Tensor]:
        """In the same order on all twins."""
        found = [*self._in_modules(), *self._in_optimizers()]
        return list(dict(zip(map(id, found), found, strict=True)).values())

    def carriers(self, gradients: Sequence[torch.Tensor]) -> list[torch.Tensor]:
        """Stand-ins for parameters, whose `.grad` are these."""
        known, parts = self._carriers, map(skeleton.local, gradients)
        self._carriers = {}
        for part in (each.detach() for each in parts):
            if not (part.is_floating_point() or part.is_complex()):
                raise RefusalError(f"a buffer of {part.dtype} cannot hold a mean; give it to sums=")
            key = skeleton.identity(part)
            self._carriers[key] = carrier = known[key] if key in known else part.detach()
            carrier.grad = part
        return list(self._carriers.values())

    def inner_optimizers(self) -> list[Any]:
        """Those that are tracked, and those that a tracked object wraps."""
        return [holder for each in self.objects for holder in holders_of_groups(each)]

    def buffers(self) -> list[torch.Tensor]:
        """This rank's part of each one that is in a `state_dict`."""
        found = (module._buffers[name] for module, name in self._holders_of_buffers(True).values())
        parts = map(skeleton.local, dict.fromkeys(found))
        return [part for part in parts if skeleton.is_dense(part)]

    def _named_buffers(self, saved: bool) -> dict[str, torch.Tensor]:
        """Any of them may be None for a time, so their places in a list mean nothing."""
        found = self._holders_of_buffers(saved).items()
        parts = {path: skeleton.local(module._buffers[name]) for path, (module, name) in found}
        return {path: part for path, part in parts.items() if skeleton.is_dense(part)}

    def submodules(self) -> dict[str, torch.nn.Module]:
        roots = enumerate(self._submodules)
        return {f"{at}.{path}": each for at, root in roots for path, each in root.named().items()}

    def note_first(self) -> None:
        """Wherever the script comes to a loop, or to its phases."""
        self.setup.note_first()
        self.attributes.note_first()

    def _holders_of_buffers(self, saved: bool) -> dict[str, tuple[torch.nn.Module, str]]:
        return {
            f"{place}.{prefix}.{name}": (module, name)
            for place, root in enumerate(self._submodules)
            for prefix, module in root.named().items()
            if module._buffers
            for name in sorted(module._buffers.keys())  # TorchScript's is no dict
            if (name not in module._non_persistent_buffers_set) == saved
        }

    def devices(self) -> set[torch.device]:
        return {each.device for each in self.parameters() if each.is_cuda}

    def settle(self, whole: bool = True) -> None:
        """Waits for each device, or only for its current stream."""
        for device in self.devices() if torch.cuda.is_initialized() else ():
            if whole:
                torch.cuda.synchronize(device)
            else:
                torch.cuda.current_stream(device).synchronize()

    def reshard(self) -> None:
        """After a forward pass with no backward pass, FSDP2's root holds gathered parameters."""
        if fsdp := sys.modules.get("torch.distributed.fsdp"):
            for module in (each for root in self._submodules for each in root.named().values()):
                if isinstance(module, fsdp.FSDPModule):
                    module.reshard()

    def tree(self) -> dict[str, Any]:
        self.settle()
        states = (each.state_dict() for each in self.objects)
        return {**dict(zip(self._names, states, strict=True)), LOOSE: self._loose()}

    def without_buffers(self) -> dict[str, Any]:
        """The tree, less what differs between twins until their gradients are averaged."""
        tree, buffers = self.tree(), set(map(skeleton.identity, self.buffers()))

        def is_buffer(value: object) -> bool:
            part = skeleton.local(value)
            return skeleton.is_dense(part) and skeleton.identity(part) in buffers

        for name, each in zip(self._names, self.objects, strict=True):
            if isinstance(each, torch.nn.Module):
                tree[name] = {
                    key: value for key, value in tree[name].items() if not is_buffer(value)
                }
            elif isinstance(each, Uncompared):
                del tree[name]
        return tree

    def check_plain(self) -> None:
        for name, part in self.tree().items():
            try:
                Snapshot.of(part).tree(like=part)
            except skeleton.NotPlainError as error:
                raise RefusalError(f"the state of {name} cannot be copied: {error}") from None

    def must_be_finite(self) -> set[str]:
        """The paths of the weights, buffers and optimizers' tensors that were built so."""
        return self._trained().keys() - self._built_infinite

    def _infinite(self) -> list[str]:
        return [path for path, each in self._trained().items() if not skeleton.are_finite([each])]

    def _trained(self) -> dict[str, torch.Tensor]:
        tree, pairs = self.tree(), zip(self._names, self.objects, strict=True)
        names = [n for n, o in pairs if isinstance(o, torch.nn.Module) or any(holders_of_groups(o))]
        return snapshot.dense({name: tree[name] for name in (*names, LOOSE)})

    def digest(self) -> bytes:
        return digests.of_tree(self.tree())

    def digests_of_weights(self) -> dict[torch.Tensor, bytes]:
        self.settle()
        parts = {each: skeleton.local(each) for each in self.parameters()}
        dense = {each: part for each, part in parts.items() if skeleton.is_dense(part)}
        return dict(zip(dense, digests.of_tensors(list(dense.values())), strict=True))

    def _in_modules(self) -> Iterator[torch.Tensor]:
        return chain.from_iterable(each.parameters() for each in self._submodules)

    def _in_optimizers(self) -> Iterator[torch.Tensor]:
        return (parameter for each in self.optimizers for parameter in parameters_of(each))

    def _loose(self) -> list[torch.Tensor]:
        """Such as a learned temperature, or master weights of a finer type."""
        held = set(self._in_modules())
        return [each for each in dict.fromkeys(self._in_optimizers()) if each not in held]


def _names(objects: Sequence[object]) -> Iterator[str]:
    """For people, and for finding a tensor to read into. Objects are matched by their order."""
    seen: Counter[str] = Counter()
    for each in objects:
        seen[kind := type(each).__name__] += 1
        yield kind if seen[kind] == 1 else f"{kind} {seen[kind]}"
