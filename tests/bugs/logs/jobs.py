"""Writes the logs of small invented NCCL jobs, in the programs' own formats, and asks `analyze`."""

import json
import subprocess
import sys
import tempfile
from datetime import datetime, timedelta
from pathlib import Path

BUSES = ("19", "3b", "4c", "5d", "9b", "bb", "cb", "db")


class Job:
    """Lines are kept with their times, so that they can be written by rank, by host or together."""

    def __init__(self, hosts, per_host=2, start="2026-03-10 14:02:11", debug=True, shape=None):
        self.hosts, self.per_host, self.shape = list(hosts), per_host, shape or {}
        self.ranks = range(len(self.hosts) * per_host)
        self.start, self.now, self.step = datetime.fromisoformat(start), 0.0, 0
        self.lines, self.kernel, self.zone_s = [], {}, {}
        for rank in self.ranks if debug else ():
            at = (
                f"{self.host(rank)}:{self.pid(rank)}:{self.pid(rank)} [{rank % per_host}] NCCL INFO"
            )
            self.say(rank, f"{at} Bootstrap: Using ib0:{self.address(self.host(rank))}<0>")
            self.say(rank, f"{at} Using network IB")
            self.say(
                rank,
                f"{at} comm 0x55d0{rank:02x}a3c0 rank {rank} nranks {len(self.ranks)} cudaDev "
                f"{rank % per_host} busId {BUSES[rank % per_host]}000 - Init COMPLETE",
            )

    def host(self, rank):
        return self.hosts[rank // self.per_host]

    def on(self, host):
        return [rank for rank in self.ranks if self.host(rank) == host]

    def pid(self, rank):
        return 48210 + 977 * (rank // self.per_host) + rank % self.per_host

    def address(self, host):
        return f"10.83.3.{21 + 3 * self.hosts.index(host)}"

    def clock(self, host, form):
        return (self.start + timedelta(seconds=self.now + self.zone_s.get(host, 0))).strftime(form)

    def say(self, rank, *texts, launcher=False):
        self.lines += [
            (self.now, self.host(rank), None if launcher else rank, text) for text in texts
        ]

    def train(self, steps=12, every_s=6.0, who=None, first=4100):
        self.step = self.step or first
        for _ in range(steps):
            self.now, self.step = self.now + every_s, self.step + 1
            for rank in self.ranks if who is None else who:
                stamp = self.clock(self.host(rank), "%Y-%m-%d %H:%M:%S,%f")[:-3]
                self.say(
                    rank,
                    f"{stamp} INFO [rank{rank}] step {self.step} loss {3 - self.step / 9000:.4f}",
                )

    def raises(self, rank, *error, prefix=True):
        lines = [
            "Traceback (most recent call last):",
            '  File "/srv/lm/train.py", line 214, in <module>',
            "    main()",
            '  File "/srv/lm/train.py", line 171, in main',
            "    trainer.fit()",
            *error,
        ]
        self.say(rank, *(f"[rank{rank}]: {line}" if prefix else line for line in lines))

    def glog(self, rank, text):
        host = self.host(rank)
        day = self.clock(host, "%m%d").lstrip("0")
        self.say(
            rank,
            f"[rank{rank}]:[E{day} {self.clock(host, '%H:%M:%S')}.{310442871 + rank} ProcessGroupNCCL.cpp:632] {text}",
        )

    def times_out(self, rank, seq=9314, op="ALLREDUCE", ms=600000):
        self.glog(
            rank,
            f"[Rank {rank}] Watchdog caught collective operation timeout: WorkNCCL(SeqNum={seq}, OpType={op}, "
            f"NumelIn=8388608, NumelOut=8388608, Timeout(ms)={ms}) ran for {ms + 41} milliseconds before timing out.",
        )
        self.glog(
            rank,
            f"[PG ID 0 PG GUID 0(default_pg) Rank {rank}]  failure detected by watchdog at work sequence id: {seq} "
            f"PG status: last enqueued work: {seq}, last completed work: {seq - 1}",
        )
        self.glog(
            rank,
            f"[Rank {rank}] To avoid data inconsistency, we are taking the entire process down.",
        )

    def never_entered(self, rank, seq=9314, signalled_by=0):
        self.glog(
            rank,
            f"[PG ID 0 PG GUID 0(default_pg) Rank {rank}] Received a dump signal due to a collective timeout from  "
            f"rank {signalled_by} and we will try our best to dump the debug info. Last enqueued NCCL work: {seq - 1}, "
            f"last completed NCCL work: {seq - 1}.",
        )

    def torchrun_ends(self, rank, code):
        """That rank is the first of its host to exit."""
        host, local = self.host(rank), rank % self.per_host
        at = f"{self.clock(host, '%m%d %H:%M:%S')}.412000 {self.pid(rank) - 60} torch/distributed/elastic/multiprocessing/api.py"
        names = {-6: "SIGABRT", -9: "SIGKILL", -11: "SIGSEGV", -15: "SIGTERM"}
        trace = (
            f"Signal {-code} ({names[code]}) received by PID {self.pid(rank)}"
            if code < 0
            else "To enable traceback see: https://pytorch.org/docs/stable/elastic/errors.html"
        )
        self.say(
            rank,
            *(
                f"W{at}:900] Sending process {self.pid(r)} closing signal SIGTERM"
                for r in self.on(host)
                if r != rank
            ),
            f"E{at}:874] failed (exitcode: {code}) local_rank: {local} (pid: {self.pid(rank)}) of binary: /opt/env/bin/python",
            "torch.distributed.elastic.multiprocessing.errors.ChildFailedError: ",
            "=" * 60,
            "train.py FAILED",
            "-" * 60,
            "Root Cause (first observed failure):",
            "[0]:",
            f"  time      : {self.clock(host, '%Y-%m-%d_%H:%M:%S')}",
            f"  host      : {host}",
            f"  rank      : {rank} (local_rank: {local})",
            f"  exitcode  : {code} (pid: {self.pid(rank)})",
            "  error_file: <N/A>",
            f"  traceback : {trace}",
            "=" * 60,
            launcher=True,
        )

    def rest_time_out(self, but=(), after_s=600):
        """Every rank of the hosts that are not listed gives up."""
        self.now += after_s
        hosts = [host for host in self.hosts if host not in but]
        for host in hosts:
            for rank in self.on(host):
                self.times_out(rank)
        self.now += 2
        for host in hosts:
            self.torchrun_ends(self.on(host)[0], -6)

    def boot(self, host, *more, days_ago=9):
        """The kernel's log from its boot on, as (uptime, text)."""
        self.booted_s = -days_ago * 86400
        self.kernel[host] = sorted(
            [
                (0.0, "Linux version 5.15.0-130-generic"),
                *more,
                (11.204417, "NVRM: loading NVIDIA UNIX x86_64 Kernel Module  570.133.20"),
                (14.870213, "mlx5_core 0000:1a:00.0: Port module event: module 0, Cable plugged"),
                (26.118032, "IPv6: ADDRCONF(NETDEV_CHANGE): ib0: link becomes ready"),
            ]
        )

    def kernel_says(self, host, *texts):
        self.kernel[host] += [
            (self.now - self.booted_s + i / 1e4, text) for i, text in enumerate(texts)
        ]

    def write(self, folder, by="rank", dmesg="-T", job_file=True):
        files = {}
        for _, host, rank, text in sorted(self.lines, key=lambda line: line[0]):
            if by == "rank":
                name = f"logs/{host}/rank{self.on(host)[0] if rank is None else rank}.log"
            elif by == "host":
                name = f"logs/{host}/train.log"
            else:
                name, text = (
                    "logs/slurm-70412.out",
                    f"{self.hosts.index(host)}: {text}" if by == "srun" else text,
                )
            files.setdefault(name, []).append(text)
        for host, records in self.kernel.items():
            for up_s, text in records:
                wall = self.start + timedelta(seconds=self.booted_s + up_s)
                stamp = wall.strftime("%a %b %e %H:%M:%S %Y") if dmesg == "-T" else f"{up_s:12.6f}"
                files.setdefault(f"logs/{host}/kernel.log", []).append(f"[{stamp}] {text}")
        if job_file:
            files["job.json"] = [
                json.dumps(
                    {"hosts": self.hosts, "ranks_per_host": self.per_host} | self.shape, indent=2
                )
            ]
        return write(folder, files)


def write(folder, files):
    for name, lines in files.items():
        path = Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("".join(line + "\n" for line in lines))
    return Path(folder)


def analyze(*paths):
    done = subprocess.run(
        ["firstfault", "analyze", "--json", *map(str, paths)],
        capture_output=True,
        text=True,
        timeout=120,
    )
    if done.returncode:
        print("set-up failed: analyze said", done.stderr.strip()[-400:])
        sys.exit(2)
    return json.loads(done.stdout)


def show(build, innocent):
    """`build(folder, control)` writes the files. Exits 1 if an innocent host is convicted."""
    with tempfile.TemporaryDirectory() as folder:
        build(folder, "--control" in sys.argv)
        verdict = analyze(folder)
    convicted = {h for f in verdict["findings"] if f["outcome"] == "attributed" for h in f["hosts"]}
    wrong = sorted(convicted & set(innocent))
    print(
        f"{'BUG, innocent ' + ', '.join(wrong) if wrong else 'ok'}: {verdict['outcome']} {verdict['hosts']}: {verdict['summary']}"
    )
    sys.exit(1 if wrong else 0)
