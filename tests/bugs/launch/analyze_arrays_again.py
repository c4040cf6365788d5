"""Files named slurm-500_K.out. Logs are invented, in real formats. Only rank 0 logs steps, as is usual.
nodes (default): ONE job on 2 nodes, a file each (`--output=slurm-%j_%n.out`). A restart numbers them anew, then kiln-1's GPU fails. --control: named slurm-500-K.out.
sweep: three tasks of 4 hosts side by side. In task 0 a rank hangs, in task 1 a rank has an ECC error, and in task 2 one raises, and srun ends the rest. --control: only tasks 1 and 2.
noisy: two tasks of 4 hosts side by side, with no NCCL_DEBUG. Each catches a CUDA OOM and trains on. Later a different rank fails in each. --control: no OOM."""

import sys

from kit import CONTROL, main

M = next((a for a in sys.argv[1:] if a[0] != "-"), "nodes")
ECC = "RuntimeError: CUDA error: uncorrectable ECC error encountered"


def init(h, r, n, pid, c):
    return [
        f"{h}:{pid}:{pid} [0] NCCL INFO comm 0x55d0 rank {r} nranks {n} cudaDev 0 nvmlDev 0 busId 3b000 commId 0x10{c} - Init COMPLETE"
    ]


def steps(at, first, ms=range(6)):
    return [f"2025-10-07 {at}:{s:02}:00 step {first + s} | loss 2.{s}" for s in ms]


def raised(r, e):
    return [
        f"[rank{r}]: {x}"
        for x in ("Traceback (most recent call last):", '  File "train.py", line 9, in <module>', e)
    ]


def late(r, at):
    return [
        f"[rank{r}]:[E1007 {at}:16:00.100000000 ProcessGroupNCCL.cpp:616] [Rank {r}] Watchdog caught collective operation timeout: WorkNCCL(SeqNum=90, OpType=ALLREDUCE, NumelIn=1, NumelOut=1, Timeout(ms)=600000) ran for 600010 milliseconds before timing out."
    ]


def ended(at, bad, pid):
    return [
        f"E1007 {at}:{'06' if bad else '16'}:05.000000 90 torch/distributed/elastic/multiprocessing/api.py:869] failed (exitcode: {1 if bad else -6}) local_rank: 0 (pid: {pid}) of binary: /usr/bin/python"
    ]


def show(b):
    (b.dir / "logs").mkdir()
    files = {}
    if M == "nodes":
        want = ["kiln-1"]
        for n in range(2):
            rows = []
            for i, (r, bad, e) in enumerate(((n, 1, "KeyError: 'text'"), (1 - n, 0, ECC))):
                pid = 100 * (i + 1) + n
                rows += (
                    init(f"kiln-{n + 1}", r, 2, pid, i)
                    + steps(10 + i, 100 * i) * (r == 0)
                    + (raised(r, e) if n == bad else late(r, 10 + i))
                    + ended(10 + i, n == bad, pid)
                )
            files[f"slurm-500{'-' if CONTROL else '_'}{n}.out"] = rows
    else:
        tasks = (
            [(0, "hang", 3), (1, ECC, 1), (2, "KeyError: 'text'", 1)][CONTROL:]
            if M == "sweep"
            else [(1, ECC, 1), (2, "KeyError: 'text'", 2)]
        )
        want = ["kiln-10" if M == "sweep" else "kiln-11"]
        if M == "sweep" and not CONTROL:
            tasks[0] = (0, "hang", 1)
        for k, e, bad in tasks:
            hosts = [f"kiln-{4 * k + r + 1}" for r in range(4)]
            rows = [x for r, h in enumerate(hosts) for x in init(h, r, 4, 100 + r, k)] * (
                M == "sweep"
            ) + steps(10, 0, range(3))
            if M == "noisy" and not CONTROL:
                rows += [
                    "[rank0]: torch.OutOfMemoryError: CUDA out of memory. Tried to allocate 2.00 GiB."
                ]
            rows += steps(10, 0, range(3, 6)) + raised(bad, e) * (e != "hang")
            if e != "hang":
                rows += [f"srun: error: {hosts[bad]}: task {bad}: Exited with exit code 1"]
            for r, h in enumerate(hosts):
                if r != bad:
                    rows += (
                        [*late(r, 10), f"srun: error: {h}: task {r}: Aborted"]
                        if k < 2 or M == "noisy"
                        else [f"srun: error: {h}: task {r}: Terminated"]
                    )
            files[f"slurm-500_{k}.out"] = rows
    for name, rows in files.items():
        b.write(f"logs/{name}", "\n".join(rows) + "\n")
    print(b.call("firstfault", "analyze", "logs").stdout)
    f = b.ask("analyze", "logs")
    return list(f["hosts"]) != want, f"wanted {want}: {f['outcome']} {f['hosts']}"


main(show)
