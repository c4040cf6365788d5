"""A rank's parent. It outlives the agent, keeps the rank's output, and writes down how it ended.

Only a process's parent learns its exit status, and a restarted agent is nobody's parent. The rank
writes to a pipe: had it the log itself, opening /dev/stderr would empty that, and a full disk would
fail its prints. This file runs as a script, once for each rank, with that pipe as its standard
input and the log as its standard output. So it imports little. Under `firstfault run` its standard
error is a socket to the console, which no trouble with the log can touch.
"""

import ctypes
import errno
import fcntl
import os
import resource
import select
import signal
import socket
import sys
import time
from contextlib import suppress

INHERITED_DESCRIPTORS = 1024
PIPE_BYTES = 1 << 20  # the most that a pipe can be made to hold, so one read empties it
MAX_HELD_BYTES = 16 << 20  # of output, while the disk is full
MEMORY_PART_BYTES, MAX_MEMORY_PARTS = 16 << 20, 4
MAX_DISK_PART_BYTES = 1 << 30
DISK_SHARE = 16  # a part takes so much less than is to spare, since each rank has its own
DISK_RESERVE_BYTES = 1 << 30  # or a tenth of a smaller disk
RETRY_S = 0.05
LAST_RETRY_S = 600.0  # after the last writer has gone
_TURN = ".turn"
_MFD_CLOEXEC = 1  # from linux/memfd.h


