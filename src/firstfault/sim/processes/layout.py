"""Where everything runs: which machine, which process and which port.

A layout is a function of the scenario and the list of machines, so every machine works out the
same one. Each machine uses consecutive ports from the one in its address.
"""

import math
import os
import random
import socket
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

import psutil
from msgspec.structs import asdict

from firstfault.config.job import TimingTable
from firstfault.job.topology import Topology
from firstfault.sim.rank.workload import Workload
from firstfault.sim.scenario import DEFAULT_PASSES, Scenario
from firstfault.wire.peers import Address, Peer

FIRST_PORT = 10_000  # below any kernel's range for outgoing connections
LAST_PORT = 65_535
HOSTS_PER_GATEWAY = 768
MAX_GATEWAYS = 4

# What a rank costs in a process of its own, and in a pack.
PROCESS_BYTES = 12 << 20
PROCESS_CPU_S_PER_PASS = 0.00075
ALWAYS_UNPACKED_RANKS = 64
SHARE_OF_MACHINE = 0.5  # the rest is for coordinators, agents and the storm
MAX_HOSTS_PER_PACK = 256  # a host holds about 60 file descriptors


class Layout:
    """With `packs` = 0 every rank and agent is a process. Otherwise each machine has that many
    processes for its ranks, and as many for its agents.

    Given enough machines, the first only directs and each coordinator has one to itself.
    """

    def __init__(self, scenario: Scenario, machines: Sequence[Address], packs: int = 0) -> None:
        self.scenario, self.machines, self.packs = scenario, tuple(machines), packs
        self.job = scenario.spec()
        count, coordinators = len(machines), scenario.coordinators
        dedicated = count >= len(coordinators) + 2
        self.machine_of = {name: (at + 1) % count for at, name in enumerate(coordinators)}
        workers = range(len(coordinators) + 1 if dedicated else 0, count)
        hosts = self._in_pipeline_order()
        self._idle = scenario.all_spares[scenario.job.standby_hosts :]  # spares with no ranks
        for turn, host in enumerate([*hosts, *self._idle]):
            self.machine_of[host] = workers[turn % len(workers)]

        self._next_port = [machine.port + 2 for machine in machines]
        self.control_address = machines[0]
        self.storage_address = Address(machines[0].host, machines[0].port + 1)
        self._gateways = min(MAX_GATEWAYS, math.ceil(len(hosts) / HOSTS_PER_GATEWAY))
        self._ports = {name: self._take(name, 2 + 2 * self._gateways) for name in coordinators}
        self.hosts_of: list[list[str]] = [[] for _ in machines]
        for host in (*hosts, *self._idle):
            self.hosts_of[self.machine_of[host]].append(host)
            self._ports[host] = self._take(host, 1 if packs else self.job.ranks_per_host)
        self.first_in_pack: dict[str, str] = {}  # host -> the host whose port its pack uses
        if packs:
            self._fill_packs()

    @cached_property
    def _ips(self) -> list[str]:
        try:
            return [socket.gethostbyname(name := machine.host) for machine in self.machines]
        except OSError as error:
            raise OSError(f"cannot find the address of {name}: {error.strerror}") from error

    def probe_address(self, host: str) -> Address:
        return Address(self._ips[self.machine_of[host]], self._ports[host])

    def rank_endpoint(self, host: str, rank: int) -> tuple[Address, Peer]:
        """Where this rank listens when it runs on this host, and under whose name."""
        owner = self.first_in_pack.get(host, host)
        ip, port = self.probe_address(owner)
        offset = 0 if self.packs else rank % self.job.ranks_per_host
        return Address(ip, port + offset), Peer("host", owner)

    def coordinators_of(self, machine: int) -> list[str]:
        return [name for name in self.scenario.coordinators if self.machine_of[name] == machine]

    def rank_processes(self, machine: int) -> int:
        hosts = set(self.hosts_of[machine])
        places = [place for place, host in enumerate(self.job.hosts) if host in hosts]
        if self.packs:
            return len({self.first_in_pack[self.job.hosts[place]] for place in places})
        return sum(len(Topology(self.job).ranks_at(place)) for place in places)

    def packing(self) -> str:
        if not self.packs:
            return ""
        packs = len(set(self.first_in_pack.values()))
        return (
            f"{self.job.ranks:,} ranks are packed into {packs:,} processes, and "
            f"{len(self.first_in_pack):,} agents into {packs:,} more; each agent keeps its own "
            "spool and connections"
        )

    def config(self, credentials: Path | None) -> dict[str, Any]:
        """The cluster's file: all that the system under test is told."""
        scenario = self.scenario
        untold = {"coordinators", "spare_arrivals", "microbatches", "racks_per_pod"}
        shape = scenario.job.model_dump(exclude=untold)
        shape["switches"] = [  # since `hosts_per_rack` places no spare
            {key: value for key, value in asdict(each).items() if value}
            for each in scenario.switches
        ]
        hosts = (*scenario.hosts, *scenario.all_spares)
        return {
            "credentials": credentials and str(credentials.resolve()),
            "coordinator": [
                {
                    "name": name,
                    "host": self.machines[self.machine_of[name]].host,
                    "port": (port := self._ports[name]),
                    "api_port": port + 1,
                    "bulk_ports": [port + 2 + 2 * shard for shard in range(self._gateways)],
                    "urgent_ports": [port + 3 + 2 * shard for shard in range(self._gateways)],
                }
                for name in scenario.coordinators
            ],
            "job": shape | {"hosts": scenario.hosts, "spares": scenario.spares},
            "timing": scenario.timing.model_dump(include=set(TimingTable.model_fields)),
            "policy": scenario.policy.model_dump(),
            "network": {"addresses": {host: str(self.probe_address(host)) for host in hosts}},
        }

    def ports_are_free(self) -> bool:
        """Only a machine can tell of its own ports, so this is for a run on one."""
        for port in range(self.machines[0].port, self._next_port[0]):
            try:
                socket.create_server((self._ips[0], port)).close()
            except OSError:
                return False
        return True

    def _in_pipeline_order(self) -> list[str]:
        """Dealing hosts out in this order makes pipelines cross machines in either rank order."""
        topology = Topology(self.job)

        def position(place: int) -> tuple[int, int]:
            return topology.replica(topology.ranks_at(place)[0]), place

        return [self.job.hosts[place] for place in sorted(range(len(self.job.hosts)), key=position)]

    def _take(self, name: str, count: int) -> int:
        machine = self.machine_of[name]
        first = self._next_port[machine]
        self._next_port[machine] += count
        if self._next_port[machine] > LAST_PORT:
            raise ValueError(f"{self.machines[machine].host} runs out of ports; use --packs")
        return first

    def _fill_packs(self) -> None:
        """Neighbours share a pack, since they talk most. Spares are spread over all packs."""
        spares = set(self._idle)
        for hosts in self.hosts_of:
            busy = [host for host in hosts if host not in spares] or hosts
            size = math.ceil(len(busy) / self.packs) or 1
            for at, host in enumerate(busy):
                self.first_in_pack[host] = busy[at - at % size]
            firsts = busy[::size]
            for turn, host in enumerate(hosts[len(busy) :]):
                self.first_in_pack[host] = firsts[turn % len(firsts)]


