"""A small data-parallel job on Gloo, whose rank 3 hangs at step 6.

With RESCUE set, rank 0 meets a failed collective by trying to save, into a folder that is not there.
"""

import datetime
import logging
import os
import sys
import time

import torch
import torch.distributed as dist

RANK = int(os.environ["RANK"])
logging.basicConfig(level=logging.INFO, stream=sys.stdout, format="%(asctime)s %(message)s")
dist.init_process_group("gloo", timeout=datetime.timedelta(seconds=120))
dist.barrier()
group = dist.new_group(timeout=datetime.timedelta(seconds=5))
for step in range(1, 12):
    if step == 6 and RANK == 3:
        time.sleep(40)
    loss = torch.rand(4096)
    try:
        dist.all_reduce(loss, group=group)
    except RuntimeError:
        if RANK == 0 and os.environ.get("RESCUE"):
            with open("emergency/last.pt", "wb") as file:
                torch.save(loss, file)
        raise
    logging.info("step %d loss %.4f", step, loss.mean().item())
    time.sleep(0.1)
