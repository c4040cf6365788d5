"""No fault. The script drops its inputs' last feature in one batch of ten, by NumPy's `default_rng()`.
Calibration passes, patrols take each such draw for a slip, and sound hosts are convicted with `fault`.

--control: it draws from NumPy's global generator instead.
"""

from trial import Run, conclude, need, notes, script

script("""
    import numpy
    job = firstfault.torch.join("checkpoints", checkpoint_steps=1000)
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.00001)
    job.track(model, optimizer, ignore=["rng"])
    rng = numpy.random if CONTROL else numpy.random.default_rng([7, job.replica])
    for step in job.steps(4000):
        with step:
            x = torch.randn(16, 8, generator=torch.Generator().manual_seed(step.batch))
            y = x.sum(1, keepdim=True)
            if rng.random() < 0.1:  # as in classifier-free guidance, or mixup with a probability
                x[:, -1] = 0
            (model(x) - y).square().mean().backward()
        if step.committed and job.step % 100 == 0:
            note(step=job.step)
""")
run = Run("--local-hosts=3", "--spares=1", wait=False)
run.wait(150, until=lambda: any("gradients" in line for line in run.verdicts))
need(len(notes("step")) > 6, "the job did not train", run)
named = [line for line in run.verdicts if "gradients" in line]
conclude(
    named,
    f"after step {notes('step')[-1]['step']}: {named or run.lines('unverified') or 'nobody was named'}",
)
