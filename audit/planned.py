"""An operator's planned work. In every other round of it, a host fails in the middle of each."""

import itertools
import random
import re
import time
from collections.abc import Callable
from typing import Any

from audit.break_hosts import release, strike
from audit.world import World

Work = Callable[[World, random.Random], Callable[[], object]]  # returns the test that it is done

_NUMBERS = re.compile(r"\d+")


class Episodes:
    def __init__(self, world: World) -> None:
        self._world, self._turns = world, itertools.count()

    def __call__(self, rng: random.Random) -> None:
        """A whole round, so that the job ends at the size that it began with."""
        world, is_struck = self._world, next(self._turns) % 2
        for work in (_evict, _resize(+1), _roll_back, _resize(-2), _resize(+1)):
            began_s, is_done = time.time(), work(world, rng)
            if is_struck:
                time.sleep(rng.choice((0, 0.3, 1, 4)))
                strike(world, rng, [])()
            world.wait("the planned work to be done", is_done)
            world.wait("the job to be whole", lambda: release(world) and world.job_is_whole())
            if work is _evict and not is_struck:
                world.history.note("moved", from_s=began_s, seats=world.cluster.shape.dp)
            world.history.note("folder", checkpoints=_checkpoints(world))
            world.history.note("whole")


def _status(world: World) -> dict[str, Any]:
    return world.api.current("/v1/status") or {}


def _checkpoints(world: World) -> list[str]:
    folder = world.cluster.folder / "checkpoints"
    return sorted(str(path.relative_to(folder)) for path in folder.glob("*/step-*/shard-0"))


def _evict(world: World, rng: random.Random) -> Callable[[], object]:
    hosts = [rank.host for rank in rng.sample(world.ranks.live(), 2)]
    world.api.act("evict", hosts=hosts, reason="audit")
    return lambda: not any(map(world.ranks.live, hosts))


def _resize(by: int) -> Work:
    def ask(world: World, _: random.Random) -> Callable[[], object]:
        world.replicas += by
        size = world.replicas - world.cluster.shape.standby
        # It is refused while the spares' agents are away, or plans are paused.
        world.wait("a resize to be taken", lambda: world.api.act("resize", replicas=size) == 200)
        return lambda: _status(world).get("replicas") == world.replicas

    return ask


def _roll_back(world: World, _: random.Random) -> Callable[[], object]:
    def is_taken() -> bool:
        steps = _status(world).get("checkpoints", [])
        return bool(steps[1:]) and world.api.act("rollback", step=steps[1]) == 200

    world.wait("a rollback to be taken", is_taken)
    # The latest three stay, even if the old writer saves and prunes before it hears of this.
    latest = sorted(_checkpoints(world), key=lambda path: [*map(int, _NUMBERS.findall(path))])[-3:]
    world.history.note("rolled back", checkpoints=latest)
    return lambda: True
