"""A real Slurm on loopback, whose nodes are the hosts of a site with no job of its own.

Jobs run as an ordinary user, who has only the credentials that the manual gives a Slurm user.
"""

import os
import pwd
import re
import secrets
import shutil
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

from firstfault.cli.run.local import free_ports
from firstfault.config.writing import dump_toml
from tests.site.cluster import COORDINATORS, EXAMPLES, Site

SLURM = Path(__file__).parents[2] / "deploy/slurm"
USER = pwd.getpwnam("nobody")
SYSTEM_PYTHON = f"/usr/bin/python3.{sys.version_info.minor}"  # ours may be in a private folder


class Partition(Site):
    """Four nodes: two replicas of one rank, a spare, and one that Slurm keeps back."""

    def __init__(self, folder):
        super().__init__(folder, dp=4, pp=1, spares=0)
        self.daemons, self.home = {}, folder / "home"
        self.env = os.environ | {"SLURM_CONF": str(folder / "slurm.conf")}

    def open(self):
        self.configure()
        tables = tomllib.loads((self.folder / "firstfault.toml").read_text())
        tables = {
            key: table for key, table in tables.items() if key not in ("job", "timing", "policy")
        }
        tables["agent"] = {"kernel_log": "/dev/null"}
        tables["hooks"] = {
            "drain": ["env", f"SLURM_CONF={self.env['SLURM_CONF']}", str(SLURM / "drain.sh")]
        }
        (self.folder / "firstfault.toml").write_text(dump_toml(tables))
        self._make_home(tables)
        self._start_slurm()
        for number in range(COORDINATORS):
            self._spawn(f"c{number}", None, "coordinator", "--name", f"c{number}")
        self.until("c0 is in a quorum", self._is_healthy)

    def _make_home(self, tables):
        credentials = self.home / "credentials"
        (credentials / "host").mkdir(parents=True)  # each node mounts its own there
        for host in self.hosts:
            (own := self.home / f"on-{host}").mkdir()
            shutil.copy(self.folder / f"credentials/host/{host}.pem", own)
        (credentials / "tokens").mkdir()
        for name in ("ca.pem", "probe.key", "tokens/job.token"):
            shutil.copy(self.folder / "credentials" / name, credentials / name)
        (self.home / "firstfault.toml").write_text(dump_toml(tables))
        (self.home / "firstfault").write_text(
            f'#!/bin/sh\nexec {SYSTEM_PYTHON} -m firstfault "$@"\n'
        )
        (self.home / "firstfault").chmod(0o755)
        for path in (
            self.home,
            *self.home.rglob("*"),
            self.folder / "steps",
            self.folder / "requests",
        ):
            os.chown(path, USER.pw_uid, USER.pw_gid)

    def _start_slurm(self):
        folder, port = self.folder, free_ports(10)
        nodes = (f"NodeName={host} NodeHostname=localhost Port={port + n} CPUs=1"
                 for n, host in enumerate(self.hosts, 1))  # fmt: skip
        settings = f"""
            ClusterName=test SlurmctldHost=localhost SlurmctldPort={port} SlurmUser=root
            AuthInfo=socket={folder}/munge.socket StateSaveLocation={folder}/slurm-state
            SlurmdSpoolDir={folder}/spool-%n SlurmdPidFile={folder}/slurmd-%n.pid
            SlurmctldPidFile={folder}/slurmctld.pid ProctrackType=proctrack/linuxproc MailProg=/bin/true
            SlurmdTimeout=10 KillWait=20 MpiDefault=none SlurmdParameters=config_overrides
            SchedulerParameters=sched_interval=1,requeue_delay=1
        """.replace("munge.socket", "munge.socket,cred_expire=5")
        partition = "PartitionName=all Nodes=ALL Default=YES"
        (folder / "slurm.conf").write_text("\n".join([*settings.split(), *nodes, partition, ""]))
        (folder / "munge.key").write_bytes(secrets.token_bytes(128))
        (folder / "munge.key").chmod(0o600)
        files = (f"--{name}-file={folder}/munge.{name}" for name in ("key", "pid", "seed"))
        self._daemon(
            "munge", "munged", "--foreground", "--force", f"--socket={folder}/munge.socket", *files
        )
        self.until("munge listens", (folder / "munge.socket").exists)
        self._daemon("slurmctld", "slurmctld", "-D")
        for host in self.hosts:
            local = f"mount --bind {self.home}/on-{host} {self.home}/credentials/host"
            self._daemon(host, "unshare", "-m", "sh", "-c", f"{local} && exec slurmd -D -N {host}")
        self.until("the nodes are idle", lambda: set(self.nodes().values()) == {"idle"})

    def _daemon(self, name, *command):
        marks = {"SITE_FOLDER": str(self.folder), "SITE_HOST": name}
        with (self.folder / f"{name}.log").open("ab") as log:
            self.daemons[name] = subprocess.Popen(
                command, env=self.env | marks, stdout=log, stderr=log
            )
        self._started.append(self.daemons[name])

    def slurm(self, *command):
        return subprocess.run(command, env=self.env, capture_output=True, text=True).stdout

    def nodes(self):
        return dict(line.split() for line in self.slurm("sinfo", "-hNo", "%N %T").splitlines())

    def submit(self, script=None, steps=10**6, **settings):
        """Edits the shipped script's settings, as its user would, and returns the job's id."""
        trainee = Path(__file__).parents[1] / "site/trainee.py"
        script = script or (f"{trainee} {EXAMPLES}/train.py --checkpoints {self.home}/checkpoints"
                            f" --pause 0.25 --steps {steps}")  # fmt: skip
        text = (SLURM / "train.sbatch").read_text()
        text = re.sub(r"#SBATCH --(gpus-per-node|mem)=.*\n", "", text).replace(
            "--nodes=34", "--nodes=3"
        )
        command = (
            f"(sh -c 'SITE_HOST=$SLURMD_NODENAME exec \"$@\"' rank {SYSTEM_PYTHON} -P {script})"
        )
        text = text.replace("(python train.py)", command)
        for key, value in (
            {"ranks_per_host": 1, "tp": 1, "pp": 1, "spares": 1, "elastic": "true"} | settings
        ).items():
            text = re.sub(rf"\b{key}=\w+", f"{key}={value}", text, count=1)
        (self.home / "train.sbatch").write_text(text)
        env = {
            "PATH": f"{self.home}:{os.defpath}", "HOME": str(self.home), "SLURM_CONF": self.env["SLURM_CONF"],
            "PYTHONPATH": os.pathsep.join(p for p in sys.path if p.endswith(("/src", "site-packages"))),
            "FIRSTFAULT_CONFIG": str(self.home / "firstfault.toml"), "GLOO_SOCKET_IFNAME": "lo",
            "SITE_FOLDER": str(self.folder), "SITE_HOST": "job", "OMP_NUM_THREADS": "1",
        }  # fmt: skip
        submitted = subprocess.run(["sbatch", "--parsable", "train.sbatch"], cwd=self.home, env=env, check=True,
                                   user=USER.pw_uid, group=USER.pw_gid, capture_output=True, text=True)  # fmt: skip
        return submitted.stdout.strip()

    def state(self, job):
        return self.slurm("squeue", "-ht", "all", "-j", job, "-o", "%T").strip()

    def output(self):
        return "".join(path.read_text() for path in sorted(self.home.glob("slurm-*.out")))

    def close(self):
        daemons = {
            p for each in self.processes() for p in each.parents() if p.name() == "slurmstepd"
        }
        self._signal(daemons, signal.SIGKILL)
        super().close()

    def cut_power(self, node):
        """None may act on another's death: srun, or its helper, would end the step on every node.

        So all stop first, and children die before their parents, since orphans would be woken.
        """
        own = [
            process
            for process in self.processes()
            if node in (process.info["environ"]["SITE_HOST"], process.info["environ"].get("SLURMD_NODENAME"))
        ]  # fmt: skip
        above = {process: process.parents() for process in own}
        daemons = {p for parents in above.values() for p in parents if p.name() == "slurmstepd"}
        own.sort(key=lambda process: -len(above[process]))
        self._signal([*daemons, *reversed(own)], signal.SIGSTOP)
        self._signal([*own, *daemons], signal.SIGKILL)
