"""Do memory, descriptors and disk stay level while a cluster goes through many incidents?

    python benchmarks/soak.py [INCIDENTS]

Real processes over TLS, with the faults and checks of `firstfault bench job`. Only roots are
swapped, so the other hosts' agents live through every incident. A hundred take about 8 minutes.
"""

import contextlib
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path
from socket import SOCK_DGRAM, SOCK_STREAM
from typing import NamedTuple

import psutil

from firstfault.config.loading import validate
from firstfault.sim import outcome
from firstfault.sim.bench import job as benchmark
from firstfault.sim.history import Fired, Observation
from firstfault.sim.processes import layout, run
from firstfault.sim.scenario import Scenario

KINDS = benchmark.KINDS[:4]
SAMPLES = 10
SEED = 1
BASE = {
    "job": {"tp": 2, "pp": 2, "dp": 4, "coordinators": 3},
    "timing": {"step_s": 0.2, "collective_timeout_s": 2.0, "resync_s": 0.5},
    "policy": {"swap": "root"},
    "storm": {"events": 2000},
}


class Usage(NamedTuple):
    resident_mib: float
    descriptors: int
    threads: int
    disk_mib: float


def usage(processes: list[psutil.Process], folder: Path) -> Usage:
    disk_bytes = 0
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            disk_bytes += path.stat().st_blocks * 512
    return Usage(
        sum(process.memory_info().rss for process in processes) / 2**20,
        sum(process.num_fds() for process in processes),
        sum(process.num_threads() for process in processes),
        disk_bytes / 2**20,
    )


class Sampler:
    """Works on a thread: the harness's own loop starts ranks, and must never be held up."""

    def __init__(self, here: layout.Layout, work: Path, incidents: int) -> None:
        self.samples: dict[str, dict[int, Usage]] = {}
        self.thread = ThreadPoolExecutor(1)
        self._here, self._work, self._fired = here, work, 0
        self._every = max(1, incidents // SAMPLES)

    def watch(self, observation: Observation) -> None:
        if isinstance(observation, Fired):
            self._fired += 1
            if self._fired == 1 or self._fired % self._every == 0:
                self.thread.submit(self._sample, self._fired)

    @cached_property
    def _watched(self) -> dict[str, tuple[list[psutil.Process], Path]]:
        """Coordinators and agents are found by their ports, since all are forks of one program."""
        here, found = self._here, {}
        owners = {
            (sock.type, *sock.laddr): sock.pid
            for sock in psutil.net_connections("inet4")
            if sock.pid and not sock.raddr
        }
        for table in here.config(None)["coordinator"]:
            process = psutil.Process(owners[SOCK_STREAM, table["host"], table["port"]])
            family = [process, *process.children()]
            found[table["name"]] = family, self._work / "data" / table["name"]
        for host in here.scenario.hosts:
            process = psutil.Process(owners[SOCK_DGRAM, *here.probe_address(host)])
            found[host] = [process], self._work / "hosts" / host
        return found

    def _sample(self, fired: int) -> None:
        for name, (processes, folder) in self._watched.items():
            with contextlib.suppress(psutil.NoSuchProcess):
                self.samples.setdefault(name, {})[fired] = usage(processes, folder)


def main(incidents: int) -> None:
    tables = benchmark.with_faults(BASE, KINDS, -(-incidents // len(KINDS)), "none", SEED)
    scenario = validate(tables, Scenario)
    here = layout.on_this_machine(scenario, packs=0)
    print(f"{len(scenario.faults)} faults over {scenario.duration_s:.0f} s", flush=True)
    folder = Path(tempfile.mkdtemp(prefix="firstfault-soak-", dir="."))
    sampler = Sampler(here, folder / run.WORK_FOLDER, len(scenario.faults))
    with sampler.thread:
        history = run.run(here, folder, tls=True, watch=sampler.watch)
    moments = sorted({fired for samples in sampler.samples.values() for fired in samples})
    for column, title in enumerate(Usage._fields):
        print(f"\n{title + ' at fault':<22}" + "".join(f"{fired:>8}" for fired in moments))
        for name, samples in sorted(sampler.samples.items()):
            if len(samples) == len(moments):
                row = "".join(f"{round(samples[fired][column], 1):>8}" for fired in moments)
                print(f"{name:<22}{row}")
    result = outcome.conclude(scenario, history)
    print(f"\n{len(result.verdicts)} verdicts, {len(result.plans)} plans")
    print(*result.violations, result.headline(), sep="\n")
    if result.violations:
        outcome.write(scenario, history, folder)
        sys.exit(f"the run is kept in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 100)
