"""clients-t7. The block sets the data set's task from step.number before it reads (a curriculum). One replica is killed. The control kills none."""

from phased import output, run, trained
from trial import conclude

rc = run("""
class Data(Dataset):
    level = 0
    def __len__(s): return 400
    def __getitem__(s, i): return i, s.level
data = Data(); data.level = 0; ds = DistributedSampler(data, 2, job.replica)
batches = job.stream(DataLoader(data, 4, sampler=ds), on_pass=ds.set_epoch)
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches], ignore=["source:dataset.level"])
for step in job.steps(30):
    with step:
        data.level = step.number
        i, level = next(batches); loss(i).backward()
    if step.committed and job.replica in step.members: note(n=step.number, level=int(level[0]))
    pace(step)
    if step.committed and step.number == 5: kill(1)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
bad = [(x["n"], x["r"], x["level"]) for x in trained() if x["n"] != x["level"]]
conclude(bad, f"exit 0; (step, replica, level that its batch was made at): {bad}")
