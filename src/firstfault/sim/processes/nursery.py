"""A fork server. Every process of a run is its child, and none outlives the harness.

It is forked before the harness has an event loop or a thread, with all modules loaded and
frozen, so a child starts in milliseconds and shares most of its memory. It has a session of
its own, so Ctrl-C reaches only the harness. However the harness ends, SIGKILL included, the
server's socket closes, and it kills and reaps every descendant. Only the server sends signals:
it knows which process ids are still its children's.
"""

import asyncio
import contextlib
import ctypes
import gc
import os
import select
import shutil
import signal
import socket
import sys
import traceback
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec import Struct

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_MAX_MESSAGE_BYTES = 4096

Main = Callable[[str, socket.socket], None]  # a child's role, and its end of a socket pair


class _Request(Struct, array_like=True):
    number: int
    role: str = ""  # to start a child in
    signal: int = 0  # or to send to it, and to its own children


class _News(Struct, array_like=True):
    number: int
    pid: int
    code: int | None = None  # once it has ended


class Nursery:
    """The harness's end. Make it before any event loop, and `close` it last."""

    def __init__(self, main: Main, log: Path, scratch: Path) -> None:
        """Children print to `log`. The folder `scratch` is removed when they are gone."""
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        sys.stdout.flush()
        self._pid = os.fork()
        if self._pid == 0:
            self._socket.close()
            _exit_after(lambda: _Server(theirs, main, log).run(scratch))
        theirs.close()
        self._socket.setblocking(False)
        self._unsent: deque[tuple[_Request, socket.socket | None]] = deque()
        self._children: dict[int, tuple[str, Callable[[int], None]]] = {}
        self.roles: dict[int, str] = {}  # by process id

    def start(self, number: int, role: str, on_exit: Callable[[int], None]) -> socket.socket:
        """`on_exit` is given the status as `Popen.returncode` would give it."""
        if not self._children:
            asyncio.get_running_loop().add_reader(self._socket, self._read)
        ours, theirs = socket.socketpair()
        self._children[number] = role, on_exit
        self._unsent.append((_Request(number, role), theirs))
        self._write()
        return ours

    def signal(self, number: int, signal_number: int) -> None:
        self._unsent.append((_Request(number, signal=signal_number), None))
        self._write()

    def close(self) -> None:
        """Returns once every process is gone."""
        self._socket.close()
        os.waitpid(self._pid, 0)

    def _write(self) -> None:
        loop = asyncio.get_running_loop()
        while self._unsent:
            request, passed = self._unsent[0]
            data = msgspec.msgpack.encode(request)
            try:
                socket.send_fds(self._socket, [data], [passed.fileno()] if passed else [])
            except BlockingIOError:
                loop.add_writer(self._socket, self._write)
                return
            self._unsent.popleft()
            if passed:
                passed.close()
        loop.remove_writer(self._socket)

    def _read(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while data := self._socket.recv(_MAX_MESSAGE_BYTES):
                news = msgspec.msgpack.decode(data, type=_News)
                if news.code is None:
                    self.roles[news.pid] = self._children[news.number][0]
                else:
                    del self.roles[news.pid]
                    self._children.pop(news.number)[1](news.code)
            asyncio.get_running_loop().remove_reader(self._socket)
            raise ChildProcessError("the fork server has died")


class _Server:
    def __init__(self, harness: socket.socket, main: Main, log: Path) -> None:
        self._harness, self._main = harness, main
        self._pids: dict[int, int] = {}  # by number
        self._numbers: dict[int, int] = {}  # by pid
        os.setsid()
        _prctl(_PR_SET_CHILD_SUBREAPER, 1)  # a killed coordinator's gateways come to us
        with open(os.devnull) as nothing, log.open("a") as output:
            for source, descriptor in ((nothing, 0), (output, 1), (output, 2)):
                os.dup2(source.fileno(), descriptor)
        # A test runner may have replaced the streams with objects of its own.
        sys.stdout = sys.stderr = os.fdopen(2, "w", buffering=1, closefd=False)
        self._woken, self._waker = socket.socketpair()
        self._waker.setblocking(False)
        signal.set_wakeup_fd(self._waker.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        gc.collect()
        gc.freeze()

    def run(self, scratch: Path) -> None:
        try:
            with contextlib.suppress(ConnectionError, KeyboardInterrupt):
                while self._serve():
                    pass
        finally:
            for pid in self._numbers:
                _signal_group(pid, signal.SIGKILL)
            with contextlib.suppress(ChildProcessError):
                while True:
                    os.wait()
            shutil.rmtree(scratch, ignore_errors=True)

    def _serve(self) -> bool:
        ready, _, _ = select.select([self._harness, self._woken], [], [])
        if self._woken in ready:
            self._woken.recv(_MAX_MESSAGE_BYTES)
            self._reap()
        if self._harness in ready:
            data, passed, _, _ = socket.recv_fds(self._harness, _MAX_MESSAGE_BYTES, 1)
            if not data:
                return False
            request = msgspec.msgpack.decode(data, type=_Request)
            if passed:
                self._fork(request, socket.socket(fileno=passed[0]))
            elif request.number in self._pids:
                _signal_group(self._pids[request.number], request.signal)
        return True

    def _fork(self, request: _Request, pipe: socket.socket) -> None:
        pid = os.fork()
        if pid == 0:
            _exit_after(lambda: self._become(request.role, pipe))
        pipe.close()
        with contextlib.suppress(OSError):
            os.setpgid(pid, pid)  # as the child does too, since either may run first
        self._pids[request.number], self._numbers[pid] = pid, request.number
        self._harness.send(msgspec.msgpack.encode(_News(request.number, pid)))

    def _become(self, role: str, pipe: socket.socket) -> None:
        os.setpgid(0, 0)
        _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        signal.set_wakeup_fd(-1)
        for number in (signal.SIGCHLD, signal.SIGTERM):
            signal.signal(number, signal.SIG_DFL)
        for inherited in (self._harness, self._woken, self._waker):
            inherited.close()
        self._main(role, pipe)

    def _reap(self) -> None:
        with contextlib.suppress(ChildProcessError):
            # Look before reaping: until then the id cannot be reused, so its group is safe to kill.
            while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                number = self._numbers.pop(ended.si_pid, None)
                if number is not None:
                    _signal_group(self._pids.pop(number), signal.SIGKILL)
                code = os.waitstatus_to_exitcode(os.waitpid(ended.si_pid, 0)[1])
                if number is not None:
                    self._harness.send(msgspec.msgpack.encode(_News(number, ended.si_pid, code)))


def _exit_after(main: Callable[[], None]) -> NoReturn:
    """A forked child must never return into its parent's code."""
    code = 1
    try:
        main()
        code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(code)


def _signal_group(pid: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(pid, signal_number)


def _prctl(option: int, value: int) -> None:
    ctypes.CDLL(None).prctl(option, ctypes.c_ulong(value), 0, 0, 0)
