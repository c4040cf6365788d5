"""training-f6 (clients-e11 again), T8 and T9. A `StatefulDataLoader` in a stream has `batch_sampler=BatchSampler(
RandomSampler(data), ...)`. After
one pause, a pass repeats some samples and leaves out others, with exit 0.

--unbatched: that `BatchSampler` is its `sampler=`, with `batch_size=None`.
--control: no pause.
"""

import sys

from trial import Run, conclude, need, notes, script

script("""
    from torch.utils.data import BatchSampler, RandomSampler
    from torchdata.stateful_dataloader import StatefulDataLoader
    job = firstfault.torch.join("checkpoints")
    model, data, used = build(), torch.arange(40), 0
    sampler = BatchSampler(RandomSampler(data), 2, False)
    if os.environ["UNBATCHED"] == "True":
        loader = StatefulDataLoader(data, batch_size=None, sampler=sampler)
    else:
        loader = StatefulDataLoader(data, batch_sampler=sampler)
    batches = job.stream(loader)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches])
    for step in job.steps(10_000):
        with step:
            items = next(batches).tolist()
            loss_of(model, step.batch).backward()
            time.sleep(0.05)
            if job.replica == 1 and used == 10 and not CONTROL and once("pause"):
                freeze(4)
        if step.committed and job.replica in step.members:  # a witness reads its twin's items
            used += 1
            if job.replica == 1:
                note(items=items)
                job.share(used=used)
            if step.shared.get("used", 0) >= 20:
                break
""")
run = Run("--local-hosts=2", UNBATCHED="--unbatched" in sys.argv)
items = [item for each in notes("items") for item in each["items"]][:40]
need(run.status == 0 and len(items) == 40, "the job did not finish", run)
missed = sorted(set(range(40)) - set(items))
conclude(missed, f"exit 0; the first pass left out {missed}")
