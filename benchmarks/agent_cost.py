"""What one `firstfault agent` costs: when quiet, for each line, and in time to report a fault.

    python benchmarks/agent_cost.py

The agent is real, with TLS, eight ranks and links to five coordinators. This process stands in
for the coordinators, and acknowledges at once.
"""

import asyncio
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from firstfault.agent.shell.setup import Paths
from firstfault.config.cluster import load_config
from firstfault.config.writing import dump_toml
from firstfault.evidence.batch import Batch
from firstfault.job.spec import Job, Timing
from firstfault.job.view import View
from firstfault.wire.credentials import write_credentials
from firstfault.wire.frames import frame
from firstfault.wire.messages import Ack, Heartbeat, Orders, PackedJob
from firstfault.wire.network import Allowed, Network
from firstfault.wire.peers import Address, Peer
from firstfault.wire.trust import Trust

QUIET_S, STORM_LINES, FAULTS = 30, 500_000, 100
NAMES = [f"c{index}" for index in range(5)]
JOB = Job(tp=8, pp=16, dp=192, hosts=tuple(f"h{n}" for n in range(3072)), timing=Timing(2, 6, 15))
FATAL = "[4.6] NVRM: Xid (PCI:0000:3b:00): 79, GPU has fallen off the bus.\n"
SYMPTOM = (
    "[rank{0}]:[E304 02:27:45.{0:09} ProcessGroupNCCL.cpp:616] [Rank 9] Watchdog caught collective "
    "operation timeout: WorkNCCL(SeqNum={0}, OpType=ALLREDUCE, NumelIn=1, NumelOut=1, "
    "Timeout(ms)=600000) ran for 600012 milliseconds before timing out.\n"
)
RANK = """
import itertools, time
from firstfault.rank.client import RankClient
from firstfault.agent.core.contract import METRIC_PREFIX
from firstfault.rank.progress import Progress
from firstfault.rank.run_folder import Assignment
client = RankClient(Assignment.from_environment())
for tick in itertools.count():
    client.publish(Progress(0, tick // 20, tick, "running", (), {"tp@0:8:1": tick},
                            time.monotonic(), trained=True, gpu="0000:3b:00"))
    if tick % 20 == 0:
        client.log([f"{METRIC_PREFIX}step={tick // 20}"])
    time.sleep(0.1)
"""


class Coordinators:
    def __init__(self) -> None:
        self.events = self.faults = self.slot = 0
        self.fault_at_s = 0.0
        self.host = None

    def hear(self, name, connection, message) -> None:
        if isinstance(message, Batch):
            ack = Ack(message.incarnation, message.lane, (message.first,), {name: 1})
            connection.send(frame(ack))
            if name == NAMES[0]:
                self.events += message.count
                if message.lane == "urgent" and "hardware/gpu_off_bus" in message.kinds:
                    self.faults, self.fault_at_s = self.faults + 1, time.monotonic()
        elif name == NAMES[0] and self.host is None:
            self.host = connection
            self.release()

    def release(self) -> None:
        self.slot += 1
        job = JOB if self.slot == 1 else None
        packed = job and PackedJob.of(job)
        self.host.send(
            frame(Orders(self.slot, 1, packed, View(), True, (0,), {"h0": self.slot}, 0))
        )

    async def listen(self, folder: Path) -> Path:
        write_credentials(folder / "credentials", dict.fromkeys(NAMES, "127.0.0.1"), ["h0"])
        tables = []
        for index, name in enumerate(NAMES):
            network = Network(Peer("coordinator", name), folder / "credentials")
            urgent, bulk = [
                await network.listen(
                    Address("127.0.0.1", 0),
                    {"host": Allowed(Heartbeat | Batch | Trust)},
                    lambda connection, message, name=name: self.hear(name, connection, message),
                )
                for _ in range(2)
            ]
            ports = {"urgent_ports": [urgent.address.port], "bulk_ports": [bulk.address.port]}
            tables.append({"name": name, "port": 2 * index + 1, **ports})
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            network_table = {"host_address": "127.0.0.1", "probe_port": probe.getsockname()[1]}
        agent = {"kernel_log": "kern.log", "command": [sys.executable, "-c", RANK]}
        data = {"credentials": "credentials", "coordinator": tables}
        path = folder / "firstfault.toml"
        path.write_text(dump_toml(data | {"network": network_table, "agent": agent}))
        return path


async def until(condition) -> None:
    while not condition():
        await asyncio.sleep(0.005)


async def report_times(heard: Coordinators, kernel_log: Path, rank_log: Path, flood: str) -> str:
    times_ms = []
    for _ in range(FAULTS):
        heard.release()
        await asyncio.sleep(0.05)
        with rank_log.open("a") as log:
            log.write(flood)
        before, logged_at_s = heard.faults, time.monotonic()
        with kernel_log.open("a") as log:
            log.write(FATAL)
        await until(lambda before=before: heard.faults > before)
        times_ms.append(1000 * (heard.fault_at_s - logged_at_s))
    return f"median {statistics.median(times_ms):.1f} ms, worst {max(times_ms):.1f} ms of {FAULTS}"


async def measure(agent: psutil.Process, heard: Coordinators, paths: Paths) -> None:
    def cpu_s() -> float:
        return sum(agent.cpu_times()[:2])

    await until(lambda: heard.events >= 16)
    before_s = cpu_s()
    await asyncio.sleep(QUIET_S)
    share = (cpu_s() - before_s) / QUIET_S
    print(f"quiet: {agent.memory_info().rss / 1e6:.0f} MB resident, {share:.2%} of a core")
    waiters = [waiter.memory_full_info() for waiter in agent.children()]
    own_mb, resident_mb = (sum(getattr(w, kind) for w in waiters) / 1e6 for kind in ("uss", "rss"))
    print(f"{len(waiters)} waiters: {resident_mb:.0f} MB resident, {own_mb:.0f} MB of it their own")

    rank_log = paths.logs / "rank-0-g0.log"
    print("fatal record to coordinator:", await report_times(heard, paths.kernel_log, rank_log, ""))
    storm = "".join(map(SYMPTOM.format, range(STORM_LINES)))
    before_s, events = cpu_s(), heard.events
    with rank_log.open("a") as log:
        log.write(storm)
    await until(lambda: heard.events >= events + STORM_LINES)
    line_us = (cpu_s() - before_s) / STORM_LINES * 1e6
    print(f"storm: {line_us:.1f} us a line, {agent.memory_info().rss / 1e6:.0f} MB resident")
    flood = "".join(map(SYMPTOM.format, range(10_000)))
    print("the same in a flood:", await report_times(heard, paths.kernel_log, rank_log, flood))


async def main(folder: Path) -> None:
    heard = Coordinators()
    config = await heard.listen(folder)
    paths = Paths.of(load_config(config), "h0")
    paths.kernel_log.touch()
    command = [sys.executable, "-m", "firstfault", "agent", "--config", config, "--host", "h0"]
    agent = psutil.Popen(command, stdout=subprocess.DEVNULL)
    try:
        await measure(agent, heard, paths)
    finally:
        for process in (*agent.children(recursive=True), agent):
            process.kill()
        agent.wait()
        shutil.rmtree(paths.run, ignore_errors=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(Path(scratch)))
