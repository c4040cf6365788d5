"""Random incidents in which the host that speaks, or ends first, is seldom the one at fault.

Each kind is written for 3 to 12 hosts of 1 to 4 ranks, in several layouts. All are model-labelled.
"""

import json
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from pathlib import Path

KINDS: dict[str, Callable[["Job"], None]] = {}
LAYOUTS = ("by host", "by rank", "srun -l", "one file", "pods")
LAST_STEP = 505
_MEGATRON = "ERROR:megatron.core.rerun_state_machine:"
_GLOO = "RuntimeError: [gloo/transport/tcp/pair.cc:534] Connection closed by peer [10.200.0.9]:41"


def kind(make):
    KINDS[make.__name__] = make
    return make


@dataclass
class Job:
    seed: int
    culprits: set[str] = field(default_factory=set)
    can_be_told: bool = True  # the files show the culprits, so the answer should hold them
    is_broken: bool = False

    def __post_init__(self):
        rng = self.rng = random.Random(self.seed)
        self.layout, self.gpus = LAYOUTS[self.seed % len(LAYOUTS)], rng.choice((1, 2, 4))
        stem = rng.choice(("gpu-", "cn", "lm-worker-"))
        self.hosts = [f"{stem}{n}" for n in rng.sample(range(10, 99), rng.choice((3, 4, 7, 12)))]
        self.unused = [f"{stem}{n}" for n in range(101, 104)]
        self.addresses = {host: f"10.9.0.{at + 1}" for at, host in enumerate(self.hosts)}
        self.one, self.other = rng.sample(self.hosts, 2)
        self.all_log_steps, self.is_described = rng.random() < 0.5, rng.random() < 0.5
        self.now, self.pids = datetime(2026, 5, 4, 9), 7000
        self.lines: list[tuple[str, int, int, str]] = []  # with the host, its place and the rank
        self.files: dict[str, list[str]] = {}

    def ranks(self, host):
        first = self.hosts.index(host) * self.gpus
        return range(first, first + self.gpus)

    def but(self, *hosts):
        return [host for host in self.hosts if host not in hosts]

    def say(self, host, *lines, rank=None):
        rank = self.ranks(host)[0] if rank is None else rank
        self.lines += [(host, self.hosts.index(host), rank, line) for line in lines]

    def srun(self, *lines):
        self.lines += [("", 0, 0, line) for line in lines]

    def wait(self, seconds):
        self.now += timedelta(seconds=seconds)

    def nccl(self, host, rank, text):
        pid = self.pids + rank
        self.say(host, f"{host}:{pid}:{pid} [{rank % self.gpus}] {text}", rank=rank)

    def start(self, hosts=None):
        for host in self.hosts if hosts is None else hosts:
            for rank in self.ranks(host):
                comm = f"comm 0x5a rank {rank} nranks {len(self.hosts) * self.gpus} cudaDev 0"
                address = self.addresses.get(host, "10.9.1.1")
                self.nccl(host, rank, f"NCCL INFO Bootstrap: Using ib0:{address}<0>")
                self.nccl(host, rank, f"NCCL INFO {comm} - Init COMPLETE")

    def train(self, nccl=True):
        self.start(None if nccl else ())
        for step in range(LAST_STEP - 5, LAST_STEP + 1):
            self.wait(10)
            for host in self.hosts if self.all_log_steps else self.hosts[:1]:
                for rank in self.ranks(host) if self.all_log_steps else [0]:
                    self.say(host, f"{self.now} | step: {step}  loss: 2.1", rank=rank)

    def raises(self, host, rank, error):
        lines = ("Traceback (most recent call last):", '  File "fit.py", line 9, in go', error)
        self.say(host, *(f"[rank{rank}]: {line}" for line in lines), rank=rank)

    def exits(self, host, code):
        first, *others = self.ranks(host)
        head, pid = f"{self.now:%m%d %T}.100000 6 api.py:869]", self.pids + first
        self.say(
            host,
            *(f"W{head} Sending process {self.pids + r} closing signal SIGTERM" for r in others),
            f"E{head} failed (exitcode: {code}) local_rank: 0 (pid: {pid}) of binary: python",
            "torch.distributed.elastic.multiprocessing.errors.ChildFailedError: ",
            "Root Cause (first observed failure):",
            f"  host      : {host}",
            f"  rank      : {first} (local_rank: 0)",
            f"  exitcode  : {code} (pid: {pid})",
        )

    def stopped(self, hosts):
        self.srun("srun: Terminating StepId=61.0")
        for host in hosts:
            said = "Received 15 death signal, shutting down workers"
            self.say(host, f"W{self.now:%m%d %T}.100000 6 api.py:704] {said}")

    def lose_a_peer(self, hosts):
        for host in hosts:
            for rank in self.ranks(host):
                self.raises(host, rank, _GLOO)
            self.exits(host, 1)

    def time_out(self, hosts, after_s=605):
        self.wait(after_s)
        work = (
            "WorkNCCL(SeqNum=912, OpType=ALLREDUCE, NumelIn=4, Timeout(ms)=600000) ran for 600020"
        )
        for host in hosts:
            for rank in self.ranks(host):
                head = f"[rank{rank}]:[E{self.now.month}{self.now:%d %T}.1 ProcessGroupNCCL.cpp:6]"
                self.say(host, f"{head} [Rank {rank}] Watchdog caught timeout: {work}", rank=rank)
            self.exits(host, -6)

    def cancelled(self):
        self.wait(200)
        at = f"ON {self.hosts[0]} CANCELLED AT {self.now:%FT%T}"
        self.srun(f"slurmstepd: error: *** STEP 61.0 {at} ***")

    def kernel(self, host, *lines):
        dated = (f"[{self.now.ctime()}] {line}" for line in lines)
        self.files.setdefault(f"dmesg/{host}.txt", []).extend(dated)

    def megatron(self, host, words):
        rank = self.ranks(host)[-1]
        who = f"Rank {rank}, node {host}, device 0, iteration #{LAST_STEP + 1}"
        self.say(host, f"{_MEGATRON}{who}: {words}!", rank=rank)

    def all_exit(self, code):
        first = self.rng.sample(self.hosts, self.rng.choice((1, len(self.hosts))))
        for host in first:
            self.exits(host, code)
        self.stopped(self.but(*first))

    def write(self, folder: Path) -> Path:
        files = dict(self.files)
        for host, place, rank, line in self.lines:
            name, label = {
                "by host": (f"{host}/train.log", ""),
                "by rank": (f"logs/{host}/rank{rank}.log", ""),
                "srun -l": ("slurm-61.out", f"{place}: "),
                "one file": ("slurm-61.out", ""),
                "pods": ("pods.log", f"[pod/{host}/main] "),
            }[self.layout]
            if not host:
                name, label = name if self.layout in ("srun -l", "one file") else "srun.log", ""
            files.setdefault(name, []).append(label + line)
        if self.is_described:
            files["job.json"] = [json.dumps({"hosts": self.hosts, "ranks_per_host": self.gpus})]
        for name, lines in files.items():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_text("\n".join(lines) + "\n")
        return folder


