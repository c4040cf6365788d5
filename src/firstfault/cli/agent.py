"""`firstfault agent`."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from firstfault.cli.logfmt import log_to_stderr


@contextmanager
def plain_errors() -> Iterator[None]:
    """What is wrong with the files or the machine is told in a line, not a traceback."""
    try:
        yield
    except (OSError, ValueError) as error:
        raise click.ClickException(str(error)) from error


@click.command(context_settings={"allow_interspersed_args": False})
@click.option(
    "--config",
    "-c",
    "path",
    type=click.Path(path_type=Path),
    default="firstfault.toml",
    envvar="FIRSTFAULT_CONFIG",
    show_default=True,
    help="The cluster's configuration file.",
)
@click.option("--host", help="This host's name in the job.  [default: the machine's name]")
@click.option("--spare", is_flag=True, help="Join the spare pool if the job does not list it.")
@click.argument("command", nargs=-1, type=click.UNPROCESSED)
def agent(path: Path, host: str | None, spare: bool, command: tuple[str, ...]) -> None:
    """Run this host's agent. Each rank runs COMMAND, or else the file's agent.command.

    SIGTERM ends the agent only. Its ranks train on, and the next agent adopts them.
    """
    log_to_stderr()
    from firstfault.agent.service import serve

    with plain_errors():
        serve(path, host, spare, command)