def on_this_machine(scenario: Scenario, packs: int | None = None) -> Layout:
    """Each run takes a loopback address of its own, so that runs side by side never clash."""
    packs = packs_needed(scenario) if packs is None else packs
    draw = random.SystemRandom().randint
    host = f"127.{draw(64, 254)}.{draw(0, 254)}.{draw(1, 254)}"
    for port in range(FIRST_PORT, 2 * FIRST_PORT, FIRST_PORT // 10):
        if (layout := Layout(scenario, [Address(host, port)], packs)).ports_are_free():
            return layout
    raise OSError(f"no run of free ports was found at {host}")


def packs_needed(scenario: Scenario) -> int:
    """0 if this machine has the cores and the memory for one process a rank."""
    ranks, cores = scenario.job.all_ranks, usable_cores()
    hosts = len(scenario.hosts) + len(scenario.all_spares)
    # A step of fewer passes than the default still has all of the default's messages.
    passes = max(Workload(scenario).passes, DEFAULT_PASSES)
    busy_cores = ranks * passes * PROCESS_CPU_S_PER_PASS / scenario.timing.step_s
    memory = psutil.virtual_memory().available
    fits = max(busy_cores / cores, (ranks + hosts) * PROCESS_BYTES / memory) <= SHARE_OF_MACHINE
    if fits or ranks <= ALWAYS_UNPACKED_RANKS:
        return 0
    return max(math.ceil(cores * 0.75), math.ceil(hosts / MAX_HOSTS_PER_PACK))


def usable_cores() -> float:
    """A container's quota counts, as well as the cores that this process may run on."""
    cores = float(len(os.sched_getaffinity(0)))
    try:
        quota, period = Path("/sys/fs/cgroup/cpu.max").read_text().split()
        return min(cores, int(quota) / int(period))
    except (OSError, ValueError):
        return cores
