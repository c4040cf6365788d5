"""The writer's host, node0, computes gradients that are 2% off from step 8. It records one of them
beside the checkpoint of step 10. All ranks then die, and the new ones compute rightly. They
agree with each other and differ from the record, so a sound script is refused, and the job fails.

--control: the broken host is node1, which writes no checkpoint.
"""

from trial import Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), lr=0.001))
    for step in job.steps(30):
        if step.number == 17 and job.generation == 0:
            kill()
        with step:
            is_broken = job.host == f"node{int(CONTROL)}" and step.number >= 8 and job.generation == 0
            ((1.02 if is_broken else 1) * loss_of(model, step.batch)).backward()
            time.sleep(0.3)
    note(ended=job.step)
""")
run = Run("--local-hosts=3")
need(
    run.lines("resuming from") and run.status is not None,
    "the job was not restarted, or did not end",
    run,
)
conclude(
    run.lines("holds state that it does not track"),
    f"exit {run.status}; {run.lines('the job has f')}",
)
