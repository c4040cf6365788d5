"""clients-t6. The script takes one batch of its stream's StatefulDataLoader to log it, at step 5 (not in the control). One full restart. Word: `checked`."""

from phased import output, run, trained
from trial import conclude

rc = run("""
from torchdata.stateful_dataloader import StatefulDataLoader
ds = DistributedSampler(range(400), 2, job.replica); loader = StatefulDataLoader(range(400), 4, sampler=ds)
batches = job.stream(loader, on_pass=ds.set_epoch, checked="checked" in WORDS)
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches])
for step in job.steps(50):
    with step: i = next(batches); loss(i).backward()
    if not step.committed: continue
    note(n=step.number, ids=i.tolist())
    if job.step == 5 and not CONTROL:
        with torch.no_grad(): print(loss(next(iter(loader))))
    if job.step == 23 and not job.generation: time.sleep(1.5); os.kill(os.getpid(), 9)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
ids = [i for x in trained() for i in x["ids"]]
assert len(ids) == 400
conclude(len(set(ids)) < 400, f"exit 0; one pass trained on {len(set(ids))} of 400 samples")
