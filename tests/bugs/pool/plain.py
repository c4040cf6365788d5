"""An unchanged script. A file `do-HOST` in the site's folder is run once by that host's rank."""

import os
import time
from pathlib import Path

import torch
import torch.distributed as dist

root, host = Path(os.environ["RIG_MARK"]), os.environ["RIG_NAME"]
dist.init_process_group("gloo")
with (root / "starts").open("a") as file:
    print(host, file=file)
for _ in range(10**6):
    if (order := root / f"do-{host}").exists():
        text = order.read_text()
        order.unlink()
        exec(text)
    time.sleep(0.2)
    dist.all_reduce(torch.ones(1))
