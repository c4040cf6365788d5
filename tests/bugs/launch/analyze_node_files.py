"""One job, `srun --output=slurm-%j_%n.out torchrun --max-restarts 1 --rdzv-backend c10d`, four nodes. Logs are invented, in real formats.
The first start ends by kiln-4's exception, and the restart numbers the nodes anew. Then kiln-2's GPU fails.
--control: the same bytes, named slurm-%j-%n.out."""

from kit import CONTROL, main


def start(n, r, pid, steps, at, bad, error):
    host = f"kiln-{n + 1}"
    rows = [
        f"{host}:{pid}:{pid} [0] NCCL INFO comm 0x55d0 rank {r} nranks 4 cudaDev 0 nvmlDev 0 busId 3b000 commId 0x10{pid // 100} - Init COMPLETE"
    ]
    rows += [
        f"[rank{r}]: 2025-10-07 {at}:{s % 60 // 10:02}:{s % 10 * 5:02} step {s} | loss 2.{s}"
        for s in steps
    ]
    if n == bad:
        rows += [
            f"[rank{r}]: {x}"
            for x in (
                "Traceback (most recent call last):",
                '  File "train.py", line 9, in <module>',
                error,
            )
        ]
    else:
        rows += [
            f"[rank{r}]:[E1007 {at}:16:00.100000000 ProcessGroupNCCL.cpp:616] [Rank {r}] Watchdog caught collective operation timeout: WorkNCCL(SeqNum=90, OpType=ALLREDUCE, NumelIn=1, NumelOut=1, Timeout(ms)=600000) ran for 600010 milliseconds before timing out."
        ]
    return [
        *rows,
        f"E1007 {at}:{'06' if n == bad else '16'}:05.000000 9{n} torch/distributed/elastic/multiprocessing/api.py:869] failed (exitcode: {1 if n == bad else -6}) local_rank: 0 (pid: {pid}) of binary: /usr/bin/python",
    ]


def show(b):
    (b.dir / "logs").mkdir()
    for n in range(4):
        rows = start(n, n, 100 + n, range(40, 60), 10, 3, "KeyError: 'text'")
        rows += start(
            n,
            (n + 1) % 4,
            200 + n,
            range(100, 120),
            11,
            1,
            "RuntimeError: CUDA error: uncorrectable ECC error encountered",
        )
        b.write(f"logs/slurm-500{'-' if CONTROL else '_'}{n}.out", "\n".join(rows) + "\n")
    print(b.call("firstfault", "analyze", "logs").stdout)
    found = b.ask("analyze", "logs")
    return list(found["hosts"]) != ["kiln-2"], f"{found['outcome']} {found['hosts']}"


main(show)