# ---- launches


def _launch_fails(job, hosts):
    said = job.rng.choice(
        (
            "srun: error: Task launch for StepId=61.0 failed on node {}: Invalid job credential",
            "srun: error: Task launch for 61.0 failed on node {}: Communication connection failure",
            "{0}: ssh: connect to host {0} port 22: Connection refused",
            "2m    Warning   UnexpectedAdmissionError   pod/{}   Allocate failed",
        )
    )
    job.srun(*map(said.format, hosts))


def _container_fails(job, hosts):
    said = job.rng.choice(
        (
            "slurmstepd: error: pyxis: couldn't start container",
            "[2026-05-04T09:00:00.120] error: pyxis: failed to import docker image",
            "slurmstepd: error: execve(): torchrun: No such file or directory",
            "FATAL:   container creation failed: mount hook function failure",
        )
    )
    for host in hosts:
        job.say(host, said)
    for host in hosts:
        job.srun(f"srun: error: {host}: task {job.hosts.index(host)}: Exited with exit code 1")


def _few(job):
    return [job.one, job.other][: 2 if len(job.hosts) > 4 and job.rng.random() < 0.5 else 1]


@kind
def a_launch_fails_on_a_few_hosts(job):
    job.is_described, job.culprits = True, set(_few(job))
    _launch_fails(job, sorted(job.culprits))


