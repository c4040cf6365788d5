"""clients-t10. After each epoch's loop the script exports the best model, by the last step's `step.shared`. The score is scripted: it falls, and jumps up at step 35.
Replica 0 is killed (not in the control), and its replacement's warm-up, slow as under torch.compile, outlasts that loop."""

from phased import run
from trial import FOLDER, conclude, notes

rc = run("""
opt = torch.optim.SGD(model.parameters(), .02); sampler = job.sampler(400, 4); counts = Counts(best=math.inf); job.track(model, opt, counts)
first = True
for epoch in job.phases(range(3)):
    for step in job.steps(20 * (epoch + 1)):
        with step:
            if first and job.generation: open("warming", "w"); time.sleep(8)
            first = False
            loss(sampler[step.batch]).backward(); job.share(score=100 - step.number if step.number < 35 else 500)
        if step.committed and len(step.members) < job.replicas and not os.path.exists("warming"): time.sleep(3)
        if step.committed and step.number == 22: kill(0)
    note(epoch=epoch, score=step.shared["score"])
    if step.shared["score"] < counts.best:
        counts.best = step.shared["score"]
        job.write("best", lambda f: f.write(b"%d" % job.step))
""")
seen, best = (
    {x["r"]: x["score"] for x in notes("r") if x["epoch"] == 1},
    (FOLDER / "best").read_text(),
)
conclude(
    rc or best != "20",
    f"exit {rc}; the best model is of step 20, and the export of step {best}; step.shared after epoch 1, by replica: {seen}",
)
