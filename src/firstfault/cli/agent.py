"""`firstfault agent`."""

import asyncio
import signal
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import click
import structlog
import uvloop

from firstfault.agent.host import HostAgent
from firstfault.agent.launch import Subprocesses
from firstfault.agent.setup import Paths
from firstfault.agent.spool import StateError
from firstfault.config.cluster import Config, load_config
from firstfault.job.hostlist import is_host_name

_log = structlog.get_logger()


@contextmanager
def plain_errors() -> Iterator[None]:
    """What is wrong with the files or the machine is told in a line, not a traceback."""
    try:
        yield
    except (OSError, ValueError, StateError) as error:
        raise click.ClickException(str(error)) from error


def host_name(config: Config, given: str | None) -> str:
    """This machine's name as the job spells it: with its domain, or without."""
    known = (*config.job.hosts, *config.job.spares) if config.job else ()
    full = socket.gethostname()
    name = given if given is not None else full if full in known else full.partition(".")[0]
    if not is_host_name(name):
        raise click.BadParameter(f"{name!a} is not a host's name", param_hint="--host")
    return name


def paths_for(config: Config, host: str) -> Paths:
    """A kernel log that was asked for must be readable. The default one may need privileges."""
    paths = Paths.of(config, host)
    if "kernel_log" not in config.agent.model_fields_set:
        try:
            config.agent.kernel_log.open("rb").close()
        except OSError as error:
            _log.warning(
                "cannot read the kernel log, so device faults will show only as exits and stalls",
                reason=str(error),
                fix="grant CAP_SYSLOG, or set agent.kernel_log to a file",
            )
            return replace(paths, kernel_log=None)
    return paths


@click.command(context_settings={"allow_interspersed_args": False})
@click.option(
    "--config",
    "path",
    type=click.Path(path_type=Path),
    envvar="FIRSTFAULT_CONFIG",
    required=True,
    help="The cluster's file.",
)
@click.option("--host", help="This host's name in the job. [default: the machine's name]")
@click.option("--spare", is_flag=True, help="Join the spare pool if the job does not list it.")
@click.argument("command", nargs=-1, type=click.UNPROCESSED)
def agent(path: Path, host: str | None, spare: bool, command: tuple[str, ...]) -> None:
    """Run this host's agent. Each rank runs COMMAND, or else the file's agent.command.

    SIGTERM ends the agent only. Its ranks train on, and the next agent adopts them.
    """
    with plain_errors():
        config = load_config(path)
    if not (command := command or config.agent.command):
        raise click.UsageError("give the ranks' command after `--`, or set agent.command")
    name = host_name(config, host)
    with plain_errors():
        paths = paths_for(config, name)
        uvloop.run(
            _serve(
                HostAgent(
                    config,
                    name,
                    paths,
                    Subprocesses(config, command, {"FIRSTFAULT_CONFIG": str(path.absolute())}),
                    spare=spare,
                )
            )
        )


async def _serve(host: HostAgent) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    await host.start()
    _log.info("agent started", host=host.host)
    try:
        await stop.wait()
    finally:
        host.close()
    _log.info("agent stopped", unacknowledged_batches=host.unacknowledged)
