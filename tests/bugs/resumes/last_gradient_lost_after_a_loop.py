"""A manual loop clears gradients at its top. After each epoch it freezes the tensor with the least mean gradient.

A full restart from the epoch's checkpoint runs those lines with no gradients, and trains on with nothing frozen.
--control: no restart.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job.track(model, optimizer)
    for epoch in job.phases([1, 2, 3]):
        for step in job.steps(10 * epoch, manual=True):
            with step:
                optimizer.zero_grad()
                loss_of(model, step.batch).backward()
                restart_once(job, step, 20)
                step.reduce()
                optimizer.step()
        if live := [each for each in model.parameters() if each.grad is not None]:
            min(live, key=lambda each: each.grad.norm()).requires_grad_(False)
    note(frozen=sum(not each.requires_grad for each in model.parameters()))
""")
run = Run("--local-hosts=2")
need(run.status == 0, "the job did not finish", run)
frozen = {each["frozen"] for each in notes("frozen")}
conclude(frozen != {3}, f"exit 0; tensors frozen in three epochs: {frozen}")
