"""The script builds its schedulers in a dict and tracks the one that it has chosen. --control: it builds only that."""

from trial import Run, conclude, need, script

script("""
    from torch.optim import lr_scheduler
    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    choices = {"cosine": lr_scheduler.CosineAnnealingLR(optimizer, 6)}
    if not CONTROL:
        choices["steps"] = lr_scheduler.StepLR(optimizer, 3)
    job.track(model, optimizer, choices["cosine"])
    for step in job.steps(6):
        with step:
            loss_of(model, step.batch).backward()
""")
run = Run("--local-hosts=1")
need(run.status == 0 or run.said("not tracked"), "the job failed otherwise", run)
conclude(run.status, f"exit {run.status} {run.said('not tracked')}")
