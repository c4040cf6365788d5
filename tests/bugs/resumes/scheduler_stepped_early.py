"""A hand-written step decay is stepped at the block's top. Repeats step it too, so it cuts the rate early, and is not refused.

--control: it is stepped after reduce().
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)

    class Decay:
        def __init__(self, optimizer):
            self.optimizer, self.count = optimizer, 0

        def step(self):
            self.optimizer.param_groups[0]["lr"] = 0.001 if self.count >= 20 else 0.01
            self.count += 1

    decay = Decay(optimizer)
    job.track(model, optimizer)
    for step in job.steps(30, manual=True):
        with step:
            CONTROL or decay.step()
            loss_of(model, step.batch).backward()
            step.reduce()
            CONTROL and decay.step()
            optimizer.step()
            optimizer.zero_grad()
        if step.committed and optimizer.param_groups[0]["lr"] < 0.01:
            note(cut=step.number)
""")
run = Run("--local-hosts=2")
need(run.status == 0 or run.said("before step.reduce()"), "the job failed otherwise", run)
cut = min((each["cut"] for each in notes("cut")), default=20)
conclude(cut != 20, f"exit {run.status}; the rate was cut at step {cut}")
