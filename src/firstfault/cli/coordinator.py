"""`firstfault coordinator`."""

import os
import sys
from pathlib import Path

import click
import structlog

from firstfault.cli.options import cluster_file_option, plain_errors
from firstfault.config.cluster import Config, load_config
from firstfault.coordinator.process import CoordinatorError, MustStartAgain, run_coordinator
from firstfault.logfmt import log_to_stderr

name_option = click.option(
    "--name", help="Which of its coordinators this is. Not needed if it has only one."
)


def which_coordinator(config: Config, name: str | None) -> str:
    if name is None and len(config.names) == 1:
        return config.names[0]
    if name is None or name not in config.names:
        raise click.UsageError(f"--name must be one of {', '.join(config.names)}")
    return name


@click.command()
@cluster_file_option
@name_option
def coordinator(path: Path, name: str | None) -> None:
    """Run one coordinator, until SIGTERM or Ctrl-C.

    A new cluster decides nothing until all of its coordinators have started.
    """
    log_to_stderr()
    with plain_errors(CoordinatorError):
        config = load_config(path)
        try:
            run_coordinator(config, which_coordinator(config, name))
        except MustStartAgain as why:
            structlog.get_logger().warning(str(why))
            os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
