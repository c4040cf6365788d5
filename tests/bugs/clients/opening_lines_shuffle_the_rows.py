"""clients-t23. Each epoch opens with `random.shuffle(rows)`, and is one pass of a stream over DataLoader(rows). One full restart in the second epoch (not in the control)."""

from phased import output, run, trained
from trial import conclude

rc = run("""
random.seed(job.replica); rows = list(range(job.replica, 160, 2)); batches = job.stream(DataLoader(rows, 4))
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches])
for epoch in job.phases(range(2)):
    random.shuffle(rows)
    for step in job.steps(20 * (epoch + 1)):
        with step: i = next(batches); loss(i).backward()
        if not step.committed: continue
        note(n=step.number, ids=i.tolist())
        if job.step == 33: kill(0, 1)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
ids = [i for x in trained() if x["n"] >= 20 for i in x["ids"]]
assert len(ids) == 160
conclude(len(set(ids)) < 160, f"exit 0; the second epoch trained on {len(set(ids))} of 160 samples")
