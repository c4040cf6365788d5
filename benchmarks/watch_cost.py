"""What watching adds to one operation: python benchmarks/watch_cost.py [RUNS]

It runs itself under torchrun and under `firstfault run` in turn, on NCCL if there is a GPU and
otherwise on Gloo. One rank and a tiny tensor, so that the operation costs as little as it can.
Each figure is in microseconds: the time of the script's thread, and the CPU time of the whole
process, which includes the sweeping thread's.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time

CALLS, ROUNDS = 5000, 5


def measure() -> None:
    import torch
    import torch.distributed as dist

    has_gpu = torch.cuda.is_available()
    dist.init_process_group("nccl" if has_gpu else "gloo")
    x, y = torch.ones(2, 4, device="cuda" if has_gpu else "cpu")
    functional, name = torch.ops._c10d_functional, dist.group.WORLD.group_name
    operations = {
        "all_reduce": lambda: dist.all_reduce(x),
        "all_reduce, asynchronous": lambda: dist.all_reduce(x, async_op=True).wait(),
        "all_gather_into_tensor": lambda: dist.all_gather_into_tensor(y, x),
        "all_reduce from C++": lambda: functional.wait_tensor(
            functional.all_reduce_(x, "sum", name)
        ),
    }
    found = {}
    for label, operation in operations.items():
        rounds = []
        for _ in range(1 + ROUNDS):
            began_s, cpu_s = time.perf_counter(), time.process_time()
            for _ in range(CALLS):
                operation()
            own_s = time.perf_counter() - began_s
            time.sleep(0.16)  # for the watchdog and the sweep to catch up
            rounds.append((own_s, time.process_time() - cpu_s))
        found[label] = [statistics.median(s) / CALLS * 1e6 for s in zip(*rounds[1:], strict=True)]
    print("measured:", json.dumps(found), flush=True)
    dist.destroy_process_group()


def run(*launcher: str) -> dict[str, list[float]]:
    said = subprocess.check_output([sys.executable, "-m", *launcher, __file__], text=True)
    return json.loads(said.partition("measured:")[2].splitlines()[0])


def compare(runs: int) -> None:
    plain, watched = [], []
    with tempfile.TemporaryDirectory() as logs:
        for _ in range(runs):
            plain.append(run("torch.distributed.run", "--standalone"))
            watched.append(run("firstfault", "run", "--log-dir", logs))
    for label in plain[0]:
        for column, clock in enumerate(["thread", "process"]):
            before, after = ([each[label][column] for each in side] for side in (plain, watched))
            added = statistics.median(after) - statistics.median(before)
            shown = (" ".join(f"{us:.1f}" for us in side) for side in (before, after))
            print(
                f"{label}, {clock}: {added:+.1f} (unwatched {next(shown)}; watched {next(shown)})"
            )


if __name__ == "__main__":
    measure() if "RANK" in os.environ else compare(int(sys.argv[1]) if sys.argv[1:] else 3)
