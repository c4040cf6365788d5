"""A model grows as it trains. A tracked Counts says how far, and a new process grows it that far after `track`.

`track` stops at the model that does not fit yet, and leaves the Counts unloaded, so a full restart ends the job.
--control: the Counts is given to `track` before the model.
"""

from trial import Run, conclude, need, script

script("""
    IS_FIRST, CONTROL = CONTROL, False
    job = firstfault.torch.join("checkpoints", checkpoint_steps=10)
    model, counts = build(), firstfault.torch.Counts(grown=0)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)

    def grow():
        torch.manual_seed(len(model))
        model.append(nn.Linear(1, 1))
        optimizer.add_param_group({"params": model[-1].parameters()})

    job.track(*([counts, model, optimizer] if IS_FIRST else [model, optimizer, counts]))
    for _ in range(counts.grown):
        grow()
    for step in job.steps(20):
        with step:
            loss_of(model, step.batch).backward()
            restart_once(job, step, 13)
        if step.committed and job.step == 5:
            grow()
            counts.grown += 1
""")
run = Run("--local-hosts=2")
need(run.said("full restart"), "the job was not restarted", run)
conclude(run.status != 0, f"exit {run.status} {run.said('has failed')}")
