"""`firstfault resize`."""

from __future__ import annotations

from typing import TYPE_CHECKING

import click

from firstfault.cli.connect import with_client
from firstfault.cli.operate import act, confirm, follow_operation, wait_option, yes_option
from firstfault.report import words

if TYPE_CHECKING:
    from firstfault.coordinator.api.client import Client


@click.command()
@click.argument("replicas", type=click.IntRange(min=1))
@click.option("--reason", default="", help="For the history.")
@wait_option
@yes_option
@with_client
def resize(
    client: Client, replicas: int, reason: str, wait_s: float, yes: bool, as_json: bool
) -> None:
    """Give an elastic job this many replicas, while it trains.

    Added replicas start on spares. The highest are removed, and their hosts become spares. No
    sample is skipped or trained twice.
    """
    found = client.status()
    confirm(
        f"This takes {found.job or 'the job'} from {words.count(found.replicas, 'replica')} to "
        f"{replicas}, with {words.count(len(found.ready_spares), 'spare')} ready. Unless its loop "
        "has global_batches, that changes the size of a step.",
        yes,
    )
    done = act(client, as_json, "resize", replicas=replicas, reason=reason)
    follow_operation(client, done, wait_s)
