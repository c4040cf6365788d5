"""If the slice that is lost is the writer's, the job does not save again, and does not say so.

Three replicas save every 40 steps, in slices. Replica 0 is killed just after step 40, before it has
written its slice. The others train on. In the control replica 1 is killed, and step 42 is saved.
"""

from trial import FOLDER, Run, conclude, need, script

script("""
    job = firstfault.torch.join("saved", checkpoint_steps=40)
    model = build(512)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)
    job.track(model, optimizer)
    for step in job.steps(1000):
        with step:
            loss_of(model, step.batch).backward()
        if step.committed and (job.step, job.replica) == (40, int(CONTROL)) and once("kill"):
            time.sleep(0.3)
            kill()
        if step.committed and job.leads:
            note(trained=job.step)
        time.sleep(0.5 if job.step > 40 else 0)
""")
run = Run("--local-hosts=3", "--spares=1", wait=False)
need(run.until(lambda: run.last("trained") >= 70), "the job did not train", run)
status = run.command("status")[1]
run.end()
need(list(FOLDER.glob("once-kill")), "no replica was killed", run)
saved = sorted(each.parent.name for each in FOLDER.glob("saved/*/step-*/shard-0"))
conclude(
    not saved,
    f"at step 70 the folder has the checkpoints {saved}; the log says: "
    f"{run.said('not saved') or 'nothing of it'}",
)
