"""A line after the loop raises NameError in every process. The job restarts for ever, whatever --max-restarts says.

Each restart goes back a checkpoint, trains those steps again, and that counts as progress.
`epochs`: the line follows the second of three epochs. --control: it raises OSError, and the job fails as it should.
"""

from trial import WORDS, Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for total in job.phases([15, 30, 45]) if os.environ["EPOCHS"] == "1" else [30]:
        for step in job.steps(total):
            with step:
                loss_of(model, step.batch).backward()
        if total == 30:
            open("no/such/file") if CONTROL else print(evalute(model))
""")
run = Run("--local-hosts=2", "--max-restarts=3", wait=False, EPOCHS=int("epochs" in WORDS))


def restarts():
    return sum("Plan:" in line and "full restart" in line for line in run.output.splitlines())


run.status = None
run.wait(400, until=lambda: restarts() >= 10)
need(run.status == 1 or restarts() >= 10, "it neither failed nor went on", run)
conclude(
    run.status is None, f"exit {run.status} after {restarts()} full restarts, none past step 30"
)
