"""Phase 1 opens by loading pretrained weights. An operator stops the job in it, after step 30,
decides that 25 steps of that phase are enough, and runs it again. Phase 2 must begin from the
checkpoint's weights, or the rerun be refused.

Word `after_track`: the load is between `track` and `phases`.
--control: the phase is shortened to the very step of the checkpoint.
"""

from trial import CONTROL, WORDS, Run, conclude, need, script

script("""
    job = firstfault.torch.join("checkpoints")
    model, pretrained = build(), build().state_dict()
    job.track(model, torch.optim.SGD(model.parameters(), 0.05))
    if os.environ["FORM"]:
        model.load_state_dict(pretrained)
    for phase, total in job.phases([(1, int(os.environ["FIRST"])), (2, 110)]):
        if phase == 1 and not os.environ["FORM"]:
            model.load_state_dict(pretrained)
        for step in job.steps(total):
            if job.replica == 0:
                note(top=step.number, loss=loss_of(model, 9999).item())
            with step:
                loss_of(model, step.batch).backward()
                if os.environ["RUN"] == "1" and step.number >= 30:
                    once("stop") and ask("stop")
                    time.sleep(1)
            if step.committed and job.replica == 0:
                note(after=job.step, loss=loss_of(model, 9999).item())
""")
form = "".join(WORDS)
first = Run("--local-hosts=2", FIRST=100, FORM=form)
need(first.status == 0 and first.notes("after")[-1]["after"] < 100, "it was not stopped", first)
saved = first.notes("after")[-1]
run = Run("--local-hosts=2", FIRST=saved["after"] if CONTROL else 25, FORM=form)
if run.status == 1 and run.said("RefusalError"):
    conclude(False, run.said("RefusalError"))
need(run.status == 0 and run.said("resuming from"), "the rerun failed", run)
top = run.notes("top")[0]
conclude(
    top["loss"] != saved["loss"],
    f"exit 0; loss at step 0: {first.notes('top')[0]['loss']:.3f}; saved at step {saved['after']}: "
    f"{saved['loss']:.3f}; the rerun goes on at step {top['top']} with {top['loss']:.3f}",
)
