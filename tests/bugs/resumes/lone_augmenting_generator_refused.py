"""One replica. A generator over a stream counts its batches and adds noise from its own default_rng.

It keeps no items, and must train once it says so. --control: it does not count.
"""

from trial import Run, conclude, need, script

script("""
    import numpy as np
    job = firstfault.torch.join("checkpoints")
    model = build()
    stream = job.stream(torch.utils.data.DataLoader(torch.randn(256, 8), batch_size=16))
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[stream], ignore=os.environ["IGNORE"].split())

    def augmented(batches):
        rng, seen = np.random.default_rng(), 0
        for x in batches:
            seen += not CONTROL
            yield x + 0.1 * torch.from_numpy(rng.normal(size=x.shape)).float()

    batches = augmented(stream)
    for step in job.steps(10):
        with step:
            x = next(batches)
            (model(x) - x.sum(1, keepdim=True)).square().mean().backward()
""")
run = Run("--local-hosts=1", IGNORE="")
need('ignore=["batches"]' in run.output, "a reader with values of its own was not refused", run)
run = Run("--local-hosts=1", IGNORE="batches")
need(run.status == 0 or run.said("keeps items"), "the job failed otherwise", run)
conclude(run.status, f"exit {run.status} {run.said('keeps items')}")
