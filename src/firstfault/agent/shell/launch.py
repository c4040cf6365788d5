"""Starts, stops and adopts rank processes. What they run comes only from this host's settings.

Ranks are ended as torchrun ends them: a signal to the process group of each that still runs, and
SIGKILL after the shutdown time-out. What a rank leaves behind when it exits is not touched. Two
kinds of rank get SIGKILL at once, since the job goes on without them and they must save nothing:
an elastic one, and one whose host has lost its place.
"""

import asyncio
import os
import signal
import subprocess
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Protocol, runtime_checkable

from firstfault.agent.shell import rendezvous, spawn
from firstfault.agent.shell.spawn import Pid, Spawned, exit_status, find, search, write_down
from firstfault.agent.shell.users import ERRORS, User
from firstfault.agent.shell.waiter import Copier, note_exit
from firstfault.config.addresses import probe_address
from firstfault.config.cluster import Config
from firstfault.job.spec import Job
from firstfault.job.view import View
from firstfault.rank import run_folder as files
from firstfault.rank.run_folder import Assignment
from firstfault.rank.watch import with_hook

OnExit = Callable[[int | None], None]  # negative for a signal; None if unknown

SHUTDOWN_S = 30.0  # torchrun's


class Launcher(Protocol):
    """`on_exit` is called once, from the event loop, and never before the method has returned."""

    def start(self, assignment: Assignment, on_exit: OnExit) -> None:
        """Raises OSError if it cannot."""

    def adopt(self, assignment: Assignment, on_exit: OnExit) -> bool:
        """Whether `on_exit` will tell how the process that an earlier agent started here ends."""

    def stop(self, assignment: Assignment) -> None: ...

    def close(self) -> None:
        """The agent is going away. Its ranks are not."""


@runtime_checkable
class SeesProcesses(Protocol):
    """A launcher whose ranks are processes of this machine."""

    def pid(self, assignment: Assignment) -> int | None:
        """Known until the exit has been told."""

    def trace(self, assignment: Assignment) -> int | None:
        """The run folder was removed. Writes the rank down there again, and gives its pid."""

    def is_stopped(self, assignment: Assignment) -> bool:
        """Whether a signal or a debugger holds the process."""

    def held_until_s(self, assignment: Assignment) -> float:
        """When it last had to wait for the console's reader, or 0."""


def _with_local_rank(argument: str, local_rank: int) -> str:
    return argument.replace("${local_rank}", str(local_rank))


