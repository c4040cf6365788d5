"""What root does in a training container, where it may not trace another user's processes."""

import os
import pwd
import shutil
import stat
import subprocess
import sys

import pytest

from firstfault.integrations.kubernetes import apart

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

LOOKS = """
import os, subprocess
from firstfault.agent.shell.users import looking_into

pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
with subprocess.Popen(["/bin/cat"], user=4321, group=4322, cwd="/", bufsize=0, **pipes) as rank:
    rank.stdin.write(b".")
    rank.stdout.read(1)
    def sees():
        try:
            return os.readlink(f"/proc/{rank.pid}/cwd") == "/"
        except PermissionError:
            return False
    before = sees()
    with looking_into(rank.pid) as owner:
        during = sees()
    print(before, owner, during, sees())
"""


def test_no_rank_can_put_a_folder_in_place_of_roots(tmp_path):
    folders = [tmp_path / name for name in ("shared", "data", "memory")]
    for folder in folders:
        folder.mkdir()
        folder.chmod(0o777)
    apart.close_volumes(*folders)
    assert [stat.S_IMODE(each.stat().st_mode) for each in folders] == [0o700, 0o755, 0o1777]


@needs_root
def test_ranks_get_the_pods_groups_and_their_own_variables(monkeypatch):
    monkeypatch.setattr(os, "umask", lambda _: 0o022)
    monkeypatch.setattr(os, "getgroups", lambda: [0, 4323])
    monkeypatch.setenv(f"{apart.FOR_RANKS}PYTHONPATH", "/shared")
    unknown = max(each.pw_uid for each in pwd.getpwall()) + 1
    user = apart.ranks_user(unknown, 4322)
    assert (user.uid, user.gid, user.groups) == (unknown, 4322, (4322, 4323))
    given = user.environment({"HOME": "/root"})
    assert (given["HOME"], given["PYTHONPATH"]) == ("/tmp", "/shared")
    monkeypatch.setenv(f"{apart.FOR_RANKS}HOME", "/shared/home")
    assert apart.ranks_user(unknown, 4322).environment({})["HOME"] == "/shared/home"


@needs_root
@pytest.mark.skipif(not shutil.which("setpriv"), reason="needs util-linux")
def test_root_that_may_not_trace_sees_into_a_rank_as_its_owner():
    without = ["setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace"]
    done = subprocess.run([*without, sys.executable, "-c", LOOKS], capture_output=True, text=True)
    assert done.stdout == "False (4321, 4322) True False\n", done.stderr
