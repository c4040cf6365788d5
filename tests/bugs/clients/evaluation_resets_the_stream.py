"""clients-q5. The epoch's last lines read the training loader, which has persistent workers.
Words: none (all of it, after one kill), `peek` (one batch, with no fault; the control has no persistent workers)."""

from phased import output, run, trained
from trial import conclude

rc = run("""
data = TensorDataset(torch.arange(160)); ds = DistributedSampler(data, job.replicas, job.replica)
loader = DataLoader(data, 4, sampler=ds, num_workers=1, persistent_workers=not (WORDS and CONTROL)); batches = job.stream(loader, on_pass=ds.set_epoch)
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches])
for epoch in job.phases(range(4)):
    for step in job.steps(len(loader) * (epoch + 1)):
        with step:
            i, = next(batches); loss(i).backward()
        if step.committed and job.replica in step.members: note(n=step.number, ids=i.tolist())
        if step.committed and step.number == 3 and not WORDS: kill(1)
        pace(step)
    with torch.no_grad():
        print("training loss", loss(next(iter(loader))[0]) if WORDS else sum(loss(i) for i, in loader) / len(loader))
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
lost = {}
for r in 0, 1:
    ids = [i for x in trained() if x["r"] == r for i in x["ids"]]
    lost[r] = [80 - len(set(ids[k : k + 80])) for k in range(0, len(ids) - 79, 80)]
conclude(
    any(map(any, lost.values())),
    f"exit 0; samples missing from each run of 80 (a pass), by replica: {lost}",
)
