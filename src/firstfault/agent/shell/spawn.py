"""A rank's process and its waiter, which any agent on this host can find again.

Each leads a session of its own. The waiter blocks every signal that it can, so one sent to all of
a service's processes reaches the rank and is recorded. It has neither the rank's command line nor
its variables, so nobody who looks for a rank finds its waiter.
"""

import ctypes
import fcntl
import os
import signal
import struct
import subprocess
import sys
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import psutil

from firstfault.agent.shell import waiter
from firstfault.agent.shell.users import READS, WRITES, User, looking_into
from firstfault.files import replace_file
from firstfault.rank.run_folder import VARIABLE, Assignment, open_bell
from firstfault.store.disk import open_private

# Some builds of Python, such as conda-forge's, have no `os.pidfd_open`. The system call has this
# number on every architecture that has GPUs.
_SYS_PIDFD_OPEN = 434
_PR_CAP_AMBIENT, _PR_CAP_AMBIENT_CLEAR_ALL = 47, 4  # from linux/prctl.h
# From linux/pidfd.h, since 6.15: the request, its flag, and the answer's mask and exit code.
_PIDFD_GET_INFO, _PIDFD_INFO_EXIT, _PIDFD_INFO = 0xC040FF0B, 1 << 3, struct.Struct("Q52xi")

_libc = ctypes.CDLL(None, use_errno=True)


class Pid(NamedTuple):
    number: int
    born: str  # tells it from a later process with its number

    @classmethod
    def of(cls, number: int) -> "Pid":
        fields = _stat(number)
        return cls(number, f"{boot_id()}/{int(fields[19])}" if fields else "gone")

    def open(self) -> int | None:
        """A descriptor that is readable once it has ended; None if it is gone already."""
        try:
            descriptor = _pidfd_open(self.number)
        except ProcessLookupError:
            return None
        except OSError:
            if Pid.of(self.number) == self:
                raise
            return None  # a thread has its number now
        if Pid.of(self.number) == self:
            return descriptor
        os.close(descriptor)
        return None

    def wait_status(self, descriptor: int) -> int | None:
        """Of another's child that has ended, if the kernel tells. `open` gave `descriptor`."""
        with suppress(psutil.Error):  # /proc gives another user's status as 0
            is_ours = set(psutil.Process(self.number).uids()) == {os.geteuid()}
            is_ours &= set(psutil.Process(self.number).gids()) == {os.getegid()}
            if is_ours and (fields := _stat(self.number))[:1] == [b"Z"] and self.exists():
                return int(fields[49])
        with suppress(OSError):  # it has been reaped
            asked = _PIDFD_INFO.pack(_PIDFD_INFO_EXIT, 0)
            mask, status = _PIDFD_INFO.unpack(fcntl.ioctl(descriptor, _PIDFD_GET_INFO, asked))
            return int(status) if mask & _PIDFD_INFO_EXIT else None
        return None

    def exists(self) -> bool:
        return self.born != "gone" and Pid.of(self.number) == self

    def is_stopped(self) -> bool:
        return _stat(self.number)[:1] in ([b"T"], [b"t"])

    def signal_group(self, number: int) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.number, number)


class Spawned(NamedTuple):
    rank: Pid
    waiter: Pid
    child: subprocess.Popen[bytes] | None = None  # the waiter, if this agent must reap it


def spawn(
    assignment: Assignment,
    command: Sequence[str],
    environment: Mapping[str, str],
    stdin: int | None,
    fenced_whole: bool,
    console: int | None = None,
    user: User | None = None,
) -> Spawned:
    """Raises OSError if the command cannot run.

    With `fenced_whole`, a rank that fails takes its process group with it. `console` gets a copy of
    its output. The waiter stays the agent's user, whichever `user` the rank is.
    """
    for suffix in ("exit", "held"):
        assignment.path(suffix).unlink(missing_ok=True)
    reading, writing = os.pipe()
    with open(reading, "rb") as pipe:
        with open(writing, "wb"), ExitStack() as opened:
            log = opened.enter_context(open_private(Path(assignment.log_path), "ab"))
            output, kept = _open_output(assignment.path("out"), opened)
            if user:
                _share(assignment, user)
            streams = (kept, log.fileno(), log.fileno() if console is None else console)
            flags = (str(int(flag)) for flag in (fenced_whole, console is not None))
            arguments = (str(assignment.path("exit")), assignment.log_path, *flags)
            child = subprocess.Popen(
                command,
                env=environment,
                stdin=stdin,
                stdout=output,
                stderr=output,
                start_new_session=True,
                preexec_fn=partial(_split, writing, streams, arguments, user),
            )
        if not (told := pipe.read()):
            raise OSError(f"rank {assignment.rank}'s waiter ended with status {child.wait()}")
    spawned = Spawned(Pid.of(int(told)), Pid.of(child.pid), child)
    write_down(assignment, spawned)
    return spawned


def write_down(assignment: Assignment, spawned: Spawned) -> None:
    with suppress(OSError):  # it runs all the same, though a successor must search for it
        pids = "{} {} {} {}".format(*spawned.rank, *spawned.waiter)
        replace_file(assignment.path("pid"), pids.encode(), mode=READS)


