"""`firstfault bench ingest`."""

import os
import secrets
import signal
import sys
import tempfile
from pathlib import Path
from typing import get_args

import click

from firstfault.config.cluster import DEFAULT_GATEWAYS, MAX_GATEWAYS
from firstfault.sim.bench import ingest as ingest_bench
from firstfault.sim.bench.spread import spread_ms
from firstfault.sim.bench.traffic import STORM_EVENTS, STORM_HOSTS, Traffic
from firstfault.sim.sample import storm_lines

HOSTS_PER_DRIVER = 1500  # at ten connections each, well inside the usual limit on open files

_DELAYS = {
    "root": "the storm's root acknowledged",
    "probe": "other fatal records acknowledged",
    "report": "position report acknowledged",
    "bulk": "bulk batch acknowledged",
    "first orders": "fatal record to plan at one host",
    "orders": "fatal record to plan at every host",
    "query": "operator query",
}


@click.command()
@click.option("--hosts", type=click.IntRange(16, 125_000), default=3072, show_default=True)
@click.option("--coordinators", type=click.Choice(["1", "3", "5"]), default="5", show_default=True)
@click.option(
    "--gateways", type=click.IntRange(1, MAX_GATEWAYS), default=DEFAULT_GATEWAYS, show_default=True
)
@click.option(
    "--rate",
    type=click.IntRange(1),
    default=1_050_000,
    show_default=True,
    help="Events a second, from all hosts.",
)
@click.option("--seconds", type=click.IntRange(1), default=60, show_default=True)
@click.option(
    "--storms",
    type=click.IntRange(0, 15),
    default=0,
    help="Send this many 15 s storms, each after a GPU's death, instead of a steady rate.",
)
@click.option(
    "--storm-events",
    type=click.IntRange(0),
    default=STORM_EVENTS,
    show_default=True,
    help=f"In each storm, for every {STORM_HOSTS:,} hosts.",
)
@click.option(
    "--calm",
    type=click.IntRange(0, 100),
    default=0,
    help="First run this many 10 s steps with no trouble, and measure a coordinator's cores.",
)
@click.option(
    "--lose",
    type=click.Choice(get_args(ingest_bench.Loss)),
    default="none",
    help="Kill or freeze the largest minority of coordinators for 5 s, in each storm or once.",
)
@click.option("--drivers", type=click.IntRange(2, 32), help="Processes that stand in for agents.")
@click.option("--seed", type=int, help="Fresh by default.")
@click.option(
    "--dir",
    "parent",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    default=".",
    help="Where the coordinators write, for the length of the run. It should be a real disk.",
)
def ingest(
    hosts: int,
    coordinators: str,
    gateways: int,
    rate: int,
    seconds: int,
    storms: int,
    storm_events: int,
    calm: int,
    lose: ingest_bench.Loss,
    drivers: int | None,
    seed: int | None,
    parent: Path,
) -> None:
    """Send events to real coordinators over TLS, then read them all back."""
    seed = secrets.randbits(32) if seed is None else seed
    cores = len(os.sched_getaffinity(0))
    drivers = drivers or 1 + max(min(cores * 5 // 8, hosts // 150), hosts // HOSTS_PER_DRIVER + 1)
    traffic = Traffic(seed, hosts, storms, rate, seconds, storm_lines(seed), calm, storm_events)
    connections = 2 * int(coordinators) * (hosts + len(traffic.job.spares))
    click.echo(
        f"{hosts:,} hosts as {connections:,} TLS connections from {drivers} processes; "
        f"{coordinators} coordinators with {gateways} gateways each; {cores} cores; seed {seed}"
    )
    click.echo(f"the load lasts {traffic.rounds * traffic.round_s:.0f} s, once all have connected")
    # Unwind on SIGTERM too, or the coordinators and their disks would be left behind.
    signal.signal(signal.SIGTERM, lambda signum, _: sys.exit(128 + signum))
    try:
        with tempfile.TemporaryDirectory(prefix="firstfault-bench-", dir=parent) as folder:
            result = ingest_bench.run(
                traffic, Path(folder).absolute(), int(coordinators), gateways, drivers, lose
            )
    except (ingest_bench.BenchError, OSError) as error:
        raise click.ClickException(str(error)) from error
    _show(result)
    if result.problems:
        raise click.ClickException("; ".join(dict.fromkeys(result.problems)))
    click.echo(f"every coordinator holds all {result.offered:,} events, once each")


def _parts(cores: dict[str, float]) -> str:
    return f"{sum(cores.values()):.2f}: " + ", ".join(f"{k} {v:.2f}" for k, v in cores.items())


def _show(result: ingest_bench.Result) -> None:
    per_s = result.acknowledged / result.elapsed_s if result.elapsed_s else 0.0
    rows = {
        "acknowledged": f"{result.acknowledged:,} of {result.offered:,} events, in "
        f"{result.batches:,} batches, in {result.elapsed_s:.2f} s: {per_s:,.0f} events/s",
        **{
            label: spread_ms(result.delays_s[kind])
            for kind, label in _DELAYS.items()
            if kind in result.delays_s
        },
        "drivers behind, at worst": f"{1000 * result.driver_behind_s:.0f} ms",
        "gaps filled, after the load": f"{result.refill_s:.1f} s",
        "cores, one coordinator": _parts(result.cores),
        **({"the same, while calm": _parts(result.calm_cores)} if result.calm_cores else {}),
        "memory, largest coordinator": f"{sum(result.memory_mib.values()):.0f} MiB: "
        + ", ".join(f"{k} {v:.0f}" for k, v in result.memory_mib.items()),
        "disk, each coordinator": f"{result.disk_mib:.0f} MiB",
    }
    for label, text in rows.items():
        click.echo(f"  {label:<36}{text}")