class Subprocesses:
    """Each rank has a waiter for its parent, which keeps its output, so it outlives its agent."""

    def __init__(
        self,
        config: Config,
        command: Sequence[str],
        environment: Mapping[str, str] | None = None,
        shutdown_s: float = SHUTDOWN_S,
        stdin: int | None = subprocess.DEVNULL,
        expand: Callable[[str, int], str] = _with_local_rank,
        first_port: int | None = None,
        console: Callable[[int, Path], int | None] = lambda rank, log: None,
        role: Callable[[], Collection[int]] = tuple,
        user: User | None = None,
    ) -> None:
        """`first_port` is MASTER_PORT for as long as it need not change.

        `console` gives the socket, if any, that gets a copy of what goes to a rank's log.
        `role` gives the places whose ranks have this host's role, unless all do.
        """
        self._role, self._user = role, user
        self.exits: dict[int, tuple[int, int | None]] = {}  # rank -> its generation, and its status
        self._left: list[tuple[Assignment, Spawned]] = []  # by the last agent
        self._shutdown_s, self._stdin = shutdown_s, stdin
        self._expand, self._first_port, self._console = expand, first_port, console
        self.has_had_ranks = False
        self._copiers: dict[Assignment, Copier] = {}  # for ranks whose waiters were killed
        self._config = config
        self._command = command
        self._environment = {**os.environ, **(environment or {})}
        if user:
            self._environment = user.environment(self._environment)
        self._running: dict[
            Assignment, tuple[Spawned, int]
        ] = {}  # with the descriptor being watched
        self._pids: dict[Assignment, int] = {}
        self._kills: dict[
            Assignment, asyncio.TimerHandle
        ] = {}  # for ranks that have been signalled
        self._shutting_down = False
        self._untold: list[tuple[Assignment, Pid, OnExit]] = []  # exits during the shutdown

    def start(self, assignment: Assignment, on_exit: OnExit) -> None:
        if self._shutting_down:
            asyncio.get_running_loop().call_soon(on_exit, -signal.SIGTERM)
            return
        job, view = _orders(assignment)
        mark_the_job(Path(assignment.log_path).parent, view)
        port = rendezvous.master_port(self._config.agent.master_port, self._first_port, job, view)
        environment = self._environment | self._torch_variables(assignment, job, view, port)
        environment |= assignment.environment()
        command = [self._expand(part, assignment.local_rank) for part in self._command]
        has_store = assignment.rank == 0 and rendezvous.agent_has_store(job)
        with rendezvous.listen(assignment, port) if has_store else nullcontext() as listener:
            console = self._console(assignment.rank, Path(assignment.log_path))
            spawned = spawn.spawn(
                assignment, command, environment, self._stdin, job.elastic, console, self._user
            )
            if listener:
                try:
                    rendezvous.serve(assignment, listener, spawned.rank, self._user)
                except OSError:
                    spawned.rank.signal_group(signal.SIGKILL)
                    raise
        self._watch(assignment, spawned, on_exit)

    def adopt(self, assignment: Assignment, on_exit: OnExit) -> bool:
        # An agent that died as it started the rank had yet to write the process down. What was
        # read is not written back: a stand-in holds no lock, and may be paused in between.
        if (spawned := find(assignment)) is None and (spawned := search(assignment, self._user)):
            write_down(assignment, spawned)
        if spawned:
            self._watch(assignment, spawned, on_exit)
        return spawned is not None

    def stop(self, assignment: Assignment) -> None:
        if assignment not in self._running:
            return
        if not _may_save(assignment):
            self._signal(assignment, signal.SIGKILL)
        elif assignment not in self._kills:
            self._signal(assignment, signal.SIGTERM)

    def pid(self, assignment: Assignment) -> int | None:
        return self._pids.get(assignment)

    def trace(self, assignment: Assignment) -> int | None:
        spawned = (
            self._running[assignment][0]
            if assignment in self._running
            else search(assignment, self._user)
        )
        if spawned:
            write_down(assignment, spawned)
        return spawned.rank.number if spawned else None

    def is_stopped(self, assignment: Assignment) -> bool:
        return assignment in self._running and self._running[assignment][0].rank.is_stopped()

    def held_until_s(self, assignment: Assignment) -> float:
        return spawn.held_until_s(assignment)

    @property
    def running(self) -> bool:
        return bool(self._running)

    def shut_down(self, number: int | None = None) -> None:
        """Sends this signal, or else SIGTERM to the ranks that have had none.

        From now on every exit counts as a termination, however it comes about. They are told
        together, so that a rank that is slow to save does not make the others look like failures.
        """
        self._shutting_down = True
        for assignment in self._running:
            if number or assignment not in self._kills:
                self._signal(assignment, number or signal.SIGTERM)

    def close(self) -> None:
        if self._running:
            self._left = [(each, spawned) for each, (spawned, _) in self._running.items()]
        for assignment in list(self._running):
            self._unwatch(assignment)
        self._untold.clear()
        while self._kills:
            self._kills.popitem()[1].cancel()

    def watch_alone(self) -> None:
        """Follows the ranks that the last agent left, until `close` makes way for the next."""
        for assignment, spawned in self._left:
            if assignment.generation > self.exits.get(assignment.rank, (-1, None))[0]:
                self._watch(assignment, spawned, lambda _: None)

    def _signal(self, assignment: Assignment, number: int) -> None:
        if assignment not in self._running:
            return
        rank = self._running[assignment][0].rank
        rank.signal_group(signal.SIGKILL if rank.is_stopped() else number)  # it could not act
        if assignment not in self._kills:
            later = asyncio.get_running_loop().call_later
            self._kills[assignment] = later(
                self._shutdown_s, self._signal, assignment, signal.SIGKILL
            )

    def _tell(self, assignment: Assignment, rank: Pid, on_exit: OnExit) -> None:
        if kill := self._kills.pop(assignment, None):
            kill.cancel()
        self._untold.append((assignment, rank, on_exit))
        while self._untold and not (self._shutting_down and self._running):
            assignment, rank, on_exit = self._untold.pop()
            status = -signal.SIGTERM if self._shutting_down else exit_status(assignment, rank)
            self.exits[assignment.rank] = assignment.generation, status
            on_exit(status)
            if assignment not in self._running:  # or the next rank has been started in it already
                self._pids.pop(assignment, None)

    def _watch(
        self, assignment: Assignment, spawned: Spawned, on_exit: OnExit, waited: bool = False
    ) -> None:
        """Waits for the waiter, and then for the rank, which is left only if that was killed."""

        def ended() -> None:
            rank, watched = spawned.rank, self._running[assignment][1]
            if waited and (status := rank.wait_status(watched)) is not None:
                note_exit(str(assignment.path("exit")), rank.number, status)
            self._unwatch(assignment)
            if waited:
                self._tell(assignment, rank, on_exit)
            else:
                if spawned.child:
                    spawned.child.wait()
                self._watch(assignment, spawned, on_exit, waited=True)

        loop, self.has_had_ranks = asyncio.get_running_loop(), True
        if (descriptor := (spawned.rank if waited else spawned.waiter).open()) is not None:
            self._running[assignment], self._pids[assignment] = (
                (spawned, descriptor),
                spawned.rank.number,
            )
            loop.add_reader(descriptor, ended)
            console = self._console(assignment.rank, Path(assignment.log_path)) if waited else None
            if waited and (copier := spawn.take_over_output(assignment, spawned.rank, console)):
                self._copiers[assignment] = copier
                loop.add_reader(copier.pipe, _copy, copier)
        elif waited:
            loop.call_soon(self._tell, assignment, spawned.rank, on_exit)
        else:
            self._watch(assignment, spawned, on_exit, waited=True)

    def _unwatch(self, assignment: Assignment) -> None:
        _, descriptor = self._running.pop(assignment)
        asyncio.get_running_loop().remove_reader(descriptor)
        os.close(descriptor)
        if copier := self._copiers.pop(assignment, None):
            copier.copy()
            asyncio.get_running_loop().remove_reader(copier.pipe)
            copier.close()

    def _torch_variables(
        self, assignment: Assignment, job: Job, view: View, port: int
    ) -> dict[str, str]:
        """What torchrun gives its workers, and the hook that each Python runs as it starts."""
        given, first = self._environment, assignment.rank - assignment.local_rank
        holders = (view.holder(job, place) for place in range(len(job.hosts)))
        cap = job.policy.max_restarts
        restarts = assignment.generation - view.first_epoch - view.false_starts
        alike = sorted(self._role())
        role_rank, role_size = assignment.rank, job.ranks
        if (place := assignment.rank // job.ranks_per_host) in alike:
            role_rank = alike.index(place) * job.ranks_per_host + assignment.local_rank
            role_size = len(alike) * job.ranks_per_host
        error_file = Path(assignment.log_path).with_suffix(".error.json")
        if self._user:
            error_file = error_file.parent / ERRORS / error_file.name
        variables = {
            "RANK": assignment.rank,
            "LOCAL_RANK": assignment.local_rank,
            "WORLD_SIZE": job.ranks,
            "LOCAL_WORLD_SIZE": min(job.ranks_per_host, job.ranks - first),
            "GROUP_RANK": assignment.rank // job.ranks_per_host,
            "GROUP_WORLD_SIZE": len(job.hosts),
            "ROLE_RANK": role_rank,
            "ROLE_WORLD_SIZE": role_size,
            "ROLE_NAME": given.get("ROLE_NAME", "default"),
            "MASTER_ADDR": probe_address(self._config, next(filter(None, holders))).host,
            "MASTER_PORT": port,
            "TORCHELASTIC_RUN_ID": given.get("TORCHELASTIC_RUN_ID", job.name),
            "TORCHELASTIC_ERROR_FILE": error_file,
            "TORCHELASTIC_RESTART_COUNT": restarts,
            "TORCHELASTIC_MAX_RESTARTS": job.policy.max_full_restarts if cap is None else cap,
            "TORCHELASTIC_USE_AGENT_STORE": rendezvous.agent_has_store(job),
            "TORCH_NCCL_ASYNC_ERROR_HANDLING": given.get("TORCH_NCCL_ASYNC_ERROR_HANDLING", 1),
            "PYTHONPATH": with_hook(given.get("PYTHONPATH", "")),
            files.EXITS_VARIABLE: assignment.path("exit"),
        }
        if not job.elastic:
            variables[files.STORE_VARIABLE] = port
        return {name: str(value) for name, value in variables.items()}


def mark_the_job(logs: Path, view: View) -> None:
    """For `analyze`. An earlier job's log is otherwise like that of a replica that trained on."""
    mark = logs / f"job-{view.ledger:x}-g{view.first_epoch}.began"
    with suppress(OSError):  # the rank can do without
        mark.touch()
        for earlier in set(logs.glob("job-*.began")) - {mark}:
            earlier.unlink()


def _copy(copier: Copier) -> None:
    copier.copy()
    if not copier.has_writers:
        asyncio.get_running_loop().remove_reader(copier.pipe)


def _orders(assignment: Assignment) -> tuple[Job, View]:
    run_dir, oldest = Path(assignment.run_dir), files.OLDEST_FORMAT
    return files.read_job(run_dir, oldest), files.read_view(run_dir, oldest)


def _may_save(assignment: Assignment) -> bool:
    """Whether the next generation has to wait for it, since it needs a rank on this host."""
    try:
        job, view = _orders(assignment)
    except OSError:
        return False
    return not job.elastic and assignment.host in view.places(job)
