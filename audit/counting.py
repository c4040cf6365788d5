"""An elastic script that says which batches each step has trained, and whose gradient shows it.

    counting.py CHECKPOINTS GLOBAL_BATCHES

Beside a small model it has one weight, whose gradient for a batch is that batch's `mark`. So the
averaged gradient tells whether the step held just the batches that the product lists.
"""

import json
import sys
import time
import zlib

PAUSE_S = 0.15  # in a replica's usual share of a step


def mark(batch: int) -> float:
    return 1 + zlib.crc32(str(batch).encode()) / 2**32


def main(checkpoints: str, global_batches: int) -> None:
    import torch
    import torch.distributed as dist

    import firstfault.torch

    torch.set_default_dtype(torch.float64)
    job = firstfault.torch.join(checkpoints, checkpoint_steps=50)
    torch.manual_seed(job.stage)
    model = torch.nn.Linear(16, 1)
    model.marks = torch.nn.Parameter(torch.zeros(1))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.5)
    job.track(model, optimizer)

    def backward(batch: int) -> None:
        x = torch.randn(8, 16, generator=torch.Generator().manual_seed(batch))
        dist.all_reduce(shared := x.mean())  # so that the stages wait for each other
        loss = (model(x) - x.sum(1, keepdim=True).sin() - shared).square().mean()
        (loss + mark(batch) * model.marks.sum()).backward()
        time.sleep(PAUSE_S * job.replicas / (global_batches or job.replicas))

    options = {"global_batches": global_batches} if global_batches else {}
    for step in job.steps(1_000_000, manual=True, **options):
        with step:
            if global_batches:
                for batch in step.work:
                    backward(batch)
            else:
                backward(step.batch)
                step.reduce()
            mean = model.marks.grad.item()
            optimizer.step()
            optimizer.zero_grad()
        if step.committed:
            shares = [each if global_batches else [each] for each in step.batches.values()]
            print("trained", json.dumps([step.number, shares, mean]), flush=True)
    digest = job.digest()[:16]
    print(f"stage {job.stage} slice 0 of replica {job.replica}, step {job.step}: {digest}")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
