"""A Slurm array of two one-host tasks (4 GPUs each) side by side. Logs are invented, in real formats.
Task 0 catches a CUDA OOM, trains on, and later has an ECC error on kiln-1. Task 1, the highest, ends on a KeyError on kiln-2.
docs/analyze.md: only the highest task is judged. --control: no caught OOM. --last: the OOM is task 1's. --other: another rank fails in task 1 (wrong at c8066413 too)."""

import sys

from kit import CONTROL, main

ECC = "RuntimeError: CUDA error: uncorrectable ECC error encountered"


def steps(ms):
    return [f"2025-10-07 10:{s:02}:00 step {s} | loss 2.{s}" for s in ms]


def show(b):
    (b.dir / "logs").mkdir()
    for k, e, bad, end in (
        (0, ECC, 1, 8),
        (1, "KeyError: 'text'", 2 if "--other" in sys.argv else 1, 12),
    ):
        h = f"kiln-{k + 1}"
        rows = [
            f"{h}:{100 + r}:{100 + r} [{r}] NCCL INFO comm 0x55d0 rank {r} nranks 4 cudaDev {r} nvmlDev {r} busId {3 + r}b000 commId 0x10{k} - Init COMPLETE"
            for r in range(4)
        ] + steps(range(3))
        if k == ("--last" in sys.argv) and not CONTROL:
            rows += [
                "[rank0]: torch.OutOfMemoryError: CUDA out of memory. Tried to allocate 2.00 GiB."
            ]
        rows += steps(range(3, end))
        if not (k and "--clean" in sys.argv):
            rows += [
                f"[rank{bad}]: {x}"
                for x in (
                    "Traceback (most recent call last):",
                    '  File "train.py", line 9, in <module>',
                    e,
                )
            ]
            rows += [
                f"E1007 10:{end:02}:05.000000 90 torch/distributed/elastic/multiprocessing/api.py:869] failed (exitcode: 1) local_rank: {bad} (pid: {100 + bad}) of binary: /usr/bin/python",
                f"srun: error: {h}: task 0: Exited with exit code 1",
            ]
        b.write(f"logs/slurm-500_{k}.out", "\n".join(rows) + "\n")
    print(b.call("firstfault", "analyze", "logs").stdout)
    f = b.ask("analyze", "logs")
    return list(f["hosts"]) != (
        [] if "--clean" in sys.argv else ["kiln-2"]
    ), f"{f['outcome']} {f['hosts']}"


main(show)
