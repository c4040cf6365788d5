"""`torch.nn.utils.prune` between loops, and a fault in the third. Usage: WHERE FAULT.

WHERE is `opening` or `closing`, the lines of each phase that prune, or `removed`, for closing lines
that also call `prune.remove`, which leaves the same keys as before. FAULT is `restart` or `kill`.
With `opening`, the restart goes back to the checkpoint at the second loop's end. --control: no fault.
"""

from trial import WORDS, Run, conclude, need, notes, script

script("""
    from torch.nn.utils import prune
    job = firstfault.torch.join("checkpoints", checkpoint_steps=4)
    where = os.environ["WHERE"]

    def cut(model, *places):
        if where in places:
            prune.l1_unstructured(model[0], "weight", 0.2)
            if where == "removed":
                prune.remove(model[0], "weight")

    model = build()
    job.track(model, torch.optim.Adam(model.parameters(), 0.01))
    for epoch in job.phases(range(3)):
        cut(model, "opening")
        for step in job.steps(10 * epoch + 10):
            with step:
                loss_of(model, step.batch).backward()
                if os.environ["FAULT"] == "restart":
                    restart_once(job, step, 22 if where == "opening" else 26)
                elif job.replica == 1 and step.number == 21 and not CONTROL and once("kill"):
                    kill()
                elif step.number > 21 and not CONTROL:
                    time.sleep(4)
            if step.committed and job.leads:
                note(step=step.number, batches=list(step.batches.values()))
        cut(model, "closing", "removed")
    dealt = {each["step"]: each["batches"] for each in map(json.loads, open("notes")) if "step" in each}
    optimizer = torch.optim.Adam((plain := build()).parameters(), 0.01)
    for epoch in range(3):
        cut(plain, "opening")
        for batches in (dealt[10 * epoch + n] for n in range(10)):
            optimizer.zero_grad()
            for batch in batches:
                (loss_of(plain, batch) / len(batches)).backward()
            optimizer.step()
        cut(plain, "closing", "removed")
    note(apart=abs(loss_of(model, 999).item() - loss_of(plain, 999).item()))
""")
run = Run("--local-hosts=2", "--spares=1", WHERE=WORDS[0], FAULT=WORDS[1])
if run.status == 1 and run.said("Error"):
    conclude(
        len(notes("step")) > 12, f"exit 1 after {len(notes('step'))} steps: " + run.said("Error")
    )
need(run.status == 0, "the job did not end", run)
apart = notes("apart")[0]["apart"]
conclude(apart > 1e-4, f"exit 0; the loss is {apart:.2g} from a plain loop's")
