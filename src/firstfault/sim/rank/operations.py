"""The operations of one step on one rank, in the order in which its device runs them.

A *leg* is one microbatch going through this stage in one direction: a receive, a sum over the
tensor group and a send, less whichever of them the stage has no use for. Every pass has at least
one operation, and the CPU enqueues a pass's first one only when the pass before it has ended.
"""

from collections import Counter
from functools import lru_cache

from msgspec import Struct

from firstfault.job.channels import group_channel
from firstfault.rank.routes import Route, Routes
from firstfault.sim.rank.device import Planned
from firstfault.sim.rank.workload import Schedule


class Leg(Struct, frozen=True, gc=False):
    forward: bool
    microbatch: int
    receives: bool
    reduces: bool
    sends: bool


class StepOperations(Struct, frozen=True):
    schedule: Schedule
    passes: tuple[tuple[Leg, ...], ...]
    queue: list[Planned]


def plan_step(
    routes: Routes, rank: int, schedule: Schedule, *, traced: bool, sums: bool
) -> StepOperations:
    """`sums` is for a script that sums its gradient over replicas itself."""
    first, last = routes.previous[0] is None, routes.next[0] is None
    # Without this, a pass with no peer to talk to, or none after its input, would show no move.
    always_reduces = traced or (first and last)
    passes = _legs(schedule, first, last, routes.tensor is not None, always_reduces)
    tensor = routes.tensor or Route(group_channel("tp", [rank]))
    pipes = {
        True: (routes.previous[0], routes.next[1]),
        False: (routes.next[0], routes.previous[1]),
    }
    steps: list[tuple[Route, str, bool]] = []  # with whether each opens a pass
    for legs in passes:
        opens = True
        for leg in legs:
            source, sink = pipes[leg.forward]
            reduce = tensor if leg.reduces else None
            for route, name in ((source, "recv"), (reduce, "all_reduce"), (sink, "send")):
                if route:
                    steps.append((route, name, opens))
                    opens = False
    if sums:
        steps.append((routes.data, "all_reduce", not passes[-1]))
    elif not passes[-1]:  # the last pass leads to a sum within the replica instead
        steps.append((tensor, "all_reduce", True))
    per_step, seen = Counter(route.channel for route, _, _ in steps), Counter[str]()
    queue = []
    for route, name, opens in steps:
        queue.append(Planned(route, name, seen[route.channel], per_step[route.channel], opens))
        seen[route.channel] += 1
    return StepOperations(schedule, passes, queue)


@lru_cache(maxsize=256)
def _legs(
    schedule: Schedule, first: bool, last: bool, has_tensor_group: bool, always_reduces: bool
) -> tuple[tuple[Leg, ...], ...]:
    """Shared by all the ranks of a process that have the same part in the pipeline."""
    begun, passes = Counter[str](), []
    for directions in schedule:
        legs = []
        for direction in directions:
            forward = direction == "forward"
            # The model sums only forward. A backward leg does when it is a whole pass.
            reduces = always_reduces or (has_tensor_group and (forward or len(directions) == 1))
            starts_here, ends_here = (first, last) if forward else (last, first)
            legs.append(Leg(forward, begun[direction], not starts_here, reduces, not ends_here))
            begun[direction] += 1
        passes.append(tuple(legs))
    return tuple(passes)
