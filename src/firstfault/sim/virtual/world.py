"""Everything in one virtual run."""

import random
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

from firstfault.agent.core.agent import Agent
from firstfault.coordinator.core import CoordinatorCore
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.checkpoints import MemoryStore, Reply, Request
from firstfault.recovery.state import JobState
from firstfault.sim.oracle.trace import Trace, Truth, Truths
from firstfault.sim.physical import storm
from firstfault.sim.physical.injector import Injector
from firstfault.sim.physical.physics import Physics
from firstfault.sim.rank.core import Rank
from firstfault.sim.rank.unchanged import JobStorage
from firstfault.sim.rank.workload import Workload
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.agent import AgentProcess
from firstfault.sim.virtual.coordinator import CoordinatorMachine, CoordinatorProcess
from firstfault.sim.virtual.host import Host
from firstfault.sim.virtual.nature import Nature
from firstfault.sim.virtual.network import Network
from firstfault.sim.virtual.observer import Observer
from firstfault.sim.virtual.scheduler import Machine, Scheduler

BOOT_S = 0.2  # agents start at different times within this


@dataclass(frozen=True)
class Cores:
    """The code under test. A test plants a bug by passing a subclass."""

    rank: Callable[..., Rank] = Rank
    agent: Callable[..., Agent] = Agent
    coordinator: Callable[..., CoordinatorCore] = CoordinatorCore


class World:
    def __init__(self, scenario: Scenario, cores: Cores | None = None) -> None:
        self.scenario = scenario
        self.cores = cores or Cores()
        self.job = scenario.spec()
        self.topology = Topology(self.job)
        self.workload = Workload(scenario)
        self.scheduler = Scheduler()
        self.physics = Physics(scenario)
        self.injector = Injector(scenario, self)
        self.trace = Trace(len(scenario.faults))
        self.state = JobState()  # as clients have seen it so far
        self.checkpoints = JobStorage(MemoryStore(), self.topology.shards)
        self.stored_view = View()  # the latest that the checkpoint store has been shown
        self.nature = Nature(self)
        self.observer = Observer(self)
        self.network = Network(self)
        self.hosts: dict[str, Host] = {}
        self.coordinators = {name: CoordinatorMachine(self, name) for name in scenario.coordinators}
        self._storm_shares = storm.shares(scenario)
        for coordinator in self.coordinators.values():
            coordinator.wall_offset_ns = self.physics.wall_offset_ns(coordinator.name)
            coordinator.start()
        self.add_hosts(scenario.hosts + scenario.spares)

    def random(self, purpose: str) -> random.Random:
        """Each purpose has a stream of its own, so one part's draws do not shift another's."""
        return random.Random(f"{self.scenario.seed}/virtual/{purpose}")

    def add_hosts(self, names: Iterable[str]) -> None:
        for name in names:
            host = self.hosts[name] = Host(self, name, self._storm_shares.get(name, 0))
            host.kernel.after(host.rng.uniform(0, BOOT_S), host.start_agent)

    def machine(self, name: str) -> Machine:
        return self.coordinators.get(name) or self.hosts[name]

    def listener(self, name: str) -> AgentProcess | CoordinatorProcess | None:
        """The process that takes management messages for this name, if one runs."""
        if name in self.coordinators:
            return self.coordinators[name].process
        return self.hosts[name].agent if name in self.hosts else None

    def reconnect(self, hosts: Iterable[str], coordinators: Sequence[str]) -> None:
        for name in hosts:
            host = self.hosts[name]
            if host.agent:
                host.agent.after(host.rng.uniform(0, BOOT_S), host.agent.connected, coordinators)

    def store(self, request: Request) -> Reply:
        self.stored_view = max(self.stored_view, request.view, key=lambda view: view.number)
        return self.checkpoints.handle(request)

    def donor(self, place: int) -> str:
        holder = self.hosts.get(self.state.view.holder(self.job, place))
        donors = (process.core.donor for process in holder.ranks.values()) if holder else ()
        return next(filter(None, donors), "")

    def live_coordinators(self) -> list[str]:
        """Those that see a quorum come first."""
        standing = {
            name: machine.process.core.quorum(machine.now())
            for name, machine in self.coordinators.items()
            if machine.process and machine.backlog is None
        }
        return sorted(standing, key=lambda name: not standing[name].has_quorum)

    def truth(self) -> Truths:
        cut_off = self.network.holding()
        return {
            (name, process.rank): Truth(
                process.alive and name not in cut_off, process.core.progress()
            )
            for name, host in self.hosts.items()
            for process in host.latest.values()
        }
