"""DeepSpeed's ZeRO, stage 1 or 2, over each pair of replicas. docs/deepspeed.md explains it.

    firstfault run --elastic --local-hosts 4 --spares 1 --shard 2 \\
        examples/with_deepspeed.py "$(mktemp -d)"
"""

import os
import sys
import time

import deepspeed
import torch
from torch import nn

import firstfault.torch

STEPS, ROWS, WIDTH = 60, 16, 32
CONFIG = {
    "train_micro_batch_size_per_gpu": ROWS,
    "gradient_clipping": 0.5,
    "zero_optimization": {"stage": 2, "reduce_bucket_size": 10**5},
}
# On the CPU, DeepSpeed would first compile a sum for ranks that are all on one host.
deepspeed.ops.__compatible_ops__["deepspeed_shm_comm"] = False


def build():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(WIDTH, 63), nn.Tanh(), nn.Linear(63, WIDTH))
    optimizer = torch.optim.AdamW(model.parameters(), 3e-3, eps=1e-4)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, STEPS)
    options = {"optimizer": optimizer, "lr_scheduler": scheduler, "config": CONFIG}
    return deepspeed.initialize(model=model, **options)[0]


def loss_of(engine, batch):
    x = torch.randn(ROWS, WIDTH, generator=torch.Generator().manual_seed(batch))
    x = x.to(next(engine.parameters()))
    return (engine(x) - x.roll(1, 1)).square().mean()


def main(folder):
    job = firstfault.torch.join(folder, checkpoint_steps=10)  # before DeepSpeed makes a world
    engine = build()
    zero = engine.optimizer
    print(f"rank {job.rank} trains as pid {os.getpid()}")
    # The optimizer that ZeRO wraps has this rank's part of the moments and the main weights.
    job.track(engine.module, zero.optimizer, engine.lr_scheduler)
    for step in job.steps(STEPS, manual=True):
        with step:
            # Only engine.step() clears these, and an attempt that is dropped never gets there.
            zero.zero_grad()
            zero.averaged_gradients.clear()
            zero.all_grad_tensors.clear()
            engine.backward(loss := loss_of(engine, step.batch))
            job.share(loss=loss)
            step.reduce([part for group in zero.averaged_gradients.values() for part in group])
            engine.step()
        if step.committed and job.leads and engine.global_rank == 0:
            print(f"step {job.step} on {list(step.batches.values())}: {step.shared['loss']:.4f}")
        time.sleep(0.5)  # which leaves time to kill a rank
    if engine.global_rank == 0:
        job.write(f"{folder}/model.pt", lambda file: torch.save(engine.module.state_dict(), file))


if __name__ == "__main__":
    main(sys.argv[1])
