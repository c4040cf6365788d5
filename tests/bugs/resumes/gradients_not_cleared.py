"""The manual says that leaving an automatic block "clears the gradients". They stay until the next top.

So a backward pass after a loop, here for EWC's importances, adds to the last step's gradient. No fault is needed.
--control: the script clears them itself.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for task in job.phases([1, 2]):
        for step in job.steps(5 * task):
            with step:
                loss_of(model, step.batch).backward()
        if CONTROL:
            model.zero_grad()
        loss_of(model, 1000).backward()
        (right,) = torch.autograd.grad(loss_of(model, 1000), model[0].weight)
        note(apart=float((model[0].weight.grad - right).norm() / right.norm()))
        model.zero_grad()
""")
run = Run("--local-hosts=2")
need(run.status == 0, "the job did not finish", run)
apart = max(each["apart"] for each in notes("apart"))
conclude(apart > 1e-4, f"exit 0; the gradient after the loop is off by {apart:.0%}")
