"""The process that answers probes while a host's agent is down or stalled.

See `agent.core.stand_in`. While the agent runs, there is only a shell, which waits for a `sentry`.
That runs this module during a stall, on the agent's own socket. When the agent ends, for whatever
reason, the shell becomes this module. The next agent ends it, since both need the probe port. An
agent that leaves no rank removes the run folder, and so has no stand-in. Under
`firstfault run` there is one only during stalls.
"""

import asyncio
import os
import secrets
import select
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import replace
from functools import partial
from math import inf
from pathlib import Path

import psutil
import uvloop

from firstfault.agent.core import stand_in
from firstfault.agent.core.agent import Agent
from firstfault.agent.core.contract import Effect, Ping, Pong
from firstfault.agent.shell import sentry
from firstfault.agent.shell.datagrams import ProbeSocket
from firstfault.agent.shell.follow import Cursor, follow
from firstfault.agent.shell.inventory import HostInventory
from firstfault.agent.shell.launch import Subprocesses
from firstfault.agent.shell.names import Names
from firstfault.agent.shell.rank_processes import Key, RankProcesses
from firstfault.agent.shell.recall import recall
from firstfault.agent.shell.setup import Paths, classifier_for, settings_for
from firstfault.agent.shell.spawn import Pid, family
from firstfault.agent.shell.spool import read_memory
from firstfault.config.cluster import Config, load_config
from firstfault.effects import Now
from firstfault.store.disk import open_private

PID_FILE = "stand-in.pid"
LOG_TAIL_BYTES = 64 << 10  # of each rank's log from before it began, for a rank's last words
LOOK_S = 0.05
END_WAIT_S = 5.0

_WATCH = """
sentry=$1; shift; echo $$ >"$0"
"$1" -I -S "$sentry" "${0%/*}" "$@" "$0"
"""
_THEN_RUN = """
cat >/dev/null
[ -d "${0%/*}" ] && echo $$ >"$0" && exec "$@" "$0"
"""


def post(config_path: Path, host: str, paths: Paths, probes: int) -> subprocess.Popen[bytes]:
    """The stand-in takes over whenever the running event loop stops, and answers on `probes`."""
    return _post(_WATCH + _THEN_RUN, config_path, host, paths, probes)[0]


@contextmanager
def during_stalls(config_path: Path, host: str, paths: Paths, probes: int) -> Iterator[None]:
    """The same for an agent that leaves nothing behind, so no stand-in follows its end."""
    shell, to_sentry = _post(_WATCH, config_path, host, paths, probes)
    try:
        yield
    finally:
        relieve(paths)
        to_sentry.close()
        Pid.of(shell.pid).signal_group(signal.SIGKILL)  # it may have yet to write itself down
        shell.wait()


def _post(
    script: str, config_path: Path, host: str, paths: Paths, probes: int
) -> tuple[subprocess.Popen[bytes], socket.socket]:
    command = [sys.executable, "-P", "-m", __name__, str(config_path.absolute()), host]
    command.append(str(paths.kernel_log or ""))
    with open_private(paths.logs / "stand-in.log", "wb") as log:
        ours, theirs = socket.socketpair()
        socket.send_fds(ours, [b"."], [probes])
        with theirs:
            shell = subprocess.Popen(
                ["/bin/sh", "-c", script, paths.run / PID_FILE, sentry.__file__, *command],
                stdin=theirs.fileno(),
                stdout=log,
                stderr=log,
                start_new_session=True,
                preexec_fn=sentry.outrank_the_job,
            )
    _beat(ours)
    return shell, ours


def _beat(to_sentry: socket.socket) -> None:
    with suppress(OSError):  # it has been killed or paused
        to_sentry.send(b".", socket.MSG_DONTWAIT)
    if to_sentry.fileno() >= 0:
        asyncio.get_running_loop().call_later(sentry.BEAT_S, _beat, to_sentry)


def has_priority(run: Path) -> bool | None:
    """Whether the stand-in would run however busy its host is. None if none is posted."""
    with suppress(OSError, ValueError):
        return os.sched_getscheduler(int((run / PID_FILE).read_text())) == os.SCHED_RR
    return None


def relieve(paths: Paths) -> None:
    """Ends an earlier agent's stand-in, and waits until it has let go of the port."""
    path = paths.run / PID_FILE
    with suppress(OSError, ValueError, psutil.Error):
        process = psutil.Process(int(path.read_text()))
        if str(path) in process.cmdline():
            opened = [Pid.of(pid).open() for pid in family([process.pid])]
            Pid.of(process.pid).signal_group(signal.SIGKILL)
            for ended in filter(None, opened):
                select.select([ended], [], [], END_WAIT_S)
                os.close(ended)


