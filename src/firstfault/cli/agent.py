"""`firstfault agent`."""

from pathlib import Path

import click

from firstfault.cli.options import cluster_file_option, plain_errors
from firstfault.logfmt import log_to_stderr


@click.command(context_settings={"allow_interspersed_args": False})
@cluster_file_option
@click.option("--host", help="This host's name in the job.  [default: the machine's name]")
@click.option("--spare", is_flag=True, help="Join the spare pool if the job does not list it.")
@click.option("--user", default="", help="Run the ranks as this user. The agent must be root.")
@click.argument("command", nargs=-1, type=click.UNPROCESSED)
def agent(path: Path, host: str | None, spare: bool, user: str, command: tuple[str, ...]) -> None:
    """Run this host's agent. Each rank runs COMMAND, or else the file's agent.command.

    SIGTERM ends the agent only. Its ranks train on, and the next agent adopts them.
    """
    log_to_stderr()
    from firstfault.agent.shell.service import serve
    from firstfault.agent.shell.users import User

    with plain_errors():
        serve(path, host, spare, command, User.named(user) if user else None)
