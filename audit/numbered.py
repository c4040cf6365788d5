"""An elastic script that prints each step's batches, and a weight that they alone determine.

Copies of it are the new code of rollouts. One whose name begins with `other` has other gradients.
"""

import sys
import time
from pathlib import Path

import torch

import firstfault.torch

CODE = Path(__file__).name
WIDTH, RATE, PAUSE_S = 64, 0.01, 0.15


def main(checkpoints: str) -> None:
    job = firstfault.torch.join(checkpoints, checkpoint_steps=25, keep_checkpoints=6)
    model = torch.nn.ParameterList([torch.zeros(WIDTH)])
    job.track(model, torch.optim.SGD(model.parameters(), RATE))
    scale = 1 if CODE.startswith("other") else 0.5
    for step in job.steps(1_000_000):
        with step:
            aim = torch.arange(1, WIDTH + 1, dtype=torch.float64).mul(step.batch + 1).sin().float()
            (scale * (model[0] - aim).square().sum()).backward()
            time.sleep(PAUSE_S)
        if step.committed:
            batches, weight = sorted(step.batches.values()), model[0][0].item()
            verb = "trained" if job.replica in step.members else "followed"
            print(f"{CODE} {verb} step {step.number + 1} on {batches} to {weight}", flush=True)
    print(f"stage 0 slice 0 of replica {job.replica}, step {job.step}: {job.digest()[:16]}")


if __name__ == "__main__":
    main(sys.argv[1])
