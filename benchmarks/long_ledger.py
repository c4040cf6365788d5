"""What a year of the main job's checkpoints costs each coordinator, if every step makes one.

    python -m benchmarks.long_ledger [RECORDS]

One real coordinator, on a ledger of that many checkpoint records in volumes, as it would have left
them. `benchmarks.year` measures a year's incidents.
"""

import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from benchmarks.restart import client_of, restart_s, until_healthy_s
from firstfault import records
from firstfault.coordinator.ledger_files import READERS, LedgerFiles, Volumes
from firstfault.job.spec import Job
from firstfault.job.view import Checkpoint
from firstfault.ledger.chosen import ChosenValues, Trimming
from firstfault.sim.bench.cluster import LocalCluster

STEP_S = 10
YEAR = 365 * 86_400 // STEP_S
JOB = Job(tp=8, pp=16, dp=192, hosts=tuple(f"h{i}" for i in range(3072)), elastic=True)


def write_ledger(data: Path, count: int) -> None:
    chosen, files = ChosenValues(Trimming()), LedgerFiles(data)
    began_ns = time.time_ns() - count * STEP_S * 10**9
    first = (records.Begin(JOB), records.Healed(tuple(range(JOB.dp))))
    with closing(files.log):
        for step in range(count):
            at_ns = began_ns + step * STEP_S * 10**9
            record = first[step] if step < 2 else records.Checkpointed(Checkpoint(0, step))
            pace = records.Pace(0, step, at_ns, STEP_S, 0.1, 32)
            chosen.append(
                records.encode(records.Entry(record=record, by="c0", wall_ns=at_ns, pace=pace))
            )
            for volume in chosen.full_volumes():
                files.volumes.write(volume)
                chosen.trim(volume.end.slot)


def main(count: int = YEAR) -> None:
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), 1, 1, []) as cluster:
        data = cluster.config.coordinator("c0").data
        write_ledger(data, count)
        size_bytes = sum(path.stat().st_size for path in (data / "ledger").iterdir())
        began_s = time.monotonic()
        cluster.start()
        opened_s = until_healthy_s(cluster, "c0", began_s)
        slot = client_of(cluster, "c0").status().slot
        print(
            f"{slot:,} records in {size_bytes >> 20} MiB; replayed in {opened_s:.0f} s", flush=True
        )
        while not all(map(Volumes(data).snapshot, READERS)):
            time.sleep(1)
        print(f"a restart takes {restart_s(cluster, 'c0'):.1f} s")
        resident = [each.memory_info().rss >> 20 for each in cluster.processes("c0")]
        print(f"resident: deciding process {resident[0]} MiB, API {resident[-1]} MiB")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
