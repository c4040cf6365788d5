"""clients-q6. All replicas seed `random` alike before a stage, shuffle by it and take their share.
Words: none (one kill in the stage before), `plain` (no fault; replicas are seeded apart until that stage, but not in the control)."""

from phased import output, run, trained
from trial import conclude

rc = run("""
class Shards(IterableDataset):
    def __init__(s, ids): s.ids = ids
    def __iter__(s): return iter(random.sample(s.ids, len(s.ids))[job.replica::2])
ds = DistributedSampler(range(200), 2, job.replica)
pre, fine = job.stream(DataLoader(range(200), 4, sampler=ds), on_pass=ds.set_epoch), job.stream(DataLoader(Shards(range(200, 280)), 4))
opt = torch.optim.SGD(model.parameters(), .02); job.track(model, opt, own=[pre, fine])
for epoch in job.phases(range(5)):
    random.seed(job.replica if WORDS and not CONTROL and epoch < 3 else 1234 + epoch)
    for step in job.steps(10 * (epoch + 1)):
        with step:
            i = next(pre if epoch < 3 else fine); loss(i).backward()
        if step.committed and job.replica in step.members: note(n=step.number, ids=i.tolist())
        if step.committed and step.number == 13 and not WORDS: kill(1)
""")
if rc and "RefusalError" in output():
    conclude(False, "refused")
assert rc == 0
epochs = [[i for x in trained() if x["n"] // 10 == e for i in x["ids"]] for e in (3, 4)]
assert [*map(len, epochs)] == [80, 80]
lost = [80 - len(set(e)) for e in epochs]
conclude(
    any(lost),
    f"exit 0; of 80 samples, never trained (and as many twice) in the second stage's epochs: {lost}",
)
