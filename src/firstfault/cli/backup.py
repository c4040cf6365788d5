"""`firstfault backup`."""

import time
from functools import partial
from pathlib import Path

import click

from firstfault.cli.connect import EXIT_ATTENTION, connect
from firstfault.cli.coordinator import name_option, which_coordinator
from firstfault.cli.options import FOLDER, cluster_file_option, plain_errors
from firstfault.config.cluster import load_config
from firstfault.coordinator.api.archive import Archive
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.backup import write_backup

RETRY_S = 0.5


@click.command()
@click.argument("folder", type=FOLDER)
@cluster_file_option
@name_option
@click.option(
    "--wait", "wait_s", type=click.FloatRange(min=0), default=30, show_default=True,
    help="Seconds to wait for this coordinator to catch up with a majority.",
)  # fmt: skip
def backup(folder: Path, path: Path, name: str | None, wait_s: float) -> None:
    """Copy the ledger and the events to a new FOLDER, while the cluster runs.

    Run it on one coordinator's machine. The copy holds every record and acknowledged event from
    before the command. If no majority confirms that, it is written anyway, with exit status 4.
    """
    with plain_errors(Rejected):
        config = load_config(path)
        me = config.coordinator(which_coordinator(config, name))
        client = connect(path, [str(me.location.api_address)], None)
        deadline_s = time.monotonic() + wait_s
        while (decided := _confirmed(client)) is None and time.monotonic() < deadline_s:
            time.sleep(RETRY_S)
        records = write_backup(me.data, folder, partial(_count_records, at_least=decided or 0))
    click.echo(f"{folder} holds {records:,} records, with the stored events.")
    if decided is None:
        click.echo("Warning: no majority confirmed this copy, so it may lack the latest.", err=True)
        raise SystemExit(EXIT_ATTENTION)


def _confirmed(client: Client) -> int | None:
    """The number of records, if this coordinator is seen to hold them and all events."""
    try:
        records = client.barrier()
    except Unreachable:
        return None
    return None if client.stale else records


def _count_records(copy: Path, at_least: int) -> int:
    archive = Archive(copy)
    if archive.warning or (records := archive.history.state.slot) < at_least:
        raise Rejected("this coordinator's ledger is damaged or not all on disk; back up another's")
    return records