class StandIn:
    def __init__(self, config: Config, host: str, paths: Paths, lent: int | None) -> None:
        """`lent` is the probe socket of an agent that has only stalled."""
        self._config, self._host, self._paths, self._lent = config, host, paths, lent
        self._parent = os.getppid()
        self._needed_until_s = inf
        launcher = Subprocesses(config, ())
        self._rank_processes = RankProcesses(
            host, paths.run, paths.logs, launcher, self._on_lines, self._on_exit
        )

    async def run(self) -> None:
        """Returns when there is nothing more to tell."""
        with ExitStack() as cleanup:
            self._start(cleanup)
            self._needed_until_s = 0.0 if self._core.idle else inf
            while self._is_needed():
                if self._core.wake_at <= time.monotonic():
                    self._apply(self._core.tick)
                await asyncio.sleep(min(LOOK_S, self._core.wake_at - time.monotonic()))

    def _is_needed(self) -> bool:
        if self._lent is not None:  # the kernel would refuse no probe, so the host would seem dead
            return os.getppid() == self._parent
        if self._core.idle:
            self._needed_until_s = min(self._needed_until_s, time.monotonic() + stand_in.LINGER_S)
        return time.monotonic() < self._needed_until_s and (self._paths.run / PID_FILE).exists()

    def _start(self, cleanup: ExitStack) -> None:
        config, paths, assignments = self._config, self._paths, self._rank_processes
        cleanup.callback(assignments.close)
        memory, tails = read_memory(paths.state) or recall(paths.run), _tails(paths.logs)
        keys = [(started.rank, started.generation) for started in memory.started]
        self._core = Agent(
            stand_in.settings_of(settings_for(config, self._host, spare=False)),
            secrets.randbits(63), assignments.progress, _now(), memory=stand_in.memory_of(memory),
            alive=[key for key in keys if memory.job and assignments.adopt(key, memory.job, tails)],
            classify=classifier_for(config), inventory=HostInventory(assignments.pids),
        )  # fmt: skip
        handlers = self._on_datagram, self._on_refused, self._on_answer, self._on_unsent
        names = Names(config, self._host, paths.run)
        probes = ProbeSocket(config, self._host, names, None, *handlers, bound=self._lent)
        self._probes = cleanup.enter_context(closing(probes))
        is_monitor = dict.fromkeys(config.agent.logs, True)
        if paths.kernel_log:
            is_monitor.setdefault(paths.kernel_log, False)
        self._logs = [
            cleanup.enter_context(closing(follow(path, partial(self._on_host_lines, each), None)))
            for path, each in is_monitor.items()
        ]

    def _apply(self, step: Callable[[Now], list[Effect]]) -> None:
        for datagram in stand_in.permitted(step(_now())):
            self._probes.send(datagram.to, datagram.message)

    def _on_datagram(self, host: str, message: Ping | Pong) -> None:
        self._apply(partial(self._core.on_datagram, host, message))

    def _on_refused(self, host: str) -> None:
        self._apply(partial(self._core.on_refused, host))

    def _on_answer(self, host: str) -> None:
        self._apply(partial(self._core.on_answer, host))

    def _on_unsent(self, host: str) -> None:
        self._apply(partial(self._core.on_unsent, host))

    def _on_host_lines(self, monitor: bool, lines: list[str], epoch: int | None) -> None:
        self._apply(lambda now: self._core.on_lines(lines, now, None, epoch, monitor=monitor))

    def _on_lines(self, key: Key, lines: list[str], epoch: int | None) -> None:
        self._apply(lambda now: self._core.on_lines(lines, now, key, epoch))

    def _on_exit(self, key: Key, code: int | None) -> None:
        for log in self._logs:
            log.drain()
        self._rank_processes.drain(key)
        self._apply(partial(self._core.on_exit, *key, code))


def _tails(folder: Path) -> dict[str, Cursor]:
    found = {str(path): path.stat() for path in folder.glob("rank-*.log")}
    return {
        path: Cursor(file.st_ino, max(0, file.st_size - LOG_TAIL_BYTES))
        for path, file in found.items()
    }


def _now() -> Now:
    return Now(time.monotonic(), time.time_ns())


async def _serve(
    config_path: str, host: str, kernel_log: str, _pid_file: str, lent: str = ""
) -> None:
    config = load_config(Path(config_path))
    paths = replace(Paths.of(config, host), kernel_log=Path(kernel_log) if kernel_log else None)
    await StandIn(config, host, paths, int(lent) if lent else None).run()


if __name__ == "__main__":
    uvloop.run(_serve(*sys.argv[1:]))
