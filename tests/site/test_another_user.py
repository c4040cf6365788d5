"""An agent that is root runs the job as another user, who cannot read the host's keys."""

import json
import os
import pwd
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest

from firstfault.agent.shell.setup import Paths
from firstfault.config.cluster import load_config
from tests.site import cluster
from tests.site.cluster import Site

pytestmark = pytest.mark.job

USER = "nobody"
LOOK = """
import json
seat, found = json.loads(os.environ["FIRSTFAULT_SEAT"]), {"uid": os.getuid()}
site = os.environ["SITE_FOLDER"]
keys = "credentials/host/h0.pem", "credentials/probe.key"
found["reads"] = [each for each in keys if os.access(f"{site}/{each}", os.R_OK)]
folders = seat["run_dir"], os.path.dirname(seat["log_path"]), seat["run_dir"] + "/credentials"
found["writes"] = [each for each in folders if os.access(each, os.W_OK)]
found["policy"], found["seat"] = os.sched_getscheduler(0), seat
open(os.environ["TORCHELASTIC_ERROR_FILE"], "w").close()
print("SEEN", json.dumps(found), file=open("/dev/stdout", "w"), flush=True)
"""


def python_for_all():
    """This one, or the system's own of the same version, if this one lies in a private folder."""
    check = f"import sys, firstfault, torch; assert sys.version_info[:2] == {sys.version_info[:2]}"
    for python in (sys.executable, "/usr/bin/python3"):
        command = ["sh", "-c", '"$0" -c "$1"', python, check]
        if not subprocess.run(command, user=USER, cwd="/", capture_output=True).returncode:
            return python
    pytest.skip(f"{USER} can run no Python that has this package and PyTorch")


@pytest.fixture
def build(monkeypatch):
    if os.geteuid() != 0:
        pytest.skip("needs root")
    libraries = (each for each in sys.path if each.endswith(("site-packages", "src")))
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join(libraries))
    monkeypatch.setattr(sys, "executable", python_for_all())
    monkeypatch.setattr(cluster, "FIRSTFAULT", [sys.executable, "-m", "firstfault"])
    folder, sites = Path(tempfile.mkdtemp(dir="/tmp")), []  # pytest's own are private
    folder.chmod(0o755)

    def build(health_check=(), **shape):
        sites.append(site := Site(folder, dp=2, pp=1, **shape))
        site.configure(agent={"health_check": list(health_check)})
        site.agent_options = ("--user", USER)
        (folder / "checkpoints").mkdir()
        for name in ("steps", "requests", "checkpoints"):
            shutil.chown(folder / name, USER)
        for config in folder.glob("*.toml"):
            config.chmod(0o644)
        return site

    yield build
    for site in sites:
        site.close()
        print(*((folder / f"{host}.log").read_text() for host in site.agents))
    shutil.rmtree(folder)


def seen_by_a_rank(site):
    site.request("h0", LOOK)
    (log,) = site.folder.rglob("h0/logs/rank-0-g0.log")
    told = site.until("it has looked", lambda: re.search(r"SEEN (.*)\n", log.read_text()))
    return json.loads(told[1])


def test_an_elastic_job_trains_and_swaps_a_host_with_no_key_of_any(build):
    site = build(["sh", "-c", f'test "$(id -un)" = {USER}'], spares=1)
    site.start()
    site.trains()
    found = seen_by_a_rank(site)
    assert (found["uid"], found["reads"], found["writes"]) == (pwd.getpwnam(USER).pw_uid, [], [])
    assert found["policy"] == os.SCHED_OTHER

    site.kill_agent("h0")
    site.start_agent("h0")
    site.kill_rank("h1")
    site.until("its replica restarts", lambda: site.restarted() == [1])
    site.is_well()
    assert site.plans() == [("partial", [1])]
    site.until("h1 is tested", lambda: "h1 passed" in site.command("history"))
    site.command("stop", "--yes")
    last = max(each.step for each in site.begun())
    assert f"checkpoint of step {last + 1}" in site.command("status", statuses=(0, 4))


