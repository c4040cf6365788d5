"""Uses, once, the operators that a rank's own threads will call beside the script.

The first use of an operator sets it up, under locks of the C runtime and without the interpreter's.
A child that is forked just then, as a loader's worker is, inherits those locks and waits for ever.
Later uses take none of them.
"""

from concurrent.futures import ThreadPoolExecutor

import torch

from firstfault.torch.state import memory
from firstfault.torch.state.snapshot import Snapshot
from firstfault.torch.transport import summing


def make() -> None:
    """On a thread that, like those, has none of the script's modes, such as its default device."""
    with ThreadPoolExecutor(1) as thread:
        thread.submit(_make).result()


def _make() -> None:
    values = torch.empty(2).zero_()
    memory.stage(Snapshot.of([values]), 1)
    summing.add(memoryview(bytearray(2)), memoryview(bytearray(2)), torch.bfloat16)
