"""One generator in own= makes the data set and gives the noise, which is drawn before next(batches).

The job is restarted at step 13. No step may have an earlier step's noise. --control: no restart.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model, generator = build(), torch.Generator().manual_seed(job.replica)

    class Rows(torch.utils.data.Dataset):
        def __init__(self):
            self.rows = torch.randn(800, 8, generator=generator)

        def __len__(self):
            return len(self.rows)

        def __getitem__(self, index):
            return self.rows[index]

    batches = job.stream(torch.utils.data.DataLoader(Rows(), 8))
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), own=[batches, generator])
    for step in job.steps(20):
        with step:
            noise = torch.randn(8, 8, generator=generator)
            x = next(batches)
            (model(x + noise) - x.sum(1, keepdim=True)).square().mean().backward()
            restart_once(job, step, 13)
        if step.committed:
            note(noise=noise[0, 0].item(), step=step.number, replica=job.replica)
""")
run = Run("--local-hosts=2")
need(run.status == 0, "the job did not finish", run)
seen = {}
for each in notes("noise"):
    seen.setdefault((each["replica"], each["noise"]), set()).add(each["step"])
again = [sorted(steps) for steps in seen.values() if len(steps) > 1]
conclude(
    again, f"exit 0; steps with the same noise: {again}; unverified: {bool(run.said('unverified'))}"
)
