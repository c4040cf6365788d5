"""What `init` and `run` write is private whatever the umask, and ranks are lent no privilege."""

import os
import re
import shutil
import stat
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
import yaml

from firstfault.config.cluster import RetentionTable
from firstfault.store.segments import HEADROOM
from firstfault.wire.credentials import TOKEN_ROLES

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


def test_kubernetes_mounts_the_configuration_from_a_secret():
    *_, coordinators = yaml.safe_load_all((DEPLOY / "kubernetes/coordinators.yaml").read_text())
    (volume,) = coordinators["spec"]["template"]["spec"]["volumes"]
    (secret,) = [each["secret"] for each in volume["projected"]["sources"] if "secret" in each]
    assert "firstfault.toml" in {item["path"] for item in secret["items"]}


def test_kubernetes_mounts_every_token_and_runs_this_release():
    *_, coordinators = yaml.safe_load_all((DEPLOY / "kubernetes/coordinators.yaml").read_text())
    pod = coordinators["spec"]["template"]["spec"]
    paths = {
        item["path"] for item in pod["volumes"][0]["projected"]["sources"][1]["secret"]["items"]
    }
    assert {f"credentials/tokens/{role}.token" for role in TOKEN_ROLES} <= paths
    project = tomllib.loads((DEPLOY.parent / "pyproject.toml").read_text())["project"]
    assert project["version"].startswith(pod["containers"][0]["image"].rpartition(":")[2])


def test_a_kubernetes_volume_holds_full_lanes_and_a_year_of_the_ledger():
    *_, coordinators = yaml.safe_load_all((DEPLOY / "kubernetes/coordinators.yaml").read_text())
    (claim,), kept = coordinators["spec"]["volumeClaimTemplates"], RetentionTable()
    size_gib = int(claim["spec"]["resources"]["requests"]["storage"].removesuffix("Gi"))
    assert size_gib >= (kept.urgent_gib + kept.bulk_gib) * (1 + HEADROOM) + 5


def test_a_kubernetes_container_outlives_its_agent(tmp_path):
    agents = yaml.safe_load((DEPLOY / "kubernetes/agents.yaml").read_text())
    (container,) = agents["spec"]["template"]["spec"]["containers"]
    crashes_twice = "#!/bin/sh\n[ -e starts ] && again=1\necho >>starts\n[ $again ] && kill $PPID\n"
    (tmp_path / "firstfault").write_text(crashes_twice)
    (tmp_path / "firstfault").chmod(0o755)
    assert container["command"][0] == "sh"
    env = {"PATH": f"{tmp_path}:{os.defpath}"}
    subprocess.run(container["command"], cwd=tmp_path, env=env, timeout=60)
    assert (tmp_path / "starts").read_text() == "\n\n"
