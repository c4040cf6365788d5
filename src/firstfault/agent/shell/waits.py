"""What a rank that holds still waits on, going by its main thread's system call and Python stack.

Both are read from outside, and need leave to read the rank's memory, which Linux gives its
ancestors and root. Whatever cannot be read, or could mean two things, is `unknown`: a sleep may be
a poll for a file or a hang, and a bare futex may be a lock of the script's or of a GPU's driver.
"""

import glob
import os
import platform
import sys
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from math import inf
from pathlib import Path

import psutil

from firstfault.agent.core.contract import Manner, Wait
from firstfault.agent.shell.stacks import Frame, Stacks, render, stacks
from firstfault.agent.shell.users import looking_into

# Reading a stack takes a process. One lasts the longer time while the system call is the same.
STACK_LASTS_S = (10.0, 60.0)
MAX_NAME_BYTES = 300
SERVED_S = 2.0  # between two wakes of a thread whose reads are answered
IDLE_CPU_SHARE = 0.05  # of one core; the library's own threads take less
# Whether a thread spins or polls goes by how often it is found to be running or ready to run,
# which unlike its CPU time does not fall on a busy host.
MIN_READINGS, MAX_READINGS = 3, 64

# System calls, by what they are given. They are read, write and their kin, ioctl, fcntl, flock, the
# syncs, fstat, ftruncate, fallocate and getdents64; and open, stat, access, mkdir, unlink, rename,
# readlink and statfs, each with the argument that holds its path.
_ON_A_DESCRIPTOR = {
    "x86_64": {0, 1, 17, 18, 19, 20, 295, 296, 16, 72, 73, 74, 75, 5, 77, 285, 217},
    "aarch64": {63, 64, 67, 68, 65, 66, 69, 70, 29, 25, 32, 82, 83, 80, 46, 47, 61},
}.get(platform.machine(), set())
_ON_A_PATH = {
    "x86_64": dict.fromkeys((2, 4, 6, 21, 83, 87, 82, 89, 137), 0)
    | dict.fromkeys((257, 262, 332, 269, 439, 258, 263, 264, 316, 267), 1),
    "aarch64": {43: 0} | dict.fromkeys((56, 79, 291, 48, 439, 34, 35, 38, 276, 78), 1),
}.get(platform.machine(), {})
# They are connect, sendto, recvfrom, sendmsg and recvmsg; and poll and ppoll.
_ON_A_SOCKET = {"x86_64": {42, 44, 45, 46, 47}, "aarch64": {203, 206, 207, 211, 212}}.get(
    platform.machine(), set()
)
_POLLS = {"x86_64": {7, 271}, "aarch64": {73}}.get(platform.machine(), set())
_FOR_A_CHILD = {"x86_64": {61, 247}, "aarch64": {260, 95}}.get(platform.machine(), set())
_AT_FDCWD = -100 & 0xFFFFFFFF
_DEVICES = ("/dev/nvidia", "/dev/kfd", "/dev/dri/", "/dev/infiniband/")
# Where the kernel sleeps for a page, a pipe, a lock, NFS or FUSE.
_OF_FILES = (
    "folio_wait", "wait_on_page", "filemap_fault", "pipe_read", "pipe_write", "wait_for_partner",
    "lock_inode_wait", "rpc_wait_bit", "request_wait_answer",
)  # fmt: skip
_OF_THREADS = ("threading.py", "queue.py")
_FOR_OTHERS = (
    "firstfault/torch/",
    "firstfault/rank/",
    "subprocess.py",
    "selectors.py",
    "multiprocessing/",
)
_LOADER, _OF_CUDA = "torch/utils/data/dataloader.py", "torch/cuda/"
_OF_LOOPS, _OF_CHILDREN = "asyncio/", "multiprocessing/"
_JOINS = ("join", "_wait_for_tstate_lock")
_OF_GROUPS, _OF_POOLS = "torch/distributed/", "concurrent/futures/"


