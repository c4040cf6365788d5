"""A stream's data set draws windows with a torch.Generator, which is in own= too, as the manual asks
of a generator. With no fault, its batches must be those of a plain loop.

--control: the generator is not in own=.
"""

import torch
from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    generator = torch.Generator().manual_seed(job.replica)

    class Windows(torch.utils.data.IterableDataset):
        def __iter__(self):
            while True:
                yield torch.randint(10**9, (), generator=generator)

    batches = job.stream(torch.utils.data.DataLoader(Windows(), batch_size=None))
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches] if CONTROL else [batches, generator])
    for epoch in job.phases((1, 2, 3)):
        for step in job.steps(10 * epoch):
            with step:
                loss_of(model, start := int(next(batches))).backward()
            if step.committed and job.replica == 0:
                note(start=start)
""")
run = Run("--local-hosts=2")
need(run.status == 0, "the job failed", run)
got, generator = [each["start"] for each in notes("start")], torch.Generator().manual_seed(0)
plain = [int(torch.randint(10**9, (), generator=generator)) for _ in got]
again = [step for step, start in enumerate(got) if start in got[:step]]
conclude(
    got != plain,
    f"exit 0; steps that repeat an earlier batch: {again}; unverified: {bool(run.said('unverified'))}",
)
