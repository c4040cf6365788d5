"""The hosts and coordinators of one virtual run."""

from collections.abc import Iterable

from firstfault.sim.oracle.trace import Truth, Truths
from firstfault.sim.physical import storm
from firstfault.sim.scenario import Scenario
from firstfault.sim.virtual.coordinator import CoordinatorMachine
from firstfault.sim.virtual.ground import Cores, Ground
from firstfault.sim.virtual.host import BOOT_S, Host
from firstfault.sim.virtual.scheduler import Machine


class VirtualWorld(Ground):
    def __init__(self, scenario: Scenario, cores: Cores | None = None) -> None:
        super().__init__(scenario, cores or Cores(), self)
        self.last_act_s = 0.0  # when the faults that have begun will have done all that they do
        self.hosts: dict[str, Host] = {}
        self.coordinators = {name: CoordinatorMachine(self, name) for name in scenario.coordinators}
        self.network.coordinators.update(self.coordinators)
        self._storm_shares = storm.shares(scenario)
        for coordinator in self.coordinators.values():
            coordinator.wall_offset_ns = self.physics.wall_offset_ns(coordinator.name)
            coordinator.start()
        self.add_hosts(scenario.hosts + scenario.spares)

    def add_hosts(self, names: Iterable[str]) -> None:
        for name in names:
            host = self.hosts[name] = self.network.hosts[name] = Host(
                self, name, self._storm_shares.get(name, 0)
            )
            host.kernel.after(host.rng.uniform(0, BOOT_S), host.start_agent)

    def machine(self, name: str) -> Machine:
        return self.coordinators.get(name) or self.hosts[name]

    def donor(self, place: int) -> str:
        holder = self.hosts.get(self.state.view.holder(self.topology.job, place))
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
                process.alive and name not in cut_off,
                process.core.progress(),
                frozenset(process.checked_by),
            )
            for name, host in self.hosts.items()
            for process in host.latest.values()
        }
