"""The credentials of a run that uses TLS."""

from pathlib import Path

from firstfault.sim.processes.layout import Layout
from firstfault.sim.processes.storage import STORAGE
from firstfault.wire.credentials import write_credentials
from firstfault.wire.peers import Peer


def machine_peer(machine: int) -> Peer:
    """Who a share is, on its link to the director."""
    return Peer("host", f"machine{machine}")


def write_keys(layout: Layout, folder: Path) -> None:
    scenario, machines = layout.scenario, layout.machines
    coordinators = {name: machines[layout.machine_of[name]].host for name in scenario.coordinators}
    harness = [STORAGE.name, *(machine_peer(machine).name for machine in range(len(machines)))]
    write_credentials(folder, coordinators, [*scenario.hosts, *scenario.all_spares, *harness])
