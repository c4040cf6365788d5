"""What every machine of a virtual run stands on: time, physics, the networks and the history."""

import random
from collections.abc import Callable
from dataclasses import dataclass

from firstfault.agent.core.agent import Agent
from firstfault.coordinator.core import CoordinatorCore
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.checkpoints import MemoryStore, Reply, Request
from firstfault.recovery.state import JobState
from firstfault.sim.oracle.trace import Trace
from firstfault.sim.physical.injector import Injector, Stage
from firstfault.sim.physical.physics import Physics
from firstfault.sim.rank.core import Rank
from firstfault.sim.rank.unchanged import JobStorage
from firstfault.sim.rank.workload import Workload
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.network import Network
from firstfault.sim.virtual.observer import RunObserver
from firstfault.sim.virtual.pending import PendingFaults
from firstfault.sim.virtual.scheduler import Scheduler, Timer


@dataclass(frozen=True)
class Cores:
    """The code under test. A test plants a bug by passing a subclass."""

    rank: Callable[..., Rank] = Rank
    agent: Callable[..., Agent] = Agent
    coordinator: Callable[..., CoordinatorCore] = CoordinatorCore


class Ground:
    def __init__(self, scenario: Scenario, cores: Cores, stage: Stage) -> None:
        self.scenario, self.cores = scenario, cores
        self.job = scenario.spec()
        self.topology = Topology(self.job)
        self.workload = Workload(scenario)
        self.scheduler = Scheduler()
        self.timer = Timer(self.scheduler, "nature")  # it ticks when the injector has work
        self.physics = Physics(scenario)
        self.injector = Injector(scenario, stage)
        self.pending = PendingFaults(scenario, self.physics)
        self.trace = Trace(len(scenario.faults))
        self.state = JobState()  # as clients have seen it so far
        self.checkpoints = JobStorage(MemoryStore(), self.topology.shards)
        self.stored_view = View()  # the latest that the checkpoint store has been shown
        self.observer = RunObserver(
            self.topology, self.injector, self.timer, self.trace, self.state
        )
        self.network = Network(
            scenario, self.physics, self.timer, self.trace, self.random("network")
        )

    def random(self, purpose: str) -> random.Random:
        """Each purpose has a stream of its own, so one part's draws do not shift another's."""
        return random.Random(f"{self.scenario.seed}/virtual/{purpose}")

    def store(self, request: Request) -> Reply:
        self.stored_view = max(self.stored_view, request.view, key=lambda view: view.number)
        return self.checkpoints.handle(request)
