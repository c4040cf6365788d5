"""clients-t4. on_pass shuffles a list in place, which the data set reads as a global. One full restart in the second pass. The control keeps it as an attribute."""

from phased import output, run, trained
from trial import conclude

rc = run("""
rows = list(range(job.replica, 160, 2))
class Rows(Dataset):
    def __len__(s): return len(rows)
    def __getitem__(s, i): return rows[i]
data = Rows()
if CONTROL: data.rows = rows
batches = job.stream(DataLoader(data, 4), on_pass=lambda n: random.shuffle(rows))
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches])
for step in job.steps(40):
    with step: i = next(batches); loss(i).backward()
    if not step.committed: continue
    note(n=step.number, ids=i.tolist())
    if job.step == 33 and not job.generation: time.sleep(1.5); os.kill(os.getpid(), 9)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
ids = [i for x in trained() if x["n"] >= 20 for i in x["ids"]]
assert len(ids) == 160
conclude(len(set(ids)) < 160, f"exit 0; the second pass trained on {len(set(ids))} of 160 samples")
