"""Sums host memory over one tree: up it, adding on the way, and then down again.

Only the root finishes a sum, so every rank gets the same bits. Chunks follow each other with no
pause, each way on a thread of its own, so a tree's depth adds only the time of a few chunks.
"""

import queue
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
import torch

from firstfault.torch.transport.links import Node

CHUNK_BYTES = 1 << 20  # it stays in a core's cache from one link to the next
# PyTorch would start a team of threads for each of ours.
_NUMPY_TYPES = {torch.float32: np.float32, torch.float64: np.float64}


class _Sum(NamedTuple):
    memory: memoryview
    dtype: torch.dtype

    def chunks(self) -> Iterator[memoryview]:
        for start in range(0, len(self.memory), CHUNK_BYTES):
            yield self.memory[start : start + CHUNK_BYTES]


class Summer:
    """All ranks must begin the same sums in the same order, in which they also end."""

    def __init__(self, node: Node, on_error: Callable[[RuntimeError], None]) -> None:
        self._node, self._on_error = node, on_error
        self._up: queue.SimpleQueue[_Sum | None] = queue.SimpleQueue()
        self._down: queue.SimpleQueue[_Sum | None] = queue.SimpleQueue()
        self._added: queue.SimpleQueue[bool] = queue.SimpleQueue()  # at the root, for each chunk
        self._ended: queue.SimpleQueue[bool] = queue.SimpleQueue()
        self._received = np.empty(CHUNK_BYTES, np.uint8).data
        self._threads = [
            threading.Thread(target=self._serve, args=way, name="sum", daemon=True)
            for way in ((self._up, self._pass_up), (self._down, self._pass_down))
        ]
        for thread in self._threads:
            thread.start()

    def begin(self, memory: memoryview, dtype: torch.dtype) -> None:
        for way in self._up, self._down:
            way.put(_Sum(memory, dtype))

    def await_next(self) -> bool:
        """Whether the oldest sum has ended, and was not stopped."""
        return self._ended.get()

    def stop(self) -> None:
        for way in self._up, self._down:
            way.put(None)
        for answers in self._added, self._ended:
            answers.put(False)

    def join(self) -> None:
        """Once it has been stopped, and its links have been shut."""
        for thread in self._threads:
            thread.join()

    def _serve(self, sums: queue.SimpleQueue[_Sum | None], carry: Callable[[_Sum], None]) -> None:
        try:
            with np.errstate(all="ignore"):
                while each := sums.get():
                    carry(each)
                    del each  # or its tensor would be kept until the next one
        except RuntimeError as error:
            self._on_error(error)

    def _pass_up(self, each: _Sum) -> None:
        for chunk in each.chunks():
            for child in self._node.children.values():
                child.read_into(theirs := self._received[: len(chunk)])
                add(chunk, theirs, each.dtype)
            if self._node.parent:
                self._node.parent.write(chunk)
            else:
                self._added.put(True)

    def _pass_down(self, each: _Sum) -> None:
        for chunk in each.chunks():
            if self._node.parent:
                self._node.parent.read_into(chunk)
            elif not self._added.get():
                raise RuntimeError("the group was given up")
            for child in self._node.children.values():
                child.write(chunk)
        self._ended.put(True)


def add(own: memoryview, theirs: memoryview, dtype: torch.dtype) -> None:
    if kind := _NUMPY_TYPES.get(dtype):
        total = np.frombuffer(own, kind)
        total += np.frombuffer(theirs, kind)
    else:
        torch.frombuffer(own, dtype=dtype).add_(torch.frombuffer(theirs, dtype=dtype))
