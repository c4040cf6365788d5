"""Starts, stops and adopts rank processes. What they run comes only from this host's settings."""

import asyncio
import os
import signal
import subprocess
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Protocol, runtime_checkable

from firstfault.agent import seat as files
from firstfault.agent.datagrams import probe_address
from firstfault.agent.seat import Seat
from firstfault.config.cluster import Config
from firstfault.watch import with_hook

OnExit = Callable[[int | None], None]  # negative for a signal; None if it was not our child

# Each lineage meets on a port of its own, so that no new rank can reach a fenced rank's store.
MASTER_PORTS = 8


class Launcher(Protocol):
    """`on_exit` is called once, from the event loop, and never before the method has returned."""

    def start(self, seat: Seat, on_exit: OnExit) -> None:
        """Raises OSError if it cannot."""

    def adopt(self, seat: Seat, on_exit: OnExit) -> bool:
        """Whether the process that an earlier agent started in this seat still runs."""

    def stop(self, seat: Seat) -> None: ...

    def close(self) -> None:
        """The agent is going away. Its ranks are not."""


@runtime_checkable
class SeesStops(Protocol):
    def is_stopped(self, seat: Seat) -> bool:
        """Whether a signal or a debugger holds the process."""


class Subprocesses:
    """Each rank leads a session of its own and writes to a file, so it outlives its agent."""

    def __init__(
        self, config: Config, command: Sequence[str], environment: Mapping[str, str] | None = None
    ) -> None:
        self._config = config
        self._command = command
        self._environment = {**os.environ, **(environment or {})}
        self._running: dict[Seat, tuple[int, int]] = {}  # its pid, and a descriptor for it
        self._shutting_down = False

    def start(self, seat: Seat, on_exit: OnExit) -> None:
        if self._shutting_down:
            asyncio.get_running_loop().call_soon(on_exit, -signal.SIGTERM)
            return
        environment = self._environment | self._torch_variables(seat) | seat.environment()
        with open(seat.log_path, "ab") as log:
            child = subprocess.Popen(
                self._command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._watch(seat, child.pid, os.pidfd_open(child.pid), child.wait, on_exit)
        with suppress(OSError):  # it runs all the same, though no successor could adopt it
            files.replace_file(seat.path("pid"), f"{child.pid} {_born(child.pid)}".encode())

    def adopt(self, seat: Seat, on_exit: OnExit) -> bool:
        try:
            pid, born = seat.path("pid").read_text().split()
            descriptor = os.pidfd_open(int(pid))
        except (OSError, ValueError):
            return False
        if _born(int(pid)) != born:
            os.close(descriptor)
            return False
        self._watch(seat, int(pid), descriptor, lambda: None, on_exit)
        return True

    def stop(self, seat: Seat) -> None:
        # A fenced rank has nothing worth saving, and its successor is waiting for the device.
        if seat in self._running:
            _signal_group(self._running[seat][0], signal.SIGKILL)

    def is_stopped(self, seat: Seat) -> bool:
        return seat in self._running and _stat(self._running[seat][0])[:1] in ([b"T"], [b"t"])

    @property
    def running(self) -> bool:
        return bool(self._running)

    def shut_down(self, number: int) -> None:
        """From now on every exit counts as a termination, however it comes about."""
        self._shutting_down = True
        for pid, _ in self._running.values():
            _signal_group(pid, number)

    def close(self) -> None:
        for seat in list(self._running):
            self._unwatch(seat)

    def _watch(
        self, seat: Seat, pid: int, descriptor: int, reap: Callable[[], int | None], on_exit: OnExit
    ) -> None:
        def ended() -> None:
            self._unwatch(seat)
            _signal_group(pid, signal.SIGKILL)  # such as data loaders, which would be orphans
            code = reap()
            on_exit(-signal.SIGTERM if self._shutting_down else code)

        self._running[seat] = (pid, descriptor)
        asyncio.get_running_loop().add_reader(descriptor, ended)

    def _unwatch(self, seat: Seat) -> None:
        _, descriptor = self._running.pop(seat)
        asyncio.get_running_loop().remove_reader(descriptor)
        os.close(descriptor)

    def _torch_variables(self, seat: Seat) -> dict[str, str]:
        """What torchrun gives its workers, and for an unchanged script, the way to watch it."""
        job, view = files.read_job(Path(seat.run_dir)), files.read_view(Path(seat.run_dir))
        given, first = self._environment, seat.rank - seat.local_rank
        holders = (view.holder(job, place) for place in range(len(job.hosts)))
        variables = {
            "RANK": seat.rank,
            "LOCAL_RANK": seat.local_rank,
            "WORLD_SIZE": job.ranks,
            "LOCAL_WORLD_SIZE": min(job.ranks_per_host, job.ranks - first),
            "GROUP_RANK": seat.rank // job.ranks_per_host,
            "GROUP_WORLD_SIZE": len(job.hosts),
            "ROLE_RANK": seat.rank,
            "ROLE_WORLD_SIZE": job.ranks,
            "ROLE_NAME": given.get("ROLE_NAME", "default"),
            "MASTER_ADDR": probe_address(self._config, next(filter(None, holders))).host,
            "MASTER_PORT": self._config.agent.master_port + view.lineage % MASTER_PORTS,
            "TORCHELASTIC_RUN_ID": job.name,
            "TORCHELASTIC_RESTART_COUNT": seat.generation,
            "TORCHELASTIC_MAX_RESTARTS": job.policy.max_full_restarts,
            "TORCHELASTIC_USE_AGENT_STORE": False,
            "TORCH_NCCL_ASYNC_ERROR_HANDLING": given.get("TORCH_NCCL_ASYNC_ERROR_HANDLING", 1),
        }
        if not job.elastic:
            variables["PYTHONPATH"] = with_hook(given.get("PYTHONPATH", ""))
        return {name: str(value) for name, value in variables.items()}


def _signal_group(pid: int, number: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(pid, number)


def _stat(pid: int) -> list[bytes]:
    """The fields of proc_pid_stat(5) from the third on. Empty once the process is gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return []


def _born(pid: int) -> str:
    """Tells a process from a later one with its pid, by its start time."""
    fields = _stat(pid)
    return f"{boot_id()}/{int(fields[19])}" if fields else ""


@cache
def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
