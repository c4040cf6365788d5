"""A model with fixed random features in a `persistent=False` buffer, seeded by rank; a full restart.

DDP gives every rank the buffers of rank 0, at each start too. --control: no restart.
"""

from trial import CONTROL, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)

    class Features(nn.Module):
        def __init__(self):
            super().__init__()
            self.register_buffer("basis", torch.randn(8, 16) / 3, persistent=False)
            self.head = nn.Linear(16, 1)
        def forward(self, x):
            return self.head(torch.tanh(x @ self.basis))

    torch.manual_seed(1337 + job.replica)
    model = Features()
    job.track(model, torch.optim.SGD(model.parameters(), 0.05))
    for step in job.steps(80):
        with step:
            loss_of(model, step.batch).backward()
            restart_once(job, step, 15)
    loss = round(loss_of(model, 10**6).item(), 3)
    note(replica=job.replica, basis=round(float(model.basis.sum()), 4), loss=loss, new=job.generation)
""")
run = Run("--local-hosts=2")
need(run.status == 0 and len(notes("basis")) == 2, "the job did not finish", run)
ends = sorted(notes("basis"), key=lambda each: each["replica"])
need(CONTROL or all(each["new"] for each in ends), "the job was not restarted", run)
sums, losses = ([each[key] for each in ends] for key in ("basis", "loss"))
conclude(
    sums[0] != sums[1],
    f"exit 0; the replicas' buffers sum to {sums}; losses {losses}; {run.said('unverified')}",
)
