"""Replica 1 evaluates after step 20, which has a checkpoint, and calls job.stop(). The job is restarted
in the next step. That step must still be the last. --control: replica 0, which saves, makes the call.
"""

from trial import Run, conclude, need, notes, script

script("""
    caller, CONTROL = 0 if CONTROL else 1, False
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(60):
        with step:
            loss_of(model, step.batch).backward()
            restart_once(job, step, 20)
        if step.committed and job.step == 20 and job.replica == caller:
            job.stop()
    note(ended=job.step)
""")
run = Run("--local-hosts=2")
need(
    run.status == 0 and run.said("resuming from").endswith("step-20"),
    "no restart from step 20",
    run,
)
ended = notes("ended")[0]["ended"]
conclude(ended != 21, f"exit 0; job.stop() after step 20; the loop ended at {ended}")
