"""What the commands that talk to a cluster share: options, exit codes and output.

The client and the configuration are imported only once a command runs, to keep --help quick.
"""

from __future__ import annotations

import functools
import os
import sys
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import msgspec

from firstfault.cli.options import DEFAULT_CONFIG, EXISTING_FOLDER
from firstfault.cli.render import inert
from firstfault.config import CONFIG_VARIABLE
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.job import hostlist

if TYPE_CHECKING:
    from firstfault.coordinator.api.archive import Archive
    from firstfault.coordinator.api.client import Client


# 0 is success, and 2 is click's own code for a command line that makes no sense.
EXIT_REFUSED = 1
EXIT_UNREACHABLE = 3
EXIT_ATTENTION = 4
EXIT_TIMED_OUT = 5

_Command = Callable[..., int | None]  # it may return an exit code

config_option = click.option(
    "--config", "-c", type=click.Path(path_type=Path), envvar=CONFIG_VARIABLE,
    help=f"The cluster's file [$FIRSTFAULT_CONFIG, else ./{DEFAULT_CONFIG}].",
)  # fmt: skip
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, for scripts.")
_LIVE_OPTIONS = (
    config_option,
    click.option(
        "--endpoint", "-e", "endpoints", multiple=True, envvar="FIRSTFAULT_ENDPOINTS",
        metavar="HOST:PORT", help="A coordinator's API, in place of the file's. Repeatable.",
    ),
    click.option(
        "--credentials", type=EXISTING_FOLDER, envvar="FIRSTFAULT_CREDENTIALS",
        help="The folder with ca.pem and tokens/, in place of the file's.",
    ),
    json_option,
)  # fmt: skip


class Failure(click.ClickException):
    def __init__(self, message: object, exit_code: int = EXIT_REFUSED) -> None:
        super().__init__("\n".join(map(inert, str(message).split("\n"))))
        self.exit_code = exit_code  # type: ignore[misc]  # click declares one for the class


def with_client(command: _Command, only_reads: bool = False) -> _Command:
    """Gives a command the connection options, and a Client as its first argument."""

    @functools.wraps(command)
    def run(
        config: Path | None,
        endpoints: tuple[str, ...],
        credentials: Path | None,
        data_dir: Path | None = None,
        **arguments: Any,
    ) -> None:
        source: Archive | Client | None = None
        try:
            live = functools.partial(connect, config, endpoints, credentials, only_reads)
            source = _archive(data_dir) if data_dir else live()
            exit_code = command(source, **arguments)
        except Unreachable as error:
            raise Failure(error, EXIT_UNREACHABLE) from error
        except (Rejected, ValueError) as error:
            raise Failure(error) from error
        finally:
            if warning := getattr(source, "warning", ""):
                click.echo(f"Warning: {inert(warning)}", err=True)
            if source and source.stale:
                click.echo("Warning: no majority confirmed this answer; it may be old.", err=True)
        if exit_code or warning:
            raise SystemExit(exit_code or EXIT_ATTENTION)

    for option in reversed(_LIVE_OPTIONS):
        run = option(run)
    return run


def with_source(command: _Command) -> _Command:
    """The same, for a read that a stopped coordinator's data directory can answer too."""
    about = "Read a coordinator's data directory, with no cluster."
    option = click.option("--data-dir", "-d", type=EXISTING_FOLDER, help=about)
    return option(with_client(command, only_reads=True))


def _archive(data_dir: Path) -> Archive:
    from firstfault.coordinator.api.archive import Archive

    return Archive(data_dir)


def connect(
    config: Path | None,
    endpoints: Sequence[str],
    credentials: Path | None,
    only_reads: bool = False,
    is_private: bool = False,
) -> Client:
    """Raises ValueError for a bad file, address or credential.

    A private cluster is one run's own, so no token in the environment can be meant for it.
    """
    from firstfault.coordinator.api.client import Client
    from firstfault.coordinator.api.tokens import strongest_token

    listed = [one for several in endpoints for one in several.replace(",", " ").split()]
    if config or not listed:
        from firstfault.config.endpoints import read_endpoints

        if not config and not DEFAULT_CONFIG.exists():
            raise click.UsageError(f"There is no ./{DEFAULT_CONFIG}: pass --config or --endpoint.")
        cluster = read_endpoints(config or DEFAULT_CONFIG, check_all=not only_reads)
        listed = listed or list(map(str, cluster.apis))
        credentials = credentials or cluster.credentials
    if credentials is None:
        return Client(listed)
    given = "" if is_private else os.environ.get("FIRSTFAULT_TOKEN", "").strip()
    token = given or strongest_token(credentials)
    return Client(listed, credentials, token)


def read_hosts(arguments: Iterable[str]) -> list[str]:
    """Expands hostlists. `@FILE` reads one from a file, and `-` from standard input."""
    texts = []
    for argument in arguments:
        if argument == "-" or argument.startswith("@"):
            try:
                with click.open_file(argument.removeprefix("@"), encoding="utf-8-sig") as file:
                    argument = file.read(hostlist.MAX_TEXT_LENGTH + 1)
            except (OSError, UnicodeDecodeError) as error:
                raise click.UsageError(f"Cannot read {argument} as UTF-8 text: {error}") from error
        texts.append(argument)
    try:
        return hostlist.expand(texts)
    except hostlist.HostlistError as error:
        raise click.UsageError(str(error)) from error


def some_hosts(arguments: Sequence[str]) -> str:
    """The hostlist for a request, in which "" means all. So an empty file must not give that."""
    if not (names := read_hosts(arguments)) and arguments:
        raise click.UsageError("The hostlist names no host.")
    return hostlist.brief(names)


def print_json(value: object) -> None:
    click.echo(msgspec.json.encode(value))


def print_lines(lines: Iterable[str]) -> None:
    """Lines may hold styles, so whatever they quote must already be inert."""
    click.echo("\n".join(lines))


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> list[str]:
    """Aligned columns. The last is not padded or cut, so that `grep` sees all of it."""
    cells = [list(header), *([inert(str(cell)) for cell in row] for row in rows)]
    widths = [max(len(row[column]) for row in cells) for column in range(len(header))]
    lines = ["  ".join(map(str.ljust, row, widths)).rstrip() for row in cells]
    return [click.style(lines[0], bold=True), *lines[1:]]


def stamp(wall_ns: int, timespec: str = "seconds") -> str:
    moment = datetime.fromtimestamp(wall_ns / 1e9, UTC)
    return moment.isoformat(timespec=timespec).replace("+00:00", "Z")


def interactive() -> bool:
    return sys.stdin.isatty()
