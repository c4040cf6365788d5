"""`firstfault bench rules`."""

import secrets

import click

from firstfault.sim.bench import rules as bench
from firstfault.sim.bench.spread import spread_ms

_REPLICA = bench.TP * bench.PP


@click.command()
@click.option(
    "--ranks", type=click.IntRange(2 * _REPLICA, 1 << 20), default=24_576, show_default=True
)
@click.option("--runs", type=click.IntRange(1), default=30, show_default=True)
def rules(ranks: int, runs: int) -> None:
    """Time the rules on a hang for which every rank has reported."""
    ranks, seed = ranks - ranks % _REPLICA, secrets.randbits(32)
    try:
        samples = [bench.measure(ranks, seed + run) for run in range(runs)]
    except RuntimeError as error:
        raise click.ClickException(str(error)) from error
    click.echo(f"{ranks:,} ranks, seeds from {seed}; every verdict named the hung rank")
    click.echo(f"  the rules           {spread_ms([sample.rules_s for sample in samples])}")
    click.echo(f"  packing the bundle  {spread_ms([sample.encode_s for sample in samples])}")
    click.echo(f"  largest bundle      {max(sample.bundle_bytes for sample in samples):,} bytes")