def test_an_unchanged_script_and_its_store_run_as_that_user(build):
    site = build(spares=0, elastic=False)
    site.start()
    site.trains()
    (store,) = (each for each in site.processes("h0") if "store_server" in " ".join(each.cmdline()))
    assert store.username() == USER
    site.kill_rank("h1")
    site.until("the job restarts", lambda: site.restarted() == [0, 1])
    assert site.named() == [["h1"]]


@pytest.mark.parametrize(
    ("name", "mode", "said"),
    [
        ("credentials/host/h0.pem", 0o644, "nobody can read"),
        ("credentials/probe.key", 0o644, "nobody can read"),
        ("h0.toml", 0o600, "ranks need"),
    ],
)
def test_an_agent_does_not_start_if_the_files_would_defeat_that(build, name, mode, said):
    site = build(spares=0)
    (site.folder / name).chmod(mode)
    site.start_agent("h0")
    assert site.agents["h0"].wait(cluster.PATIENCE_S) != 0
    assert said in (log := (site.folder / "h0.log").read_text()) and name in log


@pytest.mark.parametrize("is_apart", [True, False])
def test_doctor_says_what_the_running_agent_may_do(build, is_apart):
    site = build(spares=0)
    site.agent_options *= is_apart
    (site.folder / "credentials/host/h1.pem").unlink()  # so this machine is known as h0
    config = site.folder / "h0.toml"
    site.start_agent("h0")
    site.until("it starts", lambda: "agent started" in (site.folder / "h0.log").read_text())
    own = config.read_text().replace('host = "127.', 'host = "192.')  # and as no coordinator
    (site.folder / "doctor.toml").write_text(own)

    def said():
        text = site.command("doctor", "--offline", "-c", "doctor.toml", statuses=(0, 1))
        return text if "ranks run as" in text else ""

    text = site.until("doctor sees it", said)
    assert ("a script can read this host's key" in text) != is_apart
    (shell,) = psutil.Process(site.agents["h0"].pid).children()
    is_real_time = os.sched_getscheduler(shell.pid) == os.SCHED_RR
    assert ("has real-time priority" in text) == is_real_time


def test_the_stand_in_of_a_stalled_agent_comes_before_every_ordinary_process(build):
    if subprocess.run(["chrt", "--rr", "1", "true"], capture_output=True).returncode:
        pytest.skip("real-time priority is not allowed here")
    site = build(spares=0)
    site.start_agent("h0")
    site.until("it starts", lambda: "agent started" in (site.folder / "h0.log").read_text())
    agent = psutil.Process(site.agents["h0"].pid)
    site.until("it is posted", lambda: any(each.children() for each in agent.children()))
    agent.suspend()

    def stand_ins():
        sentries = (each for shell in agent.children() for each in shell.children())
        return [each for one in sentries for each in one.children()]

    (stand_in,) = site.until("the stand-in runs", stand_ins)
    assert os.sched_getscheduler(stand_in.pid) == os.SCHED_RR
    assert os.sched_getscheduler(agent.pid) == os.SCHED_OTHER


def test_the_ranks_credentials_follow_a_change_and_outlast_the_run_folder(build):
    site = build(spares=0)
    site.start_agent("h0")
    site.until("it starts", lambda: "agent started" in (site.folder / "h0.log").read_text())
    run = Paths.of(load_config(site.folder / "h0.toml"), "h0").run
    trusted = run / "credentials/ca.pem"
    site.command("init", "--rotate", "trust")
    site.until("both are trusted", lambda: trusted.read_text().count("BEGIN") == 2)
    shutil.rmtree(run, ignore_errors=True)
    may_use = ["sh", "-c", 'test -r "$0/credentials/host/h0.pem" -a -w "$0/bell"', run]
    as_user = {"user": USER, "group": pwd.getpwnam(USER).pw_gid, "extra_groups": []}
    site.until("it is put back", lambda: not subprocess.run(may_use, **as_user).returncode)
    site.agents["h0"].terminate()
    site.agents["h0"].wait()
    site.until("its stand-in has gone", lambda: not site.processes("h0"))
    assert run.stat().st_uid == 0 and not (run / "bell").exists()
