"""A framework that reads a round's batches before it computes gets dropout that depends on shares.

The loop is the manual's `step.rounds`, whose one rule is to exhaust the iterator. The framework
collects the round's microbatches first, as Hugging Face's and pipeline schedules do. With --ahead
it only prefetches one. The same job runs with no fault, and with one kill. The control reads each
batch just before its pass.
"""

import sys

import torch
from trial import CONTROL, FOLDER, Run, conclude, need, script

script("""
    job = firstfault.torch.join(f"saved-{RUN}")
    model = build()
    model.insert(2, nn.Dropout(0.5))
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job.track(model, optimizer)

    def one_ahead(batches):
        now = next(batches, None)
        while now is not None:
            later = next(batches, None)
            yield now
            now = later

    def forward_and_backward(batches, count):
        for batch in {"list": list, "ahead": one_ahead, "plain": iter}[os.environ["HOW"]](batches):
            loss_of(model, batch).backward()

    while step := job.begin(30, global_batches=6):
        if RUN == 2 and step.number == 12 and job.replica == 1 and once("kill"):
            kill()
        for batches in step.rounds():
            forward_and_backward(iter(batches), len(batches))
        if job.reduce(step):
            optimizer.step()
            optimizer.zero_grad()
            job.end(step)
    weights = nn.utils.parameters_to_vector(model.parameters()).detach()
    job.write(f"weights-{RUN}", lambda file: torch.save(weights, file))
""")
how = "plain" if CONTROL else "ahead" if "--ahead" in sys.argv else "list"
for _ in range(2):
    run = Run("--local-hosts=2", "--spares=1", HOW=how)
    print(run.output[-1000:])
    if run.is_refused and not CONTROL:
        conclude(False, "the loop was refused")
    need(run.status == 0, "the job failed", run)
need((FOLDER / "once-kill").exists(), "nothing was killed")
apart = (torch.load(FOLDER / "weights-1") - torch.load(FOLDER / "weights-2")).abs().max().item()
conclude(apart > 1e-12, f"one kill moved the final weights by {apart:.2g}")
