"""A node is drained in a partition that only the trainers' group may use, under a real Slurm.

follow_drains.py runs beside a simulated job, and its `sinfo` runs as an ordinary user outside that
group, as the coordinators' user is. --control opens the partition to all.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SCRIPT = Path(os.environ.get("REPO", "."), "deploy/slurm/follow_drains.py").resolve()
SCENARIO = 'name = "calm"\nabout = "No fault."\nduration_s = 600\n'
folder, started = Path(tempfile.mkdtemp()), []
folder.chmod(0o755)
env = os.environ | {"SLURM_CONF": f"{folder}/slurm.conf"}
env["FIRSTFAULT_CONFIG"] = f"{folder}/cluster/machine/cluster.toml"


def start(*command):
    with (folder / f"{command[0]}.log").open("w") as log:
        started.append(subprocess.Popen(command, env=env, stdout=log, stderr=log))


def ask(*command, **more):
    return subprocess.run(command, env=env | more, capture_output=True, text=True)


def until(what, find):
    deadline = time.monotonic() + 90
    while not find():
        if time.monotonic() > deadline:
            print(*(log.read_text()[-500:] for log in folder.glob("*.log")), sep="\n")
            print(f"set-up failed: waited in vain until {what}")
            sys.exit(2)
        time.sleep(0.5)


def standing():
    return {
        x["host"]: x["standing"] for x in json.loads(ask("firstfault", "hosts", "--json").stdout)
    }


def is_ready():
    status = json.loads(ask("firstfault", "status", "--json").stdout or "{}")
    return status.get("condition") == "training" and status["ready_spares"]


try:
    (folder / "calm.toml").write_text(SCENARIO)
    start("firstfault", "up", "--dir", f"{folder}/cluster", f"{folder}/calm.toml")
    until("the job trains", is_ready)
    groups = "ALL" if "--control" in sys.argv else "users"
    settings = f"""ClusterName=test SlurmctldHost=localhost SlurmUser=root MailProg=/bin/true
        AuthInfo=socket={folder}/munge.socket StateSaveLocation={folder}/state
        SlurmctldPidFile={folder}/slurmctld.pid ProctrackType=proctrack/linuxproc""".split()
    settings += [f"NodeName={host} NodeHostname=localhost Port={7000 + at}"
                 for at, host in enumerate(standing())]  # fmt: skip
    settings.append(f"PartitionName=train Nodes=ALL Default=YES AllowGroups={groups}\n")
    (folder / "slurm.conf").write_text("\n".join(settings))
    (folder / "munge.key").write_bytes(os.urandom(128))
    (folder / "munge.key").chmod(0o600)
    files = (f"--{name}-file={folder}/munge.{name}" for name in ("key", "pid", "seed"))
    start("munged", "--foreground", "--force", f"--socket={folder}/munge.socket", *files)
    until("munge listens", (folder / "munge.socket").exists)
    start("slurmctld", "-D")
    drain = ("scontrol", "update", "nodename=h1", "state=drain", "reason=firmware")
    until("h1 is drained", lambda: not ask(*drain).returncode)
    (folder / "bin").mkdir()
    as_nobody = "setpriv --reuid=nobody --regid=nogroup --clear-groups"
    (folder / "bin/sinfo").write_text(f'#!/bin/sh\nexec {as_nobody} /usr/bin/sinfo "$@"\n')
    (folder / "bin/sinfo").chmod(0o755)
    path = f"{folder}/bin:{os.environ['PATH']}"
    until("that user can see it", lambda: "h1" in ask("sinfo", "-aNht", "drain", PATH=path).stdout)
    for _ in range(3):
        until("the job trains", lambda: standing()["h1"] == "evicted" or is_ready())
        ran = ask(sys.executable, SCRIPT, PATH=path)
        time.sleep(1)
    said, now = (ran.stdout + ran.stderr).strip(), standing()["h1"]
    print(f"h1 is drained, and is {now}; the script exited with {ran.returncode} and said {said!r}")
    sys.exit(int(now != "evicted" and not ran.returncode))
finally:
    for process in reversed(started):
        process.terminate()
    for process in started:
        process.wait(60)
