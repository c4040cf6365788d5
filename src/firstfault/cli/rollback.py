"""`firstfault checkpoints` and `firstfault rollback`."""

from __future__ import annotations

import re
from typing import TYPE_CHECKING

import click

from firstfault.cli.connect import print_json, with_client
from firstfault.cli.operate import act, confirm, follow_operation, wait_option, yes_option
from firstfault.report import words

if TYPE_CHECKING:
    from firstfault.coordinator.api.client import Client
    from firstfault.job.rollback import Gaps


@click.command()
@with_client
def checkpoints(client: Client, as_json: bool) -> None:
    """List the checkpoints that the job can go back to.

    It prints their steps, the latest first, as the job's ranks last saw the folder.
    """
    steps = client.status().checkpoints
    if as_json:
        print_json(steps)
    elif steps:
        click.echo("\n".join(map(str, steps)))
    else:
        click.echo("No rank has told of a checkpoint that firstfault saved.", err=True)


def _ranges(_context: click.Context, _parameter: click.Parameter, given: tuple[str, ...]) -> Gaps:
    ranges = []
    for text in given:
        found = re.fullmatch(r"(\d{1,18})(?:-(\d{1,18}))?", text)
        if not found or (first := int(found[1])) > (last := int(found[2] or found[1])):
            raise click.BadParameter(f"{text!r} is not a range such as 1200-1299")
        ranges.append((first, last))
    return tuple(ranges)


@click.command()
@click.argument("step", type=click.IntRange(min=1))
@click.option(
    "--skip-batches", metavar="FIRST-LAST", multiple=True, callback=_ranges,
    help="Deal no batch with these numbers from there on. Repeatable.",
)  # fmt: skip
@click.option("--reason", default="", help="For the history.")
@wait_option
@yes_option
@with_client
def rollback(
    client: Client,
    step: int,
    skip_batches: Gaps,
    reason: str,
    wait_s: float,
    yes: bool,
    as_json: bool,
) -> None:
    """Restart the whole job from an earlier checkpoint.

    STEP is one that `firstfault checkpoints` lists. Every checkpoint that is in the folder now
    stays there, until you delete it.
    """
    found = client.status()
    ranks = words.count(found.ranks, "rank")
    confirm(f"This restarts {ranks}, now at step {found.step:,}, from step {step:,}.", yes)
    done = act(client, as_json, "rollback", step=step, skip_batches=skip_batches, reason=reason)
    follow_operation(client, done, wait_s)
