"""Two runs of a chain lie in one folder. The first died of a GPU on kiln-2, the second of an exception on kiln-3.
Only the last may be judged. Their files are named as a job array's. --control: as two plain jobs'."""

import sys

from kit import CONTROL, main


def out(steps, bad, error, hour):
    rows = [
        f"{r}: kiln-{r + 1}:{100 + hour + r}:{100 + hour + r} [0] NCCL INFO comm 0x55d0 rank {r} nranks 4 cudaDev 0 nvmlDev 0 busId 3b000 commId 0x{hour}a - Init COMPLETE"
        for r in range(4)
    ]
    rows += [
        f"0: {f'2025-10-07 {hour}:10:{s % 60:02d} ' if 'dated' in sys.argv else ''}step {s} | loss 2.{s}"
        for s in steps
    ]
    rows += [
        f"{bad}: [rank{bad}]: Traceback (most recent call last):",
        f'{bad}: [rank{bad}]:   File "train.py", line 9, in <module>',
        f"{bad}: [rank{bad}]: {error}",
    ]
    rows += [
        f"{r}: [rank{r}]:[E1007 {hour}:21:00.100000000 ProcessGroupNCCL.cpp:616] [Rank {r}] Watchdog caught collective operation timeout: WorkNCCL(SeqNum=90, OpType=ALLREDUCE, NumelIn=1, NumelOut=1, Timeout(ms)=600000) ran for 600010 milliseconds before timing out."
        for r in range(4)
        if r != bad
    ]
    return "\n".join(
        [*rows, f"srun: error: kiln-{bad + 1}: task {bad}: Exited with exit code 1", ""]
    )


def show(b):
    (b.dir / "logs").mkdir()
    one, two = ("500", "501") if CONTROL else ("500_1", "500_2")
    b.write(
        f"logs/slurm-{one}.out",
        out(range(1, 20), 1, "RuntimeError: CUDA error: uncorrectable ECC error encountered", 10),
    )
    b.write(f"logs/slurm-{two}.out", out(range(10, 50), 2, "KeyError: 'labels'", 14))
    print(b.call("firstfault", "analyze", "logs").stdout)
    found = b.ask("analyze", "logs")
    return (found["outcome"], found["hosts"]) != (
        "attributed",
        ["kiln-3"],
    ), f"{found['outcome']} {found['hosts']}"


main(show)
