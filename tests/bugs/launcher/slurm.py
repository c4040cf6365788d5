"""A real Slurm on loopback (Debian's slurm-wlm, as root), under a site with no job of its own."""

import os
import pwd
import re
import shutil
import signal
import subprocess

from common import PORT, REPO, SetUpFailed, need

NODES = ("h0", "h1", "h2", "h3")


class Slurm:
    def __init__(self, bench, agent="", conf=""):
        if os.geteuid() or not shutil.which("slurmctld"):
            raise SetUpFailed("this needs root and Debian's slurm-wlm")
        self.bench, folder = bench, bench.dir
        folder.chmod(0o755)
        bench.env |= {
            "SLURM_CONF": f"{folder}/slurm.conf",
            "FIRSTFAULT_CONFIG": f"{folder}/firstfault.toml",
        }
        drain = f'[hooks]\ndrain = ["{REPO}/deploy/slurm/drain.sh"]\n'
        bench.site("--add-hosts", ",".join(NODES), agent=agent, extra=drain)
        settings = f"""
            ClusterName=test SlurmctldHost=localhost SlurmctldPort={PORT + 150} SlurmUser=root
            AuthInfo=socket={folder}/munge.socket,cred_expire=5 StateSaveLocation={folder}/slurm-state
            SlurmdSpoolDir={folder}/spool-%n SlurmdPidFile={folder}/slurmd-%n.pid ReturnToService=2
            SlurmctldPidFile={folder}/slurmctld.pid ProctrackType=proctrack/linuxproc MailProg=/bin/true
            SlurmdTimeout=10 KillWait=20 MpiDefault=none SlurmdParameters=config_overrides
            SchedulerParameters=sched_interval=1,requeue_delay=1 SrunPortRange={PORT + 160}-{PORT + 199} {conf}
        """.split()
        nodes = [
            f"NodeName={h} NodeHostname=localhost Port={PORT + 151 + n} CPUs=1"
            for n, h in enumerate(NODES)
        ]
        bench.write(
            "slurm.conf",
            "\n".join([*settings, *nodes, "PartitionName=all Nodes=ALL Default=YES", ""]),
        )
        (folder / "munge.key").write_bytes(os.urandom(128))
        (folder / "munge.key").chmod(0o600)
        files = (f"--{name}-file={folder}/munge.{name}" for name in ("key", "pid", "seed"))
        bench.start(
            "munge.log",
            "munged",
            "--foreground",
            "--force",
            f"--socket={folder}/munge.socket",
            *files,
        )
        need("munge", (folder / "munge.socket").exists)
        bench.start("slurmctld.log", "slurmctld", "-D")
        for node in NODES:
            self.power_on(node)
        need("idle nodes", lambda: set(self.nodes().values()) == {"idle"})

    def power_on(self, node):
        self.bench.start(f"slurmd-{node}.log", "slurmd", "-D", "-N", node, env={"FIND_NODE": node})

    def power_off(self, node):
        """Kills slurmd, the task, the agent and the ranks of a node that does not run the batch script."""
        self.bench.signal(signal.SIGKILL, f"FIND_NODE={node}")
        self.bench.signal(signal.SIGKILL, f"SLURMD_NODENAME={node}")

    def nodes(self):
        return dict(
            line.split() for line in self.bench.call("sinfo", "-hNo", "%N %T").stdout.splitlines()
        )

    def submit(self, script, *flags, user=None, **settings):
        """The shipped train.sbatch, with only its settings edited. Three nodes, one of them a spare."""
        text = (REPO / "deploy/slurm/train.sbatch").read_text()
        text = re.sub(r"#SBATCH --(gpus-per-node|mem)=.*\n", "", text).replace(
            "--nodes=34", "--nodes=3"
        )
        text = text.replace("(python train.py)", f"({script})")
        for key, value in ({"ranks_per_host": 1, "tp": 1, "pp": 1, "spares": 1} | settings).items():
            text = re.sub(rf"\b{key}=\w+", f"{key}={value}", text, count=1)
        self.bench.write("train.sbatch", text)
        options = self._as(user) if user else {"cwd": self.bench.dir, "env": self.bench.env}
        command = ["sbatch", "--parsable", *flags, self.bench.dir / "train.sbatch"]
        return subprocess.check_output(command, text=True, timeout=60, **options).strip()

    def _as(self, name):
        """A home with the credentials that the manual gives a Slurm user, and a Python that all may run."""
        bench, user, home = self.bench, pwd.getpwnam(name), self.bench.dir / name
        code = "import sys; print(sys.version_info.minor, *filter(None, sys.path))"
        minor, *paths = bench.call("python", "-c", code, check=True).stdout.split()
        if not home.exists():
            private = shutil.ignore_patterns(
                "ca.key", "coordinator", "operator.*", "monitor.*", "reader.*"
            )
            shutil.copytree(bench.dir / "credentials", home / "credentials", ignore=private)
            shutil.copy(bench.dir / "firstfault.toml", home)
            (home / "firstfault").write_text(
                f'#!/bin/sh\nexec /usr/bin/python3.{minor} -m firstfault "$@"\n'
            )
            (home / "firstfault").chmod(0o755)
            for path in (home, *home.rglob("*")):
                os.chown(path, user.pw_uid, user.pw_gid)
        env = bench.env | {
            "PATH": f"{home}:{os.defpath}", "HOME": str(home), "FIRSTFAULT_CONFIG": f"{home}/firstfault.toml",
            "PYTHONPATH": ":".join(p for p in paths if p.endswith(("/src", "site-packages"))), "TMPDIR": str(home),
        }  # fmt: skip
        return {"cwd": home, "env": env, "user": user.pw_uid, "group": user.pw_gid}

    def state(self, job):
        return self.bench.call("squeue", "-ht", "all", "-j", job, "-o", "%T").stdout.strip()

    def is_over(self, job):
        return self.state(job) in ("COMPLETED", "FAILED", "CANCELLED", "TIMEOUT", "NODE_FAIL")

    def output(self, job):
        return "".join(path.read_text() for path in self.bench.dir.rglob(f"slurm-{job}.out"))
