"""How long a coordinator takes to be healthy again, with a ledger of so many records.

    python benchmarks/restart.py [RECORDS [REASON_CHARACTERS]]

Three real coordinators over TLS. The ledger is of operators' pauses, each with a request id and a
random reason, and starts as one untrimmed log, as an earlier release would have left it.
"""

import random
import shutil
import sys
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

from firstfault import records
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.ledger_files import LEDGER_FILE, LEDGER_KIND, READERS, Volumes
from firstfault.ledger.memory import Learned, encode
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.store.logfile import LogFile

RESTARTS = 5


def client_of(cluster: LocalCluster, name: str) -> Client:
    credentials = cluster.folder / "credentials"
    token = (credentials / "tokens" / "operator.token").read_text().strip()
    return Client([str(cluster.config.coordinator(name).api_address)], credentials, token)


def until_healthy_s(cluster: LocalCluster, name: str, began_s: float) -> float:
    client = client_of(cluster, name)
    while True:
        with suppress(Rejected, Unreachable):
            client.check_health()
            return time.monotonic() - began_s
        time.sleep(0.02)


def restart_s(cluster: LocalCluster, name: str, *, empty: bool = False) -> float:
    cluster.kill(name)
    if empty:
        shutil.rmtree(cluster.config.coordinator(name).data)
    began_s = time.monotonic()
    cluster.start(name)
    return until_healthy_s(cluster, name, began_s)


def write_ledger(data: Path, count: int, characters: int) -> None:
    draw = random.Random(0)
    with closing(LogFile(data / LEDGER_FILE, LEDGER_KIND)) as log:
        for slot in range(count):
            entry = records.Entry(
                record=records.Pause(draw.randbytes(characters // 2).hex()),
                by="c0",
                wall_ns=1_800_000_000 * 10**9 + slot,
                request_id=f"pause/{draw.randbytes(16).hex()}",
            )
            log.append([encode(Learned(slot, records.encode(entry)))], sync=False)


def main(count: int = 800_000, characters: int = 100) -> None:
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), 3, 4, []) as cluster:
        first, *others = (table.data for table in cluster.config.coordinators)
        write_ledger(first, count, characters)
        for data in others:
            shutil.copytree(first, data)
        began_s = time.monotonic()
        cluster.start()
        opened_s = max(until_healthy_s(cluster, name, began_s) for name in cluster.config.names)
        print(f"{count:,} records; the first start, which replays and trims: {opened_s:.1f} s")
        volumes = [Volumes(data) for data in (first, *others)]
        while count > 10_000 and not all(each.snapshot(r) for each in volumes for r in READERS):
            time.sleep(0.1)
        times_s = sorted(restart_s(cluster, "c1") for _ in range(RESTARTS))
        resident = [each.memory_info().rss >> 20 for each in cluster.processes("c1")]
        print(f"restart: median {times_s[RESTARTS // 2]:.2f} s, worst {times_s[-1]:.2f} s")
        print(f"resident: deciding process {resident[0]} MiB, API {resident[-1]} MiB")
        print(f"on an empty disk: {restart_s(cluster, 'c2', empty=True):.1f} s")
        if client_of(cluster, "c2").status().slot != count or cluster.complaints():
            sys.exit(f"something went wrong: {cluster.complaints()}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
