"""Two task objects share the model and the optimizer, and each keeps its last loss for the log.

No fault. --control: their method is called `run` in place of `step`.
"""

from trial import Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)

    class Task:
        def __init__(self, model, optimizer, sign):
            self.model, self.optimizer, self.sign, self.last_loss = model, optimizer, sign, 0.0

        def run(self, step):
            self.optimizer.zero_grad()
            (loss := loss_of(self.model, step.batch, self.sign)).backward()
            step.reduce()
            self.optimizer.step()
            self.last_loss = loss.item()

        if not CONTROL:
            step = run

    tasks = [Task(model, optimizer, 1), Task(model, optimizer, 2)]
    job.track(model, optimizer)
    for step in job.steps(20, manual=True):
        with step:
            tasks[step.number % 2].run(step)
""")
run = Run("--local-hosts=2")
need(run.status == 0 or run.said("RefusalError"), "the job failed otherwise", run)
conclude(run.status, f"exit {run.status} {run.said('RefusalError')}")
