"""An array whose tasks run side by side (a sweep, the usual use), each a job of 4 hosts in slurm-500_K.out. Logs are invented, in real formats.
Task 0's rank 1 (kiln-2) fails by argv[1], and task 1's rank 2 (kiln-7) by argv[2]: ecc | raise | hang | none.
--control: the tasks ran one after another."""

import sys

from kit import CONTROL, main

HOW = [a for a in sys.argv[1:] if a[0] != "-"] or ["ecc", "hang"]


def task(k, how):
    at = 10 + k * CONTROL
    hosts = [f"kiln-{4 * k + n + 1}" for n in range(4)]
    rows = []
    for r, h in enumerate(hosts):
        rows += [
            f"{h}:{100 + r}:{100 + r} [0] NCCL INFO comm 0x55d0 rank {r} nranks 4 cudaDev 0 nvmlDev 0 busId 3b000 commId 0x10{k} - Init COMPLETE"
        ]
    rows += [
        f"[rank{r}]: 2025-10-07 {at}:{s:02}:{k}0 step {s} | loss 2.{s}"
        for s in range(6 if how != "none" else 30)
        for r in range(4)
    ]
    if how == "none":
        return rows
    bad = k + 1
    if how != "hang":
        rows += [
            f"[rank{bad}]: {x}"
            for x in (
                "Traceback (most recent call last):",
                '  File "train.py", line 9, in <module>',
                "KeyError: 'text'"
                if how == "raise"
                else "RuntimeError: CUDA error: uncorrectable ECC error encountered",
            )
        ]
    for r, h in enumerate(hosts):
        if r != bad:
            rows += [
                f"[rank{r}]:[E1007 {at}:16:00.100000000 ProcessGroupNCCL.cpp:616] [Rank {r}] Watchdog caught collective operation timeout: WorkNCCL(SeqNum=90, OpType=ALLREDUCE, NumelIn=1, NumelOut=1, Timeout(ms)=600000) ran for 600010 milliseconds before timing out.",
                f"srun: error: {h}: task {r}: Aborted",
            ]
    return rows


def show(b):
    (b.dir / "logs").mkdir()
    for k, how in enumerate(HOW):
        b.write(f"logs/slurm-500_{k}.out", "\n".join(task(k, how)) + "\n")
    print(b.call("firstfault", "analyze", "logs").stdout)
    f = b.ask("analyze", "logs")
    return (list(f["hosts"]) != ["kiln-7"] and HOW[1] != "none") or bool(
        set(f["hosts"]) - {"kiln-2", "kiln-7"}
    ), f"{f['outcome']} {f['hosts']}"


main(show)
