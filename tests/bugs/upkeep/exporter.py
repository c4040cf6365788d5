"""trainee.py with a slow save (SAVE seconds) and last lines (EXPORT seconds)."""

import os
import time
from pathlib import Path

import torch

import firstfault.torch

root, host = Path(os.environ["RIG_MARK"]), os.environ["RIG_NAME"]
job = firstfault.torch.join(str(root / "ck"), checkpoint_steps=1000)
model = torch.nn.Linear(3, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.0001)
job.track(model, optimizer)
for step in job.steps(10**6):
    with step:
        if (order := root / f"hang-{host}").exists():
            order.unlink()
            time.sleep(3600)
        time.sleep(0.2)
        model(torch.tensor([1.0, step.batch % 7, step.batch % 3]) / 7).square().sum().backward()
    if step.committed:
        with open(root / "steps", "a") as f:
            f.write(f"{step.number} {host} {job.generation} {time.time():.2f}\n")
(root / f"left-{host}").touch()
time.sleep(35)
(root / f"exported-{host}").touch()
