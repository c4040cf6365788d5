"""A small elastic job that saves often and keeps two, for `trainee.py` or `firstfault run`.

A site's host that has a file in the folder `unmounted` finds its own disk where the others find the
shared folder.
"""

import argparse
import os
import time
from pathlib import Path

import torch

import firstfault.torch


def read_batch(number):
    return torch.full((1, 4), number % 7 / 7)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--checkpoints", type=Path)
    parser.add_argument("--pause", type=float, default=0.05)
    parser.add_argument("--steps", type=int, default=10**6)
    parser.add_argument("--keep", type=int, default=2)
    parser.add_argument("--width", type=int, default=1)
    options = parser.parse_args()
    folder, host = options.checkpoints, os.environ.get("SITE_HOST", "")
    if host and (folder.parent / "unmounted" / host).exists():
        folder = folder.parent / f"disk-of-{host}"
    job = firstfault.torch.join(folder, checkpoint_steps=3, keep_checkpoints=options.keep or None)
    model = torch.nn.Linear(4, options.width if job.rank % 2 else 1)
    job.track(model, torch.optim.SGD(model.parameters(), lr=0.01))
    print(f"rank {job.rank} trains as pid {os.getpid()}", flush=True)
    for step in job.steps(options.steps):
        with step:
            model(read_batch(step.batch)).square().sum().backward()
            time.sleep(options.pause)


if __name__ == "__main__":
    main()
