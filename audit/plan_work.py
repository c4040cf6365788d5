"""An operator's planned work, one action at a time, and often with a host's fault in the middle.

Other threads break coordinators and agents all the while.
"""

import contextlib
import itertools
import random
import shutil
import time
import uuid
from pathlib import Path
from typing import Any

from audit import break_hosts
from audit.api import sha
from audit.cluster import NUMBERED
from audit.world import World


class Episodes:
    """The actions have fixed turns, so that no run is left without one."""

    def __init__(self, world: World) -> None:
        self._world, self._api, self._turns = world, world.api, itertools.count()
        self._sent: list[tuple[str, str, dict[str, Any]]] = []

    def __call__(self, rng: random.Random) -> None:
        world = self._world
        actions = (self._move, self._grow, self._roll_out, self._start_again, self._roll_back)
        actions += (self._shrink, self._roll_out_other_code)
        action = actions[next(self._turns) % len(actions)]
        action(rng)
        verb, request_id, fields = rng.choice(self._sent)  # A retry may come at any later time.
        self._api.act(verb, request_id=request_id, **fields)
        world.wait(
            f"the job to be whole after {self._sent[-1]}",
            lambda: break_hosts.release(world) and world.job_is_whole(),
        )
        world.history.note("whole")
        world.history.note("folder", checkpoints=_checkpoints(world))
        if action == actions[-1]:
            world.history.note("all planned work")

    def _move(self, rng: random.Random) -> None:
        world, host = self._world, rng.choice(self._world.ranks.live()).host
        world.barred.add(host)  # A release would call the move off.
        self._see_through(rng, self._ask("evict", hosts=[host], reason="audit"))
        world.barred.clear()

    def _grow(self, rng: random.Random) -> None:
        self._resize(rng, self._world.cluster.shape.dp + rng.randint(1, 2))

    def _shrink(self, rng: random.Random) -> None:
        self._resize(rng, self._world.cluster.shape.dp)

    def _resize(self, rng: random.Random, size: int) -> None:
        self._see_through(rng, self._ask("resize", replicas=size))
        self._world.size = size

    def _roll_out(self, rng: random.Random) -> None:
        self._see_through(rng, self._ask("rollout", file=self._new_code("same")))

    def _roll_out_other_code(self, rng: random.Random) -> None:
        self._see_through(rng, self._ask("rollout", file=self._new_code("other")), "paused")
        self._see_through(None, self._ask("rollout", turn="undo"))

    def _new_code(self, name: str) -> str:
        path = self._world.cluster.folder / f"{name}{len(self._sent)}.py"
        return str(shutil.copy(NUMBERED, path))

    def _start_again(self, _: random.Random) -> None:
        self._ask("stop")
        self._world.wait("the job to end", lambda: self._status().get("condition") == "ended")
        self._ask("start")

    def _roll_back(self, rng: random.Random) -> None:
        world, old = self._world, self._world.ranks.live()
        listed = world.wait("two checkpoints", lambda: self._status().get("checkpoints", [])[1:3])
        step, before = rng.choice(listed), _checkpoints(world)
        # Pruning goes on until the plan, but is still far from these.
        kept = {path: before[path] for path in before if int(path.rpartition("-")[2]) >= step}
        first = world.ranks.batches_after[step] + rng.randrange(20)
        skips = [[first, first + rng.randrange(30)]] if rng.random() < 0.7 else []
        request_id = self._ask("rollback", step=step, skip_batches=skips)
        world.wait("the old ranks to end", lambda: not any(rank.alive() for rank in old))
        world.history.note("rolled back", checkpoints=_checkpoints(world) | kept)
        self._see_through(rng, request_id)

    def _status(self) -> dict[str, Any]:
        return self._api.current("/v1/status") or {}

    def _ask(self, verb: str, **fields: Any) -> str:
        request_id = uuid.uuid4().hex
        self._world.wait(  # A spare that is cut off may get a growth refused for a while.
            f"{verb} {fields} to be accepted",
            lambda: self._api.act(verb, request_id=request_id, **fields) == 200,
        )
        self._sent.append((verb, request_id, fields))
        return request_id

    def _see_through(self, rng: random.Random | None, request_id: str, due: str = "done") -> None:
        """Waits for the work to end. With no `rng`, no host fails meanwhile."""
        world = self._world
        if rng and rng.random() < 0.6:
            time.sleep(rng.choice((0, 0.1, 1, 2, 4, 6)))
            break_hosts.strike(world, rng, [])()

        def ended() -> list[dict[str, Any]]:
            break_hosts.release(world)  # The fault may have taken a spare that the work needs.
            rows = self._api.current("/v1/operations") or []
            return [r for r in rows if r["request_id"].endswith(request_id) and r["outcome"]]

        rows = world.wait(f"the end of {self._sent[-1]}", ended)
        world.history.note("operation", request_id=request_id, due=due, rows=rows)


def _checkpoints(world: World) -> dict[str, str]:
    """A digest of the state in each complete one, by its path."""
    root, found = world.cluster.folder / "checkpoints", {}
    for index in root.glob("lineage-*/step-*/shard-0"):
        with contextlib.suppress(FileNotFoundError):  # The index is pruned first, and read last.
            files = [*sorted(index.parent.glob("slices-0/[!.]*")), index]
            digest = sha(b"".join(map(Path.read_bytes, files)))
            found[str(index.parent.relative_to(root))] = digest
    return found
