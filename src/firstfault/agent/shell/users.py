"""The user that runs the job's programs, where the agent is root and keeps the host's key from it.

That user can create no name in any folder that the agent reads or writes, so it cannot lead the
agent to another file. It reads the run folder and its logs through its group, and the agent makes
each file that a rank must write.
"""

import ctypes
import errno
import json
import os
import pwd
import subprocess
import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

READS, WRITES = 0o640, 0o660  # modes of the agent's files, for the user's group
LISTS, PASSES = 0o2750, 0o710  # and of its folders. New files in the first get that group
ERRORS = "errors"  # the user's own folder among the logs, for torchrun's error files
_CAP_SYS_PTRACE = 19  # from linux/capability.h
_SETGROUPS = {"x86_64": 116, "aarch64": 159, "riscv64": 159, "ppc64le": 81}  # from asm/unistd.h


class User(NamedTuple):
    name: str
    uid: int
    gid: int
    groups: tuple[int, ...]
    home: str
    umask: int
    variables: tuple[tuple[str, str], ...] = ()  # that its programs get, and the agent does not

    @classmethod
    def named(cls, name: str) -> "User":
        """Raises ValueError."""
        try:
            found = pwd.getpwnam(name)
        except KeyError:
            raise ValueError(f"--user: this machine has no user {name!a}") from None
        groups = tuple(os.getgrouplist(name, found.pw_gid))
        return cls.of(name, found.pw_uid, found.pw_gid, groups, found.pw_dir)

    @classmethod
    def of(cls, name: str, uid: int, gid: int, groups: tuple[int, ...], home: str) -> "User":
        """Raises ValueError. From now on this process hides no new file from that user's group."""
        if os.geteuid() != 0:
            raise ValueError(f"only an agent that runs as root can start ranks as {name}")
        if 0 in (uid, gid):
            raise ValueError(f"--user: {name} is root or in its group, so name another user")
        return cls(name, uid, gid, groups, home, os.umask(0o022))

    def become(self) -> None:
        """Between fork and exec. The process loses every capability with it."""
        os.setgroups(self.groups)
        os.setgid(self.gid)
        os.setuid(self.uid)
        os.umask(self.umask)

    def open_files_as(self) -> None:
        """In the calling thread alone, and for the rest of its life. Raises OSError.

        The C library's `setgroups` changes every thread, and the system call only the caller.
        """
        if (number := _SETGROUPS.get(machine := os.uname().machine)) is None:
            raise OSError(errno.ENOSYS, f"a thread cannot take on a user's groups on {machine}")
        groups = (ctypes.c_uint32 * len(self.groups))(*self.groups)
        call = ctypes.CDLL(None, use_errno=True).syscall
        if call(ctypes.c_long(number), ctypes.c_long(len(groups)), groups):
            raise OSError(ctypes.get_errno(), "setgroups has failed")
        _open_files_as(self.uid, self.gid)

    def environment(self, given: Mapping[str, str]) -> dict[str, str]:
        own = {"HOME": self.home, "USER": self.name, "LOGNAME": self.name}
        return {**given, **own, **dict(self.variables)}

    def share(self, path: Path, mode: int) -> None:
        os.chown(path, -1, self.gid)
        path.chmod(mode)

    def can_read(self, path: Path) -> bool:
        test = ["/bin/sh", "-c", 'test -r "$0"', str(path)]
        return (
            subprocess.run(test, stdin=subprocess.DEVNULL, preexec_fn=self.become).returncode == 0
        )


def run_as(user: User | None) -> list[str]:
    """What goes before a command. uvloop's children cannot change their user before their exec."""
    return [sys.executable, "-I", "-S", __file__, json.dumps(user)] if user else []


@contextmanager
def looking_into(pid: int) -> Iterator[tuple[int, int] | None]:
    """Root without CAP_SYS_PTRACE, as in a container, sees into a process only as its owner.

    Where that is so, the calling thread opens files as that user and group, which are yielded.
    """
    if (owner := _owner_in_the_way(pid)) is None:
        yield None
        return
    before = _open_files_as(*owner)
    try:
        yield owner
    finally:
        _open_files_as(*before)


def _owner_in_the_way(pid: int) -> tuple[int, int] | None:
    if os.geteuid() != 0:
        return None
    with suppress(OSError):
        found = os.stat(f"/proc/{pid}")
        status = Path("/proc/thread-self/status").read_text()
        effective = int(status.partition("\nCapEff:")[2].split()[0], 16)
        if found.st_uid != 0 and not effective >> _CAP_SYS_PTRACE & 1:
            return found.st_uid, found.st_gid
    return None


def _open_files_as(uid: int, gid: int) -> tuple[int, int]:
    """Returns those that the thread had. See setfsuid(2)."""
    libc = ctypes.CDLL(None)
    group = libc.setfsgid(gid)
    return libc.setfsuid(uid), group


if __name__ == "__main__":
    (_user := User(*json.loads(sys.argv[1]))).become()
    os.execvpe(sys.argv[2], sys.argv[2:], _user.environment(os.environ))