@kind
def a_launch_fails_on_every_host(job):
    _launch_fails(job, job.hosts)


@kind
def a_container_fails_on_a_few_hosts(job):
    job.is_described, job.culprits = True, set(_few(job))
    _container_fails(job, sorted(job.culprits))
    waiter = job.but(*job.culprits)[0]
    error = "torch.distributed.DistStoreError: Timed out after 601 seconds waiting for clients."
    job.raises(waiter, job.ranks(waiter)[0], error)


@kind
def a_container_would_fail_on_every_host(job):
    """The scheduler may end the rest before they say so."""
    job.is_described = True
    _container_fails(job, job.rng.choice((job.hosts, job.hosts[1:], [job.one])))
    job.srun("srun: Terminating StepId=61.0")


@kind
def every_host_is_lost_or_logs_one_fault(job):
    job.train()
    job.wait(3)
    said = job.rng.choice(("", "mlx5_core 0000:1a:00.0 mlx5_0: Port: 1 Link DOWN", "NVRM: Xid (PCI:0000:1b:00): 119, Timeout"))  # fmt: skip
    for host in job.hosts:
        job.kernel(host, said) if said else job.srun(f"srun: error: Node failure on {host}")
    if said:
        job.time_out(job.hosts)


@kind
def a_pod_is_evicted(job):
    job.train()
    job.culprits = {job.one}
    job.files["events.txt"] = [f"1m  Warning  Evicted  pod/{job.one}  The node was low on memory."]
    job.stopped([job.one])
    job.lose_a_peer(job.but(job.one))


# ---- NCCL


def _no_fabric(job, hosts):
    job.start()
    said = "Failed to bind NVLink SHARP (NVLS) Multicast memory of size 2097152 : CUDA error 1"
    for host in hosts:
        job.nccl(host, rank := job.ranks(host)[0], f"nvls.cc:254 NCCL WARN {said}")
        job.raises(host, rank, "torch.distributed.DistBackendError: NCCL error in: Utils.cpp:93")
        job.exits(host, 1)
    job.stopped(job.but(*hosts))


@kind
def one_fabric_manager_is_down(job):
    job.culprits = {job.one}
    _no_fabric(job, [job.one])


@kind
def all_fabric_managers_are_down(job):
    _no_fabric(job, job.hosts)


@kind
def one_host_has_another_nccl(job):
    job.start()
    job.culprits, job.can_be_told = {job.one}, job.rng.random() < 0.7
    for host in job.hosts if job.can_be_told else [job.other]:
        own, peers = (22703, 22809) if host == job.one else (22809, 22703)
        said = f"Mismatched NCCL version detected : rank 1 version {peers} rank 0 version {own}"
        job.nccl(host, job.ranks(host)[0], f"init.cc:1331 NCCL WARN {said}")
        job.exits(host, 1)


@kind
def ras_names_a_frozen_process(job):
    job.train()
    job.culprits, address = {job.one}, job.addresses[job.one]
    process = f"  Process 7001 on node {address} managing GPU 0"
    entry = {"rank": 1, "host": address, "pid": 7001, "status": {"unresponsive": True}}
    sound = {"rank": 0, "host": job.addresses[job.other], "pid": 7000}
    as_json = {"communicators": [{"ranks": [sound], "missing_ranks": [entry]}]}
    job.files["ncclras.txt"] = job.rng.choice(
        (
            ["INCOMPLETE", "  Missing communicator data from 1 job process", process],
            ["DEAD", "  1 job process is considered dead (unreachable via RAS)", process],
            [json.dumps(as_json, indent=2)],
        )
    )
    job.cancelled()