class Backlog:
    """What the console has yet to show, as a row of nameless files that are passed to it.

    The console empties each when it has shown it. They are in memory while it keeps up, and beyond
    that on disk, so that no rank waits for a reader. None is longer than `ulimit -f` allows.
    """

    def __init__(self, console: int, folder: str) -> None:
        self._console, self._folder = socket.socket(fileno=os.dup(console)), folder
        self._in_memory: list[int] = []
        self._part: int | None = None
        self._room = 0
        self._disk_refuses = False
        self._is_read = True

    def is_full(self) -> bool:
        """Even so, it takes whatever is written."""
        if self._is_read and select.select([self._console], [], [], 0)[0]:
            self.close()
        if not self._is_read:
            return False
        self._forget_shown()
        has_room = select.select([], [self._console], [], 0)[1]
        return len(self._in_memory) > MAX_MEMORY_PARTS or not has_room

    def write(self, data: bytes) -> None:
        while data and self._is_read:
            if not self._room:
                self._begin_part()
            elif self._part is not None:
                try:
                    size = os.write(self._part, data[: self._room])
                    data, self._room = data[size:], self._room - size
                except OSError:
                    if self._part in self._in_memory:
                        raise
                    self._room, self._disk_refuses = 0, True

    def close(self) -> None:
        self._end_part()
        while self._in_memory:
            os.close(self._in_memory.pop())
        self._is_read = False
        self._console.close()

    def _end_part(self) -> None:
        if self._part is not None and self._part not in self._in_memory:
            os.close(self._part)
        self._part = None

    def _forget_shown(self) -> None:
        earlier = (part for part in self._in_memory if part != self._part)
        for shown in [part for part in earlier if not os.fstat(part).st_size]:
            self._in_memory.remove(shown)
            os.close(shown)

    def _begin_part(self) -> None:
        self._end_part()
        self._forget_shown()
        if len(self._in_memory) < MAX_MEMORY_PARTS:
            self._disk_refuses = False
        elif not self._disk_refuses:
            self._part, size = self._on_disk()
        if self._part is None:
            self._part, size = _in_memory(), MEMORY_PART_BYTES
            self._in_memory.append(self._part)
        limit = resource.getrlimit(resource.RLIMIT_FSIZE)[0]
        self._room = min(size, limit) if limit > 0 else size
        try:
            socket.send_fds(self._console, [b"."], [self._part])
        except ConnectionError:
            self.close()

    def _on_disk(self) -> tuple[int | None, int]:
        import tempfile

        try:
            disk = os.statvfs(self._folder)
            reserve = min(DISK_RESERVE_BYTES, disk.f_blocks * disk.f_frsize // 10)
            size = (disk.f_bavail * disk.f_frsize - reserve) // DISK_SHARE
            if size >= PIPE_BYTES:
                with tempfile.TemporaryFile(dir=self._folder) as file:
                    return os.dup(file.fileno()), min(size, MAX_DISK_PART_BYTES)
        except OSError:
            pass
        return None, 0


def _in_memory() -> int:
    """Some builds of Python have no `os.memfd_create`."""
    part: int = ctypes.CDLL(None, use_errno=True).memfd_create(b"firstfault", _MFD_CLOEXEC)
    if part < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return part


class Copier:
    """From a pipe that does not block, to a log. What the disk refuses is held, or else counted."""

    def __init__(
        self,
        pipe: int,
        log: int,
        path: str = "",
        console: int | None = None,
        owns_name: bool = False,
    ) -> None:
        """`path` is the log's. Its folder is kept open, since another may come to have its name.

        With `owns_name` it ends before any later rank starts, so a file of that name is its rank's.
        """
        self._owns_name = owns_name
        self.pipe, self.log, self.name = pipe, log, os.path.basename(path)
        self._folder: int | None = None
        with suppress(OSError):
            self._folder = os.open(os.path.dirname(path), os.O_RDONLY | os.O_DIRECTORY)
        self._backlog = None if console is None else Backlog(console, os.path.dirname(path))
        self.has_writers = True
        self.is_behind = False  # the console is, so the pipe is not being read
        self.held = bytearray()
        self._lost = 0

    def wait(self, *others: int) -> list[int]:
        """Until there may be something to copy. Returns those descriptors that are readable."""
        is_full = self.is_behind = bool(self._backlog and self._backlog.is_full())
        sources = [*others, self.pipe] if self.has_writers and not is_full else others
        return select.select(sources, [], [], RETRY_S if self.held or is_full else None)[0]

    def copy(self, read: bool = True) -> None:
        """A rank that syncs its output waits for the pipe's lock, so that none is on its way."""
        with suppress(BlockingIOError):  # that rank may be suspended
            fcntl.flock(self.pipe, fcntl.LOCK_SH | fcntl.LOCK_NB)
        self._copy(read)
        fcntl.flock(self.pipe, fcntl.LOCK_UN)

    def close(self) -> None:
        os.close(self.pipe)
        os.close(self.log)
        if self._folder is not None:
            os.close(self._folder)
        if self._backlog:
            self._backlog.close()

    def _copy(self, read: bool) -> None:
        try:
            data = os.read(self.pipe, PIPE_BYTES) if read else b""
            self.has_writers = bool(data) if read else self.has_writers
        except BlockingIOError:
            data = b""
        if self._backlog:
            self._backlog.write(data)
        self._flush()
        if len(self.held) >= MAX_HELD_BYTES:
            self._lost += len(data)
        else:
            self.held += data
            self._flush()

    def _flush(self) -> None:
        try:
            while self.held:
                del self.held[: self._log(self.held)]
                if self._lost:
                    self.held += b"\nfirstfault: the log's disk refused %d bytes\n" % self._lost
                    self._lost = 0
        except OSError:
            pass

    def _log(self, data: bytearray) -> int:
        """At the limit that `ulimit -f` sets, the log is rotated, or last words would be lost."""
        try:
            return os.write(self.log, data)
        except OSError as error:
            if error.errno != errno.EFBIG or not self.name or self._folder is None:
                raise
        self._rotate(self.name, self._folder)
        return os.write(self.log, data)

    def _rotate(self, name: str, folder: int) -> None:
        """It may be paused once it has seen that the name is its own. So it then uses the name only
        by way of an empty folder, which whoever takes the name over removes.
        """
        own = os.fstat(self.log)
        turn = f"{name}.{own.st_ino}{_TURN}"
        with suppress(FileExistsError):
            os.mkdir(turn, 0o700, dir_fd=folder)
        try:
            by_turn, is_own = f"{turn}/../{name}", False
            with suppress(FileNotFoundError):
                is_own = os.path.samestat(os.stat(name, dir_fd=folder), own)
            if is_own:
                os.replace(by_turn, f"{name}.1", src_dir_fd=folder, dst_dir_fd=folder)
            elif not self._owns_name:
                raise OSError(errno.EFBIG, "somebody else has rotated it")
            fresh = os.open(by_turn, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600, dir_fd=folder)
        finally:
            with suppress(OSError):
                os.rmdir(turn, dir_fd=folder)
        os.dup2(fresh, self.log, inheritable=False)
        os.close(fresh)


def retire_log(path: str) -> None:
    """Frees a log's name for a new rank. Others may yet read or write the file."""
    folder, name = os.path.split(path)
    while True:
        with suppress(FileNotFoundError):
            os.unlink(path)
        for each in os.listdir(folder):
            if each.startswith(f"{name}.") and each.endswith(_TURN):
                with suppress(FileNotFoundError):
                    os.rmdir(os.path.join(folder, each))
        if not os.path.lexists(path):  # or else a rotation has just made another
            return


def wait(pid: int, path: str, log_path: str, fenced_whole: bool, has_console: bool) -> None:
    """`path` is that of the rank's file of exits."""
    os.closerange(3, INHERITED_DESCRIPTORS)
    held_path = f"{os.path.splitext(path)[0]}.held"
    _write(path, b"\n", os.O_APPEND)  # takes the room now, in case there is none later
    if has_console:
        _write(held_path, b"\n")
    output = Copier(0, 1, log_path, 2 if has_console else None)
    failed = _copy_until_exit(pid, output, held_path)
    try:
        if fenced_whole and failed:
            os.killpg(pid, signal.SIGKILL)  # the job goes on, so what the rank began must not
    finally:
        output.copy()
        note_exit(path, pid, os.waitpid(pid, 0)[1])
        # This process's exit tells of the rank's, so another serves the children that it left.
        if (output.has_writers or output.held) and not os.fork():
            _copy_to_the_end(output)


def note_exit(path: str, pid: int, wait_status: int) -> None:
    """Adds a line, and replaces none: a later rank may have been given this one's names."""
    _write(path, b"%d %d\n" % (pid, os.waitstatus_to_exitcode(wait_status)), os.O_APPEND)


def _copy_until_exit(pid: int, output: Copier, held_path: str) -> bool:
    """Whether it failed. It is not reaped, so no other process can take its group's number."""
    woken, wake = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(wake)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGCHLD])
    while not (ending := os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT | os.WNOHANG)):
        if woken in (ready := output.wait(woken)):
            os.read(woken, PIPE_BYTES)
        if output.is_behind and _is_full(output.pipe):
            _write(held_path, b"%20.3f\n" % time.monotonic())
        output.copy(read=output.pipe in ready)
    return bool(ending.si_status)