def find(assignment: Assignment) -> Spawned | None:
    """What an earlier agent started in this assignment, whether or not it still runs."""
    try:
        rank, rank_born, parent, parent_born = assignment.path("pid").read_text().split()
        return Spawned(Pid(int(rank), rank_born), Pid(int(parent), parent_born))
    except (OSError, ValueError):
        return None


def search(assignment: Assignment, user: User | None = None) -> Spawned | None:
    """The same, by the variables of its user's processes, for when the run folder was removed."""
    uid = user.uid if user else os.getuid()
    for process in psutil.process_iter():
        with suppress(psutil.Error, OSError):
            if os.getsid(process.pid) != process.pid or process.uids().real != uid:
                continue
            with looking_into(process.pid):
                variables = process.environ()
            if variables.get(VARIABLE) == assignment.environment()[VARIABLE]:
                parent = psutil.Process(process.ppid())
                if waiter.__file__ in parent.cmdline():
                    return Spawned(Pid.of(process.pid), Pid.of(parent.pid))
    return None


def family(pids: Collection[int]) -> set[int]:
    """These processes, and all that descend from them."""
    children: dict[int, list[int]] = {}
    for pid in psutil.pids() if pids else ():
        if fields := _stat(pid):
            children.setdefault(int(fields[1]), []).append(pid)
    found = list(pids)
    for pid in found:
        found += children.pop(pid, ())
    return set(found)


def open_files(pid: int) -> Iterator[tuple[Path, str]]:
    """For each descriptor, a path that opens it again, and what it was opened as."""
    with suppress(OSError):
        for entry in list(os.scandir(f"/proc/{pid}/fd")):
            with suppress(OSError):
                yield Path(entry.path), os.readlink(entry.path)


def take_over_output(
    assignment: Assignment, rank: Pid, console: int | None
) -> waiter.Copier | None:
    """For a rank whose waiter was killed. The caller closes the copier."""
    pipe = str(assignment.path("out").resolve())
    with looking_into(rank.number):
        files = list(open_files(rank.number))
    for path, name in files:
        if name.removesuffix(" (deleted)") == pipe:
            with suppress(OSError), open_private(Path(assignment.log_path), "ab") as log:
                with looking_into(rank.number):
                    reading = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
                writing = os.dup(log.fileno())
                return waiter.Copier(reading, writing, assignment.log_path, console, owns_name=True)
    return None


def exit_status(assignment: Assignment, rank: Pid) -> int | None:
    """Negative for a signal. None if nobody saw it. An earlier release's waiter gives no pid."""
    with suppress(OSError, ValueError):
        for line in reversed(assignment.path("exit").read_text().splitlines()):
            if (words := line.split()) and words[:-1] in ([], [str(rank.number)]):
                return int(words[-1])
    return None


def held_until_s(assignment: Assignment) -> float:
    """The last time, on the monotonic clock, at which a print would have waited for the console."""
    try:
        return float(assignment.path("held").read_bytes())
    except (OSError, ValueError):
        return 0.0


@cache
def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def _open_output(path: Path, opened: ExitStack) -> tuple[int, int]:
    """A new pipe's ends. The rank's can read too, so a waiter that dies brings it no SIGPIPE."""
    path.unlink(missing_ok=True)
    os.mkfifo(path, 0o600)
    opened.callback(os.close, output := os.open(path, os.O_RDWR))
    opened.callback(os.close, kept := os.open(path, os.O_RDONLY | os.O_NONBLOCK))
    return output, kept


def _share(assignment: Assignment, user: User) -> None:
    """The user can make no file in the run folder."""
    os.close(open_bell(assignment.path("bell")))
    assignment.path("exit").touch()
    for suffix in ("board", "bell", "out", "exit"):
        user.share(assignment.path(suffix), WRITES)
    user.share(Path(assignment.log_path), READS)


def _split(pipe: int, streams: Sequence[int], arguments: Sequence[str], user: User | None) -> None:
    """Runs between fork and exec. The half that returns becomes the rank, and the other waits.

    So the rank never waits for an interpreter to start, and the agent has its pid at once.
    """
    # The agent may have been lent CAP_SYSLOG, with which a rank could clear the kernel's log.
    _libc.prctl(*map(ctypes.c_ulong, (_PR_CAP_AMBIENT, _PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0)))
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    if pid := os.fork():
        try:
            os.write(pipe, b"%d" % pid)
            for standard, descriptor in enumerate(streams):
                os.dup2(descriptor, standard)
            python = sys.executable
            os.execv(python, [python, "-I", "-S", waiter.__file__, str(pid), *arguments])
        finally:
            os._exit(1)
    os.setsid()
    if user:
        user.become()
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _pidfd_open(pid: int) -> int:
    descriptor: int = _libc.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0)))
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"pidfd_open: {os.strerror(ctypes.get_errno())}")
    return descriptor


def _stat(pid: int) -> list[bytes]:
    """The fields of proc_pid_stat(5) from the third on. Empty once the process is gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return []
