"""The system calls that keep a rehearsed script from changing real files.

It is run as a program, with only the standard library, since a process of several threads cannot
enter a namespace:

    jail.py mount PLAN              builds the namespace, prints its overlays, and waits for EOF
    jail.py enter PLAN COMMAND...   runs the command in it, or under Landlock if there is none

In the namespace every mount is read-only, but for overlays, whose changes go to a scratch folder,
and the folders that are meant to be written. The numbers are from linux/{sched,mount,landlock}.h.
"""

import ctypes
import errno
import json
import os
import re
import signal
import stat
import struct
import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

_NEW_MOUNTS, _NEW_USERS = 0x20000, 0x10000000
_BIND, _RECURSIVE, _PRIVATE = 1 << 12, 1 << 14, 1 << 18
_MOUNT_SETATTR, _AT_CWD, _AT_RECURSIVE = 442, -100, 0x8000
_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF, _NO_NEW_PRIVILEGES = 444, 445, 446, 38
_FIRST_WITH_TRUNCATE = 3  # version of Landlock
_WRITES = struct.pack("Q", 0b111_1111_1111_0010)  # all its rights but to execute and to read

_libc = ctypes.CDLL(None, use_errno=True)


class Plan(NamedTuple):
    overlays: list[str]
    writable: list[str]
    scratch: str
    namespaces: list[str]  # paths that open them, in the order in which to enter


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return result


def _syscall(number: int, *arguments: int | bytes | None) -> int:
    wide = (ctypes.c_long(each) if isinstance(each, int) else each for each in arguments)
    return _checked(_libc.syscall(ctypes.c_long(number), *wide))


def _mount(source: str, target: Path, kind: str, flags: int, options: str = "") -> None:
    words = os.fsencode(source), bytes(target), kind.encode()
    _checked(_libc.mount(*words, ctypes.c_ulong(flags), options.encode()))


def _set_read_only(path: Path, is_so: bool, flags: int = 0) -> None:
    change = struct.pack("4Q", is_so, not is_so, 0, 0)
    _syscall(_MOUNT_SETATTR, _AT_CWD, bytes(path), flags, change, len(change))


def _handle(path: Path) -> str:
    """Names what is there now, whatever is mounted over it, and needs no quoting."""
    return f"/proc/self/fd/{os.open(path, os.O_PATH)}"


def _unshare() -> str:
    """Returns an option for overlays. Only root's can rename a real folder."""
    if _libc.unshare(_NEW_MOUNTS) == 0:
        return "redirect_dir=on"
    user, group = os.geteuid(), os.getegid()
    _checked(_libc.unshare(_NEW_USERS | _NEW_MOUNTS))
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"{user} {user} 1")
    Path("/proc/self/gid_map").write_text(f"{group} {group} 1")
    return "userxattr"


def _mount_points() -> set[Path]:
    lines = Path("/proc/self/mountinfo").read_bytes().splitlines()
    escaped = (line.split(b" ")[4] for line in lines)
    plain = (re.sub(rb"\\(\d{3})", lambda m: bytes([int(m[1], 8)]), each) for each in escaped)
    return {Path(os.fsdecode(each)) for each in plain}


def _overlay(folder: Path, real: str, changes: Path, option: str) -> bool:
    for name in ("upper", "work"):
        (changes / name).mkdir(parents=True)
    (changes / "upper").chmod(stat.S_IMODE(os.stat(real).st_mode) | stat.S_IRWXU)
    layers = f"lowerdir={real},upperdir={changes}/upper,workdir={changes}/work"
    for options in (f"{option},{layers}", f"userxattr,{layers}"):  # root of a container needs that
        with suppress(OSError):  # it then stays read-only
            _mount("overlay", folder, "overlay", 0, options)
            return True
    return False


def mount(plan: Plan) -> list[str]:
    """Returns the folders that have an overlay."""
    option = _unshare()
    _mount("none", Path("/"), "", _RECURSIVE | _PRIVATE)
    overlays, writable = set(map(Path, plan.overlays)), set(map(Path, plan.writable))
    hidden = {each for each in _mount_points() if overlays.intersection(each.parents)}
    real = {}
    for path in overlays | writable | hidden:
        with suppress(OSError):  # another user's mount
            real[path] = _handle(path)
    scratch, kinds = Path(_handle(Path(plan.scratch))), dict[Path, str]()
    for number, path in enumerate(sorted(real)):
        above = next((kinds[each] for each in path.parents if each in kinds), "")
        if path in writable or (path in hidden and above == "overlay"):
            _mount(real[path], path, "", _BIND | _RECURSIVE)
            above = kinds[path] = "writable" if path in writable else "read-only"
        is_wanted = path in overlays - writable and above != "overlay"
        if is_wanted and _overlay(path, real[path], scratch / str(number), option):
            kinds[path] = "overlay"
    _set_read_only(Path("/"), True, _AT_RECURSIVE)
    for path in (Path("/proc"), *(each for each, kind in kinds.items() if kind != "read-only")):
        _set_read_only(path, False)
    return [str(path) for path, kind in kinds.items() if kind == "overlay"]


def check_landlock() -> None:
    if _syscall(_CREATE_RULESET, None, 0, 1) < _FIRST_WITH_TRUNCATE:
        raise OSError(errno.ENOSYS, "this version of it lets a file be truncated")


def enter(plan: Plan) -> None:
    folder = os.getcwd()
    for descriptor in [os.open(path, os.O_RDONLY) for path in plan.namespaces]:
        _checked(_libc.setns(descriptor, 0))
    os.chdir(folder)
    if plan.namespaces:
        return
    check_landlock()
    rules = _syscall(_CREATE_RULESET, _WRITES, len(_WRITES), 0)
    for path in (*plan.writable, "/dev", "/proc"):
        _syscall(_ADD_RULE, rules, 1, _WRITES + struct.pack("i", os.open(path, os.O_PATH)), 0)
    _checked(_libc.prctl(_NO_NEW_PRIVILEGES, *map(ctypes.c_ulong, (1, 0, 0, 0))))
    _syscall(_RESTRICT_SELF, rules, 0)


def main(verb: str, plan: str, *command: str) -> None:
    if verb == "mount":
        os.write(1, json.dumps(mount(Plan(*json.loads(plan)))).encode() + b"\n")
        os.read(0, 1)
        return
    enter(Plan(*json.loads(plan)))
    for number in (signal.SIGPIPE, signal.SIGXFSZ):  # which Python has set to be ignored
        signal.signal(number, signal.SIG_DFL)
    os.execvp(command[0], command)


if __name__ == "__main__":
    main(*sys.argv[1:])
