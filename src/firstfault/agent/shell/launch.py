"""Starts, stops and adopts rank processes. What they run comes only from this host's settings."""

import asyncio
import os
import signal
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Protocol, runtime_checkable

from firstfault.agent.shell.datagrams import probe_address
from firstfault.agent.shell.spawn import Spawned, exit_status, find, search, spawn, write_down
from firstfault.config.cluster import Config
from firstfault.rank import seat as files
from firstfault.rank.seat import Seat
from firstfault.rank.watch import with_hook

OnExit = Callable[[int | None], None]  # negative for a signal; None if unknown

# Each lineage meets on a port of its own, so that no new rank can reach a fenced rank's store.
MASTER_PORTS = 8


class Launcher(Protocol):
    """`on_exit` is called once, from the event loop, and never before the method has returned."""

    def start(self, seat: Seat, on_exit: OnExit) -> None:
        """Raises OSError if it cannot."""

    def adopt(self, seat: Seat, on_exit: OnExit) -> bool:
        """Whether `on_exit` will tell how the process that an earlier agent started here ends."""

    def stop(self, seat: Seat) -> None: ...

    def close(self) -> None:
        """The agent is going away. Its ranks are not."""


@runtime_checkable
class SeesProcesses(Protocol):
    """A launcher whose ranks are processes of this machine."""

    def pid(self, seat: Seat) -> int | None:
        """Known until the exit has been told."""

    def trace(self, seat: Seat) -> int | None:
        """The run folder was removed. Writes the rank down there again, and gives its pid."""

    def is_stopped(self, seat: Seat) -> bool:
        """Whether a signal or a debugger holds the process."""


class Subprocesses:
    """Each rank has a waiter for its parent and writes to a file, so it outlives its agent."""

    def __init__(
        self, config: Config, command: Sequence[str], environment: Mapping[str, str] | None = None
    ) -> None:
        self._config = config
        self._command = command
        self._environment = {**os.environ, **(environment or {})}
        self._running: dict[Seat, tuple[Spawned, int]] = {}  # with the descriptor being watched
        self._pids: dict[Seat, int] = {}
        self._shutting_down = False

    def start(self, seat: Seat, on_exit: OnExit) -> None:
        if self._shutting_down:
            asyncio.get_running_loop().call_soon(on_exit, -signal.SIGTERM)
            return
        environment = self._environment | self._torch_variables(seat) | seat.environment()
        self._watch(seat, spawn(seat, self._command, environment), on_exit)

    def adopt(self, seat: Seat, on_exit: OnExit) -> bool:
        # An agent that died as it started the rank had yet to write the process down.
        if spawned := find(seat) or search(seat):
            write_down(seat, spawned)
            self._watch(seat, spawned, on_exit)
        return spawned is not None

    def stop(self, seat: Seat) -> None:
        # A fenced rank has nothing worth saving, and its successor is waiting for the device.
        if seat in self._running:
            self._running[seat][0].rank.signal_group(signal.SIGKILL)

    def pid(self, seat: Seat) -> int | None:
        return self._pids.get(seat)

    def trace(self, seat: Seat) -> int | None:
        spawned = self._running[seat][0] if seat in self._running else search(seat)
        if spawned:
            write_down(seat, spawned)
        return spawned.rank.number if spawned else None

    def is_stopped(self, seat: Seat) -> bool:
        return seat in self._running and self._running[seat][0].rank.is_stopped()

    @property
    def running(self) -> bool:
        return bool(self._running)

    def shut_down(self, number: int) -> None:
        """From now on every exit counts as a termination, however it comes about."""
        self._shutting_down = True
        for spawned, _ in self._running.values():
            spawned.rank.signal_group(number)

    def close(self) -> None:
        for seat in list(self._running):
            self._unwatch(seat)

    def _watch(self, seat: Seat, spawned: Spawned, on_exit: OnExit, waited: bool = False) -> None:
        """Waits for the waiter, and then for the rank, which is left only if that was killed."""

        def ended() -> None:
            self._unwatch(seat)
            if waited:
                spawned.rank.signal_group(signal.SIGKILL)  # as the waiter would have
                tell()
            else:
                if spawned.child:
                    spawned.child.wait()
                self._watch(seat, spawned, on_exit, waited=True)

        def tell() -> None:
            on_exit(-signal.SIGTERM if self._shutting_down else exit_status(seat))
            if seat not in self._running:  # or the next rank has been started in it already
                self._pids.pop(seat, None)

        loop = asyncio.get_running_loop()
        if (descriptor := (spawned.rank if waited else spawned.waiter).open()) is not None:
            self._running[seat], self._pids[seat] = (spawned, descriptor), spawned.rank.number
            loop.add_reader(descriptor, ended)
        elif waited:
            loop.call_soon(tell)
        else:
            self._watch(seat, spawned, on_exit, waited=True)

    def _unwatch(self, seat: Seat) -> None:
        _, descriptor = self._running.pop(seat)
        asyncio.get_running_loop().remove_reader(descriptor)
        os.close(descriptor)

    def _torch_variables(self, seat: Seat) -> dict[str, str]:
        """What torchrun gives its workers, and for an unchanged script, the way to watch it."""
        job, view = files.read_job(Path(seat.run_dir)), files.read_view(Path(seat.run_dir))
        given, first = self._environment, seat.rank - seat.local_rank
        holders = (view.holder(job, place) for place in range(len(job.hosts)))
        cap = job.policy.max_restarts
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
            "TORCHELASTIC_RESTART_COUNT": seat.generation - view.first_epoch,
            "TORCHELASTIC_MAX_RESTARTS": job.policy.max_full_restarts if cap is None else cap,
            "TORCHELASTIC_USE_AGENT_STORE": False,
            "TORCH_NCCL_ASYNC_ERROR_HANDLING": given.get("TORCH_NCCL_ASYNC_ERROR_HANDLING", 1),
        }
        if not job.elastic:
            variables["PYTHONPATH"] = with_hook(given.get("PYTHONPATH", ""))
        return {name: str(value) for name, value in variables.items()}
