"""A job's last job.write must leave its file, or the job must say that it has not.

`next` (default): the job evaluates after its final checkpoint, and the next stage is started from that
checkpoint meanwhile. --control: the next stage starts afterwards.
`behind`: a job of 20 steps is run again with a total of 15. --control: with 20.
"""

from trial import CONTROL, FOLDER, WORDS, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(int(os.environ["TOTAL"])):
        with step:
            loss_of(model, step.batch).backward()
    note(left=job.step)
    while os.environ["RUN"] == "1" and not os.path.exists("evaluated"):
        time.sleep(0.1)
    job.write(f"run-{os.environ['RUN']}.pt", lambda file: torch.save(model.state_dict(), file))
""")
if CONTROL or "behind" in WORDS:
    (FOLDER / "evaluated").touch()
    run = Run("--local-hosts=2", TOTAL=20)
else:
    run = Run("--local-hosts=2", TOTAL=20, wait=False)
    need(run.wait(90, until=lambda: len(notes("left")) == 2), "the loop did not end", run)
second = Run(
    "--local-hosts=2", port=40, TOTAL=40 if "behind" not in WORDS else 20 if CONTROL else 15
)
if "behind" in WORDS:
    run = second
elif not CONTROL:
    need(second.status == 0, "the next stage failed", second)
    (FOLDER / "evaluated").touch()
    run.wait(90)
need(run.status is not None, "it hung", run)
name = f"run-{run.number}.pt"
is_there = (FOLDER / name).exists()
conclude(
    run.status == 0 and not is_there and not run.said(name),
    f"exit {run.status}; {name} exists: {is_there}; last line: {run.output.splitlines()[-1]}",
)
