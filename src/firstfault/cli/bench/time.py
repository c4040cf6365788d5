"""`firstfault bench time`."""

from pathlib import Path

import click

from firstfault.cli.options import EXISTING_FILE, plain_errors
from firstfault.sim import history
from firstfault.sim.bench.tables import tables
from firstfault.sim.scenario import load


@click.command()
@click.argument("path", metavar="SCENARIO", type=EXISTING_FILE)
@click.argument("out", type=click.Path(exists=True, file_okay=False, path_type=Path))
def time(path: Path, out: Path) -> None:
    """Show where the time went in the run of SCENARIO, as real processes, that left OUT."""
    with plain_errors():
        click.echo(tables(load(path), history.History.load(out / history.FILE_NAME)))
