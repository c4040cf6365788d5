"""clients-q2. A replacement trains, in the next phase, on an item that its warm-up made under the last phase's settings."""

from phased import output, run, trained
from trial import conclude

rc = run("""
class Data(Dataset):
    task = None
    def __len__(s): return 400
    def __getitem__(s, k): return s.task, X[k], Y[k] * (1, -1)[s.task]
data = Data(); ds = DistributedSampler(data, job.replicas, job.replica); batches = job.stream(DataLoader(data, 4, sampler=ds), on_pass=ds.set_epoch)  # no workers
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches])
for task in job.phases(range(2)):
    data.task = task
    for step in job.steps(10 * (task + 1)):
        with step:
            made_for, x, y = next(batches); F.mse_loss(model(x), y).backward()
        if step.committed and job.replica in step.members: note(n=step.number, task=task, made_for=int(made_for[0]))
        if step.committed and step.number == 7: kill(1)
        if step.committed and step.number == 8 and len(step.members) < 2: time.sleep(25)  # a slow step, in which the replacement starts
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
bad = [x for x in trained() if x["task"] != x["made_for"]]
conclude(bad, f"batches that counted with another phase's labels: {bad}")
