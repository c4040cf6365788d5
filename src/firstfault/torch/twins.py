"""What a rank does together with its twins in the other replicas.

Large tensors go in pieces, each an operation of its own, so a long transfer shows as moves.
"""

from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any
from zlib import crc32

import torch
import torch.distributed as dist

from firstfault.rank.routes import Routes
from firstfault.torch import codec
from firstfault.torch.groups import Work
from firstfault.torch.lanes import Lane, Lanes
from firstfault.torch.refusal import RefusalError
from firstfault.torch.runtime import Runtime
from firstfault.torch.state import State
from firstfault.torch.tracked import DATA_ADVICE, name

PIECE_BYTES = 32 << 20  # a quarter of a second at 1 Gbit/s
PIECES_IN_FLIGHT = 2  # one on the network, while the next is copied from the device
_NO_SAY = -(1 << 62)  # below any checksum, or its negative


class Twins:
    """Holds for one view."""

    def __init__(self, runtime: Runtime, lanes: Lanes, routes: Routes) -> None:
        self._runtime, self._lanes, self._routes = runtime, lanes, routes

    def lane(self) -> Lane:
        twins = self._runtime.topology.data_group(self._runtime.sender.rank)
        ranks = [twins[replica] for replica in self._routes.members]
        return self._lanes.get(self._routes.data.channel, ranks, elastic=True)

    def average(self, gradients: list[torch.Tensor]) -> None:
        """In place. An abandoned call may go on writing to them."""
        for flat in gradients:
            self._in_pieces("all_reduce", flat, lambda piece, gloo: gloo.allreduce([piece]))
            flat.div_(len(self._routes.members))

    def start_alike(self, state: State) -> None:
        """All take the lowest replica's state, as under DistributedDataParallel."""
        runtime = self._runtime
        with runtime.copying(state.copy_limit_s):
            own = state.dump()
        size = torch.tensor([len(own)])
        self._broadcast(size)
        with runtime.copying(state.copy_limit_s):
            leads = runtime.protocol.replica == self._routes.members[0]
            data = bytearray(own if leads else int(size))
        self._broadcast(torch.frombuffer(data, dtype=torch.uint8))
        with state.lock, runtime.copying(state.copy_limit_s):
            if data != own:
                state.load(memoryview(data))

    def check_alike(self, objects: Sequence[Any], has_a_say: bool) -> None:
        """Refuses an object that holds one replica's own position, such as a cursor in its data."""
        if not objects:
            return
        sums = [crc32(codec.encode(_discrete(each.state_dict()))) for each in objects]
        bounds = torch.tensor([[own, -own] if has_a_say else [_NO_SAY, _NO_SAY] for own in sums])
        self._in_pieces(
            "all_reduce",
            bounds.view(-1),
            lambda piece, gloo: gloo.allreduce(piece, dist.ReduceOp.MAX),
        )
        for each, (highest, negated_lowest) in zip(objects, bounds.tolist(), strict=True):
            if highest > -negated_lowest:
                raise RefusalError(f"{name(each)} differs between replicas, and {DATA_ADVICE}")

    def _broadcast(self, flat: torch.Tensor) -> None:
        self._in_pieces("broadcast", flat, lambda piece, gloo: gloo.broadcast(piece, 0))

    def _in_pieces(
        self, operation: str, flat: torch.Tensor, start: Callable[[torch.Tensor, Any], Any]
    ) -> None:
        lane = self.lane()
        in_flight: deque[Work] = deque()
        for piece in flat.split(PIECE_BYTES // flat.element_size()):
            on_host = piece.cpu()  # the piece itself, unless it is on a device
            call = lane.submit(operation, partial(start, on_host))
            in_flight.append(Work(self._runtime, call, [piece], [on_host]))
            if len(in_flight) == PIECES_IN_FLIGHT:
                in_flight.popleft().wait()
        for work in in_flight:
            work.wait()


def _discrete(tree: Any) -> object:
    """Without its real numbers: an average of the weights differs until twins are made alike."""
    if isinstance(tree, dict):
        return {key: _discrete(value) for key, value in tree.items()}
    if isinstance(tree, list | tuple):
        return [_discrete(item) for item in tree]
    real = tree.is_floating_point() if isinstance(tree, torch.Tensor) else isinstance(tree, float)
    return None if real else tree