def _is_full(pipe: int) -> bool:
    """Whether a print would wait. Its bytes do not show that, since it fills by pages."""
    with suppress(OSError), open(f"/proc/self/fd/{pipe}", "wb", buffering=0) as writing:
        return not select.select([], [writing], [], 0)[1]
    return True


def _copy_to_the_end(output: Copier) -> None:
    output.name = ""  # the exit has been told, so the log's name may pass to another rank
    while output.has_writers:
        output.copy(read=bool(output.wait()))
    deadline_s = time.monotonic() + LAST_RETRY_S
    while output.held and time.monotonic() < deadline_s:
        time.sleep(RETRY_S)
        output.copy()


def _write(path: str, line: bytes, flags: int = 0) -> None:
    folder = os.path.dirname(path)
    try:
        os.makedirs(folder, 0o700, exist_ok=True)  # it may have been removed
        if os.lstat(folder).st_uid == os.geteuid():
            with open(os.open(path, os.O_WRONLY | os.O_CREAT | flags, 0o600), "wb") as file:
                file.write(line)
    except OSError:
        pass  # the rank is then judged by its board and its log


if __name__ == "__main__":
    try:
        wait(int(sys.argv[1]), sys.argv[2], sys.argv[3], sys.argv[4] == "1", sys.argv[5] == "1")
    finally:
        os._exit(0)  # at once, and with no traceback, which would be read as the rank's own
