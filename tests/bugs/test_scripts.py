"""Runs the scripts that cases.txt lists. Each once showed a bug on real processes.

A script exits 0 if the product is right, 1 if the bug shows, and otherwise says nothing of the
product. With `--control` it leaves out its trigger. Each gets a network, processes and /dev/shm of
its own, so scripts share no port and leave nothing running.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from functools import cache
from pathlib import Path

import pytest

HERE = Path(__file__).parent
LIMIT_S = 850
RELEASES = ("903aec3", "2e3414c")  # a script that names one runs that release too
ISOLATED = [
    *("env", "--default-signal=INT,QUIT"),
    *("unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"),
    *("sh", "-c"),
    # Slurm resolves its own name only if loopback has a second address.
    "ip link set lo up && ip address add 127.0.0.2/8 dev lo && mount -t tmpfs shm /dev/shm"
    ' || exit 2; "$@"; exit $?',
    "sh",
]


class BugShown(AssertionError):
    pass


# Not strict, since some of these bugs are races.
_FAILS = pytest.mark.xfail(raises=BugShown, reason="a known issue")
MARKS = {
    "open": [pytest.mark.in_ci, _FAILS],
    "known": [_FAILS],
    "only": [pytest.mark.in_ci],
    "fixed": [],
}


def cases():
    for line in (HERE / "cases.txt").read_text().splitlines():
        if not line.startswith("#"):
            state, name, script, *flags = line.split()
            label = "-".join([name, Path(script).stem, *(flag.lstrip("-") for flag in flags)])
            yield pytest.param(HERE / script, flags, id=label, marks=MARKS[state])


@cache
def why_not_isolated():
    result = subprocess.run([*ISOLATED, "true"], capture_output=True, text=True)
    return f"needs root and iproute2: {result.stderr.strip()}" if result.returncode else ""


def has_commit(commit):
    command = ["git", "-C", HERE, "cat-file", "-e", commit]
    return subprocess.run(command, capture_output=True).returncode == 0


def run(script, flags):
    """The folder of a script that does not pass is kept."""
    scratch = tempfile.mkdtemp()  # pytest's own is private, and too long a path for a socket
    os.chmod(scratch, 0o1777)  # Slurm's cases run as ordinary users
    settings = {
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        "REPO": str(HERE.parents[1]),
        "TMPDIR": scratch,
        "OMP_NUM_THREADS": "1",
    }
    command = [*ISOLATED, sys.executable, HERE / "launch.py", script, *flags]
    print(f"the script's folder is {scratch}")
    status = subprocess.run(
        command, env=os.environ | settings, stdin=subprocess.DEVNULL, timeout=LIMIT_S
    ).returncode
    if status == 0:
        shutil.rmtree(scratch, ignore_errors=True)
    if status == 1:
        raise BugShown
    assert status == 0, "the script's set-up failed"


@pytest.fixture(autouse=True)
def isolation():
    if reason := why_not_isolated():
        pytest.skip(reason)


@pytest.mark.script
@pytest.mark.parametrize(("script", "flags"), list(cases()))
def test_script(script, flags):
    for release in RELEASES:
        if release in script.read_text() and not has_commit(release):
            pytest.skip(f"needs commit {release}, which this checkout lacks")
    run(script, flags)


@pytest.mark.parametrize(
    ("text", "shows_a_bug"),
    [("raise SystemExit(1)", True), ("raise SystemExit(2)", False), ("raise KeyError", False)],
)
def test_a_failed_set_up_is_not_the_expected_failure(tmp_path, text, shows_a_bug):
    (script := tmp_path / "script.py").write_text(text)
    with pytest.raises(AssertionError) as failure:
        run(script, [])
    assert (failure.type is BugShown) == shows_a_bug