@kind
def ras_shows_a_rank_behind(job):
    job.train()
    job.culprits = {job.one}
    on = "GPU 0 managed by process 7001 on node"
    job.files["ncclras.txt"] = [
        "#0-0 (5be1c07a93d24f68) MISMATCH",
        "  Communicator ranks have different AllReduce operation counts",
        "  6 ranks have launched up to operation 912",
        "  2 ranks have launched up to operation 911",
        *(f"  Rank {n} -- {on} {job.addresses[job.one]}" for n in (2, 3)),
        f"  Rank 4 has launched up to operation 913 -- {on} {job.addresses[job.other]}",
    ]
    job.cancelled()


@kind
def ras_lists_a_victim_that_has_exited(job):
    job.train()
    job.time_out([job.other])
    job.files["ras.txt"] = [f"  Process 7001 on node {job.addresses[job.other]} managing GPU 0"]
    job.culprits, job.can_be_told = {job.one}, False


# ---- Megatron's reruns

_REPEATS = (
    "First rerun: unexpected result is reproducible within the tolerance (nan = nan). Need to"
)


@kind
def a_rerun_gives_another_result(job):
    job.train()
    job.culprits = {job.one}
    job.megatron(job.one, "First rerun: unexpected result is not reproducible within the tolerance")
    job.megatron(job.one, "Possible transient error!")
    job.all_exit(17)


@kind
def a_rerun_gives_the_same_result(job):
    """So it may be the data."""
    job.train()
    job.megatron(job.one, _REPEATS)
    job.all_exit(16)


def _checked_elsewhere(job, words):
    job.train()
    job.megatron(job.one, _REPEATS)
    job.all_exit(16)
    job.wait(900)
    job.pids, suspect = 8000, job.one
    job.hosts[job.hosts.index(suspect)] = job.unused[0]
    job.start()
    job.megatron(job.unused[0], words)
    job.all_exit(17)


@kind
def another_gpu_refutes_a_result(job):
    job.culprits = {job.one}
    _checked_elsewhere(job, "Possible persistent error!")


@kind
def another_gpu_confirms_a_result(job):
    _checked_elsewhere(job, "Correct result (but possible Application error) (found NaN)")


# ---- waiters, boots and storage


@kind
def a_monitor_kills_a_waiter(job):
    job.train()
    job.culprits, job.can_be_told = job.rng.choice(({job.one}, set())), False
    job.wait(job.rng.choice((120, 300)))
    said = job.rng.choice(
        (
            "[monitor] rank 0 missed 3 heartbeats, sending SIGKILL",
            "reaper: GPUs idle for 300 s",
            "supervisor: enforcing policy 7",
            "",
        )
    )
    if job.rng.random() < 0.5:
        job.say(job.other, said)
    else:
        job.files[f"{job.other}/monitor.log"] = [said]
    job.exits(job.other, -9)
    waiters = job.but(job.other, *job.culprits)
    job.rng.choice((job.stopped, job.lose_a_peer, lambda x: job.time_out(x, 300)))(waiters)


@kind
def a_rank_is_killed_at_once(job):
    job.train()
    job.culprits = {job.one}
    job.wait(4)
    job.exits(job.one, -9)
    job.rng.choice((job.stopped, job.lose_a_peer, job.time_out))(job.but(job.one))


@kind
def a_fatal_record_is_of_the_boot_before(job):
    rng, fatal = job.rng, "[Hardware Error]: event severity: fatal"
    old = rng.choice((fatal, "NVRM: Xid (PCI:0000:1b:00): 79, pid=7001, name=python, GPU is gone"))
    linux, bert = "Linux version 6.8.0 (b@b)", "BERT: Error records from previous boot:"
    name, lines = rng.choice(
        (
            ("dmesg.txt", [linux, bert, fatal]),
            ("dmesg.txt", [f"[  412.100000] {bert}", f"[  412.100900] {fatal}"]),
            ("dmesg.txt", [f"[90000.100000] {old}", f"[    0.000000] {linux}"]),
            ("dmesg.txt", [f"[90000.100000] {old}", "[ 2000.000000] perf: interrupt took long"]),
            ("kernel.log", [old, "-- Reboot --"]),
            ("dmesg.0", [f"[90000.100000] {old}"]),
            ("kernel-previous-boot.log", [old]),
        )
    )
    job.files[f"{job.other}/{name}"] = lines
    job.train()
    ending = rng.choice(("all wait", "it raises", "another raises"))
    if ending == "all wait":
        job.time_out(job.hosts)
        return
    job.culprits = {host := job.other if ending == "it raises" else job.one}
    job.raises(host, job.ranks(host)[0], "KeyError: 'ids'")
    job.exits(host, 1)
    job.time_out(job.but(host))


