"""What commands of every kind share. An agent imports it too, so it loads little but click."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from firstfault.config import CONFIG_VARIABLE

DEFAULT_CONFIG = Path("firstfault.toml")

EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
EXISTING_FOLDER = click.Path(exists=True, file_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)

# For the commands that cannot do without the file. Others can be given endpoints instead.
cluster_file_option = click.option(
    "--config",
    "-c",
    "path",
    type=click.Path(path_type=Path),
    default=str(DEFAULT_CONFIG),
    envvar=CONFIG_VARIABLE,
    show_default=True,
    help="The cluster's configuration file.",
)


@contextmanager
def plain_errors(*others: type[Exception]) -> Iterator[None]:
    """What is wrong with the files or the machine is told in a line, not a traceback."""
    expected: tuple[type[Exception], ...] = (OSError, ValueError, *others)
    try:
        yield
    except expected as error:
        raise click.ClickException(str(error)) from error
