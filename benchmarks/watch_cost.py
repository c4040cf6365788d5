"""What watching adds to the CPU time of one operation. Compare:

    torchrun --standalone --nproc-per-node 1 benchmarks/watch_cost.py
    firstfault run benchmarks/watch_cost.py

One rank and a tiny tensor, so that the operation itself costs as little as it can.
"""

import statistics
import time

import torch
import torch.distributed as dist

CALLS, ROUNDS = 2000, 15

dist.init_process_group("gloo")
tensor = torch.ones(4)
rounds_us = []
for _ in range(ROUNDS):
    start_s = time.process_time()
    for _ in range(CALLS):
        dist.all_reduce(tensor)
    rounds_us.append((time.process_time() - start_s) / CALLS * 1e6)
print(f"all_reduce: median {statistics.median(rounds_us):.0f} us over {ROUNDS} rounds of {CALLS}")
dist.destroy_process_group()
