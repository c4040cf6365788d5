"""Carries all that a group has in host memory, over trees of TCP links.

A sum is divided among a few binary trees with different roots. A rank is a leaf in half of them, so
it sends and receives about twice its gradient, as in a ring. But it needs the same few links and
messages for any number of twins. All else goes over one more tree, on the caller's own thread,
since twins interleave their sums and their other calls differently.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from math import inf

import msgspec
import torch

from firstfault.torch.state import snapshot
from firstfault.torch.transport import links, summing
from firstfault.torch.transport.backends import Exchange, Merge, Wait
from firstfault.torch.transport.copying import Sockets
from firstfault.torch.transport.links import Link, Tree

SUM_TREES = 4  # each carries about 1 GB/s
FAN_OUT = 4  # of the tree for messages

_Letters = dict[tuple[int, int], bytes]  # by the places that they are from and for
_BY_PLACE = msgspec.msgpack.Decoder(dict[int, bytes])
_ADDRESSED = msgspec.msgpack.Decoder(list[tuple[int, int]])


def layout(size: int) -> list[Tree]:
    """The first is for messages. In a small group, each rank is the root of as many others."""
    count = SUM_TREES - SUM_TREES % min(size, SUM_TREES) if size > 1 else 0
    return [Tree(size, FAN_OUT), *(Tree(size, 2, turn * size // count) for turn in range(count))]


class Trees:
    """It sees only host memory, so no CUDA stream of the script's can matter to it."""

    on_device_since_s, is_device_behind = inf, False

    def __init__(
        self, host: str, exchange: Exchange, index: int, size: int, sockets: Sockets
    ) -> None:
        self.host, self.index, self.size, self._sockets = host, index, size, sockets
        self._nodes = links.connect(layout(size), host, exchange, index, sockets)
        self._node = self._nodes[0]
        self._error = ""
        self._summers = [summing.Summer(node, self._fail) for node in self._nodes[1:]]

    @property
    def messages(self) -> "Trees":
        return self

    def home(self, device: torch.device) -> torch.device:
        return torch.device("cpu")

    def reduce(self, tensor: torch.Tensor, may_round: bool = False) -> Wait:
        memory, item = _memory(tensor), tensor.element_size()
        count = min(-(-len(memory) // summing.CHUNK_BYTES), len(self._summers))
        summers = self._summers[:count]  # not in turn, or a sum that is made again would differ
        for part, summer in enumerate(summers):
            start, end = (tensor.numel() * at // count * item for at in (part, part + 1))
            summer.begin(memory[start:end], tensor.dtype)

        def wait() -> None:
            if not all(summer.await_next() for summer in summers):
                raise RuntimeError(self._error or "the group was given up")

        return wait

    def broadcast(self, tensor: torch.Tensor, root: int) -> Wait:
        """It runs within its wait, before which no message may be sent."""
        memory, size = _memory(tensor), summing.CHUNK_BYTES
        source = None if root == self.index else self._node.towards(root)
        onward = [link for link in self._node.links if link is not source]

        def wait() -> None:
            with self._failing_as_one():
                for chunk in (memory[at : at + size] for at in range(0, len(memory), size)):
                    if source:
                        source.read_into(chunk)
                    for link in onward:
                        link.write(chunk)

        return wait

    # Messages. Each call blocks.

    def combine(self, data: bytes, merge: Merge) -> bytes:
        parent, children = self._node.parent, self._node.children.values()
        with self._failing_as_one():
            if children or not parent:
                data = merge([data, *(child.receive() for child in children)])
            if parent:
                parent.send(data)
                data = parent.receive()
            for child in children:
                child.send(data)
        return data

    def exchange(self, data: bytes) -> list[bytes]:
        def merge(parts: list[bytes]) -> bytes:
            each = (pair for part in parts for pair in _BY_PLACE.decode(part).items())
            return msgspec.msgpack.encode(dict(each))

        whole = _BY_PLACE.decode(self.combine(msgspec.msgpack.encode({self.index: data}), merge))
        return [whole[place] for place in range(self.size)]

    def swap(self, parts: Mapping[int, bytes]) -> list[bytes]:
        """Each part goes up only as far as it must."""
        node = self._node
        ways: defaultdict[Link | None, _Letters] = defaultdict(dict)  # None is for this rank

        def sort(letters: _Letters) -> None:
            for (of, to), data in letters.items():
                ways[None if to == self.index else node.towards(to)][of, to] = data

        sort({(self.index, to): data for to, data in parts.items()})
        with self._failing_as_one():
            for child in node.children.values():
                sort(_receive(child))
            if node.parent:
                _send(node.parent, ways.pop(node.parent, {}))
                sort(_receive(node.parent))
            for child in node.children.values():
                _send(child, ways.pop(child, {}))
        return [ways[None].get((place, self.index), b"") for place in range(self.size)]

    # Ending.

    def abort(self) -> None:
        """No device is waiting."""

    def close(self) -> None:
        self._stop()
        for summer in self._summers:
            summer.join()
        self._summers = []  # or a cycle would keep the tensors of unfinished sums
        for node in self._nodes:
            for link in node.links:
                link.close()

    def _fail(self, error: RuntimeError) -> None:
        """Shutting every link is how the twins that are not its neighbours learn of it."""
        self._error = self._error or str(error)
        self._stop()

    @contextmanager
    def _failing_as_one(self) -> Iterator[None]:
        """With the first error, since the rest name peers whose links this rank has shut."""
        try:
            yield
        except RuntimeError as error:
            self._fail(error)
            raise RuntimeError(self._error) from None

    def _stop(self) -> None:
        self._sockets.close()
        for summer in self._summers:
            summer.stop()


def _memory(tensor: torch.Tensor) -> memoryview:
    if tensor.device.type != "cpu" or not tensor.is_contiguous():
        raise ValueError("the trees carry only contiguous tensors in host memory")
    return snapshot.memory_of(tensor)


def _send(link: Link, letters: _Letters) -> None:
    for message in msgspec.msgpack.encode(list(letters)), *letters.values():
        link.send(message)


def _receive(link: Link) -> _Letters:
    return {places: link.receive() for places in _ADDRESSED.decode(link.receive())}
