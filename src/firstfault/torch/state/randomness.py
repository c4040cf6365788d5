"""The global random numbers that a script draws from: PyTorch's, Python's and NumPy's."""

import pickle
import random
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy
import torch


class Randomness(NamedTuple):
    host: torch.Tensor
    python: Any
    numpy: Any
    devices: list[torch.Tensor]

    @classmethod
    def now(cls, devices: Iterable[torch.device] = ()) -> "Randomness":
        on_devices = [torch.cuda.get_rng_state(each) for each in _gpus(devices)]
        of_numpy = numpy.random.get_state(legacy=False)
        return cls(torch.get_rng_state(), random.getstate(), of_numpy, on_devices)

    def is_as(self, other: "Randomness") -> bool:
        pairs = zip((self.host, *self.devices), (other.host, *other.devices), strict=True)
        is_same = all(ours.equal(theirs) for ours, theirs in pairs) and self.python == other.python
        return is_same and pickle.dumps(self.numpy) == pickle.dumps(other.numpy)

    def restore(self, devices: Iterable[torch.device] = ()) -> None:
        torch.set_rng_state(self.host)
        random.setstate(self.python)
        numpy.random.set_state(self.numpy)
        for each, state in zip(_gpus(devices), self.devices, strict=False):
            torch.cuda.set_rng_state(state, each)


def _gpus(devices: Iterable[torch.device]) -> list[torch.device]:
    return sorted((each for each in devices if each.type == "cuda"), key=str)


@contextmanager
def aside() -> Iterator[None]:
    """Whatever is drawn or seeded on the host meanwhile leaves no trace."""
    before = Randomness.now()
    try:
        yield
    finally:
        before.restore()
