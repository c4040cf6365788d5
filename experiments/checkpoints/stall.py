"""What a checkpoint costs every replica, and where that goes.

    firstfault run --elastic --local-hosts 4 experiments/checkpoints/stall.py FOLDER [unchecked]

Each rank has one core and 302 MB of state. Rank 0 prints how much longer than usual each step near
a checkpoint takes, and each rank the time of the calls that a checkpoint adds. With `unchecked`,
no twin repeats a batch to confirm the record beside it, as in a job with a shadow.
"""

import os
import resource
import sys
import time
from collections import Counter
from statistics import median

import torch

import firstfault.torch
from firstfault.rank.disk import Disk
from firstfault.rank.numbers.review import Review
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.saves import Saves
from firstfault.torch.state.tracked import State

EVERY, CHECKPOINTS = 10, 6
spent: Counter[str] = Counter()


def timed(owner: object, name: str) -> None:
    plain = getattr(owner, name)

    def call(*arguments: object, **options: object) -> object:
        began_s = time.thread_time()
        try:
            return plain(*arguments, **options)
        finally:
            spent[name] += (time.thread_time() - began_s) / CHECKPOINTS

    setattr(owner, name, call)


cores = sorted(os.sched_getaffinity(0))
for thread in os.listdir("/proc/self/task"):
    os.sched_setaffinity(int(thread), [cores[int(os.environ["RANK"]) % len(cores)]])
torch.set_num_threads(1)
torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(2048, 2048, bias=False) for _ in range(6)))
optimizer = torch.optim.AdamW(model.parameters(), 1e-5, fused=True)
for name in "not_finite", "digest_of_learned":
    timed(State, name)
timed(CommitPoint, "digest"), timed(Saves, "vouch"), timed(Saves, "save"), timed(Disk, "create")
if hasattr(Disk, "add"):  # so that it can also time a release with no slices
    timed(Disk, "add")
if "unchecked" in sys.argv:
    Review._confirmed_batch = lambda review: min(review.twins)

job = firstfault.torch.join(sys.argv[1], checkpoint_steps=EVERY, keep_checkpoints=1)
job.track(model, optimizer)
ends_s: dict[int, float] = {}
first_mb = 0
for step in job.steps(EVERY * CHECKPOINTS + EVERY // 2 + 1):
    with step:
        x = torch.randn(1, 2048, generator=torch.Generator().manual_seed(step.batch))
        torch.nn.functional.mse_loss(model(x), x).backward()
    if step.committed:
        ends_s[step.number] = time.monotonic()
        spent = Counter() if step.number == EVERY // 2 else spent
        peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        first_mb = peak_mb if step.number <= EVERY // 2 else first_mb
        calls = {name: round(each, 3) for name, each in spent.items()}

print(f"rank {job.rank}: CPU seconds for each checkpoint: {calls}; MiB {first_mb}, then {peak_mb}")
if job.rank == 0:
    took = {n: ends_s[n] - ends_s[n - 1] for n in ends_s if n > EVERY // 2}
    usual_s = median(each for n, each in took.items() if n % EVERY in (5, 6, 7))
    stalls_s = []
    for at in range(EVERY, EVERY * CHECKPOINTS + 1, EVERY):
        extra = [round(took[n] - usual_s, 2) for n in range(at - 1, at + 4)]
        print(f"usual {usual_s:.2f} s; steps {at - 1} on: {extra}; in all {sum(extra):.2f} s")
        stalls_s.append(sum(extra))
    print(f"median stall {median(stalls_s):.3f} s")
