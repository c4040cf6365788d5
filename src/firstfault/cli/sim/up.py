"""`firstfault up`: a local cluster that lasts, to try the operator's commands on."""

import shlex
import socket
from pathlib import Path

import click

from firstfault.cli.options import EXISTING_FILE, FOLDER, plain_errors
from firstfault.cli.sim.narrator import Narrator, heading
from firstfault.config.loading import validate
from firstfault.sim import lines
from firstfault.sim import scenario as scenarios
from firstfault.sim.history import Observation
from firstfault.sim.processes import run
from firstfault.sim.processes.director import RunFailed
from firstfault.sim.processes.layout import Layout, packs_needed
from firstfault.sim.processes.share import CONFIG_NAME
from firstfault.wire.peers import Address

DEFAULT = {"name": "local", "job": {"spares": 6}, "timing": {"resync_s": 3.0}}


@click.command()
@click.argument(
    "path",
    metavar="[SCENARIO]",
    type=EXISTING_FILE,
    required=False,
)
@click.option(
    "--dir",
    "folder",
    type=FOLDER,
    default="firstfault-local",
    show_default=True,
    help="For its configuration, disks and logs. An earlier cluster's are replaced.",
)
@click.option(
    "--port",
    type=click.IntRange(1024, 65_000),
    default=7400,
    show_default=True,
    help="The first of the consecutive loopback ports that it uses.",
)
def up(path: Path | None, folder: Path, port: int) -> None:
    """Run a local cluster with simulated ranks, until Ctrl-C.

    SCENARIO gives the job's shape, and any faults to fire. Its duration is ignored.
    """
    with plain_errors(RunFailed):
        scenario = (
            scenarios.load(path, endless=True) if path else validate(DEFAULT, scenarios.Scenario)
        )
        layout = Layout(scenario, [Address("127.0.0.1", port)], packs_needed(scenario))
        if not layout.ports_are_free():
            raise click.ClickException(f"a port from {port} up is in use; choose another --port")
        work = run.fresh_folder(folder)
        narrator = Narrator(scenario, every_step=False)
        narrator.introduce()
        if layout.packs:
            click.echo(layout.packing())
        first, is_shown = layout.config(None)["coordinator"][0], False
        page = Address(first["host"], first["api_port"])

        def watch(observed: Observation) -> None:
            nonlocal is_shown
            if not is_shown and (is_shown := _is_served(page)):
                _show_what_to_try(layout, work, page)
            narrator.watch(observed)

        try:
            run.play(layout, work, None, watch)
        except KeyboardInterrupt:
            click.echo(
                f"\nStopped. Its records stay readable: firstfault incidents -d {work}/data/c0"
            )


def _is_served(page: Address) -> bool:
    with socket.socket() as link:
        return link.connect_ex((page.host, page.port)) == 0


def _show_what_to_try(layout: Layout, work: Path, page: Address) -> None:
    host = layout.job.hosts[-1]
    record = shlex.quote(lines.render("xid48", host, 0.0).partition("] ")[2])
    heading("In another terminal, once the job has started")
    click.echo(f"  export FIRSTFAULT_CONFIG={shlex.quote(str(work / CONFIG_NAME))}")
    click.echo(f"  firstfault status      # or open http://{page}/")
    click.echo(
        f"  echo {record} \\\n    >> {shlex.quote(str(work / 'hosts' / host / 'kernel.log'))}"
    )
    click.echo("  firstfault explain")
    heading("Ctrl-C stops it")
