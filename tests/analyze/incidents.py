"""Logs of a model job that one or two faults stop, with the misleading noise of real hosts.

Each host has its own clock error. Bystanders get fatal records from before the job, another
program's crash, a port that flapped, and a fatal record after the job had ended.
"""

import json
import random
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from pathlib import Path

from tests.analyze.traces import DESCRIPTIONS, Shape

FAULT_AT_S, STEP_S, TIMEOUT_S = 150, 8, 600
UPTIME_S = 900_000
# fmt: off
ONE_HOST = (
    "xid_crash", "xid_hang", "ecc_in_rank", "nic_fatal", "port_down", "unreachable", "oom_kill",
    "sigkill", "segfault", "exception", "cuda_oom", "silent", "slurm_node_failure", "hang",
)
# fmt: on
KINDS = (*ONE_HOST, "dead_path", "same_exception", "time_limit")
_XID = "NVRM: Xid (PCI:0000:{bus:02x}:00): {text}"
_RETRY = "NET/IB : Got completion from peer {}<50871> with status=12 opcode=0 len=0 vendor err 129"


@dataclass
class Incident:
    seed: int
    kinds: tuple[str, ...]
    shape: Shape | None = None
    per_host: int = 0
    hours_earlier: int = 0
    prefix: str | None = None
    outcome: str = "attributed"
    culprits: set[str] = field(default_factory=set)

    def __post_init__(self) -> None:
        rng = self.rng = random.Random(self.seed)
        order = rng.choice(("tp-pp-dp", "tp-dp-pp"))
        sizes = rng.choice(((2, 2, 3), (2, 3, 2), (2, 4, 3), (4, 3, 2), (1, 1, 12), (2, 1, 6)))
        self.job = self.shape or Shape(*sizes, order)
        self.per_host = self.per_host or max(self.job.tp, 2)
        count = self.job.ranks // self.per_host
        self.hosts = [f"node-{n:04}" for n in rng.sample(range(1, 9999), count)]
        self.skew = {host: rng.uniform(-12, 12) for host in self.hosts}
        self.start = datetime(2025, rng.choice((2, 10, 12)), rng.choice((7, 28)), 23, 55)
        self.start -= timedelta(hours=self.hours_earlier)
        prefix = rng.choice(("", "[default{local}]:", "{place:3}: ", "{iso}Z stderr F "))
        self.prefix = prefix if self.prefix is None else self.prefix
        self.dmesg = rng.choice(("uptime", "kmsg", "ctime", "syslog", "iso"))
        self.modern = "hang" in self.kinds or rng.random() < 0.5  # answers dump signals
        self.text: dict[int, list[str]] = {rank: [] for rank in range(self.job.ranks)}
        self.kernel: dict[str, list[tuple[float, str]]] = {host: [] for host in self.hosts}
        self.slurm: list[str] = []
        self.stopped: set[int] = set()  # ranks that do not live to time out
        self.exited: set[str] = set()
        for rank in self.text:
            self._healthy(rank)
        targets = rng.sample(self.hosts, len(self.kinds))
        self.culprits.update(targets)
        for kind, host in zip(self.kinds, targets, strict=True):
            getattr(self, f"_{kind}")(host, rng.choice(self.ranks_on(host)))
        self._cascade()
        for host in self.hosts:
            self._noise(host)

    def write(self, folder: Path, *, job_file: bool = True) -> Path:
        for host in self.hosts:
            (folder / "logs" / host).mkdir(parents=True)
            (folder / "logs" / host / "kernel.log").write_text(self.kernel_log(host))
        for rank, lines in self.text.items():
            self.path(folder, rank).write_text("\n".join(lines) + "\n")
        if self.slurm:
            (folder / "logs" / self.hosts[0] / "slurm.log").write_text("\n".join(self.slurm))
        if job_file:
            job = {"hosts": self.hosts, "ranks_per_host": self.per_host, **vars(self.job)}
            (folder / "job.json").write_text(json.dumps(job))
        return folder

    def kernel_log(self, host: str, ahead_s: float = 0) -> str:
        records = sorted(self.kernel[host])
        return "".join(f"{self._dmesg(host, at_s + ahead_s, text)}\n" for at_s, text in records)

    def path(self, folder: Path, rank: int) -> Path:
        return folder / "logs" / self.host(rank) / f"rank{rank}.log"

    def host(self, rank: int) -> str:
        return self.hosts[rank // self.per_host]

    def ranks_on(self, host: str) -> range:
        first = self.hosts.index(host) * self.per_host
        return range(first, first + self.per_host)

    # ---- faults

    def _xid_crash(self, host: str, rank: int) -> None:
        self._xid(rank, "79, pid='<unknown>', name=<unknown>, GPU has fallen off the bus.")
        self._raise(rank, "RuntimeError: CUDA error: unspecified launch failure")

    def _xid_hang(self, host: str, rank: int) -> None:
        self._xid(rank, f"119, pid={1000 + rank}, name=python, Timeout after 6s of waiting for RPC")
        self.stopped.add(rank)

    def _ecc_in_rank(self, host: str, rank: int) -> None:
        self._raise(rank, "RuntimeError: CUDA error: uncorrectable ECC error encountered")

    def _nic_fatal(self, host: str, rank: int) -> None:
        line = "mlx5_core 0000:40:00.0: poll_health:839:(pid 0): Fatal error 1 detected"
        self.kernel[host].append((FAULT_AT_S, line))
        self._retry(rank, self._partners(rank)[0])

    def _port_down(self, host: str, rank: int) -> None:
        self.kernel[host].append((FAULT_AT_S, "mlx5_core 0000:3c:00.0 mlx5_1: Port: 1 Link DOWN"))
        partner = self._partners(rank)[0]
        self._retry(rank, partner)
        self._retry(partner, rank)

    def _unreachable(self, host: str, rank: int) -> None:
        partners = self._partners(rank)
        self._retry(rank, partners[0])
        for partner in partners[:2]:
            self._retry(partner, rank)

    def _dead_path(self, host: str, rank: int) -> None:
        partner = self._partners(rank)[0]
        self._retry(rank, partner)
        if self.rng.random() < 0.5:
            self._retry(partner, rank)
        self.culprits.add(self.host(partner))
        self.outcome = "ambiguous"

    def _oom_kill(self, host: str, rank: int) -> None:
        line = f"Out of memory: Killed process {1000 + rank} (python) total-vm:301226480kB"
        self.kernel[host].append((FAULT_AT_S, line))
        self._sigkill(host, rank)

    def _sigkill(self, host: str, rank: int) -> None:
        self._exit(rank, FAULT_AT_S + 1, -9)
        partner = self._partners(rank)[0]
        closed = f"socketProgress: Connection closed by remote peer {host}-ib0<40376>"
        self._nccl_error(partner, closed)

    def _segfault(self, host: str, rank: int) -> None:
        line = f"python[{1000 + rank}]: segfault at 0 ip 00007f20b3e71a52 sp 00007f1f error 4"
        self.kernel[host].append((FAULT_AT_S, line))
        self._exit(rank, FAULT_AT_S + 1, -11)

    def _exception(self, host: str, rank: int) -> None:
        self._raise(rank, "FileNotFoundError: [Errno 2] No such file: '/data/shard-00412.idx'")

    def _cuda_oom(self, host: str, rank: int) -> None:
        self._raise(rank, "torch.OutOfMemoryError: CUDA out of memory. Tried to allocate 4 GiB.")

    def _silent(self, host: str, rank: int) -> None:
        self.stopped.update(self.ranks_on(host))
        self.exited.add(host)

    def _slurm_node_failure(self, host: str, rank: int) -> None:
        self._silent(host, rank)
        self.slurm += [
            f"srun: error: Node failure on {host}",
            f"slurmstepd: error: *** JOB 7 ON {self.hosts[0]} CANCELLED AT 1 DUE TO NODE FAILURE ***",
        ]

    def _hang(self, host: str, rank: int) -> None:
        self.stopped.add(rank)
        self._dump_signal(rank)

    def _same_exception(self, host: str, rank: int) -> None:
        self.outcome, self.culprits = "unattributed", set()
        for each in self.hosts:
            self._raise(self.rng.choice(self.ranks_on(each)), "KeyError: 'eval_batch_size'")

    def _time_limit(self, host: str, rank: int) -> None:
        self.outcome, self.culprits = "unattributed", set()
        self.slurm.append(f"slurmstepd: error: *** STEP 7.0 ON {host} CANCELLED DUE TO TIME LIMIT")
        closed = f"socketProgress: Connection closed by remote peer {host}<40376>"
        self._nccl_error(self._partners(rank)[0], closed)
        self.stopped.update(self.text)
        self.exited.update(self.hosts)

    # ---- what follows from them

    def _cascade(self) -> None:
        job, at_s = self.job, FAULT_AT_S + TIMEOUT_S
        in_tensor = {r for rank in self.stopped for r in job.group(rank, "tp")}
        in_pipeline = {r for rank in in_tensor for r in job.group(rank, "pp")}
        for rank in sorted(set(self.text) - self.stopped):
            axis = "tp" if rank in in_tensor else "pp" if rank in in_pipeline else "dp"
            axis = "world" if axis == "dp" and job.dp == job.ranks else axis
            index = job.group(rank, axis).index(rank)
            op, seq = ("RECV", 5000 - 3 * index) if axis == "pp" else ("ALLREDUCE", 700)
            named = f"({DESCRIPTIONS[axis]})" if self.modern else ""
            group = f"PG ID {list(DESCRIPTIONS).index(axis)} PG GUID {job.name(rank, axis)}{named}"
            work = f"WorkNCCL(SeqNum={seq}, OpType={op}, NumelIn=8, NumelOut=8, Timeout(ms)=600000)"
            caught = "Watchdog caught collective operation timeout"
            self._torch(rank, at_s, f"[Rank {index}] {caught}: {work} ran for 600047 milliseconds")
            self._torch(
                rank,
                at_s,
                f"[{group} Rank {index}] Exception (either an error or timeout) detected by watchdog "
                f"at work: {seq}, last enqueued NCCL work: {seq}, last completed NCCL work: {seq - 1}.",
            )
            if self.modern:
                self._dump_signal(rank)
        for rank in sorted(set(self.text) - self.stopped):
            self._exit(rank, at_s + 60, -6)

    def _noise(self, host: str) -> None:
        boot = "NVRM: loading NVIDIA UNIX x86_64 Kernel Module  550.90.07"
        self.kernel[host] += [(1 - UPTIME_S, boot), (-300, "perf: interrupt took too long")]
        port = "mlx5_core 0000:5e:00.0 mlx5_3: Port: 1 Link"
        bus = self._bus(self.ranks_on(host)[0])
        noises = [
            [(-40_000, _XID.format(bus=bus, text="48, An uncorrectable double bit error (DBE)"))],
            [(-9_000, "Out of memory: Killed process 77 (python) total-vm:3012kB")],
            [(FAULT_AT_S - 1, _XID.format(bus=bus, text="63, Row Remapper: New row marked"))],
            [(FAULT_AT_S - 2, "dcgm-exporter[88]: segfault at 0 ip 00007f20 sp 00007f1f error 4")],
            [(FAULT_AT_S + TIMEOUT_S + 61, _XID.format(bus=bus, text="45, Ch 00000002"))],
            [(-20_000, f"{port} DOWN"), (-19_990, f"{port} ACTIVE")],
        ]
        if self.dmesg not in ("uptime", "kmsg"):
            noises += [
                [(60, f"{port} DOWN"), (62, f"{port} ACTIVE")],
                [(40, f"{port} DOWN")],
                [(-45, _XID.format(bus=bus, text="94, pid=5, Contained: SM (0x1). RST: No"))],
                [(20_000, _XID.format(bus=bus, text="79, GPU has fallen off the bus."))],
            ]
        if host not in self.culprits:
            self.kernel[host] += self.rng.choice(noises)

    # ---- lines

    def _healthy(self, rank: int) -> None:
        nccl = f"{self._nccl(rank)} NCCL INFO"
        self._say(rank, 0, f"{self._time(rank, 0):%F %T},149 INFO trainer: starting")
        self._say(rank, 1, f"{nccl} Bootstrap : Using ib0:{self._address(rank)}<0>")
        self._say(rank, 1, f"{nccl} Using network IB")
        comm = (
            f"comm 0x55 rank {rank} nranks {self.job.ranks} cudaDev 0 busId {self._bus(rank):x}000"
        )
        self._say(rank, 2, f"{nccl} {comm} - Init COMPLETE")
        for step, at_s in enumerate(range(FAULT_AT_S - 12 * STEP_S - 1, FAULT_AT_S, STEP_S), 400):
            self._say(rank, at_s, f"{self._time(rank, at_s):%F %T},312 INFO step {step} done")
            if step == 403 and self.rng.random() < 0.2:
                self._say(rank, at_s, f"[rank{rank}]: OSError: [Errno 5] a read that it retried")

    def _partners(self, rank: int) -> list[int]:
        """Ranks that it talks to, one on each other host."""
        linked = [*self.job.group(rank, "pp"), *self.job.group(rank, "dp")]
        by_host = {self.host(each): each for each in linked if self.host(each) not in self.culprits}
        return sorted(by_host.values(), key=lambda each: (each in self.stopped, abs(each - rank)))

    def _xid(self, rank: int, text: str) -> None:
        line = _XID.format(bus=self._bus(rank), text=text)
        self.kernel[self.host(rank)].append((FAULT_AT_S, line))

    def _raise(self, rank: int, error: str) -> None:
        for line in ("Traceback (most recent call last):", '  File "train.py", line 3', error):
            self._say(rank, FAULT_AT_S, f"[rank{rank}]: {line}")
        self._exit(rank, FAULT_AT_S + 2, 1, quoting=error)

    def _retry(self, rank: int, peer: int) -> None:
        self._nccl_error(rank, _RETRY.format(self._address(peer)))

    def _nccl_error(self, rank: int, error: str) -> None:
        at_s = FAULT_AT_S + 7
        if self.host(rank) in self.exited or rank in self.stopped:
            return
        self._say(rank, at_s, f"{self._nccl(rank)} net_ib.cc:1909 NCCL WARN {error}")
        remote = "NCCL error: remote process exited or there was a network error"
        self._torch(rank, at_s, f"watchdog thread terminated with exception: {remote}")
        self._exit(rank, at_s + 1, -6)

    def _dump_signal(self, rank: int) -> None:
        self._torch(
            rank,
            FAULT_AT_S + TIMEOUT_S + 1,
            f"[PG ID 0 PG GUID 0(default_pg) Rank {rank}] Received a dump signal due to a collective "
            "timeout from  rank 0. Last enqueued NCCL work: 14, last completed NCCL work: 14.",
        )

    def _exit(self, rank: int, at_s: float, code: int, quoting: str = "") -> None:
        host = self.host(rank)
        if host in self.exited:
            return
        self.exited.add(host)
        here = self.ranks_on(host)
        if at_s < FAULT_AT_S + TIMEOUT_S:
            self.stopped.update(here)
        head = f"W{self._time(rank, at_s):%m%d %T}.112000 99 torch/distributed/elastic/api.py:897]"
        local, pid = rank - here.start, 1000 + rank
        lines = [
            f"{head} Sending process {1000 + r} closing signal SIGTERM" for r in here if r != rank
        ]
        lines += [
            f"{head} failed (exitcode: {code}) local_rank: {local} (pid: {pid}) of binary: python",
            "torch.distributed.elastic.multiprocessing.errors.ChildFailedError: ",
            "Root Cause (first observed failure):",
            f"  host      : {host}",
            f"  rank      : {rank} (local_rank: {local})",
            f"  exitcode  : {code} (pid: {pid})",
            *(
                ("  traceback : Traceback (most recent call last):", f"  {quoting}")
                if quoting
                else ()
            ),
        ]
        self.text[here.start] += lines

    def _torch(self, rank: int, at_s: float, text: str) -> None:
        time = self._time(rank, at_s)
        head = f"[rank{rank}]:[E{time.month}{time:%d %T}.731904118 ProcessGroupNCCL.cpp:616]"
        self._say(rank, at_s, f"{head} {text}")

    def _say(self, rank: int, at_s: float, text: str) -> None:
        place, local = divmod(rank, self.per_host)
        iso = self._time(rank, at_s).isoformat()
        self.text[rank].append(self.prefix.format(local=local, place=place, iso=iso) + text)

    def _dmesg(self, host: str, at_s: float, text: str) -> str:
        time = self._time(self.ranks_on(host)[0], at_s)
        return {
            "uptime": f"[{UPTIME_S + at_s:12.6f}] ",
            "kmsg": f"4,20931,{int((UPTIME_S + at_s) * 1e6)},-;",
            "ctime": f"[{time.ctime()}] ",
            "syslog": f"{time:%b %d %T} {host} kernel: ",
            "iso": f"{time.isoformat()}+00:00 {host} kernel: ",
        }[self.dmesg] + text

    def _time(self, rank: int, at_s: float) -> datetime:
        return self.start + timedelta(seconds=at_s + self.skew[self.host(rank)])

    def _nccl(self, rank: int) -> str:
        return f"{self.host(rank)}:{1000 + rank}:{1000 + rank} [{rank % self.per_host}]"

    def _address(self, rank: int) -> str:
        return "10.41.{}.{}".format(*divmod(rank // self.per_host + 2, 256))

    def _bus(self, rank: int) -> int:
        return 0x19 + 0x11 * (rank % self.per_host)
