"""With keep_checkpoints=1, a full restart from an epoch's end fails in `sum(losses) / len(losses)`, and ends the job.

The manual says that a restarted job then goes back one more checkpoint. --control: two are kept.
"""

from trial import Run, conclude, need, script

script("""
    KEEP, CONTROL = 1 + CONTROL, False
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10, keep_checkpoints=KEEP)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for epoch in job.phases([1, 2]):
        losses = []
        for step in job.steps(25 * epoch):
            with step:
                (loss := loss_of(model, step.batch)).backward()
            if step.committed:
                losses.append(loss.item())
                restart_once(job, step, 25)
        print(sum(losses) / len(losses))
        time.sleep(3)  # an evaluation
""")
run = Run("--local-hosts=2")
need(run.said("full restart"), "the job was not restarted", run)
conclude(run.status != 0, f"exit {run.status} {run.said('has failed')}")
