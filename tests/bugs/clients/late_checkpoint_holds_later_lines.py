"""All replicas leave the loop after 20 steps. The lines after it round the weights for an export.
The job is then run again. It must not resume at step 20 with the rounded weights.

Words: `begin` (default; `break` from `while step := job.begin()`), `islice`
(`for step in islice(job.steps(..), n)`), `raise` (an EarlyStop exception that the script catches).
--control: `break` from `for step in job.steps()`.
"""

from trial import CONTROL, WORDS, Run, conclude, need, script

script("""
    from itertools import islice
    form = os.environ["FORM"]
    job = firstfault.torch.join("checkpoints")
    model = build()
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    job.track(model, optimizer)
    note(began=job.step, loss=loss_of(model, 9999).item())

    class EarlyStop(Exception):
        pass

    if form == "begin":
        while step := job.begin(100):
            optimizer.zero_grad()
            loss_of(model, step.batch).backward()
            if job.reduce(step):
                optimizer.step()
                job.end(step)
                if job.step % 20 == 0:
                    break
    elif form == "islice":
        for step in islice(job.steps(100), 20):
            with step:
                loss_of(model, step.batch).backward()
    else:
        try:
            for step in job.steps(100):
                with step:
                    loss_of(model, step.batch).backward()
                if step.committed and job.step % 20 == 0:
                    if form == "raise":
                        raise EarlyStop
                    break
        except EarlyStop:
            pass
    note(left=job.step, loss=loss_of(model, 9999).item(),
         saved=os.path.exists(f"checkpoints/lineage-0/step-{job.step}/shard-0"))
    with torch.no_grad():  # as quantizing, merging adapters, or copying an average in
        for each in model.parameters():
            each.round_()
    job.write("rounded.pt", lambda file: torch.save(model.state_dict(), file))
""")
form = "break" if CONTROL else (WORDS or ["begin"])[0]
first = Run("--local-hosts=2", FORM=form)
if first.status == 1 and first.said("RefusalError"):
    conclude(False, first.said("RefusalError"))
need(first.status == 0, "the first run failed", first)
run = Run("--local-hosts=2", FORM=form)
need(run.status == 0, "the rerun failed", run)
left, began = first.notes("left")[0], run.notes("began")[0]
conclude(
    began["began"] == left["left"] and began["loss"] != left["loss"],
    f"exit 0 twice; left at step {left['left']} with loss {left['loss']:.3f} (saved before the next line: "
    f"{left['saved']}); resumed at step {began['began']} with loss {began['loss']:.3f}",
)
