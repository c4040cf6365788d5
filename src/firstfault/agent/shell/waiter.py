"""A rank's parent. It outlives the agent, keeps the rank's output, and writes down how it ended.

Only a process's parent learns its exit status, and a restarted agent is nobody's parent. The rank
writes to a pipe: had it the log itself, opening /dev/stderr would empty that, and a full disk would
fail its prints. This file runs as a script, once for each rank, with that pipe as its standard
input and the log as its standard output. So it imports little. Under `firstfault run` its standard
error is the console's copy, which no trouble with the log can touch.
"""

import errno
import os
import select
import signal
import sys
import time

INHERITED_DESCRIPTORS = 1024
PIPE_BYTES = 1 << 20  # the most that a pipe can be made to hold, so one read empties it
MAX_HELD_BYTES = 16 << 20  # of output, while the disk is full
MAX_UNSHOWN_BYTES = 64 << 20  # beyond this the rank waits for the console's reader
RETRY_S = 0.05
LAST_RETRY_S = 600.0  # after the last writer has gone


class Copier:
    """From a pipe that does not block, to a log. What the disk refuses is held, or else counted."""

    def __init__(self, pipe: int, log: int, console: int | None = None) -> None:
        """`console` is a file in memory. Its reader holds a lock on it, and frees what it shows."""
        self.pipe, self.log, self._console = pipe, log, console
        self.has_writers = True
        self.held = bytearray()
        self._lost = 0

    def wait(self, *others: int) -> list[int]:
        """Until there may be something to copy. Returns those descriptors that are readable."""
        is_behind = self._console_is_behind()
        sources = [*others, self.pipe] if self.has_writers and not is_behind else others
        return select.select(sources, [], [], RETRY_S if self.held or is_behind else None)[0]

    def copy(self, read: bool = True) -> None:
        try:
            data = os.read(self.pipe, PIPE_BYTES) if read else b""
            self.has_writers = bool(data) if read else self.has_writers
        except BlockingIOError:
            data = b""
        if self._console is not None:
            try:
                os.write(self._console, data)
            except OSError as error:
                if error.errno != errno.EFBIG:  # its reader sees the limit too, and says so
                    raise
        self._flush()
        if len(self.held) >= MAX_HELD_BYTES:
            self._lost += len(data)
        else:
            self.held += data
            self._flush()

    def _console_is_behind(self) -> bool:
        if self._console is None:
            return False
        try:
            os.lockf(self._console, os.F_TEST, 0)
        except OSError:
            return os.fstat(self._console).st_blocks * 512 > MAX_UNSHOWN_BYTES
        self._console = None  # its reader has gone
        return False

    def _flush(self) -> None:
        try:
            while self.held:
                del self.held[: os.write(self.log, self.held)]
                if self._lost:
                    self.held += b"\nfirstfault: the log's disk refused %d bytes\n" % self._lost
                    self._lost = 0
        except OSError:
            pass


def wait(pid: int, path: str, fenced_whole: bool, has_console: bool) -> None:
    """Writes the status to `path` as one line. It is negative for a signal."""
    os.closerange(3, INHERITED_DESCRIPTORS)
    draft = f"{path}.new"
    _write(draft, b"\n")  # takes the room now, in case there is none later
    output = Copier(0, 1, 2 if has_console else None)
    failed = _copy_until_exit(pid, output)
    try:
        if fenced_whole and failed:
            os.killpg(pid, signal.SIGKILL)  # the job goes on, so what the rank began must not
    finally:
        output.copy()
        _write(draft, b"%d\n" % os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), then_at=path)
        # This process's exit tells of the rank's, so another serves the children that it left.
        if (output.has_writers or output.held) and not os.fork():
            _copy_to_the_end(output)


def _copy_until_exit(pid: int, output: Copier) -> bool:
    """Whether it failed. It is not reaped, so no other process can take its group's number."""
    woken, wake = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(wake)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGCHLD])
    while not (ending := os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT | os.WNOHANG)):
        if woken in (ready := output.wait(woken)):
            os.read(woken, PIPE_BYTES)
        output.copy(read=output.pipe in ready)
    return bool(ending.si_status)


def _copy_to_the_end(output: Copier) -> None:
    while output.has_writers:
        output.copy(read=bool(output.wait()))
    deadline_s = time.monotonic() + LAST_RETRY_S
    while output.held and time.monotonic() < deadline_s:
        time.sleep(RETRY_S)
        output.copy()


def _write(path: str, line: bytes, then_at: str = "") -> None:
    folder = os.path.dirname(path)
    try:
        os.makedirs(folder, 0o700, exist_ok=True)  # it may have been removed
        if os.lstat(folder).st_uid == os.geteuid():
            with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(line)
            os.replace(path, then_at or path)
    except OSError:
        pass  # the rank is then judged by its board and its log


if __name__ == "__main__":
    try:
        wait(int(sys.argv[1]), sys.argv[2], sys.argv[3] == "1", sys.argv[4] == "1")
    finally:
        os._exit(0)  # at once, and with no traceback, which would be read as the rank's own
