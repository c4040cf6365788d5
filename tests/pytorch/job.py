"""The example's model, with a tally of the batches that reach the parameters, and faults on cue.

A rank acts out the fault named in the file FOLDER/RANK-STEP, once. While there is a file
FOLDER/gate, rank 0 begins no passes, and that file says in which step.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
from waits import wait_for

import firstfault.torch

sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
from train import Stage, forward_backward, read_batch

folder = Path(sys.argv[1])
torch.set_num_threads(1)
every = 5000 if (folder / "rare checkpoints").exists() else 5
job = firstfault.torch.join(folder / "checkpoints", checkpoint_steps=every)
stage = Stage(job.tensor_group, job.pipeline_group)
optimizer = torch.optim.AdamW(stage.parameters(), lr=3e-3)
schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.999)
tally = torch.nn.ParameterList([torch.zeros(20_000, dtype=torch.float64)])
# So that a copy takes several pieces, and twins differ until they are made alike.
tally.register_buffer("ballast", torch.full([1_200_000], float(job.replica)))
counter = torch.optim.SGD(tally, lr=1.0)
job.track(stage, optimizer, schedule, tally, counter)


@counter.register_step_pre_hook
def undo_the_averaging(*_):
    tally[0].grad = (tally[0].grad * tally[0].grad.count_nonzero()).round(decimals=6)


def say(**facts):
    print("job:", json.dumps({"rank": job.rank, "pid": os.getpid(), **facts}), flush=True)


def cue(step):
    if job.rank == 0 and (gate := folder / "gate").exists():
        gate.write_text(str(step))
        wait_for(lambda: not gate.exists())
    path = folder / f"{job.rank}-{step}"
    if not path.exists():
        return ""
    fault = path.read_text()
    path.unlink()
    return fault


def try_other_collectives():
    group, mine = job.pipeline_group, torch.tensor([float(job.stage)])
    stages = [torch.empty(1) for _ in range(group.size())]
    gathering = dist.all_gather(stages, mine.clone(), group=group, async_op=True)
    dist.broadcast(mine, group=group, group_src=group.size() - 1)
    dist.barrier(group=group)
    gathering.wait()
    assert torch.cat([*stages, mine]).tolist() == [*range(group.size()), group.size() - 1]


for step in job.steps(5000):
    with step:
        fault = cue(step.number)
        if fault == "hang":
            time.sleep(3600)
        if fault == "long section":
            with job.long_section(60):
                time.sleep(6)
        if fault == "hold":
            with job.long_section(300):
                (folder / "held").touch()
                while (folder / "held").exists():
                    time.sleep(0.05)
        forward_backward(stage, read_batch(step.batch))
        try_other_collectives()
        time.sleep(0.05)
        tally[0].grad = torch.zeros_like(tally[0])
        tally[0].grad[step.batch] = -1
        if fault == "pause before reducing":
            os.kill(os.getpid(), signal.SIGSTOP)
        if fault == "die":
            time.sleep(1)
            os.kill(os.getpid(), signal.SIGKILL)
        step.reduce()
        if fault == "pause at the commit":
            os.kill(os.getpid(), signal.SIGSTOP)
    say(step=step.number, members=step.members, committed=step.committed)
say(step=job.step, digest=job.digest(), batches=job.batches, tally=sorted({*tally[0][: job.batches].tolist()}),
    beyond=tally[0][job.batches :].abs().sum().item())  # fmt: skip
