"""What `init` and `run` write is private whatever the umask, and ranks are lent no privilege."""

import os
import re
import shutil
import stat
import subprocess
import sys
from pathlib import Path

import pytest

FIRSTFAULT = [sys.executable, "-m", "firstfault"]
DEPLOY = Path(__file__).parents[2] / "deploy"
CAP_SYSLOG = 1 << 34


def open_to_others(paths):
    return [path for path in paths if stat.S_IMODE(path.lstat().st_mode) & 0o077]


def run_rank(folder, text, *wrapper):
    (folder / "rank.py").write_text(text)
    command = [*wrapper, *FIRSTFAULT, "run", "--log-dir", folder / "logs", folder / "rank.py"]
    ended = subprocess.run(command, capture_output=True, text=True, umask=0, timeout=120)
    assert ended.returncode == 0, ended.stderr
    return ended.stdout


def test_init_writes_a_private_configuration(tmp_path):
    subprocess.run([*FIRSTFAULT, "init", "-o", tmp_path, "--hosts", "h0"], umask=0, check=True)
    assert not open_to_others([tmp_path / "firstfault.toml"])


@pytest.mark.job
def test_a_runs_logs_and_data_are_private_and_its_ranks_keep_the_umask(tmp_path):
    assert "umask 0\n" in run_rank(tmp_path, "import os; print('umask', os.umask(0))")
    (folder,) = (tmp_path / "logs").iterdir()
    kept = [folder / "firstfault.toml", *folder.rglob("*.log"), *folder.rglob("memory")]
    assert {"rank-0-g0.log", "spool.log", "ledger.log", "memory"} <= {path.name for path in kept}
    assert not open_to_others({folder, *kept, *(path.parent for path in kept)})


@pytest.mark.job
def test_ranks_inherit_no_ambient_capability(tmp_path):
    lend = ["setpriv", "--inh-caps=+syslog", "--ambient-caps=+syslog"]
    if os.geteuid() != 0 or not shutil.which("setpriv"):
        pytest.skip("needs root and setpriv")
    show = "print(open('/proc/self/status').read())"

    def ambient(status):
        return int(re.search(r"CapAmb:\s*(\w+)", status)[1], 16)

    lent = subprocess.run([*lend, sys.executable, "-c", show], capture_output=True, text=True)
    if lent.returncode:
        pytest.skip("this root has no CAP_SYSLOG to lend")
    assert ambient(lent.stdout) == CAP_SYSLOG
    assert ambient(run_rank(tmp_path, show, *lend)) == 0
