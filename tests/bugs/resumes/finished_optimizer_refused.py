"""The script first fits a small fixed critic, alike in each process. The loop's loss then runs through it.

The critic's optimizer never steps again. --control: that optimizer is deleted.
"""

from trial import Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints")
    critic = build()
    fitting = torch.optim.Adam(critic.parameters(), 0.01)
    for batch in range(20):
        loss_of(critic, batch).backward()
        fitting.step()
        fitting.zero_grad()
    critic.eval()
    if CONTROL:
        del fitting
    model = nn.Linear(8, 8)
    job.track(model, optimizer := torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(6, manual=True):
        with step:
            loss_of(lambda x: critic(model(x)), step.batch).backward()
            step.reduce()
            optimizer.step()
            optimizer.zero_grad()
""")
run = Run("--local-hosts=1")
need(run.status == 0 or run.said("not tracked"), "the job failed otherwise", run)
conclude(run.status, f"exit {run.status} {run.said('not tracked')}")
