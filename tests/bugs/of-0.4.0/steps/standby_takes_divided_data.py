"""A script divides its files by `job.replica`, picks one by `step.batch`, and augments it with fresh
random numbers. With a standby it should be refused before its first update. The augmentation makes
the loop unverified, so it is not. After one kill, half of the files are never trained on again.

It passes if the script is refused before an update, or if the later steps still read every file.
--control: no augmentation.
"""

from trial import Run, conclude, need, script

script(
    """
    import numpy
    job = firstfault.torch.join("checkpoints")
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), lr=0.001))
    files = list(range(10))[job.replica :: job.replicas]
    for step in job.steps(120):
        with step:
            file = files[step.batch // job.replicas % len(files)]
            x = torch.randn(16, 8, generator=torch.Generator().manual_seed(file))
            noise = numpy.random.default_rng().normal(size=(16, 8)) * (0 if CONTROL else 0.3)
            (model(x + torch.tensor(noise).float()) - x.sum(1, keepdim=True)).square().mean().backward()
            if step.number == 20 and job.replica == 1 and once("kill"):
                kill()
        if step.committed:
            note(step=step.number, file=file, counts=job.replica in step.members)
            time.sleep(0.15)
    """
)
run = Run("--local-hosts=2", "--standby=1", "--spares=2", limit_s=150)
seen, refused = run.notes("file"), run.lines("RefusalError:")
if refused and not seen:
    conclude(False, refused[0])
need(run.status == 0 and run.verdicts, "the job did not train through its kill", run)
lost = sorted(
    {*range(10)} - {each["file"] for each in seen if each["counts"] and each["step"] > 21}
)
conclude(lost, f"it was not refused; the last 98 steps never trained on the files {lost}")
