"""Keeps a pod's ranks from its host's key. The agent is root, and they are the pod's user."""

import os
import pwd
import stat
from contextlib import suppress
from pathlib import Path

from firstfault.agent.shell.users import User

FOR_RANKS = "FIRSTFAULT_RANKS_"  # the chart puts it before variables that say where code is


def close_volumes(shared: Path, data: Path, memory: Path) -> None:
    """Anyone may write to an emptyDir, so a rank could put its own folder in place of root's."""
    shared.chmod(0o700)
    data.chmod(0o755)
    if not (mode := memory.stat().st_mode) & stat.S_ISVTX:
        memory.chmod(mode | stat.S_ISVTX)


def ranks_user(uid: int, gid: int) -> User:
    """With the groups that a container of that user would have. The image need not know it."""
    name, home, groups = "firstfault", "/tmp", {gid, *os.getgroups()} - {0}
    with suppress(KeyError):
        groups -= set(os.getgrouplist(pwd.getpwuid(0).pw_name, 0))
    with suppress(KeyError):
        name, home = (found := pwd.getpwuid(uid)).pw_name, found.pw_dir
        groups |= set(os.getgrouplist(name, gid))
    given = (each for each in os.environ.items() if each[0].startswith(FOR_RANKS))
    variables = tuple((key.removeprefix(FOR_RANKS), value) for key, value in given)
    return User.of(name, uid, gid, tuple(sorted(groups)), home)._replace(variables=variables)
