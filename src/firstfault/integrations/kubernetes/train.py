"""The training container. Its first process keeps an agent running, and prints the ranks' logs.

Ranks end with their container, so an agent's crash must not end that. It shows as not ready,
since only an agent that has lasted answers the kubelet's probe.
"""

import asyncio
import os
import signal
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import structlog

from firstfault import tasks
from firstfault.agent.core.contract import METRIC_PREFIX
from firstfault.agent.shell.follow import START, FileFollower
from firstfault.agent.shell.host import HostAgent
from firstfault.agent.shell.launch import Subprocesses
from firstfault.agent.shell.service import serve
from firstfault.agent.shell.setup import SHARED_MEMORY, Paths
from firstfault.config.cluster import load_config
from firstfault.integrations.kubernetes import apart
from firstfault.integrations.kubernetes.settings import (
    ADMITTED,
    LAST_END,
    RESTARTED,
    STARTS,
    credentials_of,
    read_settings,
)
from firstfault.wire.peers import Address

LOOK_S = 0.2
REST_S = 1.0  # after a crash
READY_AFTER_S = 5.0
LAST_END_WAIT_S = 30.0  # the controller may be down
FINISH_S = 5.0

_log = structlog.get_logger()


def run(config_path: Path) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    config = load_config(config_path)
    shared = credentials_of(config).parent
    if read_settings(config_path).ranks_user:
        apart.close_volumes(shared, config.agent.data, SHARED_MEMORY)
    with (shared / STARTS).open("a") as starts:
        starts.write(".")
    while not (shared / ADMITTED).exists():
        time.sleep(LOOK_S)
    if (shared / STARTS).stat().st_size > 1:
        _ask_why_it_restarted(shared)
    asyncio.run(_supervise(config_path, Paths.of(config, os.environ["NODE_NAME"]).logs))


def _ask_why_it_restarted(shared: Path) -> None:
    """Under cgroup v2, one rank's OOM kill ends the whole container, and only the kubelet knows."""
    (shared / LAST_END).unlink(missing_ok=True)
    (shared / RESTARTED).touch()
    until_s = time.monotonic() + LAST_END_WAIT_S
    while (shared / RESTARTED).exists() and time.monotonic() < until_s:
        time.sleep(LOOK_S)


async def _supervise(config_path: Path, logs: Path) -> None:
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    command = [sys.executable, "-P", "-m", str(__package__), "agent", f"--config={config_path}"]
    output = _Output(logs)
    while not stop.is_set():
        agent, is_told = os.posix_spawn(sys.executable, command, os.environ), False
        while (status := _reap().get(agent)) is None:
            if stop.is_set() and not is_told:
                os.kill(agent, signal.SIGTERM)
                is_told = True
            output.look()
            await asyncio.sleep(LOOK_S)
        if not stop.is_set():
            _log.error("the agent has ended; its ranks train on, and another starts", status=status)
            await asyncio.sleep(REST_S)


def _reap() -> dict[int, int]:
    """Every orphan of the container is this process's child."""
    ended = {}
    with suppress(ChildProcessError):
        while (child := os.waitpid(-1, os.WNOHANG))[0]:
            ended[child[0]] = os.waitstatus_to_exitcode(child[1])
    return ended


class _Output:
    """For `kubectl logs`. A slow reader of it holds up neither a rank nor the agent."""

    def __init__(self, folder: Path) -> None:
        self._find = partial(folder.glob, "rank-*.log")
        self._logs = {p: FileFollower(p, partial(_print, p), None) for p in self._find()}

    def look(self) -> None:
        found = set(self._find())
        for path in self._logs.keys() - found:
            self._logs.pop(path).close()
        for path in found - self._logs.keys():
            self._logs[path] = FileFollower(path, partial(_print, path), START)


def _print(log: Path, lines: list[str], epoch: int | None) -> None:
    rank = log.name.split("-")[1]
    own = (line for line in lines if not line.startswith(METRIC_PREFIX))
    print("".join(f"[rank{rank}]: {line}\n" for line in own), end="", flush=True)


def run_agent(config_path: Path) -> None:
    last_end = credentials_of(load_config(config_path)).parent / LAST_END
    settings = read_settings(config_path)
    probed = Address(os.environ["POD_IP"], settings.readiness_port)
    user = apart.ranks_user(*settings.ranks_user) if settings.ranks_user else None

    def on_start(agent: HostAgent, launcher: Subprocesses) -> None:
        with suppress(FileNotFoundError):
            how = last_end.read_text()
            agent.feed([f"Kubernetes reports that the last container ended as {how}"])
            last_end.unlink()
        tasks.start(_attend(agent, launcher, probed))

    serve(config_path, os.environ["NODE_NAME"], False, (), user, on_start)


async def _attend(agent: HostAgent, launcher: Subprocesses, probed: Address) -> None:
    """SIGTERM means that the pod is ending, so it is passed on to the ranks."""
    ending = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, ending.set)
    with suppress(TimeoutError):
        await asyncio.wait_for(ending.wait(), READY_AFTER_S)
    probes = await asyncio.start_server(_answer_probe, *probed)
    await ending.wait()
    probes.close()
    agent.note_shutdown()
    launcher.shut_down()
    while launcher.running:
        await asyncio.sleep(LOOK_S)
    await agent.finish(FINISH_S)
    signal.raise_signal(signal.SIGINT)


async def _answer_probe(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        await asyncio.wait_for(reader.read(4096), FINISH_S)
        writer.write(b"HTTP/1.0 200 OK\r\n\r\n")
    writer.close()
