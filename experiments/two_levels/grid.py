"""The sum by Gloo groups in two levels, which lost to trees of links: see journal/a-flat-sum.md.

Twins stand in a grid. Each row scatters its sum in parts, each column sums one part, and each row
gathers the parts again. Twins past the last whole row hand their tensors to partners in the first.
"""

import math
import queue
import threading
from concurrent.futures import Future

import torch.distributed as dist


def gloo(store, name, index, size):
    options = dist.ProcessGroupGloo._Options()
    options._devices = [dist.ProcessGroupGloo.create_device(hostname="127.0.0.1")]
    return dist.ProcessGroupGloo(dist.PrefixStore(name, store), index, size, options)


class Mesh:
    """One Gloo group of all twins, as it was before either design."""

    def __init__(self, store, index, size):
        self._group = gloo(store, "mesh", index, size)

    def reduce(self, tensor):
        return self._group.allreduce([tensor]).wait


class Grid:
    def __init__(self, store, index, size):
        self._width = width = math.isqrt(size)
        height, (row, column) = size // width, divmod(index, width)
        self._is_extra, self._pair = row == height, None
        if row in (0, height) and column < size % width:
            self._pair = gloo(store, f"pair {column}", int(self._is_extra), 2)
        if not self._is_extra:
            self._row = gloo(store, f"row {row}", column, width)
            self._column = gloo(store, f"column {column}", row, height)
        self._sums = queue.SimpleQueue()
        threading.Thread(target=self._serve, daemon=True).start()

    def reduce(self, tensor):
        self._sums.put((tensor, done := Future()))
        return done.result

    def _serve(self):
        while True:
            tensor, done = self._sums.get()
            if self._pair:
                self._pair.reduce(tensor, 0).wait()
            if not self._is_extra:
                self._sum(tensor)
            if self._pair:
                self._pair.broadcast(tensor, 0).wait()
            done.set_result(None)

    def _sum(self, tensor):
        sizes = [len(each) for each in tensor.tensor_split(self._width)]
        own = [sizes[self._row.rank()]] * self._width
        parts = tensor.new_empty(self._width, own[0])
        self._row.alltoall_base(parts.view(-1), tensor, own, sizes).wait()
        self._column.allreduce([total := parts.sum(0)]).wait()
        self._row.alltoall_base(tensor, parts.copy_(total).view(-1), sizes, own).wait()
