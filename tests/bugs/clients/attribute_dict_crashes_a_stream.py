"""clients-t21. A stream's batches are the usual attribute dict. The control's are plain dicts."""

from phased import output, run
from trial import conclude

rc = run(
    """
class Batch(dict): __getattr__ = dict.__getitem__
ds = DistributedSampler(range(400), 2, job.replica)
loader = DataLoader(range(400), 4, sampler=ds, collate_fn=lambda ids: (dict if CONTROL else Batch)(ids=torch.tensor(ids)))
assert all(len(each["ids"]) == 4 for each in loader)
batches = job.stream(loader, on_pass=ds.set_epoch)
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[batches])
for step in job.steps(10):
    with step: loss(next(batches)["ids"]).backward()
""",
    flags=["--max-restarts=0"],
)
conclude(rc, f"exit {rc}; {[l for l in output().splitlines() if 'KeyError' in l][:1]}")
