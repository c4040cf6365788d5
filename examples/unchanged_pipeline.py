"""A plain torch.distributed script, which knows nothing of firstfault.

Pipelines of --stages ranks pass microbatches with send and recv, and each stage averages its
gradients with the same stage of the other pipelines. Run it with torchrun, or:

    firstfault run --local-hosts 4 --spares 1 --collective-timeout 5 --max-restarts 3 \\
        examples/unchanged_pipeline.py

Then `kill -9` or `kill -STOP` one of the pids that it prints. SIGUSR1 makes a rank hang.
"""

import argparse
import os
import signal
import time
from pathlib import Path

import torch
import torch.distributed as dist

WIDTH, BATCH, MICROBATCHES = 32, 8, 2


def train_step(layer: torch.nn.Module, rank: int, first: bool, last: bool) -> None:
    passes = []
    for _ in range(MICROBATCHES):
        inputs = torch.randn(BATCH, WIDTH)
        if not first:
            dist.recv(inputs, rank - 1)
        outputs = torch.tanh(layer(inputs.requires_grad_()))
        if not last:
            dist.send(outputs.detach(), rank + 1)
        passes.append((inputs, outputs))
    for inputs, outputs in passes:
        if last:
            outputs.square().mean().backward()
        else:
            gradient = torch.empty_like(outputs)
            dist.recv(gradient, rank + 1)
            outputs.backward(gradient)
        if not first:
            dist.send(inputs.grad, rank - 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--stages", type=int, default=2)
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--until", type=Path, help="stop early once this file exists")
    options = parser.parse_args()

    hang = []
    signal.signal(signal.SIGUSR1, lambda *_: hang.append(True))
    # PyTorch imports more at the first backward pass, which can outlast a short time-out.
    torch.ones(1, requires_grad=True).backward(torch.ones(1))
    dist.init_process_group("gloo")
    rank, world, stages = dist.get_rank(), dist.get_world_size(), options.stages
    stage = rank % stages
    twins = [dist.new_group(list(range(each, world, stages))) for each in range(stages)][stage]
    torch.manual_seed(stage)
    layer = torch.nn.Linear(WIDTH, WIDTH)
    torch.manual_seed(rank)

    for step in range(options.steps):
        while hang:
            time.sleep(60)
        train_step(layer, rank, first=stage == 0, last=stage == stages - 1)
        for parameter in layer.parameters():
            dist.all_reduce(parameter.grad, group=twins)
            parameter.data -= 0.01 * parameter.grad
            parameter.grad = None
        stop = torch.tensor([rank == 0 and bool(options.until and options.until.exists())])
        dist.broadcast(stop, 0)
        if step == 0:
            print(f"rank {rank} trains as pid {os.getpid()}")
        if stop:
            break
        time.sleep(0.02)
    print(f"rank {rank} is done")
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
