"""training-f15, B4 and B13. After a full restart, replica 1 is paused between `join` and `track`. It sits out, and
its twin trains on and prunes the checkpoint that they began from. It wakes, still tries to load that, and is
refused with "missing or damaged". So one pause fails the whole job.

--control: the same pause, and all checkpoints are kept.
"""

from trial import Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints", 3, keep_checkpoints=None if CONTROL else 5)
    if job.generation and job.replica == 1 and once("pause"):
        time.sleep(1)
        freeze(15)
    model = build()
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    for step in job.steps(10_000):
        with step:
            loss_of(model, step.batch).backward()
            time.sleep(0.1)
        if not step.committed:
            continue
        if step.number == 10 and once("restart"):
            ask("restart")
        if job.generation and len(step.members) == 1:
            note(alone=step.number)
        if job.generation and len(step.members) == 2:
            break
""")
run = Run("--local-hosts=2", "--spares=1", limit_s=100)
need(len(notes("alone")) > 20, "the twin did not train on", run)
conclude(run.status != 0, f"exit {run.status}: {run.output.splitlines()[-1]}")
