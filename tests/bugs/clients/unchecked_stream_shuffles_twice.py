"""clients-t13. checked=False on a StatefulDataLoader whose sampler shuffles in place. One full restart. The control is checked."""

from phased import output, run, trained
from trial import conclude

rc = run("""
from torchdata.stateful_dataloader import StatefulDataLoader
class Order(Sampler):
    def __init__(s): s.ids = list(range(job.replica, 160, 2))
    def __len__(s): return len(s.ids)
    def __iter__(s): random.shuffle(s.ids); return iter(s.ids)
batches = job.stream(StatefulDataLoader(range(160), 4, sampler=Order()), checked=CONTROL)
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
