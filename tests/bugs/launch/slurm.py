"""A real Slurm on loopback (Debian's slurm-wlm, as root), under a site with no job of its own."""

import contextlib
import os
import re
import shutil
import signal
from pathlib import Path

import psutil
from kit import SetUpFailed, free_ports, need

NODES = ("h0", "h1", "h2", "h3")


class Slurm:
    def __init__(self, bench, agent="", conf="SlurmdTimeout=10"):
        if os.geteuid() or not shutil.which("slurmctld"):
            raise SetUpFailed("this needs root and Debian's slurm-wlm")
        self.bench, folder = bench, bench.dir
        package = bench.call("python", "-c", "import firstfault; print(firstfault.__file__)").stdout
        self.shipped = (
            Path(os.environ.get("REPO") or Path(package.strip()).parents[2]) / "deploy/slurm"
        )
        folder.chmod(0o755)
        bench.env |= {
            "SLURM_CONF": f"{folder}/slurm.conf",
            "FIRSTFAULT_CONFIG": f"{folder}/firstfault.toml",
        }
        self.coordinator = bench.site(NODES, agent)
        port = free_ports(10)
        settings = f"""
            ClusterName=test SlurmctldHost=localhost SlurmctldPort={port} SlurmUser=root
            AuthInfo=socket={folder}/munge.socket,cred_expire=5 StateSaveLocation={folder}/slurm-state
            SlurmdSpoolDir={folder}/spool-%n SlurmdPidFile={folder}/slurmd-%n.pid
            SlurmctldPidFile={folder}/slurmctld.pid ProctrackType=proctrack/linuxproc MailProg=/bin/true
            KillWait=10 MpiDefault=none SlurmdParameters=config_overrides
            SchedulerParameters=sched_interval=1,requeue_delay=1 {conf}
        """.split()
        nodes = [
            f"NodeName={h} NodeHostname=localhost Port={port + n} CPUs=1"
            for n, h in enumerate(NODES, 1)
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
            bench.first.callback(self.power_off, node)
        need("idle nodes", lambda: set(self.nodes().values()) == {"idle"})

    def power_on(self, node, *flags):
        self.bench.start(
            f"slurmd-{node}.log", "slurmd", "-D", "-N", node, *flags, env={"BENCH_NODE": node}
        )

    def power_off(self, node):
        """All of a node's processes stop before any dies, so none acts on another's death."""
        found = set()
        for process in self.bench.processes():
            with contextlib.suppress(psutil.Error):
                env = process.environ()
                if node == env.get("SLURMD_NODENAME", env.get("BENCH_NODE")):
                    steps = [each for each in process.parents() if each.name() == "slurmstepd"]
                    found |= {(len(each.parents()), each.pid, each) for each in (process, *steps)}
        own = sorted(found)
        for number, order in ((signal.SIGSTOP, own), (signal.SIGKILL, reversed(own))):
            for _, _, process in order:
                with contextlib.suppress(psutil.Error):
                    process.send_signal(number)

    def nodes(self):
        return dict(
            line.split() for line in self.bench.call("sinfo", "-hNo", "%N %T").stdout.splitlines()
        )

    def submit(self, script, *flags, **settings):
        """The shipped train.sbatch, with only its settings edited. Three nodes, one of them a spare."""
        text = (self.shipped / "train.sbatch").read_text()
        text = re.sub(r"#SBATCH --(gpus-per-node|mem)=.*\n", "", text).replace(
            "--nodes=34", "--nodes=3"
        )
        text = text.replace("(python train.py)", f"({script})")
        for key, value in ({"ranks_per_host": 1, "tp": 1, "pp": 1, "spares": 1} | settings).items():
            text = re.sub(rf"\b{key}=\w+", f"{key}={value}", text, count=1)
        self.bench.write("train.sbatch", text)
        done = self.bench.call("sbatch", "--parsable", *flags, "train.sbatch")
        if done.returncode:
            raise SetUpFailed(done.stderr)
        return done.stdout.strip()

    def state(self, job):
        return self.bench.call("squeue", "-ht", "all", "-j", job, "-o", "%T").stdout.strip()

    def is_over(self, job):
        return self.state(job) in ("COMPLETED", "FAILED", "CANCELLED", "TIMEOUT", "NODE_FAIL")
