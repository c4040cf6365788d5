"""A loop is left by `break`, and the export after it fails every time, with an OSError. The job restarts for ever.

--control: the loop ends by its total, and the job fails after three restarts.
"""

from trial import Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(25 if CONTROL else 100):
        with step:
            loss_of(model, step.batch).backward()
        if step.committed and job.step >= 25 and not CONTROL:
            break
    open("no/such/file")
""")
run = Run("--local-hosts=2", "--max-restarts=3", wait=False)


def restarts():
    return sum("Plan:" in line and "full restart" in line for line in run.output.splitlines())


run.status = None
run.wait(400, until=lambda: restarts() >= 8)
need(run.status == 1 or restarts() >= 8, "it neither failed nor went on", run)
conclude(
    run.status is None, f"exit {run.status} after {restarts()} full restarts, none past step 25"
)
