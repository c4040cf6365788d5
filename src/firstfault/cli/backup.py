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
from firstfault.coordinator.backup import check_paths, write_backup
from firstfault.store.wholeness import repaired_flaws

RETRY_S = 0.5
TELL_EVERY_S = 2.0


@click.command()
@click.argument("folder", type=FOLDER)
@cluster_file_option
@name_option
@click.option(
    "--wait", "wait_s", type=click.FloatRange(min=0), default=30, show_default=True,
    metavar="SECONDS", help="How long to wait for this coordinator to catch up with a majority.",
)  # fmt: skip
@click.option("--yes", "-y", is_flag=True, expose_value=False, help="It never asks, anyway.")
def backup(folder: Path, path: Path, name: str | None, wait_s: float) -> None:
    """Copy the ledger and the events to a new FOLDER, while the cluster runs.

    Run it on one coordinator's machine. The copy holds every record and acknowledged event from
    before the command, and is read back to show that. If no majority confirms it, or events are
    damaged, it is written anyway, with exit status 4.
    """
    with plain_errors(Rejected):
        config = load_config(path)
        me, progress = config.coordinator(which_coordinator(config, name)), _Progress()
        check_paths(me.data, folder)
        client = connect(path, [str(me.location.api_address)], None)
        deadline_s = time.monotonic() + wait_s
        while (decided := _confirmed(client)) is None or _awaits_repair(me.data):
            if time.monotonic() >= deadline_s:
                break
            progress.say(f"Waiting for {me.name} to catch up with a majority.")
            time.sleep(RETRY_S)
        check = partial(_read_back, at_least=decided or 0)
        records, lacks_events = write_backup(me.data, folder, check, progress.add)
    events = "only some of the stored events" if lacks_events else "the stored events"
    click.echo(f"{folder} holds {records:,} records, with {events}.")
    if lacks_events:
        advice = "Restart it, which repairs them from its peers, or back up another coordinator"
        click.echo(f"Warning: {me.name}'s events are damaged. {advice}.", err=True)
    if decided is None:
        click.echo("Warning: no majority confirmed this copy, so it may lack the latest.", err=True)
    if lacks_events or decided is None:
        raise SystemExit(EXIT_ATTENTION)


class _Progress:
    def __init__(self) -> None:
        self._began_s = self._said_s = time.monotonic()
        self._bytes = 0

    def add(self, copied_bytes: int) -> None:
        self._bytes += copied_bytes
        self.say(f"Copied {self._bytes / 1e6:,.0f} MB.")

    def say(self, text: str) -> None:
        if (now_s := time.monotonic()) - self._said_s >= TELL_EVERY_S:
            self._said_s = now_s
            click.echo(f"[{now_s - self._began_s:5.1f} s] {text}", err=True)


def _confirmed(client: Client) -> int | None:
    """The number of records, if this coordinator is seen to hold them and all events."""
    try:
        records = client.barrier()
    except Unreachable:
        return None
    return None if client.stale else records


def _awaits_repair(data: Path) -> bool:
    """A new or damaged folder holds everything a moment before it says so, as its copy must."""
    folders = data, *filter(Path.is_dir, data.iterdir())
    return any(repaired_flaws(each) is None for each in folders if each.name != "lost+found")


def _read_back(copy: Path, at_least: int) -> tuple[int, bool]:
    """Returns the number of records, and whether any events are lost."""
    archive = Archive(copy)
    if archive.warning or (records := archive.count_every_record()) < at_least:
        raise Rejected("this coordinator's ledger is damaged or not all on disk; back up another's")
    archive.reader.counts()  # which reads every segment
    return records, archive.reader.shows_a_loss(None)
