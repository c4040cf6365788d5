"""An agent as a process of its own."""

import asyncio
import signal
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from subprocess import Popen
from typing import Any

import structlog
import uvloop

from firstfault.agent.shell import stand_in
from firstfault.agent.shell.host import HostAgent
from firstfault.agent.shell.launch import Subprocesses
from firstfault.agent.shell.setup import Paths, host_name
from firstfault.config import CONFIG_VARIABLE
from firstfault.config.cluster import load_config
from firstfault.evidence.logs.classify import warm

_log = structlog.get_logger()


def serve(config_path: Path, host: str | None, spare: bool, command: Sequence[str]) -> None:
    """Blocks until SIGTERM or SIGINT. Raises OSError or ValueError if it cannot start."""
    config = load_config(config_path)
    if not (command := command or config.agent.command):
        raise ValueError("give the ranks' command after `--`, or set agent.command")
    table = config.agent.model_copy(update={"command": tuple(command)})
    config = config.model_copy(update={"agent": table})
    name = host_name(config, host)
    listed = config.job is None or name in (*config.job.hosts, *config.job.spares)
    if not listed and not spare:
        _log.warning(
            "the configured job does not list this host; see --host and --spare", host=name
        )
    warm()
    launcher = Subprocesses(config, command, {CONFIG_VARIABLE: str(config_path.absolute())})
    paths = Paths.of(config, name)
    agent = HostAgent(config, name, paths, launcher, spare=spare)
    uvloop.run(_run(agent, partial(stand_in.post, config_path, name, paths)))


async def _run(agent: HostAgent, post_stand_in: Callable[[int], Popen[bytes]]) -> None:
    loop, stop, errors = asyncio.get_running_loop(), asyncio.Event(), []

    def on_error(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        """An effect may have been left undone. A successor is surer than carrying on."""
        error = context.get("exception")
        if error is None or (isinstance(error, OSError) and "transport" in context):
            _log.warning(context["message"], error=str(error))  # one connection's trouble
        else:
            errors.append(error)
            stop.set()

    loop.set_exception_handler(on_error)
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stop.set)
    await agent.start()
    waiting = post_stand_in(agent.probe_descriptor)
    _log.info("agent started", host=agent.host, stand_in=waiting.pid)
    try:
        await stop.wait()
    finally:
        agent.close()
    if errors:
        raise errors[0]
    _log.info("agent stopped", unacknowledged_batches=agent.unacknowledged)
