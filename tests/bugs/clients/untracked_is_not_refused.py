"""An optimizer or a scheduler is left out of track(). The script must be refused, or train rightly.

`optimizer` (default): an automatic loop has one optimizer for matrices, and an untracked one for biases.
`phase`: an automatic loop's second phase builds a new optimizer, with a rate of 0.
`scheduler`: an automatic loop has two tracked optimizers, and only the first one's scheduler is tracked.
--control: all are tracked (for `phase`, the old optimizer's rate is set).
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    form = os.environ["FORM"]
    job = firstfault.torch.join("checkpoints")
    model = build()
    matrices = torch.optim.SGD([p for p in model.parameters() if p.dim() == 2], 0.05, 0.9)
    biases = torch.optim.AdamW([p for p in model.parameters() if p.dim() == 1], 0.05)
    schedulers = [torch.optim.lr_scheduler.ExponentialLR(each, 0.9) for each in (matrices, biases)] if form == "scheduler" else []
    left_out = None if CONTROL else biases if form == "optimizer" else schedulers[1] if schedulers else None
    job.track(*(each for each in (model, matrices, biases, *schedulers) if each is not left_out))
    for phase in job.phases((1, 2)):
        before = [model[0].weight.detach().clone(), model[0].bias.detach().clone()]
        if phase == 2 and form == "phase":
            if CONTROL:
                matrices.param_groups[0]["lr"] = 0.0
            else:
                matrices = torch.optim.Adam([p for p in model.parameters() if p.dim() == 2], 0.0)
        for step in job.steps(10 * phase):
            with step:
                loss_of(model, step.batch).backward()
    note(wrong={
        "optimizer": model[0].bias.equal(before[1]) and "the biases never trained",
        "phase": not model[0].weight.equal(before[0]) and "phase 2 stepped the old optimizer, and not the new",
        "scheduler": biases.param_groups[0]["lr"] == 0.05 and "the second rate never decayed",
    }[form])
""")
run = Run("--local-hosts=2", FORM=(WORDS or ["optimizer"])[0])
if run.status == 1 and run.said("RefusalError"):
    conclude(False, run.said("RefusalError"))
need(run.status == 0, "the job failed", run)
wrong = notes("wrong")[0]["wrong"]
conclude(wrong, f"exit 0, no refusal; {wrong or 'it trained rightly'}")
