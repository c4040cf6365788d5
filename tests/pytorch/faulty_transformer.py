"""Runs examples/transformer.py with faults: faulty_transformer.py FOLDER STEPS [FAULT...].

A fault is KIND:WHEN:RANK:GENERATION:STEP. The kinds are kill, stop, hang and stall, which is of a
CUDA stream. It strikes in the forward `passes`, in the `reduction`, in the `copy` of a rejoin,
or while NCCL's communicator is `forming`.

Each rank ends by saying how often it ran each step's passes, and how far its stage is from that of
one process which trains the whole model on the same batches.
"""

import json
import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path

import torch

import firstfault.torch
from firstfault.torch.loop import step
from firstfault.torch.transport import averaging, copying, nccl

sys.path[0] = str(Path(__file__).parents[2] / "examples")
import transformer as example  # noqa: E402

DAWDLE_S = 3.0
CALIBRATING = 2  # passes, in a loop's first step
torch.set_default_dtype(torch.float64)  # or Adam would magnify rounding until it could hide a fault

folder, steps, faults = Path(sys.argv[1]), sys.argv[2], [each.split(":") for each in sys.argv[3:]]
sys.argv[1:] = ["--checkpoints", str(folder), "--steps", steps, "--pause=0", "--reduce-over=nccl"]
jobs, passes, log = [], Counter(), firstfault.torch.Counts(batches=[])


def strike(now):
    (job,) = jobs
    for kind, when, rank, generation, at in faults:
        if (when, int(rank), int(generation)) == (
            now,
            job.rank,
            job.generation,
        ) and job.step >= int(at):
            if kind == "stall":
                return torch.cuda._sleep(3 * 10**11)  # minutes
            if kind == "hang":
                time.sleep(3600)
            os.kill(os.getpid(), signal.SIGKILL if kind == "kill" else signal.SIGSTOP)


def wrap(owner, name, before=lambda *_: None, after=lambda *_: None):
    plain = getattr(owner, name)

    def wrapped(*arguments, **options):
        before(*arguments)
        result = plain(*arguments, **options)
        after(result, *arguments)
        return result

    setattr(owner, name, wrapped)


def before_passes(job, *_):
    """A replica that is alone dawdles, so that the other comes back while there are steps left."""
    passes[job.step] += 1
    if faults and job.generation == 0 and log.batches[-1:] and len(log.batches[-1]) == 1:
        with job.long_section(2 * DAWDLE_S):
            until_s = time.monotonic() + DAWDLE_S
            while time.monotonic() < until_s and job._runtime.driver.latest.healing:
                time.sleep(0.05)


def after_reduce(_, attempt):
    log.batches.append(list(attempt.batches.values()))


track = firstfault.torch.Training.track
firstfault.torch.Training.track = lambda job, *shared: (jobs.append(job), track(job, *shared, log))
wrap(example, "run_passes", before_passes)
wrap(example.Stage, "forward", after=lambda *_: jobs and strike("passes"))
wrap(averaging, "_exchange_reports", after=lambda *_: strike("reduction"))
wrap(copying.Fetcher, "_accept", after=lambda *_: strike("copy"))
wrap(nccl._Ids, "__init__", after=lambda *_: strike("forming"))
wrap(step.Step, "reduce", after=after_reduce)
job, model, sampler = example.main()
faults = []

stages = job.pipeline_group.size()
alone = torch.nn.Sequential(*(example.Stage(index, stages) for index in range(stages)))
optimizer, scheduler = example.optimizer_for(alone)
for batches in log.batches:
    windows = example.WINDOWS[[index for batch in batches for index in sampler[batch]]]
    example.loss_of(alone(windows[:, :-1]), windows[:, 1:]).backward()
    torch.nn.utils.clip_grad_norm_(alone.parameters(), example.MAX_NORM)
    optimizer.step()
    scheduler.step()
    optimizer.zero_grad()
pairs = zip(model.parameters(), alone[job.stage].parameters(), strict=True)
facts = {
    "rank": job.rank,
    "step": job.step,
    "generation": job.generation,
    "digest": job.digest(),
    "last_members": len(log.batches[-1]),
    "most_passes": max(count - CALIBRATING * (at == 0) for at, count in passes.items()),
    "off_by": max((own.full_tensor().cpu() - other).abs().max().item() for own, other in pairs),
    "backend": type(job._runtime.latest_group().backend).__name__,
}
print("ended:", json.dumps(facts), flush=True)
