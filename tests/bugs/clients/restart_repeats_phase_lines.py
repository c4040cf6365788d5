"""Each of three epochs halves the rate once. A full restart in epoch 2 loads the checkpoint at epoch
1's end. The last epoch's rate must be what it is with no restart.

Words: `guard` (default): the rate is halved as a phase opens, and the loop is under
`if job.step < total:`.
`begin`: it is halved after `while job.step < total: step = job.begin(total)`.
--control: no restart.
"""

from trial import CONTROL, WORDS, Run, conclude, need, notes, script

script("""
    form = os.environ["FORM"]
    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.08)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    job.track(model, optimizer, scheduler)

    def passes(step):
        optimizer.zero_grad()
        loss_of(model, step.batch).backward()
        restart_once(job, step, 15)

    for epoch in job.phases((1, 2, 3)):
        total = 10 * epoch
        if form == "guard":
            optimizer.param_groups[0]["lr"] *= 0.5
            if job.step < total:
                for step in job.steps(total, manual=True):
                    with step:
                        passes(step)
                        step.reduce()
                        optimizer.step()
        else:
            while job.step < total and (step := job.begin(total)):
                passes(step)
                if job.reduce(step):
                    optimizer.step()
                    job.end(step)
        note(epoch=epoch, rate=optimizer.param_groups[0]["lr"], step=job.step)
        if form != "guard":
            scheduler.step()
""")
form = (WORDS or ["guard"])[0]
run = Run("--local-hosts=2", FORM=form)
if run.status == 1 and run.said("RefusalError"):
    conclude(False, run.said("RefusalError"))
need(
    run.status == 0 and (CONTROL or run.said("resuming from")),
    "the job failed, or was not restarted",
    run,
)
last, wanted = notes("rate")[-1], 0.01 if form == "guard" else 0.02
conclude(
    last["rate"] != wanted,
    f"exit 0; epoch {last['epoch']} trained at {last['rate']}, and should at {wanted}",
)
