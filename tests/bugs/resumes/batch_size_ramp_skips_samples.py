"""One pass over 960 samples, in two phases with batches of 8 and of 16. No fault is needed.

`job.sampler` takes the job's batch number for one of its own size, so samples are skipped and repeated. A rerun is refused for that.
--control: both phases have batches of 12.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model, data = build(), torch.randn(960, 8)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for total, size in job.phases([(20, 8), (40, 16)]):
        sampler = job.sampler(data, 12 if CONTROL else size)
        for step in job.steps(total):
            with step:
                model(data[keys := sampler[step.batch]]).square().mean().backward()
            if step.committed:
                note(keys=keys)
""")
run = Run("--local-hosts=2")
need(run.status == 0 or run.said("repeated and skipped"), "the job failed otherwise", run)
keys = [key for each in notes("keys") for key in each["keys"]]
conclude(
    len(keys) != len(set(keys)),
    f"exit {run.status}; {len(keys)} samples, {len(set(keys))} distinct",
)
