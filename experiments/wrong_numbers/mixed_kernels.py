"""A sound job whose replicas round differently, through a kill and a full restart.

    firstfault run --elastic --local-hosts=3 --spares=2 mixed_kernels.py FOLDER MODEL STEPS

Every second step is a patrol. Each new process, and replica 1, uses other kernels than the last.
One NaN and one spike are planted, and the last line gives the largest mean that was applied.
"""

import math
import os
import signal
import sys
import time
from contextlib import nullcontext
from pathlib import Path

import rounding
import torch

import firstfault.torch
from firstfault.rank.numbers import review

folder, name, steps = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
review.PATROL_STEPS = 2
rounding.CHANCE.seed()


def once(what):
    is_first = not (folder / what).exists()
    (folder / what).touch()
    return is_first


job = firstfault.torch.join(folder / "checkpoints", checkpoint_steps=20)
torch.manual_seed(0)
model, shape = rounding.build(name)
optimizer = torch.optim.AdamW(model.to(rounding.DEVICE, torch.bfloat16).parameters())
counts = firstfault.torch.Counts(whole=0, norms=[])
job.track(model, optimizer, counts)
kernels = rounding.other_kernels if (job.replica + job.generation) % 2 else nullcontext
planted = {(0, steps // 8 | 1): math.nan, (1, steps // 6 | 1): 100.0}
for step in job.steps(math.inf, manual=True):
    with step:
        is_killed = counts.whole == steps // 2 or (job.replica, counts.whole) == (2, steps // 4)
        if is_killed and once(f"kill-{job.replica}-{counts.whole}"):
            os.kill(os.getpid(), signal.SIGKILL)
        error = planted.get((job.replica, step.number), 1.0)
        torch.manual_seed(step.batch)
        x = torch.randn(shape).to(rounding.DEVICE, torch.bfloat16)
        with kernels():
            rounding.backward(model, x, error=error if error != 1 and once(str(error)) else 1.0)
        step.reduce()
        counts.norms.append(float(torch.nn.utils.clip_grad_norm_(model.parameters(), math.inf)))
        optimizer.step(), optimizer.zero_grad()
        counts.whole += len(step.members) == job.replicas or counts.whole == steps // 4
        time.sleep(0.2 * (len(step.members) < job.replicas))
        if counts.whole == steps:
            job.stop()
norms = torch.tensor(counts.norms)
print(
    f"{len(norms)} steps; the largest mean was {norms.max() / norms.median():.2g} times the usual"
)
