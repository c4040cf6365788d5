"""Two replicas read three passes of a stream. Each pass must hold each of 96 samples once.

The source defines `make(replica, replicas)`, which returns the arguments of `job.stream`: a loader
of 12 batches of 4 sample numbers. Replica 1 is killed once, in its first block from step `at` on.
"""

import textwrap
from collections import Counter

from trial import Run, conclude, need, notes, script

LOOP = """
job = firstfault.torch.join("checkpoints", checkpoint_steps=4)
model = build()
batches = job.stream(*make(job.replica, job.replicas))
job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
for step in job.steps(10_000):
    with step:
        samples = [int(each) for each in read(batches)]
        sum(loss_of(model, each) for each in samples).backward()
        time.sleep(0.05)
        if job.replica == 1 and step.number >= int(os.environ["AT"]) >= 0 and once("kill"):
            kill()
    if step.committed:
        if job.replica in step.members:
            note(step=step.number, replica=job.replica, read=samples, generation=job.generation)
            if job.replica == 1 and sum('"replica": 1' in line for line in open("notes")) >= 36:
                job.stop()
"""
TOP = """
import random
import numpy as np
from torch.utils.data import DataLoader, Dataset, DistributedSampler, IterableDataset
from torch.utils.data import get_worker_info
from torchdata.stateful_dataloader import StatefulDataLoader

read = next
"""


def check(source, at, **variables):
    script(TOP + textwrap.dedent(source) + LOOP)
    run = Run("--local-hosts=2", "--spares=1", "--max-restarts=1", AT=at, **variables)
    if run.status == 1 and run.said("RefusalError") and len(notes("read")) < 8:
        conclude(False, "refused early: " + run.said("RefusalError"))
    if run.said("OSError: image"):
        plans = run.output.count("Plan: epoch")
        conclude(
            True, f"exit {run.status}, {plans} plans; an error that the script catches ended a rank"
        )
    need(run.status == 0, f"the job ended with {run.status}", run)
    need(at < 0 or any(each["generation"] for each in notes("read")), "nothing was replaced", run)
    read = [[each["read"] for each in notes("read") if each["replica"] == r] for r in (0, 1)]
    need(min(map(len, read)) >= 36, "too few batches counted", run)
    wrong = []
    for number in range(3):
        used = Counter(s for own in read for batch in own[12 * number :][:12] for s in batch)
        lost, twice = set(range(96)) - set(used), [s for s, n in used.items() if n > 1]
        if lost or twice:
            wrong.append(f"pass {number} lost {len(lost)} samples and used {len(twice)} twice")
    told = "unverified" if run.said("unverified") else "no warning"
    conclude(wrong, f"exit 0, {told}; " + ("; ".join(wrong) or "each pass used each sample once"))
