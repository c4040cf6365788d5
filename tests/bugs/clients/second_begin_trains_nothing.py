"""Three epochs, each a `while step := job.begin(total):`, with no job.phases. No fault.

It must train 30 steps, or be refused as the same script with job.steps is.
Word `one_phase`: the loops share one phase. --control: each has its own phase.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job.track(model, optimizer)

    def fit(total):
        while step := job.begin(total):
            optimizer.zero_grad()
            loss_of(model, step.batch).backward()
            if job.reduce(step):
                optimizer.step()
                job.end(step)

    if CONTROL:
        for epoch in job.phases((1, 2, 3)):
            fit(10 * epoch)
    else:
        for _ in job.phases([0]) if os.environ["FORM"] else [0]:
            for epoch in (1, 2, 3):
                fit(10 * epoch)
    if job.write("model.pt", lambda file: torch.save(model.state_dict(), file)):
        note(exported=job.step)
""")
run = Run("--local-hosts=2", FORM="".join(WORDS))
if run.status == 1 and run.said("RefusalError"):
    conclude(False, run.said("RefusalError"))
need(run.status == 0 and notes("exported"), "the job did not finish", run)
step = notes("exported")[0]["exported"]
conclude(step != 30, f"exit 0, no refusal; the export is of step {step} of 30")
