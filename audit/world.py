"""What the threads of one run share."""

import threading
import time
from collections.abc import Callable
from pathlib import Path

from audit.api import Api
from audit.cluster import Cluster
from audit.history import History
from audit.ranks import Rank, Ranks
from audit.shapes import Shape

PATIENCE_S = 180


class Stuck(Exception):
    """The cluster did not do in time what it had to."""


class World:
    def __init__(self, shape: Shape, folder: Path, failures: int, short: bool) -> None:
        self.history = History(folder / "history.jsonl")
        self.cluster = Cluster(shape, folder)
        needs = ["dwindled"] * bool(shape.coordinators) + ["barred"] * shape.has_host_faults
        needs = ["dwindled", "backup", "rolled back"] if shape.is_planned else needs
        needs += ["departed", "behind a trim"] * shape.changes
        needs += ["trained"] * (shape.script == "counting")
        self.history.note(
            "goal",
            failures=failures,
            needs=[] if short else needs,
            coordinators=self.cluster.coordinators,
            is_healthy=not shape.has_host_faults,
            global_batches=shape.global_batches,
        )
        urls = {name: self.cluster.url(name) for name in self.cluster.coordinators}
        self.api = Api(urls, self.history)
        self.ranks = Ranks(folder / "agents", self.history)
        self.short = short
        self.replicas = shape.dp + shape.standby  # that the job is to have
        self.stuck = threading.Event()
        self.burst = threading.Event()
        # Held while a host's agent is being killed or frozen, so that two faults don't both do it.
        self.agent_locks = {host: threading.Lock() for host in self.cluster.hosts}
        # Hosts that are not to be released yet.
        self.barred: set[str] = set()
        self.had_fatal: set[str] = set()  # the undated line, logged or posted
        self.removed: set[str] = set()  # from the pool, for one episode
        self._goal = failures
        self._failures: list[str] = []

    def enough(self) -> bool:
        return len(self._failures) >= self._goal or self.stuck.is_set()

    def failure(
        self,
        what: str,
        target: str,
    ) -> None:
        """Call it before the injection, so that no effect is earlier than its note."""
        self._failures.append(what)
        self.history.note("failure", what=what, target=target, blameworthy=False)

    def fault(self, what: str, rank: Rank) -> None:
        """The same for a failure that stops a rank, and so makes its host blameworthy."""
        self._failures.append(what)
        who = {"target": rank.host, "rank": rank.rank, "generation": rank.generation}
        self.history.note("failure", what=what, blameworthy=True, **who)

    def idle_fault(self, what: str, host: str) -> None:
        """The same for a fault that stops no rank, though a verdict may name its host."""
        self._failures.append(what)
        who = {"target": host, "rank": None, "generation": None}
        self.history.note("failure", what=what, blameworthy=True, **who)

    def wait(self, what: str, done: Callable[[], object]) -> None:
        deadline_s = time.time() + PATIENCE_S
        while not done():
            if time.time() > deadline_s:
                raise Stuck(f"waited {PATIENCE_S} s for {what}")
            time.sleep(0.15)

    def job_is_whole(self) -> bool:
        """Every rank is up, every host has just applied a step, and a majority says so too."""
        shape = self.cluster.shape
        status = self.api.current("/v1/status")
        if not status or status["training"] != self.replicas or status["condition"] != "training":
            return False
        since_s, stepped = time.time(), self.ranks.stepped_at_s
        time.sleep(1)
        live = self.ranks.live()
        moving = [r for r in live if stepped.get((r.rank, r.generation), 0) > since_s + 0.5]
        # Only a host's first rank logs its steps.
        ranks = shape.pp * self.replicas
        return len(moving) >= ranks // shape.ranks_per_host and len(live) == ranks

    def repaired(self, node: str) -> bool:
        """It has caught up, and knows of no evidence that it lacks."""
        page = self.api.get(node, "/healthz") and self.api.get(node, "/v1/events", cursor="end")
        return bool(page) and page.json()["missing"] == 0
