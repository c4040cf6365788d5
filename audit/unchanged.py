"""A DistributedDataParallel script that knows nothing of firstfault, and resumes by itself.

It is deterministic, so a step's state is the same on every rank, whatever restarts came before.
"""

import datetime
import hashlib
import itertools
import os
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist

TIMEOUT = datetime.timedelta(seconds=600)
CHECKPOINT_STEPS, PAUSE_S = 20, 0.15


def main(checkpoint: Path) -> None:
    dist.init_process_group("gloo", timeout=TIMEOUT)
    torch.manual_seed(0)
    model = torch.nn.Linear(16, 16, bias=False)
    saved = [torch.load(checkpoint) if checkpoint.exists() else (0, model.state_dict())]
    dist.broadcast_object_list(saved)
    print("has communicated", flush=True)
    done, state = saved[0]
    model.load_state_dict(state)
    wrapped = torch.nn.parallel.DistributedDataParallel(model)
    print("has communicated", flush=True)
    for step in itertools.count(done + 1):
        torch.manual_seed(step * dist.get_world_size() + dist.get_rank())
        time.sleep(PAUSE_S)
        (wrapped(torch.randn(8, 16)) - torch.randn(8, 16)).square().mean().backward()
        model.weight.data -= 0.01 * model.weight.grad
        model.zero_grad()
        digest = hashlib.sha256(str(model.weight.tolist()).encode()).hexdigest()[:16]
        print(f"step {step} has state {digest}", flush=True)
        if dist.get_rank() == 0 and step % CHECKPOINT_STEPS == 0:
            draft = checkpoint.with_suffix(f".{os.getpid()}")
            torch.save((step, model.state_dict()), draft)
            draft.replace(checkpoint)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