@kind
def a_rank_waits_on_a_shared_file_system(job):
    job.train()
    said = job.rng.choice(
        (
            "nfs: server store-1 not responding, still trying",
            "Lustre: fs-OST0002-osc-ff: Connection to fs-OST0002 (at 10.2.0.8@tcp) was lost; in",
        )
    )
    job.wait(60)
    for host in job.hosts:
        job.kernel(host, said if host == job.one or job.rng.random() < 0.3 else "perf: interrupt")
    job.time_out(job.but(job.one), 545)


def _broken(job, record, error):
    job.train()
    job.culprits = {job.one}
    job.wait(3)
    for host in job.hosts:
        job.kernel(host, record if host == job.one else "LustreError: 11-0: fs-MDT0000: rc = -2")
    job.raises(job.one, job.ranks(job.one)[0], error)
    job.exits(job.one, 1)
    job.time_out(job.but(job.one))


@kind
def a_drive_dies_under_a_rank(job):
    job.is_broken = True
    said = "nvme nvme1: Disabling device after reset failure: -19"
    _broken(job, said, "OSError: [Errno 5] Input/output error")


@kind
def an_unknown_xid_comes_with_a_crash(job):
    said = "NVRM: Xid (PCI:0000:1b:00): 201, pid=7001, name=python, something new"
    _broken(job, said, "RuntimeError: CUDA error: unspecified launch failure")


@kind
def a_bystander_logs_what_may_be_harmless(job):
    job.train()
    job.wait(3)
    said = job.rng.choice(
        (
            "NVRM: Xid (PCI:0000:1b:00): 185, sparing event",
            "EXT4-fs (sdb1): Remounting filesystem read-only",
            "nvme nvme7: Disabling device after reset failure: -19",
        )
    )
    for host in job.hosts:
        job.kernel(host, said if host == job.other else "perf: interrupt took too long")
    job.time_out(job.hosts)


# ---- restarts


@kind
def a_restart_moves_ranks_and_appends(job):
    """The first start fails on a host that is then replaced, or not. The last fails on any."""
    rng, nccl = job.rng, job.rng.random() < 0.4

    def fails(host):
        if (how := rng.choice(("raises", "is killed", "vanishes"))) == "raises":
            job.raises(host, job.ranks(host)[0], "KeyError: 'ids'")
        if how != "vanishes":
            job.exits(host, 1 if how == "raises" else -9)
        job.time_out(job.but(host))

    job.train(nccl)
    fails(job.one)
    job.wait(rng.choice((20, 900)))
    job.pids = rng.choice((7000, 8000))
    if rng.random() < 0.7:
        job.hosts[job.hosts.index(job.one)] = job.unused[0]
    if rng.random() < 0.5:
        rng.shuffle(job.hosts)
    job.train(nccl)
    job.culprits, job.can_be_told = {host := rng.choice([*job.hosts, *job.hosts[:1]])}, False
    if job.unused[0] in job.hosts and rng.random() < 0.4:
        job.culprits = {host := job.unused[0]}
    fails(host)


def score(job: Job, verdict) -> str:
    """The first two and "false list" are wrong. "missed" leaves out what the files show."""
    named = set(verdict.hosts)
    if verdict.outcome == "attributed" and named - job.culprits:
        return "innocent"
    if verdict.claim == "fault" and not job.is_broken:
        return "overclaimed"
    is_exact = verdict.outcome == ("attributed" if job.culprits else "unattributed")
    if is_exact and named == job.culprits and (verdict.claim == "fault") == job.is_broken:
        return "right"
    if verdict.outcome == "ambiguous" and job.culprits - named:
        return "false list"
    if named.union(lead.host for lead in verdict.leads) >= job.culprits:
        return "holds the truth"
    return "missed" if job.can_be_told else "leaves it open"
