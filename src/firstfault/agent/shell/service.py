"""An agent as a process of its own."""

import asyncio
import signal
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from itertools import filterfalse
from pathlib import Path
from subprocess import Popen
from typing import Any

import structlog
import uvloop

from firstfault.agent.shell import stand_in
from firstfault.agent.shell.host import HostAgent
from firstfault.agent.shell.launch import Subprocesses
from firstfault.agent.shell.setup import Paths, host_name
from firstfault.agent.shell.users import User
from firstfault.config import CONFIG_VARIABLE
from firstfault.config.cluster import load_config
from firstfault.evidence.logs.classify import warm
from firstfault.wire.credentials import write_rank_credentials
from firstfault.wire.keyring import follow_for_good
from firstfault.wire.peers import Peer
from firstfault.wire.tls import certificate_path, probe_key_path

_log = structlog.get_logger()


def serve(
    config_path: Path,
    host: str | None,
    spare: bool,
    command: Sequence[str],
    user: User | None = None,
    on_start: Callable[[HostAgent, Subprocesses], None] = lambda agent, launcher: None,
) -> None:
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
    paths = replace(Paths.of(config, name), user=user)
    if paths.user:
        _keep_apart(paths.user, paths, name, config_path)
    variables = {CONFIG_VARIABLE: str(config_path.absolute())}
    launcher = Subprocesses(config, command, variables, user=paths.user)
    agent = HostAgent(config, name, paths, launcher, spare=spare)
    post_stand_in = partial(stand_in.post, config_path, name, paths)
    uvloop.run(_run(agent, post_stand_in, partial(on_start, agent, launcher)))


def _keep_apart(user: User, paths: Paths, host: str, config_path: Path) -> None:
    """Gives the ranks credentials of their own. Raises ValueError if they could read the host's."""
    paths.create()
    needed = [config_path.absolute(), paths.logs]
    if (folder := paths.credentials) and (theirs := paths.rank_credentials):
        me = Peer("host", host)
        for secret in filter(user.can_read, (certificate_path(folder, me), probe_key_path(folder))):
            raise ValueError(f"{user.name} can read {secret}: make it root's, with mode 600")
        follow_for_good(
            [probe_key_path(folder)], partial(write_rank_credentials, folder, host, theirs)
        )
        needed.append(certificate_path(theirs, me))
    for path in filterfalse(user.can_read, needed):
        raise ValueError(f"ranks need {path}, and {user.name} cannot read it or a folder above it")


async def _run(
    agent: HostAgent, post_stand_in: Callable[[int], Popen[bytes]], on_start: Callable[[], None]
) -> None:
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
    on_start()  # before the loop turns, so before any adopted rank's exit is judged
    waiting = post_stand_in(agent.probe_descriptor)
    _log.info("agent started", host=agent.host, stand_in=waiting.pid)
    try:
        await stop.wait()
    finally:
        agent.close()
    if errors:
        raise errors[0]
    _log.info("agent stopped", unacknowledged_batches=agent.unacknowledged)
