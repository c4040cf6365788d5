"""clients-q8. on_pass shuffles, in place, rows that the data set keeps in a dict. The control has no fault."""

from phased import output, run, trained
from trial import conclude

rc = run("""
class Table(Dataset):
    def __init__(s, **columns): s.columns = columns
    def __len__(s): return len(s.columns["id"])
    def __getitem__(s, k): return {name: c[k] for name, c in s.columns.items()}
    def shuffle(s, epoch):
        order = torch.randperm(len(s)); s.columns = {name: c[order] for name, c in s.columns.items()}
data = Table(id=torch.arange(job.replica, 160, 2)); batches = job.stream(DataLoader(data, 4), on_pass=data.shuffle)
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches])
for step in job.steps(60):
    with step:
        i = next(batches)["id"]; loss(i).backward()
    if step.committed: note(n=step.number, ids=i.tolist())
    if step.committed and step.number == 33: kill(0, 1)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
lost = [160 - len({i for x in trained() if x["n"] // 20 == e for i in x["ids"]}) for e in range(3)]
conclude(
    any(lost), f"exit 0; of 160 samples, never trained (and as many twice) in each epoch: {lost}"
)
