"""No replica makes an epoch's export if the lead's host is evicted as it evaluates before that.

There is no fault, the job exits 0, and nothing says so. It is a further form of saves-6. The
control evicts nothing.
"""

from trial import CONTROL, FOLDER, Run, conclude, need, script

script("""
    job = firstfault.torch.join("saved")
    model = build()
    optimizer = torch.optim.AdamW(model.parameters())
    job.track(model, optimizer)
    for epoch in job.phases(range(4)):
        for step in job.steps(job.step + 10):
            with step:
                loss_of(model, step.batch).backward()
            time.sleep(0.3)
        if job.leads:
            with job.long_section(60):
                note(evaluating=epoch, host=job.host)
                time.sleep(8 * (epoch == 1))
        job.export(f"export-{epoch}")
""")
run = Run("--local-hosts=2", "--spares=1", wait=False)
need(run.until(lambda: run.last("evaluating") == 1), "no evaluation came", run)
if not CONTROL:
    status, _ = run.command("evict", run.last("host"), "--yes", "--reason=test")
    need(status == 0, "the eviction failed", run)
run.wait()
need(run.status == 0, "the job did not finish", run)
lacking = [n for n in range(4) if not (FOLDER / f"export-{n}/.metadata").exists()]
conclude(lacking, f"the job exited 0, and lacks the exports of epochs {lacking}")