class WaitReader:
    """For one stillness of one rank. It may block."""

    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._stack: tuple[float, Stacks] = (-inf, {})  # and when they were read
        self._call: list[int] = []  # the number of the one that it was in then
        self._woke = (
            -1,
            0.0,
            0.0,
        )  # how often its main thread had, when, and its family's CPU time
        self._readings: deque[tuple[bool, int]] = deque(maxlen=MAX_READINGS)  # runs, and its wakes

    def read(self) -> Wait:
        with looking_into(self._pid) as owner:
            return self._read(owner)

    def _read(self, owner: tuple[int, int] | None) -> Wait:
        pid = _behind_wrappers(self._pid)
        call = _call(pid)[:1]
        with suppress(psutil.Error):
            process = psutil.Process(pid)
            runs = process.status() == psutil.STATUS_RUNNING
            self._readings.append((runs, process.num_ctx_switches().voluntary))
        if time.monotonic() - self._stack[0] >= STACK_LASTS_S[call == self._call]:
            self._stack, self._call = (time.monotonic(), stacks(pid, owner)), call
        frames = self._stack[1].get(pid, ())
        found = _in_python(pid, frames) or _for_a_server(pid, frames) or _in_the_kernel(pid)
        if found.on == "thread" and _is_in_a_pool(frames):
            found = _of_a_pool(pid, self._stack[1]) or found
        if found.name.startswith("pipe:") and _is_its_alone(pid, found.name):
            found = Wait("thread")
        unwoken_s, manner = self._unwoken_s(pid), self._manner(pid, found, frames)
        is_its_own = found.on == "unknown" and _is_in_the_script(frames)
        on = "thread" if found.on == "unknown" and frames and not is_its_own else found.on
        is_served = bool(found.name) and unwoken_s < SERVED_S
        return Wait(on, found.name, render(frames), unwoken_s * is_its_own, manner, is_served)

    def _manner(self, pid: int, found: Wait, frames: Sequence[Frame]) -> Manner:
        if found.on == "thread" and _joins(frames):
            innermost = (each[0].filename for each in self._stack[1].values() if each)
            return "" if any(_OF_CUDA in name for name in innermost) else "joins"
        if found.on != "unknown" or len(self._readings) < MIN_READINGS:
            return ""
        running = sum(runs for runs, _ in self._readings) / len(self._readings)
        if running > 1 / 3:
            return "spins" if running > 2 / 3 else ""
        wakes = [each for _, each in self._readings]
        keeps_waking = len(set(wakes)) >= MIN_READINGS and wakes[len(wakes) // 2] != wakes[-1]
        files = [each.filename for each in frames]
        if any(_OF_CHILDREN in name for name in files[:3]) and not _children(pid):
            return ""  # whatever it waited for has ended
        is_a_loop = any(_OF_LOOPS in name for name in files[:2])
        return "polls" if is_a_loop or keeps_waking else ""

    def _unwoken_s(self, pid: int) -> float:
        """Since its main thread last ran, or other threads or children worked for it."""
        now_s, (wakes, since_s, used_s) = time.monotonic(), self._woke
        try:
            process = psutil.Process(pid)
            family = (process, *process.children(recursive=True))
            seen = (
                sum(process.num_ctx_switches()),
                now_s,
                sum(sum(p.cpu_times()[:4]) for p in family),
            )
        except psutil.Error:
            seen = -1, now_s, 0.0
        has_worked = seen[2] - used_s > IDLE_CPU_SHARE * max(now_s - since_s, STACK_LASTS_S[0])
        if seen[0] < 0 or seen[0] != wakes or has_worked:
            self._woke = seen
        return now_s - self._woke[1]


def _joins(frames: Sequence[Frame]) -> bool:
    return any(each.name.rpartition(".")[2] in _JOINS for each in frames[:1])


def _children(pid: int) -> list[psutil.Process]:
    """Those that still run, and their own."""
    with suppress(psutil.Error):
        family = psutil.Process(pid).children(recursive=True)
        return [each for each in family if each.status() != psutil.STATUS_ZOMBIE]
    return []


def _is_its_alone(pid: int, pipe: str) -> bool:
    """Whether it holds both ends of a pipe and no child holds one, as when a child has died."""
    return len(_ends(pid, pipe)) == 2 and not any(_ends(c.pid, pipe) for c in _children(pid))


def _ends(pid: int, pipe: str) -> set[int]:
    """A descriptor's link has the permissions of the end that it stands for."""
    ends = set()
    for link in glob.glob(f"/proc/{pid}/fd/*"):
        with suppress(OSError):
            if os.readlink(link) == pipe:
                ends.add(os.lstat(link).st_mode)
    return ends


def _is_in_the_script(frames: Sequence[Frame]) -> bool:
    """The library waits for other ranks or storage, and these modules for work done elsewhere."""
    innermost = frames[0].filename if frames else ""
    return bool(innermost) and not any(part in innermost for part in _FOR_OTHERS)


def _in_python(pid: int, frames: Sequence[Frame]) -> Wait | None:
    innermost = frames[0].filename if frames else ""
    if _OF_CUDA in innermost:  # it may spin there
        return Wait("device")
    if not _call(pid):
        return None
    if any("_try_get_data" in each.name and each.filename.endswith(_LOADER) for each in frames):
        return Wait("loader", _file_of_a_worker(pid))
    return Wait("thread") if os.path.basename(innermost) in _OF_THREADS else None


def _for_a_server(pid: int, frames: Sequence[Frame]) -> Wait | None:
    """The script's own wait on one TCP connection, as for a download, is like one for a file."""
    if not _is_in_the_script(frames) or _OF_GROUPS in frames[0].filename:
        return None
    with suppress(OSError, OverflowError, psutil.Error):
        number, *arguments = _call(pid) or [-1]
        if number in _POLLS and arguments[1] == 1:  # as Python does for a socket with a time-out
            descriptor = int.from_bytes(_memory(pid, arguments[0], 4), sys.byteorder)
        elif number in _ON_A_SOCKET | _ON_A_DESCRIPTOR:
            descriptor = arguments[0]
        else:
            return None
        is_a_socket = os.readlink(f"/proc/{pid}/fd/{descriptor}").startswith("socket:")
        for each in psutil.Process(pid).net_connections("tcp") if is_a_socket else ():
            if each.fd == descriptor and each.raddr:
                return Wait("file", f"a connection to {each.raddr.ip}, port {each.raddr.port}")
    return None


def _is_in_a_pool(frames: Sequence[Frame]) -> bool:
    return any(_OF_POOLS in each.filename for each in frames)


def _of_a_pool(pid: int, threads: Stacks) -> Wait | None:
    """A wait for a future is its worker's, which may be any that has work."""
    workers = ((tid, frames) for tid, frames in threads.items() if _is_in_a_pool(frames))
    busy = ((tid, frames) for tid, frames in workers if tid != pid and frames[0].name != "_worker")
    waits = [_for_a_server(tid, frames) or _in_the_kernel(tid) for tid, frames in busy]
    return waits[0] if waits and all(each.on == "file" for each in waits) else None


def _memory(pid: int, address: int, size: int) -> bytes:
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        return os.pread(memory.fileno(), size, address)


def _call(pid: int) -> list[int]:
    """Its number and arguments; -1 alone outside any; and none if the thread is running."""
    with suppress(OSError, ValueError):
        return [int(word, 0) for word in Path(f"/proc/{pid}/syscall").read_text().split()[:-2]]
    return []


def _behind_wrappers(pid: int) -> int:
    """A shell that only waits for its one child stands for that child."""
    with suppress(psutil.Error):
        while _FOR_A_CHILD.intersection(_call(pid)[:1]):
            if len(children := psutil.Process(pid).children()) != 1:
                break
            pid = children[0].pid
    return pid


def _in_the_kernel(pid: int) -> Wait:
    with suppress(OSError, OverflowError, ValueError):
        number, *arguments = _call(pid) or [-1]
        if number in _ON_A_DESCRIPTOR:
            return _of_path(os.readlink(f"/proc/{pid}/fd/{arguments[0]}"))
        if number in _ON_A_PATH:
            return _of_path(_path_given(pid, arguments, _ON_A_PATH[number]))
        # This needs less leave, so an agent that has adopted its ranks can read it too.
        sleeps_in = Path(f"/proc/{pid}/wchan").read_text() if number == -1 else ""
        if any(name in sleeps_in for name in _OF_FILES):
            return Wait("file")
    return Wait()


def _path_given(pid: int, arguments: list[int], at: int) -> str:
    """In full, so that it can be tried from another host. A folder's descriptor may come first."""
    path = _memory(pid, arguments[at], MAX_NAME_BYTES).partition(b"\0")[0]
    is_in_folder = at and arguments[0] & 0xFFFFFFFF != _AT_FDCWD
    folder = os.readlink(f"/proc/{pid}/fd/{arguments[0]}" if is_in_folder else f"/proc/{pid}/cwd")
    return os.path.join(folder, os.fsdecode(path))


def _of_path(path: str) -> Wait:
    if path.startswith(("socket:", "anon_inode:")):
        return Wait()
    name = os.fsencode(path)[:MAX_NAME_BYTES].decode(errors="replace")
    return Wait("device" if path.startswith(_DEVICES) else "file", name)


def _file_of_a_worker(pid: int) -> str:
    with suppress(psutil.Error):
        for worker in psutil.Process(pid).children(recursive=True):
            found = _in_the_kernel(worker.pid)
            if found.on == "file" and not found.name.startswith("pipe:"):
                return found.name
    return ""
