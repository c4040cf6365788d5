"""A script loads pretrained weights after `track`, writes its settings under the run's name, and trains.

It finishes 10 steps, and is run again for 20. It never leaves out its loop.
--control: both runs write the same name.
"""

from trial import Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=4)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    model.load_state_dict({name: each / 2 for name, each in build().state_dict().items()})
    name = "settings" if CONTROL else f"settings-{os.environ['RUN']}"
    job.write(f"{name}.json", lambda file: file.write(b"{}"))
    for step in job.steps(int(os.environ["TOTAL"])):
        with step:
            loss_of(model, step.batch).backward()
        if step.committed:
            note(step=step.number)
""")
first = Run("--local-hosts=1", TOTAL=10)
need(first.status == 0, "the first run failed", first)
run = Run("--local-hosts=1", TOTAL=20)
steps = [each["step"] for each in run.notes("step")]
conclude(
    run.status or steps != [*range(10, 20)],
    f"exit {run.status}; steps {steps} {run.said('left out')}",
)
