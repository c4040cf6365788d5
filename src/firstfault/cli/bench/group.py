"""`firstfault bench`."""

import click

from firstfault.cli.bench.ingest import ingest
from firstfault.cli.bench.job import job
from firstfault.cli.bench.rules import rules
from firstfault.cli.bench.time import time


@click.group()
def bench() -> None:
    """Measure the main job, ingest and the rules. Every run checks its answers."""


bench.add_command(job)
bench.add_command(rules)
bench.add_command(ingest)
bench.add_command(time)
