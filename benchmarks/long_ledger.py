"""What a year of the main job costs each coordinator, in disk and in the time to start.

    python -m benchmarks.long_ledger [DAYS [FAULTS_AN_HOUR [BUNDLE_BYTES]]]

One real coordinator, on a ledger as it would have left it. Every step makes a checkpoint. Each
fault has a sit-out, a verdict, a plan, a follow-up whose bundle does not compress, and a return.
"""

import os
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from benchmarks.restart import client_of, restart_s, until_healthy_s
from firstfault import records
from firstfault.coordinator.volumes import READERS, Volumes, trimming_from
from firstfault.job.spec import Job
from firstfault.job.view import Checkpoint
from firstfault.ledger.chosen import ChosenValues, SlotMark
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.sim.checker.run import Run
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene

STEP_S = 10
JOB = Job(tp=8, pp=16, dp=192, hosts=tuple(f"h{i}" for i in range(3072)), elastic=True)


def a_ruling() -> records.Ruling:
    scenario = scene(fault("gpu_fatal", "h1"))
    made = (each.record for each in Run(scenario, run(scenario)).decisions)
    return next(each for each in made if isinstance(each, records.Ruling))


def entries(steps: int, faults_an_hour: int, bundle_bytes: int) -> Iterator[records.Entry]:
    began_ns, ruling, faults = time.time_ns() - steps * STEP_S * 10**9, a_ruling(), 0
    for step in range(steps):
        made: list[records.Record] = [records.Checkpointed(Checkpoint(0, step), is_transient=True)]
        if not step:
            made = [records.Begin(JOB), records.Healed(tuple(range(JOB.dp)))]
        elif step * STEP_S * faults_an_hour // 3600 > faults:
            faults += 1
            closings = (records.Closing(faults, "replaced", "it was restarted"),)
            plan = replace(
                ruling.plan, epoch=faults, moves={}, incidents=(faults,), closings=closings
            )
            padding = records.FollowUp(faults, (), os.urandom(bundle_bytes), 0, {}, {}, ())
            made = [records.SitOut((0,), "it has stopped"), replace(ruling, plan=plan), padding]
            made += [records.Admit((0,)), records.Healed((0,))]
        at_ns = began_ns + step * STEP_S * 10**9
        pace = records.Pace(0, step, at_ns, STEP_S, 0.1, 32)
        yield from (records.Entry(record=each, by="c0", wall_ns=at_ns, pace=pace) for each in made)


def write_ledger(data: Path, made: Iterator[records.Entry]) -> int:
    chosen, volumes = ChosenValues(trimming_from(SlotMark())), Volumes(data)
    for entry in made:
        chosen.append(records.encode(entry))
        for volume in chosen.full_volumes():
            volumes.write(volume)
            chosen.trim(volume.end.slot)
    while volumes.compact_one(chosen.first):
        pass
    return chosen.first


def main(days: int = 365, faults_an_hour: int = 5, bundle_bytes: int = 20_000) -> None:
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), 1, 1, []) as cluster:
        data = cluster.config.coordinator("c0").data
        slots = write_ledger(data, entries(days * 86_400 // STEP_S, faults_an_hour, bundle_bytes))
        size_mib = sum(path.stat().st_size for path in (data / "ledger").iterdir()) / 2**20
        print(f"{slots:,} records in {size_mib:,.1f} MiB", flush=True)
        began_s = time.monotonic()
        cluster.start()
        print(f"with no snapshot, a start takes {until_healthy_s(cluster, 'c0', began_s):.1f} s")
        while not all(map(Volumes(data).snapshot, READERS)):
            time.sleep(1)
        took_s = restart_s(cluster, "c0")
        if client_of(cluster, "c0").status().slot < slots:
            sys.exit("the coordinator has lost records")
        resident = [each.memory_info().rss >> 20 for each in cluster.processes("c0")]
        print(f"resident: deciding process {resident[0]} MiB, API {resident[-1]} MiB")
        print(f"a start takes {took_s:.1f} s")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
